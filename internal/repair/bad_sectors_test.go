package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestBadSectorsInDifferentStripesLoseNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("key", 1, 2<<20)
		path := f.Nodes[1].FS.ListFiles(shardsDirectory)[0]
		for id := clustermap.NodeID(1); id <= catalogtest.SetSize; id++ {
			f.Nodes[id].FS.FailBlock(path, int64(id)*200_000)
		}
		f.requireBodies()
		require.Zero(t, f.requireHealth().Narrow)
	})
}

func TestBadSectorInTheTableOfSyncedPrefixesIsRewritten(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("early", 1, 1<<20)
		f.Nodes[2].FS.FailBlock("extents/v1/synced/0", 0)
		f.putObjects("late", 1, 1<<20)
		require.Empty(t, f.awaitStatus().IncompleteMembers)
		f.Nodes[2].FS.FailBlock("extents/v1/synced/0", 0) // This time a repair is the first to write to it.
		require.Empty(t, f.awaitStatus().IncompleteMembers)
		f.requireHealth()
	})
}
