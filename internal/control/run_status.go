package control

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Counts is a clustermap.Tally as operators see it. Markers and Tiered are included in Versions.
type Counts struct {
	Versions int64 `json:"versions"`
	Markers  int64 `json:"markers"`
	Tiered   int64 `json:"tiered_versions"`
	Bytes    int64 `json:"bytes"`
}

// RunAccount is the proof of a run: Sealed = Moved + Deleted + Remaining, with equal digests.
type RunAccount struct {
	Sealed       Counts `json:"sealed"`
	Moved        Counts `json:"moved"`
	Deleted      Counts `json:"deleted_by_clients"`
	Remaining    Counts `json:"remaining"` // failed versions included
	SourceDigest string `json:"source_digest"`
	TargetDigest string `json:"target_digest"`
	Balanced     bool   `json:"balanced"`
}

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
	// Progress is the fraction of the versions that are done. It never decreases, and is 1 only for a completed run.
	Progress float64 `json:"progress"`
	// ExtensionCount is how often an active rebalance has added versions to its total.
	ExtensionCount int `json:"extension_count,omitempty"`
	// ETASeconds is nil while an active run has no measurable rate, and zero once it has ended.
	ETASeconds        *float64   `json:"eta_seconds"`
	VersionsPerSecond float64    `json:"versions_per_second"` // recent, or the average of an ended run
	BytesPerSecond    float64    `json:"bytes_per_second"`
	StartTime         time.Time  `json:"start_time"`
	EndTime           time.Time  `json:"end_time,omitzero"`
	ElapsedSeconds    float64    `json:"elapsed_seconds"`
	StartedBy         string     `json:"started_by"`
	EndedBy           string     `json:"ended_by,omitempty"`
	Account           RunAccount `json:"account"`
	// SafeToPowerOff is set if the account balances and the pool was proven empty and retired.
	SafeToPowerOff bool `json:"safe_to_power_off"`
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

func (c *coordinator) handleListRuns(_ context.Context, query RunQuery) ([]RunStatus, error) {
	s, statuses := c.getState(), []RunStatus{}
	for _, run := range slices.Backward(s.Runs) {
		if query.matchesRun(s.Map, &run) && (query.Limit == 0 || len(statuses) < query.Limit) {
			statuses = append(statuses, c.describeRun(s.Map, &run))
		}
	}
	if len(statuses) == 0 && query.Pool != "" {
		_, err := s.Map.FindPool(query.Pool)
		return statuses, err
	}
	return statuses, nil
}

func (c *coordinator) describeRun(m *clustermap.Map, run *RunRecord) RunStatus {
	total := run.Total
	status := RunStatus{
		RunID: run.ID, Kind: run.Kind, Pool: run.PoolName, State: run.State, Message: run.Message,
		TotalVersions: total.Sealed.Versions, MovedVersions: total.Moved.Versions, DeletedVersions: total.Deleted.Versions,
		FailedVersions: total.FailedVersions, TotalBytes: total.Sealed.Bytes, MovedBytes: total.Moved.Bytes,
		StartTime: run.StartTime, EndTime: run.EndTime, StartedBy: run.StartedBy, EndedBy: run.EndedBy,
		Account: RunAccount{Sealed: Counts(total.Sealed), Moved: Counts(total.Moved), Deleted: Counts(total.Deleted), Remaining: Counts(total.Remaining),
			SourceDigest: fmt.Sprintf("%016x", total.SourceDigest), TargetDigest: fmt.Sprintf("%016x", total.TargetDigest), Balanced: run.isBalanced()},
		SafeToPowerOff: run.Kind == clustermap.RunDecommission && run.State == RunCompleted && run.isBalanced() && !run.isPoolNameReused(m),
	}
	if status.Progress = run.Progress; run.State == RunCompleted {
		status.Progress = 1
	}
	if m.Run != nil && m.Run.ID == run.ID {
		status.ExtensionCount = m.Run.CorrectionCount
	}
	if !run.State.IsActive() {
		status.ETASeconds, status.ElapsedSeconds = new(float64), max(run.EndTime.Sub(run.StartTime).Seconds(), 0)
		status.setRates(total.Moved, status.ElapsedSeconds)
		return status
	}
	status.ElapsedSeconds = max(c.getTime().Sub(run.StartTime).Seconds(), 0)
	c.mutex.Lock()
	if c.progress.run == run.ID { // the progress loop may not have sampled these counters yet
		c.progress.addSample(run, c.progress.throttle, time.Now())
	}
	progress := c.progress
	c.mutex.Unlock()
	if progress.run != run.ID {
		progress = progressTracker{}
	}
	processed, seconds, secondsSince := progress.measureWindow(time.Now())
	status.setRates(processed, seconds)
	if status.Message = c.findStallReason(m, run.ID, &progress); status.Message != "" {
		status.State = RunStalled
	} else if cost := getMoveCost(processed); cost > 0 {
		status.ETASeconds = new(math.Round(10*max(getMoveCost(total.Remaining)/cost*seconds-secondsSince, 0)) / 10)
	}
	return status
}

func (s *RunStatus) setRates(processed clustermap.Tally, seconds float64) {
	if seconds > 0 {
		s.VersionsPerSecond, s.BytesPerSecond = math.Round(float64(processed.Versions)/seconds), math.Round(float64(processed.Bytes)/seconds)
	}
}

// findStallReason returns what the active run has been waiting for, or "".
func (c *coordinator) findStallReason(m *clustermap.Map, run clustermap.RunID, progress *progressTracker) string {
	var unavailable []clustermap.SetID
	var reasons []string
	for _, set := range m.ListLiveSets() {
		switch observation := c.getSetObservation(set); {
		case observation.isDown() && time.Since(observation.downSince) >= stallTimeout:
			unavailable = append(unavailable, set)
		case observation.summary.Walk.Run == run && observation.summary.Walk.StallReason != "" && len(reasons) < 3:
			reasons = append(reasons, c.describeSets(m, []clustermap.SetID{set})+": "+observation.summary.Walk.StallReason)
		}
	}
	switch {
	case len(unavailable) > 0:
		return "waiting for a quorum in " + c.describeSets(m, unavailable)
	case progress.blocker != "" && time.Since(progress.blockedSince) >= stallTimeout:
		return progress.blocker
	}
	return strings.Join(reasons, "; ")
}
