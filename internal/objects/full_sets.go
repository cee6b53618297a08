package objects

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// A set refuses a write when its drives or its catalog are full, which can precede the diversion of its slots.
// So every write of a client has the slots diverted, and is repeated at the new owner. A refusal has no effect.

// retryOnFullSet repeats store for as long as it fails in a full set that has then handed target off.
func (s *Service) retryOnFullSet(target catalog.Target, store func() error) error {
	return s.retryStreamOnFullSet(target, 0, store)
}

// retryStreamOnFullSet is retryOnFullSet for a body of bodyBytes, which may be too large even for a set that is not full.
func (s *Service) retryStreamOnFullSet(target catalog.Target, bodyBytes int64, store func() error) error {
	for {
		assignment := s.getAssignment(target)
		if err := store(); !s.hasLeftFullSet(target, assignment, bodyBytes, err) {
			return err
		}
	}
}

// IsFull reports whether a write has failed with err because its set has no space.
func IsFull(err error) bool {
	return errors.Is(err, catalog.ErrFull) || errors.Is(err, extent.ErrNoSpace)
}

func (s *Service) getAssignment(target catalog.Target) clustermap.Assignment {
	clusterMap := s.view.GetMap()
	return clusterMap.GetAssignment(clusterMap.HashSlot(target.Bucket, target.Key))
}

// hasLeftFullSet reports whether err says that a set is full, and the key has changed its owner since assignment.
// After a change during the write, the refusal may be another set's, so it causes no diversion.
func (s *Service) hasLeftFullSet(target catalog.Target, assignment clustermap.Assignment, bodyBytes int64, err error) bool {
	if !errors.Is(err, extent.ErrNoSpace) {
		bodyBytes = 0
	}
	hasLeft := func() bool {
		current := s.getAssignment(target)
		return current.Owner != assignment.Owner || current.Epoch != assignment.Epoch
	}
	return IsFull(err) && (hasLeft() || s.divertFullSets != nil && s.divertFullSets(assignment.Owner, bodyBytes) == nil && hasLeft())
}

// CreateUpload is the catalog's operation, repeated if a full set hands the key off.
func (s *Service) CreateUpload(
	ctx context.Context, target catalog.Target, attributes Attributes, checksum record.Checksum,
) (upload record.Sequence, err error) {
	err = s.retryOnFullSet(target, func() error {
		upload, err = s.ObjectClient.CreateUpload(ctx, target, attributes, checksum)
		return err
	})
	return upload, err
}

// UpdateVersion is the catalog's operation, repeated if a full set hands the key off.
func (s *Service) UpdateVersion(
	ctx context.Context, request *catalog.UpdateRequest,
) (result catalog.WriteResult, err error) {
	err = s.retryOnFullSet(request.Target, func() error {
		result, err = s.ObjectClient.UpdateVersion(ctx, request)
		return err
	})
	return result, err
}

// DeleteVersion is the catalog's operation, repeated if a full set hands the key off.
func (s *Service) DeleteVersion(
	ctx context.Context, request *catalog.DeleteRequest,
) (result catalog.WriteResult, err error) {
	err = s.retryOnFullSet(request.Target, func() error {
		if err = s.deleteOrphanedNullVersions(ctx, request); err == nil {
			result, err = s.ObjectClient.DeleteVersion(ctx, request)
		}
		return err
	})
	if err == nil && request.Version.IsLatest() {
		err = s.deleteReplacedNullVersions(ctx, request.Target, result)
	}
	return result, err
}
