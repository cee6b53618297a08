package objects

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
)

const (
	// pullConcurrency overlaps the copies of parts, and bounds their buffers.
	pullConcurrency = 16
	// Parts are listed in small pages, so that those which the walk moves meanwhile are not copied again.
	pullPageParts   = 32
	maxPullAttempts = 8
)

// CompleteUpload creates a version from an upload's parts, without copying those
// that the owner holds. A version's body lies in one set, so parts that are still
// on a source are first pulled to the owner, also while no run is active.
func (s *Service) CompleteUpload(ctx context.Context, request *catalog.CompleteRequest) (catalog.PutResult, error) {
	if err := s.checkPartsReadable(ctx, request); err != nil {
		return catalog.PutResult{}, err
	}
	var pullErr error
	for attempt := 0; ; attempt++ {
		result, err := s.CommitUpload(ctx, request)
		if err == nil {
			err = s.deleteReplacedNullVersions(ctx, request.Target, result.WriteResult)
		}
		if !errors.Is(err, catalog.ErrPartNotLocal) {
			return result, err
		}
		if attempt == maxPullAttempts {
			if IsFull(pullErr) {
				return result, fmt.Errorf("copy the parts to the set that owns the key: %w", pullErr)
			}
			return result, fmt.Errorf("%w: %w", catalog.ErrUnavailable, errors.Join(err, pullErr))
		}
		// A pull also fails if the walk moves the part meanwhile, so the next commit decides.
		pullErr = s.pullParts(ctx, request)
	}
}

func (s *Service) pullParts(ctx context.Context, request *catalog.CompleteRequest) error {
	return s.visitListedParts(ctx, request, func(part *catalog.Version) error {
		if _, owner := s.GetOwner(request.Bucket, request.Key); part.BodySet == owner {
			return nil
		}
		return s.pullPart(ctx, part)
	})
}

// visitListedParts concurrently visits the parts with a body that request lists, and returns the first error.
func (s *Service) visitListedParts(ctx context.Context, request *catalog.CompleteRequest, visit func(*catalog.Version) error) error {
	isListed := make(map[uint16]bool, len(request.Parts))
	for _, part := range request.Parts {
		isListed[part.Number] = true
	}
	var group errgroup.Group
	group.SetLimit(pullConcurrency)
	listRequest := catalog.ListPartsRequest{Target: request.Target, Upload: request.Upload, MaxParts: pullPageParts}
	for {
		page, err := s.ListParts(ctx, &listRequest)
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		for _, part := range page.Parts {
			if listRequest.AfterPart = int(part.PartNumber); isListed[part.PartNumber] && part.GetStoredSize() > 0 {
				group.Go(func() error { return visit(&part) })
			}
		}
		if !page.IsTruncated {
			return group.Wait()
		}
	}
}

// pullPart verifies its copy as the walk does: the reader checks the CRC taken at
// upload, and each target drive reads back what it stored.
func (s *Service) pullPart(ctx context.Context, part *catalog.Version) error {
	source, err := s.OpenStoredBody(ctx, part, 0, part.GetStoredSize())
	if err != nil {
		return err
	}
	err = s.streamAndCommit(ctx, catalog.Target{Bucket: part.Bucket, Key: part.Key}, source, part.GetStoredSize(), func(body storedBody) error {
		if err := body.writer.Verify(); err != nil {
			return err
		}
		return s.PullPart(ctx, &part.Identity, body.Body)
	})
	return errors.Join(err, source.Close())
}
