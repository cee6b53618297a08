package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/keylist"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

// keyReader reads the keys of a bucket and of its source, for a pass or a comparison.
type keyReader struct {
	service      *Service
	objects      *objects.Service
	bucketID     clustermap.BucketID // zero if the bucket does not exist yet
	source       *source.Client
	options      *clustermap.ImportOptions
	keySlots     *semaphore.Weighted
	requestSlots *semaphore.Weighted
	// awaitsChecks makes checkBody wait until each set has compared its drives with its catalog.
	awaitsChecks bool
}

func (s *Service) newKeyReader(bucketID clustermap.BucketID, client *source.Client, options *clustermap.ImportOptions) *keyReader {
	return &keyReader{
		objects: s.config.Objects, bucketID: bucketID, source: client, service: s, options: options,
		keySlots: semaphore.NewWeighted(maxConcurrentKeys), requestSlots: semaphore.NewWeighted(maxExtraRequests),
	}
}

// keyJob is what is known about one key.
type keyJob struct {
	source.History
	unlistedIDs []string          // that the operator has named, newest first
	scanned     []keylist.Version // that a manifest has, newest first
	isStored    bool              // the bucket may have versions of the key
}

// jobPage has a job for each key from the start of a range through end
// that the source, the bucket or the operator's list has.
type jobPage struct {
	jobs   []*keyJob
	end    clustermap.KeyBound
	listed source.KeyPage
}

// listRemaining returns the part of keys that follows the page, if there is one.
func (p *jobPage) listRemaining(keys source.Range) []source.Range {
	if p.end == keys.Through {
		return nil
	}
	keys.After, keys.Cursor = p.end, new(p.listed.Next)
	if count := len(p.listed.Histories); count > 0 && p.listed.Histories[count-1].Key > string(p.end) {
		keys.Cursor = new(p.listed.Start)
	}
	return []source.Range{keys}
}

func (r *keyReader) listJobs(ctx context.Context, keys source.Range) (jobPage, error) {
	listed, err := r.source.ListKeys(ctx, keys)
	if err != nil {
		return jobPage{}, err
	}
	if !listed.IsLast {
		keys.Through = clustermap.KeyBound(listed.Histories[len(listed.Histories)-1].Key)
	}
	storedKeys, err := r.listStoredKeys(ctx, keys.KeyRange)
	if err != nil {
		return jobPage{}, err
	}
	if len(storedKeys) >= maxStoredKeys {
		keys.Through = clustermap.KeyBound(storedKeys[len(storedKeys)-1])
	}
	named, err := r.service.readNamedKeys(ctx, r.options, keys.KeyRange)
	if err != nil {
		return jobPage{}, err
	}
	if len(named) == maxNamedKeys {
		keys.Through = clustermap.KeyBound(named[len(named)-1].Key)
	}
	return jobPage{r.joinKeys(keys.KeyRange, listed.Histories, storedKeys, named), keys.Through, listed}, nil
}

// runLimited calls run for each job concurrently, each with one unit of slots, until one fails.
func runLimited[Job any](ctx context.Context, slots *semaphore.Weighted, jobs []Job, run func(context.Context, Job) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, job := range jobs {
		if slots.Acquire(groupCtx, 1) != nil {
			break
		}
		group.Go(func() error {
			defer slots.Release(1)
			return run(groupCtx, job)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err()) // after a cancellation, some jobs were never started
}

// readHistory returns the key's versions in the bucket, newest first.
func (r *keyReader) readHistory(ctx context.Context, job *keyJob) (history []*storedVersion, err error) {
	if !job.isStored {
		return nil, nil
	}
	target := catalog.Target{Bucket: r.bucketID, Key: job.Key}
	for after := (record.Sequence{}); ; after = history[len(history)-1].sequence {
		page, isLast, err := r.objects.ListHistoryPage(ctx, target, after, catalogPageVersions)
		if err != nil {
			return nil, err
		}
		for index := range page {
			version := newStoredVersion(&page[index].Record)
			if version.bodyErr, err = r.checkBody(ctx, &page[index]); err != nil {
				return nil, err
			}
			history = append(history, version)
		}
		if isLast {
			return history, nil
		}
	}
}

// listStoredKeys returns the keys that the bucket has in a range, or at least the first maxStoredKeys.
func (r *keyReader) listStoredKeys(ctx context.Context, keys clustermap.KeyRange) (stored []string, err error) {
	request := catalog.ListRequest{
		Mode: catalog.ListVersions, Bucket: r.bucketID, AfterKey: string(keys.After),
		MaxEntries: 1, // in a first pass, the next stored key belongs to another range
	}
	for r.bucketID != 0 && len(stored) < maxStoredKeys {
		page, err := r.objects.List(ctx, &request)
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
func (r *keyReader) joinKeys(
	keys clustermap.KeyRange, histories []source.History, storedKeys []string, named []keylist.Entry,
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
	for _, entry := range named {
		updateJob(entry.Key, func(job *keyJob) {
			if r.options.GetDriveScan() != nil {
				job.scanned = entry.Versions
				return
			}
			for _, version := range entry.Versions {
				job.unlistedIDs = append(job.unlistedIDs, version.ID)
			}
		})
	}
	return slices.SortedFunc(maps.Values(jobs), func(a, b *keyJob) int { return strings.Compare(a.Key, b.Key) })
}

// requestConcurrently calls request for each index below count, and returns the errors. The source's connections
// are granted in order of arrival, so a long history gets its share only by asking for many at once.
func (r *keyReader) requestConcurrently(count int, request func(index int) error) []error {
	errs := make([]error, count)
	var requests sync.WaitGroup
	for index := range count {
		if index == count-1 || !r.requestSlots.TryAcquire(1) {
			errs[index] = request(index)
			continue
		}
		requests.Go(func() {
			defer r.requestSlots.Release(1)
			errs[index] = request(index)
		})
	}
	requests.Wait()
	return errs
}
