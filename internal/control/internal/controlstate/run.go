package controlstate

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// RunState is the state of a rebalance or decommission.
type RunState string

// The run states. A paused or stalled run is active, and continues by itself when the cause ends.
const (
	RunRunning   RunState = "running"
	RunPaused    RunState = "paused"
	RunStalled   RunState = "stalled"
	RunStopped   RunState = "stopped"
	RunCompleted RunState = "completed"
	RunFailed    RunState = "failed"
)

// IsActive reports whether the run has neither ended nor reported failure; see RunStatus.Retrying.
func (s RunState) IsActive() bool { return s == RunRunning || s == RunPaused || s == RunStalled }

// RunRecord is the durable account of a run. Only logged counters are ever shown,
// so they do not go backwards when the leader changes or a set is unreachable.
type RunRecord struct {
	clustermap.Run
	PoolName string `json:"PoolName"`
	// OtherPoolNames are those of OtherPools.
	OtherPoolNames []string              `json:"OtherPoolNames,omitempty"`
	State          RunState              `json:"State"`
	Message        string                `json:"Message"`
	StartedBy      string                `json:"StartedBy"`
	EndedBy        string                `json:"EndedBy"`
	EndTime        time.Time             `json:"EndTime"`
	Total          clustermap.WalkReport `json:"Total"`
	Progress       float64               `json:"Progress"` // see RunStatus
	// ModelSeconds is policy.ModelRun's time for the run's plan, or zero if a fixed throttle decided its duration.
	ModelSeconds float64 `json:"ModelSeconds,omitempty"`
	// RunningSeconds is the duration without pauses and stalls. It is zero before format version 3.
	RunningSeconds float64 `json:"RunningSeconds,omitempty"`
	// RolledBackMoved has the highest Total.Moved that an override of a source has lowered.
	RolledBackMoved clustermap.VersionCounts `json:"RolledBackMoved,omitzero"`
	// PoolMachines are the nodes of a decommission's pool at its start and at `pool remove`, which deletes them from the map.
	// It is empty before format version 4.
	PoolMachines []Machine `json:"PoolMachines,omitempty"`
	// Intervals outlasts Reports, for the last maxRunsWithIntervals runs. It is empty before format version 4.
	Intervals map[clustermap.SetID]MoveInterval `json:"Intervals,omitempty"`
	// SurvivingMoves replaces Intervals, as the result of countSurvivingMoves. It needs format version 6.
	SurvivingMoves *clustermap.MoveCounts `json:"SurvivingMoves,omitempty"`
	// Abandoned is zero unless a set was abandoned while this was the last run, and not completed.
	Abandoned AbandonedVersions `json:"Abandoned,omitzero"`
	// LostBodies were given up while this was the last run. A later one moves their records.
	LostBodies LostBodies `json:"LostBodies,omitzero"`
	// Reports holds the last report of each set, until the next run starts.
	Reports map[clustermap.SetID]clustermap.WalkReport `json:"Reports"`
}

// NewRunRecord returns the record of the active run of m.
func NewRunRecord(m *clustermap.Map, actor string) RunRecord {
	run := RunRecord{Run: *m.Run, State: RunRunning, StartedBy: actor}
	if pool := m.GetPool(run.Pool); pool != nil {
		run.PoolName = pool.Name
	}
	for _, pool := range run.OtherPools {
		run.OtherPoolNames = append(run.OtherPoolNames, m.GetPool(pool).Name)
	}
	return run
}

// ListPoolNames returns the names of ListPools.
func (r *RunRecord) ListPoolNames() []string {
	if r.PoolName == "" {
		return nil
	}
	return append([]string{r.PoolName}, r.OtherPoolNames...)
}

func (r *RunRecord) sharesPool(other RunRecord) bool {
	return slices.ContainsFunc(r.ListPools(), func(pool clustermap.PoolID) bool { return slices.Contains(other.ListPools(), pool) })
}

// FormatPoolNames joins ListPoolNames for a message.
func (r *RunRecord) FormatPoolNames() string { return strings.Join(r.ListPoolNames(), ", ") }

// RunEnd is the outcome that a map change gives to the active run.
type RunEnd struct {
	State   RunState `json:"State"`
	Message string   `json:"Message"`
}

func (r *RunRecord) mergeReports(reports map[clustermap.SetID]clustermap.WalkReport) {
	r.Reports = maps.Collect(maps.All(r.Reports))
	for set, report := range reports {
		if report.Run != r.ID {
			continue
		}
		// A decommission's stop, and an abandonment, hand slots back before the sets learn that the run has
		// ended, so they enter that handoff in its account. It is not part of the run.
		if previous, exists := r.Reports[set]; exists && r.State == RunStopped &&
			(r.Kind == clustermap.RunDecommission || len(r.Abandoned.Sets) > 0) {
			report.Remaining.Add(previous.Sealed)
			report.Remaining.Subtract(report.Sealed)
			report.Sealed = previous.Sealed
		}
		r.Reports[set] = report
	}
	r.Intervals = getMoveIntervals(r.Reports)
	r.Total = clustermap.WalkReport{Run: r.ID, IsReceivedCounted: len(r.Reports) > 0}
	for _, report := range r.Reports {
		r.Total.Sealed.Add(report.Sealed)
		r.Total.Moved.Add(report.Moved)
		r.Total.Deleted.Add(report.Deleted)
		r.Total.Bodiless.Add(report.Bodiless)
		r.Total.DeletedPartBytes += report.DeletedPartBytes
		r.Total.Remaining.Add(report.Remaining)
		r.Total.Received.Add(report.Received)
		r.Total.IsReceivedCounted = r.Total.IsReceivedCounted && report.IsReceivedCounted
		r.Total.FailedVersions += report.FailedVersions
		r.Total.UnreadableVersions += report.UnreadableVersions
		r.Total.SourceDigest += report.SourceDigest
		r.Total.TargetDigest += report.TargetDigest
	}
	r.countAbandonedVersions()
}

// MaxActiveProgress leaves the last percent to the end of a run, which may extend itself.
const MaxActiveProgress = 0.99

// RunMeasurement is the part of a RunRecord that only the leader's observations give.
type RunMeasurement struct {
	Run            clustermap.RunID `json:"Run"`
	Progress       float64          `json:"Progress"`
	RunningSeconds float64          `json:"RunningSeconds"`
	IsThrottled    bool             `json:"IsThrottled"` // by a fixed rate
}

func (r *RunRecord) applyMeasurement(measurement *RunMeasurement) {
	if measurement.Run != r.ID {
		return
	}
	r.Progress, r.RunningSeconds = max(r.Progress, measurement.Progress), measurement.RunningSeconds
	if measurement.IsThrottled {
		r.ModelSeconds = 0
	}
}

// advanceVersionProgress is how format version 2 sets Progress: by versions alone, once setCount sets have reported.
func (r *RunRecord) advanceVersionProgress(setCount int) {
	if total := r.Total; len(r.Reports) >= setCount && total.Sealed.Versions > 0 {
		fraction := float64(total.Moved.Versions+total.Deleted.Versions) / float64(total.Sealed.Versions)
		r.Progress = max(r.Progress, min(fraction, MaxActiveProgress))
	}
}

// IsBalanced reports whether every sealed version is accounted for and both sides agree on what moved.
func (r *RunRecord) IsBalanced() bool {
	accounted := r.Total.Moved
	accounted.Add(r.Total.Deleted)
	accounted.Add(r.Total.Remaining)
	return accounted == r.Total.Sealed && r.Total.SourceDigest == r.Total.TargetDigest
}

// GetRunningSeconds returns the duration of an ended run, without pauses and stalls where those are known.
func (r *RunRecord) GetRunningSeconds() float64 {
	return cmp.Or(r.RunningSeconds, r.EndTime.Sub(r.StartTime).Seconds())
}
