package catalogserver

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/sdkattempt"
)

const (
	// A node admits key operations while their requests, plus an allowance for the
	// state of each, take at most maxAdmittedBytes.
	maxAdmittedBytes     = 128 << 20
	requestOverheadBytes = 1 << 10
	// A reply from longReplyBytes on, such as the record of a version with hundreds of parts, waits for up to
	// replySpaceTimeout while the gateway's earlier ones wait for the network. The gateway repeats a read after 4 s.
	longReplyBytes    = 16 << 10
	replySpaceTimeout = 3 * time.Second
	// startTimeout bounds the wait for CPU time. Each gateway may keep 32 calls waiting, which 800 gateways make 5 s of work.
	startTimeout = 2 * time.Second
)

// keyRequest is a key operation in progress on the owner's leader. Its steps run one
// after another as callbacks, so it needs a goroutine only for a handoff, a dry run or a body.
//
//	write:  append the body -> [dry run <-> read sources] -> [queue, until confirmed] -> propose
//	read:   read barrier, beside [dry run <-> read sources] -> evaluate -> read the body
//
// A dry run discovers which source records the operation needs, and prefetches the
// owner's. If the final evaluation needs more, the request returns to reading sources.
type keyRequest struct {
	set  *Set
	from clustermap.NodeID // the gateway, or its relay
	statemachine.KeyOperation
	kind        statemachine.OperationKind
	oldestEpoch clustermap.Epoch
	data        []byte // the body that this leader appends to an extent
	respond     func([]byte, error)

	requestVersion byte
	write          sdkattempt.Write        // zero before format version 6
	storedChange   sdkattempt.StoredChange // zero unless the leader's history is too short for write

	admittedBytes  int64
	sourceRounds   int
	startTime      time.Time // zero unless the request is sampled
	stageStartTime time.Time // zero unless the request is sampled
}

func (s *Server) handleKeyOperation(from clustermap.NodeID, request []byte, respond func([]byte, error)) {
	r, version := codec.NewReader(request), byte(catalog.RequestVersionWithRevision)
	if len(request) > 0 && (request[0] == catalog.RequestVersionWithConfirmation || request[0] == catalog.RequestVersionWithWrite) {
		version = request[0]
	}
	set, op, err := s.enterSet(r, version)
	if err != nil {
		respond(nil, err)
		return
	}
	if op == catalog.OpConfirmWrite {
		set.handleConfirmation(r, respond)
		return
	}
	s.config.Transport.GetLink().RecordClient()
	q := &keyRequest{set: set, from: from, kind: statemachine.GetOperationKind(op), respond: respond, requestVersion: version}
	q.Op, q.Header, q.oldestEpoch = op, catalog.ReadKeyHeader(r), clustermap.Epoch(r.Uvarint())
	if now := time.Now().Unix(); q.Header.AccessKey != "" && s.signedRequestTime.Load() != now {
		s.signedRequestTime.Store(now)
	}
	if version >= catalog.RequestVersionWithConfirmation {
		q.Attempt.Attempt, q.Origin = sdkattempt.ReadAttempt(r), catalog.ReadOrigin(r)
	}
	if version >= catalog.RequestVersionWithWrite {
		q.write = sdkattempt.ReadWrite(r, s.config.Now())
	}
	q.Location, q.data = record.ReadLocation(r), r.Rest()
	if q.Header.ID.Nonce%stageSampleDivisor == 0 {
		q.stageStartTime = time.Now()
		q.startTime = q.stageStartTime
	}
	if 2*len(q.data) < cap(request) { // the Packer would keep the whole request in memory
		q.data = bytes.Clone(q.data)
	}
	if err = r.Err(); err == nil {
		err = q.admitRequest(len(request))
	}
	switch {
	case err != nil:
		q.finish(nil, err)
	// Requests that wait for a stalled handoff must leave memory for those of other slots.
	case q.isSlotBeingAcquired() && s.admittedBytes.Load() < maxAdmittedBytes/2:
		go func() {
			set.waitForHandoff(set.ctx, q.isSlotBeingAcquired)
			q.stageStartTime = time.Time{} // the wait has its own queue
			q.startRequest()
		}()
	case q.mustWaitForCompaction() && s.admittedBytes.Load() < maxAdmittedBytes/2:
		go func() {
			set.waitForCompaction()
			q.stageStartTime = time.Time{} // the wait is not that of a stage
			q.startRequest()
		}()
	case !s.config.StartWindow.TryStart(admission.StartKeyOperation):
		q.enqueueRequest()
	default:
		q.startRequest()
	}
}

// enqueueRequest waits for the StartWindow. It never refuses the commit of a stored body, which would discard finished work.
func (q *keyRequest) enqueueRequest() {
	enqueueTime := time.Now()
	q.set.server.config.StartWindow.Enqueue(admission.StartKeyOperation, func() {
		if time.Since(enqueueTime) < startTimeout || len(q.Location) > 0 {
			q.startRequest()
			return
		}
		q.set.server.refusedRequests.Inc()
		q.finish(nil, fmt.Errorf("%w: the leader of set %d has a queue of more than %v", catalog.ErrOverloaded, q.set.ID(), startTimeout))
	})
}

func (q *keyRequest) startRequest() {
	switch err := q.checkSetState(); {
	case err != nil:
		q.finish(nil, err)
	case len(q.data) > 0:
		q.appendBody()
	default:
		q.startOperation()
	}
}

// admitRequest reserves the memory of a valid request.
func (q *keyRequest) admitRequest(requestBytes int) error {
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
	return cmp.Or(q.set.checkVotersMatch(), q.set.checkFormatRaised())
}

// checkSetState refuses a request that is certain or very likely to fail.
func (q *keyRequest) checkSetState() error {
	if err := cmp.Or(q.set.checkSlotCurrent(q.Header.Slot), q.set.checkOverrideLogged()); err != nil {
		return err
	}
	if err := q.set.store.CheckAdmission(&q.KeyOperation); err != nil || q.kind == statemachine.KindKeyRead {
		return err
	}
	if err := q.checkSpace(); err != nil {
		return err
	}
	if err := q.set.checkSlotKept(q.Header.Slot); err != nil {
		return err
	}
	return q.set.store.CheckBacklogs(&q.KeyOperation, q.set.getAvailableBytes)
}

func (q *keyRequest) reserveBytes(count int64) bool {
	q.admittedBytes += count
	return q.set.server.admittedBytes.Add(count) <= maxAdmittedBytes
}

// startOperation begins the steps that end in a read barrier or a proposal.
func (q *keyRequest) startOperation() {
	if sources, epoch := q.set.store.ListUncheckedSources(&q.KeyOperation); len(sources) > 0 {
		go q.checkAttemptAtSources(sources, epoch)
		return
	}
	needsDryRun, isRead := q.set.store.NeedsDryRun(&q.KeyOperation, q.oldestEpoch), q.kind == statemachine.KindKeyRead
	switch {
	case isRead && needsDryRun:
		go q.readWithSources(nil)
	case isRead:
		q.set.group.ReadBarrierAsync(q.handleBarrier)
	case needsDryRun:
		go q.writeWithSources(nil)
	default:
		q.proposeWrite()
	}
}

func (q *keyRequest) evaluate(isCurrent bool) (statemachine.KeyOutcome, error) {
	return q.set.store.Evaluate(&q.KeyOperation, q.set.server.config.Now().UnixNano(), isCurrent)
}

// finish sends the reply, followed by the set's position for the client's next request ID.
func (q *keyRequest) finish(reply []byte, err error) {
	if q.kind == statemachine.KindKeyRead && errors.Is(err, record.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", catalog.ErrCorruptCopy, err)
	}
	if err != nil {
		q.respond(nil, err)
	} else {
		reply = codec.AppendUint64(reply, q.set.store.GetSettingsRevision())
		reply = codec.AppendUint64(reply, q.set.store.GetPosition())
		if q.requestVersion >= catalog.RequestVersionWithConfirmation {
			reply = append(reply, byte(catalog.ReplyResult))
		}
		q.respond(reply, nil)
	}
	if !q.startTime.IsZero() && !errors.Is(err, catalog.ErrOverloaded) {
		q.set.load.recordSample(time.Now(), time.Since(q.startTime))
	}
	q.set.server.admittedBytes.Add(-q.admittedBytes)
	q.set.requests.Leave()
}
