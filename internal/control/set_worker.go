package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	setCallTimeout   = 5 * time.Second
	setRetryInterval = 200 * time.Millisecond
	// setApplyTimeout is how long a command waits for a set before it concludes that the
	// set has no quorum. It exceeds undecidedTimeout, so by then a set that is merely cut
	// off from the control group has stopped taking writes for the slots that it lost.
	setApplyTimeout = 15 * time.Second
)

// setObservation is what the leader last learned from a set.
type setObservation struct {
	contact
	summary     clustermap.SetSummary // from the last successful contact
	summaryTime time.Time             // when that contact began
}

// getSetPollInterval keeps the leader's total polling rate bounded in a large cluster.
func getSetPollInterval(m *clustermap.Map) time.Duration {
	if m.Run != nil {
		return max(200*time.Millisecond, time.Duration(len(m.Sets))*4*time.Millisecond)
	}
	return getIdleSetPollInterval(m)
}

func getIdleSetPollInterval(m *clustermap.Map) time.Duration {
	return max(5*time.Second, time.Duration(len(m.Sets))*100*time.Millisecond)
}

// runSetWorker brings one set up to date with the state, and polls its summary.
func (c *coordinator) runSetWorker(set clustermap.SetID) {
	for c.ctx.Err() == nil {
		wakeup, s := c.setWakeup.getChannel(), c.getState()
		if pool := s.Map.GetSetPool(set); pool == nil || pool.State == clustermap.PoolRetired {
			return
		}
		observation := c.getSetObservation(set)
		step := c.chooseSetStep(s, set, observation)
		untilDue := getSetPollInterval(s.Map) - time.Since(observation.startTime)
		if step == nil && untilDue > 0 {
			waitForSignal(c.ctx, wakeup, untilDue)
		} else if c.contactSet(set, s.Map.Epoch, step) != nil {
			c.setWakeup.notifyAll() // the set's sources stop waiting for it
			waitForSignal(c.ctx, nil, setRetryInterval)
		}
	}
}

// chooseSetStep returns the next call that set needs, or nil if it is up to date.
func (c *coordinator) chooseSetStep(s *state, set clustermap.SetID, observation setObservation) func(context.Context) error {
	if observation.err != nil {
		return func(context.Context) error { return nil } // the summary comes first
	}
	if observation.summary.SettingsRevision < s.Settings.Revision {
		return func(ctx context.Context) error { return c.sets.ApplySettings(ctx, set, s.Settings) }
	}
	if handoffs := slices.Concat(s.listUnsealed(set), s.listAcquirable(set)); len(handoffs) > 0 {
		return func(ctx context.Context) error { return c.advanceHandoffs(ctx, handoffs) }
	}
	// The run ID starts the walk, which would be refused by a target that has not
	// acquired yet. A target that is down must not hold up the walk to the others.
	isTargetAwaited := func(h handoff) bool {
		if h.ID.Source != set {
			return false
		}
		target := c.getSetObservation(h.ID.Target)
		return !target.isDown()
	}
	if observation.summary.Epoch >= s.Map.Epoch || slices.ContainsFunc(s.Handoffs, isTargetAwaited) {
		return nil
	}
	return func(ctx context.Context) error { return c.sets.ApplyEpoch(ctx, set, s.buildEpochCommand(set)) }
}

// buildEpochCommand counts the slots that set is about to get back as kept, so that they never enter the run's total.
func (s *state) buildEpochCommand(set clustermap.SetID) catalog.EpochCommand {
	command := catalog.EpochCommand{Epoch: s.Map.Epoch}
	if s.Map.Run == nil {
		return command
	}
	command.Run, command.KeptSlots = s.Map.Run.ID, s.Map.ListKeptSlots(set)
	for _, h := range s.Handoffs {
		if h.ID.Target == set {
			command.KeptSlots = append(command.KeptSlots, h.Slots...)
		}
	}
	return command
}

// contactSet performs step, if it is not nil, and records the set's summary.
func (c *coordinator) contactSet(set clustermap.SetID, epoch clustermap.Epoch, step func(context.Context) error) (err error) {
	// The catalog client routes by this node's own view, which may not have a new set yet.
	c.agent.changed.waitUntil(c.ctx, setCallTimeout, func() bool {
		m := c.agent.GetMap()
		return m.Epoch >= epoch || m.GetSet(set) != nil
	})
	ctx, cancel := context.WithTimeout(c.ctx, setCallTimeout)
	defer cancel()
	startTime := time.Now()
	var summary clustermap.SetSummary
	if step != nil {
		err = step(ctx)
	}
	if err == nil {
		summary, err = c.sets.GetSummary(ctx, set)
	}
	if c.ctx.Err() != nil {
		return errInterrupted
	}
	c.mutex.Lock()
	observation := c.setObservations[set]
	if err != nil && !observation.isDown() {
		c.logger.Warn("set does not answer", "set", set, "error", err)
	}
	if observation.recordAttempt(startTime, 0, err); err == nil {
		observation.summary, observation.summaryTime = summary, startTime
	}
	c.setObservations[set] = observation
	c.mutex.Unlock()
	c.observed.notifyAll()
	return err
}

func (c *coordinator) getSetObservation(set clustermap.SetID) setObservation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	observation, exists := c.setObservations[set]
	if !exists {
		observation.contact = newContact()
	}
	return observation
}

// waitForSets returns the live sets for which isDone did not become true in time.
func (c *coordinator) waitForSets(isDone func(clustermap.SetID, setObservation) bool) (lagging []clustermap.SetID, err error) {
	c.observed.waitUntil(c.ctx, setApplyTimeout, func() bool {
		lagging = slices.DeleteFunc(c.getState().Map.ListLiveSets(), func(set clustermap.SetID) bool {
			return isDone(set, c.getSetObservation(set))
		})
		return len(lagging) == 0
	})
	if c.ctx.Err() != nil {
		return nil, errInterrupted
	}
	return lagging, nil
}

// describeSets names sets with their pools and their nodes that are down.
func (c *coordinator) describeSets(m *clustermap.Map, sets []clustermap.SetID) string {
	descriptions := make([]string, len(sets))
	for index, set := range sets {
		var downNodes, recoveringNodes []string
		for _, member := range m.GetSet(set).Members {
			observation, drive := c.getNodeObservation(member.Node), m.GetDrive(member.Drive)
			if drive == nil || !m.IsMember(member.Node) {
				continue
			}
			if observation.isDown() {
				downNodes = append(downNodes, m.GetNode(member.Node).Name)
			} else if report := observation.findDriveReport(drive); report != nil && report.Recovering {
				recoveringNodes = append(recoveringNodes, m.GetNode(member.Node).Name)
			}
		}
		descriptions[index] = fmt.Sprintf("set %d of %s", set, m.GetSetPool(set).Name)
		if len(downNodes) > 0 {
			descriptions[index] += fmt.Sprintf(" (down: %s)", formatList(downNodes))
		}
		if len(recoveringNodes) > 0 {
			descriptions[index] += fmt.Sprintf(" (restarted and not voting yet: %s)", formatList(recoveringNodes))
		}
	}
	return formatList(descriptions)
}

// measureCluster collects the planner's input from every live set and node.
func (c *coordinator) measureCluster(ctx context.Context, m *clustermap.Map) (clustermap.Measurements, error) {
	ctx, cancel := context.WithTimeout(ctx, setCallTimeout)
	defer cancel()
	var pollNumber uint64 // a large cluster fills slowly, so its periodic measurements suffice
	if len(m.Nodes) <= largeClusterNodeCount {
		pollNumber = c.requestNodePoll(0)
	}
	sets := m.ListLiveSets()
	usages, errs := mapConcurrently(sets, func(set clustermap.SetID) (clustermap.SetUsage, error) { return c.sets.GetUsage(ctx, set) })
	c.waitForNodes(m.ListMemberNodes(), deliveryTimeout, func(observation nodeObservation) bool {
		return observation.isDown() || observation.err == nil && observation.pollNumber >= pollNumber
	})
	measured := c.takeSnapshot(0).measureSpace()
	measured.Usage, measured.Unavailable = map[clustermap.SetID]clustermap.SetUsage{}, nil
	var unavailable []clustermap.SetID
	for index, set := range sets {
		if measured.Usage[set] = usages[index]; errs[index] != nil {
			unavailable = append(unavailable, set)
		}
	}
	if len(unavailable) > 0 {
		return measured, fmt.Errorf("no quorum in %s; start the nodes that are down and try again", c.describeSets(m, unavailable))
	}
	return measured, nil
}
