package staging

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/poolstore/poolstore/internal/drive"
)

const (
	// The journal keeps a spare file for every two segments in use, within these limits.
	// An extent releases about 100 MB at once, which the next appends then overwrite.
	minSpareSegments = 2
	maxSpareSegments = 64
	// maxQueuedRemovals exceeds the segments of a full journal, so that appends never wait for removals.
	maxQueuedRemovals = 8192
	// urgentRemovals is the backlog from which removals no longer spare the disk's other users.
	urgentRemovals = 16
	// The journal is compacted when it exceeds both this many full segments and maxAmplification times its live bytes.
	// Extents that fill at equal rates keep it at twice its live bytes, and so cause no rewriting.
	minCompactedSegments = 8
	maxAmplification     = 3
)

// reclaimSegments recycles the segments without live pieces, and compacts one
// if slowly growing extents keep too many others in use.
func (j *Journal) reclaimSegments() {
	liveBytes := j.GetLiveBytes()
	if liveBytes == 0 {
		j.closeSegment()
	}
	var totalBytes int64
	var sparsest *segment
	remaining := j.segments[:0]
	for position, stored := range j.segments {
		isCurrent := j.file != nil && position == len(j.segments)-1
		if !isCurrent && stored.liveBytes.Load() == 0 {
			j.spares = append(j.spares, stored.name)
			continue
		}
		remaining, totalBytes = append(remaining, stored), totalBytes+stored.size
		if !isCurrent && !stored.isUnreadable &&
			(sparsest == nil || stored.liveBytes.Load() < sparsest.liveBytes.Load()) {
			sparsest = stored
		}
	}
	j.segments = remaining
	spareLimit := min(max(len(remaining)/2, minSpareSegments), maxSpareSegments)
	if liveBytes == 0 {
		spareLimit = 0
	}
	for ; len(j.spares) > spareLimit; j.spares = j.spares[1:] {
		delete(j.isNameSynced, j.spares[0])
		j.removals <- j.getPath(j.spares[0])
	}
	limit := max(minCompactedSegments*j.getSegmentBytes(), maxAmplification*liveBytes)
	// Each compaction at least halves a segment, padding included, so a series of them ends.
	if sparsest != nil && totalBytes > limit &&
		2*drive.AlignUp(batchHeaderBytes+sparsest.liveBytes.Load()) <= sparsest.size &&
		j.compactSegment(sparsest) == nil {
		j.needsReclaim = true
		j.wakeCommitter()
	}
}

func (j *Journal) runRemovals() {
	for path := range j.removals {
		j.config.RemoveFile(path, len(j.removals) >= urgentRemovals)
	}
}

// compactSegment appends the live pieces of a segment again. After an error, the next release repeats it.
func (j *Journal) compactSegment(compacted *segment) error {
	content, err := j.readSegment(compacted.name)
	if err != nil {
		compacted.isUnreadable = j.config.FilterError(err) == nil
		return err
	}
	defer drive.ReleaseBuffer(content)
	entries, _, _ := decodeSegment(content) // Recovery has checked the version.
	entries = slices.DeleteFunc(
		entries,
		func(stored entry) bool { return !j.index.isStoredIn(stored.Header, compacted) },
	)
	if len(entries) > 0 {
		if err := j.commitBatch(entries); err != nil {
			return err
		}
	}
	j.dropSegment(compacted) // Only corrupt pieces remain in it.
	return nil
}

func (j *Journal) dropSegment(dropped *segment) {
	for _, id := range j.index.releaseSegment(dropped) {
		j.config.OnDamage(id)
	}
}

// dropMissingSegments notices a directory that was emptied or unmounted. The open file would go on accepting appends.
func (j *Journal) dropMissingSegments() {
	if len(j.segments) == 0 {
		return
	}
	names, err := j.config.FS.List(j.config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A device error does not show that any file is gone.
		return
	}
	slices.Sort(names)
	for _, stored := range j.segments {
		if _, exists := slices.BinarySearch(names, stored.name); !exists {
			j.closeSegment()
			j.dropSegment(stored)
			clear(j.isNameSynced)
			j.needsReclaim = true
		}
	}
}
