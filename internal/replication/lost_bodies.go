package replication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier"
)

// A restore keeps the records of the bodies that were only staged, and a tier can lose an object, so the records of two sites can be equal
// although one lacks a body. `set lost` and `tier lost` list those versions. A comparison reads the listed ones at both sites, and a scan starts
// by making the replica mark its damaged ones as lost, after which it asks for them like for a version that it lacks.

// versionName identifies a version at both sites.
type versionName struct {
	Key     string `json:"key"`
	ID      string `json:"id"`
	ModTime int64  `json:"time"`
}

// damageQuery asks which of some versions have damaged bodies.
type damageQuery struct {
	Bucket clustermap.PeerBucket `json:"bucket"`
	// Page, unless its set is 0, selects the first page of listed losses from there on, in place of Versions.
	Page     archive.LossQuery `json:"page"`
	Versions []versionName     `json:"versions,omitempty"`
	// ReadsWhole reads every byte of a body whose ends are readable.
	ReadsWhole bool `json:"reads_whole,omitempty"`
}

type damagePage struct {
	Versions []versionName     `json:"versions"`
	Next     archive.LossQuery `json:"next"` // has the set 0 after the last page
}

// lostBodiesRequest names one page of the replica's losses and, from format version 6, those of its versions that the primary has intact.
// The reply is the next page, or has the set 0.
type lostBodiesRequest struct {
	Bucket   clustermap.PeerBucket `json:"bucket"`
	Link     uint64                `json:"link"`
	Query    archive.LossQuery     `json:"query"`
	Versions []versionName         `json:"versions,omitempty"`
}

func (b *bucketReader) findDamagedBodies(ctx context.Context, query damageQuery) (damagePage, error) {
	query.Bucket = b.bucket
	return queryBucket(ctx, b, routeDamage, b.service.findDamagedBodies, query)
}

// replaceDamagedBodies makes the replica drop each damaged body that this site, the primary, has read. The others keep their readable ranges.
func (s *Service) replaceDamagedBodies(ctx context.Context, bucket *clustermap.Bucket, pair *bucketPair) error {
	site, peer, err := s.describePeer(ctx, bucket, false)
	request := lostBodiesRequest{Bucket: pair.replica.bucket, Link: bucket.Replication.Link}
	for next := (archive.LossQuery{Set: 1}); next.Set != 0 && err == nil; {
		if request.Query = next; !peer.hasFormat6() {
			next, err = callSite[archive.LossQuery](ctx, site, routeLostBodies, request)
			continue
		}
		var page damagePage
		if page, err = pair.replica.findDamagedBodies(ctx, damageQuery{Page: next, ReadsWhole: true}); err != nil {
			break
		}
		next = page.Next
		request.Versions, err = s.filterVersions(ctx, bucket.ID, page.Versions, func(ctx context.Context, version *catalog.Version) (bool, error) {
			if isBodyLost(version) {
				return false, nil
			}
			isDamaged, err := s.isBodyDamaged(ctx, version, true)
			return !isDamaged, err
		})
		if err == nil && len(request.Versions) > 0 {
			_, err = callSite[archive.LossQuery](ctx, site, routeLostBodies, request)
		}
	}
	return err
}

// filterVersions returns those of names that exist and match. A name without a time stands for any, and the result has the stored one.
func (s *Service) filterVersions(
	ctx context.Context, bucket clustermap.BucketID, names []versionName, matches func(context.Context, *catalog.Version) (bool, error),
) ([]versionName, error) {
	keys, selected := make([]string, len(names)), make([]versionName, len(names))
	for index, name := range names {
		keys[index] = name.Key
	}
	err := forEachKey(ctx, keys, func(ctx context.Context, index int, key string) error {
		name, isSelected := names[index], false
		version, err := s.getVersion(ctx, catalog.Target{Bucket: bucket, Key: key}, name.ID)
		if err == nil && (name.ModTime == 0 || name.ModTime == version.ModTime) {
			isSelected, err = matches(ctx, version)
		}
		if err == nil && isSelected {
			selected[index] = versionName{key, version.VersionID(), version.ModTime}
		} else if err != nil && !matchesAny(err, catalog.ErrNoSuchVersion, objects.ErrDeletedDuringRead) {
			return fmt.Errorf("version %s of key %q, which a site lists as lost: %w", name.ID, key, err)
		}
		return nil
	})
	return slices.DeleteFunc(selected, func(name versionName) bool { return name.ID == "" }), err
}

// isBodyDamaged reads the last byte of each range of the body, because an extent and a remote object lose their ends first.
func (s *Service) isBodyDamaged(ctx context.Context, version *catalog.Version, readsWhole bool) (bool, error) {
	size := version.GetStoredSize()
	if size == 0 || isBodyLost(version) {
		return false, nil
	}
	err, end := objects.ErrBodyNotLost, int64(0)
	for index := 0; end < size && errors.Is(err, objects.ErrBodyNotLost); index++ {
		if index < len(version.Location) {
			end += version.Location[index].Length
		} else {
			end = size
		}
		err = s.config.Objects.CheckRangeDamaged(ctx, version, min(end, size)-1, 1)
	}
	if readsWhole && errors.Is(err, objects.ErrBodyNotLost) {
		err = s.config.Objects.CheckBodyDamaged(ctx, version)
	}
	if errors.Is(err, objects.ErrBodyNotLost) {
		return false, nil
	}
	if errors.Is(err, extent.ErrUnavailable) && ctx.Err() == nil && s.isShortAfterRestore(ctx, version) {
		return true, nil
	}
	return err == nil, err
}

// isShortAfterRestore reports whether the body is in an extent whose end the drives lacked after a restore with absent members.
// No read can prove that their journals lack it too, and they may never return. A body that was sent again is in a newer extent.
func (s *Service) isShortAfterRestore(ctx context.Context, version *catalog.Version) bool {
	if version.IsTiered() {
		return false
	}
	var short []record.ExtentID
	properties, _ := s.config.Reports.ListProperties(ctx, version.BodySet, catalog.ShortExtentsProperty) // the caller returns the read's error
	return len(properties) > 0 && json.Unmarshal(properties[0].Value, &short) == nil &&
		slices.ContainsFunc(version.Location, func(span record.Range) bool { return slices.Contains(short, span.Extent) })
}

// isRemoteObjectGone is false for an object that its tier denies or has archived, which may be intact.
func (s *Service) isRemoteObjectGone(ctx context.Context, version *catalog.Version) bool {
	return provesLoss(s.readStoredBody(ctx, version))
}

func (s *Service) readStoredBody(ctx context.Context, version *catalog.Version) error {
	body, err := s.config.Objects.OpenStoredBody(ctx, version, 0, version.GetStoredSize())
	if err == nil {
		_, err = io.Copy(io.Discard, body)
		_ = body.Close() // the read has reported any error
	}
	return err
}

func provesLoss(err error) bool {
	return objects.ProvesDamage(err) && !matchesAny(err, tier.ErrAccessDenied, tier.ErrObjectArchived)
}

// listLossPage skips the sets without losses. The last page of a set has its lost remote objects.
func (s *Service) listLossPage(ctx context.Context, bucket clustermap.PeerBucket, query archive.LossQuery) (names []versionName, next archive.LossQuery, _ error) {
	m := s.config.Agent.GetMap()
	for next = query; len(names) == 0 && next.Set <= m.LastIDs.Set; {
		page, err := s.config.ListLosses(ctx, next)
		if err != nil {
			return nil, next, err
		}
		if slices.ContainsFunc(page.Restores, func(report archive.Report) bool { return !report.IsChecked }) {
			return nil, next, fmt.Errorf("%w: set %d has not listed the bodies that its restore has lost", catalog.ErrUnavailable, next.Set)
		}
		for _, lost := range page.Versions {
			if lost.Bucket == bucket.Name && lost.VersionID != "" {
				names = append(names, versionName{Key: lost.Key, ID: lost.VersionID})
			}
		}
		if next.Page++; next.Page >= page.PageCount {
			if slices.Contains(m.ListLiveSets(), next.Set) {
				remote, err := s.listLostRemoteObjects(ctx, bucket.ID, next.Set)
				if names = append(names, remote...); err != nil {
					return nil, next, err
				}
			}
			next = archive.LossQuery{Set: next.Set + 1}
		}
		if len(page.Versions) > 0 { // of other buckets, which bound the time of a request too
			break
		}
	}
	if next.Set > m.LastIDs.Set {
		next = archive.LossQuery{}
	}
	return names, next, nil
}

func (s *Service) listLostRemoteObjects(ctx context.Context, bucket clustermap.BucketID, set clustermap.SetID) (names []versionName, _ error) {
	entries, err := lifecycle.ListLostVersions(ctx, s.config.Reports, set)
	for _, entry := range entries {
		if entry.Bucket != bucket {
			continue
		}
		version, err := s.config.Objects.GetVersion(ctx, &catalog.GetRequest{
			Target: catalog.Target{Bucket: bucket, Key: entry.Key}, Version: catalog.Selector{Sequence: entry.Sequence},
		})
		if err == nil {
			names = append(names, versionName{Key: entry.Key, ID: version.VersionID()})
		} else if !errors.Is(err, catalog.ErrNoSuchVersion) {
			return nil, err
		}
	}
	return names, err
}

// findDamagedBodies names a listed version only if a new read shows the damage, because a scan may have replaced its body.
func (s *Service) findDamagedBodies(ctx context.Context, query damageQuery) (page damagePage, err error) {
	if query.Page.Set != 0 {
		if query.Versions, page.Next, err = s.listLossPage(ctx, query.Bucket, query.Page); err != nil {
			return page, err
		}
	}
	page.Versions, err = s.filterVersions(ctx, query.Bucket.ID, query.Versions, func(ctx context.Context, version *catalog.Version) (bool, error) {
		return s.isBodyDamaged(ctx, version, query.ReadsWhole)
	})
	return page, err
}

// dropDamagedBodies drops only bodies that this site lists as lost, whatever the primary names.
// It first copies the readable ranges to the quarantine, unless the primary has confirmed that it has the body.
func (s *Service) dropDamagedBodies(ctx context.Context, request lostBodiesRequest) (next archive.LossQuery, _ error) {
	bucket, err := s.findReplica(request.Bucket, request.Link)
	if err != nil {
		return next, err
	}
	names, next, err := s.listLossPage(ctx, request.Bucket, request.Query)
	if err != nil {
		return next, err
	}
	isConfirmed := len(request.Versions) > 0
	if isConfirmed {
		isListed := make(map[versionName]bool, len(names))
		for _, name := range names {
			isListed[name] = true
		}
		names = slices.DeleteFunc(request.Versions, func(name versionName) bool { return !isListed[versionName{Key: name.Key, ID: name.ID}] })
	}
	_, err = s.filterVersions(ctx, bucket.ID, names, func(ctx context.Context, version *catalog.Version) (bool, error) {
		isDamaged, err := s.isBodyDamaged(ctx, version, true)
		if !isDamaged || version.IsTiered() && (!isConfirmed || !s.isRemoteObjectGone(ctx, version)) {
			return false, err
		}
		if !isConfirmed {
			if err := s.salvageBody(ctx, bucket, version); err != nil {
				return false, err
			}
		}
		return true, s.config.Catalog.DropMirroredBody(ctx, catalog.Target{Bucket: bucket.ID, Key: version.Key}, request.Link, version.Sequence)
	})
	return next, err
}
