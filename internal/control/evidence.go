package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// peerProbeTimeout covers a dial and a TLS handshake on a busy node, and the check of a busy hard disk.
	peerProbeTimeout = 1500 * time.Millisecond
	// comparisonTimeout is how long a verdict waits for a set to compare its drives. A slower comparison continues, and serves the next one.
	comparisonTimeout = 10 * time.Second
)

// CollectEvidence tests the nodes, links and drives of sets and of the control group, for a verdict that leavingNodes,
// or some drives, can be given up. The verdict must use a status that is newer, because that has the damage which was found.
func (a *Agent) CollectEvidence(ctx context.Context, m *clustermap.Map, sets []clustermap.SetID, leavingNodes []clustermap.NodeID) Evidence {
	if m.GetFormatVersion() < clustermap.FormatVersion6 {
		return Evidence{}
	}
	replies, startTime := a.probeNodes(ctx, m, sets), time.Now()
	results, _ := mapConcurrently(sets, func(set clustermap.SetID) (clusterhealth.ShardComparison, error) {
		ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
		defer cancel()
		for {
			if comparison, err := a.services.CompareDrives(ctx, set); err != nil || comparison.IsDone {
				return comparison, err
			}
		}
	})
	if time.Since(startTime) > peerProbeTimeout {
		replies = a.probeNodes(ctx, m, sets)
	}
	comparisons := map[clustermap.SetID]clusterhealth.ShardComparison{}
	for index, set := range sets {
		comparisons[set] = results[index]
	}
	return clusterhealth.NewEvidence(m, replies, comparisons, leavingNodes)
}

// probeNodes leaves out the nodes that do not answer.
func (a *Agent) probeNodes(ctx context.Context, m *clustermap.Map, sets []clustermap.SetID) map[clustermap.NodeID]clusterhealth.ProbeReply {
	ctx, cancel := context.WithTimeout(ctx, peerProbeTimeout+statusTimeout)
	defer cancel()
	requests := clusterhealth.PlanProbes(m, sets)
	nodes := slices.Sorted(maps.Keys(requests))
	results, errs := mapConcurrently(nodes, func(node clustermap.NodeID) (clusterhealth.ProbeReply, error) {
		return rpc.CallJSON[clusterhealth.ProbeReply](ctx, a.config.Transport, node, rpc.ClassInteractive, methodProbePeers, requests[node])
	})
	replies := map[clustermap.NodeID]clusterhealth.ProbeReply{}
	for index, node := range nodes {
		if errs[index] == nil {
			replies[node] = results[index]
		}
	}
	return replies
}

func (a *Agent) handleProbePeers(ctx context.Context, _ clustermap.NodeID, request clusterhealth.ProbeRequest) (reply clusterhealth.ProbeReply, _ error) {
	ctx, cancel := context.WithTimeout(ctx, peerProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	probes.Go(func() {
		// A ping uses no relay, like the messages of consensus.
		_, errs := mapConcurrently(request.Peers, func(peer clustermap.NodeID) (struct{}, error) {
			return struct{}{}, a.config.Transport.Ping(ctx, peer)
		})
		for index, peer := range request.Peers {
			if errs[index] != nil {
				reply.UnreachablePeers = append(reply.UnreachablePeers, peer)
			}
		}
	})
	reply.VerifiedDrives, _ = mapConcurrently(a.listWorkingDrives(), func(local LocalDrive) (uuid string, _ error) {
		if local.verifyBefore(ctx) {
			uuid = local.UUID
		}
		return uuid, nil
	})
	probes.Wait()
	reply.IsStopping = a.isStopping.Load()
	return reply, nil
}

// verifyBefore reports whether Verify has returned before ctx has ended, and the drive still works.
// A hung drive is Failed within seconds, so it does not accumulate these calls.
func (d LocalDrive) verifyBefore(ctx context.Context) bool {
	verified := make(chan struct{})
	go func() {
		defer close(verified)
		d.Verify()
	}()
	select {
	case <-verified:
	case <-ctx.Done():
		return false
	}
	select {
	case <-d.Done:
		return false
	default:
		return true
	}
}
