package lifecycle

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

const multiBlockBodyBytes = 200_000

func (c *testCluster) putTieredBody(key string, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body) // never fails
	c.putBody(key, body)
	c.putRules(newTransitionRule("", testTier))
	time.Sleep(testDayLength)
	require.True(c.t, c.getLatest(key).IsTiered())
	return body
}

func (c *testCluster) flipRemoteBit(offset int) {
	stored := c.stores[oldHost].GetObjects()
	for key, data := range stored {
		stored[key] = bytes.Clone(data)
		stored[key][offset] ^= 1
	}
	c.stores[oldHost].SetObjects(stored)
}

// checkCorruptRange fails if a read of a range, whose remote object has a wrong bit there, returns that bit.
func checkCorruptRange(t *testing.T, format clustermap.FormatVersion, size int) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, format)
		c.startLifecycle()
		expected := c.putTieredBody("key", size)[500:1500]
		readRange := func() ([]byte, error) {
			body, err := c.gateway.OpenBody(t.Context(), c.getLatest("key"), 500, 1000)
			require.NoError(t, err)
			defer func() { require.NoError(t, body.Close()) }()
			return io.ReadAll(body)
		}
		actual, err := readRange()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		c.flipRemoteBit(1000)
		if actual, err = readRange(); !bytes.HasPrefix(expected, actual) {
			violation = fmt.Errorf("a range of a body of %d bytes has other bytes, and its read ends with %v", size, err)
		} else {
			require.ErrorIs(t, err, objects.ErrRemoteObjectUnreadable)
		}
	})
	return violation
}

func TestRangeOfACorruptRemoteObjectFails(t *testing.T) {
	require.NoError(t, checkCorruptRange(t, clustermap.FormatVersion5, 2000))
	require.NoError(t, checkCorruptRange(t, clustermap.FormatVersion6, 2000))
	require.NoError(t, checkCorruptRange(t, clustermap.FormatVersion6, multiBlockBodyBytes))
}

func TestKnownIssueRangeOfARemoteObjectWithoutBlockChecksumsIsNotVerified(t *testing.T) {
	knownissue.ExpectFailure(t, "bug-ranges-of-remote-objects-are-not-verified.md", checkCorruptRange(t, clustermap.FormatVersion5, multiBlockBodyBytes))
}

func TestRestoredCopyOutlivesItsExpiryUntilTheTierHasItsBody(t *testing.T) {
	for name, damage := range map[string]func(c *testCluster, isActive bool){
		"archived": func(c *testCluster, isActive bool) { c.stores[oldHost].ArchivesObjects.Store(isActive) },
		"down":     func(c *testCluster, isActive bool) { c.stores[oldHost].IsDown.Store(isActive) },
		"lost": func(c *testCluster, isActive bool) {
			if c.stores[oldHost].CorruptsWrites.Store(isActive); isActive {
				c.stores[oldHost].SetObjects(map[string][]byte{})
			}
		},
		"corrupt": func(c *testCluster, isActive bool) {
			if c.stores[oldHost].CorruptsWrites.Store(isActive); isActive {
				c.flipRemoteBit(1000)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachFormat(t, func(t *testing.T, c *testCluster) {
				c.startLifecycle()
				body := c.putTieredBody("key", multiBlockBodyBytes)
				c.requestRestore("key", 1)
				time.Sleep(testDayLength / 4)
				damage(c, true)
				c.startScrub()
				time.Sleep(2 * testDayLength)
				require.NoError(t, c.readBody("key", body))
				lostCount, _ := c.getScrubResult()
				require.Zero(t, lostCount, "the version can be read")

				damage(c, false)
				c.UpdateSettings(settingstest.ApplyCommand(settings.StartLifecycleScan{}))
				time.Sleep(testDayLength / 2)
				require.False(t, c.getLatest("key").IsRestored())
				require.NoError(t, c.readBody("key", body))
				require.Len(t, c.stores[oldHost].ListKeys(), 1)
				require.Empty(t, c.faults.ListReports())
			})
		})
	}
}

func TestRepairOfARemoteObjectLeaksNothingIfItsVersionIsDeleted(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		version := c.putTieredObject("key")
		c.requestRestore("key", 10)
		time.Sleep(testDayLength / 4)
		c.stores[oldHost].SetObjects(map[string][]byte{})
		c.startScrub()
		time.Sleep(testDayLength / 4)
		require.Len(t, c.stores[oldHost].ListKeys(), 1, "the scrub uploads the restored copy")

		c.stores[oldHost].SetObjects(map[string][]byte{})
		release := c.holdRequests(http.MethodPut, oldHost)
		c.startScrub()
		time.Sleep(testDayLength / 4)
		c.deleteVersion("key", version)
		time.Sleep(testDayLength / 4)
		release()
		time.Sleep(testDayLength / 4)
		require.Empty(t, c.stores[oldHost].ListKeys())
	})
}

func TestCorruptionThatAReadFindsIsListedUntilAScrubHasVerifiedTheObject(t *testing.T) {
	for _, size := range []int{2000, 300_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, clustermap.NewestFormatVersion)
				c.startLifecycle()
				c.gateway.HandleRemoteCorruption(New(Config{View: c.view, Objects: c.gateway, Reports: c.Gateway.Client.ReportClient}).ListCorruptVersion)
				body := c.putTieredBody("key", size)
				requireLostAfterScrub := func(expectedCount int) {
					c.startScrub()
					time.Sleep(time.Minute)
					lostCount, hasEnded := c.getScrubResult()
					require.True(t, hasEnded)
					require.Equal(t, expectedCount, lostCount)
				}
				c.flipRemoteBit(1000)
				requireLostAfterScrub(0)
				require.Error(t, c.readBody("key", body))
				lostCount, _ := c.getScrubResult()
				require.Equal(t, 1, lostCount)
				requireLostAfterScrub(1)

				c.HandOff(catalog.GetAllSlots(), 2) // The entry follows its key, and the record stays on set 1.
				time.Sleep(time.Minute)
				requireLostAfterScrub(1)
				c.flipRemoteBit(1000)
				requireLostAfterScrub(0)
				require.NoError(t, c.readBody("key", body))
			})
		})
	}
}
