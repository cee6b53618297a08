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
	// The journal is compacted when it exceeds both this many full segments and maxAmplification times its live bytes.
	// Extents that fill at equal rates keep it at twice its live bytes, and so cause no rewriting.
	minCompactedSegments = 8
	maxAmplification     = 3
)

// reclaimSegments recycles the segments without live pieces, and compacts one
// if slowly growing extents keep too many others in use. A segment has none left only
// after each piece was released, with its caller's proof, or synced in another segment.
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
		j.config.RemoveFile(path)
	}
}

// compactSegment appends the live pieces of a segment again. After an error, the next release repeats it.
// A piece leaves the segment only once its new copy is synced.
func (j *Journal) compactSegment(compacted *segment) error {
	content, err := j.readSegment(compacted.name)
	if err != nil {
		compacted.isUnreadable = j.config.FilterError(err) == nil
		return err
	}
	defer drive.ReleaseBuffer(content)
	entries, _, _ := decodeSegment(compacted.name, content) // Recovery has checked the version.
	// A piece that was appended again can be in the segment many times, but only its last copy is live.
	lastPositions := map[Header]int64{}
	for _, stored := range entries {
		lastPositions[stored.Header] = stored.position
	}
	entries = slices.DeleteFunc(entries, func(stored entry) bool {
		return stored.position != lastPositions[stored.Header] || !j.index.isStoredIn(stored.Header, compacted)
	})
	if len(entries) > 0 {
		if err := j.commitBatch(entries); err != nil {
			return err
		}
	}
	// A piece that remains may be intact, behind a corrupt header. Reads still find it, but a restart would not.
	for _, id := range j.index.listSegmentExtents(compacted) {
		compacted.isUnreadable = true
		j.config.OnDamage(id)
	}
	return nil
}

// dropMissingSegments notices a directory that was emptied or unmounted. The open file would go on accepting appends.
// A missing segment may return, so its name is neither reused nor removed, and the next restart recovers it.
func (j *Journal) dropMissingSegments() {
	if len(j.segments) == 0 {
		return
	}
	names, err := j.config.FS.List(j.config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A device error does not show that any file is gone.
		return
	}
	slices.Sort(names)
	j.segments = slices.DeleteFunc(j.segments, func(stored *segment) bool {
		if _, exists := slices.BinarySearch(names, stored.name); exists {
			return false
		}
		j.closeSegment()
		for _, id := range j.index.releaseSegment(stored) {
			j.config.OnDamage(id)
		}
		clear(j.isNameSynced)
		j.needsReclaim = true
		return true
	})
}
