// Package reserve keeps a service working on a full filesystem.
//
// A Reserve holds space and inodes in preallocated files, so that another program cannot take
// them. A write through its FS that fails for lack of space deletes one file and is repeated.
// Its Level tells the service what to refuse, so that only deletes and recovery use that space.
package reserve

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/poolstore/poolstore/internal/drive"
)

const (
	// minFileCount covers the inodes of a restart. It also limits what another program gains from one release.
	minFileCount = 32
	// A reserve holds at most 1/inodeDivisor of a filesystem's inodes, and at least minFileCount.
	inodeDivisor = 10
	// The margin is the free space below which new data is refused and the reserve is not refilled. It
	// absorbs the writes between two measurements, and is a quarter of what bodies leave free on a drive.
	marginDivisor  = 200
	minMarginBytes = 16 << 20
	maxMarginBytes = 512 << 20
	// maxMarginInodes is a quarter of what bodies leave free.
	maxMarginInodes = 1024
	// lowMarginFactor puts LevelLow above the usual difference between two replicas of one
	// catalog, which are in different phases of their compactions.
	lowMarginFactor = 16
	// A service whose reserve is exhausted still has finalBytes, or an eighth of a smaller reserve. That holds
	// the log and the flushes of the writes that were admitted before the measurement, and a restart.
	finalBytes = 64 << 20
	// Optional writes leave protectedBytes, or a quarter of a smaller reserve, and a third of
	// the inodes. Both are well above LevelExhausted, so a compaction does not get deletes refused.
	protectedBytes = 2 * finalBytes
	// A backlog above 1/backlogDivisor of the usable space sets Space.HasBacklog. Its compaction
	// also rewrites the next level, runs beside others, and must leave protectedBytes.
	backlogDivisor = 5
	// The reserve exceeds Demand.CopyBytes by 1/slackDivisor, for the writes that LevelFull still admits.
	slackDivisor = 8
)

// Demand is what a service needs from its reserve.
type Demand struct {
	// BaseBytes is always held. On a small filesystem it shrinks to a sixteenth of that.
	BaseBytes int64
	// FlushBytes is held in addition.
	FlushBytes int64
	// CopyBytes is the size of a second copy of the service's data, as a snapshot or a compaction writes it.
	// New data must always leave that room. It is held once a third of the filesystem is in use.
	CopyBytes int64
	// InodeCount is held if it exceeds minFileCount.
	InodeCount int64
	// TransientBytes is in use now and will be freed without any delete.
	TransientBytes int64
	// PinnedBytes is the part of TransientBytes that stays for as long as a reader does, such as the transfer of a snapshot.
	PinnedBytes int64
	// BacklogBytes is the input that waits for the compactions in progress. Writes and deletes add to it.
	BacklogBytes int64
}

// computeTargets returns the size of the reserve without and with room for a copy.
func (d Demand) computeTargets(totalBytes int64) (minBytes, neededBytes int64) {
	baseBytes := min(d.BaseBytes, totalBytes/16)
	minBytes = min(baseBytes+d.FlushBytes, totalBytes/3)
	return minBytes, max(minBytes, baseBytes+d.CopyBytes+d.CopyBytes/slackDivisor)
}

func (d Demand) computeFileCount(totalInodes int64) int64 {
	return max(minFileCount, min(d.InodeCount, cmp.Or(totalInodes, math.MaxInt32)/inodeDivisor))
}

// heldFile is named by both fields, because preallocation leaves a file's size at zero.
type heldFile struct {
	number, byteCount int64
}

const fileNameFormat = "%d-%d"

// Reserve is the held space of one service on one filesystem. It is safe for concurrent use.
type Reserve struct {
	fs        drive.FS
	directory string
	space     atomic.Uint64 // an encoded Space
	released  chan struct{}

	lock      chan struct{} // held across disk calls
	files     []heldFile    // the oldest first
	heldBytes int64
	// wholeBytes is what was held when the filesystem last had room. The levels above LevelFull are shares of it.
	wholeBytes int64
	fileCount  int64 // of a whole reserve
	// hasHeldCopy is false if the filesystem became full before the reserve held Demand.CopyBytes.
	hasHeldCopy bool
}

// Open adopts the files in directory, which holds nothing else. It needs no free space.
func Open(filesystem drive.FS, directory string) (*Reserve, error) {
	r := &Reserve{fs: filesystem, directory: directory, released: make(chan struct{}, 1), lock: make(chan struct{}, 1)}
	names, err := filesystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		var file heldFile
		if _, err := fmt.Sscanf(name, fileNameFormat, &file.number, &file.byteCount); err != nil {
			continue
		}
		// A crash or a copy of the directory can leave a file without its blocks.
		if err := r.allocateFile(file); err != nil && !IsNoSpace(err) {
			return nil, err
		}
		r.files, r.heldBytes = append(r.files, file), r.heldBytes+file.byteCount
	}
	slices.SortFunc(r.files, func(a, b heldFile) int { return cmp.Compare(a.number, b.number) })
	r.fileCount = minFileCount
	return r, nil
}

// IsNoSpace reports whether err means that the filesystem or a quota has no space or inode left.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// GetSpace returns the result of the last Refill.
func (r *Reserve) GetSpace() Space { return DecodeSpace(r.space.Load()) }

// Released returns a channel that receives a value after a write has used the reserve.
func (r *Reserve) Released() <-chan struct{} { return r.released }

func (r *Reserve) acquireLock() (unlock func()) {
	r.lock <- struct{}{}
	return func() { <-r.lock }
}

// Refill measures the filesystem, fits the reserve to demand as far as there is room, and updates GetSpace.
func (r *Reserve) Refill(demand Demand) error {
	defer r.acquireLock()()
	usage, err := r.fs.GetUsage()
	if err != nil {
		return err
	}
	free := measureFreeSpace(usage)
	r.fileCount = demand.computeFileCount(usage.TotalInodes)
	minBytes, neededBytes := demand.computeTargets(usage.TotalBytes)
	target := minBytes
	if free.byteCount+r.heldBytes < usage.TotalBytes/3*2 {
		target = neededBytes
	}
	for r.heldBytes > target+max(minBytes, target/slackDivisor) {
		free.byteCount += r.files[len(r.files)-1].byteCount
		if err := r.removeFile(len(r.files) - 1); err != nil {
			return err
		}
	}
	fileBytes := int64(drive.AlignUp(int(target/r.fileCount) + 1))
	for (r.heldBytes < target || int64(len(r.files)) < r.fileCount) && free.hasSpaceFor(fileBytes) {
		err := r.addFile(fileBytes)
		switch {
		case IsNoSpace(err): // statfs does not show a quota
			free.byteCount = 0
		case err != nil:
			return err
		default:
			free.byteCount, free.inodeCount = free.byteCount-fileBytes, free.inodeCount-1
		}
	}
	if r.wholeBytes == 0 { // A replica that has stopped for lack of space opens without any held file.
		r.wholeBytes = r.heldBytes
	}
	space := r.classifySpace(free, neededBytes, demand)
	// No compaction frees the space of a delete until the reader that pins its input has ended.
	isPinned := space.Level >= LevelCritical && demand.PinnedBytes > (free.byteCount+r.heldBytes)/2
	space.HasBacklog = isPinned || space.Level > LevelNormal &&
		demand.BacklogBytes > (free.byteCount+r.heldBytes+demand.TransientBytes)/backlogDivisor
	r.space.Store(space.Encode())
	return nil
}

// freeSpace is what a filesystem has left outside the reserve.
type freeSpace struct {
	byteCount, marginBytes, lowBytes int64
	inodeCount, marginInodes         int64
}

func measureFreeSpace(usage drive.Usage) freeSpace {
	total := usage.TotalBytes
	free := freeSpace{byteCount: usage.AvailableBytes, inodeCount: usage.AvailableInodes}
	free.marginBytes = min(max(total/marginDivisor, minMarginBytes), maxMarginBytes, total/16)
	free.lowBytes = min(lowMarginFactor*free.marginBytes, total/4)
	free.marginInodes = min(maxMarginInodes, usage.TotalInodes/16)
	if usage.TotalInodes == 0 { // the filesystem has no limit
		free.inodeCount = math.MaxInt32
	}
	return free
}

func (f freeSpace) hasSpaceFor(fileBytes int64) bool {
	return f.byteCount-fileBytes >= f.marginBytes && f.inodeCount > f.marginInodes
}

func (r *Reserve) classifySpace(free freeSpace, neededBytes int64, demand Demand) Space {
	usableBytes, usableInodes := free.byteCount+r.heldBytes, free.inodeCount+int64(len(r.files))
	spareBytes := usableBytes + demand.TransientBytes - neededBytes - free.marginBytes
	if r.GetSpace().Level >= LevelFull {
		spareBytes -= free.marginBytes / 2 // hysteresis
	}
	wholeBytes := max(r.wholeBytes, min(demand.BaseBytes, neededBytes))
	criticalBytes := max(wholeBytes/2, min(demand.CopyBytes, wholeBytes-wholeBytes/slackDivisor))
	if r.hasHeldCopy = r.hasHeldCopy || r.heldBytes >= demand.CopyBytes; r.hasHeldCopy {
		criticalBytes = max(criticalBytes, demand.CopyBytes+(neededBytes-demand.CopyBytes)/2)
	}
	reusableBytes := usableBytes + demand.TransientBytes - demand.PinnedBytes
	switch {
	case usableBytes < min(finalBytes, wholeBytes/8) || usableInodes < r.fileCount/8:
		return Space{Level: LevelExhausted}
	case reusableBytes < criticalBytes/2:
		return Space{Level: LevelDepleted}
	case reusableBytes < criticalBytes || usableInodes < r.fileCount/2:
		return Space{Level: LevelCritical}
	case spareBytes <= 0 || usableInodes <= r.fileCount+free.marginInodes:
		return Space{Level: LevelFull}
	}
	r.wholeBytes = max(r.heldBytes, min(r.wholeBytes, r.heldBytes+demand.TransientBytes))
	if r.heldBytes < demand.CopyBytes && spareBytes >= free.lowBytes {
		r.hasHeldCopy = false
	}
	if spareBytes < free.lowBytes || free.inodeCount < 4*free.marginInodes {
		return Space{Level: LevelLow, AvailableBytes: spareBytes}
	}
	return Space{Level: LevelNormal, AvailableBytes: spareBytes}
}

func (r *Reserve) getPath(file heldFile) string {
	return path.Join(r.directory, fmt.Sprintf(fileNameFormat, file.number, file.byteCount))
}

func (r *Reserve) allocateFile(file heldFile) error {
	opened, err := r.fs.Open(r.getPath(file), drive.Create)
	if err != nil {
		return err
	}
	if err = opened.Preallocate(0, file.byteCount); errors.Is(err, errors.ErrUnsupported) {
		err = fillFile(opened, file.byteCount)
	}
	return errors.Join(err, opened.Close())
}

// fillFile extends file to byteCount with random bytes, which a filesystem can neither compress nor deduplicate.
func fillFile(file drive.File, byteCount int64) error {
	size, err := file.Size()
	if err != nil || size >= byteCount {
		return err
	}
	if _, err := io.CopyN(io.NewOffsetWriter(file, size), rand.Reader, byteCount-size); err != nil {
		return err
	}
	return file.Sync()
}

func (r *Reserve) addFile(byteCount int64) error {
	file := heldFile{byteCount: byteCount}
	if len(r.files) > 0 {
		file.number = r.files[len(r.files)-1].number + 1
	} else if err := r.fs.MkdirAll(r.directory); err != nil {
		return err
	}
	if err := r.allocateFile(file); err != nil {
		return errors.Join(err, r.fs.RemoveAll(r.getPath(file)))
	}
	r.files, r.heldBytes = append(r.files, file), r.heldBytes+byteCount
	return nil
}

// removeFile needs no other copy: a held file contains no data.
func (r *Reserve) removeFile(index int) error {
	file := r.files[index]
	r.files, r.heldBytes = slices.Delete(r.files, index, index+1), r.heldBytes-file.byteCount
	return r.fs.RemoveAll(r.getPath(file))
}

// releaseFile reports whether it has freed a file for a write.
func (r *Reserve) releaseFile(isOptional bool) bool {
	defer r.acquireLock()()
	select {
	case r.released <- struct{}{}:
	default:
	}
	if len(r.files) == 0 || isOptional && r.isRemainderProtected() {
		return false
	}
	return r.removeFile(0) == nil
}

// isRemainderProtected reports whether optional writes must leave the files that are still held. Free inodes
// count, so that the limit on files does not withhold bytes from a compaction that lacks only bytes.
func (r *Reserve) isRemainderProtected() bool {
	usage, err := r.fs.GetUsage()
	return err != nil || r.heldBytes <= min(protectedBytes, r.wholeBytes/4) ||
		measureFreeSpace(usage).inodeCount+int64(len(r.files)) <= r.fileCount/3
}

// retryWrite repeats write, with one more file released each time, while it lacks space.
func (r *Reserve) retryWrite(isOptional bool, write func() error) error {
	for {
		if err := write(); !IsNoSpace(err) || !r.releaseFile(isOptional) {
			return err
		}
	}
}
