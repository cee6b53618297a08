package catalogserver

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/reserve"
)

const (
	// A node admits key operations while their requests, plus an allowance for the
	// state of each, take at most maxAdmittedBytes.
	maxAdmittedBytes     = 128 << 20
	requestOverheadBytes = 1 << 10
	// maxSourceRounds bounds the source reads of one attempt. The client then retries.
	maxSourceRounds = 256
)

// keyRequest is a key operation in progress on the owner's leader. Its steps run one
// after another as callbacks, so it needs a goroutine only to read sources or a body.
//
//	write: append the body -> [dry run <-> read sources] -> propose
//	read:  read barrier, beside [dry run <-> read sources] -> evaluate -> read the body
//
// A dry run discovers which source records the operation needs, and prefetches the
// owner's. If the final evaluation needs more, the request returns to reading sources.
type keyRequest struct {
	set *Set
	statemachine.KeyOperation
	kind        statemachine.OperationKind
	oldestEpoch clustermap.Epoch
	data        []byte // the body that this leader appends to an extent
	respond     func([]byte, error)

	admittedBytes  int64
	sourceRounds   int
	stageStartTime time.Time // zero unless the request is sampled

	// isOverlapped means that an early barrier has started and that it covers all source reads so far.
	isOverlapped      bool
	hasOneBranchEnded atomic.Bool // the early barrier, or the source reads
	earlyBarrierErr   error
}

func (s *Server) handleKeyOperation(_ clustermap.NodeID, request []byte, respond func([]byte, error)) {
	r := codec.NewReader(request)
	set, op, err := s.enterSet(r)
	if err != nil {
		respond(nil, err)
		return
	}
	q := &keyRequest{set: set, kind: statemachine.GetOperationKind(op), respond: respond}
	q.Op, q.Header, q.oldestEpoch = op, catalog.ReadKeyHeader(r), clustermap.Epoch(r.Uvarint())
	q.Location, q.data = record.ReadLocation(r), r.Rest()
	if q.Header.ID.Nonce%stageSampleDivisor == 0 {
		q.stageStartTime = time.Now()
	}
	if err = r.Err(); err == nil {
		err = q.admit(len(request))
	}
	switch {
	case err != nil:
		q.finish(nil, err)
	case len(q.data) > 0:
		if 2*len(q.data) < cap(request) { // the Packer would keep the whole request in memory
			q.data = bytes.Clone(q.data)
		}
		hint := extent.RecordHint{Bucket: q.Header.Bucket, Key: q.Header.Key}
		s.config.Packer.AppendAsync(set.ID(), extent.Body{Slot: q.Header.Slot, Hint: hint, Data: q.data},
			q.handleAppended)
	default:
		q.start()
	}
}

// admit refuses a request that is certain or very likely to fail.
func (q *keyRequest) admit(requestBytes int) error {
	config := &q.set.server.config
	switch {
	case q.kind != statemachine.KindKeyRead && q.kind != statemachine.KindKeyWrite:
		return catalog.NewOpcodeError(q.Op)
	case q.kind == statemachine.KindKeyWrite && q.set.nonces.checkDuplicate(q.Header.ID):
		return fmt.Errorf("%w: the request arrived twice", replica.ErrOutcomeUnknown)
	case !q.set.group.IsLeader():
		return replica.ErrNotLeader
	case !q.reserveBytes(int64(requestBytes) + requestOverheadBytes):
		q.set.server.refusedRequests.Inc()
		return catalog.ErrOverloaded
	}
	if err := q.set.store.CheckAdmission(&q.KeyOperation); err != nil || q.kind == statemachine.KindKeyRead {
		return err
	}
	if q.set.group.GetVoterSpace().Level >= reserve.LevelFull {
		if err := q.set.checkSpace(q.set.store.GetRefusalLevel(&q.KeyOperation)); err != nil {
			return err
		}
	}
	if config.IsSlotUndecided != nil && config.IsSlotUndecided(q.set.ID(), q.Header.Slot) {
		return fmt.Errorf("%w: the map change that moves slot %d is undecided", catalog.ErrUnavailable, q.Header.Slot)
	}
	return nil
}

func (q *keyRequest) reserveBytes(count int64) bool {
	q.admittedBytes += count
	return q.set.server.admittedBytes.Add(count) <= maxAdmittedBytes
}

func (q *keyRequest) handleAppended(location record.Location, err error) {
	q.endStage(stageAppendBody)
	switch {
	case errors.Is(err, extent.ErrStagingFull):
		q.finish(nil, fmt.Errorf("%w: %v", catalog.ErrOverloaded, err))
	case errors.Is(err, extent.ErrNoSpace):
		q.finish(nil, fmt.Errorf("%w: set %d", catalog.ErrFull, q.set.ID()))
	case err != nil:
		q.finish(nil, fmt.Errorf("%w: append the body: %v", catalog.ErrUnavailable, err))
	default:
		q.Location = location
		q.start()
	}
}

func (q *keyRequest) start() {
	if !q.set.store.NeedsDryRun(&q.KeyOperation, q.oldestEpoch) {
		q.decide()
		return
	}
	if q.kind == statemachine.KindKeyRead {
		q.startEarlyBarrier()
	}
	go q.collectSourceRecords(nil)
}

// collectSourceRecords reads missing, if it is not nil, and then whatever dry runs ask for.
func (q *keyRequest) collectSourceRecords(missing *statemachine.MissingSourceError) {
	for {
		if missing != nil {
			if err := q.readSources(missing); err != nil {
				q.finish(nil, err)
				return
			}
		}
		// A search that takes several rounds is passing deleted versions. After a barrier,
		// it may remember them as a gap, which keeps them out of the proposal too.
		hadPassedGap := q.HasPassedGap()
		isCurrent := (hadPassedGap || q.sourceRounds > 2) && q.set.group.ReadBarrier(q.set.ctx) == nil
		_, _, err := q.evaluate(isCurrent)
		q.endStage(stageDryRun)
		if errors.Is(err, catalog.ErrNoReplica) { // what a failed store has prefetched must not reach the log
			q.finish(nil, err)
			return
		}
		var needsMore bool
		missing, needsMore = errors.AsType[*statemachine.MissingSourceError](err)
		if !needsMore && q.HasPassedGap() == hadPassedGap {
			q.decide()
			return
		}
	}
}

func (q *keyRequest) evaluate(isCurrent bool) (reply []byte, attachedBody catalog.Body, err error) {
	return q.set.store.Evaluate(&q.KeyOperation, q.set.server.config.Now().UnixNano(), isCurrent)
}

// decide starts the step that linearizes the operation: a read barrier or a proposal.
func (q *keyRequest) decide() {
	if q.isOverlapped {
		q.joinEarlyBarrier()
		return
	}
	if q.kind == statemachine.KindKeyRead {
		q.set.group.ReadBarrierAsync(q.handleBarrier)
		return
	}
	if err := q.set.checkWriteQuorum(); err != nil {
		q.handleApplied(nil, err)
		return
	}
	now := q.set.server.config.Now().UnixNano()
	var buffer [512]byte // stays on the stack, because ProposeAsync copies the command
	q.set.group.ProposeAsync(q.set.store.EncodeKeyWrite(buffer[:0], &q.KeyOperation, now), q.handleApplied)
}

func (q *keyRequest) handleApplied(result any, err error) {
	q.endStage(stageCommit)
	reply, err := statemachine.UnpackResult(result, err)
	if len(q.data) > 0 && errors.Is(err, catalog.ErrInvalidLocation) {
		q.set.server.config.Packer.Abandon(q.set.ID(), q.Location)
		err = fmt.Errorf("%w: %v", catalog.ErrUnavailable, err)
	}
	q.finishOrCollect(reply, err)
}

func (q *keyRequest) handleBarrier(err error) {
	if err != nil {
		q.finish(nil, err)
		return
	}
	q.endStage(stageBarrier)
	reply, body, err := q.evaluate(true)
	q.endStage(stageEvaluate)
	if err != nil || len(body.Location) == 0 || !q.reserveBytes(body.Location.Size()) {
		q.finishOrCollect(reply, err)
		return
	}
	q.set.queueBodyRead(body.Set, bodyRead{q, reply, body.Location})
}

func (q *keyRequest) finishOrCollect(reply []byte, err error) {
	if missing, needsMore := errors.AsType[*statemachine.MissingSourceError](err); needsMore {
		go q.collectSourceRecords(missing)
	} else {
		q.finish(reply, err)
	}
}

// finish sends the reply, followed by the set's position for the client's next request ID.
func (q *keyRequest) finish(reply []byte, err error) {
	if q.kind == statemachine.KindKeyRead && errors.Is(err, record.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", catalog.ErrCorruptCopy, err)
	}
	if err != nil {
		q.respond(nil, err)
	} else {
		q.respond(codec.AppendUint64(reply, q.set.store.GetPosition()), nil)
	}
	q.set.server.admittedBytes.Add(-q.admittedBytes)
	q.set.requests.Leave()
}
