package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// runSetChecks keeps the check of one set recent, for the metrics and for damage that no restart announces.
func (h *healthMonitor) runSetChecks(set clustermap.SetID) {
	for {
		m := h.getState().Map
		if !waitForSignal(h.ctx, nil, getIdleSetPollInterval(m)) || !slices.Contains(m.ListLiveSets(), set) {
			return
		}
		h.checkSet(h.ctx, set, setCallTimeout)
	}
}

func (h *healthMonitor) checkSets(ctx context.Context, sets []clustermap.SetID, timeout time.Duration) {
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
	var shards ShardHealth
	summary, quorumErr := h.catalogs.GetSummary(callCtx, set)
	shardErr := quorumErr
	if quorumErr == nil {
		shards, shardErr = h.agent.services.GetShardHealth(callCtx, set)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	check := h.setChecks[set]
	if ctx.Err() != nil || check.startTime.After(startTime) {
		return
	}
	check.startTime, check.quorumErr, check.shardErr = startTime, quorumErr, shardErr
	if quorumErr == nil {
		check.summary, check.summaryTime = summary, startTime
	}
	if shardErr == nil {
		check.recordShards(startTime, current.Members, shards)
	}
	h.setChecks[set] = check
}

// checkSetsWithSwappedDrives gets the proof of a quorum that adoptEmptyDrives needs.
func (h *healthMonitor) checkSetsWithSwappedDrives() {
	snapshot := h.takeSnapshot(0)
	var sets []clustermap.SetID
	for _, set := range snapshot.assessSets() {
		if set.hasQuorum && slices.ContainsFunc(set.members, func(member memberHealth) bool {
			return snapshot.findSwappedDrive(member) != nil
		}) {
			sets = append(sets, set.id)
		}
	}
	h.checkSets(h.ctx, sets, statusTimeout)
}

// measureHealth returns a snapshot in which every set has answered anew. It allows time for
// an election, and for the new leader's check of the drives that are up.
func (h *healthMonitor) measureHealth(ctx context.Context) *clusterSnapshot {
	sets := h.getState().Map.ListLiveSets()
	for deadline := time.Now().Add(setApplyTimeout); ; {
		pollNumber := h.pollNodes(ctx)
		h.checkSets(ctx, sets, setCallTimeout)
		snapshot := h.takeSnapshot(pollNumber)
		sets = nil
		for _, set := range snapshot.assessSets() {
			if !set.hasQuorum || set.check.shardErr != nil || set.countMembers(memberHealth.isUnconfirmed) > 0 {
				sets = append(sets, set.id)
			}
		}
		if len(sets) == 0 || time.Now().After(deadline) || !waitForSignal(ctx, nil, setRetryInterval) {
			return snapshot
		}
	}
}
