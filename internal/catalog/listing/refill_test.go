package listing

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	oldSetCount, newSetCount = 100, 25
	largeClusterKeyCount     = 40_000
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// largeCluster has a database for each set, and histories whose lengths have the Pareto distribution of poolbench.
type largeCluster struct {
	testSets
	databases                            map[clustermap.SetID]*pebble.DB
	slots                                map[clustermap.SetID]catalog.SlotTable
	queryCount, iteratorCount, stepCount atomic.Int64
}

// newLargeCluster gives the new sets a fifth of each old set's slots if isMoving is set. Half of their keys have moved.
func newLargeCluster(t *testing.T, isMoving bool) *largeCluster {
	c := &largeCluster{databases: map[clustermap.SetID]*pebble.DB{}, slots: map[clustermap.SetID]catalog.SlotTable{}}
	for set := range clustermap.SetID(oldSetCount + newSetCount) {
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, db.Close()) })
		c.databases[set+1], c.slots[set+1] = db, catalog.SlotTable{{Slots: catalog.GetAllSlots()}}
	}
	for index := range oldSetCount {
		old, end := clustermap.SetID(index+1), (index+1)*clustermap.SlotCount/oldSetCount
		kept := clustermap.SlotRange{First: clustermap.Slot(index * clustermap.SlotCount / oldSetCount), Last: clustermap.Slot(end - 1)}
		if !isMoving {
			c.assignSlots(kept, old, nil)
			continue
		}
		moved := clustermap.SlotRange{First: kept.Last - clustermap.Slot(kept.Len()/5) + 1, Last: kept.Last}
		kept.Last = moved.First - 1
		c.assignSlots(kept, old, nil)
		c.assignSlots(moved, clustermap.SetID(oldSetCount+1+index%newSetCount), []clustermap.Source{{Set: old, SealEpoch: 2}})
		c.slots[old] = c.slots[old].UpdateStates(moved, func(s *catalog.SlotState) { s.Status, s.Epoch = catalog.SlotSealed, 2 })
	}
	c.storeVersions(t)
	return c
}

func (c *largeCluster) assignSlots(slots clustermap.SlotRange, owner clustermap.SetID, sources []clustermap.Source) {
	c.clusterMap.Assignments = append(c.clusterMap.Assignments, clustermap.Assignment{Slots: slots, Owner: owner})
	c.slots[owner] = c.slots[owner].UpdateStates(slots, func(s *catalog.SlotState) {
		s.Status, s.Epoch, s.Sources = catalog.SlotOwned, 2, sources
	})
}

func (c *largeCluster) storeVersions(t *testing.T) {
	random, version := rand.New(rand.NewPCG(1, 1)), record.Record{Identity: record.Identity{Kind: record.KindVersion}}
	for index := range largeClusterKeyCount {
		version.Key = fmt.Sprintf("%06d", index)
		version.Slot = c.clusterMap.HashSlot(0, version.Key)
		set := c.clusterMap.GetAssignment(version.Slot).Owner
		if sources := c.slots[set].GetState(version.Slot).Sources; len(sources) > 0 && index < largeClusterKeyCount/2 {
			set = sources[0].Set
		}
		for position := range uint64(min(math.Pow(1-random.Float64(), -1/1.39), 1000)) {
			version.Sequence = record.Sequence{Epoch: 1, Position: position + 1}
			require.NoError(t, c.databases[set].Set(version.AppendKey(nil), version.Encode().Bytes(), pebble.NoSync))
		}
	}
}

func (c *largeCluster) querySet(_ context.Context, set clustermap.SetID, op catalog.Opcode, payload []byte) ([]byte, error) {
	if op == catalog.OpListWithMajority {
		return nil, catalog.ErrReplicaBehind
	}
	query, err := DecodeQuery(payload)
	view := &walkedView{db: c.databases[set]}
	reply, _ := ScanPages(view, c.slots[set], 1, query)
	c.queryCount.Add(1)
	c.iteratorCount.Add(int64(view.iteratorCount))
	c.stepCount.Add(int64(view.stepCount))
	return reply, err
}

func TestRefillAsksOnlyTheSetsWithLongHistories(t *testing.T) {
	const pageCount, pageSize = 200, 1000
	for isMoving, ownerCount := range map[bool]int{false: oldSetCount, true: oldSetCount + newSetCount} {
		c := newLargeCluster(t, isMoving)
		lister := NewLister(Config{View: c, QuerySet: c.querySet})
		countRefills := func() int { return int(testutil.ToFloat64(lister.rounds.WithLabelValues(causeRefill))) }
		for index := range pageCount {
			previousCount := countRefills()
			page, err := lister.List(t.Context(), &catalog.ListRequest{Mode: catalog.ListVersions, MaxEntries: pageSize,
				AfterKey: fmt.Sprintf("%06d", index*(largeClusterKeyCount-pageSize)/pageCount)})
			require.NoError(t, err)
			require.Len(t, page.Entries, pageSize)
			require.LessOrEqual(t, countRefills()-previousCount, 1)
		}
		require.Positive(t, countRefills())
		require.Less(t, int(c.queryCount.Load())-pageCount*ownerCount, 2*countRefills(), "isMoving is %v", isMoving)
		t.Logf("isMoving %v: %d refills of %d sets; %.1f iterators and %.1f records for each query", isMoving, countRefills(),
			int(c.queryCount.Load())-pageCount*ownerCount, float64(c.iteratorCount.Load())/float64(c.queryCount.Load()),
			float64(c.stepCount.Load())/float64(c.queryCount.Load()))
	}
}

// newDecommissionedSet has one set that drains into another. The first half of the keys has moved. Of every 20 keys,
// four have a marker as their only version, and one has been deleted since the handoff.
func newDecommissionedSet(t *testing.T, keyCount int) *largeCluster {
	const source, owner = 1, 2
	c := &largeCluster{databases: map[clustermap.SetID]*pebble.DB{}, slots: map[clustermap.SetID]catalog.SlotTable{
		source: {{Slots: catalog.GetAllSlots(), Status: catalog.SlotSealed, Epoch: 2}}, owner: {{Slots: catalog.GetAllSlots()}},
	}}
	c.assignSlots(catalog.GetAllSlots(), owner, []clustermap.Source{{Set: source, SealEpoch: 2}})
	for set := range c.slots {
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, db.Close()) })
		c.databases[set] = db
	}
	for index := range keyCount {
		version := record.Record{Identity: record.Identity{Kind: record.KindVersion, Key: fmt.Sprintf("%06d", index)}}
		version.Slot, version.Sequence, version.Marker = c.clusterMap.HashSlot(0, version.Key), record.Sequence{Epoch: 1, Position: 1}, index%5 == 0
		db := c.databases[source]
		if index < keyCount/2 {
			db = c.databases[owner]
		}
		require.NoError(t, db.Set(version.AppendKey(nil), version.Encode().Bytes(), pebble.NoSync))
		if index%20 == 1 {
			require.NoError(t, c.databases[owner].Set(version.AppendKey(nil), record.NewTombstone(version.Slot).Bytes(), pebble.NoSync))
		}
	}
	return c
}

func TestMarkersAndTombstonesOfAMoveCauseNoRefill(t *testing.T) {
	const keyCount, pageSize = 20_000, 1000
	c := newDecommissionedSet(t, keyCount)
	for _, mode := range []catalog.ListMode{catalog.ListLatest, catalog.ListVersions} {
		lister := NewLister(Config{View: c, QuerySet: c.querySet})
		for start := 0; start < keyCount-2*pageSize; start += pageSize {
			page, err := lister.List(t.Context(), &catalog.ListRequest{Mode: mode, MaxEntries: pageSize, AfterKey: fmt.Sprintf("%06d", start)})
			require.NoError(t, err)
			require.Len(t, page.Entries, pageSize)
		}
		assert.Zero(t, testutil.ToFloat64(lister.rounds.WithLabelValues(causeRefill)), "mode %d", mode)
	}
}

func TestFirstRoundAsksNoSetOfARetiredPool(t *testing.T) {
	lister := NewLister(Config{})
	lister.listedSources.Store(&rememberedSources{epoch: 2, sets: []clustermap.SetID{1, 2}})
	clusterMap := &clustermap.Map{
		Epoch: 3,
		Pools: []clustermap.Pool{{ID: 1, State: clustermap.PoolRetired}, {ID: 2, State: clustermap.PoolActive}},
		Sets:  []clustermap.Set{{ID: 1, Pool: 1}, {ID: 2, Pool: 2}},
	}
	require.Equal(t, roundPlan{2: {roles: roleSource}}, lister.planFirstRound(clusterMap))
}
