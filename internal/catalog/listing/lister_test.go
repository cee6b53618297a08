package listing

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

const testSetCount = 4

// testSets are sets with equal shares of the slots, in one database.
type testSets struct {
	settings.View
	clusterMap      clustermap.Map
	db              *pebble.DB
	scanNanoseconds atomic.Int64
}

func (s *testSets) GetMap() *clustermap.Map { return &s.clusterMap }

func (*testSets) GetSettings() *settings.Settings { return &settings.Settings{} }

func (*testSets) Changed() <-chan struct{} { return nil }

// newTestSets spreads the versions of each prefix over a memtable and tableCount overlapping tables.
func newTestSets(t testing.TB, prefixCount, versionsPerPrefix, tableCount int) *testSets {
	options := &pebble.Options{FS: vfs.NewMem(), MemTableSize: 256 << 20, CacheSize: 1 << 30, DisableWAL: true,
		DisableAutomaticCompactions: true}
	db, err := pebble.Open("", options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	sets, random := &testSets{db: db}, rand.New(rand.NewPCG(1, 1))
	for index := range testSetCount {
		const share = clustermap.SlotCount / testSetCount
		sets.clusterMap.Assignments = append(sets.clusterMap.Assignments, clustermap.Assignment{Owner: clustermap.SetID(index + 1),
			Slots: clustermap.SlotRange{First: clustermap.Slot(index * share), Last: clustermap.Slot((index+1)*share - 1)}})
	}
	version, versionCount := record.Record{Identity: record.Identity{Kind: record.KindVersion}}, prefixCount*versionsPerPrefix
	for index := range versionCount {
		version.Key = fmt.Sprintf("%03d/%06x", index%prefixCount, random.IntN(versionsPerPrefix/3))
		version.Slot, version.Sequence = sets.clusterMap.HashSlot(0, version.Key), record.Sequence{Epoch: 1, Position: uint64(index)}
		version.BodyCRC = random.Uint64()
		require.NoError(t, db.Set(version.AppendKey(nil), version.Encode().Bytes(), pebble.NoSync))
		if (index+1)%(versionCount/(tableCount+1)+1) == 0 {
			require.NoError(t, db.Flush())
		}
	}
	return sets
}

func (s *testSets) querySet(_ context.Context, set clustermap.SetID, _ catalog.Opcode, payload []byte) ([]byte, error) {
	defer func(startTime time.Time) { s.scanNanoseconds.Add(int64(time.Since(startTime))) }(time.Now())
	query, err := DecodeQuery(payload)
	slots := catalog.SlotTable{{Slots: catalog.GetAllSlots()}}.UpdateStates(s.clusterMap.Assignments[set-1].Slots,
		func(state *catalog.SlotState) { state.Status = catalog.SlotOwned })
	reply, _ := ScanPages(&walkedView{db: s.db}, slots, 1, query)
	return reply, err
}

func BenchmarkListVersions(b *testing.B) {
	const prefixCount = 512
	for _, entryCount := range []int{100, 1000} {
		for _, tableCount := range []int{1, 6} {
			b.Run(fmt.Sprintf("entries=%d/tables=%d", entryCount, tableCount), func(b *testing.B) {
				sets := newTestSets(b, prefixCount, entryCount, tableCount)
				lister := NewLister(Config{View: sets, QuerySet: sets.querySet})
				b.ReportAllocs()
				for index := 0; b.Loop(); index++ {
					page, err := lister.List(b.Context(), &catalog.ListRequest{
						Mode: catalog.ListVersions, Prefix: fmt.Sprintf("%03d/", index*37%prefixCount), MaxEntries: 1000})
					require.NoError(b, err)
					require.Len(b, page.Entries, entryCount)
				}
				b.ReportMetric(float64(sets.scanNanoseconds.Load())/testSetCount/float64(b.N), "ns/scan")
			})
		}
	}
}
