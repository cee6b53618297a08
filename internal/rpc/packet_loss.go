package rpc

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// A peer's link is judged by the packets of about two monitorIntervals, if they are at least minJudgedSegments.
	minJudgedSegments = 10
	// A full link loses far less than minLossShare, because TCP slows down.
	minLossShare = 0.08
	// One lossy peer may have the fault itself.
	minLossyPeers = 2
	// lossMemory keeps the leaderships away from a node that has too little traffic without them to be judged.
	lossMemory = time.Minute
)

// SegmentCounter is a connection that can tell how many TCP segments with data it has sent, and how many of those were repetitions.
type SegmentCounter interface {
	CountSegments() (sentCount, retransmittedCount uint32)
}

type segmentCounts struct{ sent, retransmitted float64 }

// lossDetector notices that the links to most peers lose packets, as with a bad cable. Only the monitor writes it.
type lossDetector struct {
	peers     map[clustermap.NodeID]segmentCounts
	lossyTime atomic.Pointer[time.Time]
}

// segmentSample holds the counters of a connection at the last tick.
type segmentSample struct {
	sentCount, retransmittedCount uint32
}

// addConn counts the segments that conn has sent to node since previous, and updates that.
func (d *lossDetector) addConn(node clustermap.NodeID, conn net.Conn, previous *segmentSample) {
	counter, isCounter := conn.(SegmentCounter)
	if !isCounter || node == 0 {
		return
	}
	sentCount, retransmittedCount := counter.CountSegments()
	if sentCount == 0 { // The connection is closed.
		return
	}
	if d.peers == nil {
		d.peers = map[clustermap.NodeID]segmentCounts{}
	}
	counts := d.peers[node]
	counts.sent += float64(sentCount - previous.sentCount)
	counts.retransmitted += float64(int32(retransmittedCount - previous.retransmittedCount))
	d.peers[node], *previous = counts, segmentSample{sentCount, retransmittedCount}
}

func (d *lossDetector) finishTick() {
	judgedCount, lossyCount := 0, 0
	for node, counts := range d.peers {
		if counts.sent >= minJudgedSegments {
			if judgedCount++; counts.retransmitted >= minLossShare*counts.sent {
				lossyCount++
			}
		}
		d.peers[node] = segmentCounts{counts.sent / 2, counts.retransmitted / 2}
	}
	if lossyCount >= minLossyPeers && 2*lossyCount > judgedCount {
		d.lossyTime.Store(new(time.Now()))
	}
}

// HasLostPackets reports whether the links to most of this node's peers have lost many packets within the last minute.
func (t *Transport) HasLostPackets() bool {
	lossyTime := t.losses.lossyTime.Load()
	return lossyTime != nil && time.Since(*lossyTime) < lossMemory
}

// sampleLosses belongs to the monitor. Background connections overflow buffers by design, and so do not count.
func (s *stream) sampleLosses(detector *lossDetector, node clustermap.NodeID) {
	s.mutex.Lock()
	conn := s.conn
	s.mutex.Unlock()
	if !s.isBackground {
		detector.addConn(node, conn, &s.segments)
	}
}
