package repair

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// The model runs the real policy and the catalog's ranking on a 12+4 set. It moves sizes instead of bytes.
const (
	modelStep        = 4 * time.Hour
	stepsPerDay      = int(24 * time.Hour / modelStep)
	modelDataShards  = 12
	modelGroupCount  = 16
	modelGroupSlots  = 1024
	modelSharedBytes = 768 << 20 // the length at which a shared extent is closed
	modelOwnBytes    = 64 << 20  // a larger body has an extent of its own
	modelHintBytes   = 30
)

type modelBody struct {
	size      int64
	extent    *modelExtent
	isDeleted bool
}

type modelExtent struct {
	extent.Descriptor
	bodies []*modelBody
}

// modelSet implements extentTable.
type modelSet struct {
	random  *rand.Rand
	extents map[record.ExtentID]*modelExtent
	nextID  record.ExtentID
	lists   [catalog.ExtentClassCount][]catalog.ExtentIndexEntry
	totals  catalog.ExtentTotals

	step                         int
	open                         map[int]*modelExtent // by slot group
	deletions                    map[int][]*modelBody // by step
	writtenBytes, rewrittenBytes int64
}

func (m *modelSet) GetExtentTotals() (catalog.ExtentTotals, error) { return m.totals, nil }

func (m *modelSet) ListExtents(after record.ExtentID, _ int) ([]extent.Descriptor, error) {
	if found := m.extents[after+1]; found != nil {
		return []extent.Descriptor{found.Descriptor}, nil
	}
	return nil, nil
}

func compareEntries(a, b catalog.ExtentIndexEntry) int {
	return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.ID, b.ID))
}

func (m *modelSet) ListIndexedExtents(
	class catalog.ExtentClass,
	first catalog.ExtentIndexEntry,
	limit int,
) ([]catalog.ExtentIndexEntry, error) {
	list := m.lists[class]
	list = list[sort.Search(len(list), func(index int) bool { return compareEntries(list[index], first) >= 0 }):]
	return list[:min(len(list), limit)], nil
}

// updateIndex also drops the unreferenced extents. The list by width stays empty, because no extent is narrow.
func (m *modelSet) updateIndex() {
	maps.DeleteFunc(m.extents, func(_ record.ExtentID, stored *modelExtent) bool { return stored.LiveBytes == 0 })
	m.totals, m.lists = catalog.ExtentTotals{
		IsComplete: true,
		NextID:     m.nextID + 1,
	}, [catalog.ExtentClassCount][]catalog.ExtentIndexEntry{}
	for id, stored := range m.extents {
		m.totals.Count++
		m.totals.StoredBytes += stored.Length
		m.totals.DeadBytes += stored.GetDeadBytes()
		for class, rank := range catalog.RankExtent(&stored.Descriptor) {
			if rank != catalog.NoRank && catalog.ExtentClass(class) != catalog.ExtentsByWidth {
				m.lists[class] = append(m.lists[class], catalog.ExtentIndexEntry{Rank: uint16(rank), ID: id})
			}
		}
	}
	for _, list := range m.lists {
		slices.SortFunc(list, compareEntries)
	}
}

func getModelGroup(slot clustermap.Slot) clustermap.SlotRange {
	return clustermap.SlotRange{First: slot &^ (modelGroupSlots - 1), Last: slot | (modelGroupSlots - 1)}
}

func (m *modelSet) addExtent(slots clustermap.SlotRange) *modelExtent {
	m.nextID++
	layout := extent.Layout{Slots: slots, DataShards: modelDataShards, CellBytes: 496 * 4088, Members: make([]uint8, 16)}
	m.extents[m.nextID] = &modelExtent{Descriptor: extent.Descriptor{ID: m.nextID, Layout: layout, Closed: true}}
	return m.extents[m.nextID]
}

func (e *modelExtent) appendBody(body *modelBody) {
	body.extent, e.bodies = e, append(e.bodies, body)
	e.Length += body.size + modelHintBytes
	e.LiveBytes += body.size
	e.ListBytes += modelHintBytes
}

// drawDeletionStep deletes 25% of the objects within days and 35% within months, each independently of its neighbours.
func (m *modelSet) drawDeletionStep() int {
	switch draw := m.random.Float64(); {
	case draw < 0.25:
		return m.step + 1 + int(m.random.ExpFloat64()*float64(3*stepsPerDay))
	case draw < 0.6:
		return m.step + 1 + int(m.random.ExpFloat64()*float64(90*stepsPerDay))
	default:
		return math.MaxInt
	}
}

func (m *modelSet) storeBody(slot clustermap.Slot, size int64, deletionStep int) {
	group, body := int(slot/modelGroupSlots), &modelBody{size: size}
	switch {
	case size > modelOwnBytes:
		m.addExtent(clustermap.SlotRange{First: slot, Last: slot}).appendBody(body)
	case m.open[group] == nil || m.open[group].Length >= modelSharedBytes:
		m.open[group] = m.addExtent(getModelGroup(slot))
		fallthrough
	default:
		m.open[group].appendBody(body)
	}
	m.deletions[deletionStep], m.writtenBytes = append(m.deletions[deletionStep], body), m.writtenBytes+size
}

func (m *modelSet) drawSlot() clustermap.Slot {
	return clustermap.Slot(m.random.IntN(modelGroupCount * modelGroupSlots))
}

// storeObjects draws sizes with a median of 500 KB and a tail of hundreds of MB.
func (m *modelSet) storeObjects(byteCount int64) {
	for end := m.writtenBytes + byteCount; m.writtenBytes < end; {
		m.storeBody(m.drawSlot(), 1+int64(500e3*math.Exp(2*m.random.NormFloat64())), m.drawDeletionStep())
	}
}

// storeUpload writes parts of 8 MiB. A tenth of the uploads are aborted.
func (m *modelSet) storeUpload() {
	slot, deletionStep := m.drawSlot(), m.drawDeletionStep()
	if m.random.IntN(10) == 0 {
		deletionStep = m.step + 1
	}
	for range 2 + m.random.IntN(40) {
		m.storeBody(slot, 8<<20, deletionStep)
	}
}

// runStep closes every shared extent at its end, so that a trickle leaves many tiny ones.
func (m *modelSet) runStep(scale int64) {
	m.storeObjects(scale * 10 << 20)
	if m.random.IntN(10*stepsPerDay) == 0 {
		m.storeObjects(scale << 30)
	}
	if m.random.Int64N(int64(2*stepsPerDay)) < scale {
		m.storeUpload()
	}
	for _, body := range m.deletions[m.step] {
		body.isDeleted = true
		body.extent.LiveBytes -= body.size
	}
	clear(m.open)
	m.step++
}

// compact gives the policy a few rounds, as the step's first half hour would.
func (m *modelSet) compact(t *testing.T, policy *compactionPolicy) {
	conditions := compactionConditions{
		writableCount: 16,
		hasHardDisks:  true,
		getSlotGroup:  getModelGroup,
		isMoving:      func(clustermap.SlotRange) bool { return false },
	}
	for range 3 {
		m.updateIndex()
		plans, err := policy.planRewrites(conditions)
		require.NoError(t, err)
		for _, plan := range plans {
			require.False(t, plan.needsScan)
			output := m.addExtent(plan.slots)
			for _, source := range plan.sources {
				for _, body := range m.extents[source.ID].bodies {
					if !body.isDeleted {
						output.appendBody(body)
					}
				}
				m.extents[source.ID].LiveBytes = 0
			}
			m.rewrittenBytes += output.LiveBytes
			policy.recordRewrite(plan, nil)
		}
		time.Sleep(mergeDelay)
	}
	m.updateIndex()
}

func TestYearOfChurnLeavesLargeShardsAndLittleGarbage(t *testing.T) {
	for _, scale := range []int64{1, 5} { // about 100 and 500 GB a year
		synctest.Test(t, func(t *testing.T) {
			m := &modelSet{
				random: rand.New(rand.NewPCG(1, uint64(scale))), extents: map[record.ExtentID]*modelExtent{},
				open: map[int]*modelExtent{}, deletions: map[int][]*modelBody{},
			}
			policy, maxGarbage := newCompactionPolicy(m), 0.0
			for m.step < 365*stepsPerDay {
				m.runStep(scale)
				m.compact(t, policy)
				maxGarbage = max(maxGarbage, float64(m.totals.DeadBytes)/float64(m.totals.StoredBytes))
				time.Sleep(modelStep - 3*mergeDelay)
			}
			meanShardMiB := float64(m.totals.StoredBytes) / float64(m.totals.Count) / modelDataShards / (1 << 20)
			amplification := float64(m.rewrittenBytes) / float64(m.writtenBytes)
			t.Logf(
				"%d GB written, %d GB in %d extents, mean shard %.1f MiB, garbage at most %.1f%%, %.1f bytes rewritten for each",
				m.writtenBytes/1e9,
				m.totals.StoredBytes/1e9,
				m.totals.Count,
				meanShardMiB,
				100*maxGarbage,
				amplification,
			)
			require.GreaterOrEqual(t, meanShardMiB, 16.0)
			require.Less(t, maxGarbage, 0.15)
			require.Less(t, amplification, 5.0)
		})
	}
}
