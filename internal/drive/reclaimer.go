package drive

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
)

// A filesystem that discards freed blocks delays every sync on its device, by about 0.3 ms for each request and as
// much for each MiB. See journal/freeing-space.md.
const (
	// minFreeStepBytes takes about a millisecond.
	minFreeStepBytes = 2 << 20
	// maxBacklogSteps makes the steps grow with the backlog, so that freeing keeps up with any rate of deletion.
	maxBacklogSteps = 1024
	// A filesystem is short of space if less than 1/minAvailableDivisor of it is
	// available beyond availableBytesPerBacklogByte times the backlog.
	minAvailableDivisor          = 10
	availableBytesPerBacklogByte = 8
)

// discardResource has the step as its unit, and the whole duration of one as its delay.
var discardResource = admission.Resource{
	Name: "drive's freeing of space",
	// A step is in progress for this fraction of the time.
	QueuedCost: 0.02,
	// One step for each sample of the gate.
	MinRate: 10,
}

// ReclaimerConfig configures a Reclaimer.
type ReclaimerConfig struct {
	FS       FS
	NodeGate *admission.Gate
	// Scheduler, if set, admits each step as a request too.
	Scheduler *Scheduler
	// MaxOpenFiles bounds the backlog. A further file is freed at once.
	MaxOpenFiles int
}

// Reclaimer frees the blocks of removed files as background work. A file loses its name at once, and
// keeps its blocks through an open descriptor. So the end of the process frees the backlog too.
type Reclaimer struct {
	config ReclaimerConfig
	gate   *admission.Gate
	ctx    context.Context
	cancel context.CancelFunc
	worker sync.WaitGroup // runs while backlog is not empty

	mutex        sync.Mutex
	backlog      []unlinkedFile
	backlogBytes int64
}

type unlinkedFile struct {
	File
	size int64
}

// NewReclaimer returns a Reclaimer. The caller must close it.
func NewReclaimer(config ReclaimerConfig) *Reclaimer {
	r := &Reclaimer{config: config, gate: config.NodeGate.NewSibling(discardResource)}
	r.ctx, r.cancel = context.WithCancel(admission.WithClass(context.Background(), admission.ClassCompaction))
	return r
}

// Close frees the backlog at once. It must not overlap Remove.
func (r *Reclaimer) Close() {
	r.cancel()
	r.worker.Wait()
}

// Remove is FS.Remove, but may free the file's blocks later.
func (r *Reclaimer) Remove(name string) error {
	filesystem := r.config.FS
	if !r.mayDelayFreeing() {
		return filesystem.Remove(name)
	}
	file, err := filesystem.Open(name, 0)
	if err != nil {
		return filesystem.Remove(name)
	}
	if err := filesystem.Remove(name); err != nil {
		return errors.Join(err, file.Close())
	}
	if size, err := file.Size(); err != nil || !r.addToBacklog(unlinkedFile{file, size}) {
		_ = file.Close() // The file has no name, so an error loses nothing.
	}
	return nil
}

// mayDelayFreeing reports whether clients could notice a discard, and nothing needs the backlog's space soon.
func (r *Reclaimer) mayDelayFreeing() bool {
	scheduler := r.config.Scheduler
	if r.ctx.Err() != nil || !r.gate.HasClients() || scheduler != nil && scheduler.IsHardDisk() {
		return false
	}
	usage, err := r.config.FS.GetUsage()
	return err == nil && usage.AvailableInodes >= usage.TotalInodes/minAvailableDivisor &&
		usage.AvailableBytes-availableBytesPerBacklogByte*r.GetBacklogBytes() >= usage.TotalBytes/minAvailableDivisor
}

// GetBacklogBytes returns the size of the removed files that still have their blocks.
func (r *Reclaimer) GetBacklogBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.backlogBytes
}

func (r *Reclaimer) addToBacklog(file unlinkedFile) (isAdded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.backlog) >= r.config.MaxOpenFiles {
		return false
	}
	r.backlog, r.backlogBytes = append(r.backlog, file), r.backlogBytes+file.size
	if len(r.backlog) == 1 {
		r.worker.Go(func() { r.freeBacklog(file) })
	}
	return true
}

// freeBacklog starts with the backlog's first file, and returns when the backlog is empty.
func (r *Reclaimer) freeBacklog(file unlinkedFile) {
	for hasMore := true; hasMore; {
		remainingBytes := r.freeStep(file)
		r.mutex.Lock()
		r.backlog[0].size, r.backlogBytes = remainingBytes, r.backlogBytes-(file.size-remainingBytes)
		if remainingBytes == 0 {
			r.backlog[0], r.backlog = unlinkedFile{}, r.backlog[1:]
		}
		if hasMore = len(r.backlog) > 0; hasMore {
			file = r.backlog[0]
		}
		r.mutex.Unlock()
	}
}

// freeStep closes the file if it returns zero. That frees whatever is left, also after an error.
func (r *Reclaimer) freeStep(file unlinkedFile) (remainingBytes int64) {
	if r.mayDelayFreeing() && r.waitForAdmission() == nil {
		remainingBytes = file.size - max(minFreeStepBytes, r.GetBacklogBytes()/maxBacklogSteps)
		defer func(startTime time.Time) { r.gate.RecordDelay(time.Since(startTime)) }(time.Now())
		if remainingBytes > 0 && file.Truncate(remainingBytes) == nil {
			return remainingBytes
		}
	}
	_ = file.Close()
	return 0
}

func (r *Reclaimer) waitForAdmission() error {
	if err := r.gate.Wait(r.ctx, 1); err != nil || r.config.Scheduler == nil {
		return err
	}
	run, err := r.config.Scheduler.StartRun(r.ctx)
	if err != nil {
		return err
	}
	defer run.End()
	return run.prepareOperation(1, 0)
}
