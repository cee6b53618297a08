package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// Two kinds of record can name a version that an abandonment or `migration accept-loss` has lost: one in a live
// set that has no body, and one in a replica of the abandoned set. Each is only a candidate until its owner has been asked.

// MaxCandidates keeps a request for SelectLostVersions below 1 MiB, even if JSON escapes every byte of its keys.
const MaxCandidates = 128

// Candidate is a version that may be lost. Its LostVersion lacks the name of the bucket.
type Candidate struct {
	LostVersion
	BucketID clustermap.BucketID `json:"bucket_id"`
	Sequence record.Sequence     `json:"sequence"`
}

// NewCandidate describes a version, or a part of an upload.
func NewCandidate(stored *record.Record) Candidate {
	version := LostVersion{Key: stored.Key, PartNumber: int(stored.PartNumber), Size: stored.Size, ModTime: time.Unix(0, stored.ModTime).UTC()}
	if stored.Kind == record.KindVersion {
		version.VersionID = stored.VersionID()
	}
	return Candidate{version, stored.Bucket, stored.Sequence}
}

// BodilessCursor is a position in the records of the live sets. The zero value is the first.
//
// A move adds a record to its owner before it removes it from a source. So a scan reads the sets that have sealed slots
// first, and all sets afterwards. It starts again if any slot has changed its owner meanwhile.
type BodilessCursor struct {
	HasScannedSources bool             `json:"has_scanned_sources,omitempty"`
	Set               clustermap.SetID `json:"set"`
	After             record.Key       `json:"after,omitempty"`
	// OwnershipHash is the result of hashOwnership before the first page.
	OwnershipHash string `json:"ownership_hash,omitempty"`
	// AbandonedSet, if not zero, selects the slots that its abandonment has affected.
	AbandonedSet clustermap.SetID `json:"abandoned_set,omitempty"`
}

// BodilessPage has versions that are listed, but of which no set has the body. It may be empty although Next is set.
// During a move, two pages may have the same version.
type BodilessPage struct {
	Versions []LostVersion   `json:"versions"`
	Next     *BodilessCursor `json:"next,omitempty"`
}

// ListBodilessVersions scans one page of the records of one set.
func (s *Service) ListBodilessVersions(ctx context.Context, cursor BodilessCursor) (page BodilessPage, err error) {
	m := s.config.View.GetMap()
	if err := m.RequireFormatVersion5("listing the lost versions"); err != nil {
		return page, err
	}
	if cursor.OwnershipHash == "" {
		if cursor.OwnershipHash, err = s.hashOwnership(ctx); err != nil {
			return page, err
		}
	}
	sets := slices.DeleteFunc(slices.Sorted(slices.Values(m.ListLiveSets())), func(set clustermap.SetID) bool { return set < cursor.Set })
	if len(sets) == 0 {
		page.Next, err = s.finishPass(ctx, cursor)
		return page, err
	} else if sets[0] != cursor.Set {
		cursor.Set, cursor.After = sets[0], nil
	}
	next := cursor
	next.Set, next.After = cursor.Set+1, nil
	if page.Next = &next; !cursor.HasScannedSources && cursor.After == nil {
		states, err := s.getSlotStates(ctx, cursor.Set)
		if err != nil || !slices.ContainsFunc(states, func(state catalog.SlotState) bool { return state.Status == catalog.SlotSealed }) {
			return page, err
		}
	}
	found, err := s.config.Reports.ListBodilessVersions(ctx, cursor.Set, cursor.After)
	if err != nil {
		return page, fmt.Errorf("cannot scan the records of set %d: %w", cursor.Set, err)
	}
	if found.After != nil {
		next.Set, next.After = cursor.Set, found.After
	}
	var candidates []Candidate
	for _, key := range found.Keys {
		containsKey := func(slots clustermap.SlotRange) bool {
			return slots.Contains(m.HashSlot(key.Bucket(), key.ObjectKey()))
		}
		if abandonment := m.FindAbandonment(cursor.AbandonedSet); abandonment == nil || slices.ContainsFunc(abandonment.Slots, containsKey) {
			candidates = append(candidates, Candidate{LostVersion{Key: key.ObjectKey()}, key.Bucket(), key.Sequence()})
		}
	}
	err = s.visitCurrentVersions(ctx, candidates, func(_ Candidate, bucket string, current *catalog.Version) {
		if current != nil && isBodiless(current) {
			version := NewCandidate(&current.Record).LostVersion
			version.Bucket = bucket
			page.Versions = append(page.Versions, version)
		}
	})
	return page, err
}

// finishPass returns the first cursor of the pass that follows that of cursor, or nil if the scan is complete.
func (s *Service) finishPass(ctx context.Context, cursor BodilessCursor) (*BodilessCursor, error) {
	hash, err := s.hashOwnership(ctx)
	isUnchanged := hash == cursor.OwnershipHash
	if err != nil || isUnchanged && cursor.HasScannedSources {
		return nil, err
	}
	return &BodilessCursor{HasScannedSources: isUnchanged, OwnershipHash: hash, AbandonedSet: cursor.AbandonedSet}, nil
}

// hashOwnership hashes the owner and the ownership epoch of each slot. It asks the sets, because they accept imports
// by their own tables, which lag behind the map.
func (s *Service) hashOwnership(ctx context.Context) (string, error) {
	hash := xxh3.New()
	for _, set := range slices.Sorted(slices.Values(s.config.View.GetMap().ListLiveSets())) {
		states, err := s.getSlotStates(ctx, set)
		if err != nil {
			return "", err
		}
		var encoded []byte
		for _, state := range states {
			for slot := int(state.Slots.First); slot <= int(state.Slots.Last) && state.Status == catalog.SlotOwned; slot++ {
				encoded = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(encoded, set), uint64(slot)), state.Epoch)
			}
		}
		_, _ = hash.Write(encoded) // A hash never fails.
	}
	return fmt.Sprintf("%016x", hash.Sum64()), nil
}

func (s *Service) getSlotStates(ctx context.Context, set clustermap.SetID) ([]catalog.SlotState, error) {
	states, err := s.config.Reports.ListSlotStates(ctx, set)
	if err != nil {
		return nil, fmt.Errorf("cannot read the slots of set %d: %w", set, err)
	}
	return states, nil
}

// SelectLostVersions returns those of candidates that the cluster lacks, or has without their bodies.
func (s *Service) SelectLostVersions(ctx context.Context, candidates []Candidate) (lost []LostVersion, err error) {
	if len(candidates) > MaxCandidates {
		return nil, fmt.Errorf("the request has %d versions, and the limit is %d", len(candidates), MaxCandidates)
	}
	err = s.visitCurrentVersions(ctx, candidates, func(candidate Candidate, bucket string, current *catalog.Version) {
		if candidate.Bucket = bucket; current == nil || isBodiless(current) {
			lost = append(lost, candidate.LostVersion)
		}
	})
	return lost, err
}

func isBodiless(version *catalog.Version) bool {
	return version.GetStoredSize() > 0 && len(version.Location) == 0 && !version.IsTiered()
}

// visitCurrentVersions visits the candidates of existing buckets in order, each with what its owner has, or nil.
func (s *Service) visitCurrentVersions(ctx context.Context, candidates []Candidate, visit func(_ Candidate, bucket string, current *catalog.Version)) error {
	bucketNames, versions := s.listBucketNames(), make([]*catalog.Version, len(candidates))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBodyChecks)
	for index, candidate := range candidates {
		group.Go(func() (err error) {
			versions[index], err = s.findVersion(ctx, &catalog.GetRequest{
				Target: catalog.Target{Bucket: candidate.BucketID, Key: candidate.Key}, Version: catalog.Selector{Sequence: candidate.Sequence},
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, candidate := range candidates {
		if bucket := bucketNames[candidate.BucketID]; bucket != "" {
			visit(candidate, bucket, versions[index])
		}
	}
	return nil
}

// findVersion returns nil if the version does not exist.
func (s *Service) findVersion(ctx context.Context, request *catalog.GetRequest) (*catalog.Version, error) {
	version, err := s.config.Versions.GetVersion(ctx, request)
	if errors.Is(err, catalog.ErrNoSuchVersion) || errors.Is(err, catalog.ErrNoSuchKey) || errors.Is(err, catalog.ErrNoSuchBucket) {
		return nil, nil
	}
	return version, err
}

func (s *Service) listBucketNames() map[clustermap.BucketID]string {
	names := map[clustermap.BucketID]string{}
	for name, bucket := range s.config.View.GetSettings().ListBuckets() {
		names[bucket.ID] = name
	}
	return names
}
