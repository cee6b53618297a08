package replication

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/outbox"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// sender implements outbox.Sender for one kind of record, whose target is a bucket's name.
type sender struct {
	*Service
	limits outbox.Limits
}

// ListSenders returns the senders of the records of replication.
func (s *Service) ListSenders() map[record.Kind]outbox.Sender {
	return map[record.Kind]outbox.Sender{record.KindChange: sender{s, changeLimits}, record.KindResync: sender{s, resyncLimits}}
}

// GetLimits implements outbox.Sender.
func (s sender) GetLimits(string) outbox.Limits { return s.limits }

// IsDropped implements outbox.Sender. A record is dropped once its bucket has left the record's link, by a promotion or the deletion of its configuration.
// An undone delete goes to a quarantine instead.
func (s sender) IsDropped(stored *catalog.OutboxRecord) bool {
	current := s.config.Agent.GetSettings()
	change, err := catalog.DecodeChange(stored.Payload)
	if current.Revision < change.SettingsRevision {
		return false
	}
	replication := current.GetBucketSummary(stored.Key.Bucket()).Replication
	return replication == nil || err == nil && replication.Link != change.Link && !isUndoneDelete(change, replication.Role, replication.Link)
}

// keyWorkerID names a key within one term of one set's leader.
type keyWorkerID struct {
	term   context.Context
	bucket clustermap.BucketID
	key    string
}

// keyWorker sends one key's changes, one exchange at a time. Those that arrive meanwhile share the next,
// so a key that changes a thousand times a second needs no more round trips than any other.
type keyWorker struct {
	waiting        []keyChange // guarded by Service.mutex
	isLongTransfer atomic.Bool // it streams a body, waits for one, or sends several pages
}

// keyChange is one record of a batch.
type keyChange struct {
	catalog.Change
	sequence   record.Sequence
	commitTime int64 // Unix nanoseconds
	index      int
	results    chan<- changeResult
}

type changeResult struct {
	index int
	err   error
}

// Send implements outbox.Sender. Some keys of most batches need several round trips, and the next batch does not wait for those.
func (s sender) Send(ctx context.Context, batch *outbox.Batch) (err error) {
	results := make(chan changeResult, len(batch.Records))
	workers, remainingCounts := s.submitChanges(ctx, batch.Records, results), map[*keyWorker]int{}
	for index, w := range workers {
		if w == nil {
			batch.Postpone(index)
		} else {
			remainingCounts[w]++
		}
	}
	ticker := time.NewTicker(slowCheckInterval)
	defer ticker.Stop()
	for stragglerCount, isDetached := len(batch.Records)/stragglerRatio, false; len(remainingCounts) > 0; {
		if !isDetached && len(remainingCounts) <= stragglerCount {
			isDetached = batch.FreeSlot()
		}
		select {
		case result := <-results:
			if w := workers[result.index]; remainingCounts[w] > 1 {
				remainingCounts[w]--
			} else {
				delete(remainingCounts, w)
			}
			switch {
			case result.err == nil:
				batch.Acknowledge(result.index)
			case errors.As(result.err, new(sharedError)):
				err = result.err
			case err == nil:
				err = outbox.RecordError{Err: result.err}
			}
		case <-ticker.C:
			stragglerCount = len(batch.Records)/stragglerRatio + countLongTransfers(remainingCounts)
		}
	}
	return err
}

func countLongTransfers(workers map[*keyWorker]int) (count int) {
	for w := range workers {
		if w.isLongTransfer.Load() {
			count++
		}
	}
	return count
}

// submitChanges returns the worker to which it has given each of records, or nil if that has enough for its next exchange.
func (s *Service) submitChanges(ctx context.Context, records []catalog.OutboxRecord, results chan<- changeResult) []*keyWorker {
	workers := make([]*keyWorker, len(records))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range records {
		stored := &records[index]
		change, err := catalog.DecodeChange(stored.Payload)
		if err != nil { // Every copy of the record was corrupt. Its link is unknown, and any version may have changed.
			change = catalog.Change{Type: catalog.ChangeResync}
		}
		id := keyWorkerID{ctx, stored.Key.Bucket(), stored.Key.OutboxObjectKey()}
		w := s.keyWorkers[id]
		if w == nil {
			w = &keyWorker{}
			s.keyWorkers[id] = w
			go s.runKeyWorker(id, string(stored.Key.OutboxTarget()), w)
		}
		if len(w.waiting) < maxWaitingChanges {
			workers[index], w.waiting = w, append(w.waiting, keyChange{change, stored.Key.Sequence(), stored.CommitTime, index, results})
		}
	}
	return workers
}

func (s *Service) runKeyWorker(id keyWorkerID, bucketName string, w *keyWorker) {
	wait.GrowStack()
	for {
		s.mutex.Lock()
		changes := w.waiting
		if w.waiting = nil; len(changes) == 0 {
			delete(s.keyWorkers, id)
			s.mutex.Unlock()
			return
		}
		s.mutex.Unlock()
		w.isLongTransfer.Store(false)
		errs := s.sendChanges(id, bucketName, w, changes)
		for index, change := range changes {
			if errs[index] != nil {
				errs[index] = fmt.Errorf("key %q: %w", id.key, errs[index])
			}
			change.results <- changeResult{change.index, errs[index]}
		}
	}
}
