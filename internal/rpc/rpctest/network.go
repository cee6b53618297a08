// Package rpctest provides an in-memory network for rpc.Transport that partitions,
// delays, pauses, resets and duplicates. It works inside testing/synctest.
package rpctest

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/poolstore/poolstore/internal/rpc"
)

// Conditions describes one direction of a link. A connection keeps its frames in
// order, as TCP does; frames on different connections overtake each other.
type Conditions struct {
	// DeliversPartialFrames passes each write on by itself, as TCP does. Set it before the first connection. Observers then see no request.
	DeliversPartialFrames bool

	Delay  time.Duration
	Jitter time.Duration // a uniformly random extra delay
	// Retransmissions is the share of frames that a connection counts as sent twice. They are not delayed.
	Retransmissions float64
	// DuplicateMessages is the probability that a one-way message arrives twice.
	DuplicateMessages float64
	// DuplicateRequests is the probability that a request is executed twice. The
	// caller gets the first reply. The real transport never does this by itself.
	DuplicateRequests float64
}

type link struct{ from, to string }

// Network connects hosts. A host is named by the address on which it listens.
type Network struct {
	mutex          sync.Mutex
	random         *rand.Rand
	hosts          map[string]*Host
	pipes          map[*pipe]struct{}
	blocked        map[link]bool
	paused         map[string]bool
	cannotDial     map[string]bool
	conditions     Conditions
	linkConditions map[link]Conditions
	observer       RequestObserver
	sentBytes      map[string]int64
	refusesTunnels bool
}

// CountSentBytes returns the total that the hosts at address have written to their connections.
func (n *Network) CountSentBytes(address string) int64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.sentBytes[address]
}

// RequestObserver sees each request that is sent to an address. It may keep payload, but must not change it or block.
type RequestObserver func(address string, method rpc.Method, payload []byte)

// SetRequestObserver replaces the observer. nil removes it.
func (n *Network) SetRequestObserver(observer RequestObserver) {
	n.applyChange(func() { n.observer = observer })
}

// NewNetwork returns a network without faults or delay.
func NewNetwork(seed uint64) *Network {
	return &Network{
		random: rand.New(rand.NewPCG(seed, 0)),
		hosts:  map[string]*Host{}, pipes: map[*pipe]struct{}{}, sentBytes: map[string]int64{},
		blocked: map[link]bool{}, paused: map[string]bool{}, linkConditions: map[link]Conditions{},
	}
}

// applyChange runs change with the mutex held and makes every reader look again.
func (n *Network) applyChange(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	for p := range n.pipes {
		p.changed.Broadcast()
	}
}

func (n *Network) isBlocked(l link) bool { return n.blocked[l] || n.paused[l.from] || n.paused[l.to] }

// RefuseTunnels makes later tunnels fail, as those through a node of an earlier release do.
func (n *Network) RefuseTunnels() { n.applyChange(func() { n.refusesTunnels = true }) }

// Block holds back traffic in one direction. As with TCP, held frames arrive late
// if the link is unblocked before the connection is closed.
func (n *Network) Block(from, to string) { n.applyChange(func() { n.blocked[link{from, to}] = true }) }

// BlockDials holds back the connections that the host at address has opened or opens, as a firewall does. It still accepts others.
func (n *Network) BlockDials(address string) {
	n.applyChange(func() {
		if n.cannotDial == nil {
			n.cannotDial = map[string]bool{}
		}
		n.cannotDial[address] = true
	})
}

// Unblock reverses Block.
func (n *Network) Unblock(from, to string) {
	n.applyChange(func() { delete(n.blocked, link{from, to}) })
}

// Partition blocks both directions between each host of left and each of right.
func (n *Network) Partition(left, right []string) {
	n.applyChange(func() {
		for _, first := range left {
			for _, second := range right {
				n.blocked[link{first, second}], n.blocked[link{second, first}] = true, true
			}
		}
	})
}

// Pause holds back all traffic to and from a host. Its goroutines keep running.
// Frames sent to it arrive after Resume even if their sender has given up.
func (n *Network) Pause(address string) { n.applyChange(func() { n.paused[address] = true }) }

// Resume reverses Pause.
func (n *Network) Resume(address string) { n.applyChange(func() { delete(n.paused, address) }) }

// Heal ends every block, partition and pause. Conditions stay.
func (n *Network) Heal() {
	n.applyChange(func() {
		clear(n.blocked)
		clear(n.paused)
		clear(n.cannotDial)
	})
}

// SetConditions sets the conditions of all links.
func (n *Network) SetConditions(conditions Conditions) {
	n.applyChange(func() {
		n.conditions = conditions
		clear(n.linkConditions)
	})
}

// SetLinkConditions sets the conditions of one direction of one link.
func (n *Network) SetLinkConditions(from, to string, conditions Conditions) {
	n.applyChange(func() { n.linkConditions[link{from, to}] = conditions })
}

// ResetConnections breaks a host's connections and drops the frames in transit.
func (n *Network) ResetConnections(address string) { n.applyChange(func() { n.resetPipes(address) }) }

func (n *Network) resetPipes(address string) {
	for p := range n.pipes {
		if p.link.from == address || p.link.to == address {
			p.discardFrames()
		}
	}
}

// Crash disconnects the current Host of an address for good. NewHost restarts it.
func (n *Network) Crash(address string) {
	n.applyChange(func() {
		delete(n.hosts, address)
		n.resetPipes(address)
	})
}

// Host is the rpc.Network of one process.
type Host struct {
	network  *Network
	address  string
	listener *listener
}

// NewHost returns the network of a new process at address, replacing any earlier one.
func (n *Network) NewHost(address string) *Host {
	host := &Host{network: n, address: address}
	n.applyChange(func() {
		n.resetPipes(address)
		n.hosts[address] = host
	})
	return host
}

// Listen implements rpc.Network. A host always listens on its own address.
func (h *Host) Listen(string) (net.Listener, error) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.listener = &listener{address: hostAddress(h.address), conns: make(chan net.Conn)}
	h.listener.ctx, h.listener.cancel = context.WithCancel(context.Background())
	return h.listener, nil
}

// Dial implements rpc.Network. It waits while either direction is blocked.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	const retransmitInterval = 200 * time.Millisecond
	n, outgoing, incoming := h.network, link{h.address, address}, link{address, h.address}
	n.mutex.Lock()
	for n.isBlocked(outgoing) || n.isBlocked(incoming) || n.cannotDial[h.address] {
		n.mutex.Unlock()
		select {
		case <-time.After(retransmitInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		n.mutex.Lock()
	}
	peer := n.hosts[address]
	if n.hosts[h.address] != h || peer == nil || peer.listener == nil {
		n.mutex.Unlock()
		return nil, syscall.ECONNREFUSED
	}
	acceptor := peer.listener
	local := &conn{outgoing: n.newPipe(outgoing), incoming: n.newPipe(incoming)}
	local.outgoing.dialler, local.incoming.dialler = h.address, h.address
	remote := &conn{outgoing: local.incoming, incoming: local.outgoing}
	n.mutex.Unlock()
	select {
	case acceptor.conns <- remote:
		return local, nil
	case <-acceptor.ctx.Done():
		_, _ = local.Close(), remote.Close()
		return nil, syscall.ECONNREFUSED
	}
}

type hostAddress string

func (a hostAddress) Network() string { return "rpctest" }
func (a hostAddress) String() string  { return string(a) }

type listener struct {
	address hostAddress
	conns   chan net.Conn
	ctx     context.Context
	cancel  context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.conns:
		return accepted, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
