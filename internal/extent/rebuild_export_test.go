package extent

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func (m *Maintainer) GetBuffers() *semaphore.Weighted { return m.buffers }

// WriteFirstShard fences an extent, and writes the first shard of data as a repair at that length would.
func (m *Maintainer) WriteFirstShard(t *testing.T, descriptor Descriptor, data []byte) {
	extent, err := m.set.newHandle(descriptor.ID, descriptor.Layout)
	require.NoError(t, err)
	repair := &extentRepair{
		extent: extent, length: int64(len(data)),
		memberErrors: make([]error, m.CountMembers()), shards: make([]rebuiltShard, len(extent.Members)),
	}
	repair.fenceShards(t.Context(), 0)
	stripe := newChunk(extent, 0, repair.length)
	defer stripe.release()
	stripe.appendData(data)
	require.NoError(t, stripe.encode())
	require.NoError(t, repair.writeFrames(t.Context(), 0, 0, stripe.getFrames(0)))
}
