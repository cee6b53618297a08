package drive_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/drive"
)

// The clock of synctest stands still during a system call, so this volume is as fast as the page cache.
func TestDeclaredLimitCoversFastReadsThatMissThePageCache(t *testing.T) {
	const readCount, readSpacing = 41, 256 << 10
	directory := t.TempDir()
	written, err := os.Create(filepath.Join(directory, "shard"))
	require.NoError(t, err)
	defer func() { require.NoError(t, written.Close()) }()
	_, err = written.Write(make([]byte, readCount*readSpacing))
	require.NoError(t, err)
	require.NoError(t, written.Sync())
	require.NoError(t, unix.Fadvise(int(written.Fd()), 0, 0, unix.FADV_DONTNEED))
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	file, err := drive.GetOSFS(directory).Open("shard", 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	var durations []time.Duration
	synctest.Test(t, func(t *testing.T) {
		nodeGate := admission.NewGate(admission.Resource{})
		scheduler := drive.NewScheduler(nodeGate, drive.VolumeLimit{
			ReadsPerSecond: 50, WritesPerSecond: 50, CountRequests: func() (float64, float64) { return 0, 0 },
		})
		run, err := scheduler.StartRun(admission.WithClass(t.Context(), admission.ClassMove))
		require.NoError(t, err)
		defer run.End()
		for range 2 {
			startTime := time.Now()
			for index := range int64(readCount) {
				nodeGate.RecordClient()
				_, err := run.ReadCached(file, make([]byte, drive.BlockSize), index*readSpacing)
				require.NoError(t, err)
			}
			durations = append(durations, time.Since(startTime))
		}
	})
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	if after.Inblock-before.Inblock < readCount*drive.BlockSize/512 {
		t.Skip("the temporary directory has no device, or the kernel does not count a process's reads")
	}
	require.InEpsilon(t, time.Second, durations[0], 0.1)
	require.Zero(t, durations[1], "reads from the page cache")
}
