package catalogserver

import (
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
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
		q.finish(nil, fmt.Errorf("%w: set %d", catalog.ErrFull, q.set.ID()))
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
	switch outcome, err := statemachine.NewKeyOutcome(statemachine.UnpackResult(result, err)); {
	case outcome.Missing != nil:
		go q.writeWithSources(outcome.Missing)
	case len(q.data) > 0 && errors.Is(err, catalog.ErrInvalidLocation):
		q.set.server.config.Packer.Abandon(q.set.ID(), q.Location)
		q.finish(nil, fmt.Errorf("%w: %v", catalog.ErrUnavailable, err))
	default:
		q.finish(outcome.Reply, err)
	}
}
