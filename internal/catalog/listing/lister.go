package listing

import (
	"context"
	"errors"
	"slices"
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

const (
	// setCallBytes is the goroutine, the query and the slot table of a call to one set.
	setCallBytes = 16 << 10
	// rowBytes is a decoded row, its encoding and its pointers, without its key.
	rowBytes = 256
)

// maxReorderCheckVersions makes checkNotReordered cost at most a full page.
const maxReorderCheckVersions = 1000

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
	l.start = start
	// One more item than the page holds tells whether the page is truncated.
	limit := max(0, l.MaxEntries)
	items, resume, err := l.collectItems(ctx, start, limit+1)
	if err != nil {
		return nil, err
	}
	page := &catalog.ListPage{IsTruncated: len(items) > limit && limit > 0}
	items = items[:min(len(items), limit)]
	if page.IsTruncated {
		page.NextKey, page.NextSequence = items[limit-1].Key, items[limit-1].Sequence
	} else if resume != nil && limit > 0 {
		if page.IsTruncated = true; resume.after.IsZero() {
			page.ResumeKey = resume.key
		} else {
			page.NextKey, page.NextSequence = resume.key, resume.after
		}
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
	start            listPosition // of the page
	reservedBytes    int64
	// endsBetweenKeys is set for a search whose caller can continue only at a key.
	endsBetweenKeys bool
	// readsWholeKeys starts no round inside a history. That would miss a new version above its start,
	// and could find the one that this has replaced deleted. A history that fits no round is returned as an item.
	readsWholeKeys bool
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
		if l.IsAfterVersionID {
			err = l.checkNotReordered(ctx, selector.Sequence)
		}
		return listPosition{l.AfterKey, selector.Sequence}, err
	}
	// The position of a deleted null or imported version is unknown, which matters unless its key has no version.
	latest, err := l.findVersion(ctx, l.AfterKey, catalog.Selector{})
	if latest != nil {
		err = catalog.ErrUnknownMarker
	}
	return getPositionAfterKey(l.AfterKey), err
}

// checkNotReordered returns catalog.ErrUnknownMarker if a version that is older than the deleted one of AfterKey with sequence may
// have been stored again above it. Every newer version would have been stored again too, so the next higher one decides.
func (l *listCall) checkNotReordered(ctx context.Context, sequence record.Sequence) error {
	history := *l
	history.Prefix, history.Delimiter, history.Deadline = l.AfterKey, "", time.Time{}
	items, _, err := history.collectItems(ctx, listPosition{}, maxReorderCheckVersions)
	higherCount := slices.IndexFunc(items, func(item catalog.ListEntry) bool {
		return item.Key != l.AfterKey || item.Sequence.Compare(sequence) < 0
	})
	if higherCount < 0 {
		higherCount = len(items)
	}
	if higherCount == maxReorderCheckVersions || higherCount > 0 && items[higherCount-1].External.Pass != 0 {
		return catalog.ErrUnknownMarker
	}
	return err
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
// resume is not nil if the deadline has ended the search. It is then after start, so every page makes progress.
func (l *listCall) collectItems(
	ctx context.Context, start listPosition, itemCount int,
) (items []catalog.ListEntry, resume *listPosition, err error) {
	pages := listPages{lister: l.lister, call: l}
	query := Query{
		mode: l.Mode, Bucket: l.Bucket, AccessKey: l.AccessKey, Grant: l.grant, SettingsRevision: l.settingsRevision,
		prefix: l.Prefix, delimiter: l.Delimiter, start: start, growth: 1,
	}
	for {
		query.entryCount = itemCount - len(items)
		if err := l.reserveRound(&pages); err != nil {
			return nil, nil, err
		}
		if err := pages.refill(ctx, query); err != nil {
			return nil, nil, err
		}
		end := pages.findEnd()
		rows := pages.mergeRows(end)
		if items == nil {
			items = make([]catalog.ListEntry, 0, min(itemCount, len(rows)))
		}
		merger := rowMerger{call: l, items: items, itemCount: itemCount, rows: rows}
		if resume, err = merger.mergeRows(ctx); err != nil {
			return nil, nil, err
		}
		if items = merger.items; len(items) == itemCount || resume != nil || end == nil && len(merger.rows) == 0 {
			return items, resume, nil
		}
		splitsKey := l.readsWholeKeys && end != nil && !end.after.IsZero()
		if splitsKey && end.key == query.start.key {
			return append(items, catalog.ListEntry{Key: end.key}), nil, nil
		}
		if query.growth = min(query.growth*pageGrowth, maxSetPageRows); merger.isPassingDeletedKeys() {
			next, isFound, err := l.skipDeletedKeys(ctx, getPositionAfterKey(rows[len(rows)-len(merger.rows)-1].key))
			if !isFound {
				return items, next, err
			}
			query.start = *next
		} else if splitsKey {
			query.start, pages = listPosition{key: end.key}, listPages{lister: l.lister, call: l}
		} else if commonPrefix := l.getCommonPrefix(end.key); commonPrefix != "" && len(rows) > 0 &&
			strings.HasPrefix(rows[len(rows)-1].key, commonPrefix) {
			// A prefix with a row is decided as a whole, even if another set's page ends inside it.
			query.start = getPositionAfterPrefix(commonPrefix)
		} else {
			query.start = *end
		}
		if l.canEndAt(&query.start) {
			return items, &query.start, nil
		}
	}
}

// canEndAt reports whether the deadline has passed, and a page can continue at position. A position inside a history
// reaches the next page as AfterKey, which would skip the rest of a common prefix.
func (l *listCall) canEndAt(position *listPosition) bool {
	return !l.Deadline.IsZero() && !time.Now().Before(l.Deadline) &&
		(position.after.IsZero() || !l.endsBetweenKeys && l.getCommonPrefix(position.key) == "")
}

// skipDeletedKeys returns the first key from start that may have a version or a marker. A listing of versions finds it without
// a read for each key. Unless isFound, next is where the deadline has ended the search, or nil if there is no such key.
func (l *listCall) skipDeletedKeys(ctx context.Context, start listPosition) (next *listPosition, isFound bool, err error) {
	search := *l
	search.Mode, search.endsBetweenKeys, search.readsWholeKeys = catalog.ListVersions, true, true
	items, resume, err := search.collectItems(ctx, start, 1)
	l.reservedBytes = search.reservedBytes
	if len(items) > 0 {
		return &listPosition{key: items[0].Key}, true, nil
	}
	return resume, false, err
}

// reserveRound reserves the memory of the next round, whose pages can be pageGrowth times as long as the present ones.
func (l *listCall) reserveRound(pages *listPages) error {
	if l.ReserveMemory == nil {
		return nil
	}
	byteCount := int64(len(l.lister.config.View.GetMap().ListLiveSets())) * setCallBytes
	pages.visitPages(func(_ clustermap.SetID, page *setPage) {
		if len(page.rows) > 0 {
			byteCount += int64(min(pageGrowth*len(page.rows), maxSetPageRows) * (rowBytes + 2*len(page.rows[0].key)))
		}
	})
	if byteCount <= l.reservedBytes {
		return nil
	}
	l.reservedBytes = byteCount
	return l.ReserveMemory(byteCount)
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
