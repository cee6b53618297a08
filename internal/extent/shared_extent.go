package extent

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// flushBytes is how much journaled data an extent collects before it writes stripes.
	flushBytes = 500 << 10
	// maxUnflushedBytes bounds an extent's tail: appends beyond it wait for their stripes.
	maxUnflushedBytes    = 8 * flushBytes
	maxSmallExtentBytes  = 64 << 20
	maxMediumExtentBytes = 256 << 20
	// commitGracePeriod lets callers commit their records before the extent is
	// closed, after which it could be dropped as unreferenced.
	commitGracePeriod = time.Second
)

// sharedExtent is a lane's state for one extent. extentHandle is nil while the extent is being opened.
type sharedExtent struct {
	*extentHandle
	lane       *lane
	group      clustermap.SlotRange
	ownedSlots int
	openTime   time.Time
	activeTime time.Time

	length       int64
	acknowledged int64
	// flushed bytes are in synced stripes. The journals have the fragments up to journaled.
	flushed, journaled int64
	// flushEnd and journalEnd are what the waiting requests need of flushed and journaled.
	flushEnd, journalEnd int64
	waiting              []*appendRequest // in offset order
	holders              []bool           // by member: whether it was sent a fragment

	isTouched  bool // used by lane.startBatch
	isFlushing bool
	isRetired  bool // takes no more appends
	isComplete bool // the last stripe is written
	isClosed   bool
	failure    error
}

func (e *sharedExtent) countOwnedSlots() int {
	return countOwnedSlots(e.lane.set.client.config.View.GetMap(), e.lane.set.id, e.group)
}

func (e *sharedExtent) isFull() bool {
	return e.length >= maxMediumExtentBytes || e.lane.isSmall && e.length >= maxSmallExtentBytes
}

// isObsolete reports whether the extent should take no more appends.
func (e *sharedExtent) isObsolete() bool {
	if owned := e.countOwnedSlots(); owned == 0 || owned < e.ownedSlots {
		return true // A move must be able to drop the extent.
	}
	for _, member := range e.set.listMembers() {
		if !slices.Contains(e.Members, member) && e.set.isWritable(member) {
			return true // A wider extent is possible again.
		}
	}
	return e.isRevoked.Load() || time.Since(e.activeTime) > maxIdleTime || time.Since(e.openTime) > maxOpenTime
}

func (e *sharedExtent) retire() {
	e.stopAppends()
	e.advance()
}

func (e *sharedExtent) stopAppends() {
	if !e.isRetired {
		e.isRetired = true
		delete(e.lane.open, e.group)
	}
}

// addRequest gives a request its offset, and adds to the lane's batch what must be journaled.
func (e *sharedExtent) addRequest(request *appendRequest) {
	request.offset, request.flushEnd, request.journalEnd = e.length, 0, 0
	e.length += int64(len(request.body))
	remainder := fragment{e.id, request.offset, request.body}
	if boundary := e.getStripeStart(e.length); boundary > request.offset && (!e.lane.isSmall || boundary-e.flushed > maxUnflushedBytes) {
		// The caller's bytes are flushed before it is answered, so they need no copy.
		e.tail.appendData(request.offset, request.body[:boundary-request.offset])
		remainder.offset, remainder.data = boundary, request.body[boundary-request.offset:]
		e.flushEnd, request.flushEnd = boundary, boundary
	}
	if len(remainder.data) > 0 {
		if !request.isBodyOwned {
			remainder.data = bytes.Clone(remainder.data)
		}
		e.tail.appendData(remainder.offset, remainder.data)
		e.lane.batch = appendFragment(e.lane.batch, remainder)
		e.journalEnd, request.journalEnd = e.length, e.length
	}
	e.waiting = append(e.waiting, request)
}

// advance takes every step that the extent's state allows.
func (e *sharedExtent) advance() {
	if e.isClosed {
		return
	}
	e.acknowledgeRequests()
	boundary := e.getStripeStart(e.length)
	switch {
	case e.failure != nil:
		if e.stopAppends(); !e.isFlushing {
			e.abort()
		}
	case e.isFlushing:
	case e.isComplete:
		if len(e.waiting) == 0 {
			e.releaseTails(endOfExtent)
			e.close()
		}
	case e.isRetired:
		e.startFlush(e.length)
	case e.flushEnd > e.flushed || boundary-e.flushed >= flushBytes:
		e.startFlush(boundary)
	}
}

// acknowledgeRequests goes in offset order, so that nothing below a referenced offset can be missing.
func (e *sharedExtent) acknowledgeRequests() {
	count := 0
	for _, request := range e.waiting {
		if request.flushEnd > e.flushed || request.journalEnd > e.journaled {
			break
		}
		count++
		appended := record.Range{Extent: e.id, Offset: request.offset, Length: int64(len(request.body))}
		e.acknowledged = appended.Offset + appended.Length
		e.lane.packer.completeRequest(request, record.Location{appended}, nil)
	}
	if count > 0 {
		e.waiting, e.activeTime = slices.Delete(e.waiting, 0, count), time.Now()
	}
}

func (e *sharedExtent) startFlush(end int64) {
	start := e.flushed
	end = min(end, start+e.getMaxChunkBytes())
	isLast := e.isRetired && end == e.length
	flags := writeSync
	if isLast {
		flags |= writeFinal
	}
	if e.lane.isSmall {
		flags |= writeBuffered
	}
	if e.flushEnd <= start {
		flags |= writeReserved // The stripes replace m+1 journaled copies.
	}
	e.isFlushing = true
	e.lane.startTask(func() func() {
		stripes := newChunk(e.extentHandle, start, end-start)
		defer stripes.release()
		e.tail.copyToChunk(stripes, end)
		err := e.writeChunk(e.lane.packer.ctx, stripes, flags)
		return func() {
			if e.isFlushing = false; err != nil {
				e.failure = err
			} else {
				e.flushed, e.isComplete = end, isLast
				e.tail.discardBelow(end)
				e.releaseTails(end)
			}
			e.advance()
		}
	})
}

func (e *sharedExtent) releaseTails(end int64) {
	for member, isHolder := range e.holders {
		if isHolder {
			e.releaseTail(uint8(member), end)
		}
	}
}

// abort leaves the acknowledged tail in the journals, from which repair completes
// the extent, and moves the waiting requests to a new extent.
func (e *sharedExtent) abort() {
	e.tail.discardBelow(endOfExtent)
	e.set.client.metrics.failovers.Inc()
	isRetryable := e.set.canFailOver(e.failure)
	if errors.Is(e.failure, ErrNoSpace) && !isRetryable {
		e.lane.noSpaceErr, e.lane.noSpaceTime = e.failure, time.Now()
	}
	for _, request := range e.waiting {
		if request.failovers++; isRetryable && request.failovers <= maxFailovers {
			e.lane.pending = append(e.lane.pending, request)
		} else {
			e.lane.packer.completeRequest(request, nil, e.failure)
		}
	}
	e.waiting = nil
	e.close()
}

func (e *sharedExtent) close() {
	e.isClosed = true
	e.set.closeExtent(e.extentHandle, e.acknowledged, commitGracePeriod-time.Since(e.activeTime))
}
