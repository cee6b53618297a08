package migration

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

// The logs limit a move of small bodies, so a copy that runs at the speed of the links only raises the clients' latency
// in bursts. The leader instead spreads each copy over the time in which the target imports the records that precede it.
// See journal/paced-copies.md.
const (
	// copyLeadShare of that time is for the reads. The rest is for the sync, the read-back, and an error of the estimate.
	copyLeadShare = 2.0 / 3
	// A copy runs at between these multiples of its flow's import rate. The first bounds the time for which it holds
	// a worker's buffers, and the second lets the stages of a dense range grow by stageGrowthFactor.
	minCopyRateFactor = 0.5
	maxCopyRateFactor = 1 + stageGrowthFactor
	// The import rate is averaged over about importRateDuration. The initial rates count as a measurement of half that.
	importRateDuration = 2 * time.Second
	// The flows to a target start by dividing initialTargetImportRate records a second, and those of a source initialSourceImportRate.
	initialTargetImportRate = 40_000
	initialSourceImportRate = 2 * initialTargetImportRate
	minImportRate           = 1000
	// A scan of a flow whose log has work pauses for scanPauseFactor times the duration of each step, up to maxScanPause.
	scanPauseFactor = 3
	maxScanPause    = 10 * time.Millisecond
	// recordsPerBatchScanStep take about half a millisecond.
	recordsPerBatchScanStep = 1024
	// minCopyBytesPerSecond bounds the time of a copy whose mean body is tiny, or much larger than that of its range.
	minCopyBytesPerSecond = 1e6
	// maxCopyLateness is the longest idle time that a copy makes up for.
	maxCopyLateness = 10 * time.Millisecond
)

// copyPacer paces the copies of small bodies in one flow. It is safe for concurrent use.
type copyPacer struct {
	// isEnabled reports whether the copies have to wait. getInitialRate returns records a second.
	isEnabled      func() bool
	getInitialRate func() float64
	// getRunTime returns the age of the walk, without the time in which it has yielded to an overload.
	getRunTime func() time.Duration

	mutex sync.Mutex
	// Of the records in the flow's batches in key order, pendingCount await their import, and importedCount no longer do.
	pendingCount, importedCount int64
	// The rate is measured only while importingCount batches are ready for the log. Otherwise slow
	// copies would lower the estimate, and the estimate would slow the copies.
	importingCount int
	meter          importMeter
	lastBatch      *copySchedule
}

// importMeter has exponentially decaying sums over the time in which a flow has imported.
type importMeter struct {
	recordCount, seconds float64
	totalDuration        time.Duration
	runTime              time.Duration // the highest result of copyPacer.getRunTime
}

// copySchedule spaces the reads of a batch, or of all read ranges of a stage. Its fields are guarded by copyPacer.mutex.
type copySchedule struct {
	recordCount, byteCount int64
	startTime              time.Time
	// The reads should end when copyPacer.importedCount reaches dueCount.
	dueCount    int64
	unreadBytes int64
	// debtBytes were granted in advance of the rate, as of updateTime.
	debtBytes  float64
	updateTime time.Time
}

// importProgress is a batch's part of a copyPacer's counts. Its fields are guarded by copyPacer.mutex.
type importProgress struct {
	pendingCount int64
	isImporting  bool
}

func (w *walk) newCopyPacer(t *target) *copyPacer {
	initialYieldTime := w.config.Throttle.GetMoveYieldTime()
	return &copyPacer{
		getRunTime: func() time.Duration {
			return time.Since(w.startTime) - (w.config.Throttle.GetMoveYieldTime() - initialYieldTime)
		},
		isEnabled:      w.pacesCopies,
		getInitialRate: func() float64 { return float64(w.divideLimits(t, initialSourceImportRate, initialTargetImportRate)) },
	}
}

// pacesCopies exempts hard disks, which need long reads, and a fixed rate, which spaces the reads itself.
func (w *walk) pacesCopies() bool {
	isHardDisk := w.config.IsHardDisk(w.set.ID())
	return !isHardDisk && w.hasClients() && w.plannedMap.GetFormatVersion() >= clustermap.FormatVersion6 &&
		w.config.View.GetSettings().GetMigration().Throttle.BytesPerSecond == 0
}

func (w *walk) isPaced(t *task) bool { return (t.isInKeyOrder || t.schedule != nil) && w.pacesCopies() }

// addSchedule starts the copy of recordCount records with byteCount bytes of bodies, which leadCount unimported records precede.
func (p *copyPacer) addSchedule(recordCount, byteCount, leadCount int64) *copySchedule {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return &copySchedule{
		recordCount: max(recordCount, 1), byteCount: max(byteCount, 1), unreadBytes: byteCount,
		dueCount: p.importedCount + int64(copyLeadShare*float64(leadCount)), startTime: time.Now(), updateTime: time.Now(),
	}
}

// addBatchSchedule is addSchedule for the batch that the next call of waitToStartBatch waits for.
func (p *copyPacer) addBatchSchedule(recordCount, byteCount, leadCount int64) *copySchedule {
	schedule := p.addSchedule(recordCount, byteCount, leadCount)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastBatch = schedule
	return schedule
}

// addBatch counts the records of a batch as pending, and returns the number of pending records that precede them.
func (p *copyPacer) addBatch(progress *importProgress, recordCount int64) (leadCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	leadCount = p.pendingCount
	progress.pendingCount, p.pendingCount = recordCount, p.pendingCount+recordCount
	return leadCount
}

// recordImports takes a worker's report that its batch is copied, and that pendingCount of its records await their import.
// Reports may arrive out of order, and a retry repeats imports.
func (p *copyPacer) recordImports(progress *importProgress, pendingCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceMeterLocked()
	pendingCount = min(max(pendingCount, 0), progress.pendingCount)
	if progress.isImporting {
		p.meter.recordCount += float64(progress.pendingCount - pendingCount)
	}
	p.setProgressLocked(progress, importProgress{pendingCount, pendingCount > 0})
}

// interruptImports follows each attempt of a batch.
func (p *copyPacer) interruptImports(progress *importProgress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceMeterLocked()
	p.setProgressLocked(progress, importProgress{pendingCount: progress.pendingCount})
}

// removeBatch follows the last attempt.
func (p *copyPacer) removeBatch(progress *importProgress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceMeterLocked()
	p.setProgressLocked(progress, importProgress{})
}

func (p *copyPacer) setProgressLocked(progress *importProgress, next importProgress) {
	p.importedCount += progress.pendingCount - next.pendingCount
	p.pendingCount -= progress.pendingCount - next.pendingCount
	if next.isImporting && !progress.isImporting {
		p.importingCount++
	} else if progress.isImporting && !next.isImporting {
		p.importingCount--
	}
	*progress = next
}

func (p *copyPacer) advanceMeterLocked() {
	m, runTime := &p.meter, max(p.getRunTime(), p.meter.runTime)
	if elapsed := runTime - m.runTime; p.importingCount > 0 {
		decay := math.Exp(-elapsed.Seconds() / importRateDuration.Seconds())
		m.recordCount, m.seconds = m.recordCount*decay, m.seconds*decay+(1-decay)*importRateDuration.Seconds()
		m.totalDuration += elapsed
	}
	m.runTime = runTime
}

// estimateRateLocked returns the records that the flow imports in a second while it has copied ones.
func (p *copyPacer) estimateRateLocked(initialRate float64) float64 {
	p.advanceMeterLocked()
	initialSeconds := importRateDuration.Seconds() / 2 * math.Exp(-p.meter.totalDuration.Seconds()/importRateDuration.Seconds())
	rate := (p.meter.recordCount + initialRate*initialSeconds) / (p.meter.seconds + initialSeconds)
	if p.importingCount == 0 { // Nothing would correct an estimate that a stall has lowered.
		rate = max(rate, initialRate)
	}
	return max(rate, minImportRate)
}

// waitToStartBatch returns when the next batch may start: when the previous one could have been read at the highest rate.
// The first batches of a flow or a stage so start one by one, and a slow worker does not hold up the next.
func (p *copyPacer) waitToStartBatch(ctx context.Context) error {
	return p.waitUntilDue(ctx, func(importRate float64) (delaySeconds float64) {
		previous := p.lastBatch
		if previous == nil {
			return 0
		}
		return float64(previous.recordCount)/(maxCopyRateFactor*importRate) - time.Since(previous.startTime).Seconds()
	})
}

// waitToRead returns when s may read byteCount further bytes.
func (p *copyPacer) waitToRead(ctx context.Context, s *copySchedule, byteCount int64) error {
	err := p.waitUntilDue(ctx, func(importRate float64) (delaySeconds float64) {
		bytesPerRecord, factor := float64(s.byteCount)/float64(s.recordCount), float64(maxCopyRateFactor)
		if leadCount := s.dueCount - p.importedCount; leadCount > 0 && s.unreadBytes > 0 && p.importingCount > 0 {
			factor = min(max(float64(s.unreadBytes)/bytesPerRecord/float64(leadCount), minCopyRateFactor), factor)
		}
		bytesPerSecond := max(factor*importRate*bytesPerRecord, minCopyBytesPerSecond)
		s.debtBytes = max(s.debtBytes-bytesPerSecond*time.Since(s.updateTime).Seconds(), -bytesPerSecond*maxCopyLateness.Seconds())
		if s.updateTime = time.Now(); s.debtBytes > 0 {
			return s.debtBytes / bytesPerSecond
		}
		s.debtBytes += float64(byteCount)
		return 0
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s.unreadBytes -= byteCount
	return err
}

// pauseScan follows a step of a scan that began at startTime.
func (p *copyPacer) pauseScan(ctx context.Context, startTime time.Time) error {
	p.mutex.Lock()
	isImporting := p.importingCount > 0
	p.mutex.Unlock()
	if !isImporting || !p.isEnabled() {
		return nil
	}
	return wait.Sleep(ctx, min(scanPauseFactor*time.Since(startTime), maxScanPause))
}

// waitUntilDue returns when getDelay, which it calls with the mutex held, is not positive, or the pacer is disabled.
func (p *copyPacer) waitUntilDue(ctx context.Context, getDelay func(importRate float64) (seconds float64)) error {
	for p.isEnabled() {
		initialRate := p.getInitialRate()
		p.mutex.Lock()
		seconds := getDelay(p.estimateRateLocked(initialRate))
		p.mutex.Unlock()
		if seconds <= 0 {
			break
		}
		if err := wait.Sleep(ctx, time.Duration(min(seconds, admissionInterval.Seconds())*float64(time.Second))+time.Microsecond); err != nil {
			return err
		}
	}
	return nil
}
