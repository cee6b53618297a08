package catalogserver

import (
	"fmt"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// A read must not miss a record that moves meanwhile. The plain rule is to read the sources first and
// pass a barrier afterwards: a record is removed from a source only after the owner has committed it.
// That costs two rounds in turn, so a read starts its barrier at once instead, and proves the same thing:
//
//   - Each reply of a source has its position. Once a barrier that began after the reply has passed, that
//     position is safe: this replica has applied the imports behind every removal up to it.
//   - A query carries the safe position, and the source says whether it has removed anything in the queried
//     range since. If it has not, the reply is covered, and the early barrier is enough.
//   - Otherwise the read passes a second barrier. That happens only where the walk is working right now.
//
// models/sourceread checks this.

// sourcePositions is what a replica knows of one source's log. Any value that safe has had stays valid.
type sourcePositions struct{ reported, safe atomic.Uint64 }

func (s *Set) getSourcePositions(source clustermap.SetID) *sourcePositions {
	known, found := s.sourcePositions.Load(source)
	if !found {
		known, _ = s.sourcePositions.LoadOrStore(source, &sourcePositions{})
	}
	return known.(*sourcePositions)
}

// startEarlyBarrier starts the barrier of a read that is about to read sources.
func (q *keyRequest) startEarlyBarrier() {
	sources := q.set.store.GetSlotState(q.Header.Slot).Sources
	captured := make([]uint64, len(sources))
	for index, source := range sources {
		captured[index] = q.set.getSourcePositions(source.Set).reported.Load()
	}
	q.isOverlapped = true
	q.set.group.ReadBarrierAsync(func(err error) {
		if err == nil {
			for index, source := range sources {
				q.set.getSourcePositions(source.Set).safe.Store(captured[index])
			}
		}
		q.earlyBarrierErr = err
		if q.hasOneBranchEnded.Swap(true) {
			q.handleBarrier(err)
		}
	})
}

// joinEarlyBarrier continues a read whose source replies are all covered, now or when its barrier passes.
func (q *keyRequest) joinEarlyBarrier() {
	q.isOverlapped = false
	if set := q.set; q.hasOneBranchEnded.Swap(true) {
		q.handleBarrier(q.earlyBarrierErr)
		set.startBodyReads()
	}
}

func (q *keyRequest) readSources(missing *statemachine.MissingSourceError) error {
	server, slot := q.set.server, q.set.store.GetSlotState(q.Header.Slot)
	q.sourceRounds++
	if q.sourceRounds > maxSourceRounds {
		return fmt.Errorf("%w: key %q needs more than %d source reads", catalog.ErrUnavailable, q.Header.Key,
			maxSourceRounds)
	}
	if slot.Status != catalog.SlotOwned || len(slot.Sources) == 0 {
		return nil // the next evaluation sees the new state
	}
	server.sourceReads.Inc()
	defer q.endStage(stageReadSource)
	readSource := func(source clustermap.SetID, query []byte) ([]byte, error) {
		known := q.set.getSourcePositions(source)
		reply, err := server.config.Client.ReadSource(q.set.ctx, source, codec.AppendUvarint(query, known.safe.Load()))
		if err == nil {
			known.reported.Store(reply.Position)
		}
		q.isOverlapped = q.isOverlapped && reply.IsCovered
		return reply.Page, err
	}
	if err := q.FetchSourceRecords(slot, missing, readSource); err != nil {
		return fmt.Errorf("%w: %v", catalog.ErrUnavailable, err)
	}
	return nil
}
