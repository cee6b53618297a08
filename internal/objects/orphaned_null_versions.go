package objects

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// orphanPageVersions is the page size of a search for null versions.
	orphanPageVersions = 1000
	// A node remembers the searches of up to maxSearchedHistories keys with at least minRememberedVersions each.
	maxSearchedHistories, minRememberedVersions = 10_000, 100
)

// searchedHistories has keys that have no orphaned null version. Only a further loss can give them one.
type searchedHistories struct {
	mutex sync.Mutex
	keys  map[searchedHistory]struct{}
}

type searchedHistory struct {
	bucket       clustermap.BucketID
	key          string
	lossRevision uint64 // from before the search
}

func (h *searchedHistories) contains(history searchedHistory) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	_, isSearched := h.keys[history]
	return isSearched
}

func (h *searchedHistories) add(history searchedHistory) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.keys == nil || len(h.keys) == maxSearchedHistories {
		h.keys = map[searchedHistory]struct{}{}
	}
	history.key = strings.Clone(history.key) // It may alias a request's buffer.
	h.keys[history] = struct{}{}
}

// deleteOrphanedNullVersions precedes a delete of the null version, and deletes the older ones that a loss has brought back.
// The owner's own search is bounded by the size of a log entry, so other versions can hide one from it.
func (s *Service) deleteOrphanedNullVersions(ctx context.Context, request *catalog.DeleteRequest) error {
	if current := s.view.GetSettings(); !request.Version.Null || current.GetTombstoneLossEpoch() == 0 ||
		current.GetBucketSummary(request.Bucket).Versioning == clustermap.VersioningOff {
		return nil
	}
	sequences, _, err := s.listNullSequences(ctx, request.Target, record.Sequence{})
	if len(sequences) == 0 || err != nil {
		return err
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

// deleteReplacedNullVersions follows a write with result. If that has replaced the null version, it deletes the older ones likewise.
func (s *Service) deleteReplacedNullVersions(ctx context.Context, target catalog.Target, result catalog.WriteResult) error {
	current := s.view.GetSettings()
	lossEpoch := current.GetTombstoneLossEpoch()
	if lossEpoch == 0 || !result.Null || result.Versioning != clustermap.VersioningSuspended || s.GetFormatVersion() < clustermap.FormatVersion6 {
		return nil
	}
	history := searchedHistory{target.Bucket, target.Key, current.GetTombstoneLossRevision()}
	if s.searchedHistories.contains(history) {
		return nil
	}
	ctx = catalog.WithOrigin(ctx, &catalog.Origin{EventType: clustermap.EventPut}) // The deletes belong to the write, and have no events.
	after := result.Sequence
	if after.Epoch > lossEpoch {
		after = record.Sequence{Epoch: lossEpoch + 1}
	}
	sequences, versionCount, err := s.listNullSequences(ctx, target, after)
	for _, sequence := range sequences {
		if err == nil {
			_, err = s.ObjectClient.DeleteVersion(ctx, &catalog.DeleteRequest{Target: target, Version: catalog.Selector{Sequence: sequence}})
		}
	}
	if err == nil && versionCount >= minRememberedVersions {
		s.searchedHistories.add(history)
	}
	if err == nil || errors.Is(err, catalog.ErrAppendOnly) { // Such a key may add a version, and may remove none.
		return nil
	}
	// The cause is not wrapped, because a refusal would deny the write's effect.
	return fmt.Errorf("%w: the null version is stored, but an older one may remain: %s", catalog.ErrOutcomeUnknown, err.Error())
}

// listNullSequences returns those of the key's null versions that are older than after, or of all if that is zero. It has read versionCount versions.
func (s *Service) listNullSequences(
	ctx context.Context, target catalog.Target, after record.Sequence,
) (sequences []record.Sequence, versionCount int, _ error) {
	for {
		page, isLast, err := s.ListHistoryPage(ctx, target, after, orphanPageVersions)
		if err != nil {
			return nil, 0, err
		}
		versionCount += len(page)
		for index := range page {
			if after = page[index].Sequence; page[index].Null {
				sequences = append(sequences, after)
			}
		}
		if isLast {
			return sequences, versionCount, nil
		}
	}
}
