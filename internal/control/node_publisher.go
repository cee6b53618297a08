package control

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
)

// nodePublisher brings every node up to date with the map and the settings.
type nodePublisher struct {
	*leaderTerm
	monitor       *healthMonitor
	view          atomic.Pointer[viewState] // what every node should hold
	isClusterFull atomic.Bool
}

// runNodeWorker publishes every change to one node, and polls its health in between.
func (p *nodePublisher) runNodeWorker(id clustermap.NodeID) {
	var attemptedVersion, attemptedPoll uint64
	var dueTime time.Time
	held := p.view.Load().stateVersion // a wrong guess costs one round trip; a right one saves sending the map
	for {
		wakeup, view := p.monitor.nodeWakeup.getChannel(), p.view.Load()
		m := view.active.value
		node := m.GetNode(id)
		if node == nil || node.Evicted {
			return
		}
		pollNumber := p.monitor.getPollNumber()
		if now := time.Now(); pollNumber != attemptedPoll || view.stateVersion.Version != attemptedVersion ||
			!now.Before(dueTime) {
			attemptedVersion, attemptedPoll = view.stateVersion.Version, pollNumber
			report, err := p.publishToNode(node, view, held)
			hasTakenPage := err == nil && report.StateVersion.IncomingSettings != held.IncomingSettings && !report.StateVersion.IncomingSettings.IsComplete()
			if err == nil {
				held = report.StateVersion
			}
			if report.StateVersion.Version > p.getState().Version { // this leader is deposed, or its log has lost changes
				p.agent.recoverer.fetchViewFromNode(p.ctx, *node)
				p.cancel()
			}
			p.monitor.recordNodeReport(node, now, pollNumber, report, err)
			dueTime = time.Now().Add(getNodePollInterval(m))
			if hasTakenPage {
				dueTime = time.Now()
			} else if (err != nil || report.Problem != "") && m.IsMember(id) {
				dueTime = time.Now().Add(minNodePollInterval)
				if view.stateVersion.PendingEpoch != 0 {
					dueTime = time.Now().Add(pendingRetryInterval)
				}
			}
		}
		if !waitForSignal(p.ctx, wakeup, time.Until(dueTime)) {
			return
		}
	}
}

func (p *nodePublisher) buildPublication(view *viewState, recipient clustermap.NodeID, held controlstate.StateVersion) *publication {
	built := view.buildPublication(recipient, held)
	built.LeaderAddress, built.VotersSettled = p.agent.config.Address, p.areVotersSettled(view.active.value)
	built.IsClusterFull = p.isClusterFull.Load()
	return built
}

func (p *nodePublisher) publishToNode(node *clustermap.Node, view *viewState, held controlstate.StateVersion) (clusterhealth.NodeReport, error) {
	ctx, cancel := context.WithTimeout(p.ctx, policy.AcknowledgementTimeout)
	defer cancel()
	transport, address := p.agent.config.Transport, p.agent.addresses.resolveAddress(node)
	report, err := callNode[clusterhealth.NodeReport](ctx, transport, address, methodPublish, p.buildPublication(view, node.ID, held))
	if err == nil && report.StateVersion.Version < view.stateVersion.Version {
		return callNode[clusterhealth.NodeReport](ctx, transport, address, methodPublish,
			p.buildPublication(view, node.ID, report.StateVersion))
	}
	return report, err
}

func (p *nodePublisher) handleSync(ctx context.Context, request syncRequest) (*publication, error) {
	version := p.getState().Version
	if !p.monitor.observed.waitUntil(ctx, refreshTimeout, func() bool {
		return p.view.Load().stateVersion.Version >= version
	}) {
		return nil, errInterrupted
	}
	view := p.view.Load()
	node := view.active.value.GetNode(request.Node)
	if node == nil {
		return nil, fmt.Errorf("%w: node %d was removed from the cluster", ErrUnavailable, request.Node)
	}
	reply := p.buildPublication(view, node.ID, request.Held)
	if reply.IsDuplicate = p.isDuplicate(ctx, view.active.value, node, request); !reply.IsDuplicate {
		p.monitor.recordLocation(node.ID, request.Location)
	}
	return reply, nil
}
