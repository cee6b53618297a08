package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/bench/volume"
	"github.com/poolstore/poolstore/internal/devcluster"
)

const maxLinkDelay = 100 * time.Millisecond

// scope selects the nodes that a fault hits.
type scope int

const (
	// toleratedNodes are up to parity nodes of one pool.
	toleratedNodes scope = iota
	// unreliableNodes are among the same parity nodes of each pool for the whole
	// run, so the damage stays within the fault model however slow repair is.
	unreliableNodes
	// unreliableNodesFirst is a whole pool, beginning with its unreliableNodes.
	unreliableNodesFirst
	wholePool
	wholeCluster
)

// fault is one kind of failure. Every fault ends the same way: the network heals,
// paused nodes resume, nodes with failed drives are killed, and stopped nodes start.
type fault struct {
	name  string
	scope scope
	// unreachable means that the nodes cannot acknowledge anything once inject has returned.
	unreachable bool
	// needsVolumes means that each device must be a filesystem of its own.
	needsVolumes bool
	isResource   bool
	inject       func(ctx context.Context, r *runner, nodes []*devcluster.Node) error
}

func listFaults() []fault {
	faults := append(listMachineFaults(), listCombinedFaults()...)
	for _, kind := range listResourceFaults() {
		kind.isResource = true
		faults = append(faults, kind)
	}
	return faults
}

func listMachineFaults() []fault {
	onEach := func(action func(*devcluster.Node) error) func(context.Context, *runner, []*devcluster.Node) error {
		return func(_ context.Context, _ *runner, nodes []*devcluster.Node) error { return applyToEach(nodes, action) }
	}
	kill := onEach((*devcluster.Node).Kill)
	return []fault{
		{name: "kill", scope: toleratedNodes, unreachable: true, inject: kill},
		{
			name:        "restart",
			scope:       toleratedNodes,
			unreachable: true,
			inject:      onEach(func(node *devcluster.Node) error { return devcluster.StopNodes(node) }),
		},
		{name: "pause", scope: toleratedNodes, unreachable: true, inject: onEach((*devcluster.Node).Pause)},
		{name: "partition", scope: toleratedNodes, unreachable: true, inject: newPartitionFault(true, true)},
		{name: "block-inbound", scope: toleratedNodes, unreachable: true, inject: newPartitionFault(true, false)},
		{name: "block-outbound", scope: toleratedNodes, unreachable: true, inject: newPartitionFault(false, true)},
		{name: "delay", scope: toleratedNodes, inject: newLinkFault(linkFault{maxDelay: maxLinkDelay})},
		{name: "reset", scope: toleratedNodes, inject: newLinkFault(linkFault{resetShare: 0.02})},
		{
			name:  "write-errors",
			scope: toleratedNodes,
			inject: func(_ context.Context, r *runner, nodes []*devcluster.Node) error {
				r.unwritable = nodes
				return applyToEach(nodes, failWrites)
			},
		},
		{name: "old-disk", scope: unreliableNodes, unreachable: true, inject: rollBackDevices},
		{name: "empty-disk", scope: unreliableNodes, unreachable: true, inject: eraseDevices},
		{
			name:  "bit-flips",
			scope: unreliableNodes,
			inject: func(_ context.Context, r *runner, nodes []*devcluster.Node) error {
				r.flipped = append(r.flipped, nodes...)
				return applyToEach(nodes, r.flipBits)
			},
		},
		{name: "kill-pool", scope: wholePool, unreachable: true, inject: kill},
		{name: "partition-pool", scope: wholePool, unreachable: true, inject: newPartitionFault(true, true)},
		{name: "kill-all", scope: wholeCluster, unreachable: true, inject: kill},
	}
}

// ListFaultNames returns the names of the kinds of fault that this process can inject.
func ListFaultNames() (names []string) {
	hasVolumes := volume.CheckSupport() == nil
	for _, kind := range listFaults() {
		if hasVolumes || !kind.needsVolumes {
			names = append(names, kind.name)
		}
	}
	return names
}

func findFaults(names []string) (found []fault, err error) {
	faults := listFaults()
	for _, name := range names {
		index := slices.IndexFunc(faults,
			func(kind fault) bool { return strings.EqualFold(kind.name, strings.TrimSpace(name)) })
		if index < 0 {
			return nil, fmt.Errorf("unknown fault %q, expected one of %s", name, strings.Join(ListFaultNames(), ", "))
		}
		if err := volume.CheckSupport(); err != nil && faults[index].needsVolumes {
			return nil, fmt.Errorf("fault %s: %w", name, err)
		}
		found = append(found, faults[index])
	}
	return found, nil
}

func applyToEach(nodes []*devcluster.Node, action func(*devcluster.Node) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, action(node))
	}
	return err
}

func newPartitionFault(inbound, outbound bool) func(context.Context, *runner, []*devcluster.Node) error {
	return func(_ context.Context, r *runner, nodes []*devcluster.Node) error {
		p := &partition{
			blocksInbound: inbound, blocksOutbound: outbound,
			addresses: map[string]bool{}, dialled: map[portPair]bool{}, healed: make(chan struct{}),
		}
		for _, node := range nodes {
			p.addresses[node.Address], p.processIDs = true, append(p.processIDs, node.PID)
		}
		r.network.partition.Store(p)
		return nil
	}
}

func newLinkFault(link linkFault) func(context.Context, *runner, []*devcluster.Node) error {
	return func(_ context.Context, r *runner, nodes []*devcluster.Node) error {
		active := link
		for _, node := range nodes {
			active.addresses = append(active.addresses, node.Address)
		}
		r.network.linkFault.Store(&active)
		return nil
	}
}

func (r *runner) healNetwork() error {
	r.network.linkFault.Store(nil)
	p := r.network.partition.Swap(nil)
	if p == nil {
		return nil
	}
	close(p.healed)
	if p.blockedCount.Load() == 0 {
		return errors.New("the partition blocked no traffic: the nodes bypass the proxies")
	}
	return nil
}
