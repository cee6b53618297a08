package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

// operator sends commands and records their outcomes.
type operator struct {
	*cluster
	session  *bench.Session
	commands []*command
	inFlight sync.WaitGroup
	workload bench.Workload
	requests requestRecorder
}

// command is one request. Its ID is also its actor, so a run names the commands that started and stopped it.
type command struct {
	control.Request
	outcome control.Operation // zero if unknown
	// unreachable lists the servers that were off or paused from the request to its reply.
	unreachable []*server
}

func (o *operator) newCommand(request control.Request) *command {
	request.ID = fmt.Sprint("command-", len(o.commands))
	request.Actor = request.ID
	o.commands = append(o.commands, &command{Request: request})
	return o.commands[len(o.commands)-1]
}

func (o *operator) send(agent *control.Agent, sent *command) error {
	ctx, cancel := context.WithTimeout(o.ctx, 20*time.Second)
	defer cancel()
	outages := map[*server]int64{}
	for _, s := range o.servers {
		outages[s] = s.outageID.Load()
	}
	outcome, err := agent.Execute(ctx, sent.Request)
	o.logf("%s (%s %s): %s %s, error %v", sent.ID, sent.Kind, sent.Name, outcome.State, outcome.Message, err)
	if err != nil {
		return err
	}
	sent.outcome = outcome
	for s, outageID := range outages {
		if outageID != 0 && outageID == s.outageID.Load() && o.isMemberEverywhere(s) {
			sent.unreachable = append(sent.unreachable, s)
		}
	}
	if outcome.State != control.OperationApplied {
		return fmt.Errorf("%s was %s: %s", sent.Kind, outcome.State, outcome.Message)
	}
	return nil
}

// isMemberEverywhere reports whether every running node's map lists the server as a member.
func (c *cluster) isMemberEverywhere(s *server) bool {
	return !slices.ContainsFunc(c.servers, func(other *server) bool {
		p := other.process.Load()
		if p == nil || p.GetServices() == nil {
			return false
		}
		current := p.GetAgent().GetMap()
		found, err := current.FindNode(s.name)
		return err != nil || !current.IsMember(found.ID)
	})
}

func (o *operator) execute(request control.Request) error {
	return o.send(o.getAgent(), o.newCommand(request))
}

// executeUntilApplied repeats a command on a cluster without faults.
func (o *operator) executeUntilApplied(request control.Request) {
	o.test.Helper()
	o.waitUntil(string(request.Kind)+" is applied", func() error { return o.execute(request) })
}

func (o *operator) getPoolRequest(pool string) control.PoolRequest {
	request := control.PoolRequest{Name: pool, SetSize: o.setSizes[pool], Parity: o.parityShards}
	for _, s := range o.getPoolServers(pool) {
		request.Nodes = append(request.Nodes, s.name)
	}
	return request
}

// startBurst keeps several requests in flight, so that they race with what happens next.
func (o *operator) startBurst(duration time.Duration, workload bench.Workload) {
	traffic := o.session.StartTraffic(o.ctx, bench.TrafficOptions{Rate: 2000, Workload: &workload})
	o.inFlight.Go(func() {
		time.Sleep(duration)
		o.stopTraffic(traffic)
	})
}

// probeDeposedLeaders writes a few keys and then reads them through every node. It
// uses new clients, because a fault has blocked most others by now.
func (o *operator) probeDeposedLeaders() {
	workload := o.workload
	workload.KeyCount = 8
	for _, operation := range []bench.Operation{bench.Put, bench.Head} {
		workload.Mix = bench.Mix{operation: 1}
		o.startBurst(10*time.Millisecond, workload)
		time.Sleep(400 * time.Millisecond)
	}
}

func (o *operator) stopTraffic(traffic *bench.Traffic) {
	result := traffic.Stop()
	assert.NoError(o.test, result.Failure)
	assert.Zero(o.test, result.RefusalCount, "no fault excuses a 4xx status: %v", result.Err())
}

// sendRandomCommand starts, stops or throttles a run, without waiting for the outcome.
func (o *operator) sendRandomCommand() {
	entry, choice := o.findNewestNode(o.random.IntN(len(o.servers))), o.random.IntN(10)
	pool, rate := getPoolName(o.random.IntN(poolCount)), int64(20_000)<<o.random.IntN(8)
	if entry == nil {
		return
	}
	o.startBurst(12*time.Millisecond, o.workload)
	current := entry.GetAgent().GetMap()
	request := control.Request{Kind: control.KindRebalanceStart}
	switch run := current.Run; {
	case choice == 0:
		request = control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: rate}}
	case choice == 1:
		request.Kind = control.KindLifecycleScan
	case run != nil && run.Kind == clustermap.RunRebalance && choice < 9:
		request.Kind = control.KindRebalanceStop
	case run != nil && choice < 9:
		request = control.Request{Kind: control.KindDecommissionStop, Name: current.GetPool(run.Pool).Name}
	case choice > 4 && len(listPools(current, clustermap.PoolRetired)) == 0:
		request = control.Request{Kind: control.KindDecommissionStart, Name: pool}
	case choice > 4: // two pools remain, so this decommission is reversed
		o.startAndReverse(entry.GetAgent(), pool, time.Duration(rate)*50)
		return
	}
	sent := o.newCommand(request)
	o.inFlight.Go(func() { _ = o.send(entry.GetAgent(), sent) }) // checkCommands judges the outcome
}

func (o *operator) startAndReverse(agent *control.Agent, pool string, delay time.Duration) {
	start := o.newCommand(control.Request{Kind: control.KindDecommissionStart, Name: pool})
	stop := o.newCommand(control.Request{Kind: control.KindDecommissionStop, Name: pool})
	o.inFlight.Go(func() {
		if o.send(agent, start) == nil {
			time.Sleep(delay)
			_ = o.send(agent, stop) // checkCommands judges the outcome
		}
	})
}

func listPools(current *clustermap.Map, state clustermap.PoolState) (names []string) {
	for _, pool := range current.Pools {
		if pool.State == state {
			names = append(names, pool.Name)
		}
	}
	return names
}

// waitUntilHealthy also replaces the nodes whose disks were emptied, as an operator would.
func (o *operator) waitUntilHealthy() {
	o.test.Helper()
	o.waitUntil("the cluster is healthy", func() error {
		status, err := o.getAgent().GetStatus(o.ctx)
		if err != nil {
			return err
		}
		o.replaceEmptiedNodes()
		for _, drive := range status.Drives {
			if !slices.Contains([]control.Health{control.HealthUp, control.HealthRetired, control.HealthEvicted}, drive.State) {
				err = errors.Join(err, fmt.Errorf("the drive of %s is %s", drive.Node, drive.State))
			}
		}
		if err != nil || status.Health == control.Unavailable {
			return errors.Join(err, fmt.Errorf("%s: %v", status.Health, status.Problems))
		}
		return nil
	})
}

func (o *operator) replaceEmptiedNodes() {
	for _, s := range o.servers {
		entry := o.findNewestNode(0)
		if p := s.process.Load(); p != nil && entry != nil && p.GetServices() == nil && o.isMemberEverywhere(s) {
			sent := o.newCommand(control.Request{Kind: control.KindNodeReplace, Name: s.name, Replacement: s.name})
			_ = o.send(entry.GetAgent(), sent) // waitUntilHealthy repeats it
		}
	}
}

// completeRun starts a run on a cluster without faults and requires it to succeed.
func (o *operator) completeRun(request control.Request) {
	o.test.Helper()
	o.executeUntilApplied(request)
	if run := o.waitForRun(); run.StartedBy == o.commands[len(o.commands)-1].ID {
		require.Equal(o.test, control.RunCompleted, run.State, "%+v", run)
	}
}

// sendCommandWithoutOneNode gives checkCommands a start that one paused member cannot have acknowledged.
func (o *operator) sendCommandWithoutOneNode() {
	servers := o.getPoolServers(listPools(o.getMap(), clustermap.PoolActive)[0])
	paused := servers[o.random.IntN(2)] // the first is the preferred leader of a set
	o.pause(paused)
	time.Sleep(time.Second) // for its groups to elect other leaders
	o.probeDeposedLeaders()
	_ = o.execute(
		control.Request{Kind: control.KindDecommissionStart, Name: paused.pool}) // checkCommands judges the outcome
	o.endFaults()
	o.waitUntilHealthy()
	o.waitForRun()
}

// checkCommands checks that runs were started and stopped only with every node's
// acknowledgement, never by a refused command, and that their accounts balance.
func (o *operator) checkCommands() {
	var runs []control.RunStatus
	o.waitUntil("the runs are listed", func() (err error) {
		runs, err = o.getAgent().ListRuns(o.ctx, control.RunQuery{})
		return err
	})
	for _, run := range runs {
		require.True(o.test, run.State != control.RunCompleted || run.Account.Balanced, "unbalanced account: %+v", run)
		for _, sent := range o.commands {
			if run.StartedBy != sent.ID && run.EndedBy != sent.ID {
				continue
			}
			require.NotEqual(o.test, control.OperationRefused, sent.outcome.State, "refused %s changed run %d", sent.ID,
				run.RunID)
			for _, s := range sent.unreachable {
				o.test.Errorf("%s changed run %d without the acknowledgement of %s", sent.ID, run.RunID, s.name)
			}
		}
	}
}
