// Package governor adapts the Go runtime's scheduler and garbage collector to a node's load.
//
// While the scheduler has an idle processor, every goroutine that becomes runnable wakes a
// thread, which costs more than most steps of a request. So a node gets only a few more
// processors than it uses. See journal/serving-speed.md for measurements.
package governor

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/poolstore/poolstore/internal/bufferpool"
	"github.com/poolstore/poolstore/internal/wait"
)

// MinNodeProcessors leaves a node one processor for requests beside a compaction and an fsync.
const MinNodeProcessors = 3

const (
	// A busy node is sampled often enough to follow a burst, and an idle one seldom enough to stay idle.
	busyInterval = 100 * time.Millisecond
	idleInterval = time.Second
	// A node that uses less than minBusyCores keeps all processors, ready for a burst.
	minBusyCores = 0.1
	// processorsPerCore is the headroom that lets a saturated node's usage, and so its limit, grow.
	processorsPerCore = 1.6
	// shrinkMargin is the hysteresis, in processors: each change stops the world.
	shrinkMargin = 0.8
	// A collection delays requests, so a busy node collects less often. The memory limit bounds its heap.
	idleGCPercent = 100
	busyGCPercent = 200

	// Memory is short from a live heap of shortageMarginBytes below the collector's limit, and until it is half as far again below.
	// Nearer than that, the collector runs almost continuously.
	shortageMarginBytes = 128 << 20

	// A node returns its memory after releaseSampleCount samples in a row below maxIdleCores.
	maxIdleCores       = 0.04
	releaseSampleCount = 60
)

// NewBusyTimeReader returns a function for the process's CPU time, divided by its processors. It must precede Run.
func NewBusyTimeReader() func() time.Duration {
	processorCount := time.Duration(runtime.GOMAXPROCS(0))
	return func() time.Duration { return readCPUTime() / processorCount }
}

// Run adjusts the runtime until ctx ends. The initial GOMAXPROCS is the upper limit, and
// GOGC in the environment stays in effect. releaseCaches is called when a busy node has become idle.
func Run(ctx context.Context, minProcessors int, releaseCaches func()) {
	current := policy{minProcessors: minProcessors, maxProcessors: runtime.GOMAXPROCS(0)}
	gcPercent, isGCFixed := idleGCPercent, os.Getenv("GOGC") != ""
	previousTime, previousCPU := time.Now(), readCPUTime()
	for wait.Sleep(ctx, current.getInterval()) == nil {
		now, cpu := time.Now(), readCPUTime()
		current.addSample(float64(cpu-previousCPU)/float64(now.Sub(previousTime)), countActiveGoroutines())
		previousTime, previousCPU = now, cpu
		runtime.GOMAXPROCS(current.chooseProcessors(runtime.GOMAXPROCS(0)))
		if percent := current.chooseGCPercent(); percent != gcPercent && !isGCFixed {
			gcPercent = percent
			debug.SetGCPercent(percent)
		}
		bufferpool.SetMemoryShort(isMemoryShort(readHeapMargin(), bufferpool.IsMemoryShort()))
		if current.isReleaseDue() {
			releaseCaches()
			runtime.GC() // a sync.Pool keeps its items for one collection
			debug.FreeOSMemory()
			previousCPU = readCPUTime() // or this work would count as load
		}
	}
}

// readHeapMargin returns by how many bytes the live heap of the last collection is below the collector's limit.
func readHeapMargin() int64 {
	samples := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()) - int64(samples[1].Value.Uint64())
}

func isMemoryShort(marginBytes int64, wasShort bool) bool {
	return marginBytes < shortageMarginBytes || wasShort && marginBytes < shortageMarginBytes*3/2
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// countActiveGoroutines counts those that run or are in system calls, except the caller and the one that
// waits for signals.
func countActiveGoroutines() float64 {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/not-in-go:goroutines"}}
	metrics.Read(samples)
	return max(float64(samples[0].Value.Uint64()+samples[1].Value.Uint64())-2, 0)
}

// policy holds moving averages of the load.
type policy struct {
	minProcessors, maxProcessors int
	isBusy                       bool
	usedCores                    float64
	// activeCount can exceed usedCores: a goroutine keeps its processor while its thread
	// waits for a core, and for the first milliseconds of a system call.
	activeCount         float64
	samplesUntilRelease int // zero if the node has not been busy since the last release
}

func (p *policy) addSample(usedCores, activeCount float64) {
	if usedCores > 1.5*p.usedCores {
		p.usedCores = usedCores
	}
	p.usedCores += (usedCores - p.usedCores) / 8
	p.activeCount += (activeCount - p.activeCount) / 16
	p.isBusy = p.usedCores >= minBusyCores || p.isBusy && p.usedCores >= minBusyCores/2
}

// isReleaseDue must be called once for each sample.
func (p *policy) isReleaseDue() bool {
	switch {
	case p.isBusy, p.samplesUntilRelease > 0 && p.usedCores > maxIdleCores:
		p.samplesUntilRelease = releaseSampleCount
	case p.samplesUntilRelease > 0:
		p.samplesUntilRelease--
		return p.samplesUntilRelease == 0
	}
	return false
}

func (p *policy) getInterval() time.Duration {
	if p.isBusy {
		return busyInterval
	}
	return idleInterval
}

func (p *policy) chooseGCPercent() int {
	if p.isBusy {
		return busyGCPercent
	}
	return idleGCPercent
}

func (p *policy) chooseProcessors(current int) int {
	if !p.isBusy {
		return p.maxProcessors
	}
	demand := processorsPerCore * max(p.usedCores, p.activeCount)
	count := max(int(math.Ceil(demand)), min(current, int(math.Ceil(demand+shrinkMargin))))
	return min(max(count, p.minProcessors), p.maxProcessors)
}
