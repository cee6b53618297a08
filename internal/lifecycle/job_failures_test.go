package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier"
)

var errTestJob = errors.New("the test's job has failed")

// executorFixture has the executor of testTier's remote deletes.
type executorFixture struct {
	*testCluster
	executor *executor
	faults   fault.Registry
}

func runWithExecutor(t *testing.T, test func(*testing.T, *executorFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &executorFixture{testCluster: newTestCluster(t, clustermap.NewestFormatVersion)}
		var workers sync.WaitGroup
		t.Cleanup(workers.Wait)
		service := New(Config{View: f.view, Tiers: f.tiers, Faults: &f.faults})
		f.executor = service.startExecutor(t.Context(), &workers, taskGroup{tier: testTier, kind: record.KindPendingDelete}.newExecutorConfig(1))
		test(t, f)
	})
}

// newCountedJob returns a job that always ends with err.
func newCountedJob(key string, runCount *atomic.Int64, err error) job {
	return job{name: "test", target: catalog.Target{Key: key}, run: func(context.Context) error {
		runCount.Add(1)
		return err
	}}
}

// runPasses submits jobs once a second.
func (f *executorFixture) runPasses(passCount int, jobs ...job) {
	for range passCount {
		startTime := time.Now()
		for _, j := range jobs {
			require.NoError(f.t, f.executor.submitJobWhenFree(f.t.Context(), j))
		}
		f.executor.finishPass(startTime, nil)
		time.Sleep(time.Second)
	}
}

func TestBackoffOfAFailingJobDelaysNoOther(t *testing.T) {
	runWithExecutor(t, func(t *testing.T, f *executorFixture) {
		var failingCount, workingCount atomic.Int64
		failing, working := newCountedJob("failing", &failingCount, errTestJob), newCountedJob("working", &workingCount, nil)
		f.runPasses(31, failing, working)
		require.EqualValues(t, 31, workingCount.Load())
		require.EqualValues(t, 6, failingCount.Load(), "the attempts at 0, 2, 6, 14, 22 and 30 s")
		require.Empty(t, f.faults.ListReports())

		f.runPasses(45, failing, working)
		require.Len(t, f.faults.ListReports(), 1, "the successes of another job hide the failure")
		f.runPasses(1, working)
		require.Empty(t, f.faults.ListReports(), "the failing job is no longer due")
	})
}

func TestJobsThatFailOnceAreNotReported(t *testing.T) {
	runWithExecutor(t, func(t *testing.T, f *executorFixture) {
		var runCount atomic.Int64
		for index := range 2 * int(failureReportDelay.Seconds()) {
			f.runPasses(1, newCountedJob(fmt.Sprint(index), &runCount, errTestJob), newCountedJob("working", &runCount, nil))
			require.Empty(t, f.faults.ListReports())
		}
	})
}

func TestDeniedJobWaitsForADayOrAChangeOfTheSettings(t *testing.T) {
	runWithExecutor(t, func(t *testing.T, f *executorFixture) {
		var runCount atomic.Int64
		denied := newCountedJob("denied", &runCount, tier.ErrAccessDenied)
		f.runPasses(30, denied)
		require.EqualValues(t, 1, runCount.Load())
		require.Len(t, f.faults.ListReports(), 1)
		f.putTier("OTHER", newHost)
		f.runPasses(30, denied)
		require.EqualValues(t, 2, runCount.Load())
		failure := f.executor.failures.byID[denied.computeID()]
		require.Equal(t, deniedRetryDelay-30*time.Second, time.Until(failure.retryTime))
	})
}

func TestFailingJobsPauseTheirExecutorAndStarveNoLaterJob(t *testing.T) {
	const failingJobCount = 2 * maxQueuedJobs
	runWithExecutor(t, func(t *testing.T, f *executorFixture) {
		var failingCount, workingCount atomic.Int64
		var jobs []job
		for index := range failingJobCount {
			jobs = append(jobs, newCountedJob(fmt.Sprint(index), &failingCount, errTestJob))
		}
		f.runPasses(1, jobs[:maxQueuedJobs]...)
		require.LessOrEqual(t, failingCount.Load(), int64(maxTotalWeight+maxTierFailures))
		f.runPasses(3, append(jobs, newCountedJob("working", &workingCount, nil))...)
		require.Positive(t, workingCount.Load())
	})
}
