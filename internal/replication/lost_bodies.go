package replication

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
)

// A restore of a set keeps the records of the bodies that were only staged, so a comparison finds nothing wrong with them.
// Each scan therefore starts by making the replica mark those as lost, after which it asks for them like for a version that it lacks.

// lostBodiesRequest names one page of the losses of one of the replica's sets. The reply is the next, or has the set 0.
type lostBodiesRequest struct {
	Bucket clustermap.PeerBucket `json:"bucket"`
	Link   uint64                `json:"link"`
	Query  archive.LossQuery     `json:"query"`
}

func (p *bucketPair) markLostBodies(ctx context.Context, link uint64) (err error) {
	request := lostBodiesRequest{Bucket: p.replica.bucket, Link: link, Query: archive.LossQuery{Set: 1}}
	for request.Query.Set != 0 && err == nil {
		request.Query, err = callSite[archive.LossQuery](ctx, p.replica.site, routeLostBodies, request)
	}
	return err
}

// markLostPage skips the sets without losses.
func (s *Service) markLostPage(ctx context.Context, request lostBodiesRequest) (next archive.LossQuery, _ error) {
	var page archive.LossPage
	for next = request.Query; len(page.Versions) == 0; {
		if next.Set > s.config.Agent.GetMap().LastIDs.Set {
			return archive.LossQuery{}, nil
		}
		var err error
		if page, err = s.config.ListLosses(ctx, next); err != nil {
			return next, err
		}
		if next.Page++; next.Page >= page.PageCount {
			next = archive.LossQuery{Set: next.Set + 1}
		}
	}
	var keys, ids []string
	for _, lost := range page.Versions {
		if lost.Bucket == request.Bucket.Name && lost.VersionID != "" {
			keys, ids = append(keys, lost.Key), append(ids, lost.VersionID)
		}
	}
	return next, forEachKey(ctx, keys, func(ctx context.Context, index int, key string) error {
		return s.markLostBody(ctx, catalog.Target{Bucket: request.Bucket.ID, Key: key}, ids[index], request.Link)
	})
}

// markLostBody changes only a version whose body a new read proves to be damaged. An earlier scan may have replaced it.
func (s *Service) markLostBody(ctx context.Context, target catalog.Target, id string, link uint64) error {
	version, err := s.getVersion(ctx, target, id)
	if err == nil && len(version.Location) > 0 && !version.IsTiered() {
		if err = s.config.Objects.CheckBodyDamaged(ctx, version); err == nil {
			err = s.config.Catalog.DropMirroredBody(ctx, target, link, version.Sequence)
		}
	}
	if err == nil || errors.Is(err, catalog.ErrNoSuchVersion) || matchesAny(err, objects.ErrBodyNotLost, objects.ErrDeletedDuringRead) {
		return nil
	}
	return fmt.Errorf("version %s of key %q, which a restore lists as lost: %w", id, target.Key, err)
}
