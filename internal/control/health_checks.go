package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
)

// runSetChecks keeps the check of one set recent, for the metrics and for damage that no restart announces.
func (h *healthMonitor) runSetChecks(set clustermap.SetID) {
	for {
		m := h.getState().Map
		if !waitForSignal(h.ctx, nil, clusterhealth.GetIdleSetPollInterval(m)) || !slices.Contains(m.ListLiveSets(), set) {
			return
		}
		h.checkSet(h.ctx, set, clusterhealth.SetCallTimeout)
	}
}

func (h *healthMonitor) checkSets(ctx context.Context, sets []clustermap.SetID, timeout time.Duration) {
	if len(sets) == 0 {
		return
	}
	h.checkSetsOnce(ctx, sets, timeout)
	// A check that has waited for an election is outranked by any report from during that election.
	var outranked []clustermap.SetID
	for _, set := range h.takeSnapshot(0).AssessSets() {
		if !set.HasQuorum && set.Check.QuorumErr == nil && slices.Contains(sets, set.ID) {
			outranked = append(outranked, set.ID)
		}
	}
	h.checkSetsOnce(ctx, outranked, timeout)
}

func (h *healthMonitor) checkSetsOnce(ctx context.Context, sets []clustermap.SetID, timeout time.Duration) {
	var calls sync.WaitGroup
	for _, set := range sets {
		calls.Go(func() { h.checkSet(ctx, set, timeout) })
	}
	calls.Wait()
}

func (h *healthMonitor) checkSet(ctx context.Context, set clustermap.SetID, timeout time.Duration) {
	startTime, current := time.Now(), h.getState().Map.GetSet(set)
	if current == nil {
		return
	}
	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var shards clusterhealth.ShardHealth
	summary, quorumErr := h.catalogs.GetSummary(callCtx, set)
	shardErr := quorumErr
	if quorumErr == nil {
		shards, shardErr = h.agent.services.GetShardHealth(callCtx, set)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	check := h.setChecks[set]
	if ctx.Err() != nil || check.StartTime.After(startTime) {
		return
	}
	check.StartTime, check.QuorumErr, check.ShardErr = startTime, quorumErr, shardErr
	if quorumErr == nil {
		check.Summary, check.SummaryTime = summary, startTime
	}
	if shardErr == nil {
		check.RecordShards(startTime, current.Members, shards)
	}
	h.setChecks[set] = check
}

// checkSetsWithSwappedDrives gets the proof of a quorum that adoptEmptyDrives needs.
func (h *healthMonitor) checkSetsWithSwappedDrives() {
	snapshot := h.takeSnapshot(0)
	var sets []clustermap.SetID
	for _, set := range snapshot.AssessSets() {
		if set.HasQuorum && slices.ContainsFunc(set.Members, func(member clusterhealth.MemberHealth) bool {
			return snapshot.FindSwappedDrive(member) != nil
		}) {
			sets = append(sets, set.ID)
		}
	}
	h.checkSets(h.ctx, sets, statusTimeout)
}

// measureHealth returns a snapshot in which every set has answered anew. It allows time for
// an election, and for the new leader's check of the drives that are up.
// It does not call lostSets.
func (h *healthMonitor) measureHealth(ctx context.Context, lostSets ...clustermap.SetID) *clusterhealth.Snapshot {
	sets := slices.DeleteFunc(h.getState().Map.ListLiveSets(), func(set clustermap.SetID) bool { return slices.Contains(lostSets, set) })
	startTime := time.Now()
	for deadline := time.Now().Add(setApplyTimeout); ; {
		pollNumber := h.pollNodesWithin(ctx, min(time.Since(startTime), getStatusPollAge(h.getState().Map)))
		h.checkSets(ctx, sets, clusterhealth.SetCallTimeout)
		snapshot := h.takeSnapshot(pollNumber)
		sets = nil
		for _, set := range snapshot.AssessSets() {
			isUnsettled := !set.HasQuorum || set.Check.ShardErr != nil || set.CountMembers(clusterhealth.MemberHealth.IsUnconfirmed) > 0
			if isUnsettled && !slices.Contains(lostSets, set.ID) {
				sets = append(sets, set.ID)
			}
		}
		if len(sets) == 0 || time.Now().After(deadline) || !waitForSignal(ctx, nil, setRetryInterval) {
			return snapshot
		}
	}
}
