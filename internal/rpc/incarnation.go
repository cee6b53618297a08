package rpc

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Two processes with one node ID, as on a copy of its drives, would cast one vote in two quorums. So both sides
// of a connection to a node ID state their incarnation, a random number of the process, and a transport exchanges
// frames with one incarnation of each node. It never returns to an earlier one. Releases before format version 4 state zero.
//
// ErrDuplicateNode reaches a process only if another one has run during its lifetime, so a restart is never refused.

// incarnationProbeTimeout covers a dial and a TLS handshake. It delays the first
// connection of a node that has moved, if its former address drops packets.
const incarnationProbeTimeout = time.Second

// errStaleHandshake may concern a process that has since been replaced. A running one dials again.
var errStaleHandshake = errors.New("the handshake began before the node's last restart was noticed")

var errPeerSuperseded = errors.New("another process has connected with the peer's node ID")

// maxListedProcesses covers a clone that restarts several times while its original runs.
const maxListedProcesses = 8

// Process names one incarnation of a node.
type Process struct {
	Node        clustermap.NodeID `json:"Node"`
	Incarnation uint64            `json:"Incarnation"`
}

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
	superseded   map[clustermap.NodeID][]uint64 // the incarnations, in the order in which they were added
	restored     []Process                      // from before this process started; its drives may name several of one node
}

// wouldSupersede reports whether admitProcess would replace a known process of node with incarnation.
func (t *processTable) wouldSupersede(node clustermap.NodeID, incarnation uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return incarnation != 0 && len(t.listPredecessors(Process{node, incarnation})) > 0 && !slices.Contains(t.superseded[node], incarnation)
}

// admitProcess makes incarnation the current one of node. startSequence is t.sequence before the handshake.
// It returns nil for the incarnation zero.
func (t *processTable) admitProcess(node clustermap.NodeID, incarnation, startSequence uint64) (*peerProcess, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil {
		t.current = map[clustermap.NodeID]*peerProcess{}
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
	}
	for _, predecessor := range t.listPredecessors(Process{node, incarnation}) {
		t.addSuperseded(predecessor)
	}
	t.current[node] = &peerProcess{incarnation: incarnation, sequence: t.sequence.Add(1)}
	return t.current[node], nil
}

// addSuperseded needs t.mutex.
func (t *processTable) addSuperseded(process Process) {
	if t.superseded == nil {
		t.superseded = map[clustermap.NodeID][]uint64{}
	}
	if known := t.superseded[process.Node]; !slices.Contains(known, process.Incarnation) {
		t.superseded[process.Node] = append(known, process.Incarnation)
	}
	if current := t.current[process.Node]; current != nil && current.incarnation == process.Incarnation {
		current.isSuperseded.Store(true)
	}
}

// ListSupersededProcesses returns the last few processes of each of nodes that this transport refuses.
func (t *Transport) ListSupersededProcesses(nodes []clustermap.NodeID) (processes []Process) {
	t.processes.mutex.Lock()
	defer t.processes.mutex.Unlock()
	for _, node := range nodes {
		incarnations := t.processes.superseded[node]
		for _, incarnation := range incarnations[max(0, len(incarnations)-maxListedProcesses):] {
			processes = append(processes, Process{node, incarnation})
		}
	}
	return processes
}

// RefuseProcesses takes a peer's ListSupersededProcesses. No frame of processes is accepted afterwards.
func (t *Transport) RefuseProcesses(processes []Process) {
	t.processes.mutex.Lock()
	defer t.processes.mutex.Unlock()
	for _, process := range processes {
		t.processes.addSuperseded(process)
	}
}

// ListCurrentProcesses returns the last admitted process of each of nodes that has one.
func (t *Transport) ListCurrentProcesses(nodes []clustermap.NodeID) (processes []Process) {
	t.processes.mutex.Lock()
	defer t.processes.mutex.Unlock()
	for _, node := range nodes {
		if current := t.processes.current[node]; current != nil {
			processes = append(processes, Process{node, current.incarnation})
		}
	}
	return processes
}

// RestoreProcesses takes an earlier ListCurrentProcesses of this node. Any other process that connects, or has since, supersedes them.
func (t *Transport) RestoreProcesses(processes []Process) {
	table := &t.processes
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, process := range processes {
		if current := table.current[process.Node]; current == nil && !slices.Contains(table.restored, process) {
			table.restored = append(table.restored, process)
		} else if current != nil && current.incarnation != process.Incarnation {
			table.addSuperseded(process)
		}
	}
}

// listPredecessors returns the processes that the admission of process would supersede. It needs t.mutex.
func (t *processTable) listPredecessors(process Process) []Process {
	known := slices.Clone(t.restored)
	if current := t.current[process.Node]; current != nil {
		known = []Process{{process.Node, current.incarnation}}
	}
	return slices.DeleteFunc(known, func(other Process) bool { return other.Node != process.Node || other == process })
}

// admitDialler is admitProcess, except that a process which answers at the node's address takes precedence.
func (t *Transport) admitDialler(node clustermap.NodeID, incarnation, startSequence uint64) (*peerProcess, error) {
	if t.processes.wouldSupersede(node, incarnation) {
		if address, running := t.probeIncarnation(node); running != 0 && running != incarnation {
			return nil, fmt.Errorf("%w: node %d is running at %s, as seen from %s; run only one of them",
				ErrDuplicateNode, node, address, t.address)
		}
	}
	return t.processes.admitProcess(node, incarnation, startSequence)
}

// probeIncarnation returns the address of node, and the incarnation that answers there or zero.
func (t *Transport) probeIncarnation(node clustermap.NodeID) (address string, incarnation uint64) {
	address, err := t.identity.Load().resolveAddress(node)
	if err != nil {
		return "", 0
	}
	probe := &clientConn{stream: newStream(t), transport: t, destination: destination{address: address, node: node}}
	incarnation, _ = probe.exchangeHellos(0, incarnationProbeTimeout) // zero causes no probe in return
	_ = probe.closeWithCause(errIdle)
	return address, incarnation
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
