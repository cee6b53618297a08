package rpc

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// probedPeerCount is few enough to know each one's shortest round trip, and enough to outvote a slow one.
	probedPeerCount = 8
	// maxDelaySample keeps one paused peer from deciding a step.
	maxDelaySample = 20 * time.Millisecond
	// averagedProbeCount is the memory of the moving averages.
	averagedProbeCount = 32
	// longTermProbeCount is at most half a minute of a busy node's probes, which outlasts a burst of load.
	longTermProbeCount = 256
	// A round trip has the delays of both ends, so a node that is twice as slow as its peers measures 1.5 times theirs.
	minSlownessRatio = 1.5
	// minSlowDelay is the delay below which a node is never slow.
	minSlowDelay = 2 * time.Millisecond
	// From minHighStealPercent on, a node's p99 is twice that of one without steal.
	minHighStealPercent = 25
	// maxIdleProbeOverhead is twice what two idle processes add to the kernel's round trip.
	maxIdleProbeOverhead = 200 * time.Microsecond

	// methodProbe has an empty request. Its reply is the node's mean delay in nanoseconds as a u64, and then
	// its getStealPercent as a u8, if it measures that.
	methodProbe Method = 1
)

// probes holds what a Link has measured.
type probes struct {
	isProbeDue atomic.Bool
	// meanDelay is this node's, peerDelay that of the peers that have measured theirs.
	meanDelay, peerDelay, baseRoundTrip movingAverage

	mutex       sync.Mutex
	probedPeers []*clientConn // the rest of the current round

	longTermDelay, sampleCount atomic.Int64
	// peerStealSum is averagedProbeCount times a moving average of the peers' steal in percent.
	peerStealSum atomic.Int64
}

// movingAverage starts from zero. Concurrent samples may overwrite each other.
type movingAverage struct{ nanoseconds atomic.Int64 }

func (a *movingAverage) getValue() time.Duration { return time.Duration(a.nanoseconds.Load()) }

func (a *movingAverage) addSample(sample time.Duration) {
	a.nanoseconds.Add(int64(sample-a.getValue()) / averagedProbeCount)
}

func (p *probes) getBaseRoundTrip() time.Duration { return p.baseRoundTrip.getValue() }

func (p *probes) addLongTermSample(delay time.Duration) {
	p.longTermDelay.Add((int64(delay) - p.longTermDelay.Load()) / min(p.sampleCount.Add(1), longTermProbeCount))
}

// GetLongTermDelay returns the mean excess of the node's round trips over the shortest ones.
// It is zero before averagedProbeCount probes. An idle node sends none, and keeps its last value.
func (p *probes) GetLongTermDelay() time.Duration {
	if p.sampleCount.Load() < averagedProbeCount {
		return 0
	}
	return time.Duration(max(1, p.longTermDelay.Load()))
}

func (p *probes) isSlowerThanPeers() bool {
	delay := p.meanDelay.getValue()
	return delay > minSlowDelay && float64(delay) > minSlownessRatio*float64(p.peerDelay.getValue())
}

// getStealPercent returns the recent peak, which does not flap, or zero if the node does not measure it.
func (l *Link) getStealPercent() byte {
	if l.getStealShares == nil {
		return 0
	}
	_, peak := l.getStealShares()
	return byte(100 * peak)
}

// hasMoreStealThanPeers is true for at most about half of the nodes, however busy their hosts are.
func (l *Link) hasMoreStealThanPeers() bool {
	steal := int64(l.getStealPercent())
	return steal >= minHighStealPercent && steal*averagedProbeCount > l.peerStealSum.Load()
}

func (l *Link) handleProbe(_ clustermap.NodeID, _ []byte, respond func([]byte, error)) {
	reply := binary.LittleEndian.AppendUint64(nil, uint64(l.meanDelay.getValue()))
	if l.getStealShares != nil {
		reply = append(reply, l.getStealPercent())
	}
	respond(reply, nil)
}

// Ping returns nil when node has answered a probe.
func (t *Transport) Ping(ctx context.Context, node clustermap.NodeID) error {
	_, err := t.Call(ctx, node, ClassInteractive, methodProbe)
	return err
}

// sendProbe does not count as a use of the connection.
func (l *Link) sendProbe() {
	l.isProbeDue.Store(false)
	peer := l.selectProbedPeer()
	if peer == nil {
		return
	}
	startTime := time.Now()
	header, err := peer.registerCall(methodProbe, func(reply []byte, _ error) {
		if peer.failure.Load() == nil {
			l.recordProbe(peer, time.Since(startTime), reply)
		}
	})
	if err == nil {
		peer.metrics.countMessage(methodProbe)
		peer.queueFrame(header)
	}
}

func (l *Link) recordProbe(peer *clientConn, roundTrip time.Duration, reply []byte) {
	peer.minRoundTrip = min(cmp.Or(peer.minRoundTrip, roundTrip), roundTrip)
	delay := min(roundTrip-peer.minRoundTrip, maxDelaySample)
	l.RecordDelay(delay)
	l.sendGate.RecordDelay(delay)
	l.receiveGate.RecordDelay(delay)
	l.meanDelay.addSample(delay)
	l.addLongTermSample(delay)
	l.baseRoundTrip.addSample(peer.estimateIdleRoundTrip())
	if len(reply) > 8 {
		l.peerStealSum.Add(int64(reply[8]) - l.peerStealSum.Load()/averagedProbeCount)
	}
	if len(reply) >= 8 {
		delay = cmp.Or(time.Duration(binary.LittleEndian.Uint64(reply)), delay)
	}
	l.peerDelay.addSample(delay)
}

// estimateIdleRoundTrip also asks the kernel, because on saturated machines even the fastest probe has waited for a CPU.
func (c *clientConn) estimateIdleRoundTrip() time.Duration {
	if secure, isSecure := c.conn.(*secureConn); isSecure {
		if roundTrip, isKnown := readKernelRoundTrip(secure.socket.TCPConn); isKnown {
			return min(c.minRoundTrip, roundTrip+maxIdleProbeOverhead)
		}
	}
	return c.minRoundTrip
}

// selectProbedPeer takes the connected peers with the nearest IDs in turn. They are usually in this node's pool.
func (l *Link) selectProbedPeer() (peer *clientConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.probedPeers) == 0 {
		peers := slices.DeleteFunc(slices.Collect(l.transport.iterateClients), func(c *clientConn) bool {
			return c.destination.class != ClassInteractive || c.destination.node == 0 || c.readCount.Load() == 0 ||
				c.failure.Load() != nil
		})
		self := l.transport.GetNodeID()
		slices.SortFunc(peers, func(a, b *clientConn) int {
			return cmp.Compare((a.destination.node-1)^(self-1), (b.destination.node-1)^(self-1))
		})
		l.probedPeers = peers[:min(len(peers), probedPeerCount)]
	}
	if len(l.probedPeers) > 0 {
		peer, l.probedPeers = l.probedPeers[0], l.probedPeers[1:]
	}
	return peer
}
