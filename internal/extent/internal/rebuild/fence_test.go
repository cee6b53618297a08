package rebuild_test

import (
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
)

// lateWriter has staged one body, and is about to write a last stripe that is longer than that.
// If every drive accepted it, the writer would release the pieces from which a repair writes a shorter one.
type lateWriter struct {
	*extenttest.Cluster
	stripe   *stripeio.Chunk
	journals []uint8
}

func newLateWriter(c *extenttest.Cluster) *lateWriter {
	set, err := c.Writer.Sets.FindSet(extenttest.SetID)
	require.NoError(c.Test, err)
	extent, err := set.OpenExtent(c.Test.Context(), extenttest.AllSlots, members.ExtentOptions{})
	require.NoError(c.Test, err)
	data := c.GenerateData(int(extent.GetStripeBytes()))
	body, w := data[:len(data)-100], &lateWriter{Cluster: c, stripe: stripeio.NewChunk(extent, 0, int64(len(data)))}
	_, w.journals, err = stripeio.NewTailReplicator(set).ReplicateBatch(c.Test.Context(), staging.AppendCopy(nil, extent.ID, staging.Fragment{Data: body}))
	require.NoError(c.Test, err)
	c.CommitBody(body, record.Location{{Extent: extent.ID, Length: int64(len(body))}})
	w.stripe.AppendData(data)
	require.NoError(c.Test, w.stripe.Encode())
	return w
}

func (w *lateWriter) writeShard(member uint8) error {
	extent := w.stripe.Extent
	shard := slices.Index(extent.Members, member)
	return stripeio.WriteShards(w.Test.Context(), extent, w.stripe, protocol.WriteSync|protocol.WriteFinal, shard, shard+1)
}

// startBlockedRepair starts a repair, whose operations of one kind below directory wait on disks until finish is called.
func startBlockedRepair(c *extenttest.Cluster, disks []*drivetest.FS, blocked drivetest.Operation, directory string) (finish func() error) {
	released, result := make(chan struct{}), make(chan error)
	for _, disk := range disks {
		disk.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == blocked && strings.HasPrefix(name, directory) {
				<-released
			}
			return nil
		})
	}
	go func() {
		_, err := c.RepairExtents(rebuild.RepairEnds)
		result <- err
	}()
	time.Sleep(100 * time.Millisecond)
	return sync.OnceValue(func() error { close(released); return <-result })
}

func TestFenceRefusesAWriterWhoseShardHasNoFileYet(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		w := newLateWriter(c)
		finishRepair := startBlockedRepair(c, c.Ssds, drivetest.OperationRead, extenttest.StagingName)
		err := w.writeShard(w.journals[0])
		require.NoError(t, finishRepair())
		require.ErrorIs(t, err, protocol.ErrFenced)
		c.RequireFullProtection()
	})
}

func TestFenceOutlastsAPowerLossOnceALongerStripeIsOverwritten(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		w := newLateWriter(c)
		for member := range uint8(3) {
			require.NoError(t, w.writeShard(member))
		}
		finishRepair := startBlockedRepair(c, c.Drives[:3], drivetest.OperationWrite, format.ShardsDirectory)
		c.CutPower(3, nil)
		extenttest.AwaitReconnection()
		err := w.writeShard(3)
		require.ErrorIs(t, finishRepair(), base.ErrUnavailable)
		require.ErrorIs(t, err, protocol.ErrFenced)
		extenttest.AwaitReconnection()
		requireCompleteAfterRepair(c)
		c.RequireFullProtection()
	})
}

// The writer may have released the pieces. A restart brings them back, but not to every journal.
func TestRepairKeepsALongerStripeWhileMoreThanMDrivesAreUnreachable(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		w := newLateWriter(c)
		for member := range uint8(len(c.Drives)) {
			require.NoError(t, w.writeShard(member))
			if !slices.Contains(w.journals, member) {
				c.Drives[member].SetFaultHook(func(operation drivetest.Operation, name string) error {
					if operation == drivetest.OperationRead && strings.HasPrefix(name, format.ShardsDirectory) {
						return syscall.ENOMEM
					}
					return nil
				})
			}
		}
		writtenBytes, err := c.RepairExtents(rebuild.RepairEnds)
		require.Error(t, err)
		require.Zero(t, writtenBytes)
	})
}

func TestRepairKeepsALongerStripeWhileItsPiecesLackProtection(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		w := newLateWriter(c)
		for index := range uint8(3) {
			require.NoError(t, w.writeShard((w.journals[0]+1+index)%6))
		}
		c.Crash(extenttest.GetAddress(int(w.journals[0])))
		for _, ssd := range c.Ssds {
			ssd.SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationWrite {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		writtenBytes, err := c.RepairExtents(rebuild.RepairEnds)
		require.ErrorIs(t, err, base.ErrUnavailable)
		require.Zero(t, writtenBytes)
	})
}
