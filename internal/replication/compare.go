package replication

import (
	"cmp"
	"context"
	"slices"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// MaxNamedVersions bounds the IDs in one Difference.
const MaxNamedVersions = 10

// CompareRequest asks for the comparison of the keys after After.
type CompareRequest struct {
	Bucket string `json:"bucket"`
	After  string `json:"after"`
	// Damage, from format version 6, asks for the comparison of listed losses instead.
	Damage *DamageCursor `json:"damage,omitempty"`
}

// DamageCursor names a page of the versions that one site lists as lost.
type DamageCursor struct {
	IsAtReplica bool              `json:"is_at_replica"`
	Page        archive.LossQuery `json:"page"`
}

// Comparison is the result for a range of keys.
type Comparison struct {
	KeyCount     int64 `json:"keys"`
	VersionCount int64 `json:"equal_versions"` // of the keys that are equal
	// PendingKeyCount counts the keys that differ while a change of them is on its way.
	PendingKeyCount   int64        `json:"pending_keys"`
	DifferingKeyCount int64        `json:"differing_keys"`
	Differences       []Difference `json:"differences"`
	Next              string       `json:"next,omitempty"` // the After of the next range
	// NextDamage is the Damage of the next request, from the last range on. Those requests can name a key again.
	NextDamage *DamageCursor `json:"next_damage,omitempty"`
}

// Difference describes a key that differs although no change of it is pending. If it names no version, only their order differs.
type Difference struct {
	Key           string   `json:"key"`
	OnlyAtPrimary []string `json:"only_at_primary,omitempty"`
	OnlyAtReplica []string `json:"only_at_replica,omitempty"`
	Changed       []string `json:"changed,omitempty"` // in their tags, lock, metadata or checksum, or by a body that one site has lost
}

// Compare compares a range of a bucket's keys at both sites. It changes nothing, and runs at either.
func (s *Service) Compare(ctx context.Context, request CompareRequest) (Comparison, error) {
	bucket, err := s.findReplicatedBucket(request.Bucket)
	if err != nil {
		return Comparison{}, err
	}
	pair, err := s.newBucketPair(bucket)
	if err != nil {
		return Comparison{}, err
	}
	if request.Damage != nil {
		return s.compareDamage(ctx, bucket, pair, *request.Damage)
	}
	compared, err := pair.compareKeyRange(ctx, request.After)
	if err != nil {
		return Comparison{}, err
	}
	keys := slices.Sorted(slices.Values(slices.Concat(compared.missingKeys, compared.differingKeys)))
	differences, arePending := make([]*Difference, len(keys)), make([]bool, len(keys))
	err = forEachKey(ctx, keys, func(ctx context.Context, index int, key string) (err error) {
		differences[index], arePending[index], err = pair.compareKey(ctx, key)
		return err
	})
	result := Comparison{KeyCount: compared.keyCount, VersionCount: compared.versionCount, Next: compared.next}
	if result.Next == "" && s.hasFormat6() {
		result.NextDamage = &DamageCursor{Page: archive.LossQuery{Set: 1}}
	}
	for index, difference := range differences {
		if arePending[index] {
			result.PendingKeyCount++
		} else if difference != nil {
			result.DifferingKeyCount, result.Differences = result.DifferingKeyCount+1, append(result.Differences, *difference)
		}
	}
	return result, err
}

// compareDamage names the versions of one page whose bodies are damaged at only one site. A site below format version 6 reports no damage.
func (s *Service) compareDamage(ctx context.Context, bucket *clustermap.Bucket, pair *bucketPair, cursor DamageCursor) (result Comparison, _ error) {
	peer, err := callSite[description](ctx, cmp.Or(pair.primary.site, pair.replica.site), routeDescribe, describeRequest{Bucket: bucket.Replication.Peer.Name})
	if err != nil {
		return result, err
	}
	findDamage := func(reader *bucketReader, query damageQuery) (damagePage, error) {
		if reader.site != nil && !peer.hasFormat6() || query.Page.Set == 0 && len(query.Versions) == 0 {
			return damagePage{}, nil
		}
		return reader.findDamagedBodies(ctx, query)
	}
	listing, other := &pair.primary, &pair.replica
	if cursor.IsAtReplica {
		listing, other = other, listing
	}
	page, err := findDamage(listing, damageQuery{Page: cursor.Page})
	if err != nil {
		return result, err
	}
	shared, err := findDamage(other, damageQuery{Versions: page.Versions})
	for _, name := range page.Versions {
		if !slices.Contains(shared.Versions, name) {
			result.Differences = append(result.Differences, Difference{Key: name.Key, Changed: []string{name.ID}})
		}
	}
	if page.Next.Set != 0 {
		result.NextDamage = &DamageCursor{cursor.IsAtReplica, page.Next}
	} else if !cursor.IsAtReplica {
		result.NextDamage = &DamageCursor{true, archive.LossQuery{Set: 1}}
	}
	return result, err
}

// compareKey returns a difference only if the primary's history was the same before and after
// the replica's was read, and had no undelivered change before that.
func (p *bucketPair) compareKey(ctx context.Context, key string) (_ *Difference, isPending bool, _ error) {
	expected, err := p.primary.listHistory(ctx, key)
	if err != nil {
		return nil, false, err
	}
	if pending, err := p.primary.readPending(ctx, key); err != nil || pending.Exists {
		return nil, true, err
	}
	actual, err := p.replica.listHistory(ctx, key)
	if err != nil || slices.EqualFunc(expected, actual, historyEntry.isMirroredBy) {
		return nil, false, err
	}
	if pending, err := p.primary.readPending(ctx, key); err != nil || pending.Exists {
		return nil, true, err
	}
	if later, err := p.primary.listHistory(ctx, key); err != nil || !slices.Equal(expected, later) {
		return nil, true, err
	}
	difference := &Difference{Key: key, OnlyAtPrimary: listIDs(subtractVersions(expected, actual)), OnlyAtReplica: listIDs(subtractVersions(actual, expected))}
	copies := indexByIdentity(actual)
	difference.Changed = listIDs(slices.DeleteFunc(expected, func(entry historyEntry) bool {
		copied, exists := copies[entry.getIdentity()]
		return !exists || entry.isMirroredBy(copied)
	}))
	return difference, false, nil
}

func listIDs(entries []historyEntry) (ids []string) {
	for _, entry := range entries[:min(len(entries), MaxNamedVersions)] {
		ids = append(ids, entry.ID)
	}
	return ids
}
