package catalogserver

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/sdkattempt"
)

func (q *keyRequest) appendBody() {
	hint := extent.RecordHint{Bucket: q.Header.Bucket, Key: q.Header.Key}
	q.set.server.config.Packer.AppendAsync(q.set.ID(), extent.Body{Slot: q.Header.Slot, Hint: hint, Data: q.data},
		q.handleAppended)
}

func (q *keyRequest) handleAppended(location record.Location, err error) {
	q.endStage(stageAppendBody)
	switch {
	case errors.Is(err, extent.ErrStagingFull):
		q.finish(nil, fmt.Errorf("%w: %v", catalog.ErrOverloaded, err))
	case errors.Is(err, extent.ErrNoSpace):
		q.finish(nil, q.set.softenRefusal(fmt.Errorf("%w: set %d", catalog.ErrFull, q.set.ID())))
	case err != nil:
		q.finish(nil, fmt.Errorf("%w: append the body: %v", catalog.ErrUnavailable, err))
	default:
		q.Location = location
		q.startOperation()
	}
}

func (q *keyRequest) writeWithSources(missing *statemachine.SourceQuery) {
	if _, err := q.collectSourceRecords(missing); err != nil {
		q.finish(nil, err)
		return
	}
	q.proposeWrite()
}

func (q *keyRequest) proposeWrite() {
	if err := cmp.Or(q.set.checkWriteQuorum(), q.set.checkOverrideLogged(), q.set.checkColdStartLogged(), q.checkSpace()); err != nil {
		q.handleApplied(nil, err)
		return
	}
	now := q.set.server.config.Now().UnixNano()
	var buffer [512]byte // stays on the stack, because submitWrite copies the entry
	if err := q.set.writes.submitWrite(q, q.set.store.EncodeKeyWrite(buffer[:0], &q.KeyOperation, now), q.handleApplied); err != nil {
		q.handleApplied(nil, err)
	}
}

// requestConfirmation answers the request with ticket. The write's result is the reply to the confirmation.
func (q *keyRequest) requestConfirmation(ticket uint64) {
	q.set.server.queuedWrites.Inc()
	q.respond(append(codec.AppendUint64(nil, ticket), byte(catalog.ReplyTicket)), nil)
	q.respond = func([]byte, error) {}
	q.startTime, q.stageStartTime = time.Time{}, time.Time{} // the wait says nothing about the leader's load
}

func (s *Set) handleConfirmation(r *codec.Reader, respond func([]byte, error)) {
	defer s.requests.Leave()
	ticket := r.Uint64()
	if err := r.Finish(); err != nil {
		respond(nil, err)
	} else if !s.writes.confirmWrite(ticket, respond) {
		// The write was dropped, or the network has delivered its confirmation twice.
		respond(nil, fmt.Errorf("%w: no write waits for the confirmation of ticket %016x", replica.ErrOutcomeUnknown, ticket))
	}
}

func (q *keyRequest) handleApplied(result any, err error) {
	q.endStage(stageCommit)
	switch outcome, err := statemachine.NewKeyOutcome(statemachine.UnpackResult(result, err)); {
	case outcome.Missing != nil:
		go q.writeWithSources(outcome.Missing)
	case errors.Is(err, sdkattempt.ErrNeedsStoredChange):
		go q.writeWithStoredChange()
	case len(q.data) > 0 && errors.Is(err, catalog.ErrInvalidLocation):
		q.set.server.config.Packer.Abandon(q.set.ID(), q.Location)
		q.finish(nil, fmt.Errorf("%w: %v", catalog.ErrUnavailable, err))
	default:
		q.finish(outcome.Reply, err)
	}
}
