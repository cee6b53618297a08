package httpserver

import (
	"math"
	"net/netip"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
)

const (
	// backlogSampleSize connections stand for all, so that the cost of MeasureBacklog is constant.
	backlogSampleSize = 512
	// spareIdleTime exceeds the time that a client with a backlog takes to send its next request, and this process to read it.
	spareIdleTime = 50 * time.Millisecond
	// A pool is exhausted if at most maxSpareShare of its connections are spare. At 75% of its capacity, a cluster leaves 30 to 45%.
	maxSpareShare = 0.1
	// Hosts with fewer than minPoolSize connections count as one pool, since few connections are often all busy by chance.
	minPoolSize = 16
)

// poolSample counts the connections of one client host.
type poolSample struct{ totalCount, spareCount, waitingCount int }

// countSaturating returns the requests that wait for the cluster, if the pool is exhausted.
func (p poolSample) countSaturating() int {
	if float64(p.spareCount) > maxSpareShare*float64(p.totalCount) {
		return 0
	}
	return p.waitingCount
}

// MeasureBacklog returns the current backlog of the Server's clients.
func (s *Server) MeasureBacklog() admission.Backlog {
	connections, scale := s.listener.sampleConnections(backlogSampleSize)
	return computeBacklog(connections, scale, readMonotonicClock())
}

// computeBacklog counts each of connections scale times. now is a time of readMonotonicClock.
func computeBacklog(connections []*connection, scale float64, now int64) admission.Backlog {
	pools, stalledCount := map[netip.Addr]poolSample{}, 0
	for _, conn := range connections {
		pool := pools[conn.host]
		pool.totalCount++
		switch idleSince := conn.idleSince.Load(); {
		case idleSince != math.MaxInt64:
			if time.Duration(now-idleSince) >= spareIdleTime {
				pool.spareCount++
			}
		case conn.isTransferring() || !conn.countsAsBacklog.Load():
		case time.Duration(now-conn.progressTime.Load()) >= admission.StallDuration:
			stalledCount++
		default:
			pool.waitingCount++
		}
		pools[conn.host] = pool
	}
	var smallPools poolSample
	saturatingCount := 0
	for _, pool := range pools {
		if pool.totalCount >= minPoolSize {
			saturatingCount += pool.countSaturating()
			continue
		}
		smallPools.totalCount += pool.totalCount
		smallPools.spareCount += pool.spareCount
		smallPools.waitingCount += pool.waitingCount
	}
	saturatingCount += smallPools.countSaturating()
	return admission.Backlog{StalledCount: scale * float64(stalledCount), SaturatingCount: scale * float64(saturatingCount)}
}

// sampleConnections returns up to maxCount random connections, each of which stands for scale open ones.
func (l *listener) sampleConnections(maxCount int) (sample []*connection, scale float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sample = make([]*connection, 0, min(len(l.open), maxCount))
	for conn := range l.open {
		if sample = append(sample, conn); len(sample) == maxCount {
			break
		}
	}
	return sample, float64(len(l.open)) / float64(max(len(sample), 1))
}

// SetCountsAsBacklog implements socket.SetCountsAsBacklog.
func (c *connection) SetCountsAsBacklog(isCounted bool) { c.countsAsBacklog.Store(isCounted) }

// isTransferring reports whether the current request waits for its client, to send its body or to take its response.
func (c *connection) isTransferring() bool {
	return c.isWriting.Load() || c.readIdleTimeout.Load() != 0
}
