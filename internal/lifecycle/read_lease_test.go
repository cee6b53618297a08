package lifecycle

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/tier"
)

// truncatingTransport ends its first response after limitBytes, as a tier does that closes an idle connection.
type truncatingTransport struct {
	http.RoundTripper
	limitBytes   int64
	hasTruncated atomic.Bool
}

func (t *truncatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil && response.ContentLength > t.limitBytes && !t.hasTruncated.Swap(true) {
		response.Body = io.NopCloser(io.LimitReader(response.Body, t.limitBytes))
	}
	return response, err
}

func TestRemoteDeleteWaitsForAReadOfTheDeletedVersion(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		expected := bytes.Repeat([]byte("master"), 1<<18)
		sequence := c.putBody("key", expected)
		c.putRules(newTransitionRule("", testTier))
		time.Sleep(testDayLength)
		require.True(t, c.getLatest("key").IsTiered())

		c.tiers = tier.NewRegistry(tier.Config{View: c.view, Transport: &truncatingTransport{RoundTripper: c, limitBytes: 1000}})
		defer c.tiers.Close()
		body, err := c.newObjectService(c.Gateway).OpenBody(t.Context(), c.getLatest("key"), 0, int64(len(expected)))
		require.NoError(t, err)
		actual := make([]byte, len(expected))
		_, err = io.ReadFull(body, actual[:1])
		require.NoError(t, err)
		c.deleteVersion("key", sequence)
		time.Sleep(2 * catalog.ReadLeaseDuration)
		_, err = io.ReadFull(body, actual[1:])
		require.NoError(t, body.Close())
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))

		time.Sleep(catalog.ReadLeaseInterval)
		require.Empty(t, c.stores[oldHost].ListKeys())
	})
}

// A voter that has restarted learns of a read only from the next renewal of its lease.
func TestNewLeaderWaitsForLeasesBeforeItDeletesRemoteObjects(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		stopLifecycle := c.startLifecycle()
		sequence := c.putTieredObject("key")
		stopLifecycle()
		c.deleteVersion("key", sequence)
		c.startLifecycle()
		time.Sleep(catalog.ReadLeaseInterval + catalog.PinInterval)
		require.Len(t, c.stores[oldHost].ListKeys(), 1)
		time.Sleep(catalog.ReadLeaseInterval)
		require.Empty(t, c.stores[oldHost].ListKeys())
	})
}

// A reader sends its lease to a key's new owner only after it has seen the new map.
func TestNewOwnerWaitsForLeasesBeforeItDeletesRemoteObjects(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		sequence := c.putTieredObject("key")
		time.Sleep(catalog.ReadLeaseDuration + 500*time.Millisecond) // starts the epoch between two polls of the tasks
		c.HandOff(catalog.GetAllSlots(), 2)
		c.HandOff(catalog.GetAllSlots(), 1)
		earliestDeleteTime := time.Now().Add(catalogserver.DropGracePeriod)
		c.SetRun(0) // applies the epoch, as the control leader does after a handoff
		c.deleteVersion("key", sequence)
		time.Sleep(time.Until(earliestDeleteTime) - time.Millisecond)
		require.Len(t, c.stores[oldHost].ListKeys(), 1)
		time.Sleep(catalog.ReadLeaseInterval)
		require.Empty(t, c.stores[oldHost].ListKeys())
	})
}

// A reader that is paused cannot send its lease to the key's new owner.
func TestNewOwnerInheritsTheLeasesOnRemoteObjects(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		sequence := c.putTieredObject("key")
		time.Sleep(catalog.ReadLeaseDuration)
		c.Gateway.Client.SendReadLease(1, catalog.ReadLease{ID: 1, RemoteObject: c.getLatest("key").Remote.Object})(t.Context())
		c.HandOff(catalog.GetAllSlots(), 2)
		time.Sleep(catalog.PinInterval)
		require.Len(t, c.WaitForLeader(2).Set.ListLeasedRemoteObjects(), 1)
		c.deleteVersion("key", sequence)
		time.Sleep(time.Minute)
		require.Len(t, c.stores[oldHost].ListKeys(), 1)
	})
}
