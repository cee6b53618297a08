package control

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/progress"
)

func getAmount(counts clustermap.VersionCounts) progress.Amount {
	return progress.Amount{Versions: counts.Versions, Bytes: counts.Bytes}
}

// progressTracker holds the leader's recent observations of the last run.
type progressTracker struct {
	run             clustermap.RunID
	throttle        clustermap.Throttle
	meter           progress.Meter
	flowMeter       progress.FlowMeter
	blocker         string // why a finished walk's pool is not retired yet
	blockedSince    time.Time
	lastPausedTime  time.Time
	observationTime time.Time
	total           progress.Amount // as of the meter's last observation
	runningSeconds  float64         // see RunRecord
	finishTime      time.Time       // when the walk was first found finished with slots still diverted
}

func (t *progressTracker) setBlocker(blocker string, now time.Time) {
	if t.blocker == "" {
		t.blockedSince = now
	}
	t.blocker = blocker
}

func (t *progressTracker) addFlows(observed runObservation) {
	remaining := map[progress.Flow]progress.Amount{}
	for _, flow := range observed.flows {
		if flow.RemainingVersions > 0 { // otherwise its bytes belong to failed versions
			remaining[progress.Flow{Source: flow.SourceSet, Target: flow.TargetSet}] =
				progress.Amount{Versions: flow.RemainingVersions, Bytes: flow.RemainingBytes}
		}
	}
	t.flowMeter.AddObservation(t.runningSeconds, observed.reportingSets, remaining, observed.stallReason != "")
}

// getForecast prefers the forecast by flows, unless a fixed throttle decides the rate.
func (t *progressTracker) getForecast(now time.Time) progress.Forecast {
	forecast := t.meter.GetForecast(now, t.total)
	if forecast.RemainingSeconds != nil && !t.meter.IsLimited() {
		forecast.RemainingSeconds = cmp.Or(t.flowMeter.GetRemainingSeconds(), forecast.RemainingSeconds)
	}
	return forecast
}

// runObservation is the current condition of an active run.
type runObservation struct {
	progress.Forecast
	done              progress.Amount // bodies in flight included
	inFlightBytes     int64
	sealed            clustermap.VersionCounts
	flows             []controlstate.FlowStatus
	reportingSets     map[clustermap.SetID]bool // whose flows are all in flows
	pauseReason       string
	stallReason       string
	hasUnavailableSet bool
	isOverdue         bool
	waitingVersions   int64
	throttleShare     float64 // of a fixed rate; zero unless the run keeps up with one
}

// observeRun adds the sets' last summaries to the history of the active run.
func (r *runSupervisor) observeRun(s *controlstate.State, run *controlstate.RunRecord) runObservation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tracker, now := &r.progress, time.Now()
	if tracker.run != run.ID {
		*tracker = progressTracker{run: run.ID, runningSeconds: run.RunningSeconds}
	}
	if tracker.throttle != s.Settings.GetMigration().Throttle {
		tracker.throttle, tracker.flowMeter = s.Settings.GetMigration().Throttle, progress.FlowMeter{}
		tracker.meter.SetLimit(progress.Limit{
			BytesPerSecond: float64(tracker.throttle.BytesPerSecond),
			VersionBytes:   float64(clustermap.VersionCounts{Versions: 1}.GetStoredBytes()),
		})
	}
	sinceObservation := now.Sub(cmp.Or(tracker.observationTime, now))
	tracker.observationTime = now
	pauseReason := s.Settings.GetMigration().DescribePause(r.getTime())
	if tracker.meter.SetPaused(now, pauseReason != ""); pauseReason != "" {
		tracker.lastPausedTime = now
		return runObservation{Forecast: tracker.getForecast(now), pauseReason: pauseReason}
	}
	observed := r.observeWalks(s.Map, run, now.Sub(tracker.lastPausedTime))
	isWalkStalled := observed.stallReason != ""
	if !isWalkStalled && tracker.blocker != "" && now.Sub(tracker.blockedSince) >= stallTimeout {
		observed.stallReason = tracker.blocker
	}
	if observed.stallReason == "" {
		tracker.runningSeconds += sinceObservation.Seconds()
	}
	tracker.meter.AddObservation(now, observed.done, observed.stallReason != "")
	tracker.total = getAmount(observed.sealed)
	tracker.addFlows(observed)
	if observed.Forecast = tracker.getForecast(now); tracker.meter.IsLimited() {
		rate := observed.BytesPerSecond + observed.VersionsPerSecond*float64(clustermap.VersionCounts{Versions: 1}.GetStoredBytes())
		observed.throttleShare = min(math.Round(100*rate/float64(tracker.throttle.BytesPerSecond))/100, 1)
	}
	// A source cannot report its own deadline while it is down, and a new leader's starts again.
	observed.isOverdue = observed.isOverdue ||
		isWalkStalled && tracker.meter.GetIdleTime(now) >= clustermap.ProgressDeadline
	return observed
}

// measureRun returns what the leader has observed of the active run, or nil if that is logged already.
func (r *runSupervisor) measureRun(s *controlstate.State, run *controlstate.RunRecord) *controlstate.RunMeasurement {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tracker := &r.progress
	// Until every set has reported, the total is too small.
	if tracker.run != run.ID || len(run.Reports) < len(s.Map.ListLiveSets()) {
		return nil
	}
	fraction := min(tracker.meter.GetFraction(tracker.total), controlstate.MaxActiveProgress)
	if fraction <= run.Progress && tracker.runningSeconds == run.RunningSeconds {
		return nil
	}
	return &controlstate.RunMeasurement{Run: run.ID, Progress: fraction, RunningSeconds: tracker.runningSeconds, IsThrottled: tracker.meter.IsLimited()}
}

// observeWalks counts at most timeSincePause of a set's outage towards the deadline.
func (r *runSupervisor) observeWalks(
	m *clustermap.Map, run *controlstate.RunRecord, timeSincePause time.Duration,
) (observed runObservation) {
	var unavailable []clustermap.SetID
	var reasons []string
	observed.reportingSets = map[clustermap.SetID]bool{}
	for _, set := range m.ListLiveSets() {
		observation := r.monitor.getSetObservation(set)
		report, activity := observation.Summary.Walk, observation.Summary.WalkActivity
		if report.Run != run.ID {
			report, activity = run.Reports[set], clustermap.WalkActivity{}
		}
		observed.sealed.Add(report.Sealed)
		observed.done.Versions += report.Moved.Versions + report.Deleted.Versions
		inFlightBytes := min(activity.CopiedBytes, report.Remaining.Bytes)
		observed.done.Bytes += report.Moved.Bytes + report.Deleted.Bytes + inFlightBytes
		observed.inFlightBytes += inFlightBytes
		if observation.IsDown() && time.Since(observation.DownSince) >= stallTimeout {
			unavailable = append(unavailable, set)
			outageDuration := min(time.Since(observation.DownSince), timeSincePause)
			if report.Remaining.Versions > 0 && outageDuration >= clustermap.ProgressDeadline {
				observed.isOverdue = true
				observed.waitingVersions += max(report.Remaining.Versions-report.FailedVersions, 0)
			}
			continue
		}
		observed.reportingSets[set] = len(activity.Flows) > 0 || report.Remaining.Versions <= report.FailedVersions
		for _, flow := range activity.Flows {
			observed.flows = append(observed.flows, controlstate.FlowStatus{SourceSet: set, TargetSet: flow.Target, RemainingVersions: flow.Records, RemainingBytes: flow.Bytes})
		}
		observed.isOverdue = observed.isOverdue || activity.IsOverdue
		observed.waitingVersions += activity.WaitingVersions
		if observation.Summary.SettingsRevision > r.getState().Settings.Revision { // a lost revision may be a pause
			activity.StallReason = "its settings are newer than those of the control group, which was rolled back; " +
				"`poolstore status` names the remedy"
		}
		if activity.StallReason != "" && len(reasons) < maxStallReasons {
			reasons = append(reasons, r.monitor.describeSets(m, []clustermap.SetID{set})+": "+activity.StallReason)
		}
	}
	if observed.stallReason = strings.Join(reasons, "; "); len(unavailable) > 0 {
		observed.hasUnavailableSet = true
		observed.stallReason = "waiting for a quorum in " + r.monitor.describeSets(m, unavailable)
	}
	return observed
}
