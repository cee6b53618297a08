package drive_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	capSlice         = 100 * time.Millisecond
	requestsPerSlice = 15
)

// cappedVolume is an SSD behind a limit like Linux's io.max: a request beyond a slice's budget waits for the next slice.
type cappedVolume struct {
	drive.File
	mutex     sync.Mutex
	slice     time.Time
	usedCount int
	readCount atomic.Int64
}

func (v *cappedVolume) ReadAt(destination []byte, _ int64) (int, error) {
	v.mutex.Lock()
	if current := time.Now().Truncate(capSlice); current.After(v.slice) {
		v.slice, v.usedCount = current, 0
	} else if v.usedCount == requestsPerSlice {
		v.slice, v.usedCount = v.slice.Add(capSlice), 0
	}
	v.usedCount++
	delay := max(time.Until(v.slice), 0)
	v.mutex.Unlock()
	time.Sleep(delay + 500*time.Microsecond)
	v.readCount.Add(1)
	return len(destination), nil
}

func TestBackgroundWorkStaysBelowTheLimitOfACappedVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeGate := admission.NewGate(admission.Resource{})
		ctx, cancel := context.WithTimeout(t.Context(), testDuration)
		defer cancel()
		load := &schedulerLoad{ctx: ctx, scheduler: drive.NewScheduler(nodeGate, drive.VolumeLimit{}), disk: &cappedVolume{}}
		nodeGate.RecordClient()
		load.startClients(20)
		load.startStreams(admission.ClassMove, 8)
		for wait.Sleep(ctx, capSlice) == nil {
			nodeGate.RecordClient()
		}
		load.tasks.Wait()
		slices.Sort(load.latencies)
		requestRate := float64(load.byteCount[admission.ClassMove].Load()) / drive.TransferBytes / testDuration.Seconds()
		require.Greater(t, requestRate, 85.0)
		require.Less(t, load.latencies[len(load.latencies)*9/10], time.Millisecond)
		require.Less(t, load.getP99(), capSlice/4)
	})
}

func TestDeclaredLimitLeavesRoomForClientsFromTheFirstRequest(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const capacity, clientRate = 150, 20
			nodeGate, volume := admission.NewGate(admission.Resource{}), &cappedVolume{}
			ctx, cancel := context.WithTimeout(t.Context(), testDuration)
			defer cancel()
			startTime := time.Now()
			load := &schedulerLoad{ctx: ctx, disk: volume, scheduler: drive.NewScheduler(nodeGate, drive.VolumeLimit{
				ReadsPerSecond: capacity, WritesPerSecond: capacity, IsShared: isShared,
				CountRequests: func() (float64, float64) { // Another process writes 30 times a second.
					return float64(volume.readCount.Load()), 30 * time.Since(startTime).Seconds()
				},
			})}
			nodeGate.RecordClient()
			load.startClients(clientRate)
			load.startStreams(admission.ClassMove, 8)
			for wait.Sleep(ctx, capSlice) == nil {
				nodeGate.RecordClient()
			}
			load.tasks.Wait()
			slices.Sort(load.latencies)
			expectedRate := 0.8 * capacity
			if isShared {
				expectedRate -= 30
			}
			require.InEpsilon(t, expectedRate, float64(volume.readCount.Load())/testDuration.Seconds(), 0.05)
			require.Less(t, load.getP99(), time.Millisecond)
		})
	}
}

func TestConcurrentReadsThroughThePageCacheDoNotBurstPastTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeGate, volume := admission.NewGate(admission.Resource{}), &cappedVolume{}
		scheduler := drive.NewScheduler(nodeGate, drive.VolumeLimit{})
		nodeGate.RecordClient()
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 100 {
			readers.Go(func() {
				if run, err := scheduler.StartRun(admission.WithClass(t.Context(), admission.ClassMove)); err == nil {
					defer run.End()
					_, _ = run.ReadCached(volume, make([]byte, drive.BlockSize), 0)
				}
			})
		}
		time.Sleep(capSlice / 2)
		startTime := time.Now()
		_, err := volume.ReadAt(nil, 0)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), time.Millisecond)
	})
}

// stalledVolume counts the requests that have reached it, and answers them after a second.
type stalledVolume struct {
	drive.File
	requestCount atomic.Int64
}

func (v *stalledVolume) ReadAt(destination []byte, _ int64) (int, error) {
	v.requestCount.Add(1)
	time.Sleep(time.Second)
	return len(destination), nil
}

func TestBackgroundRequestsDoNotQueueInAStalledVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeGate, volume := admission.NewGate(admission.Resource{}), &stalledVolume{}
		load := &schedulerLoad{scheduler: drive.NewScheduler(nodeGate, drive.VolumeLimit{}), disk: volume}
		nodeGate.RecordClient()
		defer load.tasks.Wait()
		for index := range int64(50) {
			load.tasks.Go(func() {
				load.read(admission.WithClass(t.Context(), admission.ClassMove), make([]byte, drive.BlockSize), index<<30)
			})
		}
		time.Sleep(900 * time.Millisecond)
		require.EqualValues(t, 1, volume.requestCount.Load())
	})
}

func TestVolumeWithADeclaredLimitIsNeverAHardDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := drive.VolumeLimit{ReadsPerSecond: 150, WritesPerSecond: 150, CountRequests: func() (float64, float64) { return 0, 0 }}
		load := &schedulerLoad{scheduler: drive.NewScheduler(admission.NewGate(admission.Resource{}), limit), disk: &stalledVolume{}}
		for index := range int64(50) {
			require.False(t, load.scheduler.MayBeHardDisk())
			load.read(t.Context(), make([]byte, drive.BlockSize), index<<30)
		}
	})
}
