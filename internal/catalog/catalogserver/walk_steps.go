package catalogserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/replica"
)

// RecordFailures adds spans to the failure list. The replica must be the leader.
func (s *Set) RecordFailures(ctx context.Context, run clustermap.RunID, spans []catalog.FailedSpan) error {
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpRecordFailures,
		catalog.RecordFailuresCommand{Run: run, Spans: spans})
	return err
}

func serveImport(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	fence := catalog.ReadFence(r)
	command := replica.BackgroundCommand{Data: payload, Cost: r.Count()}
	if err := s.proposeImport(ctx, fence, payload, catalog.OpImportRecords, command); err != nil {
		return nil, err
	}
	return s.store.RunQuery(catalog.OpReadReceipts, payload)
}

// serveCompressedImport takes a replica.Distribution and the compressed records, and returns abbreviated receipts.
func serveCompressedImport(ctx context.Context, s *Set, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	distribution, payload := replica.ReadDistribution(r), r.Rest()
	decompressed, err := catalog.DecompressWalkRequest(payload)
	if err := cmp.Or(r.Err(), err); err != nil {
		return nil, fmt.Errorf("%w: %w", catalog.ErrInvalidRequest, err)
	}
	defer decompressed.Release()
	fence, entries := decompressed.Fence, decompressed.Entries
	command := replica.BackgroundCommand{Data: payload, Cost: len(entries), Distribution: distribution}
	if err := s.proposeImport(ctx, fence, decompressed.Encoded, catalog.OpImportCompressedRecords, command); err != nil {
		return nil, err
	}
	receipts := catalog.ReceiptAbbreviator{Format: s.store.GetFormatVersion()}
	sequence, err := s.store.VisitImported(fence, entries, receipts.AddReceipt)
	return catalog.AppendReceiptSequence(receipts.Finish(), sequence), err
}

// proposeImport takes as request the result of catalog.EncodeWalkRequest from which command was made.
func (s *Set) proposeImport(
	ctx context.Context, fence catalog.Fence, request []byte, op catalog.Opcode, command replica.BackgroundCommand,
) error {
	if err := s.store.CheckImportFence(fence); err != nil {
		return err
	}
	if err := s.checkImportSpace(request); err != nil {
		return err
	}
	_, err := s.proposeBackground(ctx, admission.ClassMove, op, command)
	return err
}

// newRemoveHandler logs the request itself only where an unread removal is impossible or outdated.
func newRemoveHandler(op catalog.Opcode) handlerFunc {
	return func(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
		planned, err := s.store.PlanUnreadRemoval(op, payload)
		if err != nil {
			return nil, err
		}
		if planned.Data != nil {
			if _, err := s.proposeBackground(ctx, admission.ClassMove, catalog.OpRemoveUnread, planned); !errors.Is(err, catalog.ErrScanOutdated) {
				return nil, err
			}
		}
		return s.proposeBackground(ctx, admission.ClassMove, op,
			replica.BackgroundCommand{Data: payload, Cost: s.store.EstimateRemoveCost(op, payload)})
	}
}

// ReleaseSlots ends this set's role as a source of the fence's slots, if a scan finds
// them empty at the fence's seal epoch: the owner drops it from their source list,
// and then it forgets them. A sealed slot gains no record, so the scan needs no
// barrier. The replica must be the leader.
func (s *Set) ReleaseSlots(ctx context.Context, fence catalog.Fence) error {
	if err := s.store.CheckSlotsEmpty(fence); err != nil {
		return err
	}
	// A restore must not bring records back into a set that nobody lists.
	if err := s.WaitUntilArchived(ctx); err != nil {
		return err
	}
	if err := s.server.config.Client.DropSource(ctx, fence); err != nil {
		return err
	}
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpRelease, fence)
	return err
}

// SetMovePriority sets the replica.BackgroundCommand.Priority of imports and removals.
func (s *Set) SetMovePriority(priority float64) { s.movePriority.Store(&priority) }

// WalkObserver describes the walk that a leader runs. Its methods must not wait for other nodes.
type WalkObserver interface {
	GetActivity() clustermap.WalkActivity
	// ListWaitingSpans returns the records that have waited for longer than clustermap.ProgressDeadline.
	ListWaitingSpans() []catalog.FailedSpan
}

// SetWalkObserver adds a walk to the set's summary and failure list, until remove is called.
func (s *Set) SetWalkObserver(observer WalkObserver) (remove func()) {
	s.walkObserver.Store(&observer)
	return func() { s.walkObserver.CompareAndSwap(&observer, nil) }
}

// GetWalkReport returns the locally applied account of the current or last run. It is zero if the replica has failed.
func (s *Set) GetWalkReport() clustermap.WalkReport {
	report, _ := s.describeWalk()
	return report
}

func (s *Set) describeWalk() (report clustermap.WalkReport, activity clustermap.WalkActivity) {
	report, err := s.store.ReadWalkReport()
	if err != nil {
		return clustermap.WalkReport{}, clustermap.WalkActivity{StallReason: err.Error()}
	}
	if observer := s.walkObserver.Load(); observer != nil {
		activity = (*observer).GetActivity()
	}
	return report, activity
}

func serveListWalkFailures(_ context.Context, s *Set, query catalog.ListFailuresQuery) (catalog.FailurePage, error) {
	var waiting []catalog.FailedSpan
	if observer := s.walkObserver.Load(); observer != nil {
		waiting = (*observer).ListWaitingSpans()
	}
	return s.store.ListWalkFailures(query, waiting)
}

// BeginWalk clears the failure list before a walk of all sealed slots. The walk
// needs no cursor: what earlier leaders have moved is no longer stored. The replica
// must be the leader.
func (s *Set) BeginWalk(ctx context.Context, run clustermap.RunID) error {
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpBeginWalk, run)
	return err
}

// FinishWalk ends the set's part of a run. failedSlotCount is the number of slots
// that the walk could not release; if more are sealed by now, it returns ErrFenced.
// The replica must be the leader.
func (s *Set) FinishWalk(ctx context.Context, run clustermap.RunID, failedSlotCount int) error {
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpFinishWalk,
		catalog.FinishWalkCommand{Run: run, FailedSlotCount: failedSlotCount})
	return err
}
