package rpc

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Two processes with one node ID, as on a copy of its drives, would cast one vote in two quorums. So both sides of a
// connection to a node ID state their incarnation, a random number of the process, and a transport admits only a
// process that has answered at the node's address. An address leads to one process at a time, and changes only
// on an operator's statement that the process at the former one is gone. So all peers admit the same process,
// whatever they have forgotten or cannot reach.
//
// A transport never returns to an earlier incarnation, which limits the harm of a false statement.
// ErrDuplicateNode reaches a process only if another one has run during its lifetime, so a restart is never refused.

// incarnationProbeTimeout allows for one lost SYN packet, and leaves the dialler time to receive the refusal.
const incarnationProbeTimeout = handshakeTimeout / 2

// errStaleHandshake may concern a process that has since been replaced. A running one dials again.
var errStaleHandshake = errors.New("the handshake began before the node's last restart was noticed")

var errPeerSuperseded = errors.New("another process has connected with the peer's node ID")

// peerProcess is one incarnation of another node.
type peerProcess struct {
	incarnation  uint64
	sequence     uint64 // the value of processTable.sequence after its admission
	isSuperseded atomic.Bool
}

// processTable holds the current process of each node. The zero value is ready.
type processTable struct {
	sequence     atomic.Uint64 // counts the admissions
	restartCount atomic.Uint64
	mutex        sync.Mutex
	current      map[clustermap.NodeID]*peerProcess
	superseded   map[clustermap.NodeID][]uint64
	probes       singleflight.Group
}

// isKnown reports whether incarnation is or has been the current one of node.
func (t *processTable) isKnown(node clustermap.NodeID, incarnation uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.current[node]
	return current != nil && current.incarnation == incarnation || slices.Contains(t.superseded[node], incarnation)
}

// hasRestarted reports whether node has connected as a new process after sequence.
func (t *processTable) hasRestarted(node clustermap.NodeID, sequence uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.superseded[node]) > 0 && t.current[node].sequence > sequence
}

// admitProcess makes incarnation the current one of node. startSequence is t.sequence before the handshake.
// It returns nil for the incarnation zero, which a probe states.
func (t *processTable) admitProcess(node clustermap.NodeID, incarnation, startSequence uint64) (*peerProcess, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil {
		t.current, t.superseded = map[clustermap.NodeID]*peerProcess{}, map[clustermap.NodeID][]uint64{}
	}
	switch current := t.current[node]; {
	case incarnation == 0:
		return nil, nil
	case slices.Contains(t.superseded[node], incarnation):
		return nil, fmt.Errorf("%w: a second process has connected as node %d; run only one of them", ErrDuplicateNode, node)
	case current == nil:
	case current.incarnation == incarnation:
		return current, nil
	case current.sequence > startSequence:
		return nil, errStaleHandshake
	default:
		t.restartCount.Add(1)
		t.superseded[node] = append(t.superseded[node], current.incarnation)
		current.isSuperseded.Store(true)
	}
	t.current[node] = &peerProcess{incarnation: incarnation, sequence: t.sequence.Add(1)}
	return t.current[node], nil
}

// admitDialler is admitProcess for a process that has dialled this one. An unknown one must first answer at the node's address,
// through the relay by which it came, if any.
func (t *Transport) admitDialler(node, relay clustermap.NodeID, incarnation, startSequence uint64) (*peerProcess, error) {
	if incarnation != 0 && !t.processes.isKnown(node, incarnation) {
		_, err, _ := t.processes.probes.Do(fmt.Sprint(node, relay, incarnation), func() (any, error) {
			return nil, t.probeIncarnation(node, relay, incarnation)
		})
		if err != nil {
			return nil, err
		}
	}
	return t.processes.admitProcess(node, incarnation, startSequence)
}

// probeIncarnation returns an error unless incarnation answers at the address of node.
func (t *Transport) probeIncarnation(node, relay clustermap.NodeID, incarnation uint64) error {
	self := t.identity.Load()
	address, err := self.resolveAddress(node)
	if err != nil {
		return fmt.Errorf("%s cannot dial the calling node back: %v", t.address, err)
	}
	probe := &clientConn{stream: newStream(t), transport: t, destination: destination{address: address, node: node}}
	if relay != 0 {
		probe.destination.tunnel = tunnelRoute{relay, node}
	}
	running, err := probe.exchangeHellos(0, incarnationProbeTimeout) // zero causes no probe in return
	_ = probe.closeWithCause(errIdle)
	if err != nil {
		self.directory.RequestRefresh() // the node may have moved
		return fmt.Errorf("%s cannot dial the calling node back at %s: %v", t.address, address, err)
	}
	if running != incarnation {
		return fmt.Errorf("%w: node %d is running at %s, as seen from %s; run only one of them", ErrDuplicateNode, node, address, t.address)
	}
	return nil
}

// CountPeerRestarts returns how often a known node has connected as a new process.
func (t *Transport) CountPeerRestarts() uint64 { return t.processes.restartCount.Load() }

// recordDuplicate ends all traffic to node IDs for good, and makes the directory's owner notice.
func (t *Transport) recordDuplicate(refusal error) {
	if t.duplicateError.CompareAndSwap(nil, &refusal) {
		t.identity.Load().directory.RequestRefresh()
	}
}

// GetDuplicateError returns the ErrDuplicateNode with which a peer has refused this process, or nil. The process must then exit.
func (t *Transport) GetDuplicateError() error {
	if refusal := t.duplicateError.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

// checkProcesses returns the reason to end a connection to a node ID, whose other side is peer. peer may be nil.
func (t *Transport) checkProcesses(peer *peerProcess) error {
	if t.duplicateError.Load() != nil {
		return errClosed // not ErrDuplicateNode, which would make the peer exit
	}
	if peer != nil && peer.isSuperseded.Load() {
		return errPeerSuperseded
	}
	return nil
}
