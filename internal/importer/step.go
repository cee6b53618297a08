package importer

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// stepRequest asks a node to reconcile the first keys of a range or, if SplitCount is set,
// only to divide the range into at most that many.
type stepRequest struct {
	passID
	Keys       clustermap.KeyRange
	SplitCount int `json:",omitempty"`
}

// outcome is the account of some keys.
type outcome struct {
	Counts   clustermap.ImportCounts
	Failures []clustermap.ImportFailure
}

type stepReply struct {
	outcome
	Remaining []clustermap.KeyRange // the part of the request's keys that the outcome does not cover
}

// keyJob is what a step knows about one key.
type keyJob struct {
	source.History
	unlistedIDs []string // that the operator has named, newest first
	isStored    bool     // the bucket may have versions of the key
}

func (s *Service) handleStep(
	ctx context.Context, _ clustermap.NodeID, request stepRequest,
) (reply stepReply, err error) {
	w, err := s.acquireWorker(ctx, request.passID)
	if err != nil {
		return reply, err
	}
	defer s.releaseWorker(w)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if request.SplitCount > 0 {
		reply.Remaining, err = splitRange(ctx, w.source, request.Keys, request.SplitCount)
		return reply, err
	}
	jobs, end, err := w.planStep(ctx, request.Keys)
	if err != nil {
		return reply, err
	}
	if end != request.Keys.Through {
		reply.Remaining = []clustermap.KeyRange{{After: end, Through: request.Keys.Through}}
	}
	reply.outcome, err = w.reconcileKeys(ctx, jobs)
	return reply, err
}

// planStep returns a job for each key from the start of keys through end that the source,
// the bucket or the operator's list has.
func (w *worker) planStep(
	ctx context.Context, keys clustermap.KeyRange,
) (jobs []*keyJob, end clustermap.KeyBound, err error) {
	histories, isLast, err := w.source.ListKeys(ctx, string(keys.After), string(keys.Through))
	if err != nil {
		return nil, "", err
	}
	if !isLast {
		keys.Through = clustermap.KeyBound(histories[len(histories)-1].Key)
	}
	storedKeys, err := w.listStoredKeys(ctx, keys)
	if err != nil {
		return nil, "", err
	}
	if len(storedKeys) >= maxStoredKeys {
		keys.Through = clustermap.KeyBound(storedKeys[len(storedKeys)-1])
	}
	jobs = joinKeys(keys, histories, storedKeys, w.bucket.Import.Unlisted)
	var newBytes int64
	for index, job := range jobs {
		if !job.isStored {
			newBytes += job.CountBytes()
		}
		if newBytes >= maxStepBytes {
			return jobs[:index+1], clustermap.KeyBound(job.Key), nil
		}
	}
	return jobs, keys.Through, nil
}

// listStoredKeys returns the keys that the bucket has in a range, or at least the first maxStoredKeys.
func (w *worker) listStoredKeys(ctx context.Context, keys clustermap.KeyRange) (stored []string, err error) {
	request := catalog.ListRequest{
		Mode: catalog.ListVersions, Bucket: w.id.Bucket, AfterKey: string(keys.After),
		MaxEntries: 1, // in a first pass, the next stored key belongs to another range
	}
	for len(stored) < maxStoredKeys {
		page, err := w.service.config.Objects.List(ctx, &request)
		if err != nil {
			return nil, err
		}
		for index := range page.Entries {
			key := page.Entries[index].Key
			if !keys.Contains(key) {
				return stored, nil
			}
			if key != request.AfterKey {
				stored, request.AfterKey = append(stored, strings.Clone(key)), key
			}
		}
		if !page.IsTruncated {
			break
		}
		request.MaxEntries = catalogPageVersions
	}
	return stored, nil
}

// joinKeys returns one job for each key of the range that any list has, in key order.
func joinKeys(
	keys clustermap.KeyRange, histories []source.History, storedKeys []string, unlisted []clustermap.UnlistedVersion,
) []*keyJob {
	jobs := make(map[string]*keyJob, len(histories))
	updateJob := func(key string, update func(*keyJob)) {
		if !keys.Contains(key) {
			return
		}
		if jobs[key] == nil {
			jobs[key] = &keyJob{History: source.History{Key: key}}
		}
		update(jobs[key])
	}
	for _, history := range histories {
		updateJob(history.Key, func(job *keyJob) { job.History = history })
	}
	for _, key := range storedKeys {
		updateJob(key, func(job *keyJob) { job.isStored = true })
	}
	for _, named := range unlisted {
		updateJob(named.Key, func(job *keyJob) { job.unlistedIDs = append(job.unlistedIDs, named.VersionID) })
	}
	return slices.SortedFunc(maps.Values(jobs), func(a, b *keyJob) int { return strings.Compare(a.Key, b.Key) })
}

func (w *worker) reconcileKeys(ctx context.Context, jobs []*keyJob) (total outcome, err error) {
	group, groupCtx := errgroup.WithContext(ctx)
	var mutex sync.Mutex
	failureBytes := 0
	for _, job := range jobs {
		if w.keySlots.Acquire(groupCtx, 1) != nil {
			break
		}
		group.Go(func() error {
			defer w.keySlots.Release(1)
			result, err := w.reconcileKey(groupCtx, job)
			mutex.Lock()
			defer mutex.Unlock()
			total.Counts.Add(result.Counts)
			for _, failure := range result.Failures {
				if failureBytes += measureFailure(failure); failureBytes <= maxFailureBytes {
					total.Failures = append(total.Failures, failure)
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return total, err
	}
	return total, ctx.Err() // after a cancellation, some keys were never started
}
