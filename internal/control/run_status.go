package control

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
)

// RunStatus describes a run.
type RunStatus struct {
	RunID           clustermap.RunID   `json:"run_id"`
	Kind            clustermap.RunKind `json:"kind"`
	Pool            string             `json:"pool,omitempty"`
	State           RunState           `json:"state"`
	Message         string             `json:"message,omitempty"` // why the run stalls or failed
	TotalVersions   int64              `json:"total_versions"`
	MovedVersions   int64              `json:"moved_versions"`
	DeletedVersions int64              `json:"deleted_versions"` // by clients, before they were moved
	FailedVersions  int64              `json:"failed_versions"`
	TotalBytes      int64              `json:"total_bytes"`
	MovedBytes      int64              `json:"moved_bytes"`
	// UnreadableVersions is a part of FailedVersions. The rest differ on their target.
	UnreadableVersions int64 `json:"unreadable_versions"`
	// WaitingVersions have not failed, but have made no progress for clustermap.ProgressDeadline.
	WaitingVersions int64 `json:"waiting_versions"`
	// SourceSets still hold versions of the run. It is empty once a later run has started.
	SourceSets []clustermap.SetID `json:"source_sets,omitempty"`
	// Flows is the work that remains in the sources' running walks.
	Flows []FlowStatus `json:"flows,omitempty"`
	// Retrying is set while the state is failed only because nothing progresses. The run is then still active.
	Retrying bool `json:"retrying"`
	// Progress is the fraction of the work, by versions and bytes, that is done.
	// It never decreases, and is 1 only for a completed run.
	Progress float64 `json:"progress"`
	// ExtensionCount is how often an active rebalance has added versions to its total.
	ExtensionCount int `json:"extension_count,omitempty"`
	// ETASeconds excludes pauses. It is nil while an active run has no measurable rate, and zero once it has ended.
	ETASeconds        *float64   `json:"eta_seconds"`
	VersionsPerSecond float64    `json:"versions_per_second"` // recent, or the average of an ended run
	BytesPerSecond    float64    `json:"bytes_per_second"`
	StartTime         time.Time  `json:"start_time"`
	EndTime           time.Time  `json:"end_time,omitzero"`
	ElapsedSeconds    float64    `json:"elapsed_seconds"`
	StartedBy         string     `json:"started_by"`
	EndedBy           string     `json:"ended_by,omitempty"`
	Account           RunAccount `json:"account"`
	// Drain is set only in the first result of a query, if its pool had earlier decommission runs.
	Drain *DrainAccount `json:"drain,omitempty"`
	// SafeToPowerOff is set if the account balances, the pool was proven empty and retired, and no GET needs it.
	SafeToPowerOff bool `json:"safe_to_power_off"`
}

// FlowStatus is the work that one set has left to move to another.
type FlowStatus struct {
	SourceSet         clustermap.SetID `json:"source_set"`
	TargetSet         clustermap.SetID `json:"target_set"`
	RemainingVersions int64            `json:"remaining_versions"`
	RemainingBytes    int64            `json:"remaining_bytes"`
}

// RunQuery selects runs. A zero field matches every run.
type RunQuery struct {
	ID    clustermap.RunID   `json:"run_id,omitempty"`
	Kind  clustermap.RunKind `json:"kind,omitempty"`
	Pool  string             `json:"pool,omitempty"`
	Limit int                `json:"limit,omitempty"`
}

// isPoolNameReused reports whether the run's pool was removed and another now has its name.
func (r *RunRecord) isPoolNameReused(m *clustermap.Map) bool {
	pool := m.GetPoolByName(r.PoolName)
	return pool != nil && pool.ID != r.Pool
}

func (q RunQuery) matchesRun(m *clustermap.Map, run *RunRecord) bool {
	return (q.ID == 0 || q.ID == run.ID) && (q.Kind == "" || q.Kind == run.Kind) &&
		(q.Pool == "" || strings.EqualFold(q.Pool, run.PoolName) && !run.isPoolNameReused(m))
}

func (r *runSupervisor) handleListRuns(_ context.Context, query RunQuery) ([]RunStatus, error) {
	s, statuses := r.getState(), []RunStatus{}
	for _, run := range slices.Backward(s.Runs) {
		if query.matchesRun(s.Map, &run) && (query.Limit == 0 || len(statuses) < query.Limit) {
			statuses = append(statuses, r.describeRun(s.Map, &run))
			if len(statuses) == 1 {
				statuses[0].Drain = describeDrain(s.Runs, &run, statuses[0].State)
			}
		}
	}
	if len(statuses) == 0 && query.Pool != "" {
		_, err := s.Map.FindPool(query.Pool)
		return statuses, err
	}
	return statuses, nil
}

func (r *runSupervisor) describeRun(m *clustermap.Map, run *RunRecord) RunStatus {
	total := run.Total
	status := RunStatus{
		RunID:              run.ID,
		Kind:               run.Kind,
		Pool:               run.PoolName,
		State:              run.State,
		Message:            run.Message,
		TotalVersions:      total.Sealed.Versions,
		MovedVersions:      total.Moved.Versions,
		DeletedVersions:    total.Deleted.Versions,
		FailedVersions:     total.FailedVersions,
		TotalBytes:         total.Sealed.Bytes,
		MovedBytes:         total.Moved.Bytes,
		UnreadableVersions: total.UnreadableVersions,
		StartTime:          run.StartTime,
		EndTime:            run.EndTime,
		StartedBy:          run.StartedBy,
		EndedBy:            run.EndedBy,
		Account:            describeAccount(total, run.isBalanced()),
		SafeToPowerOff: run.Kind == clustermap.RunDecommission && run.State == RunCompleted && run.isBalanced() &&
			!run.isPoolNameReused(m),
	}
	if status.SafeToPowerOff && r.isPoolRead(m, run.PoolName) {
		status.SafeToPowerOff = false
		status.Message = fmt.Sprintf("%s is empty and retired, but a GET is still reading a deleted version from it; "+
			"keep its nodes running until that ends", run.PoolName)
	}
	for _, set := range slices.Sorted(maps.Keys(run.Reports)) {
		if report := run.Reports[set]; report.FailedVersions > 0 || report.Remaining != (clustermap.Tally{}) {
			status.SourceSets = append(status.SourceSets, set)
		}
	}
	if status.Progress = run.Progress; run.State == RunCompleted {
		status.Progress = 1
	}
	if m.Run != nil && m.Run.ID == run.ID {
		status.ExtensionCount = m.Run.CorrectionCount
	}
	if !run.State.IsActive() {
		status.ETASeconds, status.ElapsedSeconds = new(float64), max(run.EndTime.Sub(run.StartTime).Seconds(), 0)
		if seconds := status.ElapsedSeconds; seconds > 0 {
			status.VersionsPerSecond = math.Round(float64(total.Moved.Versions) / seconds)
			status.BytesPerSecond = math.Round(float64(total.Moved.Bytes) / seconds)
		}
		return status
	}
	status.ElapsedSeconds = max(r.getTime().Sub(run.StartTime).Seconds(), 0)
	status.setObservation(r.observeRun(r.getState(), run))
	return status
}

func (r *runSupervisor) isPoolRead(m *clustermap.Map, pool string) bool {
	return slices.ContainsFunc(m.ListMemberNodes(), func(node clustermap.Node) bool {
		observation := r.monitor.getNodeObservation(node.ID)
		return !observation.isDown() && fault.IsPoolRead(observation.report.Faults, pool)
	})
}

func (s *RunStatus) setObservation(observed runObservation) {
	s.VersionsPerSecond, s.BytesPerSecond = math.Round(observed.VersionsPerSecond), math.Round(observed.BytesPerSecond)
	s.WaitingVersions, s.Flows = observed.waitingVersions, observed.flows
	switch {
	case observed.pauseReason != "":
		s.State, s.Message, s.ETASeconds = RunPaused, observed.pauseReason, observed.RemainingSeconds
		s.VersionsPerSecond, s.BytesPerSecond = 0, 0
	case observed.isOverdue:
		s.State, s.Retrying = RunFailed, true
		impact := "the waiting versions stay on their source"
		if observed.hasUnavailableSet {
			impact = "requests fail for the keys that a set without a quorum owns or still stores"
		}
		s.Message = fmt.Sprintf("no progress for %.0f minutes (%s); %s; retries continue, and the run resumes by itself "+
			"when the cause ends", clustermap.ProgressDeadline.Minutes(), observed.stallReason, impact)
	case observed.stallReason != "":
		s.State, s.Message = RunStalled, observed.stallReason
	default:
		s.ETASeconds = observed.RemainingSeconds
	}
}

// IsActive reports whether the run has not ended.
func (s RunStatus) IsActive() bool { return s.State.IsActive() || s.Retrying }

// describeFailures names the causes of the failed versions of a report.
func describeFailures(total clustermap.WalkReport) string {
	var causes []string
	if total.UnreadableVersions > 0 {
		causes = append(causes,
			fmt.Sprintf("%d versions are damaged on their source and cannot be read", total.UnreadableVersions))
	}
	if count := total.FailedVersions - total.UnreadableVersions; count > 0 {
		causes = append(causes, fmt.Sprintf("%d versions could not be verified on their target", count))
	}
	return strings.Join(causes, ", and ")
}
