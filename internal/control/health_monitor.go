package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// This file collects the input of `status`. The verdicts are pure functions of a clusterSnapshot,
// in health_sets.go, health_status.go and health_problems.go.
//
// A status polls the nodes, whose replies include the state of their replicas. It asks only
// the sets that have a problem or have changed, so a healthy set costs it no message.

// setCheck is what a set answered when it was last asked about its health.
type setCheck struct {
	startTime time.Time // of the last attempt
	quorumErr error     // of that attempt's linearizable read
	shardErr  error     // of that attempt's question about the shards

	summary     clustermap.SetSummary
	summaryTime time.Time // the start of the last attempt that read summary

	shards    ShardHealth
	members   []clustermap.Member // to which the indexes of shards refer
	shardTime time.Time           // the start of the last attempt that read shards
}

// setFigures are the measured figures of a set that the control group logs.
type setFigures struct {
	Stored, Sealed clustermap.Tally
	AvailableBytes int64
	Time           time.Time // by the clock of the leader that measured them
}

func (c *coordinator) handleGetStatus(ctx context.Context, _ struct{}) (ClusterStatus, error) {
	pollNumber := c.pollNodes(ctx)
	c.checkSets(ctx, c.takeSnapshot(pollNumber).listUnsettledSets(), statusTimeout)
	status := c.describeCluster(pollNumber)
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status.WaitingServers = c.agent.ListWaitingServers(ctx)
	return status, nil
}

func (c *coordinator) describeCluster(pollNumber uint64) ClusterStatus {
	snapshot := c.takeSnapshot(pollNumber)
	if run := snapshot.getLastRun(); run != nil {
		snapshot.run = new(c.describeRun(snapshot.Map, run))
	}
	return snapshot.describeCluster()
}

// takeSnapshot copies the observations. A node counts as up if it has answered the poll pollNumber.
func (c *coordinator) takeSnapshot(pollNumber uint64) *clusterSnapshot {
	snapshot := &clusterSnapshot{state: c.getState(), leaderName: c.agent.config.Name, pollNumber: pollNumber,
		controlVoters: c.group.GetStatus().Voters, now: time.Now(), wallTime: c.getTime()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	snapshot.nodes, snapshot.sets = maps.Clone(c.nodes), maps.Clone(c.setObservations)
	snapshot.checks = maps.Clone(c.setChecks)
	if len(c.nodes) > largeClusterNodeCount && pollNumber != 0 {
		snapshot.pollAge = time.Since(c.nodePollTime)
	}
	return snapshot
}

// runSetChecks keeps the check of one set recent, for the metrics and for damage that no restart announces.
func (c *coordinator) runSetChecks(set clustermap.SetID) {
	for {
		m := c.getState().Map
		if !waitForSignal(c.ctx, nil, getIdleSetPollInterval(m)) || !slices.Contains(m.ListLiveSets(), set) {
			return
		}
		c.checkSet(c.ctx, set, setCallTimeout)
	}
}

func (c *coordinator) checkSets(ctx context.Context, sets []clustermap.SetID, timeout time.Duration) {
	var calls sync.WaitGroup
	for _, set := range sets {
		calls.Go(func() { c.checkSet(ctx, set, timeout) })
	}
	calls.Wait()
}

// measureHealth returns a snapshot in which every set has answered anew. It allows time for
// an election, and for the new leader's check of the drives that are up.
func (c *coordinator) measureHealth(ctx context.Context) *clusterSnapshot {
	sets := c.getState().Map.ListLiveSets()
	for deadline := time.Now().Add(setApplyTimeout); ; {
		pollNumber := c.pollNodes(ctx)
		c.checkSets(ctx, sets, setCallTimeout)
		snapshot := c.takeSnapshot(pollNumber)
		sets = nil
		for _, set := range snapshot.assessSets() {
			if !set.hasQuorum || set.check.shardErr != nil || set.countMembers(memberHealth.isCatchingUp) > 0 {
				sets = append(sets, set.id)
			}
		}
		if len(sets) == 0 || time.Now().After(deadline) || !waitForSignal(ctx, nil, setRetryInterval) {
			return snapshot
		}
	}
}

func (c *coordinator) checkSet(ctx context.Context, set clustermap.SetID, timeout time.Duration) {
	startTime, current := time.Now(), c.getState().Map.GetSet(set)
	if current == nil {
		return
	}
	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var shards ShardHealth
	summary, quorumErr := c.sets.GetSummary(callCtx, set)
	shardErr := quorumErr
	if quorumErr == nil {
		shards, shardErr = c.agent.services.GetShardHealth(callCtx, set)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	check := c.setChecks[set]
	if ctx.Err() != nil || check.startTime.After(startTime) {
		return
	}
	check.startTime, check.quorumErr, check.shardErr = startTime, quorumErr, shardErr
	if quorumErr == nil {
		check.summary, check.summaryTime = summary, startTime
	}
	if shardErr == nil {
		check.shards, check.members, check.shardTime = shards, current.Members, startTime
	}
	c.setChecks[set] = check
}

// recordSetFigures logs the figures of the sets if the versions of one have changed.
func (c *coordinator) recordSetFigures() error {
	snapshot := c.takeSnapshot(0)
	figures := map[clustermap.SetID]setFigures{}
	for _, set := range snapshot.assessSets() {
		if !set.figures.Time.IsZero() {
			figures[set.id] = set.figures
		}
	}
	hasSameVersions := func(a, b setFigures) bool { return a.Stored == b.Stored && a.Sealed == b.Sealed }
	if maps.EqualFunc(figures, snapshot.SetFigures, hasSameVersions) {
		return nil
	}
	return c.commitCommand(command{Figures: figures})
}
