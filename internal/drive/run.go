package drive

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// TransferBytes is the size of each request of a large transfer, and so what a client waits for at most: 7 ms
	// on a hard disk. A full MiB would take two operations on a device that accepts maxRequestBytes.
	TransferBytes = 248 * BlockSize
	// maxRequestBytes is the largest request that a virtio device takes.
	maxRequestBytes = 254 * BlockSize
	// writeAheadTime is the work that a background writer leaves in the disk's cache, so that the platter never idles.
	writeAheadTime = seekTime
)

// Run is the permission to use a drive. It is not safe for concurrent use. Operations through the
// page cache and on metadata need none of its methods; they only belong between StartRun and End.
type Run struct {
	scheduler *Scheduler
	ctx       context.Context
	class     Class

	// These are guarded by the scheduler's mutex.
	isActive  bool
	usedTime  time.Duration // since the last activation
	needsSeek bool          // no transfer has followed the last activation
	started   chan struct{} // set while the run waits
}

// End releases the drive. It may be called again.
func (r *Run) End() { r.scheduler.endRun(r) }

// Yield lets the clients that have arrived go first. After an error the run has ended.
func (r *Run) Yield() error { return r.scheduler.yield(r) }

// ReadAt reads from a file that was opened with Direct. The type of file must be comparable.
func (r *Run) ReadAt(file File, destination []byte, offset int64) (int, error) {
	return r.splitTransfer(destination, offset, func(request []byte, offset int64) (int, error) {
		if err := r.prepareOperation(0); err != nil {
			return 0, err
		}
		startTime := time.Now()
		count, err := file.ReadAt(request, offset)
		if count > 0 {
			r.scheduler.updateDevice(func(device *deviceModel) { device.recordRead(file, offset, count, time.Since(startTime)) })
		}
		return count, err
	})
}

// WriteAt writes to a file that was opened with Direct.
func (r *Run) WriteAt(file File, data []byte, offset int64) (int, error) {
	defer r.scheduler.updateDevice(func(device *deviceModel) { device.hasUnsyncedWrite = true })
	return r.splitTransfer(data, offset, func(request []byte, offset int64) (int, error) {
		if err := r.prepareOperation(len(request)); err != nil {
			return 0, err
		}
		return file.WriteAt(request, offset)
	})
}

// Sync syncs a file.
func (r *Run) Sync(file File) error {
	if err := r.prepareOperation(0); err != nil {
		return err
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
	if r.class == ClassClient && len(buffer) > maxRequestBytes && r.scheduler.IsHardDisk() {
		r.scheduler.largeTransferLock <- struct{}{}
		defer func() { <-r.scheduler.largeTransferLock }()
	}
	for count := 0; err == nil && total < len(buffer); total += count {
		request := buffer[total:]
		if len(request) > maxRequestBytes {
			request = request[:TransferBytes]
		}
		count, err = transfer(request, offset+int64(total))
	}
	return total, err
}

// prepareOperation delays a background operation until the clients and the earlier
// background writes have left the hard disk. writeBytes is 0 unless the operation is a write.
func (r *Run) prepareOperation(writeBytes int) error {
	if r.class == ClassClient {
		return nil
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
