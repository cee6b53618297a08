package migration

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	pacedBodyBytes   = 1000
	pacedBufferBytes = 1000 * pacedBodyBytes
	pacedBatchCount  = 32_000
)

func newTestPacer() *copyPacer {
	startTime := time.Now()
	return &copyPacer{
		isEnabled: func() bool { return true }, getInitialRate: func() float64 { return initialTargetImportRate },
		getRunTime: func() time.Duration { return time.Since(startTime) },
	}
}

// pacedFlow models a flow's window of batches, their workers, and a log that takes importRate records a second.
type pacedFlow struct {
	*copyPacer
	importRate atomic.Int64
	log        chan struct{}
	// These count records.
	readCount, loggedCount atomic.Int64
}

func startPacedFlow(t *testing.T, importRate int64) *pacedFlow {
	f := &pacedFlow{copyPacer: newTestPacer(), log: make(chan struct{}, 1)}
	f.importRate.Store(importRate)
	var batches sync.WaitGroup
	t.Cleanup(batches.Wait)
	ctx := t.Context()
	batches.Go(func() {
		for startedCount := int64(0); f.waitToStartBatch(ctx) == nil && wait.Sleep(ctx, time.Millisecond) == nil; {
			if startedCount-f.loggedCount.Load() >= pacedWindowRecords {
				continue
			}
			startedCount += pacedBatchCount
			progress := &importProgress{}
			schedule := f.addBatchSchedule(pacedBatchCount, pacedBatchCount*pacedBodyBytes, f.addBatch(progress, pacedBatchCount))
			batches.Go(func() {
				defer f.removeBatch(progress)
				f.moveBatch(ctx, schedule, progress)
			})
		}
	})
	return f
}

func (f *pacedFlow) moveBatch(ctx context.Context, schedule *copySchedule, progress *importProgress) {
	const spanCount = 2000
	for range pacedBatchCount * pacedBodyBytes / pacedBufferBytes {
		if f.waitToRead(ctx, schedule, pacedBufferBytes) != nil {
			return
		}
		f.readCount.Add(pacedBufferBytes / pacedBodyBytes)
	}
	for pendingCount := int64(pacedBatchCount); pendingCount > 0; pendingCount -= spanCount {
		f.recordImports(progress, pendingCount)
		f.log <- struct{}{}
		err := wait.Sleep(ctx, spanCount*time.Second/time.Duration(f.importRate.Load()))
		if <-f.log; err != nil {
			return
		}
		f.loggedCount.Add(spanCount)
	}
	f.recordImports(progress, 0)
}

// requireSteadyRates checks a busy log, and reads without bursts, for 40 periods in each of which the log takes half a batch.
func (f *pacedFlow) requireSteadyRates(t *testing.T) {
	t.Helper()
	const periodCount, periodRecords = 40, pacedBatchCount / 2
	loggedCount := f.loggedCount.Load()
	for range periodCount {
		readCount := f.readCount.Load()
		time.Sleep(periodRecords * time.Second / time.Duration(f.importRate.Load()))
		require.LessOrEqual(t, f.readCount.Load()-readCount, int64(1.5*periodRecords))
	}
	require.InEpsilon(t, periodCount*periodRecords, f.loggedCount.Load()-loggedCount, 0.01)
}

func TestCopiesFollowTheRateOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startPacedFlow(t, initialTargetImportRate)
		for _, importRate := range []int64{initialTargetImportRate, 400_000, 5000, 100_000} {
			f.importRate.Store(importRate)
			time.Sleep(10 * importRateDuration)
			f.requireSteadyRates(t)
		}
	})
}

func TestFirstCopiesOfAFlowStartOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startPacedFlow(t, initialTargetImportRate)
		time.Sleep(time.Second / 4)
		require.InEpsilon(t, maxCopyRateFactor*initialTargetImportRate/4, f.readCount.Load(), 0.05)
		time.Sleep(2 * time.Second)
		require.Greater(t, f.loggedCount.Load(), int64(1.9*initialTargetImportRate), "the log is busy from the first copy on")
	})
}

// measureCopy returns the time in which p lets a batch with leadCount records before it read its bodies.
func measureCopy(t *testing.T, p *copyPacer, leadCount int64) time.Duration {
	schedule, startTime := p.addBatchSchedule(pacedBatchCount, pacedBatchCount*pacedBodyBytes, leadCount), time.Now()
	for range pacedBatchCount * pacedBodyBytes / pacedBufferBytes {
		require.NoError(t, p.waitToRead(t.Context(), schedule, pacedBufferBytes))
	}
	return time.Since(startTime)
}

func TestStalledLogSlowsCopiesOnlyWhileItHasRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, progress := newTestPacer(), &importProgress{}
		p.recordImports(progress, p.addBatch(progress, 10)+10)
		time.Sleep(time.Minute)
		require.InEpsilon(t, pacedBatchCount*pacedBodyBytes/minCopyBytesPerSecond, measureCopy(t, p, 1e9).Seconds(), 0.05)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, p.waitToStartBatch(ctx), "the previous copy has had its time")
		p.addSchedule(1e9, 1e9, 0)
		require.NoError(t, p.waitToStartBatch(ctx), "a batch does not wait behind a stage")

		p.interruptImports(progress)
		require.InEpsilon(t, 1.0*pacedBatchCount/(maxCopyRateFactor*initialTargetImportRate), measureCopy(t, p, 1e9).Seconds(), 0.05)
		p.isEnabled = func() bool { return false }
		require.Zero(t, measureCopy(t, p, 1e9))
	})
}

func TestStageWithAMeanBodyOfZeroBytesIsCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTestPacer()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		schedule := p.addSchedule(40_000_000, 0, 0)
		for range 40 {
			require.NoError(t, p.waitToRead(ctx, schedule, pacedBufferBytes))
		}
	})
}

func TestYieldToAnOverloadDoesNotLowerTheImportRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, progress := newTestPacer(), &importProgress{}
		p.getRunTime = func() time.Duration { return 0 }
		p.recordImports(progress, p.addBatch(progress, 10)+10)
		time.Sleep(time.Minute)
		require.InEpsilon(t, 1.0*pacedBatchCount/(maxCopyRateFactor*initialTargetImportRate), measureCopy(t, p, 0).Seconds(), 0.05)
	})
}

func TestLateAndRepeatedReportsAreCountedOnce(t *testing.T) {
	p, progress := newTestPacer(), &importProgress{}
	p.addBatch(progress, 100)
	for _, pendingCount := range []int64{100, 60, 80, 100} {
		p.recordImports(progress, pendingCount)
	}
	require.EqualValues(t, []int64{60, 40, 1}, []int64{p.pendingCount, p.importedCount, int64(p.importingCount)})
	p.removeBatch(progress)
	p.recordImports(progress, 20)
	require.EqualValues(t, []int64{0, 100, 0}, []int64{p.pendingCount, p.importedCount, int64(p.importingCount)})
}

func TestWorkersArePacedOnlyWithClientsAndWithoutAnotherLimit(t *testing.T) {
	for name, test := range map[string]struct {
		format                      clustermap.FormatVersion
		isIdle, isHardDisk, isPaced bool
		fixedRate                   int64
	}{
		"clients":          {format: clustermap.FormatVersion6, isPaced: true},
		"format version 5": {format: clustermap.FormatVersion5},
		"no clients":       {format: clustermap.FormatVersion6, isIdle: true},
		"hard disks":       {format: clustermap.FormatVersion6, isHardDisk: true},
		"fixed rate":       {format: clustermap.FormatVersion6, fixedRate: 1 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			startCluster := func(t *testing.T) *catalogtest.Cluster { return catalogtest.NewClusterAtFormat(t, 3, test.format) }
			runWithCluster(t, startCluster, func(t *testing.T, f *fixture) {
				versions := f.putDenseRange()
				f.setThrottle(test.fixedRate)
				f.HandOff(record.GetPartition(0).Slots(), 2)
				if time.Sleep(3 * time.Second); !test.isIdle {
					defer f.startClients()()
				}
				var pacedBytes, reportCount atomic.Int64
				for id, service := range f.services {
					service.config.IsHardDisk = func(clustermap.SetID) bool { return test.isHardDisk }
					rpc.HandleJSON(f.Nodes[id].Transport, methodRequestPermit, func(ctx context.Context, from clustermap.NodeID, request permitRequest) (permit, error) {
						reply, err := service.handleRequestPermit(ctx, from, request)
						if request.PendingRecords != nil {
							reportCount.Add(1)
						} else if reply.IsPaced && request.CommitRecords == 0 {
							pacedBytes.Add(request.Work.Bytes)
						}
						return reply, err
					})
				}
				f.startRun()
				f.finishWalk(1)
				f.requireStoredIn(2, versions...)
				if require.Equal(t, test.isPaced, reportCount.Load() > 0); test.isPaced {
					require.EqualValues(t, denseTotalBytes, pacedBytes.Load(), "every read has asked the leader")
				} else {
					require.Zero(t, pacedBytes.Load())
				}
			})
		})
	}
}

func TestBatchIsTheSameInSteps(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const recordCount = 2 * recordsPerBatchScanStep
		fence := catalog.Fence{Slots: record.GetPartition(0).Slots()}
		f.fillSlots(fence.Slots, recordCount)
		var expected []byte
		set := f.WaitForLeader(1).Set
		require.NoError(t, set.ScanRecords(fence.Slots, nil, func(key record.Key, value record.Value) bool {
			expected = catalog.AppendWalkEntry(expected, key, value)
			return true
		}))
		for _, limit := range []int64{recordsPerBatchScanStep - 1, recordsPerBatchScanStep, recordsPerBatchScanStep + 1, recordCount} {
			var encoded []byte
			for after := record.Key(nil); ; {
				b, err := readBatch(set, fence, after, nil, func(size batchSize, _ recordSize) bool { return size.work.Records < limit })
				if require.NoError(t, err); b == nil {
					break
				}
				require.Equal(t, after, b.after)
				encoded, after = append(encoded, b.encoded...), b.last
			}
			require.True(t, bytes.Equal(expected, encoded), "limit %d", limit)
		}
	})
}
