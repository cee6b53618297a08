package replication

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// keyQuery names a key of the receiver's bucket or, for routeKeys, the key after which a page starts.
type keyQuery struct {
	Bucket clustermap.PeerBucket `json:"bucket"`
	Key    string                `json:"key"`
}

func (q keyQuery) getTarget() catalog.Target { return catalog.Target{Bucket: q.Bucket.ID, Key: q.Key} }

type keyPage struct {
	Keys        []string `json:"keys"`
	IsTruncated bool     `json:"is_truncated"`
}

type digestQuery struct {
	Bucket clustermap.PeerBucket `json:"bucket"`
	Keys   []string              `json:"keys"`
}

// historyEntry is a version or marker. Digest covers all that is replicated, the checksum of the body included.
type historyEntry struct {
	ID         string `json:"id"`
	ModTime    int64  `json:"time"`
	Digest     uint64 `json:"digest"`
	IsBodyLost bool   `json:"body_lost,omitempty"`
	// ComplianceUntil is the end of a compliance retention that is active by its site's clock, in Unix milliseconds, or zero.
	ComplianceUntil int64 `json:"compliance_until,omitempty"`
	// The release of format version 5 omits the rest. GovernanceUntil is like ComplianceUntil, and TagsDigest is zero without tags.
	GovernanceUntil int64  `json:"governance_until,omitempty"`
	HasLegalHold    bool   `json:"legal_hold,omitempty"`
	TagsDigest      uint64 `json:"tags_digest,omitempty"`
	IsRevised       bool   `json:"revised,omitempty"` // its site has changed it since it has stored it
}

func (e historyEntry) isLocked() bool {
	return e.ComplianceUntil != 0 || e.GovernanceUntil != 0 || e.HasLegalHold
}

// wouldLose reports whether a replica's entry has tags or a lock of its own site that a message with the primary's entry would remove,
// or a body that the primary lacks, which nothing else would show to an operator.
func (e historyEntry) wouldLose(primary historyEntry) bool {
	return primary.IsBodyLost && !e.IsBodyLost || e.IsRevised && (e.TagsDigest != 0 && e.TagsDigest != primary.TagsDigest || e.HasLegalHold && !primary.HasLegalHold ||
		e.GovernanceUntil > max(primary.GovernanceUntil, primary.ComplianceUntil))
}

// isMirroredBy reports whether the two sites' entries are equal, and either both or neither have lost the body.
func (e historyEntry) isMirroredBy(replica historyEntry) bool {
	return e.ID == replica.ID && e.Digest == replica.Digest && e.IsBodyLost == replica.IsBodyLost
}

// listKeys returns the keys of one page of versions.
func (s *Service) listKeys(ctx context.Context, query keyQuery) (result keyPage, err error) {
	page, err := s.config.Objects.List(ctx, &catalog.ListRequest{Mode: catalog.ListVersions, Bucket: query.Bucket.ID, AfterKey: query.Key, MaxEntries: listedVersions})
	if err != nil {
		return result, err
	}
	for index := range page.Entries {
		result.Keys = append(result.Keys, page.Entries[index].Key)
	}
	return keyPage{slices.Compact(result.Keys), page.IsTruncated}, nil
}

// visitHistory visits a key's versions from the newest to the oldest, until visit returns false. It sees each that exists throughout.
func (s *Service) visitHistory(ctx context.Context, target catalog.Target, visit func(version *catalog.Version, isPlaceholder bool) bool) error {
	request := catalog.HistoryRequest{Target: target, Limit: catalog.MaxMirroredVersions + 1}
	for {
		page, err := s.config.Catalog.ReadHistory(ctx, &request)
		if err != nil {
			return err
		}
		if !page.IsEnd { // the next page starts with the last version
			request.From, page.Versions = page.Versions[len(page.Versions)-1].Sequence, page.Versions[:len(page.Versions)-1]
		}
		for index := range page.Versions {
			if !visit(&page.Versions[index], slices.Contains(page.Placeholders, index)) {
				return nil
			}
		}
		if page.IsEnd {
			return nil
		}
	}
}

// computeVersionDigest returns zero for a placeholder, which so differs from an intact copy.
func computeVersionDigest(version *catalog.Version, isPlaceholder bool) uint64 {
	if isPlaceholder {
		return 0
	}
	intact := *version
	intact.Location = record.Location{{}} // a lost body is compared apart
	return xxh3.Hash(encodeMirrored(&intact).Bytes())
}

func extendDigest(digest, versionDigest uint64) uint64 {
	return xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, versionDigest), digest)
}

// listHistory returns a key's versions, newest first.
func (s *Service) listHistory(ctx context.Context, query keyQuery) (entries []historyEntry, err error) {
	err = s.visitHistory(ctx, query.getTarget(), func(version *catalog.Version, isPlaceholder bool) bool {
		entry := historyEntry{ID: version.VersionID(), ModTime: version.ModTime, Digest: computeVersionDigest(version, isPlaceholder), IsBodyLost: isBodyLost(version)}
		if isRetained := version.RetainUntil > s.config.Now().UnixMilli(); isRetained && version.RetentionMode == clustermap.RetentionCompliance {
			entry.ComplianceUntil = version.RetainUntil
		} else if isRetained && version.RetentionMode == clustermap.RetentionGovernance {
			entry.GovernanceUntil = version.RetainUntil
		}
		entry.HasLegalHold, entry.IsRevised = version.LegalHold, !version.Revision.IsZero()
		for _, tag := range version.Tags {
			entry.TagsDigest = extendDigest(extendDigest(entry.TagsDigest, xxh3.HashString(tag.Name)), xxh3.HashString(tag.Value))
		}
		entries = append(entries, entry)
		return true
	})
	return entries, err
}

// keyDigest covers a key's versions and their order.
type keyDigest struct {
	Digest       uint64 `json:"digest"`
	VersionCount int64  `json:"versions"`
	HasLostBody  bool   `json:"has_lost_body,omitempty"`
}

func (s *Service) computeDigests(ctx context.Context, query digestQuery) ([]keyDigest, error) {
	digests := make([]keyDigest, len(query.Keys))
	return digests, forEachKey(ctx, query.Keys, func(ctx context.Context, index int, key string) error {
		return s.visitHistory(ctx, catalog.Target{Bucket: query.Bucket.ID, Key: key}, func(version *catalog.Version, isPlaceholder bool) bool {
			sum := &digests[index]
			*sum = keyDigest{extendDigest(sum.Digest, computeVersionDigest(version, isPlaceholder)), sum.VersionCount + 1, sum.HasLostBody || isBodyLost(version)}
			return true
		})
	})
}

func (s *Service) readPending(ctx context.Context, query keyQuery) (catalog.PendingChanges, error) {
	return s.config.Catalog.ReadPending(ctx, query.getTarget())
}

func forEachKey(ctx context.Context, keys []string, visit func(ctx context.Context, index int, key string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keyConcurrency)
	for index, key := range keys {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(ctx, index, key)
		})
	}
	return group.Wait()
}

// bucketReader reads a bucket of this site or of the other.
type bucketReader struct {
	service *Service
	site    *siteClient // nil for this site
	bucket  clustermap.PeerBucket
}

func queryBucket[Request, Reply any](
	ctx context.Context, b *bucketReader, route string, serve func(context.Context, Request) (Reply, error), request Request,
) (Reply, error) {
	if b.site == nil {
		return serve(ctx, request)
	}
	return callSite[Reply](ctx, b.site, route, request)
}

func (b *bucketReader) listKeys(ctx context.Context, after string) (keyPage, error) {
	return queryBucket(ctx, b, routeKeys, b.service.listKeys, keyQuery{b.bucket, after})
}

func (b *bucketReader) computeDigests(ctx context.Context, keys []string) ([]keyDigest, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	digests, err := queryBucket(ctx, b, routeDigests, b.service.computeDigests, digestQuery{b.bucket, keys})
	if err == nil && len(digests) != len(keys) {
		err = fmt.Errorf("%w: %d digests for %d keys", codec.ErrMalformed, len(digests), len(keys))
	}
	return digests, err
}

func (b *bucketReader) listHistory(ctx context.Context, key string) ([]historyEntry, error) {
	return queryBucket(ctx, b, routeHistory, b.service.listHistory, keyQuery{b.bucket, key})
}

func (b *bucketReader) readPending(ctx context.Context, key string) (catalog.PendingChanges, error) {
	return queryBucket(ctx, b, routePending, b.service.readPending, keyQuery{b.bucket, key})
}

// bucketPair is a bucket at both sites.
type bucketPair struct{ primary, replica bucketReader }

func (s *Service) newBucketPair(bucket *clustermap.Bucket) (*bucketPair, error) {
	site, err := s.getSiteClient(bucket.Replication.Peer.ClusterID)
	local, remote := bucketReader{service: s, bucket: s.nameBucket(bucket)}, bucketReader{s, site, bucket.Replication.Peer}
	if bucket.Replication.Role.IsSending() {
		return &bucketPair{local, remote}, err
	}
	return &bucketPair{remote, local}, err
}

// keyRangeDifference is the result of comparing the keys after a cursor.
type keyRangeDifference struct {
	missingKeys   []string // only the primary has these
	differingKeys []string // the replica has these, and the primary has none of their versions or others
	keyCount      int64    // at either site
	versionCount  int64    // of the keys that are equal
	next          string   // the cursor of the next range, or empty after the last
}

// compareKeyRange compares the keys after the key after, up to the earlier end of the two sites' pages.
func (p *bucketPair) compareKeyRange(ctx context.Context, after string) (difference keyRangeDifference, err error) {
	readers, pages := [2]*bucketReader{&p.primary, &p.replica}, [2]keyPage{}
	if err := forBothSites(func(index int) (err error) { pages[index], err = readers[index].listKeys(ctx, after); return err }); err != nil {
		return difference, err
	}
	for _, page := range pages {
		if count := len(page.Keys); page.IsTruncated && count > 0 && (difference.next == "" || page.Keys[count-1] < difference.next) {
			difference.next = page.Keys[count-1]
		}
	}
	var sharedKeys []string
	for _, key := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(pages[0].Keys, pages[1].Keys)))) {
		if difference.next != "" && key > difference.next {
			break
		}
		_, isAtPrimary := slices.BinarySearch(pages[0].Keys, key)
		_, isAtReplica := slices.BinarySearch(pages[1].Keys, key)
		switch difference.keyCount++; {
		case !isAtReplica:
			difference.missingKeys = append(difference.missingKeys, key)
		case !isAtPrimary:
			difference.differingKeys = append(difference.differingKeys, key)
		default:
			sharedKeys = append(sharedKeys, key)
		}
	}
	var digests [2][]keyDigest
	if err := forBothSites(func(index int) (err error) {
		digests[index], err = readers[index].computeDigests(ctx, sharedKeys)
		return err
	}); err != nil {
		return difference, err
	}
	for index, key := range sharedKeys {
		if digests[0][index].Digest == digests[1][index].Digest && !digests[0][index].HasLostBody && !digests[1][index].HasLostBody {
			difference.versionCount += digests[0][index].VersionCount
		} else {
			difference.differingKeys = append(difference.differingKeys, key)
		}
	}
	return difference, nil
}

func forBothSites(read func(index int) error) error {
	var group errgroup.Group
	group.Go(func() error { return read(0) })
	group.Go(func() error { return read(1) })
	return group.Wait()
}

// subtractVersions returns those of entries that others lacks. Two null versions with different times are different versions.
func subtractVersions(entries, others []historyEntry) []historyEntry {
	isInOthers := make(map[historyEntry]bool, len(others))
	for _, other := range others {
		isInOthers[other.getIdentity()] = true
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry historyEntry) bool { return isInOthers[entry.getIdentity()] })
}

// indexByIdentity returns entries by the result of getIdentity.
func indexByIdentity(entries []historyEntry) map[historyEntry]historyEntry {
	indexed := make(map[historyEntry]historyEntry, len(entries))
	for _, entry := range entries {
		indexed[entry.getIdentity()] = entry
	}
	return indexed
}

func (e historyEntry) getIdentity() historyEntry {
	if e.ID == record.NullVersionID {
		return historyEntry{ID: e.ID, ModTime: e.ModTime}
	}
	return historyEntry{ID: e.ID}
}
