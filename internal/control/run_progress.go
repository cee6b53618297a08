package control

import (
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/progress"
)

func getAmount(tally clustermap.Tally) progress.Amount {
	return progress.Amount{Versions: tally.Versions, Bytes: tally.Bytes}
}

// progressTracker holds the leader's recent observations of the last run.
type progressTracker struct {
	run            clustermap.RunID
	throttle       clustermap.Throttle
	meter          progress.Meter
	blocker        string // why a finished walk's pool is not retired yet
	blockedSince   time.Time
	lastPausedTime time.Time
	finishTime     time.Time // when the walk was first found finished with slots still diverted
}

func (t *progressTracker) setBlocker(blocker string, now time.Time) {
	if t.blocker == "" {
		t.blockedSince = now
	}
	t.blocker = blocker
}

// runObservation is the current condition of an active run.
type runObservation struct {
	progress.Forecast
	done              progress.Amount // bodies in flight included
	pauseReason       string
	stallReason       string
	hasUnavailableSet bool
	isOverdue         bool
	waitingVersions   int64
}

// observeRun adds the sets' last summaries to the history of the active run.
func (r *runSupervisor) observeRun(s *state, run *RunRecord) runObservation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tracker, now := &r.progress, time.Now()
	if tracker.run != run.ID {
		*tracker = progressTracker{run: run.ID}
	}
	if tracker.throttle != s.Settings.Throttle {
		tracker.throttle = s.Settings.Throttle
		tracker.meter.ResetHistory()
	}
	pauseReason := s.Settings.DescribePause(r.getTime())
	if tracker.meter.SetPaused(now, pauseReason != ""); pauseReason != "" {
		forecast := tracker.meter.GetForecast(now, getAmount(run.Total.Sealed))
		tracker.lastPausedTime = now
		return runObservation{Forecast: forecast, pauseReason: pauseReason}
	}
	observed := r.observeWalks(s.Map, run, now.Sub(tracker.lastPausedTime))
	isWalkStalled := observed.stallReason != ""
	if !isWalkStalled && tracker.blocker != "" && now.Sub(tracker.blockedSince) >= stallTimeout {
		observed.stallReason = tracker.blocker
	}
	tracker.meter.AddObservation(now, observed.done, observed.stallReason != "")
	observed.Forecast = tracker.meter.GetForecast(now, getAmount(run.Total.Sealed))
	// A source cannot report its own deadline while it is down, and a new leader's starts again.
	observed.isOverdue = observed.isOverdue ||
		isWalkStalled && tracker.meter.GetIdleTime(now) >= clustermap.ProgressDeadline
	return observed
}

// observeWalks counts at most timeSincePause of a set's outage towards the deadline.
func (r *runSupervisor) observeWalks(
	m *clustermap.Map, run *RunRecord, timeSincePause time.Duration,
) (observed runObservation) {
	var unavailable []clustermap.SetID
	var reasons []string
	for _, set := range m.ListLiveSets() {
		observation := r.monitor.getSetObservation(set)
		report, activity := observation.summary.Walk, observation.summary.WalkActivity
		if report.Run != run.ID {
			report, activity = run.Reports[set], clustermap.WalkActivity{}
		}
		observed.done.Versions += report.Moved.Versions + report.Deleted.Versions
		observed.done.Bytes += report.Moved.Bytes + report.Deleted.Bytes + min(activity.CopiedBytes,
			report.Remaining.Bytes)
		if observation.isDown() && time.Since(observation.downSince) >= stallTimeout {
			unavailable = append(unavailable, set)
			outageDuration := min(time.Since(observation.downSince), timeSincePause)
			if report.Remaining.Versions > 0 && outageDuration >= clustermap.ProgressDeadline {
				observed.isOverdue = true
				observed.waitingVersions += max(report.Remaining.Versions-report.FailedVersions, 0)
			}
			continue
		}
		observed.isOverdue = observed.isOverdue || activity.IsOverdue
		observed.waitingVersions += activity.WaitingVersions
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
