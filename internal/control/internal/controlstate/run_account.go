package controlstate

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Counts is a clustermap.VersionCounts as operators see it. Markers and Tiered are included in Versions.
type Counts struct {
	Versions int64 `json:"versions"`
	Markers  int64 `json:"markers"`
	Tiered   int64 `json:"tiered_versions"`
	Bytes    int64 `json:"bytes"`
}

// RunAccount is the proof of a run: Sealed = Moved + Bodiless + Deleted + Remaining + Abandoned, with equal digests.
type RunAccount struct {
	Sealed    Counts `json:"sealed"`
	Moved     Counts `json:"moved"`
	Deleted   Counts `json:"deleted_by_clients"`
	Remaining Counts `json:"remaining"` // failed versions included
	// Bodiless have moved only as records, because an operator has given their bodies up.
	Bodiless Counts `json:"moved_without_body,omitzero"`
	// DeletedPartBytes is the part of Deleted.Bytes in parts whose upload was completed or aborted, or that were uploaded again.
	DeletedPartBytes int64 `json:"ended_part_bytes,omitempty"`
	// Abandoned is what AbandonedSets had received, or had yet to move, by their last reports. It is in no other count.
	Abandoned     Counts             `json:"lost_with_abandoned_sets,omitzero"`
	AbandonedSets []clustermap.SetID `json:"abandoned_sets,omitempty"`
	// Missing is what the sources have removed and no target has counted, in an ended run, after an override. It is not part of Moved.
	Missing Counts `json:"missing_after_override,omitzero"`
	// Unchecked is the part of Moved that an override may have lost in addition.
	Unchecked    Counts `json:"unchecked_after_override,omitzero"`
	SourceDigest string `json:"source_digest"`
	TargetDigest string `json:"target_digest"`
	Balanced     bool   `json:"balanced"`
}

// DrainAccount sums all decommission runs of a pool: Sealed + ChangedBetweenRuns = Moved + Bodiless + Deleted + Remaining + Abandoned.
// Sealed is the first run's and Remaining the last one's. It is balanced only if each run's own account is.
type DrainAccount struct {
	RunAccount
	// ChangedBetweenRuns is the net effect of writes, deletes and rebalances while no decommission ran.
	ChangedBetweenRuns Counts     `json:"changed_between_runs"`
	Runs               []DrainRun `json:"runs"` // the oldest first
}

// DrainRun is one run of a DrainAccount.
type DrainRun struct {
	RunID     clustermap.RunID `json:"run_id"`
	State     RunState         `json:"state"`
	StartTime time.Time        `json:"start_time"`
	Account   RunAccount       `json:"account"`
}

// DescribeAccount converts the sum of the reports of a run.
func DescribeAccount(total clustermap.WalkReport, isBalanced bool) RunAccount {
	return RunAccount{
		Sealed:           Counts(total.Sealed),
		Moved:            Counts(total.Moved),
		Deleted:          Counts(total.Deleted),
		Remaining:        Counts(total.Remaining),
		DeletedPartBytes: total.DeletedPartBytes,
		SourceDigest:     fmt.Sprintf("%016x", total.SourceDigest),
		TargetDigest:     fmt.Sprintf("%016x", total.TargetDigest),
		Balanced:         isBalanced,
	}
}

// DescribeRunAccount returns the account of run. It does not balance if a set was overridden during the run: a target
// may have lost moved versions, and a source its count. An override that has kept a quorum, or that has come
// or was seen after the run, counts only if the sets' counts have since shown that versions are missing.
func (s *State) DescribeRunAccount(run *RunRecord) RunAccount {
	endTime := run.EndTime
	if run.Intervals != nil || run.SurvivingMoves != nil {
		endTime = time.Time{}
	}
	if len(s.ListOverriddenSets(run.StartTime, endTime)) > 0 {
		loss := s.countLosses()[run.ID]
		if loss.missing != (clustermap.VersionCounts{}) || len(s.ListSetsThatLostAQuorum(run.StartTime, run.EndTime)) > 0 {
			return describeAccountWithLoss(run.Total, loss).subtractAbandoned(run).subtractBodiless(run)
		}
	}
	return DescribeAccount(run.Total, run.IsBalanced()).subtractAbandoned(run).subtractBodiless(run)
}

// subtractBodiless moves the versions of run whose bodies are lost from a.Moved to a.Bodiless.
func (a RunAccount) subtractBodiless(run *RunRecord) RunAccount {
	moved := clustermap.VersionCounts(a.Moved)
	bodiless := getMinimumCounts(run.Total.Bodiless, moved)
	moved.Subtract(bodiless)
	a.Moved, a.Bodiless = Counts(moved), Counts(bodiless)
	a.Unchecked = Counts(getMinimumCounts(clustermap.VersionCounts(a.Unchecked), moved))
	return a
}

func describeAccountWithLoss(total clustermap.WalkReport, loss runLoss) RunAccount {
	total.Moved.Subtract(loss.missing)
	account := DescribeAccount(total, false)
	account.Missing, account.Unchecked = Counts(loss.missing), Counts(loss.unchecked)
	return account
}

// These end the Message of the cluster's own entry for a generation of a set that has lost no moved version.
const (
	HadQuorumSuffix = " with a quorum of its voters"
	RestoredSuffix  = " from its complete archive"
)

func (o *Operation) isSetOverride() bool {
	return o.Kind == KindForcedRecovery && strings.HasPrefix(o.Subject, "set ")
}

// maxOverrideDuration exceeds the time from the start of a generation until the command that caused it is in the history.
const maxOverrideDuration = 30 * time.Second

// ListOverriddenSets returns the subjects of the history's overrides of sets after startTime, and before endTime unless that is zero.
func (s *State) ListOverriddenSets(startTime, endTime time.Time) []string {
	return s.listOverrideSubjects(startTime, endTime, func(Operation) bool { return true })
}

// ListSetsThatLostAQuorum is ListOverriddenSets without the overrides that have kept a quorum, and the restores of a complete archive.
// Only the cluster's own entry says that. The operator's counts until such an entry for the same override exists.
func (s *State) ListSetsThatLostAQuorum(startTime, endTime time.Time) []string {
	hadQuorum := func(operation Operation) bool {
		return strings.HasSuffix(operation.Message, HadQuorumSuffix) || strings.HasSuffix(operation.Message, RestoredSuffix)
	}
	return s.listOverrideSubjects(startTime, endTime, func(operation Operation) bool {
		if operation.Actor == ClusterActor {
			return !hadQuorum(operation)
		}
		return !slices.ContainsFunc(s.Operations, func(other Operation) bool {
			return hadQuorum(other) && other.Subject == operation.Subject && other.Time.Sub(operation.Time).Abs() < maxOverrideDuration
		})
	})
}

func (s *State) listOverrideSubjects(startTime, endTime time.Time, isSelected func(Operation) bool) (sets []string) {
	for _, operation := range s.Operations {
		if operation.isSetOverride() && !slices.Contains(sets, operation.Subject) &&
			operation.Time.After(startTime) && (endTime.IsZero() || operation.Time.Before(endTime)) && isSelected(operation) {
			sets = append(sets, operation.Subject)
		}
	}
	return sets
}

// DescribeDrain returns the account of last and the earlier decommission runs of its pool, or nil if there is
// no earlier one. lastState replaces the logged state of last, which shows no pause or stall.
func (s *State) DescribeDrain(last *RunRecord, lastState RunState) *DrainAccount {
	var drain DrainAccount
	var total clustermap.WalkReport
	var changed, missing, unchecked, abandoned, bodiless clustermap.VersionCounts
	var abandonedSets []clustermap.SetID
	var losses map[clustermap.RunID]runLoss
	isBalanced := true
	for _, run := range s.Runs {
		if !last.sharesPool(run) || run.ID > last.ID {
			continue
		}
		if len(drain.Runs) == 0 {
			total.Sealed = run.Total.Sealed
			if len(s.ListOverriddenSets(run.StartTime, time.Time{})) > 0 {
				isBalanced, losses = len(s.ListSetsThatLostAQuorum(run.StartTime, last.EndTime)) == 0, s.countLosses()
			}
		} else {
			changed.Add(run.Total.Sealed)
			changed.Subtract(total.Remaining)
		}
		account := s.DescribeRunAccount(&run)
		if loss := losses[run.ID]; loss.missing != (clustermap.VersionCounts{}) || !account.Balanced {
			account = describeAccountWithLoss(run.Total, loss).subtractAbandoned(&run).subtractBodiless(&run)
		}
		total.Moved.Add(clustermap.VersionCounts(account.Moved))
		missing.Add(clustermap.VersionCounts(account.Missing))
		if run.ID != last.ID && len(s.ListSetsThatLostAQuorum(run.EndTime, last.EndTime)) > 0 {
			account.Unchecked = account.Moved // A rebalance may have moved them on, to the set that has lost them.
		}
		unchecked.Add(clustermap.VersionCounts(account.Unchecked))
		bodiless.Add(clustermap.VersionCounts(account.Bodiless))
		total.Deleted.Add(run.Total.Deleted)
		total.DeletedPartBytes += run.Total.DeletedPartBytes
		total.Remaining = clustermap.VersionCounts(account.Remaining)
		abandoned.Add(clustermap.VersionCounts(account.Abandoned))
		abandonedSets = append(abandonedSets, account.AbandonedSets...)
		total.SourceDigest += run.Total.SourceDigest
		total.TargetDigest += run.Total.TargetDigest
		isBalanced = isBalanced && account.Balanced
		drain.Runs = append(drain.Runs, DrainRun{run.ID, run.State, run.StartTime, account})
	}
	if len(drain.Runs) < 2 {
		return nil
	}
	drain.Runs[len(drain.Runs)-1].State = lastState
	drain.RunAccount, drain.ChangedBetweenRuns = DescribeAccount(total, isBalanced), Counts(changed)
	drain.Missing, drain.Unchecked, drain.Bodiless = Counts(missing), Counts(unchecked), Counts(bodiless)
	drain.Abandoned, drain.AbandonedSets = Counts(abandoned), abandonedSets
	return &drain
}
