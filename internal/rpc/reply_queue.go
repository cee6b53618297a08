package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// maxQueuedReplyBytes bounds the replies to clients' work that wait for the network, on all of a node's connections.
	// A peer may have as much as is free, so one that has stopped reading takes half.
	maxQueuedReplyBytes = 96 << 20
	// A peer with less than minPeerReplyBytes may exceed that limit, up to twice, so that several stopped peers block no other.
	minPeerReplyBytes = 256 << 10
	// replySpacePollInterval is about how long a fast link takes for minPeerReplyBytes.
	replySpacePollInterval = 2 * time.Millisecond
)

// ReplyQueue counts the replies that wait for one peer. A short request can have a long reply, so its handler
// asks for space before it builds that.
type ReplyQueue struct {
	peerBytes atomic.Int64
	nodeBytes *atomic.Int64
	turn      chan struct{} // held by the one waiter that polls
}

// FindFullReplyQueue returns the queue of the replies to node if it has no space, and otherwise nil.
func (t *Transport) FindFullReplyQueue(node clustermap.NodeID) *ReplyQueue {
	if t.queuedReplyBytes.Load() >= maxQueuedReplyBytes/2 {
		if queue, exists := t.replyQueues.Load(node); exists && !queue.(*ReplyQueue).hasSpace() {
			return queue.(*ReplyQueue)
		}
	}
	return nil
}

func (t *Transport) openReplyQueue(node clustermap.NodeID) *ReplyQueue {
	queue, _ := t.replyQueues.LoadOrStore(node, &ReplyQueue{nodeBytes: &t.queuedReplyBytes, turn: make(chan struct{}, 1)})
	return queue.(*ReplyQueue)
}

func (q *ReplyQueue) addBytes(count int64) {
	if q != nil {
		q.peerBytes.Add(count)
		q.nodeBytes.Add(count)
	}
}

func (q *ReplyQueue) hasSpace() bool {
	peerBytes, nodeBytes := q.peerBytes.Load(), q.nodeBytes.Load()
	return peerBytes+nodeBytes < maxQueuedReplyBytes || peerBytes < minPeerReplyBytes && nodeBytes < 2*maxQueuedReplyBytes
}

// RunWithSpace calls run once the queue has space, unless ctx ends first. The calls of one queue do not overlap.
func (q *ReplyQueue) RunWithSpace(ctx context.Context, run func()) error {
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for !q.hasSpace() {
		if err := wait.Sleep(ctx, replySpacePollInterval); err != nil {
			return err
		}
	}
	run()
	return nil
}
