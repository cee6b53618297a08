package drive_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/drive"
)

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
