package listing

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// The key's only live version lies below many deleted ones, and is replaced by a new one before each of the owner's queries in turn.
func TestKeyThatIsReplacedBetweenTwoRoundsIsListed(t *testing.T) {
	const source, owner, keptKey, purgedKeyCount, deletedCount = 1, 2, "prefix/kept", 300, 3 * maxSetPageRows
	c := newDecommissionedSet(t, 0)
	storeRecord := func(set clustermap.SetID, key string, sequence record.Sequence, isTombstone bool) record.Key {
		stored := record.Record{
			Identity: record.Identity{Kind: record.KindVersion, Key: key, Slot: c.clusterMap.HashSlot(0, key), Sequence: sequence}, Tombstone: isTombstone,
		}
		assert.NoError(t, c.databases[set].Set(stored.AppendKey(nil), stored.Encode().Bytes(), pebble.NoSync))
		return stored.AppendKey(nil)
	}
	storeDeleted := func(key string, count uint64) {
		for position := range count {
			storeRecord(source, key, record.Sequence{Epoch: 1, Position: position + 2}, false)
			storeRecord(owner, key, record.Sequence{Epoch: 1, Position: position + 2}, true)
		}
	}
	for index := range purgedKeyCount {
		storeDeleted(fmt.Sprint("prefix/", index), 2)
	}
	storeDeleted(keptKey, deletedCount)
	oldSequence, newSequence := record.Sequence{Epoch: 1, Position: 1}, record.Sequence{Epoch: 2, Position: 1}
	storeRecord(source, keptKey, oldSequence, false)

	for _, delimiter := range []string{"", "/"} {
		for replacedIndex, isReplaced := 0, true; isReplaced; replacedIndex++ {
			var mutex sync.Mutex
			var written []record.Key
			queryCount := 0
			lister := NewLister(Config{
				View: c,
				QuerySet: func(ctx context.Context, set clustermap.SetID, op catalog.Opcode, payload []byte) ([]byte, error) {
					mutex.Lock()
					defer mutex.Unlock()
					if set == owner && op != catalog.OpListWithMajority {
						if queryCount++; queryCount == replacedIndex+1 {
							written = []record.Key{storeRecord(owner, keptKey, newSequence, false), storeRecord(owner, keptKey, oldSequence, true)}
						}
					}
					return c.querySet(ctx, set, op, payload)
				},
				GetVersion: func(_ context.Context, request *catalog.GetRequest) (*catalog.Version, error) {
					if request.Key != keptKey {
						return nil, catalog.ErrNoSuchKey
					}
					return &catalog.Version{Record: record.Record{Identity: record.Identity{Key: keptKey, Sequence: oldSequence}}}, nil
				},
			})
			page, err := lister.List(t.Context(), &catalog.ListRequest{Mode: catalog.ListLatest, Delimiter: delimiter, MaxEntries: 1000})
			require.NoError(t, err)
			require.Equal(t, 1, len(page.Entries)+len(page.CommonPrefixes), "delimiter %q, replaced before query %d", delimiter, replacedIndex)
			mutex.Lock()
			for _, key := range written {
				require.NoError(t, c.databases[owner].Delete(key, pebble.NoSync))
			}
			isReplaced = len(written) > 0
			mutex.Unlock()
		}
	}
}
