package writer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/reader"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// syncIntervalBytes bounds what a Writer copies to a new extent after a drive failure.
	// For background work it applies to each shard, because a sync costs a hard disk several seeks.
	syncIntervalBytes = 64 << 20
	// maxVerifiedFrames bounds one verification request to a sixth of a second on a hard disk, of which it seeks 4%.
	maxVerifiedFrames = 25 * format.IOFrames
)

// WriteClient holds what the Writers and temporary files of a node share. A node has one.
type WriteClient struct {
	client        *members.Client
	reads         *reader.ReadClient
	buffers       *base.StreamBuffers
	replayBuffers *semaphore.Weighted
	spool         spool
}

// NewWriteClient returns a WriteClient. Its copies and failovers read through reads.
func NewWriteClient(client *members.Client, reads *reader.ReadClient, buffers *base.StreamBuffers) *WriteClient {
	return &WriteClient{
		client: client, reads: reads, buffers: buffers,
		replayBuffers: semaphore.NewWeighted(maxReplayBytes), spool: spool{fs: client.Config.SSD},
	}
}

// Writer streams bytes into extents of its own. It is not safe for concurrent use.
//
// Call Write, Finish and optionally Verify; commit the records that reference the
// location; then Close.
type Writer struct {
	ctx      context.Context
	client   *members.Client
	writes   *WriteClient
	setID    clustermap.SetID
	slots    clustermap.SlotRange
	sizeHint int64
	flags    protocol.WriteFlags

	paceVerification base.Pace // may be nil

	list     base.RecordList
	segments []*writerSegment
	current  *writerSegment // the last segment, or nil if the next byte needs a new extent
	// One chunk is filled while the one before it is written.
	filling, inFlight *writerChunk
	// spooled replaces filling while memory is short. It takes spoolCapacity bytes.
	spooled       *SpoolFile
	spoolCapacity int64
	// needsSmallCells is set once a large stripe has got neither memory nor a temporary file.
	needsSmallCells bool
	failovers       int
	// acceptedBytes counts what Write has taken from its caller, and failoverOffset is its value at the last failover.
	acceptedBytes, failoverOffset int64
	failoverDepth                 int // positive while Write takes the bytes of a failed extent
	isFinished                    bool
	err                           error
}

// writerSegment is the part of a Writer's stream that is in one extent.
type writerSegment struct {
	extent       *members.Extent
	syncInterval int64
	flags        protocol.WriteFlags
	submitted    int64
	synced       int64 // durable on every member
	// digests and syncedDigests cover, per shard, the written and the synced frames.
	digests, syncedDigests []uint64
}

type writerChunk struct {
	*stripeio.Chunk
	budget        *semaphore.Weighted
	reservedBytes int64 // taken from budget
	flags         protocol.WriteFlags
	result        chan error
}

// NewWriter returns a Writer of bodies that belong to slots. It does no I/O.
// sizeHint is the expected total size, or 0 if that is unknown. A stream of known size is taken for
// background work, and favours throughput over latency, if ctx has a background admission.Class or it has several slots.
func (c *WriteClient) NewWriter(
	ctx context.Context,
	set clustermap.SetID,
	slots clustermap.SlotRange,
	sizeHint int64,
) *Writer {
	return &Writer{ctx: ctx, client: c.client, writes: c, setID: set, slots: slots, sizeHint: sizeHint}
}

// AllowReservedSpace lets the Writer continue on a nearly full drive. It is for
// compaction, which frees more than it writes.
func (w *Writer) AllowReservedSpace() { w.flags |= protocol.WriteReserved }

// SetVerificationPace makes Verify call pace after each of its steps.
func (w *Writer) SetVerificationPace(pace base.Pace) { w.paceVerification = pace }

// UseLargeIO lets the drives queue the writes, and so join many stripes into one run. The Writer then takes up to
// 64 MiB outside the Client's limit, so the caller must limit the number of such Writers. It also fails with a drive,
// instead of reading its bytes back for a new extent: its caller can repeat the stream.
func (w *Writer) UseLargeIO() { w.flags |= protocol.WriteQueued }

func (w *Writer) usesLargeIO() bool { return w.flags&protocol.WriteQueued != 0 }

// AddRecordHint lists an object whose body is in the stream. Call it before Finish, at best before the first Write.
func (w *Writer) AddRecordHint(hint base.RecordHint) {
	previousBytes := w.list.CountPendingBytes()
	w.list.AddHint(hint)
	if w.sizeHint > 0 {
		w.sizeHint += int64(w.list.CountPendingBytes() - previousBytes)
	}
	if w.sizeHint > 0 && previousBytes == 0 {
		w.sizeHint += base.ListTrailerBytes
	}
}

// Write implements io.Writer.
func (w *Writer) Write(data []byte) (written int, err error) {
	if w.isFinished {
		return 0, base.ErrClosed
	}
	for w.err == nil && written < len(data) {
		var count int
		switch {
		case w.spooled != nil && w.spooled.length == w.spoolCapacity:
			w.err = w.submitSpooled(0)
		case w.spooled != nil:
			count, w.err = w.spooled.Write(
				data[written:][:min(int64(len(data)-written), w.spoolCapacity-w.spooled.length)],
			)
		case w.filling == nil:
			w.err = w.startChunk()
		case w.filling.Length == w.filling.Capacity:
			w.err = w.submitChunk(0)
		default:
			count = w.filling.AppendData(data[written:])
		}
		if written += count; w.failoverDepth == 0 {
			w.acceptedBytes += int64(count)
		}
	}
	return written, w.err
}

// Finish makes the stream durable with full parity and returns its location.
func (w *Writer) Finish() (record.Location, error) {
	if block := w.list.FinishBlock(0); block != nil {
		_, _ = w.Write(block) // It sets err.
	}
	for w.err == nil && (w.filling != nil || w.inFlight != nil || w.spooled != nil) {
		switch {
		case w.spooled != nil:
			w.err = w.submitSpooled(protocol.WriteSync | protocol.WriteFinal)
		case w.filling != nil:
			w.err = w.submitChunk(protocol.WriteSync | protocol.WriteFinal)
		default:
			w.err = w.awaitChunk()
		}
	}
	if w.err != nil {
		return nil, w.err
	}
	w.isFinished = true
	var location record.Location
	for _, segment := range w.segments {
		if segment.synced > 0 {
			location = append(location, record.Range{Extent: segment.extent.ID, Length: segment.synced})
		}
	}
	if w.current != nil && w.current.synced >= w.list.StoredBytes { // A failover may have divided the list.
		w.current.extent.ListBytes = w.list.StoredBytes
	}
	return location.Slice(0, location.Size()-w.list.StoredBytes), nil
}

// Verify has every drive read its data or parity back past the page cache, and
// compares the checksums with those computed from the bytes given to Write.
func (w *Writer) Verify() error {
	if !w.isFinished {
		return errors.New("extent.Writer.Verify requires a successful Finish")
	}
	for _, segment := range w.segments {
		if err := w.verifySegment(segment); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) verifySegment(s *writerSegment) error {
	extent := s.extent
	digests := make([]uint64, len(extent.Members))
	for firstFrame := int64(0); firstFrame < extent.CountFrames(0, s.synced); firstFrame += maxVerifiedFrames {
		err := extent.Set.RunOnShards(
			w.ctx,
			extent.Members,
			extent.Stragglers,
			func(ctx context.Context, shard int) error {
				digest, err := stripeio.VerifyFrames(
					ctx, extent,
					shard,
					firstFrame,
					min(extent.CountFrames(shard, s.synced)-firstFrame, maxVerifiedFrames),
					w.getVerificationIOFactor(),
				)
				digests[shard] += digest
				return err
			},
		)
		if err == nil && w.paceVerification != nil {
			err = w.paceVerification(w.ctx)
		}
		if err != nil {
			return err
		}
	}
	for shard, digest := range digests {
		if digest != s.syncedDigests[shard] {
			return fmt.Errorf(
				"%w: shard %d of %v has digest %016x, expected %016x",
				base.ErrVerificationFailed,
				shard,
				extent,
				digest,
				s.syncedDigests[shard],
			)
		}
	}
	return nil
}

func (w *Writer) getVerificationIOFactor() int64 {
	if w.usesLargeIO() {
		return format.MaxIOFactor
	}
	return 1
}

// Close releases the Writer, and closes its extents in the background. An extent
// that no record references by then is dropped.
func (w *Writer) Close() {
	if inFlight := w.inFlight; inFlight != nil {
		w.client.StartTask(func() {
			if err := <-inFlight.result; err != nil {
				w.client.Config.Logger.Debug("last write of an abandoned stream failed", "error", err)
			}
			w.releaseChunk(inFlight)
		})
	}
	w.releaseChunk(w.filling)
	if w.spooled != nil {
		w.spooled.Close()
		w.spooled = nil
	}
	for _, segment := range w.segments {
		length := int64(base.CloseAtReferencedLength)
		if w.isFinished {
			length = segment.synced
		}
		segment.extent.Set.CloseExtent(segment.extent, length, 0)
	}
	w.segments, w.filling, w.inFlight, w.isFinished, w.err = nil, nil, nil, false, base.ErrClosed
}

func (w *Writer) isBackground() bool {
	return w.sizeHint > 0 && (w.slots.Len() > 1 || protocol.IsBackground(w.ctx))
}

// openSegment opens the extent for the next byte.
func (w *Writer) openSegment() error {
	set, err := w.client.AwaitSet(w.ctx, w.setID)
	if err != nil {
		return err
	}
	var options members.ExtentOptions
	segment, dataShards := &writerSegment{syncInterval: syncIntervalBytes, flags: w.flags}, int64(set.CountDataShards())
	switch {
	case w.isBackground():
		options = members.ExtentOptions{
			MaxCellFrames: format.LargeCellFrames,
			StreamBytes:   w.sizeHint,
			Stragglers:    members.LongWritePolicy,
		}
		segment.syncInterval *= dataShards
	case w.sizeHint > MinOwnedBytes && !w.needsSmallCells && w.writes.canSpool(dataShards):
		options = members.ExtentOptions{MaxCellFrames: format.LargeCellFrames, StreamBytes: w.sizeHint, Stragglers: members.LongWritePolicy}
		segment.syncInterval, segment.flags = largeUploadSyncBytes*dataShards, w.flags|protocol.WriteQueued
	}
	segment.extent, err = set.OpenExtent(w.ctx, w.slots, options)
	if err != nil {
		return err
	}
	shardCount := len(segment.extent.Members)
	segment.digests, segment.syncedDigests = make([]uint64, shardCount), make([]uint64, shardCount)
	w.current, w.segments = segment, append(w.segments, segment)
	return nil
}

// startChunk takes one step towards a buffer for the next byte.
func (w *Writer) startChunk() error {
	if w.current == nil {
		return w.openSegment()
	}
	extent := w.current.extent
	capacity := extent.GetMaxChunkBytes()
	if !w.isBackground() && w.current.submitted >= longUploadBytes &&
		w.writes.buffers.HasSpareBytes(extent.GetChunkMemory(uploadIOFactor*capacity)) {
		capacity = extent.GetChunkBytes(uploadIOFactor)
	}
	if remaining := w.sizeHint - w.current.submitted; remaining > 0 {
		capacity = min(capacity, remaining)
	}
	budget, reservedBytes := w.writes.buffers.GetBudget(w.ctx), extent.GetChunkMemory(capacity)
	switch {
	case w.usesLargeIO():
		reservedBytes = 0
	case budget.TryAcquire(reservedBytes):
	case w.isBackground() || w.current.flags&protocol.WriteQueued == 0 || w.failovers > 0:
		capacity, reservedBytes = min(capacity, base.SmallBufferBytes), 0 // It still takes at least one stripe.
	case w.inFlight != nil:
		return w.awaitChunk()
	case w.startSpooling(capacity):
		return nil
	default:
		w.needsSmallCells = true
		return w.leaveSegment(w.current.submitted)
	}
	w.filling = &writerChunk{Chunk: stripeio.NewChunk(extent, w.current.submitted, capacity), budget: budget, reservedBytes: reservedBytes}
	if w.current.submitted == 0 && w.sizeHint > w.filling.Capacity && w.isBackground() {
		w.filling.AllocatedLength = w.sizeHint
	}
	return nil
}

func (w *Writer) releaseChunk(released *writerChunk) {
	if released != nil {
		released.Release()
		if released.reservedBytes > 0 {
			released.budget.Release(released.reservedBytes)
		}
	}
}

// submitChunk takes one step towards writing the filling chunk: it waits for the
// chunk in flight if there is one, which may replace both chunks.
func (w *Writer) submitChunk(flags protocol.WriteFlags) error {
	if w.inFlight != nil {
		return w.awaitChunk()
	}
	segment, submitted := w.current, w.filling
	if segment.submitted += submitted.Length; segment.submitted-segment.synced >= segment.syncInterval {
		flags |= protocol.WriteSync
	}
	submitted.flags, submitted.result = flags|segment.flags, make(chan error, 1)
	if !w.client.StartTask(func() {
		ctx, cancel := context.WithCancel(w.ctx)
		defer cancel()
		defer context.AfterFunc(w.client.Context, cancel)()
		submitted.result <- stripeio.WriteChunk(ctx, segment.extent, submitted.Chunk, submitted.flags)
	}) {
		return base.ErrClosed
	}
	w.filling, w.inFlight = nil, submitted
	return nil
}

func (w *Writer) awaitChunk() error {
	segment, written := w.current, w.inFlight
	err := <-written.result
	w.inFlight = nil
	defer w.releaseChunk(written)
	if err != nil {
		return w.failOver(written, err)
	}
	for shard := range segment.digests {
		segment.digests[shard] += format.DigestFrames(written.GetFrames(shard))
	}
	if written.flags&protocol.WriteSync != 0 {
		segment.synced, w.failovers = written.Start+written.Length, 0
		copy(segment.syncedDigests, segment.digests)
	}
	return nil
}

// closeEmptySegment closes the extent of an ended segment if it has no synced byte. While an upload's extent is open,
// a drive that lacks its shard counts as incomplete.
func (w *Writer) closeEmptySegment(segment *writerSegment) {
	if segment.synced == 0 {
		w.segments = slices.DeleteFunc(w.segments, func(other *writerSegment) bool { return other == segment })
		segment.extent.Set.CloseExtent(segment.extent, 0, 0)
	}
}

// failOver continues in a new extent, and writes the failed chunk and the one after it there.
func (w *Writer) failOver(failed *writerChunk, cause error) error {
	if w.acceptedBytes > w.failoverOffset {
		w.failovers, w.failoverOffset = 0, w.acceptedBytes
	}
	w.failovers++
	w.failoverDepth++
	defer func() { w.failoverDepth-- }()
	hasQueuedBytes := w.usesLargeIO() && failed.Start > w.current.synced
	if w.failovers > members.MaxFailovers || hasQueuedBytes || !w.current.extent.Set.CanFailOver(cause) {
		return cause
	}
	w.client.Metrics.Failovers.Inc()
	members.AwaitFailoverDelay(w.ctx, w.failovers)
	filling := w.filling
	w.filling = nil
	defer w.releaseChunk(filling)
	if err := w.leaveSegment(failed.Start); err != nil {
		if w.err != nil {
			return w.err
		}
		return fmt.Errorf("%w; %v", cause, err)
	}
	if err := failed.CopyData(w); err != nil || filling == nil {
		return err
	}
	return filling.CopyData(w)
}

// leaveSegment ends the current segment at its synced length, the last point at which it had full
// parity, and copies the bytes from there to writtenLength into a new extent. No chunk may be filling or in flight.
func (w *Writer) leaveSegment(writtenLength int64) error {
	w.failoverDepth++
	defer func() { w.failoverDepth-- }()
	segment := w.current
	w.current = nil
	w.sizeHint -= segment.synced
	defer w.closeEmptySegment(segment)
	if segment.flags&protocol.WriteQueued != 0 && writtenLength > segment.synced {
		awaitQueuedWrites(w.ctx, segment.extent)
	}
	unsynced := record.Range{Extent: segment.extent.ID, Offset: segment.synced, Length: writtenLength - segment.synced}
	reader := w.writes.reads.NewReader(w.ctx, w.setID, record.Location{unsynced})
	_, err := reader.WriteTo(w)
	if err = errors.Join(err, reader.Close()); err != nil {
		return fmt.Errorf("copy the unsynced bytes of %v: %w", segment.extent, err)
	}
	return nil
}
