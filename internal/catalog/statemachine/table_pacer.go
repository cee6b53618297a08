package statemachine

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble runs flushes and compactions at full speed, which takes a core and the disk from clients for up to seconds.
// While the node has clients, they sleep between short time slices instead. Their duty cycle rises with the bytes that
// the store has committed since they were last idle, and reaches 1 long before Pebble would stall a write. So pacing
// spreads their work, and never limits the store's throughput. See journal/table-pacing.md.
const (
	// The lowest duty cycles bound the delay of whatever waits for a flush or a compaction, at 8 and 5 times its work.
	minFlushDutyCycle      = 0.125
	minCompactionDutyCycle = 0.2
	// The backlogs, in memtables, at which pacing ends. Pebble stalls writes at four unflushed memtables.
	// Each one that is flushed during a compaction adds a sublevel, in which every listing has to seek.
	maxFlushBacklog      = 1
	maxCompactionBacklog = 4
	// A job that begins sooner after the end of the last one has waited for it, and inherits its backlog.
	minFlushIdleTime      = 20 * time.Millisecond
	minCompactionIdleTime = 2 * grantInterval

	// pacingSlice is the work between two sleeps. A wake-up costs about 4% of it.
	pacingSlice = 500 * time.Microsecond
	// maxPacingSlice bounds the work that one slice is charged for. The rest was a wait for the disk or for a core.
	maxPacingSlice = 2 * time.Millisecond
	// maxOversleep is how much lateness of a timer later slices make up for.
	maxOversleep = 4 * time.Millisecond

	// memTableNodeBytes is the mean size of a memtable's node, without its key and value.
	memTableNodeBytes = 40
)

// tablePacer paces the flushes and the compactions of one store.
type tablePacer struct {
	flushes, compactions jobPacer
	memTableBytes        int64
	// committedBytes is the total that the store has added to memtables.
	committedBytes atomic.Int64
	// mayPace must not block.
	mayPace func() bool
}

func newTablePacer(memTableBytes int64, mayPace func() bool) *tablePacer {
	p := &tablePacer{memTableBytes: memTableBytes, mayPace: mayPace}
	p.flushes = jobPacer{
		table: p, minDutyCycle: minFlushDutyCycle, maxBacklogBytes: maxFlushBacklog * memTableBytes, minIdleTime: minFlushIdleTime,
	}
	p.compactions = jobPacer{
		table: p, minDutyCycle: minCompactionDutyCycle, maxBacklogBytes: maxCompactionBacklog * memTableBytes,
		minIdleTime: minCompactionIdleTime,
	}
	return p
}

func (p *tablePacer) subscribeToEvents(listener *pebble.EventListener) {
	listener.FlushBegin = func(pebble.FlushInfo) { p.flushes.beginJob() }
	listener.FlushEnd = func(pebble.FlushInfo) { p.flushes.endJob() }
	listener.CompactionBegin = func(pebble.CompactionInfo) { p.compactions.beginJob() }
	listener.CompactionEnd = func(pebble.CompactionInfo) { p.compactions.endJob() }
	logStall := listener.WriteStallBegin
	listener.WriteStallBegin = func(info pebble.WriteStallBeginInfo) {
		logStall(info)
		p.committedBytes.Add(p.compactions.maxBacklogBytes) // ends all pacing, in case a backlog was underestimated
	}
}

// recordBatch takes a batch that is about to be committed. It may be nil.
func (p *tablePacer) recordBatch(batch *pebble.Batch) {
	if batch != nil {
		p.committedBytes.Add(int64(batch.Len()) + memTableNodeBytes*int64(batch.Count()))
	}
}

// recordForcedFlush counts a full memtable, as Pebble does for one that is flushed early.
func (p *tablePacer) recordForcedFlush() { p.committedBytes.Add(p.memTableBytes) }

// jobPacer paces one kind of job. Jobs that run concurrently share their time slices.
type jobPacer struct {
	table           *tablePacer
	minDutyCycle    float64
	maxBacklogBytes int64
	minIdleTime     time.Duration
	// idleBytes is table.committedBytes at the end of the last idle time.
	idleBytes atomic.Int64

	mutex      sync.Mutex
	jobCount   int
	jobsEnded  chan struct{} // nil while jobCount is zero
	endTime    time.Time     // of the last job
	sliceStart time.Time
	sleepDebt  time.Duration // negative after a late wake-up
}

func (p *jobPacer) beginJob() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.jobCount++; p.jobCount > 1 {
		return
	}
	p.jobsEnded, p.sliceStart, p.sleepDebt = make(chan struct{}), time.Now(), 0
	if p.sliceStart.Sub(p.endTime) >= p.minIdleTime {
		p.idleBytes.Store(p.table.committedBytes.Load())
	}
}

func (p *jobPacer) endJob() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.jobCount--; p.jobCount == 0 {
		close(p.jobsEnded)
		p.jobsEnded, p.endTime = nil, time.Now()
	}
}

// isIdle reports whether no job has run for minIdleTime.
func (p *jobPacer) isIdle() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.jobCount == 0 && time.Since(p.endTime) >= p.minIdleTime
}

// getJobsEnded returns a channel that is closed once no job runs, or nil if none runs now.
func (p *jobPacer) getJobsEnded() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.jobsEnded
}

// getDutyCycle returns the fraction of the time in which jobs may run. It is 1 if they are not paced.
func (p *jobPacer) getDutyCycle() float64 {
	if !p.table.mayPace() {
		return 1
	}
	backlogBytes := p.table.committedBytes.Load() - p.idleBytes.Load()
	return p.minDutyCycle / max(1-float64(backlogBytes)/float64(p.maxBacklogBytes), p.minDutyCycle)
}

// sleepIfDue must be called by a job at short intervals, without the database's mutex.
// It sleeps for at most maxPacingSlice / minDutyCycle, so nothing needs to interrupt it.
func (p *jobPacer) sleepIfDue() {
	delay, startTime := p.endDueSlice()
	if delay <= 0 {
		return
	}
	time.Sleep(delay)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sliceStart = time.Now()
	p.sleepDebt = max(delay-p.sliceStart.Sub(startTime), -maxOversleep)
}

// endDueSlice returns the time for which the caller has to sleep, counted from now.
func (p *jobPacer) endDueSlice() (delay time.Duration, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now = time.Now()
	workTime := now.Sub(p.sliceStart)
	if workTime < pacingSlice {
		return 0, now
	}
	delay = p.sleepDebt + time.Duration(float64(min(workTime, maxPacingSlice))*(1/p.getDutyCycle()-1))
	p.sliceStart, p.sleepDebt = now, min(delay, 0)
	return delay, now
}
