package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
)

func TestScrubOfASourceRemovesTheOwnersEntryOfAReadableVersion(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		scrubObjects := func(objects map[string][]byte) int {
			c.stores[oldHost].SetObjects(objects)
			c.startScrub()
			time.Sleep(time.Minute)
			lostCount, _ := c.getScrubResult()
			return lostCount
		}
		c.startLifecycle()
		c.putTieredObject("key")
		c.HandOff(catalogtest.GetAllSlots(), 2)
		objects := c.stores[oldHost].GetObjects()
		require.Equal(t, 1, scrubObjects(map[string][]byte{}))
		require.Zero(t, scrubObjects(objects))
	})
}
