package catalogserver

import (
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// maxSourceRounds bounds the source reads of one attempt. The client then retries.
	maxSourceRounds = 256
	// A search that needs more than maxRoundsWithoutDeletedRange source reads is passing many deleted versions.
	maxRoundsWithoutDeletedRange = 2
)

// collectSourceRecords reads missing, if it is not nil, and then whatever dry runs ask for.
// It returns the body that the last dry run has attached.
func (q *keyRequest) collectSourceRecords(missing *statemachine.SourceQuery) (catalog.Body, error) {
	for {
		if missing != nil {
			if err := q.readSources(missing); err != nil {
				return catalog.Body{}, err
			}
		}
		// After a barrier, a search may remember deleted versions as a deleted range, which keeps them out of the proposal too.
		hadPassedDeletedRange := q.HasPassedDeletedRange()
		isCurrent := (hadPassedDeletedRange || q.sourceRounds > maxRoundsWithoutDeletedRange) && q.set.group.ReadBarrier(q.set.ctx) == nil
		dryRun, err := q.evaluate(isCurrent)
		q.endStage(stageDryRun)
		// What a failed store has prefetched must not reach the log. The final evaluation decides other errors.
		if errors.Is(err, catalog.ErrNoReplica) {
			return catalog.Body{}, err
		}
		missing = dryRun.Missing
		if missing == nil && q.HasPassedDeletedRange() == hadPassedDeletedRange {
			return dryRun.AttachedBody, nil
		}
	}
}

func (q *keyRequest) readSources(missing *statemachine.SourceQuery) error {
	q.sourceRounds++
	if q.sourceRounds > maxSourceRounds {
		return fmt.Errorf("%w: key %q needs more than %d source reads", catalog.ErrUnavailable, q.Header.Key,
			maxSourceRounds)
	}
	server := q.set.server
	server.sourceReads.Inc()
	defer q.endStage(stageReadSource)
	readSource := func(source clustermap.SetID, query []byte) ([]byte, error) {
		return server.config.Client.ReadSource(q.set.ctx, source, query)
	}
	if err := q.set.store.FetchSourceRecords(&q.KeyOperation, missing, readSource); err != nil {
		return wrapSourceError(err)
	}
	return nil
}

// wrapSourceError returns an ErrUnavailable that keeps no identity of err except that of a catalog.SourceError.
func wrapSourceError(err error) error {
	if sourceErr, isNamed := errors.AsType[*catalog.SourceError](err); isNamed {
		return sourceErr
	}
	return fmt.Errorf("%w: %v", catalog.ErrUnavailable, err)
}
