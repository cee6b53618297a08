package hdd

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	writeCacheBytes     = 64 << 20               // Writes return at once while the cache has room.
	maxSkipBytes        = 512 << 10              // The head passes over a shorter gap instead of seeking.
	maxReorderTime      = 30 * time.Millisecond  // How long a sequential stream may pass a waiting request.
	maxWriteReorderTime = 200 * time.Millisecond // The same among cached writes, which arrive out of order.
	readAheadTime       = 5 * time.Millisecond   // Also absorbs late timer wake-ups.
)

type request struct {
	offset, length int64
	isWrite        bool
	arrival        time.Time
	awaitedSince   time.Time // Zero for a cached write that nothing waits for.
	done           chan struct{}
}

// disk is the timing model of one actuator with a write cache and a reordering queue. It holds no data.
type disk struct {
	seekTime       time.Duration
	bytesPerSecond float64
	slowdown       float64 // multiplies every duration of the model

	mutex       sync.Mutex
	changed     *sync.Cond
	queue       []*request // In arrival order; includes the request in progress.
	storedBytes int64      // The part of stats.WriteBytes that is on the platter.
	head        int64
	busyUntil   time.Time
	stats       Stats
}

func newDisk(seekTime time.Duration, bytesPerSecond, slowdown float64) *disk {
	d := &disk{seekTime: seekTime, bytesPerSecond: bytesPerSecond, slowdown: slowdown}
	d.changed = sync.NewCond(&d.mutex)
	go d.serveQueue()
	return d
}

// read blocks until the platter has delivered the range.
func (d *disk) read(offset, length int64) {
	now := time.Now()
	r := &request{offset: offset, length: length, arrival: now, awaitedSince: now, done: make(chan struct{})}
	d.mutex.Lock()
	d.stats.Reads++
	d.stats.ReadBytes += length
	d.queue = append(d.queue, r)
	d.changed.Broadcast()
	d.mutex.Unlock()
	<-r.done
}

// write blocks until the write cache has room for the range. Writers get room in arrival order.
func (d *disk) write(offset, length int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stats.Writes++
	d.stats.WriteBytes += length
	r := &request{offset: offset, length: length, isWrite: true, arrival: time.Now(), done: make(chan struct{})}
	d.queue = append(d.queue, r)
	d.changed.Broadcast()
	for position := d.stats.WriteBytes; position-d.storedBytes > writeCacheBytes; {
		d.awaitCachedWrites()
		d.changed.Wait()
	}
}

// flush blocks until every write that is cached now is on the platter.
func (d *disk) flush() {
	d.mutex.Lock()
	d.stats.Flushes++
	writes := d.awaitCachedWrites()
	d.mutex.Unlock()
	for _, r := range writes {
		<-r.done
	}
}

// awaitCachedWrites makes the cached writes compete with reads, and returns them.
func (d *disk) awaitCachedWrites() (writes []*request) {
	now := time.Now()
	for _, r := range d.queue {
		if r.isWrite {
			writes = append(writes, r)
			if r.awaitedSince.IsZero() {
				r.awaitedSince = now
			}
		}
	}
	return writes
}

func (d *disk) getStats() Stats {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.stats
}

func (d *disk) scaleDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * d.slowdown)
}

func (d *disk) isSequential(r *request) bool {
	return r.offset >= d.head && r.offset-d.head <= maxSkipBytes
}

// selectRequest serves awaited requests before cached writes. Within each class it takes the nearest
// sequential request that is not much younger than the oldest one, or else the oldest.
func (d *disk) selectRequest() *request {
	oldest := d.queue[0]
	for _, r := range d.queue {
		if !r.awaitedSince.IsZero() && (oldest.awaitedSince.IsZero() || r.awaitedSince.Before(oldest.awaitedSince)) {
			oldest = r
		}
	}
	var sequential *request
	for _, r := range d.queue {
		limit := maxReorderTime
		if r.isWrite && oldest.isWrite {
			limit = maxWriteReorderTime
		}
		isEligible := oldest.awaitedSince.IsZero() ||
			!r.awaitedSince.IsZero() && r.awaitedSince.Sub(oldest.awaitedSince) < d.scaleDuration(limit)
		if isEligible && d.isSequential(r) && (sequential == nil || r.offset < sequential.offset) {
			sequential = r
		}
	}
	return cmp.Or(sequential, oldest)
}

func (d *disk) serveQueue() {
	d.mutex.Lock()
	for {
		for len(d.queue) == 0 {
			d.changed.Wait()
		}
		r := d.selectRequest()
		start, passedBytes, cost := r.arrival, r.length, time.Duration(0)
		if d.isSequential(r) {
			passedBytes += r.offset - d.head
			if !r.isWrite {
				start = start.Add(-d.scaleDuration(readAheadTime))
			}
		} else {
			cost = d.seekTime
			d.stats.Seeks++
		}
		cost = d.scaleDuration(cost + time.Duration(float64(passedBytes)/d.bytesPerSecond*float64(time.Second)))
		if start.After(d.busyUntil) {
			d.busyUntil = start
		}
		d.busyUntil = d.busyUntil.Add(cost)
		d.head = r.offset + r.length
		d.stats.BusySeconds += cost.Seconds()
		if r.isWrite {
			d.stats.WriteSeconds += cost.Seconds()
		}

		d.mutex.Unlock()
		time.Sleep(time.Until(d.busyUntil))
		d.mutex.Lock()

		d.queue = slices.DeleteFunc(d.queue, func(other *request) bool { return other == r })
		if r.isWrite {
			d.storedBytes += r.length
			d.changed.Broadcast()
		}
		close(r.done)
	}
}
