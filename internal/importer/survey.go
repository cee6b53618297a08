package importer

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// ClassTotal counts the versions of one storage class.
type ClassTotal struct {
	Versions int64 `json:"versions"`
	Bytes    int64 `json:"bytes"`
}

// Survey is what a dry run has found in the source's listing.
type Survey struct {
	Keys     int64 `json:"keys"`
	Versions int64 `json:"total_versions"` // with the markers
	Markers  int64 `json:"markers"`
	Bytes    int64 `json:"total_bytes"`
	// The source reads tiered bodies from elsewhere, which may be slow, cost money or fail.
	TieredVersions int64                 `json:"tiered_versions"`
	TieredBytes    int64                 `json:"tiered_bytes"`
	StorageClasses map[string]ClassTotal `json:"storage_classes"`
	// HeadVersions have tags and locks that the listing does not show. Each later pass sends a HEAD request for each.
	HeadVersions int64 `json:"versions_needing_head"`
}

// Add adds other to s.
func (s *Survey) Add(other *Survey) {
	s.Keys, s.Versions = s.Keys+other.Keys, s.Versions+other.Versions
	s.Markers, s.Bytes = s.Markers+other.Markers, s.Bytes+other.Bytes
	s.TieredVersions, s.TieredBytes = s.TieredVersions+other.TieredVersions, s.TieredBytes+other.TieredBytes
	s.HeadVersions += other.HeadVersions
	for class, total := range other.StorageClasses {
		s.addToClass(class, total)
	}
}

func (s *Survey) addToClass(class string, added ClassTotal) {
	if s.StorageClasses == nil {
		s.StorageClasses = map[string]ClassTotal{}
	}
	total := s.StorageClasses[class]
	s.StorageClasses[class] = ClassTotal{total.Versions + added.Versions, total.Bytes + added.Bytes}
}

func (s *Survey) addHistory(history *source.History) {
	s.Keys, s.Versions = s.Keys+1, s.Versions+int64(len(history.Versions))
	for index := range history.Versions {
		version := &history.Versions[index]
		if version.IsMarker {
			s.Markers++
			continue
		}
		class := cmp.Or(version.StorageClass, "STANDARD")
		s.addToClass(class, ClassTotal{1, version.Size})
		if s.Bytes += version.Size; class != "STANDARD" && class != "REDUCED_REDUNDANCY" {
			s.TieredVersions, s.TieredBytes = s.TieredVersions+1, s.TieredBytes+version.Size
		}
		if version.Attributes == nil {
			s.HeadVersions++
		}
	}
}

// SurveyRequest continues a dry run. The first has no ranges.
type SurveyRequest struct {
	StartRequest
	Ranges []clustermap.KeyRange `json:"ranges,omitempty"`
}

// SurveyPage is the result of one SurveyRequest. The dry run has ended if no range remains.
type SurveyPage struct {
	Survey
	Remaining []clustermap.KeyRange `json:"remaining"`
}

// SurveySource lists the source for a few seconds, and changes nothing. The caller holds the position,
// so a dry run of any length needs no state in the cluster.
func (s *Service) SurveySource(ctx context.Context, request SurveyRequest) (page SurveyPage, err error) {
	bucket, _, client, err := s.openSource(ctx, &request.StartRequest)
	if err != nil {
		return page, err
	}
	defer client.Close()
	if len(request.Ranges) == 0 {
		request.Ranges = []clustermap.KeyRange{{}}
		if _, err = inspectSource(ctx, client); err == nil && bucket != nil && bucket.Import == nil {
			err = s.checkEmpty(ctx, bucket)
		}
		if err != nil {
			return page, err
		}
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	deadline, splitCount := time.Now().Add(surveyDuration), min(surveyRanges/len(request.Ranges), maxSplitRanges)
	for _, keys := range request.Ranges {
		group.Go(func() error {
			found, err := surveyRange(ctx, client, keys, deadline, splitCount)
			mutex.Lock()
			defer mutex.Unlock()
			page.Add(&found.Survey)
			page.Remaining = append(page.Remaining, found.Remaining...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return page, fmt.Errorf("list the source: %w", err)
	}
	return page, nil
}

// surveyRange lists keys until deadline, and divides what remains into at most splitCount ranges.
func surveyRange(
	ctx context.Context, client *source.Client, keys clustermap.KeyRange, deadline time.Time, splitCount int,
) (page SurveyPage, err error) {
	for isDue := false; !isDue; isDue = time.Now().After(deadline) {
		histories, isLast, err := client.ListKeys(ctx, string(keys.After), string(keys.Through))
		for index := range histories {
			page.addHistory(&histories[index])
			keys.After = clustermap.KeyBound(histories[index].Key)
		}
		if err != nil || isLast {
			return page, err
		}
	}
	if page.Remaining = []clustermap.KeyRange{keys}; splitCount > 1 {
		page.Remaining, err = splitRange(ctx, client, keys, splitCount)
	}
	return page, err
}
