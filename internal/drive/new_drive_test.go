package drive_test

import (
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/drive"
)

// writeOnlyDisk acknowledges writes at once, as a hard disk's cache and an SSD both do.
type writeOnlyDisk struct {
	drive.File
	syncDuration time.Duration
	syncError    error
	syncCount    int
}

func (d *writeOnlyDisk) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

func (d *writeOnlyDisk) Sync() error {
	d.syncCount++
	time.Sleep(d.syncDuration)
	return d.syncError
}

// writeToNewDrive writes 100 MB of a move to disk, on a node that has clients.
func writeToNewDrive(t *testing.T, disk drive.File, limit drive.VolumeLimit) (*drive.Scheduler, error) {
	nodeGate := admission.NewGate(admission.Resource{})
	scheduler, buffer := drive.NewScheduler(nodeGate, limit), make([]byte, 2*drive.TransferBytes)
	run, err := scheduler.StartRun(admission.WithClass(t.Context(), admission.ClassMove))
	require.NoError(t, err)
	defer run.End()
	for offset := int64(0); offset < 100e6 && err == nil; offset += int64(len(buffer)) {
		nodeGate.RecordClient()
		_, err = run.WriteAt(disk, buffer, offset)
	}
	return scheduler, err
}

func TestFirstWritesOfAMoveRevealAHardDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, startTime := &writeOnlyDisk{syncDuration: 2 * testSeekTime}, time.Now()
		scheduler, err := writeToNewDrive(t, disk, drive.VolumeLimit{})
		require.NoError(t, err)
		require.True(t, scheduler.IsHardDisk())
		require.Equal(t, 16, disk.syncCount)
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestFirstWritesOfAMoveSyncOtherDrivesRarely(t *testing.T) {
	declared := drive.VolumeLimit{ReadsPerSecond: 150, WritesPerSecond: 150, CountRequests: func() (float64, float64) { return 0, 0 }}
	for expectedCount, limit := range map[int]drive.VolumeLimit{5: {}, 0: declared} {
		synctest.Test(t, func(t *testing.T) {
			disk := &writeOnlyDisk{syncDuration: 200 * time.Microsecond}
			scheduler, err := writeToNewDrive(t, disk, limit)
			require.NoError(t, err)
			require.False(t, scheduler.IsHardDisk())
			require.Equal(t, expectedCount, disk.syncCount)
		})
	}
}

// Linux reports a lost write to one sync only, so the writer's own sync would succeed.
func TestFailedMeasurementFailsItsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := writeToNewDrive(t, &writeOnlyDisk{syncError: fs.ErrInvalid}, drive.VolumeLimit{})
		require.ErrorIs(t, err, fs.ErrInvalid)
	})
}

func TestRunsFromBeforeTheClassificationEarnNoCreditAgainstClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := &schedulerLoad{
			scheduler: drive.NewScheduler(admission.NewGate(admission.Resource{}), drive.VolumeLimit{}),
			disk:      &testDisk{actuator: make(chan struct{}, 1)},
		}
		stagingCtx := admission.WithClass(t.Context(), admission.ClassStaging)
		earlyRun, err := load.scheduler.StartRun(stagingCtx)
		require.NoError(t, err)
		for index := range int64(20) {
			load.read(t.Context(), make([]byte, drive.BlockSize), index<<30)
		}
		load.tasks.Go(func() { load.read(stagingCtx, make([]byte, 4*testRunBytes), 1<<40) })
		time.Sleep(time.Second)
		earlyRun.End()
		synctest.Wait()
		startTime := time.Now()
		load.read(t.Context(), make([]byte, drive.BlockSize), 0)
		require.Less(t, time.Since(startTime), 3*testSeekTime)
		load.tasks.Wait()
	})
}
