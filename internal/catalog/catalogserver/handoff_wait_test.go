package catalogserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// beginHandoff publishes a map that gives all slots to set 2, and seals them at set 1.
func (f *fixture) beginHandoff() []catalog.Handoff {
	next := *f.View.GetMap()
	next.Epoch, next.Assignments = 2, []clustermap.Assignment{{Slots: catalog.GetAllSlots(), Owner: 2, Epoch: 2}}
	f.View.Publish(&next, f.View.GetSettings())
	handoffs, err := f.client.Seal(f.t.Context(), 1, 2, []clustermap.SlotRange{catalog.GetAllSlots()})
	require.NoError(f.t, err)
	return handoffs
}

func TestRequestsWaitAtTheNewOwnerDuringAHandoff(t *testing.T) {
	for _, duration := range []time.Duration{200 * time.Millisecond, 3 * time.Second} {
		runWithFixture(t, 2, func(t *testing.T, f *fixture) {
			f.putVersion("key", "")
			f.openConnections()
			handoffs := f.beginHandoff()
			cost := f.measureCost(func() {
				var requests errgroup.Group
				requests.Go(func() error {
					_, err := f.getVersion("key", catalog.Selector{})
					return err
				})
				requests.Go(func() error {
					_, err := f.client.PutVersion(t.Context(), newPutRequest("other", ""))
					return err
				})
				requests.Go(func() error {
					keys, err := f.listKeys(f.client, catalog.ListRequest{Prefix: "key", MaxEntries: 9})
					return checkKeys(keys, err, "key")
				})
				time.Sleep(duration)
				require.NoError(t, f.client.Acquire(t.Context(), 2, 2, handoffs))
				require.NoError(t, requests.Wait())
			})
			if duration < time.Second {
				require.Len(t, cost.addresses[catalog.OpGetVersion], 1)
				require.Len(t, cost.addresses[catalog.OpPutVersion], 1)
				require.Len(t, cost.addresses[catalog.OpList], 2, "the first reply names the source")
				require.LessOrEqual(t, cost.roundTrips, int(duration/roundTrip)+6)
			}
		})
	}
}

func TestSetTakesNoWriteOfASlotThatItsMapHasGivenAwayWithoutASeal(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		view := &catalogtest.View{}
		view.Publish(f.View.GetMap(), f.View.GetSettings())
		stale := catalogclient.NewClient(catalogclient.ClientConfig{Transport: f.Gateway.Transport, View: view})
		f.putVersion("key", "first")
		next := *f.View.GetMap()
		next.Epoch++
		next.Assignments = []clustermap.Assignment{{Slots: catalogtest.GetAllSlots(), Owner: 2, Epoch: next.Epoch}}
		f.View.Publish(&next, f.View.GetSettings())
		_, err := stale.PutVersion(t.Context(), newPutRequest("key", "second"))
		require.ErrorIs(t, err, catalog.ErrUnavailable)
		version, err := stale.GetVersion(t.Context(), &catalog.GetRequest{Target: newTarget("key"), WithBody: true})
		require.NoError(t, err)
		require.Equal(t, "first", string(version.Body))
	})
}
