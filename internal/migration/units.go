package migration

import (
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/repair"
)

// Units of large bodies are dispatched concurrently, one for each target, because one
// target's drives cannot take what a source's drives deliver. With at least two, one
// unit's sweep overlaps another's copies.
const (
	minConcurrentUnits = 2
	maxConcurrentUnits = 4
)

func (p *pass) walkUnits(units []catalog.Fence) {
	defer p.tasks.Wait()
	borderCount := advanceBorderUnits(units, p.set.GetSlotStates())
	targets := map[clustermap.SetID]bool{}
	for _, unit := range units {
		targets[unit.Target] = true
		p.undispatchedBytes.Add(p.set.CountBytes(unit.Slots))
	}
	concurrency := int64(min(max(len(targets), minConcurrentUnits), maxConcurrentUnits))
	dispatchSlots := semaphore.NewWeighted(concurrency)
	var borders sync.WaitGroup
	for index, unit := range units {
		// Key order costs the catalogs less, and extent order costs the drives fewer seeks.
		weight, inExtentOrder := concurrency, p.set.CountBytes(unit.Slots) > largeBodyBytes*p.set.CountRecords(unit.Slots)
		if inExtentOrder {
			weight = 1
		}
		if dispatchSlots.Acquire(p.ctx, weight) != nil {
			return
		}
		if index < borderCount {
			borders.Add(1)
		}
		p.startTask(func() error {
			if index < borderCount {
				defer borders.Done()
			}
			return p.moveUnit(unit, inExtentOrder, func() { dispatchSlots.Release(weight) })
		})
		if index == borderCount-1 {
			p.tasks.Go(func() {
				if borders.Wait(); p.ctx.Err() == nil {
					p.logCompactionFailure(p.compactor.CompactReleased(p.ctx))
				}
			})
		}
	}
}

// moveUnit moves and releases a unit. It calls onDispatched when every batch has started.
func (p *pass) moveUnit(unit catalog.Fence, inExtentOrder bool, onDispatched func()) error {
	var batches sync.WaitGroup
	dispatch := p.dispatchInKeyOrder
	if inExtentOrder {
		dispatch = p.dispatchInExtentOrder
	}
	err := dispatch(unit, &batches)
	if onDispatched(); err != nil {
		return err
	}
	batches.Wait()
	return p.releaseUnit(unit)
}

func (p *pass) dispatchInKeyOrder(unit catalog.Fence, batches *sync.WaitGroup) error {
	var after record.Key
	for unreadCount := p.set.CountRecords(unit.Slots); unreadCount > 0; {
		limit := p.chooseBatchLimit(unit, false)
		b, err := readBatch(p.set, unit, after, nil, limit.isReached)
		if b == nil {
			return err
		}
		after, unreadCount = b.last, unreadCount-b.work.Records
		if err := p.startBatch(b, limit, batches); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) dispatchInExtentOrder(unit catalog.Fence, batches *sync.WaitGroup) error {
	sweeps := &sweeper{set: p.set, unit: unit, limitBytes: p.limits.sweepBytes}
	for !p.retries.isUnreachable(unit.Target) {
		limit := p.chooseBatchLimit(unit, true)
		sweeps.pace = repair.NewScanPace(p.isThrottled)
		b, err := sweeps.cutBatch(p.ctx, limit.isReached)
		if b == nil {
			return err
		}
		if err := p.startBatch(b, limit, batches); err != nil {
			return err
		}
	}
	// The rest fails. In key order, that takes one row of the failure list per batch instead of per record.
	batches.Wait()
	return p.dispatchInKeyOrder(unit, batches)
}

// chooseBatchLimit starts with small batches, so that a short term of leadership makes progress.
// It shrinks them again towards the end of the pass, so that all workers finish together.
func (p *pass) chooseBatchLimit(unit catalog.Fence, isScattered bool) batchLimit {
	maxBytes := int64(p.config.View.GetMap().GetSetPool(unit.Target).DataShards) * p.limits.batchShardBytes
	shareBytes := min(p.dispatchedBytes.Load(), p.undispatchedBytes.Load()) / int64(p.workers.getCapacity(isScattered))
	return batchLimit{p.limiter, min(max(shareBytes, minBatchBytes, maxBytes/4), maxBytes)}
}

func (p *pass) startBatch(b *batch, limit batchLimit, batches *sync.WaitGroup) error {
	b.segmentBytes = limit.bytes
	p.dispatchedBytes.Add(b.work.Bytes - b.encodedBytes)
	p.undispatchedBytes.Add(b.encodedBytes - b.work.Bytes)
	if err := p.workers.admit(p.ctx, b); err != nil {
		return err
	}
	batches.Add(1)
	p.metrics.recordsInFlight.Add(float64(b.work.Records))
	p.startTask(func() error {
		defer batches.Done()
		defer p.metrics.recordsInFlight.Sub(float64(b.work.Records))
		defer p.workers.release(b)
		startTime := time.Now()
		defer func() { p.workers.adaptStreams(b, time.Since(startTime)) }()
		return p.moveBatch(b)
	})
	return nil
}
