package lifecycle

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentTierDelaysOtherTransitionsOnlyUntilItsUploadsTimeOut(t *testing.T) {
	const versionCount = 2 * maxTotalWeight
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.putTier("SILENT", newHost)
		for index := range versionCount {
			c.putObject(fmt.Sprint("silent/", index))
			c.putObject(fmt.Sprint("working/", index))
		}
		c.holdRequests("", newHost)
		c.putRules(newTransitionRule("silent/", "SILENT"), newTransitionRule("working/", testTier))
		c.startLifecycle()
		time.Sleep(2*uploadBaseTimeout + 5*time.Second)
		require.Len(t, c.stores[oldHost].ListKeys(), versionCount)
	})
}
