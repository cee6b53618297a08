package drivestore

import (
	"fmt"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/fault"
)

const (
	// maxReserveInodes exceeds the files that a catalog and the concurrent rewrites create.
	maxReserveInodes = 4096
	// usageCacheTime keeps statfs off the path of most writes.
	usageCacheTime = 100 * time.Millisecond
	// usageCacheBytes bounds what is admitted on one measurement, however fast it arrives.
	usageCacheBytes = 2 << 20
	// noSpaceMemory is how long a drive counts as full after ENOSPC, which a quota causes without statfs showing it.
	noSpaceMemory = 5 * time.Second
)

// spaceAccount admits writes to one filesystem, and reports a fault while it refuses new bodies.
type spaceAccount struct {
	fs     drive.FS
	faults *fault.Registry
	report fault.Report // without its cause

	mutex         sync.Mutex
	usage         drive.Usage
	usageTime     time.Time
	admittedBytes int64 // since usageTime
	// refusedBytes is the size of the last refused write. The filesystem is full until that would fit.
	refusedBytes int64
	noSpaceTime  time.Time
	isFull       bool
}

// refreshUsage reads the usage again unless it is recent.
func (a *spaceAccount) refreshUsage() error {
	a.mutex.Lock()
	isRecent := time.Since(a.usageTime) <= usageCacheTime && a.admittedBytes < usageCacheBytes
	a.mutex.Unlock()
	if isRecent {
		return nil
	}
	usage, err := a.fs.GetUsage()
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.usage, a.usageTime, a.admittedBytes = usage, time.Now(), 0
	if cause := a.checkFreeBytes(a.refusedBytes, false); cause != nil {
		_ = a.reportFull(cause) // Each write decides for itself.
	} else if time.Since(a.noSpaceTime) > noSpaceMemory {
		a.refusedBytes, a.isFull = 0, false
		a.faults.ClearReport(a.report.Kind, a.report.Subject)
	}
	return nil
}

// checkFreeBytes returns why size bytes do not fit, or nil. The caller holds mutex.
func (a *spaceAccount) checkFreeBytes(size int64, mayUseReserve bool) error {
	usage := a.usage
	reservedBytes, reservedInodes := format.GetReservedBytes(
		usage.TotalBytes,
	), min(
		usage.TotalInodes/format.ReserveDivisor,
		maxReserveInodes,
	)
	if mayUseReserve {
		reservedBytes, reservedInodes = reservedBytes/2, reservedInodes/2
	}
	if usage.AvailableBytes-size < reservedBytes {
		return fmt.Errorf(
			"%d of %d bytes are available, and %d are reserved",
			usage.AvailableBytes,
			usage.TotalBytes,
			reservedBytes,
		)
	}
	if usage.AvailableInodes < reservedInodes {
		return fmt.Errorf(
			"%d of %d inodes are available, and %d are reserved",
			usage.AvailableInodes,
			usage.TotalInodes,
			reservedInodes,
		)
	}
	return nil
}

// claimBytes fails with ErrNoSpace if writing size bytes would cut into the reserve. Call refreshUsage first.
func (a *spaceAccount) claimBytes(size int64, mayUseReserve bool) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if cause := a.checkFreeBytes(size, mayUseReserve); size > 0 && cause != nil {
		a.refusedBytes = size
		return a.reportFull(cause)
	}
	a.usage.AvailableBytes, a.admittedBytes = a.usage.AvailableBytes-size, a.admittedBytes+size
	return nil
}

// checkAllocation fails if a whole shard does not fit. That does not make the filesystem count as full.
func (a *spaceAccount) checkAllocation(size int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if cause := a.checkFreeBytes(size, false); cause != nil {
		return fmt.Errorf("%w: set %d: %d bytes are needed, but %w", protocol.ErrNoSpace, a.report.Set, size, cause)
	}
	return nil
}

// requireFreeBytes is claimBytes for bytes that are written later, and claimed then.
func (a *spaceAccount) requireFreeBytes(size int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if cause := a.checkFreeBytes(size, false); cause != nil {
		a.refusedBytes = size
		return a.reportFull(cause)
	}
	a.admittedBytes += size
	return nil
}

// getFreeBytes returns how many bytes new bodies may still take.
func (a *spaceAccount) getFreeBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.usage.AvailableBytes - format.GetReservedBytes(a.usage.TotalBytes)
}

func (a *spaceAccount) getTotalBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.usage.TotalBytes
}

// hasSpareBytes reports whether many writers could each allocate size bytes ahead without reaching the reserve.
func (a *spaceAccount) hasSpareBytes(size int64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	const maxConcurrentWriters = 64
	return a.checkFreeBytes(min(size, a.usage.TotalBytes)*maxConcurrentWriters, false) == nil
}

// recordNoSpace notes a write that the filesystem has refused, and returns it as ErrNoSpace.
func (a *spaceAccount) recordNoSpace(cause error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.noSpaceTime = time.Now()
	return a.reportFull(cause)
}

func (a *spaceAccount) reportFull(cause error) error {
	report := a.report
	a.isFull, report.Cause = true, cause.Error()
	a.faults.SetReport(report)
	return fmt.Errorf("%w: set %d: %w", protocol.ErrNoSpace, report.Set, cause)
}

// refusesBodies reports whether the last refusal of a write still applies.
func (a *spaceAccount) refusesBodies() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isFull
}

func newDriveAccount(config DriveConfig, faults *fault.Registry) *spaceAccount {
	return &spaceAccount{fs: config.FS, faults: faults, report: fault.Report{
		Kind: fault.DriveFull, Subject: config.Path, Set: uint32(config.Set),
		Remedy: "New bodies go to the set's other drives while at most as many are full as it has parity shards. " +
			"Remove any files that are not poolstore's from this filesystem; otherwise delete versions or add a pool.",
	}}
}

// claimSpace fails if writing size bytes to the drive would cut into its reserve.
func (s *store) claimSpace(size int, mayUseReserve bool) error {
	if err := s.space.refreshUsage(); err != nil {
		return s.classifyWriteError(err)
	}
	return s.space.claimBytes(int64(size), mayUseReserve)
}
