package objects_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

func TestInspectReportsExactlyTheMissingShards(t *testing.T) {
	for _, size := range []int{10, 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			c.putObject("key", generateBody(1, size))
			c.HandOff(catalogtest.GetAllSlots(), 2)
			c.SetRun(1) // which writes a closed extent
			time.Sleep(settleDuration)
			requireStates := func(expected ...string) []objects.ShardReport {
				inspection, err := c.Inspect(t.Context(), newTarget("key"), record.Sequence{})
				require.NoError(t, err)
				for index, state := range expected {
					require.Equal(t, state, inspection.Extents[0].Shards[index].State, "shard %d of %d bytes", index, size)
				}
				return inspection.Extents[0].Shards
			}
			parityDrive := c.Nodes[clustermap.NodeID(requireStates("ok", "ok", "ok")[2].Drive)].FS
			for _, name := range parityDrive.ListFiles("extents/v1/shards") {
				require.NoError(t, parityDrive.Remove(name))
			}
			requireStates("ok", "ok", "missing")
		})
	}
}
