package catalogserver_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
)

// The leader plans both removals before it applies either. It then logs the request of the outdated one, which reads its span.
func TestOutdatedUnreadRemovalIsRepeatedByOneThatReads(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		version := f.putVersion("key", "")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.SetRun(1)
		fence, entries := f.listWalkEntries("key")
		receipts, err := f.client.Import(t.Context(), fence, entries)
		require.NoError(t, err)

		results := make(chan error)
		for range 2 {
			go func() { results <- f.client.Remove(t.Context(), fence, entries, receipts) }()
		}
		errs := []error{<-results, <-results}
		require.Contains(t, errs, error(nil))
		require.ErrorIs(t, errors.Join(errs...), catalog.ErrSpanChanged)
		summary, err := f.client.GetSummary(t.Context(), 1)
		require.NoError(t, err)
		require.Zero(t, summary.Stored)
		require.EqualValues(t, 1, summary.Walk.Moved.Versions)
		f.requireBody("key", version, "")
	})
}
