package listing

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// pageGrowth multiplies the sets' page sizes after a round that did not fill the
// page, which happens with common prefixes, long histories and many markers.
const pageGrowth = 8

// maxAuthorizations bounds the attempts of a page. Each further one follows a change of a policy.
const maxAuthorizations = 8

// Config connects a Lister to the sets.
type Config struct {
	View settings.View
	// QuerySet runs a list query on a set. The reply must come from rpc.GetBuffer.
	QuerySet   func(ctx context.Context, set clustermap.SetID, op catalog.Opcode, query []byte) ([]byte, error)
	GetVersion func(context.Context, *catalog.GetRequest) (*catalog.Version, error)
	Registerer prometheus.Registerer // may be nil
}

// The causes of a round of queries.
const (
	causeFirst        = "first"
	causeRefill       = "refill"
	causeUnreadSource = "unread_source"
	causeMovedRecords = "moved_records"
)

// Lister merges the pages of all sets into the pages of a bucket's listing.
type Lister struct {
	config                 Config
	listedSources          atomic.Pointer[rememberedSources]
	rounds                 *prometheus.CounterVec
	sentHedges, usedHedges prometheus.Counter
}

// NewLister returns a Lister.
func NewLister(config Config) *Lister {
	return &Lister{
		config: config,
		rounds: promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
			Namespace: "poolstore", Subsystem: "catalog", Name: "list_rounds_total",
			Help: "Rounds of queries that listings have sent to the sets, by cause.",
		}, []string{"cause"}),
		sentHedges: catalog.NewCounter(config.Registerer, "list_hedges_total",
			"Pages requested from a follower because the set's leader was late."),
		usedHedges: catalog.NewCounter(config.Registerer, "list_used_hedges_total",
			"Pages that a follower returned before the set's leader did."),
	}
}

// IsBucketEmpty reports whether a bucket has no version and no marker. Open uploads
// do not count: they are aborted in the background after the bucket is deleted.
func (c *Lister) IsBucketEmpty(ctx context.Context, bucket clustermap.BucketID) (bool, error) {
	call := listCall{lister: c, ListRequest: catalog.ListRequest{Mode: catalog.ListVersions, Bucket: bucket}}
	call.settingsRevision = c.config.View.GetSettings().Revision
	items, _, err := call.collectItems(ctx, listPosition{}, 1)
	return err == nil && len(items) == 0, err
}

// List returns one page of a bucket's listing, merged over all sets. It includes
// every write that was acknowledged before the call.
func (c *Lister) List(ctx context.Context, request *catalog.ListRequest) (*catalog.ListPage, error) {
	defer pageQueue.ObserveSince(time.Now())
	call := listCall{lister: c, ListRequest: *request}
	for attempt := 1; ; attempt++ {
		if err := call.authorize(ctx, attempt > 1); err != nil {
			return nil, err
		}
		if page, err := call.listPage(ctx); attempt == maxAuthorizations || !errors.Is(err, settings.ErrAuthorizationOutdated) {
			return page, err
		}
	}
}

func (l *listCall) authorize(ctx context.Context, isOutdated bool) (err error) {
	if l.settingsRevision = l.lister.config.View.GetSettings().Revision; l.Authorizer != nil {
		l.grant, l.settingsRevision, err = l.Authorizer.Authorize(ctx, isOutdated)
	}
	return err
}

func (l *listCall) listPage(ctx context.Context) (*catalog.ListPage, error) {
	start, err := l.findStart(ctx)
	if err != nil {
		return nil, err
	}
	// One more item than the page holds tells whether the page is truncated.
	limit := max(0, l.MaxEntries)
	items, resumeKey, err := l.collectItems(ctx, start, limit+1)
	if err != nil {
		return nil, err
	}
	page := &catalog.ListPage{IsTruncated: len(items) > limit && limit > 0}
	items = items[:min(len(items), limit)]
	if page.IsTruncated {
		page.NextKey, page.NextSequence = items[limit-1].Key, items[limit-1].Sequence
	} else if resumeKey != "" && limit > 0 {
		page.IsTruncated, page.ResumeKey = true, resumeKey
	}
	page.Entries = items[:0]
	for index := range items {
		if item := &items[index]; item.Sequence.IsZero() {
			page.CommonPrefixes = append(page.CommonPrefixes, item.Key)
		} else {
			item.IsLatest = len(page.Entries) == 0 || page.Entries[len(page.Entries)-1].Key != item.Key
			page.Entries = append(page.Entries, *item)
		}
	}
	// A page that starts inside a history has its latest version only if all newer ones were deleted.
	if l.Mode == catalog.ListVersions && !start.after.IsZero() && len(page.Entries) > 0 &&
		page.Entries[0].Key == start.key {
		latest, err := l.findVersion(ctx, start.key, catalog.Selector{})
		if err != nil && !errors.Is(err, record.ErrCorrupt) {
			return nil, err
		}
		page.Entries[0].IsLatest = latest != nil && latest.Sequence == page.Entries[0].Sequence
	}
	return page, nil
}

// listCall serves one listing request. Its items are entries or, with a zero
// Sequence, common prefixes.
type listCall struct {
	catalog.ListRequest
	lister           *Lister
	grant            catalog.Grant
	settingsRevision uint64
}

func (l *listCall) findStart(ctx context.Context) (listPosition, error) {
	commonPrefix := l.getCommonPrefix(l.AfterKey)
	switch {
	case l.ResumeKey != "":
		return listPosition{key: l.ResumeKey}, nil
	case l.AfterKey == "":
		return listPosition{}, nil
	case commonPrefix != "":
		return getPositionAfterPrefix(commonPrefix), nil
	case l.AfterVersion.IsLatest() || l.Mode == catalog.ListLatest || !strings.HasPrefix(l.AfterKey, l.Prefix):
		return getPositionAfterKey(l.AfterKey), nil
	}
	// A bucket that has been a replica can hold one of its own IDs at another sequence.
	selector := l.AfterVersion
	if selector.IsNotNull = !selector.Sequence.IsZero(); selector.IsNotNull &&
		(l.Mode != catalog.ListVersions || !l.lister.config.View.GetSettings().GetBucketSummary(l.Bucket).IsMirror) {
		return listPosition{l.AfterKey, selector.Sequence}, nil
	}
	version, err := l.findVersion(ctx, l.AfterKey, selector)
	if err != nil {
		return listPosition{}, err
	}
	if version != nil {
		return listPosition{l.AfterKey, version.Sequence}, nil
	}
	if selector.IsNotNull { // the version is deleted, or the marker is a NextVersionIdMarker
		return listPosition{l.AfterKey, selector.Sequence}, nil
	}
	// The position of a deleted null or imported version is unknown, which matters unless its key has no version.
	latest, err := l.findVersion(ctx, l.AfterKey, catalog.Selector{})
	if latest != nil {
		err = catalog.ErrUnknownMarker
	}
	return getPositionAfterKey(l.AfterKey), err
}

// getCommonPrefix returns the common prefix that key rolls up to, or "".
func (l *listCall) getCommonPrefix(key string) string {
	if l.Delimiter == "" || !strings.HasPrefix(key, l.Prefix) {
		return ""
	}
	index := strings.Index(key[len(l.Prefix):], l.Delimiter)
	if index < 0 {
		return ""
	}
	return key[:len(l.Prefix)+index+len(l.Delimiter)]
}

// collectItems returns the first itemCount items after start, or all if there are fewer.
// resumeKey is not empty if the deadline has ended the search.
func (l *listCall) collectItems(
	ctx context.Context, start listPosition, itemCount int,
) (items []catalog.ListEntry, resumeKey string, err error) {
	pages := listPages{lister: l.lister, call: l}
	query := Query{
		mode: l.Mode, Bucket: l.Bucket, AccessKey: l.AccessKey, Grant: l.grant, SettingsRevision: l.settingsRevision,
		prefix: l.Prefix, delimiter: l.Delimiter, start: start, growth: 1,
	}
	for {
		query.entryCount = itemCount - len(items)
		if err := pages.refill(ctx, query); err != nil {
			return nil, "", err
		}
		end := pages.findEnd()
		rows := pages.mergeRows(end)
		if items == nil {
			items = make([]catalog.ListEntry, 0, min(itemCount, len(rows)))
		}
		for remaining := rows; len(remaining) > 0 && len(items) < itemCount; {
			if items, remaining, err = l.appendItems(ctx, items, remaining, itemCount); err != nil {
				return nil, "", err
			}
		}
		if end == nil || len(items) == itemCount {
			return items, "", nil
		}
		query.start, query.growth = *end, min(query.growth*pageGrowth, maxSetPageRows)
		// A prefix with a row is decided as a whole, even if another set's page ends inside it.
		if commonPrefix := l.getCommonPrefix(end.key); commonPrefix != "" && len(rows) > 0 &&
			strings.HasPrefix(rows[len(rows)-1].key, commonPrefix) {
			query.start = getPositionAfterPrefix(commonPrefix)
		}
		if l.Mode == catalog.ListLatest && !l.Deadline.IsZero() && !time.Now().Before(l.Deadline) {
			return items, query.start.key, nil
		}
	}
}

// findVersion returns the selected version or marker, or nil.
func (l *listCall) findVersion(ctx context.Context, key string, selector catalog.Selector) (*catalog.Version, error) {
	version, err := l.lister.config.GetVersion(ctx, &catalog.GetRequest{
		Target: catalog.Target{Bucket: l.Bucket, Key: key, AccessKey: l.AccessKey, Authorizer: l.Authorizer}, Version: selector,
		AllowsPlaceholder: true,
	})
	if errors.Is(err, catalog.ErrNoSuchKey) || errors.Is(err, catalog.ErrNoSuchVersion) {
		return nil, nil
	}
	return version, err
}

func summarizeVersion(version *catalog.Version) catalog.ListEntry {
	entry := catalog.ListEntry{Key: version.Key, Sequence: version.Sequence, Null: version.Null,
		Marker: version.Marker, Summary: record.Summary{
			ModTime: version.ModTime, Size: version.Size, MD5: version.MD5, PartCount: len(version.Parts),
			Algorithm: version.Checksum.Algorithm, Composite: version.Checksum.Composite, External: version.External,
		}}
	if version.IsTiered() {
		entry.Tiering = &record.Mutable{
			Remote: version.Remote, RestoreOngoing: version.RestoreOngoing, RestoreExpiry: version.RestoreExpiry,
		}
	}
	return entry
}
