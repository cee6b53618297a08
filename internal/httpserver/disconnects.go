package httpserver

import (
	"context"
	"sync"
	"time"
)

// disconnectPollInterval is far above the duration of a small request, so that few sockets are polled.
const disconnectPollInterval = 250 * time.Millisecond

// activeRequest is the request that the fast path serves on one connection, if there is one.
type activeRequest struct {
	mutex     sync.Mutex
	cancel    context.CancelFunc // nil between requests
	isPollDue bool               // the previous round of pollDisconnects saw the same request
	isClosing bool
}

// beginRequest returns false if the connection is closing.
func (r *activeRequest) beginRequest(cancel context.CancelFunc) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isClosing {
		r.cancel, r.isPollDue = cancel, false
	}
	return !r.isClosing
}

// endRequest returns false if markClosing was called during the request.
func (r *activeRequest) endRequest() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cancel = nil
	return !r.isClosing
}

// markClosing refuses later requests, and reports whether one is active.
func (r *activeRequest) markClosing() (isActive bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosing = true
	return r.cancel != nil
}

func (r *activeRequest) cancelRequest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.cancel != nil {
		r.cancel()
	}
}

// advanceRound is called once in each round of pollDisconnects.
func (r *activeRequest) advanceRound() (isActive, isPollDue bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isActive = r.cancel != nil
	isPollDue, r.isPollDue = isActive && r.isPollDue, true
	return isActive, isPollDue
}

// scheduleDisconnectPoll follows beginRequest. One timer serves all requests, and an idle listener has none.
func (l *listener) scheduleDisconnectPoll() {
	if !l.isPollScheduled.Load() && l.isPollScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(disconnectPollInterval, l.pollDisconnects)
	}
}

// pollDisconnects cancels the long requests of the fast path whose clients have closed their connections.
func (l *listener) pollDisconnects() {
	l.isPollScheduled.Store(false)
	for _, conn := range l.listConnections() {
		isActive, isPollDue := conn.request.advanceRound()
		if isPollDue && conn.IsDisconnected() {
			conn.request.cancelRequest()
		}
		if isActive {
			l.scheduleDisconnectPoll()
		}
	}
}
