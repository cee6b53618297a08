package controlstate

import (
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// ImportUpdate replaces a bucket's checkpoint. Within one pass, its failures are appended.
type ImportUpdate struct {
	Bucket   clustermap.BucketID       `json:"Bucket"`
	Progress clustermap.ImportProgress `json:"Progress"`
}

// applyImportUpdate also drops the checkpoints of deleted buckets.
func (s *State) applyImportUpdate(update *ImportUpdate) {
	previous, progress := s.Imports[update.Bucket], update.Progress
	if previous.Pass == progress.Pass {
		progress.Failures = slices.Concat(previous.Failures, progress.Failures)
	}
	s.Imports = maps.Collect(maps.All(s.Imports))
	s.Imports[update.Bucket] = progress
	maps.DeleteFunc(s.Imports, func(id clustermap.BucketID, _ clustermap.ImportProgress) bool {
		_, exists := s.Settings.FindBucketSummary(id)
		return !exists
	})
}
