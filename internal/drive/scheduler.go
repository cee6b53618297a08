package drive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/queuewait"
)

const (
	// maxRuns bounds the threads that clients can block on one drive, and those of background work.
	// An SSD is saturated well below it.
	maxRuns = 128
	// maxHardDiskClients is the depth of a SATA disk's command queue. More clients would only wait in
	// the kernel, where a guaranteed run could not pass them.
	maxHardDiskClients = 32
	// guaranteedSlice is the least time for which a class interrupts the clients. Its two seeks take a quarter of it.
	guaranteedSlice = 50 * time.Millisecond
	// shareWindow is the period over which a share is guaranteed, so that a shorter burst of clients is never interrupted.
	shareWindow = time.Second
	// maxRunTime is how long a run of scattered operations keeps other classes waiting. It exceeds a transfer of 32 MiB.
	maxRunTime = 250 * time.Millisecond
)

var driveQueue = queuewait.NewQueue("drive")

// Scheduler orders the work of one drive. A run is a request's consecutive operations on it.
//
// On a hard disk:
//
//   - Clients' runs start at once, and share the disk.
//   - One background run has the disk at a time, so its transfers are sequential. It starts only when
//     no client is using the disk, and pauses between two transfers only while one is.
//   - A class earns credit at the rate of its guaranteed share while it has work, and spends it while it has
//     the disk to itself. With a credit of guaranteedSlice it goes before the other background classes.
//   - Background work as a whole earns the shares of those classes in the same way. With a credit of guaranteedSlice
//     it starts despite the clients, and new clients wait until the credit is spent. The clients that have waited
//     then go next. So a class that has only waited for another class does not delay clients.
//
// On any other device every run starts at once, and a requestGate spaces the requests of background runs evenly.
// The Scheduler measures which kind it has (see deviceModel).
//
// A run must wait for nothing but the disk: take locks before StartRun, and do not nest runs.
type Scheduler struct {
	// largeTransferLock keeps the large transfers of clients from interleaving on a hard disk.
	largeTransferLock chan struct{}
	readGate          *requestGate
	writeGate         *requestGate
	hasVolumeLimit    bool

	mutex           sync.Mutex
	device          deviceModel
	waiting         [admission.ClassCount][]*Run
	clientCount     int
	backgroundCount int
	lastClientTime  time.Time
	// exclusive is the background run that has a hard disk.
	exclusive *Run
	// isGuaranteed is set while background work keeps clients waiting and spends totalCredit.
	isGuaranteed bool
	totalCredit  time.Duration
	credits      [admission.ClassCount]time.Duration
	usedTimes    [admission.ClassCount]time.Duration
	accountTime  time.Time
	creditTimer  *time.Timer
}

// NewScheduler returns the Scheduler of a drive on the node of nodeGate. It starts no goroutine.
func NewScheduler(nodeGate *admission.Gate, limit VolumeLimit) *Scheduler {
	s := &Scheduler{largeTransferLock: make(chan struct{}, 1), device: newDeviceModel(), accountTime: time.Now()}
	s.readGate, s.writeGate = newRequestGates(nodeGate, limit)
	s.hasVolumeLimit = limit.ReadsPerSecond > 0
	return s
}

// ReportUsage adds the drive, which belongs to set, to its node's list of admission.Usage.
func (s *Scheduler) ReportUsage(set uint32) {
	s.readGate.ReportUsage(set)
	s.writeGate.ReportUsage(set)
	s.readGate.AddUsageMeter(admission.ResourceHardDisk, set, func() (total time.Duration) {
		for class := range admission.ClassCount {
			total += s.GetUsedTime(class)
		}
		return total
	})
}

// GetAdmittedRates returns the background requests per second that a drive admits if it is not a hard disk.
func (s *Scheduler) GetAdmittedRates() (readRate, writeRate float64) {
	return s.readGate.GetStatistics().Rate, s.writeGate.GetStatistics().Rate
}

// IsHardDisk reports whether the drive's recent operations took as long as a hard disk's.
func (s *Scheduler) IsHardDisk() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.device.isHardDisk
}

// MayBeHardDisk is IsHardDisk, but also returns true after a restart, while the first operations are missing or slow.
func (s *Scheduler) MayBeHardDisk() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.device.isHardDisk ||
		!s.hasVolumeLimit && s.device.operationCount < initialOperationCount && s.device.slowShare >= initialSlowShare
}

// IsIdle reports whether no run is using the drive.
func (s *Scheduler) IsIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clientCount+s.backgroundCount == 0
}

// CountWaitingRuns returns how many runs of class wait for the drive.
func (s *Scheduler) CountWaitingRuns(class admission.Class) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waiting[class])
}

// GetUsedTime returns how long class has used the drive while that was a hard disk.
func (s *Scheduler) GetUsedTime(class admission.Class) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usedTimes[class]
}

// StartRun returns when the class of ctx may use the drive. The caller must end the run.
func (s *Scheduler) StartRun(ctx context.Context) (*Run, error) {
	run := &Run{scheduler: s, ctx: ctx, class: admission.GetClass(ctx), arrivalTime: time.Now()}
	s.mutex.Lock()
	s.accountElapsedTime()
	s.waiting[run.class] = append(s.waiting[run.class], run)
	if err := s.awaitStart(run); err != nil {
		return nil, err
	}
	return run, nil
}

// awaitStart takes a run that is queued, and releases the mutex.
func (s *Scheduler) awaitStart(run *Run) error {
	s.startRuns()
	if run.isActive {
		s.mutex.Unlock()
		return nil
	}
	started := make(chan struct{})
	run.started = started
	s.mutex.Unlock()
	select {
	case <-started:
		return nil
	case <-run.ctx.Done():
		run.End()
		return context.Cause(run.ctx)
	}
}

// yield pauses a background run while clients are using the disk or waiting for it.
func (s *Scheduler) yield(run *Run) error {
	s.mutex.Lock()
	s.accountElapsedTime()
	isContended := s.clientCount+len(s.waiting[admission.ClassClient]) > 0
	mayContinue := s.exclusive == run && run.usedTime < maxRunTime &&
		(!isContended || s.isGuaranteed && s.totalCredit > 0)
	if run.class == admission.ClassClient || !s.device.isHardDisk || mayContinue {
		s.mutex.Unlock()
		return nil
	}
	s.deactivateRun(run)
	s.waiting[run.class] = slices.Insert(s.waiting[run.class], 0, run)
	return s.awaitStart(run)
}

func (s *Scheduler) endRun(run *Run) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.accountElapsedTime()
	if run.isActive {
		s.deactivateRun(run)
	} else if index := slices.Index(s.waiting[run.class], run); index >= 0 {
		s.waiting[run.class] = slices.Delete(s.waiting[run.class], index, index+1)
	}
	s.startRuns()
}

func (s *Scheduler) deactivateRun(run *Run) {
	run.isActive = false
	if run.class == admission.ClassClient {
		s.clientCount, s.lastClientTime = s.clientCount-1, time.Now()
		driveQueue.Observe(s.lastClientTime.Sub(run.arrivalTime))
	} else {
		s.backgroundCount--
	}
	if s.exclusive == run {
		s.exclusive = nil
	}
}

// activateRun starts the first waiting run of class.
func (s *Scheduler) activateRun(class admission.Class) *Run {
	run := s.waiting[class][0]
	s.waiting[class] = slices.Delete(s.waiting[class], 0, 1)
	run.isActive, run.needsSeek, run.usedTime = true, true, 0
	if class == admission.ClassClient {
		s.clientCount++
	} else {
		s.backgroundCount++
	}
	if run.started != nil {
		close(run.started)
		run.started = nil
	}
	return run
}

// startRuns starts the waiting runs that may start now.
func (s *Scheduler) startRuns() {
	if !s.device.isHardDisk {
		s.exclusive, s.isGuaranteed = nil, false
		for class := range admission.ClassCount {
			count := &s.backgroundCount
			if class == admission.ClassClient {
				count = &s.clientCount
			}
			for len(s.waiting[class]) > 0 && *count < maxRuns {
				s.activateRun(class)
			}
		}
		return
	}
	class, totalShare := s.selectClass()
	if s.isGuaranteed {
		if s.exclusive == nil && class != admission.ClassClient && s.totalCredit > 0 {
			s.exclusive = s.activateRun(class)
		}
		if s.exclusive != nil {
			return
		}
		s.isGuaranteed = false
	}
	for len(s.waiting[admission.ClassClient]) > 0 && s.clientCount < maxHardDiskClients {
		s.activateRun(admission.ClassClient)
	}
	if s.backgroundCount > 0 || class == admission.ClassClient {
		return
	}
	switch delay := time.Duration(float64(guaranteedSlice-s.totalCredit) / totalShare); {
	case delay < time.Millisecond:
		s.exclusive, s.isGuaranteed = s.activateRun(class), true
	case s.clientCount == 0:
		s.exclusive = s.activateRun(class)
	case s.creditTimer == nil:
		s.creditTimer = time.AfterFunc(delay, s.checkCredits)
	default:
		s.creditTimer.Reset(delay)
	}
}

// selectClass returns the first waiting background class that has the credit for a slice, or else the first
// that waits, or else admission.ClassClient. totalShare is the sum of the shares of those that wait.
func (s *Scheduler) selectClass() (selected admission.Class, totalShare float64) {
	for class := admission.ClassCount - 1; class > admission.ClassClient; class-- {
		if len(s.waiting[class]) == 0 {
			continue
		}
		if totalShare += class.GetShare(); s.credits[class] >= guaranteedSlice || s.credits[selected] < guaranteedSlice {
			selected = class
		}
	}
	return selected, totalShare
}

func (s *Scheduler) checkCredits() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.accountElapsedTime()
	s.startRuns()
}

// accountElapsedTime attributes the time since the last change of state. It precedes every such change.
func (s *Scheduler) accountElapsedTime() {
	if !s.device.isHardDisk {
		return
	}
	previous := s.accountTime
	s.accountTime = time.Now()
	elapsed := s.accountTime.Sub(previous)
	if s.clientCount > 0 {
		s.usedTimes[admission.ClassClient] += elapsed
		s.device.postponeCachedWrites(previous, elapsed)
	}
	var totalShare float64
	// Runs that began before the drive counted as a hard disk are active without being exclusive.
	var totalUsedTime time.Duration
	if s.clientCount == 0 && s.backgroundCount > 0 {
		totalUsedTime = elapsed
	}
	for class := admission.ClassClient + 1; class < admission.ClassCount; class++ {
		isExclusive := s.exclusive != nil && s.exclusive.class == class
		if !isExclusive && len(s.waiting[class]) == 0 {
			continue
		}
		var usedTime time.Duration
		if isExclusive && s.clientCount == 0 {
			usedTime = elapsed
			s.usedTimes[class] += elapsed
			s.exclusive.usedTime += elapsed
		}
		totalShare += class.GetShare()
		s.credits[class] = updateCredit(s.credits[class], class.GetShare(), elapsed, usedTime)
	}
	s.totalCredit = updateCredit(s.totalCredit, totalShare, elapsed, totalUsedTime)
}

// updateCredit returns credit after its owner has had work for elapsed, and the disk for usedTime.
func updateCredit(credit time.Duration, share float64, elapsed, usedTime time.Duration) time.Duration {
	limit := max(time.Duration(share*float64(shareWindow)), 2*guaranteedSlice)
	return min(max(credit+time.Duration(share*float64(elapsed))-usedTime, -limit), limit)
}

// updateDevice passes a measurement to the device model. A volume with a declared limit needs none, and on a
// starved virtual machine it would pass for a hard disk, whose short transfers exceed that limit.
func (s *Scheduler) updateDevice(update func(*deviceModel)) {
	if s.hasVolumeLimit {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.accountElapsedTime()
	wasHardDisk := s.device.isHardDisk
	update(&s.device)
	if s.device.isHardDisk != wasHardDisk {
		s.accountTime = time.Now()
		s.startRuns()
	}
}
