package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// The states of an import that has ended. Until then it has the state of its newest pass.
const (
	StateFinished = control.RunState(clustermap.ImportFinished)
	StateAborted  = control.RunState(clustermap.ImportAborted)
)

// StatusQuery asks for the status of a bucket's import.
type StatusQuery struct {
	Bucket       string `json:"bucket"`
	WithFailures bool   `json:"with_failures,omitempty"`
}

// Status describes an import and its newest pass.
type Status struct {
	Bucket       string           `json:"bucket"`
	SourceURLs   []string         `json:"source_urls"`
	SourceBucket string           `json:"source_bucket"`
	Pass         uint32           `json:"pass"`
	State        control.RunState `json:"state"`
	Message      string           `json:"message,omitempty"` // why the pass is stalled or has failed
	clustermap.ImportCounts
	ChangedVersions int64 `json:"changed_versions"`
	// ExpectedVersions is what the previous complete pass found, or zero.
	ExpectedVersions  int64     `json:"expected_versions"`
	VersionsPerSecond float64   `json:"versions_per_second"`
	BytesPerSecond    float64   `json:"bytes_per_second"`
	ETASeconds        *float64  `json:"eta_seconds"`
	StartTime         time.Time `json:"start_time"` // of the pass
	ElapsedSeconds    float64   `json:"elapsed_seconds"`
	EndTime           time.Time `json:"end_time,omitzero"` // of the import
	CanFinish         bool      `json:"can_finish"`
	// RefusalReason says why the import cannot be finished, and what to do.
	RefusalReason string                     `json:"obstacle,omitempty"`
	Failures      []clustermap.ImportFailure `json:"failures,omitempty"`
	// UncopiedSettings is set only in the reply to a start.
	UncopiedSettings []source.UncopiedSetting `json:"uncopied_settings,omitempty"`
}

// IsActive reports whether the pass is still working.
func (s *Status) IsActive() bool {
	return s.State == control.RunRunning || s.State == control.RunStalled
}

// GetStatus returns the status of an import, as of its last checkpoint.
func (s *Service) GetStatus(ctx context.Context, query StatusQuery) (Status, error) {
	found, err := s.config.Agent.GetImport(ctx, control.ImportQuery(query))
	if err != nil {
		return Status{}, err
	}
	if found.Bucket == nil || found.Bucket.Import == nil {
		return Status{}, newNoImportError(query.Bucket)
	}
	if found.Bucket.GetActivePass() == 0 && found.Progress.Pass == found.Bucket.Import.Pass {
		err = s.countPendingChanges(ctx, found.Bucket.ID, &found.Progress)
	}
	status := describeImport(found.Bucket, found.Progress)
	if err != nil {
		status.Message = fmt.Sprintf("the counts may omit up to %d updates and deletions: %v", len(found.Progress.PendingChanges), err)
	}
	return status, nil
}

func describeImport(bucket *clustermap.Bucket, checkpoint clustermap.ImportProgress) Status {
	current := bucket.Import
	hasEnded := checkpoint.Pass == current.Pass && current.Pass != 0 && len(checkpoint.Ranges) == 0
	if checkpoint.Pass != current.Pass {
		checkpoint = clustermap.ImportProgress{}
	}
	status := Status{
		Bucket: bucket.Name, SourceURLs: current.Source.URLs, SourceBucket: current.Source.Bucket, Pass: current.Pass,
		ImportCounts: checkpoint.Counts, ChangedVersions: checkpoint.Counts.CountChanges(),
		ExpectedVersions: checkpoint.ExpectedVersions,
		StartTime:        current.StartTime, EndTime: current.EndTime,
		ElapsedSeconds: max(cmp.Or(checkpoint.UpdateTime, current.StartTime).Sub(current.StartTime).Seconds(), 0),
		Failures: slices.SortedStableFunc(slices.Values(checkpoint.Failures), func(a, b clustermap.ImportFailure) int {
			return cmp.Compare(a.Key, b.Key)
		}),
	}
	if checkpoint.HasFoundChange {
		status.ChangedVersions = max(status.ChangedVersions, 1)
	}
	switch {
	case !bucket.IsImporting():
		status.State = control.RunState(current.State)
	case hasEnded && status.FailedVersions > 0:
		status.State, status.Message = control.RunFailed,
			fmt.Sprintf("%d versions could not be imported", status.FailedVersions)
	case hasEnded:
		status.State = control.RunCompleted
	case current.State == clustermap.ImportStopped:
		status.State = control.RunStopped
	case checkpoint.StallReason != "":
		status.State, status.Message = control.RunStalled, checkpoint.StallReason
	default:
		status.State, status.ETASeconds = control.RunRunning, checkpoint.RemainingSeconds
		status.VersionsPerSecond, status.BytesPerSecond = checkpoint.VersionsPerSecond, checkpoint.BytesPerSecond
	}
	if hasEnded && status.ElapsedSeconds > 0 {
		status.VersionsPerSecond = float64(status.Versions) / status.ElapsedSeconds
		status.BytesPerSecond = float64(status.CopiedBytes) / status.ElapsedSeconds
	}
	status.RefusalReason = status.findRefusalReason()
	status.CanFinish = status.RefusalReason == "" && status.State == control.RunCompleted
	return status
}

func (s *Status) findRefusalReason() string {
	nextPass := fmt.Sprintf("run `poolstore import start %s`", s.Bucket)
	switch {
	case s.State == StateFinished:
		return ""
	case s.State == StateAborted:
		return "it was aborted"
	case s.IsActive():
		return fmt.Sprintf("pass %d is still %s", s.Pass, s.State)
	case s.State == control.RunStopped:
		return fmt.Sprintf("pass %d was stopped; %s", s.Pass, nextPass)
	case s.FailedVersions > 0:
		return fmt.Sprintf("pass %d could not import %d versions, which `poolstore import report %s` names; "+
			"%s, and resolve at the source those that fail again", s.Pass, s.FailedVersions, s.Bucket, nextPass)
	case s.ChangedVersions > 0:
		return fmt.Sprintf("pass %d found %d versions to change; stop all writes to the source, and %s "+
			"until a pass finds none", s.Pass, s.ChangedVersions, nextPass)
	case s.UncomparedVersions > 0:
		return fmt.Sprintf("pass %d did not compare tags and locks; %s without --listing-only", s.Pass, nextPass)
	}
	return ""
}
