package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// joinWarningInterval outlasts an election, and the start of the other servers of a new cluster.
const joinWarningInterval = 10 * time.Second

// errMemberWithoutLeader answers an announcement. It proves that a cluster exists.
var errMemberWithoutLeader = rpc.NewError("control.member_without_leader", "the node belongs to a cluster, but reaches no control leader")

// enrollment brings waiting servers into a cluster: this one, or those that a command names.
type enrollment struct {
	agentPart
	waiting     waitingList
	reservation reservation
}

// waitingList holds the addresses of servers that have announced that they are in
// no cluster. It is only a hint: each is asked again before it is added.
type waitingList struct {
	mutex    sync.Mutex
	lastSeen map[string]time.Time
}

func (w *waitingList) addAddress(address string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.lastSeen == nil {
		w.lastSeen = map[string]time.Time{}
	}
	w.lastSeen[address] = time.Now()
}

func (w *waitingList) listAddresses() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.lastSeen, func(_ string, seen time.Time) bool { return time.Since(seen) > announcementLifetime })
	return slices.Sorted(maps.Keys(w.lastSeen))
}

// selectJoinAddresses returns the first few addresses, where all nodes meet, and a few of the others in turn.
func selectJoinAddresses(join []string, round int) (addresses []string) {
	for index := range min(announceFanOut, len(join)) {
		addresses = append(addresses, join[index], join[(round*announceFanOut+index)%len(join)])
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// announceUntilJoined announces the node until it joins, and returns false if the
// agent is closed first.
func (e *enrollment) announceUntilJoined() bool {
	var memberAddress string
	warningTime := time.Now().Add(joinWarningInterval)
	backoff := wait.Backoff{Min: minAnnounceInterval, Max: announceInterval}
	for round := 0; !e.agent.hasJoined(); round++ {
		targets := []string{memberAddress}
		if memberAddress == "" {
			targets = selectJoinAddresses(e.config.Join, round)
		}
		isMember, errs := e.announceServer(e.ctx, targets)
		memberAddress = ""
		for index, address := range targets {
			if isMember[index] {
				memberAddress = address
			} else if errors.Is(errs[index], rpc.ErrWrongSecret) && round%30 == 0 {
				e.config.Logger.Error("cannot join: the cluster secrets differ", "peer", address)
			} else if errors.Is(errs[index], rpc.ErrProtocolVersion) && round%30 == 0 {
				e.config.Logger.Error("cannot join: the releases are incompatible", "error", errs[index])
			}
		}
		if memberAddress != "" {
			warningTime = time.Now().Add(joinWarningInterval)
		} else if cause := errors.Join(errs...); cause != nil && time.Now().After(warningTime) {
			warningTime = time.Now().Add(joinWarningInterval)
			e.config.Logger.Warn("no node of --join has passed this server's announcement to a cluster",
				"peers", targets, "error", cause)
		}
		if !waitForSignal(e.ctx, e.agent.joined, backoff.NextDelay()) {
			return false
		}
	}
	return true
}

// announceServer reports for each of addresses whether it has passed the announcement to a control leader.
func (e *enrollment) announceServer(ctx context.Context, addresses []string) ([]bool, []error) {
	ctx, cancel := context.WithTimeout(ctx, announceInterval)
	defer cancel()
	return mapConcurrently(addresses, func(address string) (bool, error) {
		return callNode[bool](ctx, e.config.Transport, address, methodAnnounce, e.config.Address)
	})
}

// handleAnnounce reports whether the announcement reached a control leader. It
// does not wait for an election, which would delay the caller's own start-up.
func (e *enrollment) handleAnnounce(ctx context.Context, address string) (bool, error) {
	if m := e.agent.GetMap(); e.agent.hasJoined() && !m.IsMember(e.agent.GetNodeID()) {
		return false, fmt.Errorf("node %s is retired or evicted; set --join to nodes of an active pool", e.config.Name)
	}
	e.waiting.addAddress(address)
	leader := e.agent.leaderAddress.Load()
	if leader == nil {
		return false, e.deliverFirstMap(ctx, address)
	}
	ctx, cancel := context.WithTimeout(ctx, announceInterval*3/4) // The caller must get the error before its own timeout.
	defer cancel()
	if _, err := callNode[bool](ctx, e.config.Transport, *leader, methodRegisterWaiting, address); err != nil {
		return false, fmt.Errorf("%w: %w", errMemberWithoutLeader, err)
	}
	return true, nil
}

// handleDescribe describes a waiting server. A claim also reserves it.
func (e *enrollment) handleDescribe(_ context.Context, requested claim) (clustermap.NodeSpec, error) {
	e.agent.adoptLock.lock()
	defer e.agent.adoptLock.unlock()
	spec := clustermap.NodeSpec{Name: e.config.Name, Address: e.config.Address, Endpoint: e.config.Endpoint,
		Rack: e.config.Rack}
	spec.Formats = clustermap.GetSupportedFormats()
	if e.agent.GetNodeID() != 0 {
		return spec, fmt.Errorf("server %s already belongs to a cluster; erase its drives to reuse it", e.config.Name)
	}
	if requested.ClusterID != "" && !e.reservation.reserveFor(requested) {
		return spec, fmt.Errorf("server %s is being added to another cluster; retry in %s", e.config.Name,
			reservationLifetime)
	}
	for _, report := range e.agent.reporter.measureDrives() {
		if report.HasSizes() {
			spec.Drives = append(spec.Drives, report.DriveSpec)
		}
	}
	return spec, nil
}

func (e *enrollment) describeServers(
	ctx context.Context, addresses []string, requested claim,
) ([]clustermap.NodeSpec, []error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout+time.Duration(len(addresses))*handshakeTime)
	defer cancel()
	return mapConcurrently(addresses, func(address string) (clustermap.NodeSpec, error) {
		return callNode[clustermap.NodeSpec](ctx, e.config.Transport, address, methodDescribe, requested)
	})
}

// discoverServers returns the servers that are waiting now, in natural name order.
func (e *enrollment) discoverServers(ctx context.Context, extraAddresses []string) []clustermap.NodeSpec {
	addresses := slices.Concat(e.waiting.listAddresses(), extraAddresses)
	if e.agent.GetNodeID() == 0 {
		listCtx, cancel := context.WithTimeout(ctx, describeTimeout)
		lists, _ := mapConcurrently(e.config.Join[:min(len(e.config.Join), announceFanOut)],
			func(address string) ([]string, error) {
				return callNode[[]string](listCtx, e.config.Transport, address, methodListWaiting, struct{}{})
			})
		cancel()
		addresses = slices.Concat(append(lists, addresses, e.config.Join, []string{e.config.Address})...)
	}
	slices.Sort(addresses)
	servers, _ := e.describeServers(ctx, slices.Compact(addresses), claim{})
	servers = slices.DeleteFunc(servers, func(server clustermap.NodeSpec) bool { return server.Name == "" })
	slices.SortFunc(servers, func(a, b clustermap.NodeSpec) int {
		return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return slices.CompactFunc(servers, func(a, b clustermap.NodeSpec) bool {
		return a.Name == b.Name && a.Address == b.Address
	})
}

// selectServers waits for the servers that request names or counts.
func (e *enrollment) selectServers(ctx context.Context, request controlstate.PoolRequest) (clustermap.PoolSpec, error) {
	spec := clustermap.PoolSpec{Name: request.Name, SetSize: request.SetSize, Parity: request.Parity}
	if len(request.Nodes) == 0 && request.NodeCount == 0 {
		waitForSignal(ctx, nil, announceInterval*3/2) // every running server announces once
	}
	addresses := slices.DeleteFunc(slices.Clone(request.Nodes), func(selector string) bool {
		return !strings.Contains(selector, ":")
	})
	backoff := wait.Backoff{Min: minAnnounceInterval, Max: announceInterval / 2}
	for deadline := time.Now().Add(discoveryTimeout); ; {
		var err error
		spec.Nodes, err = filterServers(e.discoverServers(ctx, addresses), request)
		if err == nil || time.Now().After(deadline) || !waitForSignal(ctx, nil, backoff.NextDelay()) {
			return spec, err
		}
	}
}

func filterServers(servers []clustermap.NodeSpec, request controlstate.PoolRequest) ([]clustermap.NodeSpec, error) {
	var selected []clustermap.NodeSpec
	var names []string
	missing := slices.Clone(request.Nodes)
	for _, server := range servers {
		matches := func(selector string) bool {
			return strings.EqualFold(selector, server.Name) || selector == server.Address
		}
		if len(request.Nodes) == 0 || slices.ContainsFunc(request.Nodes, matches) {
			selected, names, missing = append(selected, server), append(names, server.Name), slices.DeleteFunc(missing,
				matches)
		}
	}
	const advice = "check that each server runs with empty drives, this cluster's secret and --join; " +
		"if a `cluster init` has made them a second cluster by mistake, copy off any data that it holds and erase their drives"
	if len(missing) > 0 {
		return nil, fmt.Errorf("these servers are not waiting to join: %s; %s", phrase.FormatList(missing), advice)
	}
	if request.NodeCount != 0 && len(selected) != request.NodeCount {
		return nil, fmt.Errorf("expected %d waiting servers and found %d (%s); %s", request.NodeCount, len(selected),
			phrase.FormatList(names), advice)
	}
	return selected, nil
}
