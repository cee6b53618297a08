package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// CompareRequest starts or continues a comparison.
type CompareRequest struct {
	StartRequest
	// IsDryRun asks what a pass with these options would do. The bucket need not exist.
	IsDryRun bool `json:"dry_run,omitempty"`
	// IsForFinish fences the bucket's pass, which must have completed. Finish accepts no other comparison.
	IsForFinish bool `json:"for_finish,omitempty"`
	// AcceptsUnlistedKeys is that of FinishOptions. A comparison for Finish does not begin if Finish would need it.
	AcceptsUnlistedKeys bool `json:"accept_unlisted_keys,omitempty"`
	// Previous is the last reply, without its differences. If it has another subject, the comparison starts anew.
	Previous Comparison `json:"previous,omitzero"`
}

// comparer compares a bucket with a source, and changes neither.
//
// It shares no position with a pass: it starts at the beginning of the bucket, with another page size, and
// follows only markers that the source issues to it. Ranges are listed in parallel, and each reads past its end.
type comparer struct {
	*keyReader
	subject         string
	skipsAttributes bool
	isPreview       bool // of a pass, which does not read the object listing

	hasCheckedResumption atomic.Bool
}

// Compare compares for a few seconds. The reply has the counts so far, and names the differences of this request.
func (s *Service) Compare(ctx context.Context, request CompareRequest) (Comparison, error) {
	findBucket := s.findBucket
	if request.IsForFinish {
		findBucket = s.fenceCompletedPass
	}
	found, err := findBucket(ctx, request.Bucket)
	if err != nil {
		return Comparison{}, err
	}
	switch bucket := found.Bucket; {
	case !request.IsDryRun && (bucket == nil || bucket.Import == nil):
		err = newNoImportError(request.Bucket)
	case !request.IsDryRun && !bucket.IsImporting() && len(request.Source.URLs) == 0:
		err = fmt.Errorf("the import of bucket %s is %s, so the source's credentials are deleted; give --url, "+
			"--access-key and --secret-key-file", bucket.Name, bucket.Import.State)
	case request.IsDryRun && bucket != nil && bucket.Import == nil:
		err = s.checkEmpty(ctx, bucket)
	case request.IsDryRun:
		err = checkNotEnded(bucket)
	}
	options, optionsErr := resolveOptions(&request.StartRequest, found.Bucket)
	if err := cmp.Or(err, optionsErr); err != nil {
		return Comparison{}, err
	}
	var findings StartFindings
	if request.Previous.Subject == "" {
		report, err := s.inspectSource(ctx, options.Source, found.Bucket, request.IsDryRun)
		if err != nil {
			return Comparison{}, err
		}
		if request.IsForFinish && !request.AcceptsUnlistedKeys && report.IsMinIO {
			if err := checkManifest(request.Bucket, &options); err != nil {
				return Comparison{}, err
			}
		}
		findings.UncopiedSettings = report.uncopied
		if err := report.checkSettings(&options, s.allowsEncryptedVersions(&options)); err != nil && request.IsDryRun {
			findings.RefusalReason = err.Error()
		}
	}
	c, err := s.newComparer(found.Bucket, &options, request.IsDryRun)
	if err != nil {
		return Comparison{}, err
	}
	defer c.source.Close()
	comparison, err := c.continueComparison(ctx, request.Previous)
	comparison.StartFindings = findings
	return comparison, err
}

// newComparer takes a nil bucket for an empty one. The caller closes the comparer's source.
func (s *Service) newComparer(
	bucket *clustermap.Bucket, options *clustermap.ImportOptions, isPreview bool,
) (*comparer, error) {
	bucket = cmp.Or(bucket, &clustermap.Bucket{})
	client, err := source.NewClient(source.Config{
		ImportSource: options.Source, ConnectionCount: cmp.Or(options.ConnectionCount, DefaultConnectionCount),
		HasObjectLock: bucket.ObjectLock.Enabled, PageVersions: comparisonPageVersions,
		TargetImportID: bucket.GetImportID(), MaxAttempts: comparisonAttempts, Transport: s.config.SourceTransport,
	})
	if err != nil {
		return nil, err
	}
	current := cmp.Or(bucket.Import, &clustermap.Import{})
	subject := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %s %q %q %q %v %v", bucket.ID, current.SequenceBase, current.Pass,
		current.State, options.Source.URLs, options.Source.Bucket, options.Unlisted, options.SkipsAttributes, isPreview))
	if list := options.KeyList; list != nil {
		subject = sha256.Sum256(fmt.Appendf(subject[:], "%s %v", list.ID, list.Scan))
	}
	if bucket.ID != 0 { // A loss voids what was compared before it.
		if revision := s.config.Agent.GetSettings().GetTombstoneLossRevision(); revision != 0 {
			subject = sha256.Sum256(fmt.Appendf(subject[:], "%d", revision))
		}
	}
	reader := s.newKeyReader(bucket.ID, client, options)
	reader.awaitsChecks = !isPreview
	return &comparer{
		keyReader: reader,
		subject:   fmt.Sprintf("%x", subject), skipsAttributes: options.SkipsAttributes || isPreview, isPreview: isPreview,
	}, nil
}

// continueComparison advances each remaining range of total for about comparisonInterval.
func (c *comparer) continueComparison(ctx context.Context, total Comparison) (Comparison, error) {
	if total.Subject != c.subject {
		total = Comparison{Subject: c.subject, Remaining: []source.Range{{}}, ObjectListing: ObjectListing{HasEnded: c.isPreview}}
	}
	ranges, deadline := total.Remaining, time.Now().Add(comparisonInterval)
	total.Remaining, total.Differences = nil, nil
	var mutex sync.Mutex
	addResult := func(found *Comparison) {
		mutex.Lock()
		defer mutex.Unlock()
		total.add(found)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.compareObjects(ctx, &total.ObjectListing, deadline, addResult) })
	for index, keys := range ranges {
		splitCount := min((comparisonRanges+index)/len(ranges), maxSplitRanges)
		group.Go(func() error { return c.compareRange(ctx, keys, deadline, splitCount, addResult) })
	}
	if err := group.Wait(); err != nil {
		return Comparison{}, fmt.Errorf("compare with the source: %w", err)
	}
	total.Differences = limitDifferences(total.Differences)
	return total, nil
}

// compareRange compares keys until deadline, and divides what remains into at most splitCount ranges.
func (c *comparer) compareRange(
	ctx context.Context, keys source.Range, deadline time.Time, splitCount int, addResult func(*Comparison),
) (err error) {
	remaining := []source.Range{keys}
	for isDue := false; !isDue && len(remaining) > 0; isDue = time.Now().After(deadline) {
		if isCachedTail(remaining[0]) {
			splitCount = maxSplitRanges
			break
		}
		if remaining, err = c.comparePage(ctx, remaining[0], addResult); err != nil {
			return err
		}
	}
	if len(remaining) > 0 && splitCount > 1 {
		remaining, err = splitRange(ctx, c.source, remaining[0], splitCount, false)
	}
	addResult(&Comparison{Remaining: remaining})
	return err
}

// comparePage compares the first keys of a range, and returns the rest.
func (c *comparer) comparePage(
	ctx context.Context, keys source.Range, addResult func(*Comparison),
) ([]source.Range, error) {
	page, err := c.listJobs(ctx, keys)
	if err != nil {
		return nil, err
	}
	err = runLimited(ctx, c.keySlots, page.jobs, func(ctx context.Context, job *keyJob) error {
		found, err := c.compareKey(ctx, job, page.listed.IsFromKnownStore)
		if err != nil {
			return fmt.Errorf("key %q: %w", job.Key, err)
		}
		addResult(&found)
		return nil
	})
	if err == nil {
		err = c.checkResumption(ctx, &page.listed, addResult)
	}
	remaining := page.listRemaining(keys)
	if err != nil || len(remaining) > 0 || keys.Through == "" {
		return remaining, err
	}
	found, err := c.checkOverlap(ctx, keys, page.listed.GreatestKey)
	addResult(&found)
	return nil, err
}

// checkResumption tests once whether the source continues a listing within a key. If it limits
// its pages to fewer versions than were requested, a pass and a comparison would skip the same ones.
func (c *comparer) checkResumption(ctx context.Context, page *source.KeyPage, addResult func(*Comparison)) error {
	index := slices.IndexFunc(page.Histories, func(history source.History) bool { return len(history.Versions) > 1 })
	if c.isPreview || page.IsFromKnownStore || index < 0 || c.hasCheckedResumption.Swap(true) {
		return nil
	}
	key := page.Histories[index].Key
	skipsVersions, err := c.source.SkipsRestOfKey(ctx, key)
	if skipsVersions {
		var found Comparison
		found.addDifference(key, "", DifferenceUnverified,
			"the source's listing does not resume within a key, so it may omit versions at the end of each page")
		addResult(&found)
	}
	return err
}

// checkOverlap requires that the listing of a range, which has ended at greatestKey,
// reaches the range's last key and continues as the listing of the next range begins.
func (c *comparer) checkOverlap(ctx context.Context, keys source.Range, greatestKey string) (found Comparison, err error) {
	if greatestKey < string(keys.Through) {
		found.addDifference(string(keys.Through), "", DifferenceUnverified,
			"one listing of the source has this key, and another ends before it")
	}
	if greatestKey <= string(keys.Through) {
		return found, nil
	}
	overlap := clustermap.KeyRange{After: keys.Through, Through: clustermap.KeyBound(greatestKey)}
	page, err := c.source.ListKeys(ctx, source.Range{KeyRange: overlap, Cursor: keys.EndCursor})
	if err == nil && page.IsLast && (len(page.Histories) == 0 || page.Histories[len(page.Histories)-1].Key != greatestKey) {
		found.addDifference(greatestKey, "", DifferenceUnverified,
			"one listing of the source has this key, and another skips it")
	}
	return found, err
}
