package drivestore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxStagedBytes bounds one drive's live pieces, and so what a restart reads. Half of it holds
	// the copies of 64 slot groups of small bodies, whose tails average 50 MB.
	maxStagedBytes = 8 << 30
	// stagingDivisor gives the live pieces of all drives an eighth of the SSD. Their files may be three times as large.
	stagingDivisor = 8
	// retainedFactor gives the retained extents twice the writers' capacity, in addition. Journals are half full
	// in a steady state, and coding their tails again without m members takes up to twice as much again, with 2+1.
	retainedFactor = 2
)

var errRetentionFull = errors.New("the journal has no room for further pieces of extents that await a drive")

// StagingDirectory is a directory on an SSD that holds one drive's journal.
type StagingDirectory struct {
	FS   drive.FS
	Name string // within FS
	// Path names the SSD in fault reports.
	Path string
}

// stagingArea is a drive's journal, on the SSD or else on the drive itself.
//
// An SSD that fails takes only its pieces with it: their extents are reported as damaged, writers
// stage on the other members, and the drive goes on serving its shards.
type stagingArea struct {
	store *store
	// journals[0] takes the appends. A drive that has an SSD keeps serving the journal that it had without one.
	journals     []*staging.Journal
	ssd          *spaceAccount    // nil without an SSD
	ssdReclaimer *drive.Reclaimer // nil without an SSD
	// capacity is the limit of getWriterBytes at the last append.
	capacity atomic.Int64
	// refusedLiveBytes is the value of getWriterBytes at which the last append was refused, or math.MaxInt64 if it was not.
	refusedLiveBytes atomic.Int64
	isFailing        atomic.Bool
	// These delimit the latest series of refusals. They belong to the journal's commit goroutine.
	firstRefusalTime, lastRefusalTime time.Time
}

func openStagingArea(owner *store, directory *StagingDirectory) (*stagingArea, error) {
	a := &stagingArea{store: owner}
	a.capacity.Store(maxStagedBytes)
	a.refusedLiveBytes.Store(math.MaxInt64)
	onDrive := a.newJournalConfig(owner.fs, format.JournalDirectory, owner.reclaimer)
	onDrive.AdmitBatch = func(size int, _ bool) error { return owner.claimSpace(size, false) }
	onDrive.RunWrite = owner.runWrite
	configs := []staging.Config{onDrive}
	if directory != nil {
		a.ssd = &spaceAccount{fs: directory.FS, faults: owner.space.faults, report: fault.Report{
			Kind:    fault.StagingFull,
			Subject: directory.Path + "/" + directory.Name,
			Set:     uint32(owner.set),
			Remedy:  "New bodies are staged on the set's other nodes. Free space in catalog-dir, or move it to a larger SSD.",
		}}
		a.ssdReclaimer = owner.server.newReclaimer(directory.FS, nil)
		onSSD := a.newJournalConfig(directory.FS, directory.Name, a.ssdReclaimer)
		onSSD.AdmitBatch, onSSD.RunWrite = a.admitBatch, a.runSSDWrite
		configs = []staging.Config{onSSD, onDrive}
	}
	for _, config := range configs {
		journal, err := staging.Open(config)
		if err != nil {
			a.close()
			return nil, fmt.Errorf("recover the journal in %s: %w", config.Directory, err)
		}
		a.journals = append(a.journals, journal)
	}
	return a, nil
}

func (a *stagingArea) newJournalConfig(fs drive.FS, directory string, reclaimer *drive.Reclaimer) staging.Config {
	metrics := &a.store.server.metrics
	return staging.Config{
		FS:          fs,
		Directory:   directory,
		GetCapacity: a.capacity.Load,
		FilterError: filterInconclusive,
		OnDamage:    a.store.reportDamage,
		OnCommit: func(size int) {
			metrics.syncs.Inc()
			metrics.journalBytes.Add(float64(size))
		},
		// A segment that remains is recovered at the next start, and released again.
		RemoveFile: func(path string) { _ = reclaimer.Remove(path) },
	}
}

func (a *stagingArea) close() {
	for _, journal := range a.journals {
		journal.Close()
	}
	if a.ssd != nil {
		a.ssdReclaimer.Close()
		a.ssd.faults.ClearReport(fault.StagingFull, a.ssd.report.Subject)
		a.ssd.faults.ClearReport(fault.StagingFailed, a.ssd.report.Subject)
	}
}

// getSSDShare returns the writers' capacity on a drive with enough room.
func (a *stagingArea) getSSDShare() int64 {
	return min(maxStagedBytes, a.ssd.getTotalBytes()/stagingDivisor/int64(max(a.store.server.config.DriveCount, 1)))
}

// getWriterBytes returns the live bytes that count against the writers' capacity.
func (a *stagingArea) getWriterBytes() int64 {
	journal := a.journals[0]
	return max(journal.GetLiveBytes()-min(journal.GetRetainedBytes(), retainedFactor*a.getSSDShare()), 0)
}

// admitRetained admits the pieces with which repair protects a tail again, unless they could take the
// writers' room. Repair then moves the tail's bodies to a narrow extent instead.
func (a *stagingArea) admitRetained(size int64) error {
	if err := a.ssd.refreshUsage(); err != nil {
		return a.classifySSDError(err)
	}
	share := a.getSSDShare()
	if a.journals[0].GetRetainedBytes()+size > retainedFactor*share || a.ssd.getFreeBytes() < size+share {
		return errRetentionFull
	}
	return a.claimSSDBytes(size)
}

// admitBatch stages only what the drive has room for later.
func (a *stagingArea) admitBatch(size int, isRetained bool) error {
	if isRetained {
		return a.admitRetained(int64(size))
	}
	if err := a.store.claimSpace(0, false); err != nil {
		return err
	}
	if err := a.store.space.requireFreeBytes(int64(size)); err != nil {
		return err
	}
	if err := a.ssd.refreshUsage(); err != nil {
		return a.classifySSDError(err)
	}
	liveBytes, capacity := a.getWriterBytes(), min(a.getSSDShare(), a.getDriveFreeBytes())
	a.capacity.Store(capacity)
	if liveBytes > 0 && liveBytes+int64(size) > capacity {
		a.refusedLiveBytes.Store(liveBytes)
		if err := a.checkRefusal(int64(size)); err != nil {
			return err
		}
		return fmt.Errorf("%w: %d of %d bytes are in use", protocol.ErrStagingFull, liveBytes, capacity)
	}
	a.refusedLiveBytes.Store(math.MaxInt64)
	return a.claimSSDBytes(int64(size))
}

func (a *stagingArea) claimSSDBytes(size int64) error {
	if err := a.ssd.claimBytes(size, false); err != nil {
		return fmt.Errorf("%w: %w", protocol.ErrNoStaging, err)
	}
	return nil
}

// checkRefusal turns the refusal of a batch into ErrNoSpace if waiting is pointless: the drive has room for only
// a few such batches, or it is close to its reserve and the writers' draining has not ended the refusals.
func (a *stagingArea) checkRefusal(size int64) error {
	const (
		minBatchCount = 4
		// A writer retries every second, and gives up after five.
		maxRefusalGap, maxRefusalPeriod = 2 * time.Second, 2500 * time.Millisecond
	)
	now, minFreeBytes := time.Now(), minBatchCount*size
	if now.Sub(a.lastRefusalTime) > maxRefusalGap {
		a.firstRefusalTime = now
	}
	a.lastRefusalTime = now
	if now.Sub(a.firstRefusalTime) > maxRefusalPeriod {
		minFreeBytes = max(minFreeBytes, format.GetReservedBytes(a.store.space.getTotalBytes())/2)
	}
	return a.store.space.requireFreeBytes(minFreeBytes)
}

// getDriveFreeBytes returns how many live bytes the drive has room for. An extent's short last stripe may take a cell more
// than its pieces.
func (a *stagingArea) getDriveFreeBytes() int64 {
	freeBytes := a.store.space.getFreeBytes()
	if freeBytes > 2*maxStagedBytes {
		return freeBytes // The last stripes of thousands of extents would not matter.
	}
	return freeBytes - a.journals[0].SumTailSpans(format.LargeCellFrames*format.FrameBytes)
}

func (a *stagingArea) getFill() protocol.JournalFill {
	if a.ssd == nil {
		return protocol.JournalHasSpace
	}
	// A move may have taken some of the drive's room since the last append.
	switch liveBytes, capacity := a.getWriterBytes(), min(a.capacity.Load(), a.getDriveFreeBytes()); {
	case liveBytes == 0:
		return protocol.JournalHasSpace
	case a.ssd.refusesBodies() || liveBytes >= a.refusedLiveBytes.Load():
		return protocol.JournalFull
	case liveBytes > capacity/2:
		return protocol.JournalHalfFull
	default:
		return protocol.JournalHasSpace
	}
}

func (a *stagingArea) isSSDUnusable() bool {
	return a.ssd != nil && (a.ssd.refusesBodies() || a.isFailing.Load())
}

// isFilling reports whether writers should drain in the background. At a steady load the journal then never
// becomes half full, where draining takes the priority of clients. The last eighth lasts for many writes of stripes.
func (a *stagingArea) isFilling() bool {
	return a.ssd != nil && a.journals[0].GetLiveBytes() > a.capacity.Load()/8*3
}

// checkSSD ends the reports of an SSD that has recovered, also while no writer uses it, and advises one for a hard
// disk.
func (a *stagingArea) checkSSD() {
	if a.ssd == nil && a.store.scheduler.IsHardDisk() {
		a.store.space.faults.SetReport(fault.Report{
			Kind:     fault.StagingAdvised,
			IsAdvice: true,
			Cause:    "its drives are as slow as hard disks, and every write seeks on them for its body and its record",
			Remedy: "Set catalog-dir to a directory on an SSD. Bodies up to 64 MiB are then acknowledged without a hard disk, " +
				"are written in runs of 8 MB, and are read from one drive instead of all",
		})
	}
	if a.ssd != nil && a.ssd.refreshUsage() == nil && a.isFailing.Load() {
		a.journals[0].Append(nil, func(error) {})
	}
}

func (a *stagingArea) runSSDWrite(operation func() error) error {
	defer a.store.writes.finishOperation(a.store.writes.beginOperation())
	if err := operation(); err != nil {
		return a.classifySSDError(err)
	}
	if a.isFailing.Load() && a.isFailing.Swap(false) {
		a.ssd.faults.ClearReport(fault.StagingFailed, a.ssd.report.Subject)
	}
	return nil
}

func (a *stagingArea) classifySSDError(err error) error {
	switch {
	case protocol.MatchesAny(err, syscall.ENOSPC, syscall.EDQUOT):
		return fmt.Errorf("%w: %w", protocol.ErrNoStaging, a.ssd.recordNoSpace(err))
	case isExhaustionError(err):
		return fmt.Errorf("%w: %w", rpc.ErrOverloaded, err)
	}
	report := a.ssd.report
	report.Kind, report.Cause = fault.StagingFailed, err.Error()
	report.Remedy = "Its staged bodies are restored from the other nodes. Replace the SSD of catalog-dir, not the hard disks."
	a.ssd.faults.SetReport(report)
	if !a.isFailing.Swap(true) {
		a.store.server.config.Logger.Error("cannot stage on the SSD", "set", a.store.set, "error", err)
		for _, id := range a.journals[0].ListExtents() {
			a.store.reportDamage(id)
		}
	}
	return fmt.Errorf("%w: %w", protocol.ErrNoStaging, err)
}

// appendPieces takes pieces in wire encoding and one more byte, the index that plain copies get. It does not block.
func (a *stagingArea) appendPieces(request []byte, done func(error)) {
	encoded, suffix := protocol.SplitSuffix(request, 1)
	copyIndex := min(suffix.Byte(), 1)
	pieces, err := staging.DecodePieces(encoded)
	if err := errors.Join(err, suffix.Finish()); err != nil {
		done(err)
		return
	}
	for index := range pieces {
		if pieces[index].DataPieces == 1 {
			pieces[index].Index = max(pieces[index].Index, copyIndex)
		}
	}
	a.journals[0].Append(pieces, done)
}

// measurePieces is Journal.MeasurePieces for every journal.
func (a *stagingArea) measurePieces(id record.ExtentID, start, end int64, isDataOnly bool) (byteCount int64) {
	for _, journal := range a.journals {
		byteCount += journal.MeasurePieces(id, start, end, isDataOnly)
	}
	return byteCount
}

// readPieces is Journal.ReadPieces for every journal.
func (a *stagingArea) readPieces(
	ctx context.Context,
	id record.ExtentID,
	start, end int64,
	isDataOnly bool,
	spareBytes int,
) ([]byte, error) {
	encoded, err := a.journals[0].ReadPieces(ctx, id, start, end, isDataOnly, spareBytes)
	if err != nil || len(a.journals) == 1 {
		return encoded, err
	}
	earlier, err := a.journals[1].ReadPieces(ctx, id, start, end, isDataOnly, 0)
	return append(encoded, earlier...), err
}

// releaseTail is not durable. Pieces that a restart brings back are released again by repair.
func (a *stagingArea) releaseTail(id record.ExtentID, end int64) {
	for _, journal := range a.journals {
		journal.Release(id, end)
	}
}

// retainTail is Journal.Retain for the journal that takes appends.
func (a *stagingArea) retainTail(id record.ExtentID) { a.journals[0].Retain(id) }

// getTailStart returns the offset of an extent's first piece, or EndOfExtent.
func (a *stagingArea) getTailStart(id record.ExtentID) int64 {
	return min(a.journals[0].GetTailStart(id), a.journals[len(a.journals)-1].GetTailStart(id))
}

// listExtents returns the extents that have a piece here. It may have duplicates.
func (a *stagingArea) listExtents() (ids []record.ExtentID) {
	for _, journal := range a.journals {
		ids = slices.Concat(ids, journal.ListExtents())
	}
	return ids
}
