package drive_test

import (
	"context"
	"math/rand/v2"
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
	testSeekTime       = 7 * time.Millisecond
	testBytesPerSecond = 150e6
	testRunBytes       = 16 * drive.TransferBytes
	testDuration       = time.Minute
)

// testDisk is one actuator that serves requests in order. With isSSD they take 100 µs each, concurrently.
type testDisk struct {
	drive.File
	isSSD    bool
	actuator chan struct{}
	head     int64
}

func (d *testDisk) ReadAt(destination []byte, offset int64) (int, error) {
	if d.isSSD {
		time.Sleep(100 * time.Microsecond)
		return len(destination), nil
	}
	d.actuator <- struct{}{}
	defer func() { <-d.actuator }()
	if offset != d.head {
		time.Sleep(testSeekTime)
	}
	time.Sleep(time.Duration(float64(len(destination)) / testBytesPerSecond * float64(time.Second)))
	d.head = offset + int64(len(destination))
	return len(destination), nil
}

// schedulerLoad runs streams and clients against one disk for testDuration.
type schedulerLoad struct {
	ctx       context.Context
	scheduler *drive.Scheduler
	disk      drive.File
	tasks     sync.WaitGroup
	byteCount [admission.ClassCount]atomic.Int64

	mutex     sync.Mutex
	latencies []time.Duration
}

func runLoad(t *testing.T, isSSD bool, start func(*schedulerLoad)) (load *schedulerLoad) {
	synctest.Test(t, func(t *testing.T) {
		load = &schedulerLoad{
			scheduler: drive.NewScheduler(admission.NewGate(admission.Resource{}), drive.VolumeLimit{}),
			disk:      &testDisk{isSSD: isSSD, actuator: make(chan struct{}, 1)},
		}
		for index := range int64(20) {
			load.read(t.Context(), make([]byte, drive.BlockSize), index<<30)
		}
		require.Equal(t, !isSSD, load.scheduler.IsHardDisk())
		var cancel context.CancelFunc
		load.ctx, cancel = context.WithTimeout(t.Context(), testDuration)
		defer cancel()
		start(load)
		load.tasks.Wait()
	})
	return load
}

func (l *schedulerLoad) read(ctx context.Context, buffer []byte, offset int64) {
	if run, err := l.scheduler.StartRun(ctx); err == nil {
		defer run.End()
		count, _ := run.ReadAt(l.disk, buffer, offset) // It fails only when ctx has ended.
		l.byteCount[admission.GetClass(ctx)].Add(int64(count))
	}
}

func (l *schedulerLoad) startStreams(class admission.Class, count int) {
	buffer := make([]byte, testRunBytes)
	for stream := range count {
		l.tasks.Go(func() {
			for offset := int64(int(class)*count+stream) << 40; l.ctx.Err() == nil; offset += testRunBytes {
				l.read(admission.WithClass(l.ctx, class), buffer, offset)
			}
		})
	}
}

// startClients issues small reads at random times.
func (l *schedulerLoad) startClients(perSecond float64) {
	random, buffer := rand.New(rand.NewPCG(1, 1)), make([]byte, drive.BlockSize)
	l.tasks.Go(func() {
		for wait.Sleep(l.ctx, time.Duration(random.ExpFloat64()/perSecond*float64(time.Second))) == nil {
			offset := random.Int64N(1 << 40)
			l.tasks.Go(func() {
				startTime := time.Now()
				l.read(l.ctx, buffer, offset)
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.latencies = append(l.latencies, time.Since(startTime))
			})
		}
	})
}

// getShare returns the rate of class as a fraction of the disk's sequential rate.
func (l *schedulerLoad) getShare(class admission.Class) float64 {
	return float64(l.byteCount[class].Load()) / testBytesPerSecond / testDuration.Seconds()
}

func (l *schedulerLoad) getP99() time.Duration {
	slices.Sort(l.latencies)
	return l.latencies[len(l.latencies)*99/100]
}

func TestConcurrentStreamsGetTheSequentialRate(t *testing.T) {
	load := runLoad(t, false, func(l *schedulerLoad) { l.startStreams(admission.ClassMove, 8) })
	require.Greater(t, load.getShare(admission.ClassMove), 0.93)
}

func TestClientWaitsForAtMostOneBackgroundTransfer(t *testing.T) {
	alone := runLoad(t, false, func(l *schedulerLoad) { l.startClients(20) })
	shared := runLoad(t, false, func(l *schedulerLoad) {
		l.startClients(20)
		l.startStreams(admission.ClassRepair, 8)
	})
	require.LessOrEqual(t, shared.getP99(), alone.getP99()+2*testSeekTime)
	require.Greater(t, shared.getShare(admission.ClassRepair), 0.65)
}

func TestClassGetsItsShareOfASaturatedDisk(t *testing.T) {
	for class, share := range map[admission.Class]float64{
		admission.ClassCriticalRepair: 0.7, admission.ClassUrgentRepair: 0.4, admission.ClassRepair: 0.2, admission.ClassScrub: 0.02,
	} {
		load := runLoad(t, false, func(l *schedulerLoad) {
			l.startClients(200)
			l.startStreams(class, 2)
		})
		used := load.scheduler.GetUsedTime(class).Seconds() / testDuration.Seconds()
		require.InEpsilon(t, share, used, 0.1, "%v", class)
		require.Greater(t, load.getShare(class), 0.75*share, "%v", class)
		require.Greater(t, load.scheduler.GetUsedTime(admission.ClassClient).Seconds(), (0.95-share)*testDuration.Seconds())
	}
}

func TestSpareTimeGoesToTheHighestClass(t *testing.T) {
	load := runLoad(t, false, func(l *schedulerLoad) {
		for _, class := range []admission.Class{admission.ClassRepair, admission.ClassMove, admission.ClassScrub} {
			l.startStreams(class, 2)
		}
	})
	require.Greater(t, load.getShare(admission.ClassRepair), 0.72)
	require.InDelta(t, 0.15, load.getShare(admission.ClassMove), 0.03)
	require.InDelta(t, 0.02, load.getShare(admission.ClassScrub), 0.01)
}

func TestNothingWaitsOnAnSSD(t *testing.T) {
	load := runLoad(t, true, func(l *schedulerLoad) {
		var cancel context.CancelFunc
		l.ctx, cancel = context.WithTimeout(l.ctx, time.Second)
		l.tasks.Go(func() { <-l.ctx.Done(); cancel() })
		l.startClients(2000)
		l.startStreams(admission.ClassScrub, 4)
	})
	require.Equal(t, 100*time.Microsecond, slices.Max(load.latencies))
	require.GreaterOrEqual(t, load.byteCount[admission.ClassScrub].Load(), int64(4*10_000*drive.TransferBytes))
}

func TestClassThatWaitsForAnotherDoesNotInterruptClients(t *testing.T) {
	runClasses := func(classes ...admission.Class) *schedulerLoad {
		return runLoad(t, false, func(l *schedulerLoad) {
			l.startClients(5)
			for _, class := range classes {
				l.startStreams(class, 2)
			}
		})
	}
	alone, shared := runClasses(), runClasses(admission.ClassStaging, admission.ClassMove, admission.ClassCompaction)
	require.LessOrEqual(t, shared.getP99(), alone.getP99()+2*testSeekTime)
	require.InDelta(t, 0.15, shared.getShare(admission.ClassMove), 0.04)
}

func TestClassesShareASaturatedDisk(t *testing.T) {
	classes := []admission.Class{admission.ClassStaging, admission.ClassMove, admission.ClassScrub}
	load := runLoad(t, false, func(l *schedulerLoad) {
		l.startClients(200)
		for _, class := range classes {
			l.startStreams(class, 2)
		}
	})
	for _, class := range classes {
		require.InEpsilon(t, class.GetShare(), load.scheduler.GetUsedTime(class).Seconds()/testDuration.Seconds(), 0.15, "%v", class)
	}
}
