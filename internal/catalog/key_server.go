package catalog

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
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
//	read:  [dry run <-> read sources] -> read barrier -> evaluate -> read the body
//
// A dry run discovers which source records the operation needs, and prefetches the
// owner's. If the final evaluation needs more, the request returns to reading sources.
type keyRequest struct {
	set         *Set
	op          opcode
	header      keyHeader
	oldestEpoch clustermap.Epoch
	body        Body
	respond     func([]byte, error)

	admittedBytes int64
	evidence      evidence
	sourceRounds  int
	hasPassedGap  bool // an evaluation stepped over many deleted versions
}

func (s *Server) handleKeyOperation(_ clustermap.NodeID, request []byte, respond func([]byte, error)) {
	r := codec.NewReader(request)
	set, op, err := s.enterSet(r)
	if err != nil {
		respond(nil, err)
		return
	}
	q := &keyRequest{set: set, op: op, header: readKeyHeader(r), oldestEpoch: clustermap.Epoch(r.Uvarint()), respond: respond}
	q.body = Body{Location: record.ReadLocation(r), Data: r.Rest()}
	if err = r.Err(); err == nil {
		err = q.admit(len(request))
	}
	switch {
	case err != nil:
		q.finish(nil, err)
	case len(q.body.Data) > 0:
		if 2*len(q.body.Data) < cap(request) { // the Packer would keep the whole request in memory
			q.body.Data = bytes.Clone(q.body.Data)
		}
		s.config.Packer.AppendAsync(set.ID(), q.header.slot, q.body.Data, q.handleAppended)
	default:
		q.start()
	}
}

// admit refuses a request that is certain or very likely to fail.
func (q *keyRequest) admit(requestBytes int) error {
	config, operation := &q.set.server.config, getOperation(q.op)
	switch {
	case operation.keyRead == nil && operation.keyWrite == nil:
		return newOpcodeError(q.op)
	case operation.keyWrite != nil && q.set.nonces.checkDuplicate(q.header.id):
		return fmt.Errorf("%w: the request arrived twice", replica.ErrOutcomeUnknown)
	case !q.set.group.IsLeader():
		return replica.ErrNotLeader
	case !q.reserveBytes(int64(requestBytes) + requestOverheadBytes):
		q.set.server.refusedRequests.Inc()
		return ErrOverloaded
	}
	if _, _, err := q.set.store.state.Load().authorize(&q.header, operation); err != nil || operation.keyRead != nil {
		return err
	}
	switch {
	case !q.header.id.isValidAt(q.set.store.position.Load(), maxRequestAge):
		return errRequestExpired
	case config.IsSlotUndecided != nil && config.IsSlotUndecided(q.set.ID(), q.header.slot):
		return fmt.Errorf("%w: the map change that moves slot %d is undecided", ErrUnavailable, q.header.slot)
	}
	return nil
}

func (q *keyRequest) reserveBytes(count int64) bool {
	q.admittedBytes += count
	return q.set.server.admittedBytes.Add(count) <= maxAdmittedBytes
}

func (q *keyRequest) handleAppended(location record.Location, err error) {
	switch {
	case errors.Is(err, extent.ErrNoSpace):
		q.finish(nil, fmt.Errorf("%w: set %d", ErrFull, q.set.ID()))
	case err != nil:
		q.finish(nil, fmt.Errorf("%w: append the body: %v", ErrUnavailable, err))
	default:
		q.body.Location = location
		q.start()
	}
}

func (q *keyRequest) start() {
	if q.needsDryRun() {
		go q.collectEvidence(nil)
	} else {
		q.decide()
	}
}

func (q *keyRequest) needsDryRun() bool {
	state := q.set.store.state.Load()
	slot := state.Slots.getState(q.header.slot)
	switch {
	case q.oldestEpoch == readsNoVersion:
		return state.settings.Buckets[q.header.Bucket].Versioning != clustermap.VersioningEnabled
	case getOperation(q.op).keyWrite != nil:
		return true
	}
	return len(slot.Sources) > 0 && q.oldestEpoch < slot.Epoch
}

// collectEvidence reads missing, if it is not nil, and then whatever dry runs ask for.
func (q *keyRequest) collectEvidence(missing *missingEvidence) {
	for {
		if missing != nil {
			if err := q.readSources(missing); err != nil {
				q.finish(nil, err)
				return
			}
		}
		// A search that takes several rounds is passing deleted versions. After a barrier,
		// it may remember them as a gap, which keeps them out of the proposal too.
		hadPassedGap := q.hasPassedGap
		isCurrent := (hadPassedGap || q.sourceRounds > 2) && q.set.group.ReadBarrier(q.set.ctx) == nil
		_, _, err := q.evaluate(isCurrent)
		if errors.Is(err, errNoReplica) { // what a failed store has prefetched must not reach the log
			q.finish(nil, err)
			return
		}
		var needsMore bool
		if missing, needsMore = errors.AsType[*missingEvidence](err); !needsMore && q.hasPassedGap == hadPassedGap {
			q.decide()
			return
		}
	}
}

func (q *keyRequest) readSources(missing *missingEvidence) error {
	server, slot := q.set.server, q.set.store.state.Load().Slots.getState(q.header.slot)
	if q.sourceRounds++; q.sourceRounds > maxSourceRounds {
		return fmt.Errorf("%w: key %q needs more than %d source reads", ErrUnavailable, q.header.Key, maxSourceRounds)
	}
	if slot.Status != SlotOwned || len(slot.Sources) == 0 {
		return nil // the next evaluation sees the new state
	}
	server.sourceReads.Inc()
	if err := server.config.Client.fetchEvidence(q.set.ctx, &q.evidence, q.header.slot, slot, missing); err != nil {
		return fmt.Errorf("%w: %v", ErrUnavailable, err)
	}
	return nil
}

// evaluate runs the operation on the locally applied state and discards its writes.
// isCurrent says that a read barrier has passed since the last source read.
func (q *keyRequest) evaluate(isCurrent bool) (reply []byte, attachedBody Body, err error) {
	store, operation := q.set.store, getOperation(q.op)
	run := operation.keyRead
	if run == nil {
		run = operation.keyWrite
	}
	k := &keyContext{Target: q.header.Target, slot: q.header.slot, now: q.set.server.config.Now().UnixNano(), location: q.body.Location}
	// Neither the gaps nor the position may be newer than the view.
	k.gaps = store.readerGaps.get(k.getVersionPrefix())
	position := store.position.Load()
	q.evidence.gaps, q.evidence.prefetch = k.gaps, prefetch{position: position}
	err = store.readView(func(view *reader) (err error) {
		if operation.keyWrite != nil {
			view.prefetch = &q.evidence.prefetch
		}
		if err = k.bind(view, &q.header, operation, position+1, &q.evidence); err == nil {
			reply, err = run(k, q.header.payload)
		}
		return err
	})
	if slot := k.slotState; slot != nil && !q.evidence.isValidFor(slot) {
		// Gaps reach Apply only as part of valid evidence, even if no source was read.
		q.evidence = evidence{epoch: slot.Epoch, sourceCount: len(slot.Sources), gaps: q.evidence.gaps, prefetch: q.evidence.prefetch}
	}
	q.hasPassedGap = q.hasPassedGap || k.hasNewGap
	if k.hasNewGap && isCurrent {
		store.readerGaps.put(k.getVersionPrefix(), k.gaps)
		q.evidence.gaps = k.gaps
	}
	return reply, k.attachedBody, err
}

// decide starts the step that linearizes the operation: a read barrier or a proposal.
func (q *keyRequest) decide() {
	if getOperation(q.op).keyRead != nil {
		q.set.group.ReadBarrierAsync(q.handleBarrier)
		return
	}
	now := q.set.server.config.Now().UnixNano()
	var buffer [512]byte // stays on the stack, because ProposeAsync copies the command
	q.set.group.ProposeAsync(appendKeyWrite(buffer[:0], q.op, now, &q.header, q.body.Location, &q.evidence), q.handleApplied)
}

func (q *keyRequest) handleApplied(result any, err error) {
	reply, err := unpackResult(result, err)
	if len(q.body.Data) > 0 && errors.Is(err, ErrInvalidLocation) {
		q.set.server.config.Packer.Abandon(q.set.ID(), q.body.Location)
		err = fmt.Errorf("%w: %v", ErrUnavailable, err)
	}
	q.finishOrCollect(reply, err)
}

func (q *keyRequest) handleBarrier(err error) {
	if err != nil {
		q.finish(nil, err)
		return
	}
	reply, body, err := q.evaluate(true)
	if err != nil || len(body.Location) == 0 || !q.reserveBytes(body.Location.Size()) {
		q.finishOrCollect(reply, err)
		return
	}
	q.set.queueBodyRead(body.Set, bodyRead{q, reply, body.Location})
}

func (q *keyRequest) finishOrCollect(reply []byte, err error) {
	if missing, needsMore := errors.AsType[*missingEvidence](err); needsMore {
		go q.collectEvidence(missing)
	} else {
		q.finish(reply, err)
	}
}

// finish sends the reply, followed by the set's position for the client's next request ID.
func (q *keyRequest) finish(reply []byte, err error) {
	if err != nil {
		q.respond(nil, err)
	} else {
		q.respond(codec.AppendUint64(reply, q.set.store.position.Load()), nil)
	}
	q.set.server.admittedBytes.Add(-q.admittedBytes)
	q.set.requests.leave()
}
