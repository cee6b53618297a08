package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
)

// retirementSeconds follows the walks of a decommission: the last control vote moves, and a scan proves the pool empty.
// In simulated time that takes 0.2 to 1.7 s; see journal/bugs/bug-eta-test-failed-once.md.
const retirementSeconds = 1

// RunQuery selects runs. A zero field matches every run.
type RunQuery struct {
	ID    clustermap.RunID   `json:"run_id,omitempty"`
	Kind  clustermap.RunKind `json:"kind,omitempty"`
	Pool  string             `json:"pool,omitempty"`
	Limit int                `json:"limit,omitempty"`
}

func (q RunQuery) matchesRun(m *clustermap.Map, run *controlstate.RunRecord) bool {
	return (q.ID == 0 || q.ID == run.ID) && (q.Kind == "" || q.Kind == run.Kind) &&
		(q.Pool == "" || run.HasPool(m, q.Pool))
}

func (r *runSupervisor) handleListRuns(_ context.Context, query RunQuery) ([]controlstate.RunStatus, error) {
	s, statuses := r.getState(), []controlstate.RunStatus{}
	for _, run := range slices.Backward(s.Runs) {
		if query.matchesRun(s.Map, &run) && (query.Limit == 0 || len(statuses) < query.Limit) {
			statuses = append(statuses, r.describeRun(s.Map, &run))
			if len(statuses) == 1 {
				statuses[0].Drain, statuses[0].LostBodies = s.DescribeDrain(&run, statuses[0].State), s.SumLostBodies(run.ID)
			}
		}
	}
	if len(statuses) == 0 && query.Pool != "" {
		_, err := s.Map.FindPool(query.Pool)
		return statuses, err
	}
	return statuses, nil
}

// describeMachineReuse returns "" if no machine of the run's retired pool can be a member of another pool.
func describeMachineReuse(m *clustermap.Map, run *controlstate.RunRecord) string {
	if reused := run.ListReusedNodes(m); len(reused) > 0 {
		return fmt.Sprintf("%s is empty and retired, but machines of it have joined another pool as %s; keep those running",
			run.FormatPoolNames(), phrase.FormatList(reused))
	}
	if m.GetPool(run.Pool) == nil && len(run.PoolMachines) == 0 { // removed before format version 4
		return fmt.Sprintf("%s is empty and was removed without a record of its machines; "+
			"keep any of them running that have joined another pool", run.PoolName)
	}
	return ""
}

func (r *runSupervisor) describeRun(m *clustermap.Map, run *controlstate.RunRecord) controlstate.RunStatus {
	total := run.Total
	status := controlstate.RunStatus{
		RunID:              run.ID,
		Kind:               run.Kind,
		Pool:               run.FormatPoolNames(),
		Pools:              run.ListPoolNames(),
		State:              run.State,
		Message:            run.Message,
		TotalVersions:      total.Sealed.Versions,
		MovedVersions:      max(total.Moved.Versions, run.RolledBackMoved.Versions) - total.Bodiless.Versions,
		BodilessVersions:   total.Bodiless.Versions,
		DeletedVersions:    total.Deleted.Versions,
		FailedVersions:     total.FailedVersions,
		TotalBytes:         total.Sealed.Bytes,
		MovedBytes:         max(total.Moved.Bytes, run.RolledBackMoved.Bytes) - total.Bodiless.Bytes,
		UnreadableVersions: total.UnreadableVersions,
		StartTime:          run.StartTime,
		EndTime:            run.EndTime,
		StartedBy:          run.StartedBy,
		EndedBy:            run.EndedBy,
		Account:            r.getState().DescribeRunAccount(run),
		SafeToPowerOff: run.Kind == clustermap.RunDecommission && run.State == controlstate.RunCompleted && run.IsBalanced() &&
			!run.IsPoolNameReused(m),
	}
	if status.SafeToPowerOff {
		if message := describeMachineReuse(m, run); message != "" {
			status.SafeToPowerOff, status.Message = false, message
		}
	}
	if voters := r.listRetiredVoters(m, run); status.SafeToPowerOff && len(voters) > 0 {
		status.SafeToPowerOff = false
		status.Message = fmt.Sprintf("%s is empty and retired, but %s must keep running: no other node has taken its control vote yet. "+
			"Start, replace or evict the nodes that `poolstore status` shows as down", run.FormatPoolNames(), phrase.FormatList(voters))
	}
	for _, id := range run.ListPools() {
		if pool := m.GetPool(id); status.SafeToPowerOff && pool != nil && r.monitor.isPoolRead(pool) {
			status.SafeToPowerOff = false
			status.Message = fmt.Sprintf("%s is empty and retired, but a GET is still reading a deleted version from it; "+
				"keep its nodes running until that ends", pool.Name)
		}
	}
	for _, set := range slices.Sorted(maps.Keys(run.Reports)) {
		if report := run.Reports[set]; m.FindAbandonment(set) == nil && (report.FailedVersions > 0 || report.Remaining != (clustermap.VersionCounts{})) {
			status.SourceSets = append(status.SourceSets, set)
		}
	}
	if status.Progress = run.Progress; run.State == controlstate.RunCompleted {
		status.Progress = 1
	}
	if m.Run != nil && m.Run.ID == run.ID {
		status.ExtensionCount = m.Run.CorrectionCount
	}
	if !run.State.IsActive() {
		s, startTime, period := r.getState(), run.StartTime, "during this run"
		isProven := s.DescribeRunAccount(run).Balanced
		if drain := s.DescribeDrain(run, run.State); drain != nil {
			startTime, period, isProven = drain.Runs[0].StartTime, "since this pool's first decommission started", drain.Balanced
		}
		sets := s.ListOverriddenSets(startTime, run.EndTime)
		if len(sets) == 0 && !isProven && run.IsBalanced() {
			sets, period = s.ListOverriddenSets(startTime, time.Time{}), "after this run"
		}
		if len(sets) > 0 && !isProven {
			status.Message = strings.TrimPrefix(fmt.Sprintf("%s; an override of %s %s may have lost moved versions, or "+
				"their count, so the account does not prove that they exist", status.Message, phrase.FormatList(sets), period), "; ")
		}
		status.ETASeconds, status.ElapsedSeconds = new(float64), max(run.EndTime.Sub(run.StartTime).Seconds(), 0)
		if seconds := status.ElapsedSeconds; seconds > 0 {
			status.VersionsPerSecond = math.Round(float64(total.Moved.Versions) / seconds)
			status.BytesPerSecond = math.Round(float64(total.Moved.Bytes) / seconds)
		}
		return status
	}
	status.ElapsedSeconds = max(r.getTime().Sub(run.StartTime).Seconds(), 0)
	observed := r.observeRun(r.getState(), run)
	if applyObservation(&status, observed); status.State == controlstate.RunRunning {
		status.Limit = r.findLimit(m, observed)
	}
	if status.ETASeconds != nil && run.Kind == clustermap.RunDecommission {
		status.ETASeconds = new(*status.ETASeconds + retirementSeconds)
	}
	return status
}

func (r *runSupervisor) findLimit(m *clustermap.Map, observed runObservation) *controlstate.RunLimit {
	if observed.throttleShare > 0 {
		return &controlstate.RunLimit{Resource: controlstate.ThrottleResource, UsedShare: observed.throttleShare}
	}
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	return clusterhealth.FindRunLimit(m, r.monitor.nodes)
}

// listRetiredVoters names the nodes of the run's pools that vote in the control group.
func (r *runSupervisor) listRetiredVoters(m *clustermap.Map, run *controlstate.RunRecord) (names []string) {
	for _, id := range r.group.GetStatus().Voters {
		if node := m.GetNode(id); node != nil && slices.Contains(run.ListPools(), node.Pool) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (h *healthMonitor) isPoolRead(pool *clustermap.Pool) bool {
	// A new leader has no reports yet.
	h.waitForNodes(h.getState().Map.ListGatewayNodes(), statusTimeout, func(observation clusterhealth.NodeObservation) bool {
		return !errors.Is(observation.Err, clusterhealth.ErrNotContacted)
	})
	return h.takeSnapshot(0).IsPoolRead(pool)
}

func applyObservation(s *controlstate.RunStatus, observed runObservation) {
	s.VersionsPerSecond, s.BytesPerSecond = math.Round(observed.VersionsPerSecond), math.Round(observed.BytesPerSecond)
	s.WaitingVersions, s.Flows, s.InFlightBytes = observed.waitingVersions, observed.flows, observed.inFlightBytes
	switch {
	case observed.pauseReason != "":
		s.State, s.Message, s.ETASeconds = controlstate.RunPaused, observed.pauseReason, observed.RemainingSeconds
		s.VersionsPerSecond, s.BytesPerSecond = 0, 0
	case observed.isOverdue:
		s.State, s.Retrying = controlstate.RunFailed, true
		impact := "the waiting versions stay on their source"
		if observed.hasUnavailableSet {
			impact = "requests fail for the keys that a set without a quorum owns or still stores"
		}
		s.Message = fmt.Sprintf("no progress for %.0f minutes (%s); %s; retries continue, and the run resumes by itself "+
			"when the cause ends", clustermap.ProgressDeadline.Minutes(), observed.stallReason, impact)
	case observed.stallReason != "":
		s.State, s.Message = controlstate.RunStalled, observed.stallReason
	default:
		s.ETASeconds = observed.RemainingSeconds
	}
}
