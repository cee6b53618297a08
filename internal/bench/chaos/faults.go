package chaos

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	bitFlipCount = 8
	maxLinkDelay = 100 * time.Millisecond
)

// scope selects the nodes that a fault hits.
type scope int

const (
	// toleratedNodes are up to parity nodes of one pool.
	toleratedNodes scope = iota
	// unreliableNodes are among the same parity nodes of each pool for the whole
	// run, so the damage stays within the fault model however slow repair is.
	unreliableNodes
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
	inject      func(ctx context.Context, r *runner, nodes []*devcluster.Node) error
}

func listFaults() []fault {
	onEach := func(action func(*devcluster.Node) error) func(context.Context, *runner, []*devcluster.Node) error {
		return func(_ context.Context, _ *runner, nodes []*devcluster.Node) error { return applyToEach(nodes, action) }
	}
	kill := onEach((*devcluster.Node).Kill)
	return []fault{
		{"kill", toleratedNodes, true, kill},
		{"restart", toleratedNodes, true, onEach(func(node *devcluster.Node) error { return devcluster.StopNodes(node) })},
		{"pause", toleratedNodes, true, onEach((*devcluster.Node).Pause)},
		{"partition", toleratedNodes, true, newPartitionFault(true, true)},
		{"block-inbound", toleratedNodes, true, newPartitionFault(true, false)},
		{"block-outbound", toleratedNodes, true, newPartitionFault(false, true)},
		{"delay", toleratedNodes, false, newLinkFault(linkFault{maxDelay: maxLinkDelay})},
		{"reset", toleratedNodes, false, newLinkFault(linkFault{resetShare: 0.02})},
		{"write-errors", toleratedNodes, false, func(_ context.Context, r *runner, nodes []*devcluster.Node) error {
			r.unwritable = nodes
			return applyToEach(nodes, failWrites)
		}},
		{"old-disk", unreliableNodes, true, rollBackDrives},
		{"empty-disk", unreliableNodes, true, onEach(eraseDrives)},
		{"bit-flips", unreliableNodes, false, func(_ context.Context, r *runner, nodes []*devcluster.Node) error {
			r.flipped = append(r.flipped, nodes...)
			return applyToEach(nodes, r.flipBits)
		}},
		{"kill-pool", wholePool, true, kill},
		{"partition-pool", wholePool, true, newPartitionFault(true, true)},
		{"kill-all", wholeCluster, true, kill},
	}
}

// ListFaultNames returns the names of all kinds of fault.
func ListFaultNames() []string {
	var names []string
	for _, kind := range listFaults() {
		names = append(names, kind.name)
	}
	return names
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
	if close(p.healed); p.blockedCount.Load() == 0 {
		return errors.New("the partition blocked no traffic: the nodes bypass the proxies")
	}
	return nil
}

func eraseDrives(node *devcluster.Node) error {
	return errors.Join(node.Kill(), os.RemoveAll(node.Drives[0]), os.Mkdir(node.Drives[0], 0o700))
}

// rollBackDrives copies the drives of paused nodes, as a disk snapshot would,
// lets the nodes acknowledge more writes, kills them and restores the copies.
func rollBackDrives(ctx context.Context, _ *runner, nodes []*devcluster.Node) error {
	const signalDelay, forgottenTime = 100 * time.Millisecond, 3 * time.Second
	err := applyToEach(nodes, func(node *devcluster.Node) error {
		return errors.Join(node.Pause(), wait.Sleep(ctx, signalDelay), os.CopyFS(node.Drives[0]+".old", os.DirFS(node.Drives[0])), node.Resume())
	})
	if err = errors.Join(err, wait.Sleep(ctx, forgottenTime)); err != nil {
		return err
	}
	return applyToEach(nodes, func(node *devcluster.Node) error {
		return errors.Join(node.Kill(), os.RemoveAll(node.Drives[0]), os.Rename(node.Drives[0]+".old", node.Drives[0]))
	})
}

// flipBits damages random files of a running node: extents, logs and catalog alike.
func (r *runner) flipBits(node *devcluster.Node) error {
	var paths []string
	err := filepath.WalkDir(node.Drives[0], func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return ignoreDeleted(err)
	})
	for range min(len(paths), bitFlipCount) {
		err = errors.Join(err, ignoreDeleted(r.flipBit(paths[r.adaptive.IntN(len(paths))])))
	}
	return err
}

func (r *runner) flipBit(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		offset, value := r.adaptive.Int64N(info.Size()), []byte{0}
		if count, _ := file.ReadAt(value, offset); count == 1 { // The node may have truncated the file.
			value[0] ^= 1 << r.adaptive.IntN(8)
			_, err = file.WriteAt(value, offset)
		}
	}
	return errors.Join(err, file.Close())
}

func ignoreDeleted(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
