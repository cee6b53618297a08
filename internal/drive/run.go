package drive

import (
	"cmp"
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// TransferBytes is the size of each request of a large transfer, and so what a client waits for at most: 7 ms
	// on a hard disk. A full MiB would take two operations on a device that accepts maxRequestBytes.
	TransferBytes = 248 * BlockSize
	// hardDiskTransferBytes replaces it for background work on a hard disk, which has no limit on requests. The kernel
	// splits a request of over 128 scattered pages for many controllers, and the halves may arrive in either order.
	hardDiskTransferBytes = TransferBytes / 2
	// shortTransferBytes replaces that on a hard disk that has had a client within clientMemory, because
	// a disk cannot interrupt a transfer. It takes 2 ms, and consecutive requests need no seek.
	shortTransferBytes = TransferBytes / 4
	clientMemory       = 2 * time.Second
	// syncRequests is what the syncs of a file and its name cost a volume: the blocks of the
	// filesystem's journal, its commit record, and flushes.
	syncRequests = 6
	// The page cache serves a read within cacheLatency and at cacheBytesPerSecond. So does an SSD that needs no pacing.
	cacheLatency        = 200 * time.Microsecond
	cacheBytesPerSecond = 1e9
	// maxRequestBytes is the largest request that a virtio device takes.
	maxRequestBytes = 254 * BlockSize
	// writeAheadTime is the work that a background writer leaves in the disk's cache, so that the platter never idles.
	writeAheadTime = seekTime
)

// Run is the permission to use a drive. It is not safe for concurrent use. Writes through the
// page cache and operations on metadata need none of its methods; they only belong between StartRun and End.
type Run struct {
	scheduler   *Scheduler
	ctx         context.Context
	class       admission.Class
	arrivalTime time.Time
	lockedGate  *requestGate // whose lock for class the run holds, or nil

	// These are guarded by the scheduler's mutex.
	isActive  bool
	usedTime  time.Duration // since the last activation
	needsSeek bool          // no transfer has followed the last activation
	started   chan struct{} // set while the run waits
}

// End releases the drive. It may be called again.
func (r *Run) End() { r.scheduler.endRun(r) }

// CountsRequests reports whether the run is background work on a volume with a declared limit.
func (r *Run) CountsRequests() bool {
	return r.class != admission.ClassClient && r.scheduler.hasVolumeLimit
}

// Yield lets the clients that have arrived go first. After an error the run has ended.
func (r *Run) Yield() error { return r.scheduler.yield(r) }

// ReadAt reads from a file that was opened with Direct. The type of file must be comparable.
func (r *Run) ReadAt(file File, destination []byte, offset int64) (int, error) {
	return r.splitTransfer(destination, offset, func(request []byte, offset int64) (int, error) {
		defer r.endRequest()
		if err := r.beginRequest(r.scheduler.readGate, 0); err != nil {
			return 0, err
		}
		startTime := time.Now()
		count, err := file.ReadAt(request, offset)
		if count > 0 {
			r.scheduler.readGate.recordRequest(startTime, count)
			r.scheduler.updateDevice(func(device *deviceModel) { device.recordRead(file, offset, count, time.Since(startTime)) })
		}
		return count, err
	})
}

// WriteAt writes to a file that was opened with Direct.
func (r *Run) WriteAt(file File, data []byte, offset int64) (int, error) {
	defer r.scheduler.updateDevice(func(device *deviceModel) { device.hasUnsyncedWrite = true })
	return r.splitTransfer(data, offset, func(request []byte, offset int64) (int, error) {
		defer r.endRequest()
		if err := r.beginRequest(r.scheduler.writeGate, len(request)); err != nil {
			return 0, err
		}
		defer r.scheduler.writeGate.recordRequest(time.Now(), len(request))
		return file.WriteAt(request, offset)
	})
}

// lockIfGated takes gate's lock for the run's class, if gate applies to the run.
func (r *Run) lockIfGated(gate *requestGate) error {
	if !gate.IsLimited(r.class) || r.scheduler.IsHardDisk() {
		return nil
	}
	select {
	case gate.locks[r.class] <- struct{}{}:
		r.lockedGate = gate
		return nil
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
}

// beginRequest precedes a direct transfer, and endRequest follows it, also after an error. The holder of
// a lock never yields, even if the drive now counts as a hard disk: the runs that wait for the lock are active.
func (r *Run) beginRequest(gate *requestGate, writeBytes int) error {
	if err := r.lockIfGated(gate); err != nil {
		return err
	}
	if r.lockedGate != nil {
		return gate.Wait(r.ctx, 1)
	}
	return r.prepareOperation(1, writeBytes)
}

func (r *Run) endRequest() {
	if r.lockedGate != nil {
		<-r.lockedGate.locks[r.class]
		r.lockedGate = nil
	}
}

// ReadCached reads through the page cache. Only afterwards is it known whether it has used the device.
func (r *Run) ReadCached(file File, destination []byte, offset int64) (int, error) {
	if err := r.Yield(); err != nil {
		return 0, err
	}
	gate := r.scheduler.readGate
	if err := r.lockIfGated(gate); err != nil {
		return 0, err
	}
	defer r.endRequest()
	var count int
	var err error
	read, startTime, hasUsedDevice := func() { count, err = file.ReadAt(destination, offset) }, time.Now(), false
	if r.lockedGate != nil && r.scheduler.hasVolumeLimit { // Below its limit, a volume can be as fast as the page cache.
		hasUsedDevice = detectDeviceReads(read)
	} else {
		read()
	}
	isSlow := time.Since(startTime) > cacheLatency+getTransferTime(int64(count), cacheBytesPerSecond)
	if (hasUsedDevice || isSlow) && !r.scheduler.IsHardDisk() {
		gate.recordRequest(startTime, count)
		err = cmp.Or(gate.Wait(r.ctx, float64(1+count/TransferBytes)), err)
	}
	return count, err
}

// Sync syncs a file.
func (r *Run) Sync(file File) error {
	for range 2 { // Its requests come at once, so half of their time is left idle before them.
		if err := r.prepareOperation(syncRequests/2, 0); err != nil {
			return err
		}
	}
	startTime := time.Now()
	err := file.Sync()
	r.scheduler.updateDevice(func(device *deviceModel) { device.recordSync(time.Since(startTime)) })
	return err
}

// splitTransfer divides a large transfer into consecutive requests. The kernel would make twice as many.
func (r *Run) splitTransfer(
	buffer []byte,
	offset int64,
	transfer func([]byte, int64) (int, error),
) (total int, err error) {
	if r.class == admission.ClassClient && len(buffer) > maxRequestBytes && r.scheduler.IsHardDisk() {
		r.scheduler.largeTransferLock <- struct{}{}
		defer func() { <-r.scheduler.largeTransferLock }()
	}
	for count := 0; err == nil && total < len(buffer); total += count {
		request := buffer[total:]
		if limit := r.getRequestLimit(); len(request) > limit {
			request = request[:min(limit, TransferBytes)]
		}
		count, err = transfer(request, offset+int64(total))
	}
	return total, err
}

func (r *Run) getRequestLimit() int {
	s := r.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !s.device.isHardDisk || r.class == admission.ClassClient:
		return maxRequestBytes
	case s.readGate.IsLimited(r.class) && time.Since(s.lastClientTime) < clientMemory:
		return shortTransferBytes
	}
	return hardDiskTransferBytes
}

// prepareOperation delays a background operation until the write gate admits it, or the clients and the earlier
// background writes have left the hard disk. writeBytes is 0 unless the operation is a write.
func (r *Run) prepareOperation(requestCount float64, writeBytes int) error {
	if r.class == admission.ClassClient {
		return nil
	}
	if !r.scheduler.IsHardDisk() {
		return r.scheduler.writeGate.Wait(r.ctx, requestCount)
	}
	for {
		if err := r.Yield(); err != nil {
			return err
		}
		delay := r.claimPlatter(writeBytes)
		if delay <= 0 {
			return nil
		}
		if err := wait.Sleep(r.ctx, delay); err != nil {
			return err
		}
	}
}

// claimPlatter returns how long the disk's cache still needs for earlier writes, or records the operation.
func (r *Run) claimPlatter(writeBytes int) (delay time.Duration) {
	s := r.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.device.isHardDisk {
		return 0
	}
	delay = time.Until(s.device.cacheEmptyTime)
	if writeBytes > 0 && delay > writeAheadTime {
		return delay - writeAheadTime
	} else if writeBytes == 0 && delay > 0 {
		return delay
	}
	if writeBytes > 0 {
		s.device.addCachedWrite(writeBytes, r.needsSeek)
	}
	r.needsSeek = false
	return 0
}
