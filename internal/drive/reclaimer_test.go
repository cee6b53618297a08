package drive_test

import (
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/drive"
)

const (
	mebibyte            = 1 << 20
	reclaimerTotalBytes = 1 << 40
	reclaimerOpenFiles  = 300
)

// discardingFS has any file with fileBytes. Each truncation or last close takes discardTime.
type discardingFS struct {
	drive.FS
	fileBytes   int64
	discardTime time.Duration
	removeErr   error

	availableBytes, freedBytes, discardCount, openCount atomic.Int64
	isOpen                                              bool // the file that is being removed
}

type discardingFile struct {
	drive.File
	filesystem *discardingFS
	size       int64
}

func (f *discardingFS) discard(byteCount int64) {
	time.Sleep(f.discardTime)
	f.discardCount.Add(1)
	f.freedBytes.Add(byteCount)
}

func (f *discardingFS) Open(string, drive.OpenFlags) (drive.File, error) {
	f.openCount.Add(1)
	f.isOpen = true
	return &discardingFile{filesystem: f, size: f.fileBytes}, nil
}

func (f *discardingFS) Remove(string) error {
	if !f.isOpen && f.removeErr == nil {
		f.discard(f.fileBytes)
	}
	f.isOpen = false
	return f.removeErr
}

func (f *discardingFS) GetUsage() (drive.Usage, error) {
	return drive.Usage{TotalBytes: reclaimerTotalBytes, AvailableBytes: f.availableBytes.Load()}, nil
}

func (f *discardingFile) Size() (int64, error) { return f.size, nil }

func (f *discardingFile) Truncate(size int64) error {
	f.filesystem.discard(f.size - size)
	f.size = size
	return nil
}

func (f *discardingFile) Close() error {
	if f.filesystem.removeErr == nil {
		f.filesystem.discard(f.size)
	}
	f.filesystem.openCount.Add(-1)
	return nil
}

type reclaimerFixture struct {
	*drive.Reclaimer
	*discardingFS
	gate *admission.Gate
}

func runReclaimerTest(t *testing.T, fileBytes int64, test func(*testing.T, reclaimerFixture)) {
	synctest.Test(t, func(t *testing.T) {
		filesystem := &discardingFS{fileBytes: fileBytes, discardTime: time.Millisecond}
		filesystem.availableBytes.Store(reclaimerTotalBytes / 2)
		gate := admission.NewGate(admission.Resource{QueuedCost: 1, MinRate: 1})
		reclaimer := drive.NewReclaimer(drive.ReclaimerConfig{
			FS: filesystem, NodeGate: gate, Scheduler: drive.NewScheduler(gate, drive.VolumeLimit{}), MaxOpenFiles: reclaimerOpenFiles,
		})
		gate.RecordClient()
		test(t, reclaimerFixture{reclaimer, filesystem, gate})
		reclaimer.Close()
		require.Zero(t, filesystem.openCount.Load())
		require.Zero(t, reclaimer.GetBacklogBytes())
		time.Sleep(3 * time.Second) // until the gate has no clients, and so no timer
	})
}

func (f reclaimerFixture) removeFiles(t *testing.T, count int) {
	for index := range count {
		require.NoError(t, f.Reclaimer.Remove(fmt.Sprint(index)))
	}
}

// serveClientsForSecond returns the number of discards in that second.
func (f reclaimerFixture) serveClientsForSecond() int64 {
	before := f.discardCount.Load()
	f.gate.RecordClient()
	time.Sleep(time.Second)
	return f.discardCount.Load() - before
}

func TestReclaimerSpreadsALargeDeletionEvenly(t *testing.T) {
	runReclaimerTest(t, 4*mebibyte, func(t *testing.T, f reclaimerFixture) {
		f.removeFiles(t, 256)
		for second := 0; f.GetBacklogBytes() > 0; second++ {
			require.LessOrEqual(t, f.serveClientsForSecond(), int64(25), "second %d", second)
			require.Less(t, second, 40)
		}
		require.EqualValues(t, 256*4*mebibyte, f.freedBytes.Load())
		require.EqualValues(t, 512, f.discardCount.Load())
	})
}

func TestReclaimerKeepsUpWithDeletionsOnASlowDevice(t *testing.T) {
	runReclaimerTest(t, 100*mebibyte, func(t *testing.T, f reclaimerFixture) {
		f.discardTime = 20 * time.Millisecond
		for range 600 {
			f.removeFiles(t, 1)
			require.LessOrEqual(t, f.serveClientsForSecond(), int64(16))
		}
		require.Less(t, f.openCount.Load(), int64(150))
	})
}

func TestReclaimerFreesItsBacklogAtOnce(t *testing.T) {
	for name, change := range map[string]func(reclaimerFixture){
		"when the filesystem is short of space": func(f reclaimerFixture) {
			f.availableBytes.Store(reclaimerTotalBytes / 20)
			f.serveClientsForSecond()
		},
		"when the clients have left": func(reclaimerFixture) { time.Sleep(3 * time.Second) },
		"when it is closed":          func(f reclaimerFixture) { f.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			runReclaimerTest(t, 64*mebibyte, func(t *testing.T, f reclaimerFixture) {
				f.removeFiles(t, 20)
				f.serveClientsForSecond()
				require.Greater(t, f.GetBacklogBytes(), int64(1000*mebibyte))
				change(f)
				require.EqualValues(t, 20*64*mebibyte, f.freedBytes.Load())
				f.removeFiles(t, 1)
				require.EqualValues(t, 21*64*mebibyte, f.freedBytes.Load())
			})
		})
	}
}

func TestReclaimerBoundsItsOpenFiles(t *testing.T) {
	runReclaimerTest(t, mebibyte, func(t *testing.T, f reclaimerFixture) {
		f.removeFiles(t, 2*reclaimerOpenFiles)
		require.LessOrEqual(t, f.openCount.Load(), int64(reclaimerOpenFiles))
		require.Greater(t, f.openCount.Load(), int64(reclaimerOpenFiles/2))
	})
}

func TestReclaimerNeverTruncatesAFileThatHasKeptItsName(t *testing.T) {
	runReclaimerTest(t, 64*mebibyte, func(t *testing.T, f reclaimerFixture) {
		f.removeErr = &fs.PathError{Op: "remove", Path: "shard", Err: syscall.EIO}
		require.ErrorIs(t, f.Reclaimer.Remove("shard"), syscall.EIO)
		require.Zero(t, f.serveClientsForSecond())
	})
}
