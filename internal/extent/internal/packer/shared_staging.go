package packer

import (
	"cmp"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/internal/tail"
	"github.com/poolstore/poolstore/internal/extent/staging"
)

// Pieces that are cut from one body must be fetched and coded again for their stripes, so each byte crosses the network
// twice more. A whole stripe is staged as one fragment instead, whose piece for each member is that member's cell.
// The member later copies it from its journal to its shard. To fill stripes, the parts of a multipart upload wait for each other.

const (
	// Parts wait for the next one holdFactor times as long as staging takes, and so hardly at all in an idle set.
	holdFactor  = 2
	maxHoldTime = 500 * time.Millisecond
	// After maxFailedHolds in a row, the client has too few parts in flight. The next skippedStripes are not waited for.
	maxFailedHolds = 2
	skippedStripes = 8
	// maxCellAge is how long staged cells wait for a full write. A read of any byte fetches a whole cell meanwhile,
	// but in a bulk upload the slot group's next object normally comes sooner, and saves the short write.
	maxCellAge = 30 * time.Second
)

// codedTail is the state of a sharedExtent whose bodies are erasure-coded over the journals.
//
//	written   staged                 sent                length
//	| durable | in spans, being sent | held for a stripe |
type codedTail struct {
	staged, sent int64
	spans        []*stagedSpan
	// cellStripes has the offsets, from written on, of the stripes whose cells are in their members' journals.
	cellStripes []int64
	cellTime    time.Time // when the last of them became durable

	previousBodyBytes int
	holdEnd           time.Time // zero unless bytes are held
	failedHolds       int
	holdableOffset    int64 // no stripe below it is waited for
}

// stagedSpan is a part of a body, or a whole stripe.
type stagedSpan struct {
	// fragments refer to the bodies of waiting requests.
	fragments  staging.Fragments
	dataPieces []tail.JournalSpan
	isDurable  bool
	hasCells   bool
}

// stageCoded takes the last waiting request.
func (e *sharedExtent) stageCoded(request *appendRequest) {
	request.stagedEnd = e.length
	if len(request.body) <= maxUnreservedBytes {
		e.packer.drainCreditBytes += int64(len(request.body))
	} else {
		e.packer.drainCreditBytes -= int64(len(request.body))
		e.Set.StartProbe(e.Members[e.fragmentCount%len(e.Members)]) // Long bodies can fill the journals within a memberWatchInterval.
	}
	isPart := len(request.body) > maxUnreservedBytes && len(request.body) == e.previousBodyBytes
	e.previousBodyBytes = len(request.body)
	if e.sendSpans(isPart && e.GetStripeStart(e.length) >= e.holdableOffset); e.sent < e.length {
		e.holdEnd = time.Now().Add(min(holdFactor*cmp.Or(e.packer.stagingTime, maxHoldTime), maxHoldTime))
	}
}

// endHold sends the held bytes if no further part has come in time.
func (e *sharedExtent) endHold() {
	if e.holdEnd.IsZero() || time.Now().Before(e.holdEnd) {
		return
	}
	if e.failedHolds++; e.failedHolds >= maxFailedHolds {
		e.holdableOffset = e.length + skippedStripes*e.GetStripeBytes()
	}
	e.sendSpans(false)
}

// sendSpans stages the bytes from sent on. With mayHold, it leaves those that begin an incomplete stripe.
func (e *sharedExtent) sendSpans(mayHold bool) {
	e.holdEnd = time.Time{}
	for e.sent < e.length {
		stripeStart, end := e.GetStripeStart(e.sent), e.length
		stripeEnd := stripeStart + e.GetStripeBytes()
		usesCells := (mayHold || end >= stripeEnd) && e.canStageCells()
		if usesCells {
			end = min(end, stripeEnd)
		}
		switch {
		case !usesCells || e.sent > stripeStart:
			for _, fragment := range e.listWaitingBytes(e.sent, end) {
				e.startSpan(&stagedSpan{fragments: staging.SplitBody(fragment.Offset, fragment.Data)})
			}
		case end == stripeEnd:
			e.startSpan(&stagedSpan{fragments: e.listWaitingBytes(e.sent, end), hasCells: true})
			e.failedHolds = 0
		default:
			return
		}
		e.sent = end
	}
}

// canStageCells reports whether every member of the layout takes pieces, and can copy them to its shard.
// With one data shard, the pieces would be plain copies.
func (e *sharedExtent) canStageCells() bool {
	return e.DataShards > 1 &&
		!slices.ContainsFunc(e.Members, func(member uint8) bool { return !e.Set.CanStage(member) || !e.Set.HasStagingSpace(member) })
}

// listWaitingBytes returns the bytes from start to end, one fragment for each request.
func (e *sharedExtent) listWaitingBytes(start, end int64) (fragments staging.Fragments) {
	for _, request := range e.waiting {
		if first, last := max(start, request.offset), min(end, request.stagedEnd); first < last {
			fragments = append(fragments, staging.Fragment{Offset: first, Data: request.body[first-request.offset : last-request.offset]})
		}
	}
	return fragments
}

// startSpan sends the pieces of a span at once. Each member's journal batches them with others.
func (e *sharedExtent) startSpan(span *stagedSpan) {
	e.spans, e.stagingCount = append(e.spans, span), e.stagingCount+1
	e.packer.stagingCount++
	e.addJournals(base.NewMemberSet(e.Set.ListMembers()), span.fragments.GetEnd())
	startTime := time.Now()
	e.packer.startTask(func() func() {
		var err error
		if span.hasCells {
			span.dataPieces, span.hasCells, err = stripeio.StageStripe(e.packer.ctx, e.Extent, span.fragments)
		} else {
			span.dataPieces, err = stripeio.StageFragments(e.packer.ctx, e.Set, e.ID, span.fragments)
		}
		return func() {
			e.stagingCount--
			if e.packer.stagingCount--; err == nil && e.packer.stagingWindow > 0 {
				e.packer.stagingWindow++
			}
			e.packer.stagingTime = max(time.Since(startTime), e.packer.stagingTime*7/8, 1)
			span.isDurable = err == nil
			e.recordStagingFailure(err)
			e.advance()
		}
	})
}

// collectDurableSpans advances staged. It precedes the acknowledgement of the spans' requests, which ends the use of their bodies.
func (e *sharedExtent) collectDurableSpans() {
	for ; len(e.spans) > 0 && e.spans[0].isDurable; e.spans = slices.Delete(e.spans, 0, 1) {
		span := e.spans[0]
		e.JournalIndex.AppendRuns(span.dataPieces...)
		if span.hasCells {
			e.cellStripes, e.cellTime = append(e.cellStripes, e.staged), time.Now()
		} else {
			e.cacheFragments(span.fragments)
		}
		e.staged = span.fragments.GetEnd()
	}
}

func (e *sharedExtent) hasOldCells() bool {
	return len(e.cellStripes) > 0 && time.Since(e.cellTime) > maxCellAge
}

// findCellRun returns the first consecutive cellStripes below limit, or an empty span at limit.
func (e *sharedExtent) findCellRun(limit int64) (start, end int64) {
	stripeBytes := e.GetStripeBytes()
	if len(e.cellStripes) == 0 || e.cellStripes[0]+stripeBytes > limit {
		return limit, limit
	}
	start, end = e.cellStripes[0], e.cellStripes[0]
	for _, offset := range e.cellStripes {
		if offset == end && end+stripeBytes <= limit {
			end += stripeBytes
		}
	}
	return start, end
}
