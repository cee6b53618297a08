package repair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// rewriteReason says why an extent's live bytes should move to a new extent.
type rewriteReason uint8

const (
	reasonMostlyDead    rewriteReason = iota // at least half is unreferenced
	reasonStuckTail                          // occupies the journals for as long as one of its drives is dead or full
	reasonNarrow                             // written without some drives, so parity takes a larger share
	reasonUnrecoverable                      // has a lost stripe, whose versions may have been deleted, or readable bodies without redundancy
	reasonPartlyDead                         // its garbage is above the limit
	reasonNone
)

const (
	// An extent is rewritten at maxExtentGarbage, which writes 4 bytes for each that it frees. While the whole set
	// has more than maxSetGarbage, that is the limit. It leaves room below 15% for the work in progress.
	maxExtentGarbage = 0.2
	maxSetGarbage    = 0.12
	// maxFullSetGarbage applies while a drive is full. It is about the least that the index lists.
	maxFullSetGarbage = 0.06

	// maxCandidates of each list are considered at a time, which takes about 10 ms.
	maxCandidates = 1024
	// maxMergeCandidates is larger, because extents without a record list share a scan.
	maxMergeCandidates = 8192
	// A rewrite takes further extents up to maxRewriteShards times the size of an efficient extent.
	maxRewriteShards = 3 * extent.MinEfficientShardBytes

	// Extents below tinyExtentBytes are merged soon, because their last stripes waste space. Others wait for
	// mergeDelay, in which temporary objects are deleted. minTinyCount keeps a trickle from being rewritten too often.
	tinyExtentBytes = 1 << 20
	minTinyCount    = 4
	mergeDelay      = 10 * time.Minute

	// An extent is rewritten once its live bytes have been unchanged for a settle
	// time, because deletes in progress may be about to empty it, or after maxWaitFactor times that.
	shortSettleTime = 3 * time.Second
	longSettleTime  = 30 * time.Second
	maxWaitFactor   = 20
	// rewriteRetryDelay applies to an extent that is still referenced after a rewrite, and doubles each time.
	rewriteRetryDelay = 15 * time.Second
	// deferralLifetime forgets the extents that deletes have emptied meanwhile. It outlasts any wait for a scan.
	deferralLifetime = 24 * time.Hour
)

// compactionConditions is what the policy knows about a set besides its extents.
type compactionConditions struct {
	// writableCount is the number of drives that a new extent would have.
	writableCount int
	isDegraded    bool
	isRunActive   bool
	// hasHardDisks allows the rewrites that only save seeks. They would merely wear an SSD.
	hasHardDisks bool
	isFull       bool
	// shardLimit, unless it is zero, lowers maxRewriteShards to what a full drive has room for.
	shardLimit int64
	// These are as in queueSummary.
	unrecoverable, unsalvaged, stuckTails []record.ExtentID
	// isMoving reports whether the walk is moving any of slots away, which empties their extents at no extra cost.
	isMoving     func(slots clustermap.SlotRange) bool
	getSlotGroup func(clustermap.Slot) clustermap.SlotRange
}

type candidate struct {
	extent.Descriptor
	reason rewriteReason
	// reasonTime is when the extent got its present reason, changeTime when its live bytes last changed.
	reasonTime, changeTime time.Time
}

func (c *candidate) isSettled() bool {
	settleTime := shortSettleTime
	if c.reason == reasonPartlyDead {
		settleTime = longSettleTime
	}
	return time.Since(c.changeTime) >= settleTime || time.Since(c.reasonTime) >= maxWaitFactor*settleTime
}

// deferral describes an extent that a rewrite has not emptied.
type deferral struct {
	retryTime time.Time
	delay     time.Duration
	// needsScan means that its record list has missed a record.
	needsScan bool
}

type idSample struct {
	time   time.Time
	nextID record.ExtentID
}

// rewritePlan names extents of one slot range whose live bytes go into one new extent.
type rewritePlan struct {
	slots                clustermap.SlotRange
	sources              []extent.Descriptor
	liveBytes, listBytes int64
	// needsScan means that some records of the sources can be found only by a scan of their partition.
	needsScan bool
	// hasStuckTail exempts the plan from the scanBudget, because the journals wait for it.
	hasStuckTail bool
	// isUrgent exempts the plan from yielding to an overload: it restores redundancy, or frees space that the clients need.
	isUrgent bool
}

func (p *rewritePlan) addSource(descriptor extent.Descriptor) {
	p.sources = append(p.sources, descriptor)
	p.liveBytes, p.listBytes = p.liveBytes+descriptor.LiveBytes, p.listBytes+descriptor.ListBytes
	p.needsScan = p.needsScan || descriptor.ListBytes == 0
}

func (p *rewritePlan) hasSpaceFor(descriptor extent.Descriptor, maxShardBytes int64) bool {
	return len(p.sources) == 0 || p.listBytes+descriptor.ListBytes <= extent.MaxMergedListBytes &&
		p.liveBytes+descriptor.LiveBytes <= maxShardBytes*int64(descriptor.Layout.DataShards)
}

func (p *rewritePlan) isEfficient() bool {
	merged := extent.Descriptor{Layout: p.sources[0].Layout, Length: p.liveBytes, ListBytes: p.listBytes}
	return !merged.HasSmallShards()
}

// compactionPolicy chooses the extents to rewrite. It does no I/O but reading
// the front of the index's lists, so its cost does not grow with the set.
type compactionPolicy struct {
	table      extentTable
	candidates map[record.ExtentID]*candidate
	deferrals  map[record.ExtentID]deferral
	// movingSlots has the slots of the extents that the last plan skipped for a run, so that each is read only once.
	movingSlots map[record.ExtentID]clustermap.SlotRange
	// idSamples tell the age of an extent from its ID. The first is the newest that is mergeDelay old.
	idSamples []idSample
	// mergeCursor is where the next look at the inefficient extents begins.
	mergeCursor catalog.ExtentIndexEntry
}

func newCompactionPolicy(table extentTable) *compactionPolicy {
	return &compactionPolicy{table: table, deferrals: map[record.ExtentID]deferral{}}
}

func getGarbageShare(descriptor extent.Descriptor) float64 {
	return float64(descriptor.GetDeadBytes()) / float64(max(descriptor.GetDeadBytes()+descriptor.LiveBytes, 1))
}

func sortEmptiestFirst(descriptors []extent.Descriptor) {
	slices.SortFunc(descriptors, func(a, b extent.Descriptor) int {
		return cmp.Or(cmp.Compare(getGarbageShare(b), getGarbageShare(a)), cmp.Compare(a.ID, b.ID))
	})
}

// planRewrites returns the rewrites that are due, the emptiest extents first.
func (p *compactionPolicy) planRewrites(conditions compactionConditions) ([]*rewritePlan, error) {
	totals, err := p.table.GetExtentTotals()
	if err != nil {
		return nil, err
	}
	p.recordNextID(totals.NextID)
	maps.DeleteFunc(p.deferrals, func(_ record.ExtentID, entry deferral) bool {
		return time.Since(entry.retryTime) > deferralLifetime
	})
	required, err := p.selectRequired(conditions, totals)
	if err != nil {
		return nil, err
	}
	var small []extent.Descriptor
	// What is rewritten without all drives must be widened later, and a run needs the drives' time.
	if !conditions.isDegraded && !conditions.isRunActive {
		required, small, err = p.selectInefficient(conditions, required)
	}
	plans := groupExtents(required, small, min(cmp.Or(conditions.shardLimit, maxRewriteShards), maxRewriteShards), conditions.getSlotGroup)
	for _, plan := range plans {
		plan.needsScan = plan.needsScan ||
			slices.ContainsFunc(plan.sources, func(d extent.Descriptor) bool { return p.deferrals[d.ID].needsScan })
		plan.hasStuckTail = slices.ContainsFunc(plan.sources, func(d extent.Descriptor) bool {
			return slices.Contains(conditions.stuckTails, d.ID)
		})
		plan.isUrgent = conditions.isFull || plan.hasStuckTail || slices.ContainsFunc(plan.sources, func(d extent.Descriptor) bool {
			return len(d.Layout.Members) < conditions.writableCount ||
				slices.Contains(conditions.unrecoverable, d.ID) || slices.Contains(conditions.unsalvaged, d.ID)
		})
	}
	return plans, err
}

func (p *compactionPolicy) recordNextID(nextID record.ExtentID) {
	if count := len(p.idSamples); count == 0 || time.Since(p.idSamples[count-1].time) >= shortSettleTime {
		p.idSamples = append(p.idSamples, idSample{time.Now(), nextID})
	}
	for len(p.idSamples) > 1 && time.Since(p.idSamples[1].time) >= mergeDelay {
		p.idSamples = p.idSamples[1:]
	}
}

// getFirstIDAfter returns an ID below which every extent was opened at least age ago.
func (p *compactionPolicy) getFirstIDAfter(age time.Duration) record.ExtentID {
	for _, sample := range slices.Backward(p.idSamples) {
		if time.Since(sample.time) >= age {
			return sample.nextID
		}
	}
	return 0
}

func getRewriteReason(
	descriptor extent.Descriptor,
	conditions compactionConditions,
	garbageLimit float64,
) rewriteReason {
	switch garbage := getGarbageShare(descriptor); {
	case !descriptor.Closed || descriptor.LiveBytes == 0:
		return reasonNone
	case garbage >= 0.5:
		return reasonMostlyDead
	case slices.Contains(conditions.stuckTails, descriptor.ID):
		return reasonStuckTail
	case conditions.isDegraded && !conditions.isFull:
		return reasonNone
	case len(descriptor.Layout.Members) < conditions.writableCount:
		return reasonNarrow
	case garbage > 0 && slices.Contains(conditions.unrecoverable, descriptor.ID):
		return reasonUnrecoverable
	case !conditions.isFull && slices.Contains(conditions.unsalvaged, descriptor.ID): // It frees nothing, so it must not use the reserve.
		return reasonUnrecoverable
	case garbage >= garbageLimit:
		return reasonPartlyDead
	default:
		return reasonNone
	}
}

// selectRequired returns the settled extents that need a rewrite for their space or protection, emptiest first.
func (p *compactionPolicy) selectRequired(
	conditions compactionConditions,
	totals catalog.ExtentTotals,
) (due []extent.Descriptor, err error) {
	garbageLimit := maxExtentGarbage
	if conditions.isFull {
		garbageLimit = maxFullSetGarbage
	} else if float64(totals.DeadBytes) > maxSetGarbage*float64(totals.StoredBytes) {
		garbageLimit = maxSetGarbage
	}
	previous, now := p.candidates, time.Now()
	p.candidates = make(map[record.ExtentID]*candidate, len(previous))
	visit := func(descriptor extent.Descriptor) {
		reason := getRewriteReason(descriptor, conditions, garbageLimit)
		if reason == reasonNone || p.candidates[descriptor.ID] != nil {
			return
		}
		entry := cmp.Or(previous[descriptor.ID], &candidate{reason: reasonNone})
		if entry.LiveBytes != descriptor.LiveBytes {
			entry.changeTime = now
		}
		if entry.reason != reason {
			entry.reasonTime = now
		}
		entry.Descriptor, entry.reason, p.candidates[descriptor.ID] = descriptor, reason, entry
		if entry.isSettled() && p.isAvailable(descriptor, conditions) {
			due = append(due, descriptor)
		}
	}
	// Deferred and moving extents stay at the front of their list, and must not hide the others.
	maxCount, isMoving := maxCandidates+len(p.deferrals), p.newMovingFilter(conditions)
	for _, span := range []indexRange{
		{class: catalog.ExtentsWithGarbage, lastRank: int((1 - garbageLimit) * catalog.LiveRankCount), maxCount: maxCount},
		{class: catalog.ExtentsByWidth, lastRank: conditions.writableCount - 1, maxCount: maxCount},
	} {
		span.isExcluded = isMoving
		if _, err := visitIndexed(p.table, span, visit); err != nil {
			return nil, err
		}
	}
	for _, id := range slices.Concat(conditions.unrecoverable, conditions.unsalvaged, conditions.stuckTails) {
		descriptor, _, err := findExtent(p.table, id)
		if err != nil {
			return nil, err
		}
		visit(descriptor)
	}
	sortEmptiestFirst(due)
	return due, nil
}

// newMovingFilter returns an indexRange.isExcluded for the extents that a run is emptying.
func (p *compactionPolicy) newMovingFilter(conditions compactionConditions) func(record.ExtentID) bool {
	previous := p.movingSlots
	if p.movingSlots = make(map[record.ExtentID]clustermap.SlotRange); !conditions.isRunActive {
		return nil
	}
	return func(id record.ExtentID) bool {
		slots, isKnown := previous[id]
		if !isKnown {
			descriptor, exists, _ := findExtent(p.table, id) // visitIndexed repeats the read, and returns its error
			slots, isKnown = descriptor.Layout.Slots, exists
		}
		if !isKnown || !conditions.isMoving(slots) {
			return false
		}
		p.movingSlots[id] = slots
		return true
	}
}

func (p *compactionPolicy) isAvailable(descriptor extent.Descriptor, conditions compactionConditions) bool {
	return !time.Now().Before(p.deferrals[descriptor.ID].retryTime) && !conditions.isMoving(descriptor.Layout.Slots)
}

// selectInefficient appends the extents with small cells to required, and returns the small ones that may be merged.
func (p *compactionPolicy) selectInefficient(
	conditions compactionConditions, required []extent.Descriptor,
) (_, small []extent.Descriptor, err error) {
	firstUnsettled, firstRecent := p.getFirstIDAfter(shortSettleTime), p.getFirstIDAfter(mergeDelay)
	span := newWholeRange(catalog.ExtentsInefficient)
	span.first, span.maxCount = p.mergeCursor, maxMergeCandidates
	p.mergeCursor, err = visitIndexed(p.table, span, func(descriptor extent.Descriptor) {
		isOld := conditions.hasHardDisks && descriptor.ID < firstRecent
		switch {
		case p.candidates[descriptor.ID] != nil || descriptor.LiveBytes == 0 || !p.isAvailable(descriptor, conditions):
		case isOld && descriptor.HasSmallCells():
			required = append(required, descriptor)
		case isOld || descriptor.Length < tinyExtentBytes && descriptor.ID < firstUnsettled:
			small = append(small, descriptor)
		}
	})
	return required, small, err
}

// groupExtents puts each of required into a plan, keeping their order, and those of small whose merge gains enough.
func groupExtents(
	required, small []extent.Descriptor,
	maxShardBytes int64,
	getSlotGroup func(clustermap.Slot) clustermap.SlotRange,
) (plans []*rewritePlan) {
	getSlots := func(descriptor extent.Descriptor) clustermap.SlotRange {
		if group := getSlotGroup(descriptor.Layout.Slots.First); group.Contains(descriptor.Layout.Slots.Last) {
			return group
		}
		return descriptor.Layout.Slots
	}
	latest := map[clustermap.SlotRange]*rewritePlan{}
	for _, descriptor := range required {
		slots := getSlots(descriptor)
		if latest[slots] == nil || !latest[slots].hasSpaceFor(descriptor, maxShardBytes) {
			latest[slots] = &rewritePlan{slots: slots}
			plans = append(plans, latest[slots])
		}
		latest[slots].addSource(descriptor)
	}
	slices.SortFunc(small, func(a, b extent.Descriptor) int {
		return cmp.Or(cmp.Compare(a.LiveBytes, b.LiveBytes), cmp.Compare(a.ID, b.ID))
	})
	bySlots := map[clustermap.SlotRange][]extent.Descriptor{}
	for _, descriptor := range small {
		slots := getSlots(descriptor)
		// A result that would be small itself takes small extents along, unless that would need a scan.
		plan := latest[slots]
		if plan != nil && !plan.isEfficient() && plan.hasSpaceFor(descriptor, maxShardBytes) && (plan.needsScan || descriptor.ListBytes > 0) {
			plan.addSource(descriptor)
		} else {
			bySlots[slots] = append(bySlots[slots], descriptor)
		}
	}
	compareSlots := func(a, b clustermap.SlotRange) int { return cmp.Compare(a.First, b.First) }
	for _, slots := range slices.SortedFunc(maps.Keys(bySlots), compareSlots) {
		plans = append(plans, planMerges(slots, bySlots[slots], maxShardBytes)...)
	}
	return plans
}

// planMerges takes extents in ascending size. A merge either gives an efficient extent or grows its
// largest source by half, so a byte is rewritten a number of times that is logarithmic in the extent's size.
func planMerges(slots clustermap.SlotRange, small []extent.Descriptor, maxShardBytes int64) (plans []*rewritePlan) {
	for len(small) > 0 {
		var best *rewritePlan
		plan := rewritePlan{slots: slots}
		for _, largest := range small {
			if !plan.hasSpaceFor(largest, maxShardBytes) {
				break
			}
			plan.addSource(largest)
			isBalanced := 2*plan.liveBytes >= 3*largest.LiveBytes &&
				(largest.Length >= tinyExtentBytes || len(plan.sources) >= minTinyCount)
			if len(plan.sources) > 1 && (isBalanced || plan.isEfficient()) {
				best = new(plan)
			}
		}
		if best == nil {
			break
		}
		plans, small = append(plans, best), small[len(best.sources):]
	}
	return plans
}

// requireScan makes the next rewrite of an extent scan for its records.
func (p *compactionPolicy) requireScan(id record.ExtentID) {
	entry := p.deferrals[id]
	entry.needsScan = true
	p.deferrals[id] = entry
}

// recordRewrite defers the sources that are still referenced. If the rewrite had no error, their lists were incomplete.
func (p *compactionPolicy) recordRewrite(plan *rewritePlan, rewriteErr error) {
	for _, source := range plan.sources {
		if descriptor, _, err := findExtent(p.table, source.ID); err == nil && descriptor.LiveBytes == 0 {
			delete(p.deferrals, source.ID)
			continue
		}
		entry := p.deferrals[source.ID]
		entry.delay = wait.DoubleDelay(entry.delay, rewriteRetryDelay, maxRetryDelay)
		entry.retryTime, entry.needsScan = time.Now().Add(entry.delay), entry.needsScan || rewriteErr == nil
		p.deferrals[source.ID] = entry
	}
}
