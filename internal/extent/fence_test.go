package extent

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
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
)

// lateWriter has staged one body, and is about to write a last stripe that is longer than that.
// If every drive accepted it, the writer would release the pieces from which a repair writes a shorter one.
type lateWriter struct {
	*testCluster
	stripe   *chunk
	journals []uint8
}

func newLateWriter(c *testCluster) *lateWriter {
	set, err := c.writer.sets.findSet(testSet)
	require.NoError(c.test, err)
	extent, err := set.openExtent(c.test.Context(), allSlots, extentOptions{})
	require.NoError(c.test, err)
	data := c.generateData(int(extent.GetStripeBytes()))
	body, w := data[:len(data)-100], &lateWriter{testCluster: c, stripe: newChunk(extent, 0, int64(len(data)))}
	_, w.journals, err = newTailReplicator(set).replicateBatch(c.test.Context(), staging.AppendCopy(nil, extent.id, staging.Fragment{Data: body}))
	require.NoError(c.test, err)
	c.commitBody(body, record.Location{{Extent: extent.id, Length: int64(len(body))}})
	w.stripe.appendData(data)
	require.NoError(c.test, w.stripe.encode())
	return w
}

func (w *lateWriter) writeShard(member uint8) error {
	extent := w.stripe.extent
	shard := slices.Index(extent.Members, member)
	return writeShards(w.test.Context(), extent, w.stripe, protocol.WriteSync|protocol.WriteFinal, shard, shard+1)
}

// startBlockedRepair starts a repair, whose operations of one kind below directory wait on disks until finish is called.
func startBlockedRepair(c *testCluster, disks []*drivetest.FS, blocked drivetest.Operation, directory string) (finish func() error) {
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
		_, err := c.repairExtents(RepairEnds)
		result <- err
	}()
	time.Sleep(100 * time.Millisecond)
	return sync.OnceValue(func() error { close(released); return <-result })
}

func TestFenceRefusesAWriterWhoseShardHasNoFileYet(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		w := newLateWriter(c)
		finishRepair := startBlockedRepair(c, c.ssds, drivetest.OperationRead, stagingName)
		err := w.writeShard(w.journals[0])
		require.NoError(t, finishRepair())
		require.ErrorIs(t, err, protocol.ErrFenced)
		c.requireFullProtection()
	})
}

func TestFenceOutlastsAPowerLossOnceALongerStripeIsOverwritten(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		w := newLateWriter(c)
		for member := range uint8(3) {
			require.NoError(t, w.writeShard(member))
		}
		finishRepair := startBlockedRepair(c, c.drives[:3], drivetest.OperationWrite, format.ShardsDirectory)
		c.cutPower(3, nil)
		awaitReconnection()
		err := w.writeShard(3)
		require.ErrorIs(t, finishRepair(), ErrUnavailable)
		require.ErrorIs(t, err, protocol.ErrFenced)
		awaitReconnection()
		requireCompleteAfterRepair(c)
		c.requireFullProtection()
	})
}

// The writer may have released the pieces. A restart brings them back, but not to every journal.
func TestRepairKeepsALongerStripeWhileMoreThanMDrivesAreUnreachable(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		w := newLateWriter(c)
		for member := range uint8(len(c.drives)) {
			require.NoError(t, w.writeShard(member))
			if !slices.Contains(w.journals, member) {
				c.drives[member].SetFaultHook(func(operation drivetest.Operation, name string) error {
					if operation == drivetest.OperationRead && strings.HasPrefix(name, format.ShardsDirectory) {
						return syscall.ENOMEM
					}
					return nil
				})
			}
		}
		writtenBytes, err := c.repairExtents(RepairEnds)
		require.Error(t, err)
		require.Zero(t, writtenBytes)
	})
}

func TestRepairKeepsALongerStripeWhileItsPiecesLackProtection(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		w := newLateWriter(c)
		for index := range uint8(3) {
			require.NoError(t, w.writeShard((w.journals[0]+1+index)%6))
		}
		c.Crash(getAddress(int(w.journals[0])))
		for _, ssd := range c.ssds {
			ssd.SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationWrite {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		writtenBytes, err := c.repairExtents(RepairEnds)
		require.ErrorIs(t, err, ErrUnavailable)
		require.Zero(t, writtenBytes)
	})
}
