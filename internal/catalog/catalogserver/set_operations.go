package catalogserver

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/reserve"
)

// A handlerFunc serves an operation on a set's leader and may block.
type handlerFunc func(ctx context.Context, s *Set, payload []byte) ([]byte, error)

// getHandler returns the handler of an operation that needs more than the state machine, or nil.
func getHandler(op catalog.Opcode) (handlerFunc, statemachine.OperationKind) {
	switch op {
	case catalog.OpResolveRequest:
		return serveResolveRequest, statemachine.KindLeaderQuery
	case catalog.OpGetSummary:
		return newJSONHandler(serveGetSummary), statemachine.KindQuery
	case catalog.OpCatchUpSettings:
		return newJSONHandler(serveCatchUpSettings), statemachine.KindLeaderQuery
	case catalog.OpRenewExtents:
		return newJSONHandler(serveRenewExtents), statemachine.KindQuery
	case catalog.OpPinExtents:
		return newJSONHandler(servePinExtents), statemachine.KindLeaderQuery
	case catalog.OpListWalkFailures:
		return newJSONHandler(serveListWalkFailures), statemachine.KindQuery
	case catalog.OpCountSupersededBytes:
		return newJSONHandler(serveCountSupersededBytes), statemachine.KindQuery
	case catalog.OpListBacklogs:
		return newJSONHandler(serveListBacklogs), statemachine.KindQuery
	case catalog.OpListDamagedExtents:
		return newJSONHandler(serveListDamagedExtents), statemachine.KindLeaderQuery
	case catalog.OpOpenExtent:
		return serveOpenExtent, statemachine.KindLeaderQuery
	case catalog.OpSealInGeneration:
		return newJSONHandler(serveSealInGeneration), statemachine.KindLeaderQuery
	case catalog.OpWaitUntilArchived:
		return newJSONHandler(serveWaitUntilArchived), statemachine.KindQuery
	case catalog.OpWaitUntilDeletesArchived:
		return newJSONHandler(serveWaitUntilDeletesArchived), statemachine.KindQuery
	case catalog.OpExpediteArchive:
		return newJSONHandler(serveExpediteArchive), statemachine.KindLeaderQuery
	case catalog.OpHasLostEntries:
		return newJSONHandler(serveHasLostEntries), statemachine.KindQuery
	case catalog.OpImport:
		return serveImport, statemachine.KindLeaderQuery
	case catalog.OpImportCompressed:
		return serveCompressedImport, statemachine.KindLeaderQuery
	case catalog.OpRemove, catalog.OpRemoveWithSequence:
		return newRemoveHandler(op), statemachine.KindLeaderQuery
	}
	return nil, statemachine.GetOperationKind(op)
}

// newJSONHandler adapts an infrequent operation whose payload and result are JSON.
func newJSONHandler[Request, Reply any](serve func(context.Context, *Set, Request) (Reply, error)) handlerFunc {
	return func(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
		return catalog.ServeJSON(payload, func(request Request) (Reply, error) { return serve(ctx, s, request) })
	}
}

func (s *Set) serveAsLeader(ctx context.Context, from clustermap.NodeID, op catalog.Opcode, payload []byte) ([]byte, error) {
	if op == catalog.OpList && s.group.IsLeader() && s.isAcquiringAnySlot() {
		s.waitForHandoff(ctx, s.isAcquiringAnySlot)
	}
	handler, kind := getHandler(op)
	switch {
	case !s.group.IsLeader():
		return nil, replica.ErrNotLeader
	case op == catalog.OpList:
		return s.serveList(ctx, from, payload)
	case kind == statemachine.KindCommand:
		return s.propose(ctx, op, payload)
	case kind == statemachine.KindQuery:
		if err := s.group.ReadBarrier(ctx); err != nil {
			return nil, err
		}
	}
	if handler == nil {
		return s.store.RunQuery(op, payload)
	}
	return handler(ctx, s, payload)
}

// DropExtents drops those of ids that are closed and unreferenced. It returns those
// that no longer exist. The replica must be the leader.
func (s *Set) DropExtents(ctx context.Context, ids []record.ExtentID) ([]record.ExtentID, error) {
	return proposeJSON[[]record.ExtentID](ctx, s, catalog.OpDropExtents, ids)
}

// Relocate applies relocations in one log entry and reports which took effect. It
// never inserts a record. The replica must be the leader.
func (s *Set) Relocate(ctx context.Context, relocations []catalog.Relocation) ([]bool, error) {
	var payload []byte
	for _, relocation := range relocations {
		if err := relocation.Key.Validate(); err != nil {
			return nil, err
		}
		if oldSize, newSize := relocation.Old.Size(), relocation.New.Size(); oldSize != newSize {
			return nil, fmt.Errorf("%w: relocation changes the body size from %d to %d bytes",
				catalog.ErrInvalidRequest, oldSize, newSize)
		}
		payload = record.AppendLocation(record.AppendLocation(codec.AppendBytes(payload, relocation.Key),
			relocation.Old), relocation.New)
	}
	reply, err := s.proposeBackground(ctx, admission.ClassCompaction, catalog.OpRelocate,
		replica.BackgroundCommand{Data: payload, Cost: catalog.SeekCost * len(relocations)})
	if err != nil {
		return nil, err
	}
	applied := make([]bool, len(reply))
	for i := range reply {
		applied[i] = reply[i] != 0
	}
	return applied, nil
}

// serveResolveRequest replies with whether the request was applied and, if so, its reply.
func serveResolveRequest(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
	if _, err := s.propose(ctx, catalog.OpCancelRequest, payload); err != nil {
		return nil, err
	}
	return s.store.ResolveRequest(catalog.ReadRequestID(codec.NewReader(payload)))
}

// nonceFilter recognizes a write that the network has just delivered twice.
type nonceFilter [4096]atomic.Uint64

func (f *nonceFilter) checkDuplicate(id catalog.RequestID) bool {
	return f[id.Nonce%uint64(len(f))].Swap(id.Nonce) == id.Nonce
}

func serveGetSummary(_ context.Context, s *Set, _ struct{}) (clustermap.SetSummary, error) {
	return s.GetSummary(), nil
}

// GetSummary summarizes the locally applied state.
func (s *Set) GetSummary() clustermap.SetSummary {
	status := s.group.GetStatus()               // first, so that no index of an earlier generation goes with it
	isOverridePending := s.override.isPending() // before the state, because it ends only after its entry is applied
	summary := s.store.SummarizeState()
	if isOverridePending && s.server.config.View.GetMap().GetFormatVersion() >= clustermap.FormatVersion6 {
		summary.UnheldLoss = &clustermap.CatalogLoss{}
	}
	if status.Role == replica.RoleLeader {
		summary.Generation, summary.IntactParent = status.Generation, s.group.GetIntactParent(status.Generation)
	}
	summary.Leader, summary.IsStagingBlocked = s.group.GetLeader(), s.isStagingBlocked.Load()
	summary.Archive = s.summarizeArchive()
	summary.Load = s.load.summarizeWindows(time.Now())
	summary.Walk, summary.WalkActivity = s.describeWalk()
	space := s.group.GetVoterSpace()
	if space == (reserve.Space{}) { // A new leader has not heard from its voters yet, and stores the same records.
		space.AvailableBytes = s.GetLocalSpace().AvailableBytes
	}
	summary.CatalogFull, summary.CatalogAvailableBytes = space.Level >= reserve.LevelFull, space.AvailableBytes
	if s.server.config.View.GetMap().GetFormatVersion() >= clustermap.FormatVersion6 {
		summary.CatalogBytes = s.liveBytes.Load()
	}
	return summary
}

// SetStagingFull says whether too few journals take new bodies right now, which shortens the extents' leases.
func (s *Set) SetStagingFull(isFull bool) { s.isStagingFull.Store(isFull) }

// SetStagingBlocked sets IsStagingBlocked of the summary.
func (s *Set) SetStagingBlocked(isBlocked bool) { s.isStagingBlocked.Store(isBlocked) }
