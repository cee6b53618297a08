package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
)

func (m *Maintainer) GetBuffers() *semaphore.Weighted { return m.buffers }

// WriteFirstShard fences an extent, and writes the first shard of data as a repair at that length would.
func (m *Maintainer) WriteFirstShard(t *testing.T, descriptor base.Descriptor, data []byte) {
	extent, err := m.set.NewHandle(descriptor.ID, descriptor.Layout)
	require.NoError(t, err)
	repair := &extentRepair{
		extent: extent, length: int64(len(data)),
		memberErrors: make([]error, m.CountMembers()), shards: make([]rebuiltShard, len(extent.Members)),
	}
	repair.fenceShards(t.Context(), 0)
	stripe := stripeio.NewChunk(extent, 0, repair.length)
	defer stripe.Release()
	stripe.AppendData(data)
	require.NoError(t, stripe.Encode())
	require.NoError(t, repair.writeFrames(t.Context(), 0, 0, stripe.GetFrames(0)))
}

const (
	MaxRepairBufferBytes = maxRepairBufferBytes
)
