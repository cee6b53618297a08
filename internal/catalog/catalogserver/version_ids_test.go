package catalogserver_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// requireDistinctVersionIDs gives each of sets 2 to 4 a quarter of the slots, all in one epoch, and writes to each.
func (f *fixture) requireDistinctVersionIDs() {
	const quarter = clustermap.SlotCount / 4
	next := *f.View.GetMap()
	next.Epoch, next.Assignments = 2, []clustermap.Assignment{{Slots: clustermap.SlotRange{Last: quarter - 1}, Owner: 1, Epoch: 1}}
	for index := clustermap.Slot(1); index < 4; index++ {
		slots, owner := clustermap.SlotRange{First: index * quarter, Last: index*quarter + (quarter - 1)}, clustermap.SetID(index+1)
		handoffs, err := f.client.Seal(f.t.Context(), 1, next.Epoch, []clustermap.SlotRange{slots})
		require.NoError(f.t, err)
		require.NoError(f.t, f.client.Acquire(f.t.Context(), owner, next.Epoch, handoffs))
		next.Assignments = append(next.Assignments, clustermap.Assignment{Slots: slots, Owner: owner, Epoch: next.Epoch})
	}
	f.View.Publish(&next, f.View.GetSettings())
	keysBySequence := map[record.Sequence]string{}
	for index := range 100 {
		key := fmt.Sprint("key-", index)
		sequence := f.putVersion(key, "body").Sequence
		require.NotContains(f.t, keysBySequence, sequence, "%s has the ID of %s", key, keysBySequence[sequence])
		keysBySequence[sequence] = key
	}
}

func TestSetsAssignDistinctVersionIDs(t *testing.T) {
	runWithFixture(t, 4, func(_ *testing.T, f *fixture) { f.requireDistinctVersionIDs() })
}

func TestUpgradeKeepsVersionIDsAndMakesNewOnesDistinct(t *testing.T) {
	runAtFormat(t, 4, clustermap.FormatVersion5, func(t *testing.T, f *fixture) {
		older := f.putVersion("key", "older")
		f.UpgradeFormat()
		time.Sleep(time.Minute)
		f.requireDistinctVersionIDs()
		require.Positive(t, f.putVersion("key", "newer").Sequence.Compare(older.Sequence))
		f.requireBody("key", older, "older")
	})
}

func TestImportedVersionDoesNotAnswerToItsSequence(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		bucket := f.setImport(clustermap.ImportActive, 1)
		sequence := f.appendExternal(newExternalAppend(1, "external", record.Sequence{}))
		f.setImport(clustermap.ImportFinished, 1)
		selector, isValid := catalog.ParseBucketSelector(bucket, sequence.FormatID())
		require.True(t, isValid)
		selector.IsNotNull = true
		_, err := f.getVersion("key", selector)
		require.ErrorIs(t, err, catalog.ErrNoSuchVersion)
		f.deleteVersion("key", selector)
		f.requireBody("key", catalog.Selector{ExternalID: "external"}, "external")
	})
}
