package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// retryPageLength keeps the merge of a page to about two milliseconds.
	retryPageLength    = 512
	retryPurgeInterval = time.Hour
	// lateWriteReadTimeout ends a read that shows whether a write is late. It is a little longer than an election.
	lateWriteReadTimeout = 3 * time.Second
)

// checkAttemptAtSources continues a write unless one of sources, which the slot has at epoch, stores a later attempt of its call.
func (q *keyRequest) checkAttemptAtSources(sources []clustermap.Source, epoch clustermap.Epoch) {
	query := catalog.RetryQuery{Slots: clustermap.SlotRange{First: q.Header.Slot, Last: q.Header.Slot}, FirstCall: q.Attempt.Call, Limit: 1}
	for _, source := range sources {
		query.SealEpoch = source.SealEpoch
		retries, err := q.set.server.config.Client.ReadRetries(q.set.ctx, source.Set, query)
		if err != nil {
			err = wrapSourceError(fmt.Errorf("read the stored retries of set %d: %w", source.Set, err))
		} else if len(retries) > 0 {
			err = q.Attempt.CheckAgainst(retries[0].Attempt)
		}
		if err != nil {
			q.finish(nil, err)
			return
		}
	}
	q.endStage(stageReadSource)
	q.Attempt.CheckedEpoch = epoch
	q.startOperation()
}

// writeWithStoredChange proposes a write again, with the time of the last change that it could undo.
func (q *keyRequest) writeWithStoredChange() {
	now := q.set.server.config.Now()
	q.storedChange = sdkattempt.StoredChange{ReadTime: now, Time: now}
	changeTime, isKnown, err := q.readChangeTime()
	if err != nil { // That is no evidence of a later write, and the gateway sends this one again.
		q.finish(nil, fmt.Errorf("%w: read the key's last change: %v", catalog.ErrUnavailable, err))
		return
	}
	if isKnown {
		q.storedChange.Time = changeTime
	}
	q.proposeWrite()
}

func (q *keyRequest) readChangeTime() (changeTime time.Time, isKnown bool, _ error) {
	request := catalog.GetRequest{Target: catalog.Target{Bucket: q.Header.Bucket, Key: q.Header.Key}, AllowsPlaceholder: true}
	switch q.Op {
	case catalog.OpPutPart: // CompleteMultipartUpload compares each part's ETag
		return time.Time{}, true, nil
	case catalog.OpUpdateVersion:
		request.Version = catalog.ReadSelector(codec.NewReader(q.Header.Payload))
	}
	ctx, cancel := context.WithTimeout(q.set.ctx, lateWriteReadTimeout)
	defer cancel()
	version, err := q.set.server.config.Client.ReadVersion(ctx, &request)
	if errors.Is(err, catalog.ErrUnavailable) || errors.Is(err, catalog.ErrOverloaded) || errors.Is(err, context.DeadlineExceeded) {
		return time.Time{}, false, err
	} else if err != nil {
		return time.Time{}, errors.Is(err, catalog.ErrNoSuchKey) || errors.Is(err, catalog.ErrNoSuchVersion), nil
	}
	// A change of the tags, the retention or the legal hold stores no time.
	return time.Unix(0, version.ModTime), q.Op != catalog.OpUpdateVersion || version.Revision.IsZero(), nil
}

type retryCopyName struct {
	source clustermap.Source
	slots  clustermap.SlotRange
}

// copyRetries copies the stored retries of each slot's sources, until ctx ends. The replica must be the leader.
func (s *Set) copyRetries(ctx context.Context) {
	var nextQueries sync.Map // the catalog.RetryQuery at which a failed copy continues, by retryCopyName
	for ctx.Err() == nil {
		stateChanged, pendingSlots := s.StateChanged(), map[clustermap.Source][]clustermap.SlotRange{}
		for _, state := range s.GetSlotStates() {
			for _, pending := range state.RetrySources {
				if state.Status == catalog.SlotOwned {
					pendingSlots[pending.Source] = append(pendingSlots[pending.Source], state.Slots)
				}
			}
		}
		var copies sync.WaitGroup
		for source, ranges := range pendingSlots {
			copies.Go(func() {
				if err := s.copyRetriesFrom(ctx, source, ranges, &nextQueries); err != nil && wait.Sleep(ctx, maintenanceInterval) == nil {
					s.logger.Warn("cannot copy the stored retries of a source", "source", source.Set, "error", err)
				}
			})
		}
		if copies.Wait(); len(pendingSlots) == 0 {
			select {
			case <-stateChanged:
			case <-ctx.Done():
			}
		}
	}
}

func (s *Set) copyRetriesFrom(ctx context.Context, source clustermap.Source, ranges []clustermap.SlotRange, nextQueries *sync.Map) (err error) {
	for _, slots := range ranges {
		query := catalog.RetryQuery{Slots: slots, SealEpoch: source.SealEpoch, Limit: retryPageLength}
		name := retryCopyName{source, slots}
		if next, hasFailed := nextQueries.Load(name); hasFailed {
			query = next.(catalog.RetryQuery)
		}
		for page := (catalog.MergeRetriesCommand{Slots: slots, Source: source}); !page.IsLast; {
			if page.Retries, err = s.server.config.Client.ReadRetries(ctx, source.Set, query); err != nil {
				return err
			}
			if page.IsLast = len(page.Retries) < query.Limit; !page.IsLast {
				last := page.Retries[len(page.Retries)-1] // the next page begins with it again
				query.Slots.First, query.FirstCall = last.Slot, last.Call
			}
			command := replica.BackgroundCommand{Data: page.Encode(), Cost: len(page.Retries)}
			if _, err := s.proposeBackground(ctx, admission.ClassMove, catalog.OpMergeRetries, command); err != nil {
				return err
			}
			nextQueries.Store(name, query)
		}
		nextQueries.Delete(name)
	}
	return nil
}

// purgeRetriesPeriodically runs until ctx ends. The replica must be the leader.
func (s *Set) purgeRetriesPeriodically(ctx context.Context) {
	for delay := time.Minute; wait.Sleep(ctx, delay) == nil; delay = retryPurgeInterval {
		if err := s.purgeRetries(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot purge the stored retries", "error", err)
		}
	}
}

func (s *Set) purgeRetries(ctx context.Context) error {
	command := catalog.PurgeRetriesCommand{Time: s.server.config.Now().Unix()}
	if s.store.GetFormatVersion() >= clustermap.FormatVersion6 {
		command.Time = s.writes.getConfirmedTime().Unix()
	}
	hasMore, err := s.store.HasRetries()
	for ; hasMore && err == nil; err = wait.Sleep(ctx, purgeInterval) {
		if command.Cursor, err = proposeJSON[[]byte](ctx, s, catalog.OpPurgeRetries, command); err != nil {
			return err
		}
		hasMore = len(command.Cursor) > 0
	}
	return err
}
