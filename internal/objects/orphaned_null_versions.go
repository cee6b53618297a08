package objects

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// orphanPageVersions is the page size of a search for null versions.
const orphanPageVersions = 1000

// deleteOrphanedNullVersions precedes a delete of the null version, and deletes the older ones that a loss has brought back.
// The owner's own search is bounded by the size of a log entry, so other versions can hide one from it.
func (s *Service) deleteOrphanedNullVersions(ctx context.Context, request *catalog.DeleteRequest) error {
	if current := s.view.GetSettings(); !request.Version.Null || current.GetTombstoneLossEpoch() == 0 ||
		current.GetBucketSummary(request.Bucket).Versioning == clustermap.VersioningOff {
		return nil
	}
	var sequences []record.Sequence
	for after, isLast := (record.Sequence{}), false; !isLast; {
		page, hasEnded, err := s.ListHistoryPage(ctx, request.Target, after, orphanPageVersions)
		if err != nil {
			return err
		}
		for index := range page {
			if after = page[index].Sequence; page[index].Null {
				sequences = append(sequences, after)
			}
		}
		isLast = hasEnded
	}
	if len(sequences) == 0 {
		return nil
	}
	// This read follows the search, so a null version that was written during it is no orphan.
	current, err := s.GetVersion(ctx, &catalog.GetRequest{Target: request.Target, Version: request.Version})
	if err != nil && !errors.Is(err, catalog.ErrNoSuchVersion) {
		return err
	}
	for _, sequence := range sequences {
		orphan := catalog.DeleteRequest{Target: request.Target, Version: catalog.Selector{Sequence: sequence}, BypassGovernance: request.BypassGovernance}
		if current == nil {
			orphan.Conditions = request.Conditions
		} else if sequence.Compare(current.Sequence) >= 0 {
			continue
		}
		if _, err := s.ObjectClient.DeleteVersion(ctx, &orphan); err != nil {
			return err
		}
	}
	return nil
}
