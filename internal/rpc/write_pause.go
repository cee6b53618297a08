package rpc

import (
	"sync/atomic"
	"time"
)

const (
	// A connection with minBackloggedCalls pending calls has a queue at its peer, in which a new call would wait
	// anyway. At 50,000 requests a second on 18 nodes it has about 8. See journal/request-cost-2.md.
	minBackloggedCalls = 24
	// backlogPause gathers about four calls of such a connection, and is a tenth of their duration.
	backlogPause = 1500 * time.Microsecond
)

// writePause lets the calls of a backlogged connection share system calls, packets and wake-ups.
type writePause struct {
	isBacklogged atomic.Bool
	// messageQueued ends the pause. One-way messages carry consensus, which must not wait.
	messageQueued chan struct{}
}

func (p *writePause) recordPendingCalls(callCount int) {
	p.isBacklogged.Store(callCount >= minBackloggedCalls)
}

func (p *writePause) recordMessage() {
	select {
	case p.messageQueued <- struct{}{}:
	default:
	}
}

// waitAfterWrite follows a write of byteCount bytes. A large write has already amortized its costs.
func (p *writePause) waitAfterWrite(byteCount int) {
	if byteCount < chunkBytes && p.isBacklogged.Load() {
		select {
		case <-p.messageQueued:
		case <-time.After(backlogPause):
		}
	}
}
