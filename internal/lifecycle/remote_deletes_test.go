package lifecycle

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestRemoteObjectStaysWhileASourceNamesIt(t *testing.T) {
	for name, discardObject := range map[string]func(*testCluster, record.Sequence){
		"delete": func(c *testCluster, version record.Sequence) { c.deleteVersion("key", version) },
		"transition": func(c *testCluster, _ record.Sequence) {
			c.putTier("COLDER", newHost)
			c.putRules(newTransitionRule("", "COLDER"))
			time.Sleep(testDayLength)
			require.Equal(c.t, "COLDER", c.getLatest("key").Remote.Tier)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, clustermap.NewestFormatVersion)
				c.HandOff(catalogtest.GetAllSlots(), 1)
				c.startLifecycle()
				version := c.putTieredObject("key")
				c.HandOff(catalogtest.GetAllSlots(), 2)
				discardObject(c, version)
				time.Sleep(time.Minute)
				require.Len(t, c.stores[oldHost].ListKeys(), 1, "the loss of set 2 would make the record on set 1 the version")

				c.startWalkers()
				c.SetRun(1)
				time.Sleep(time.Minute)
				require.Empty(t, c.stores[oldHost].ListKeys())
			})
		})
	}
}

func TestDeletionHoldSuspendsRemoteDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, clustermap.NewestFormatVersion)
		c.startLifecycle()
		version := c.putTieredObject("key")
		c.UpdateSettings(func(change *settings.Change) {
			hold := settings.PlaceDeletionHold{Set: 7, Cause: settings.HoldAfterAbandonment, Slots: []clustermap.SlotRange{catalog.GetAllSlots()}}
			require.NoError(t, hold.Apply(change))
		})
		c.deleteVersion("key", version)
		time.Sleep(time.Minute)
		require.Len(t, c.stores[oldHost].ListKeys(), 1)

		c.UpdateSettings(func(change *settings.Change) {
			require.NoError(t, settings.ReleaseDeletionHold{Sets: []clustermap.SetID{7}}.Apply(change))
		})
		time.Sleep(time.Minute)
		require.Empty(t, c.stores[oldHost].ListKeys())
	})
}
