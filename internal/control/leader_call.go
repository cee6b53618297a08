package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/socket"
)

// handleOnLeader registers a method that the coordinator serves, after confirming
// that it still leads, so that a deposed leader never answers from old state.
func handleOnLeader[Request, Reply any](
	a *Agent, method rpc.Method, handler func(*coordinator, context.Context, Request) (Reply, error),
) {
	handleMethod(a.config.Transport, method, func(ctx context.Context, request Request) (reply Reply, err error) {
		c := a.voterHost.coordinator.Load()
		if c == nil {
			return reply, errNotLeader
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.ctx, cancel)()
		if !c.confirmLeadership(ctx) {
			return reply, errNotLeader
		}
		reply, err = handler(c, ctx, request)
		if err != nil && (ctx.Err() != nil || c.ctx.Err() != nil) { // ctx ends a moment after c.ctx
			err = errInterrupted
		}
		return reply, err
	})
}

// probeReply is a voter's answer to the question of whether it leads.
type probeReply struct {
	IsLeader   bool   `json:"IsLeader"`
	WaitReason string `json:"WaitReason,omitempty"`
}

func (h *voterHost) handleProbeLeader(context.Context, struct{}) (probeReply, error) {
	reply := probeReply{IsLeader: h.coordinator.Load() != nil}
	if current := h.voter.Load(); current != nil {
		reply.WaitReason = current.group.GetStatus().WaitReason
	}
	return reply, nil
}

// findLeader asks every voter at once and returns the address of the first that leads.
// It asks the last known leader too, which may be leading its own removal from the voters.
func (a *Agent) findLeader(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	type probeResult struct {
		probeReply
		name, address string
		err           error
	}
	m := a.GetMap()
	namesByAddress := map[string]string{} // only voters have a name
	if hint := a.leaderAddress.Load(); hint != nil {
		namesByAddress[*hint] = ""
	}
	for _, member := range m.ControlVoters {
		namesByAddress[a.addresses.resolveAddress(m.GetNode(member.Node))] = m.GetNode(member.Node).Name
	}
	results := make(chan probeResult, len(namesByAddress))
	for address, name := range namesByAddress {
		go func() {
			reply, err := callNode[probeReply](ctx, a.config.Transport, address, methodProbeLeader, struct{}{})
			results <- probeResult{reply, name, address, err}
		}()
	}
	var unreachable []string
	advice, recoveringCount := "an election is in progress", 0
	for range namesByAddress {
		switch result := <-results; {
		case result.IsLeader:
			a.leaderAddress.Store(&result.address)
			return result.address, nil
		case errors.Is(result.err, rpc.ErrEvicted):
			return "", result.err
		case result.err != nil && result.name != "":
			unreachable = append(unreachable, result.name)
		case result.WaitReason != "":
			advice = result.WaitReason
			recoveringCount++
		}
	}
	if len(unreachable) > 0 {
		slices.Sort(unreachable)
		advice = fmt.Sprintf("%d of its %d voters do not answer (%s); start them", len(unreachable),
			len(m.ControlVoters), phrase.FormatList(unreachable))
		if recoveringCount > 0 && 2*len(unreachable) < len(m.ControlVoters) { // without a quorum, the others wait anyway
			advice += fmt.Sprintf(", because %d others have restarted and cannot vote until they have caught up",
				recoveringCount)
		}
	}
	err := fmt.Errorf("node %s finds no leader: %s", a.config.Name, advice)
	if 2*len(unreachable) >= len(m.ControlVoters) {
		err = noQuorumError{err, 0}
	} else if len(unreachable) > 0 && 2*(len(unreachable)+recoveringCount) >= len(m.ControlVoters) {
		err = noQuorumError{err, voterRecoveryTimeout}
	}
	return "", err
}

// IsEvicted reports whether a control voter refuses this node as evicted or removed.
// Such a node cannot fetch the map that says so.
func (a *Agent) IsEvicted(ctx context.Context) bool {
	if !a.hasJoined() {
		return false
	}
	_, err := a.findLeader(ctx)
	return errors.Is(err, rpc.ErrEvicted)
}

// voterRecoveryTimeout covers the recovery of a restarted voter whose peers answer, and an election.
const voterRecoveryTimeout = 1500 * time.Millisecond

// noQuorumError means that too few voters answer, or can vote, for an election to succeed.
type noQuorumError struct {
	error
	minDuration time.Duration // for which that must last before a request is refused
}

// WaitForQuorumLoss returns ErrUnavailable once consecutive probes have reached no
// majority of the voters, or nil when ctx ends. It sends nothing at first.
func (a *Agent) WaitForQuorumLoss(ctx context.Context) error {
	for failureCount, quorumTime := 0, time.Now(); waitForSignal(ctx, nil, quorumProbeInterval) && a.hasJoined(); {
		_, err := a.findLeader(ctx)
		if loss, hasNoQuorum := errors.AsType[noQuorumError](err); !hasNoQuorum || ctx.Err() != nil {
			failureCount, quorumTime = 0, time.Now()
		} else if failureCount++; failureCount >= 2 && time.Since(quorumTime) >= loss.minDuration {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
	return nil
}

// callLeader sends an idempotent request to the control leader, following leader
// changes. When it gives up, the error is ErrOutcomeUnknown if a leader may have
// received the request, and ErrUnavailable otherwise.
func callLeader[Reply any](ctx context.Context, a *Agent, method rpc.Method, request any) (Reply, error) {
	return retryOnLeader[Reply](ctx, a, method, request, ErrOutcomeUnknown)
}

// queryLeader is callLeader for a request that changes nothing.
func queryLeader[Reply any](ctx context.Context, a *Agent, method rpc.Method, request any) (Reply, error) {
	return retryOnLeader[Reply](ctx, a, method, request, ErrUnavailable)
}

func retryOnLeader[Reply any](
	ctx context.Context, a *Agent, method rpc.Method, request any, errIfDelivered error,
) (reply Reply, err error) {
	if !a.hasJoined() {
		return reply, ErrNotJoined
	}
	ctx, cancel := context.WithTimeout(ctx, leaderCallTimeout)
	defer cancel()
	failure, deadline := ErrUnavailable, time.Now().Add(electionTimeout)
	var address string
	if hint := a.leaderAddress.Load(); hint != nil {
		address = *hint
	}
	for {
		isProbed := address == "" // the node of a hint may be starting, and have no handlers yet
		if isProbed {
			address, err = a.findLeader(ctx)
		}
		if address != "" {
			if method == methodExecute {
				if err := socket.CheckClient(ctx); err != nil {
					return reply, fmt.Errorf("%w: %w", failure, err)
				}
				if change, isChange := request.(controlstate.LeaderRequest); isChange && !change.Write.IsZero() {
					change.Write.AddOutage(a.config.Transport.GetOutageSince(change.Write.ArrivalTime))
					request = change
				}
			}
			reply, err = callWhileLeading[Reply](ctx, a, address, method, request)
			switch {
			case isProbed && errors.Is(err, rpc.ErrUnknownMethod):
				return reply, fmt.Errorf("the control leader runs an earlier release, which lacks this request; "+
					"install this release on every node: %w", rpc.ErrUnknownMethod)
			case errors.Is(err, errNotLeader) || errors.Is(err, rpc.ErrNotSent):
			case errors.Is(err, errInterrupted) || errors.Is(err, rpc.ErrConnectionLost):
				failure, deadline = errIfDelivered, time.Now().Add(electionTimeout)
			default:
				return reply, err
			}
		} else {
			waitForSignal(ctx, a.ctx.Done(), probeRetryInterval)
		}
		if errors.Is(err, rpc.ErrEvicted) {
			a.config.Transport.MarkEvicted()
			return reply, fmt.Errorf("%w: node %s was evicted or removed from the cluster; "+
				"use the endpoint of another node", failure, a.config.Name)
		}
		if address = ""; ctx.Err() != nil || a.ctx.Err() != nil || time.Now().After(deadline) {
			return reply, fmt.Errorf("%w: %s", failure, err.Error())
		}
	}
}

// callWhileLeading abandons a call when its server ceases to lead. A command may
// take many seconds, so a fixed timeout could not tell it from a paused leader.
func callWhileLeading[Reply any](
	ctx context.Context, a *Agent, address string, method rpc.Method, request any,
) (Reply, error) {
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for failureCount := 0; failureCount < 3 && waitForSignal(callCtx, nil, probeInterval); {
			switch leader, err := a.findLeader(callCtx); {
			case err != nil:
				failureCount++
			case leader != address:
				return
			}
		}
	}()
	reply, err := callNode[Reply](callCtx, a.config.Transport, address, method, request)
	if err == nil || errors.Is(err, rpc.ErrNotSent) {
		return reply, err
	}
	if method == methodExecute && errors.Is(err, rpc.ErrRelayFailed) {
		// The refusal of a bucket change is not recorded, so the relay's copy must expire before a retry can be refused.
		waitForSignal(ctx, nil, rpc.MaxTunnelDelay)
	}
	if callCtx.Err() != nil {
		err = errInterrupted
	}
	return reply, err
}
