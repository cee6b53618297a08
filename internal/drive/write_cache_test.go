package drive_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/drive"
)

// cachingDisk acknowledges writes from its cache, and stores them whenever no read waits.
type cachingDisk struct {
	drive.File
	bytesPerSecond float64
	reads, writes  chan diskRequest
	head           int64
}

// diskRequest with a length of zero is a barrier behind the cached writes.
type diskRequest struct {
	offset, length int64
	done           chan struct{}
}

func (d *cachingDisk) serveRequests(ctx context.Context) {
	for {
		var next diskRequest
		select {
		case next = <-d.reads:
		default:
			select {
			case next = <-d.reads:
			case next = <-d.writes:
			case <-ctx.Done():
				return
			}
		}
		if next.length > 0 {
			if next.offset != d.head {
				time.Sleep(testSeekTime)
			}
			time.Sleep(time.Duration(float64(next.length) / d.bytesPerSecond * float64(time.Second)))
			d.head = next.offset + next.length
		}
		close(next.done)
	}
}

func (d *cachingDisk) ReadAt(destination []byte, offset int64) (int, error) {
	time.Sleep(10 * time.Microsecond) // The disk sees no read between two of one thread.
	done := make(chan struct{})
	d.reads <- diskRequest{offset, int64(len(destination)), done}
	<-done
	return len(destination), nil
}

func (d *cachingDisk) WriteAt(data []byte, offset int64) (int, error) {
	d.writes <- diskRequest{offset, int64(len(data)), make(chan struct{})}
	return len(data), nil
}

// Sync also writes the filesystem's log.
func (d *cachingDisk) Sync() error {
	done := make(chan struct{})
	d.writes <- diskRequest{1 << 60, drive.BlockSize, done}
	<-done
	return nil
}

// copyShards writes shards in runs, syncs them and reads them back, as a move does.
func (l *schedulerLoad) copyShards(stream int64) {
	const runsPerShard = 3
	ctx, buffer := admission.WithClass(l.ctx, admission.ClassMove), make([]byte, testRunBytes)
	for offset := stream << 40; ctx.Err() == nil; offset += runsPerShard * testRunBytes {
		for index := range int64(runsPerShard) {
			run, err := l.scheduler.StartRun(ctx)
			if err != nil {
				return
			}
			if _, err := run.WriteAt(l.disk, buffer, offset+index*testRunBytes); err == nil && index == runsPerShard-1 {
				_ = run.Sync(l.disk) // It fails only when ctx has ended.
			}
			run.End()
		}
		for index := range int64(runsPerShard) {
			l.read(ctx, buffer, offset+index*testRunBytes)
		}
	}
}

func TestReadBackDoesNotAlternateWithCachedWrites(t *testing.T) {
	for _, bytesPerSecond := range []float64{100e6, 157e6, 250e6} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 5 * time.Minute
			diskCtx, stopDisk := context.WithCancel(t.Context())
			disk := &cachingDisk{bytesPerSecond: bytesPerSecond, reads: make(chan diskRequest, 64), writes: make(chan diskRequest, 256)}
			var server sync.WaitGroup
			defer server.Wait()
			defer stopDisk()
			server.Go(func() { disk.serveRequests(diskCtx) })
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			nodeGate := admission.NewGate(admission.Resource{})
			load := &schedulerLoad{ctx: ctx, scheduler: drive.NewScheduler(nodeGate, drive.VolumeLimit{}), disk: disk}
			for index := range int64(20) {
				load.read(ctx, make([]byte, drive.BlockSize), index<<30)
			}
			load.startClients(4)
			for stream := range int64(7) {
				load.tasks.Go(func() { load.copyShards(stream + 1) })
				time.Sleep(700 * time.Millisecond)
			}
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				nodeGate.RecordClient()
			}
			load.tasks.Wait()
			share := 2 * float64(load.byteCount[admission.ClassMove].Load()) / bytesPerSecond / duration.Seconds()
			require.Greater(t, share, 0.78, "%.0f bytes a second", bytesPerSecond)
			require.Less(t, load.getP99(), 20*time.Millisecond)
		})
	}
}
