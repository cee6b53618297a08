package replica

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// pipelineDelay is how long an entry waits for the last one to commit. It exceeds a commit
	// on an SSD, so entries overlap only on slow disks and networks.
	pipelineDelay = 5 * time.Millisecond
	// minProposalInterval is the least spacing of paced entries: about three commits on one machine.
	minProposalInterval = 3 * time.Millisecond
	// minReadInterval is the same for read barriers, whose round needs no fsync.
	minReadInterval = time.Millisecond
	// After maxEntryReadBatches, heartbeats confirm one batch, which measures their round again.
	maxEntryReadBatches = 16
	// maxUrgentReadRate adds at most an eighth to the 200 rounds a second of a loaded leader.
	maxUrgentReadRate = 25
	// urgentReadBurst admits over 99% of random arrivals at half that rate.
	urgentReadBurst = 8
)

// pacing decides when the next log entry and the next round of read barriers may start.
// A round costs wake-ups and packets on every voter whatever its size, so under load
// requests wait and share one. pacing only delays: any answer of it is safe.
type pacing struct {
	entries         wait.Pacer // zero unless the replica leads
	reads           wait.Pacer
	requestShare    float64
	followsBursts   bool // the last entry followed a call of Group.EndBurst
	entryBatchCount int  // batches of reads that entries have confirmed since heartbeats last did
	urgentReads     *rate.Limiter
}

// endLeadership forgets what was measured as leader.
func (p *pacing) endLeadership() { p.entries, p.followsBursts = wait.Pacer{}, false }

func (p *pacing) recordEntry(now time.Time, commandCount int, followsBurst bool) {
	p.entries.SetShare(p.requestShare)
	p.entries.RecordBatch(now, commandCount)
	p.followsBursts = followsBurst
}

// getEntryDueTime returns the earliest start of the next entry. The end of a caller's burst
// brings it forward, and after a burst the entry waits a little longer for the next one.
func (p *pacing) getEntryDueTime(now time.Time, hasBurstEnded, isCommitPending bool) time.Time {
	lastTime := p.entries.GetLastTime()
	interval := p.entries.GetNextTime(max(minProposalInterval, p.entries.GetLoadInterval(now))).Sub(lastTime)
	if hasBurstEnded {
		interval /= 2
	} else if p.followsBursts {
		interval += interval / 2
	}
	if isCommitPending {
		interval = max(interval, pipelineDelay)
	}
	return lastTime.Add(interval)
}

func (p *pacing) recordReadRound(now time.Time, readCount int) {
	if p.entries.IsLoaded() {
		p.reads.SetShare(0) // the writers alone are many
	} else {
		p.reads.SetShare(p.requestShare)
	}
	p.reads.RecordBatch(now, readCount)
	p.entryBatchCount = 0
}

// getReadDueTime returns the earliest start of the next round of heartbeats for reads. Beside
// writes it is spaced like them. Reads alone keep the short interval: latency limits their clients.
func (p *pacing) getReadDueTime(now time.Time) time.Time {
	return p.reads.GetNextTime(max(minReadInterval, p.entries.GetLoadInterval(now)))
}

// isServingClients reports whether the recent entries or rounds of reads each had several requests.
func (p *pacing) isServingClients(now time.Time) bool {
	return p.entries.IsBusy(now) || p.reads.IsBusy(now)
}

// admitUrgentRead reports whether a round of heartbeats may start before it is due.
func (p *pacing) admitUrgentRead(now time.Time) bool {
	if p.urgentReads == nil {
		p.urgentReads = rate.NewLimiter(maxUrgentReadRate, urgentReadBurst)
	}
	return p.urgentReads.AllowN(now, 1)
}

// doEntriesConfirmReads reports whether barriers should wait for the next entry and send no
// messages. They do under write load, unless the disks make a commit much slower than heartbeats.
func (p *pacing) doEntriesConfirmReads() bool {
	return p.entries.IsLoaded() && p.entries.GetBaseRound() < 2*p.reads.GetBaseRound() &&
		p.entryBatchCount < maxEntryReadBatches
}
