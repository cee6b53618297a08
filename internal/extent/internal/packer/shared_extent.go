package packer

import (
	"bytes"
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
)

// commitGracePeriod lets callers commit their records before the extent is
// closed, after which it could be dropped as unreferenced.
const commitGracePeriod = time.Second

// sharedExtent is a setPacker's state for one extent. Extent is nil while the extent is being opened.
//
//	0           flushed      written          acknowledged        length
//	| in synced stripes | in stripes | only in the journals | waiting |
//
// Every byte below acknowledged is in a synced stripe, or in the journals with protection against the
// loss of m members. The journals release only what is below flushed. After any failure the extent is closed at
// acknowledged, and repair completes it from the journals, so a writer never writes a stripe twice.
type sharedExtent struct {
	*members.Extent
	packer     *setPacker
	group      clustermap.SlotRange
	ownedSlots int
	openTime   time.Time
	activeTime time.Time
	writeTime  time.Time // when the last write of stripes ended
	list       base.RecordList
	cache      bodyCache
	// stripeTimes has the stripes that may be above flushed, if the journals are on SSDs.
	stripeTimes []stripeTime
	codedTail

	flushed, written, acknowledged, length int64
	// journaled is the end of the plain copies that the journals have synced.
	journaled int64
	// flushEnd and journalEnd are what the waiting requests need of flushed and journaled.
	flushEnd, journalEnd int64
	waiting              []*appendRequest             // in offset order
	journals             base.MemberSet               // the members that were sent a piece
	journalEnds          [clustermap.MaxSetSize]int64 // by member, the end of the last fragment that it was sent
	stagingCount         int                          // of the spans whose pieces are being sent
	fragmentCount        int                          // since the last sync of stripes

	cancelFlush context.CancelFunc // set while stripes are being written
	isTouched   bool               // used by setPacker.startBatch
	isDeferred  bool               // it is in setPacker.deferred
	isUrgent    bool               // the full stripes are due, however few they are
	isRetired   bool               // takes no more appends
	isSealed    bool               // it had lost slots when it was retired
	isComplete  bool               // the last stripe is written
	isClosed    bool
	// failure is that of a write of stripes, or the loss of a member. stagingFailure is that of a waiting request.
	failure, stagingFailure error
}

func (e *sharedExtent) countOwnedSlots() int {
	return base.CountOwnedSlots(e.packer.set.Client.Config.View.GetMap(), e.packer.set.ID, e.group)
}

func (e *sharedExtent) hasLostSlots() bool {
	owned := e.countOwnedSlots()
	return owned == 0 || owned < e.ownedSlots
}

// canAppend reports whether the extent takes a body of size bytes.
func (e *sharedExtent) canAppend(size int) bool {
	maxBytes := min(e.packer.policy.getMaxExtentBytes(&e.Layout), int64(e.DataShards)*e.Set.GetShardLimit())
	// Bodies that are too tiny to fill a stripe with that many fragments end the extent.
	return !e.IsRevoked.Load() && e.fragmentCount < 2*maxStagedFragments &&
		(e.length == 0 || e.length+int64(size) <= maxBytes)
}

// isObsolete reports whether the extent should take no more appends.
func (e *sharedExtent) isObsolete() bool {
	if e.hasLostSlots() {
		return true // A move must be able to drop the extent.
	}
	for _, member := range e.Set.ListMembers() {
		if !slices.Contains(e.Members, member) && e.Set.IsWritable(member) {
			return true // A wider extent is possible again.
		}
	}
	policy := &e.packer.policy
	return e.IsRevoked.Load() || time.Since(e.activeTime) > policy.maxIdleTime ||
		time.Since(e.openTime) > policy.maxOpenTime
}

// hasLostMember reports whether a member that has a piece or a shard of the extent has stopped responding.
func (e *sharedExtent) hasLostMember() bool {
	return time.Since(e.openTime) > maxUnresponsiveTime &&
		slices.ContainsFunc((e.journals|base.NewMemberSet(e.Members)).ListMembers(), func(member int) bool {
			return e.Set.GetUnresponsiveTime(uint8(member)) > maxUnresponsiveTime
		})
}

func (e *sharedExtent) retire() {
	e.stopAppends()
	e.advance()
}

func (e *sharedExtent) stopAppends() {
	if !e.isRetired {
		e.isRetired, e.isSealed = true, e.hasLostSlots()
		if e.isSealed {
			e.packer.sealedCount++
		}
		delete(e.packer.open, e.group)
	}
}

// RecordFailure makes the next advance abort the extent.
func (e *sharedExtent) recordFailure(err error) {
	if e.failure == nil {
		e.failure = err
	}
}

// recordStagingFailure ends the extent before the first request that is not durable.
func (e *sharedExtent) recordStagingFailure(err error) {
	switch {
	case !e.packer.policy.isStaged:
		e.recordFailure(err) // Its stripes may already hold that request's bytes.
	case e.stagingFailure == nil:
		e.stagingFailure = err
	}
}

// addBody appends a caller's request, and then a block of the record list if one is full.
func (e *sharedExtent) addBody(request *appendRequest) {
	e.addRequest(request)
	if request.hint != (base.RecordHint{}) {
		e.list.AddHint(request.hint)
	}
	if e.list.CountPendingBytes() >= base.ListBlockBytes {
		e.addRequest(&appendRequest{body: e.list.FinishBlock(e.length), isBodyOwned: true})
	}
}

// addRequest gives a request its offset, and starts what makes it durable.
func (e *sharedExtent) addRequest(request *appendRequest) {
	request.offset, request.flushEnd, request.journalEnd, request.stagedEnd = e.length, 0, 0, 0
	e.length += int64(len(request.body))
	e.recordStripeTimes(request.offset)
	e.packer.unwrittenBytes += int64(len(request.body))
	e.waiting, e.fragmentCount = append(e.waiting, request), e.fragmentCount+1
	switch policy := &e.packer.policy; {
	case policy.isStaged && policy.isSmall:
		e.journalCopy(request, staging.Fragment{Offset: request.offset, Data: request.body})
	case policy.isStaged:
		e.stageCoded(request)
	default:
		e.bufferBody(request)
	}
}

// journalCopy adds a fragment to the packer's next batch.
func (e *sharedExtent) journalCopy(request *appendRequest, fragment staging.Fragment) {
	e.packer.batch = staging.AppendCopy(e.packer.batch, e.ID, fragment)
	e.journalEnd, request.journalEnd = e.length, e.length
}

// bufferBody keeps a body in memory for its stripes, and journals the part whose stripe is not due.
func (e *sharedExtent) bufferBody(request *appendRequest) {
	remainder, boundary := staging.Fragment{Offset: request.offset, Data: request.body}, e.GetStripeStart(e.length)
	if boundary > request.offset && (!e.packer.policy.isSmall || boundary-e.flushed > maxUnflushedBytes) {
		// The caller's bytes are flushed before it is answered, so they need no copy.
		e.Tail.AppendData(request.offset, request.body[:boundary-request.offset])
		remainder = staging.Fragment{Offset: boundary, Data: request.body[boundary-request.offset:]}
		e.flushEnd, request.flushEnd = boundary, boundary
	}
	if len(remainder.Data) > 0 {
		if !request.isBodyOwned {
			remainder.Data = bytes.Clone(remainder.Data)
		}
		e.Tail.AppendData(remainder.Offset, remainder.Data)
		e.journalCopy(request, remainder)
	}
}

// advance takes every step that the extent's state allows.
func (e *sharedExtent) advance() {
	if e.isClosed {
		return
	}
	e.acknowledgeRequests()
	if e.stagingFailure != nil {
		e.truncateWaiting()
	} else if e.isRetired && e.failure == nil && !e.holdEnd.IsZero() {
		e.sendSpans(false)
	}
	switch isFlushing := e.cancelFlush != nil; {
	case e.failure != nil && isFlushing:
		e.stopAppends()
		if e.packer.policy.isStaged {
			e.cancelFlush() // No request waits for these stripes.
		}
	case e.failure != nil:
		e.stopAppends()
		if e.stagingCount == 0 {
			e.abort()
		}
	case isFlushing:
	case !e.isComplete:
		e.startDueFlush()
	case len(e.waiting) == 0:
		e.releaseTails(0, protocol.EndOfExtent)
		e.ListBytes = e.list.StoredBytes
		e.close(e.length)
	}
}

// truncateWaiting gives up the offsets of the waiting requests. Some journals may have their bytes, so
// nothing else may ever be stored there, and the extent ends without a record list.
func (e *sharedExtent) truncateWaiting() {
	e.stopAppends()
	if e.stagingCount > 0 || len(e.waiting) == 0 {
		return
	}
	e.packer.requeueRequests(e.waiting, e.stagingFailure)
	e.packer.unwrittenBytes -= e.length - e.acknowledged
	e.waiting, e.spans, e.list, e.length = nil, nil, base.RecordList{}, e.acknowledged
}

// acknowledgeRequests goes in offset order, so that nothing below a referenced offset can be missing.
func (e *sharedExtent) acknowledgeRequests() {
	e.collectDurableSpans()
	count := 0
	for _, request := range e.waiting {
		if request.stagedEnd > e.staged || request.flushEnd > e.flushed || request.journalEnd > e.journaled {
			break
		}
		count++
		appended := record.Range{Extent: e.ID, Offset: request.offset, Length: int64(len(request.body))}
		e.acknowledged = appended.End()
		e.packer.completeRequest(request, record.Location{appended}, nil)
	}
	if count > 0 {
		e.waiting, e.activeTime = slices.Delete(e.waiting, 0, count), time.Now()
	}
}

func (e *sharedExtent) addJournals(members base.MemberSet, end int64) {
	e.journals |= members
	for ; members != 0; members &= members - 1 {
		e.journalEnds[bits.TrailingZeros64(uint64(members))] = end
	}
}

// releaseTails releases the bytes below end at the members that were sent any from start on.
// All k+m drives have acknowledged a sync of the stripes below end.
func (e *sharedExtent) releaseTails(start, end int64) {
	for _, member := range e.journals.ListMembers() {
		if e.journalEnds[member] > start {
			e.ReleaseTail(uint8(member), end)
		}
	}
}

// abort leaves the acknowledged tail in the journals, from which repair completes
// the extent, and moves the waiting requests to a new extent.
func (e *sharedExtent) abort() {
	e.Tail.DiscardBelow(protocol.EndOfExtent)
	e.Set.Client.Metrics.Failovers.Inc()
	e.Set.Client.Config.Logger.Debug("leaving an extent to repair", "set", e.Set.ID, "extent", e.ID, "cause", e.failure)
	e.packer.requeueRequests(e.waiting, e.failure)
	e.waiting = nil
	e.close(e.acknowledged)
}

func (e *sharedExtent) close(length int64) {
	e.isClosed = true
	e.cache.releaseAll()
	if e.isSealed {
		e.packer.sealedCount--
	}
	e.packer.unwrittenBytes -= e.length - e.written
	e.TailStart.Store(protocol.EndOfExtent)
	e.JournalIndex.DiscardBelow(protocol.EndOfExtent)
	e.Set.CloseExtent(e.Extent, length, commitGracePeriod-time.Since(e.activeTime))
}
