package migration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// A batch is imported and removed in chunks, each one log entry. Client writes wait
// behind an entry while it is applied, so a chunk takes about a millisecond.
const (
	maxChunkRecords  = 1024
	maxChunkBytes    = 256 << 10
	chunkConcurrency = 4
)

// worker takes one batch through the five steps.
type worker struct {
	turnClient
	batchHeader
	entries []catalog.WalkEntry
	// failures holds, for each entry, why it must stay on the source, or nil.
	failures []error
	// The verified copy of the body of entry i is at bodyOffsets[i] of copied.
	copied      record.Location
	bodyOffsets []int64
}

func (s *Service) handleMoveBatch(ctx context.Context, from clustermap.NodeID, request []byte) ([]byte, error) {
	if err := s.batchSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.batchSlots.Release(1)
	r := codec.NewReader(request)
	r.ExpectVersion("migration batch", formatVersion)
	w := &worker{turnClient: turnClient{Service: s, leader: from, pass: r.Uint64()}}
	var err error
	if w.batchHeader, w.entries, err = decodeBatch(r); err != nil {
		return nil, err
	}
	w.failures, w.bodyOffsets = make([]error, len(w.entries)), make([]int64, len(w.entries))
	if err := w.moveEntries(ctx); err != nil {
		return nil, err
	}
	return json.Marshal(w.listFailedSpans())
}

func (w *worker) moveEntries(ctx context.Context) error {
	if err := w.chooseStepSize(ctx); err != nil {
		return err
	}
	for i := range w.entries {
		if !w.entries[i].Value.IsIntact() {
			w.failures[i] = fmt.Errorf("source %w", record.ErrCorrupt)
		}
	}
	segments := w.cutSegments()
	// The extents stay open, and so cannot be dropped, until the imports reference them.
	defer closeSegments(segments)
	if err := w.copySegments(ctx, segments); err != nil {
		return err
	}
	w.checkSegments(segments)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(chunkConcurrency)
	for next := 0; next < len(w.entries); {
		start, work := next, throttle.Work{}
		for ; next < len(w.entries) && next-start < min(maxChunkRecords, w.stepRecords) && work.Bytes < maxChunkBytes; next++ {
			work.Records++
			work.Bytes += int64(len(w.entries[next].Key) + len(w.entries[next].Value.Bytes()))
		}
		end := next
		group.Go(func() error {
			if err := w.awaitTurn(ctx, work, catalogCostShare); err != nil {
				return err
			}
			return w.moveChunk(ctx, start, end)
		})
	}
	return group.Wait()
}

// moveChunk imports, verifies and removes the entries in [start, end).
func (w *worker) moveChunk(ctx context.Context, start, end int) error {
	stepStart := time.Now()
	imported, err := w.config.Catalog.Import(ctx, w.fence, w.relocateEntries(start, end))
	if err != nil {
		return fmt.Errorf("import records: %w", err)
	}
	w.metrics.finishStep(stepImport, stepStart, end-start)

	stepStart = time.Now()
	receipts := make([]catalog.Receipt, end-start) // an entry that was not imported keeps the zero receipt
	for i := start; i < end; i++ {
		if w.failures[i] == nil {
			receipts[i-start], imported = imported[0], imported[1:]
			w.failures[i] = receipts[i-start].CheckCovers(&w.entries[i])
		}
	}
	if err := w.acceptDeletedFailures(ctx, start, receipts); err != nil {
		return err
	}
	w.metrics.finishStep(stepVerifyRecords, stepStart, end-start)

	stepStart = time.Now()
	remove := w.config.Catalog.Remove
	if w.isScattered {
		remove = w.config.Catalog.RemoveScattered
	}
	if err := remove(ctx, w.fence, w.entries[start:end], receipts); err != nil {
		return fmt.Errorf("remove records: %w", err)
	}
	w.metrics.finishStep(stepRemove, stepStart, end-start)
	return nil
}

// relocateEntries returns the entries in [start, end) that have not failed, with the
// locations of their verified copies.
func (w *worker) relocateEntries(start, end int) []catalog.WalkEntry {
	relocated := make([]catalog.WalkEntry, 0, end-start)
	arena := make([]byte, 0, min((end-start)*(len(w.entries[start].Value.Bytes())+32), maxChunkBytes))
	var location record.Location
	for i := start; i < end; i++ {
		if w.failures[i] != nil {
			continue
		}
		entry := w.entries[i]
		if entry.Value.HasLocation() {
			location = w.copied.AppendSlice(location[:0], w.bodyOffsets[i], entry.Value.Size())
			arena, entry.Value = entry.Value.RelocateInto(arena, location)
		}
		relocated = append(relocated, entry)
	}
	return relocated
}

// acceptDeletedFailures clears the failure of each entry that a client has deleted,
// so that deleting an unreadable version lets the next run complete.
func (w *worker) acceptDeletedFailures(ctx context.Context, start int, receipts []catalog.Receipt) error {
	failures := w.failures[start : start+len(receipts)]
	if errors.Join(failures...) == nil {
		return nil
	}
	current, err := w.config.Catalog.ReadReceipts(ctx, w.fence, w.entries[start:start+len(receipts)])
	if err != nil {
		return fmt.Errorf("read receipts: %w", err)
	}
	for i := range current {
		if current[i].IsTombstone() {
			receipts[i], failures[i] = current[i], nil
		}
	}
	return nil
}

// listFailedSpans joins neighbouring entries that failed for one cause.
func (w *worker) listFailedSpans() (spans []catalog.FailedSpan) {
	for i, cause := range w.failures {
		switch key := w.entries[i].Key; {
		case cause == nil:
		case i > 0 && !w.isScattered && w.failures[i-1] != nil && w.failures[i-1].Error() == cause.Error():
			spans[len(spans)-1].Last = key
			spans[len(spans)-1].RecordCount++
		default:
			spans = append(spans, newFailedSpan(w.fence, key, key, 1, cause))
		}
	}
	return spans
}
