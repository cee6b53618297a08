package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
)

// An override of the source can bring back a record whose body has moved, and is gone from the source's drives.
func TestUnreadableSourceIsRemovedIfItsTargetAlreadyHasTheBody(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		version := f.putLargeVersion("key", 100_000, 0)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		fence, entries := f.readEntries(1, version)
		body, err := f.Gateway.Extents.ReadBody(t.Context(), 1, entries[0].Value.Location())
		require.NoError(t, err)
		writer := f.Gateway.Extents.NewWriter(t.Context(), 2, fence.Slots, int64(len(body)))
		_, err = writer.Write(body)
		require.NoError(t, err)
		location, err := writer.Finish()
		require.NoError(t, err)
		entries[0].Value = entries[0].Value.WithLocation(location)
		_, err = f.client.Import(t.Context(), fence, entries)
		require.NoError(t, err)
		writer.Close()

		f.corruptReads(1)
		require.Zero(t, f.finishWalk(1).FailedVersions)
		f.requireStoredIn(2, version)
	})
}
