package catalogserver

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/rpc"
)

// barrierFuture is a read barrier whose callback is chosen after it has started. A channel would do, but
// the callbacks of one barrier run together, and so their bodies are read with one request for each drive.
type barrierFuture struct {
	set       *Set
	err       error
	callback  func(error)
	isHalfSet atomic.Bool // err or callback is set; whoever sets the other makes the call
}

func (s *Set) startBarrier() *barrierFuture {
	future := &barrierFuture{set: s}
	s.group.ReadBarrierAsync(func(err error) {
		future.err = err
		if future.isHalfSet.Swap(true) {
			future.callback(err)
		}
	})
	return future
}

// setCallback calls callback when the barrier has ended, which may be at once.
func (f *barrierFuture) setCallback(callback func(error)) {
	f.callback = callback
	if f.isHalfSet.Swap(true) {
		callback(f.err)
		f.set.startBodyReads()
	}
}

// readWithSources reads the sources while its barrier is in progress. That barrier suffices if this replica has
// applied the import of all that the sources had removed, which a leader has unless it was deposed meanwhile.
func (q *keyRequest) readWithSources(missing *statemachine.SourceQuery) {
	barrier := q.set.startBarrier()
	body, err := q.collectSourceRecords(missing)
	if err != nil {
		q.finish(nil, err)
		return
	}
	if q.sourceRounds > 0 && !q.set.store.HasReachedReceipts(&q.KeyOperation) {
		barrier = q.set.startBarrier()
	}
	if len(body.Location) > 0 { // a new owner has not read the source's extents before, nor those that the walk writes
		q.set.server.config.Bodies.LoadLayout(q.set.ctx, body.Set, body.Location[0].Extent)
	}
	barrier.setCallback(q.handleBarrier)
}

func (q *keyRequest) handleBarrier(err error) {
	if err != nil {
		q.finish(nil, err)
		return
	}
	q.endStage(stageBarrier)
	q.answerRead(q.set.server.config.Transport.FindFullReplyQueue(q.from))
}

// answerRead follows the barrier. fullQueue is nil if the reply has space. Otherwise the gateway reads any body itself.
func (q *keyRequest) answerRead(fullQueue *rpc.ReplyQueue) {
	outcome, err := q.evaluate(true)
	q.endStage(stageEvaluate)
	switch body := outcome.AttachedBody; {
	case outcome.Missing != nil:
		go q.readWithSources(outcome.Missing)
	case fullQueue != nil && len(outcome.Reply) >= longReplyBytes:
		go q.answerWithSpace(fullQueue)
	case fullQueue == nil && err == nil && len(body.Location) > 0 && q.reserveBytes(body.Location.Size()):
		q.set.queueBodyRead(body.Set, bodyRead{q, outcome.Reply, body.Location})
	default:
		q.finish(outcome.Reply, err)
	}
}

// answerWithSpace evaluates the read again, so that it holds no reply while it waits. The state is then only newer.
func (q *keyRequest) answerWithSpace(fullQueue *rpc.ReplyQueue) {
	set := q.set
	ctx, cancel := context.WithTimeout(set.ctx, replySpaceTimeout)
	defer cancel()
	switch {
	case fullQueue.RunWithSpace(ctx, func() { q.answerRead(nil) }) == nil:
		set.startBodyReads()
	case set.ctx.Err() != nil:
		q.finish(nil, fmt.Errorf("%w: set %d", catalog.ErrNoReplica, set.ID()))
	default:
		set.server.refusedRequests.Inc()
		q.finish(nil, fmt.Errorf("%w: the replies of set %d wait for the network", catalog.ErrOverloaded, set.ID()))
	}
}
