package objects_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

func TestRangeOfAnOlderRemoteObjectIsComparedWithItsParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partBytes, partCount = 50_000, 4
		c := newTestClusterAtFormat(t, clustermap.FormatVersion5)
		body := generateBody(1, partCount*partBytes)
		c.putObject("key", body)
		c.applyRules(clustermap.LifecycleRule{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName}}})
		version := c.getVersion("key", catalog.Selector{})
		for part := range slices.Chunk(body, partBytes) {
			version.Parts = append(version.Parts, record.Part{Size: partBytes, Checksum: checksum.Compute(version.Checksum.Algorithm, part)})
		}
		damaged := bytes.Clone(body)
		damaged[2*partBytes] ^= 1
		c.remote.SetObjects(map[string][]byte{c.getRemoteKey("key"): damaged})
		for _, intact := range [][2]int64{{0, 2 * partBytes}, {1, 2 * partBytes}, {3*partBytes - 1, 4 * partBytes}, {4*partBytes - 1, 4 * partBytes}} {
			require.Equal(t, body[intact[0]:intact[1]], c.readBody(version, intact[0], intact[1]-intact[0]))
		}
		for _, corrupt := range [][2]int64{{2 * partBytes, 3 * partBytes}, {1, 4 * partBytes}} {
			reader, err := c.OpenBody(t.Context(), version, corrupt[0], corrupt[1]-corrupt[0])
			require.NoError(t, err)
			count, err := io.Copy(io.Discard, reader)
			require.ErrorIs(t, err, objects.ErrCorruptBody)
			require.Less(t, count, corrupt[1]-corrupt[0])
			require.NoError(t, reader.Close())
		}
	})
}
