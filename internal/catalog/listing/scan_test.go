package listing

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// walkedView is a sealed partition whose first records the walk has removed.
type walkedView struct {
	db            *pebble.DB
	firstKey      []byte
	stepCount     int // of the database's internal iterators
	iteratorCount int
	err           error
}

func (v *walkedView) OpenIterator(lower, upper []byte) (iterator *pebble.Iterator) {
	iterator, v.err = v.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	return iterator
}

func (v *walkedView) CloseIterator(iterator *pebble.Iterator) {
	v.stepCount += int(iterator.Stats().InternalStats.PointCount)
	v.iteratorCount++
	v.err = iterator.Close()
}

func (v *walkedView) ParseStored(_ record.Key, data []byte) (value record.Value) {
	value, v.err = record.ParseValue(data)
	return value
}

func (v *walkedView) GetFirstKey(record.Partition) []byte { return v.firstKey }

func (*walkedView) FindReceiptBounds(func(_, _ []byte) bool) catalog.ReceiptBounds { return nil }

func (v *walkedView) Err() error { return v.err }

func TestPageOverWalkedKeysReadsNoDeletedRecord(t *testing.T) {
	const removedCount = 1000 // fits into one memtable
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	version := record.Record{Identity: record.Identity{Kind: record.KindVersion}}
	for index := range removedCount + 1 {
		version.Key = fmt.Sprintf("%05d", index)
		require.NoError(t, db.Set(version.AppendKey(nil), version.Encode().Bytes(), pebble.NoSync))
	}
	require.NoError(t, db.DeleteRange([]byte{0}, version.AppendKey(nil), pebble.NoSync))
	countSteps := func(firstKey []byte) int {
		view, slots := &walkedView{db: db, firstKey: firstKey}, catalog.SlotTable{{Slots: catalog.GetAllSlots()}}
		slots = slots.UpdateStates(record.Partition(0).Slots(),
			func(state *catalog.SlotState) { state.Status = catalog.SlotSealed })
		query := Query{setRequest: setRequest{roles: roleSource}, mode: catalog.ListVersions, entryCount: 1000}
		reply, _ := ScanPages(view, slots, 1, query)
		pages, err := query.decodeReply(reply)
		require.NoError(t, err)
		require.Len(t, pages[0].rows, 1)
		return view.stepCount
	}
	require.Greater(t, countSteps(nil), removedCount)
	require.Equal(t, 1, countSteps(version.AppendKey(nil)))
}
