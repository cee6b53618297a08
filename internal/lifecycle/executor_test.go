package lifecycle

import (
	"fmt"
	"net/http"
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

func TestTierWhoseUploadsHangIsSkippedAsSoonAtALowConcurrency(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.putTier("HUNG", newHost)
		for index := range 2 * maxTotalWeight {
			c.putObject(fmt.Sprint("hung/", index))
		}
		c.putObject("working/key")
		c.holdRequests(http.MethodPut, newHost)
		c.putRules(newTransitionRule("hung/", "HUNG"))
		c.startLifecycle()
		time.Sleep(10 * time.Minute) // The concurrency falls to 1.
		c.putRules(newTransitionRule("hung/", "HUNG"), newTransitionRule("working/", testTier))
		time.Sleep(8 * uploadBaseTimeout)
		require.Len(t, c.stores[oldHost].ListKeys(), 1)
	})
}
