package importer

import (
	"cmp"
	"context"

	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// batchPipeline runs the batches of one key. They transfer concurrently and commit in order.
// A batch takes its memory before it starts, and so never waits for a later one.
type batchPipeline struct {
	reconciler *keyReconciler
	ctx        context.Context
	cancel     context.CancelFunc // nil until a batch runs in the background
	running    []*batchCopy       // oldest first
}

func newBatchPipeline(k *keyReconciler) *batchPipeline {
	return &batchPipeline{reconciler: k, ctx: k.ctx}
}

// startBatch begins a copy. It may first finish earlier ones, and returns what finishBatches does.
func (p *batchPipeline) startBatch(pairs []versionPair, isLast bool) (appended record.Sequence, err error) {
	if appended, err = p.finishBatches(maxKeyBatches - 1); err != nil {
		return appended, err
	}
	k, runsInline := p.reconciler, isLast && len(p.running) == 0
	if p.cancel == nil && !runsInline {
		p.ctx, p.cancel = context.WithCancel(p.ctx)
	}
	batch := &batchCopy{keyReconciler: k, ctx: p.ctx, pairs: pairs, done: make(chan struct{})}
	for _, pair := range pairs {
		batch.byteCount += pair.original.Size
	}
	work := throttle.Work{Records: int64(len(pairs)), Bytes: min(batch.byteCount, maxBatchBytes)}
	if err := k.limiter.WaitForClients(p.ctx, work); err != nil {
		return appended, err
	}
	weight := min(batch.byteCount, maxBodyWeight)
	if err := k.copyBytes.Acquire(p.ctx, weight); err != nil {
		return appended, err
	}
	if count := len(p.running); count > 0 {
		batch.predecessor = p.running[count-1]
	}
	p.running = append(p.running, batch)
	run := func() {
		defer close(batch.done)
		defer k.copyBytes.Release(weight)
		batch.run()
	}
	if runsInline {
		run()
	} else {
		go run()
	}
	return appended, nil
}

// finishBatches waits until at most limit batches run, and counts those that have ended.
// It returns the last sequence that they appended, or zero.
func (p *batchPipeline) finishBatches(limit int) (appended record.Sequence, err error) {
	for k := p.reconciler; len(p.running) > limit; p.running = p.running[1:] {
		batch := p.running[0]
		if <-batch.done; batch.err != nil {
			return appended, batch.err
		}
		appended = cmp.Or(batch.appended, appended)
		for index, pair := range batch.pairs {
			var stored *storedVersion
			if batch.copies[index].err == nil {
				stored = newStoredVersion(&batch.copies[index].Record)
				k.service.copiedCount.Inc()
			}
			k.countVersion(pair.original, stored)
			if err := k.handleSourceError(pair.original, batch.copies[index].err); err != nil {
				return appended, err
			}
		}
	}
	return appended, nil
}

// close ends the batches that an error has left running.
func (p *batchPipeline) close() {
	if p.cancel != nil {
		p.cancel()
	}
	for _, batch := range p.running {
		<-batch.done
	}
}
