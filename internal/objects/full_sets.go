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
	for {
		_, owner := s.GetOwner(target.Bucket, target.Key)
		if err := store(); !s.hasLeftFullSet(target, owner, err) {
			return err
		}
	}
}

// IsFull reports whether a write has failed with err because its set has no space.
func IsFull(err error) bool {
	return errors.Is(err, catalog.ErrFull) || errors.Is(err, extent.ErrNoSpace)
}

// hasLeftFullSet reports whether err says that owner is full, and the key now has another owner.
func (s *Service) hasLeftFullSet(target catalog.Target, owner clustermap.SetID, err error) bool {
	if !IsFull(err) || s.divertFullSets == nil || s.divertFullSets(owner) != nil {
		return false
	}
	_, currentOwner := s.GetOwner(target.Bucket, target.Key)
	return currentOwner != owner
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
		result, err = s.ObjectClient.DeleteVersion(ctx, request)
		return err
	})
	return result, err
}
