package lifecycle

import (
	"fmt"
	"maps"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// runWithWarmVersions runs test after versions under bad/, and then one under good/, have transitioned to the tier WARM at newHost.
func runWithWarmVersions(t *testing.T, test func(t *testing.T, c *testCluster, goodObjects map[string][]byte)) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, clustermap.NewestFormatVersion)
		c.putTier("WARM", newHost)
		c.startLifecycle()
		c.putObject("good/key")
		c.putRules(newTransitionRule("", "WARM"))
		time.Sleep(10 * time.Second)
		goodObjects := c.stores[newHost].GetObjects()
		for index := range 3 * maxTotalWeight {
			c.putObject(fmt.Sprint("bad/", index))
		}
		time.Sleep(10 * time.Second)
		require.Len(t, c.stores[newHost].ListKeys(), 3*maxTotalWeight+1)
		test(t, c, goodObjects)
	})
}

func TestFailingPreviousTierDelaysNoOtherTransition(t *testing.T) {
	for name, fail := range map[string]func(*testCluster){
		"down":   func(c *testCluster) { c.stores[newHost].IsDown.Store(true) },
		"denied": func(c *testCluster) { c.stores[newHost].DeniesAccess.Store(true) },
		"silent": func(c *testCluster) { c.holdRequests("", newHost) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithWarmVersions(t, func(t *testing.T, c *testCluster, _ map[string][]byte) {
				fail(c)
				c.putRules(newTransitionRule("", testTier))
				time.Sleep(time.Minute)
				c.putObject("local")
				time.Sleep(2 * testDayLength / scansPerDay)
				require.Equal(t, testTier, c.getLatest("local").Remote.Tier)
			})
		})
	}
}

func TestLostObjectsDelayNoOtherTransitionFromTheirTier(t *testing.T) {
	runWithWarmVersions(t, func(t *testing.T, c *testCluster, goodObjects map[string][]byte) {
		c.stores[newHost].SetObjects(maps.Clone(goodObjects))
		c.beforeRequest.Store(new(func(request *http.Request) {
			if request.URL.Host == oldHost && request.Method == http.MethodDelete {
				t.Error("a lost object has cost an abandoned upload")
			}
		}))
		c.putRules(newTransitionRule("", testTier))
		time.Sleep(time.Second)
		require.Equal(t, testTier, c.getLatest("good/key").Remote.Tier)
	})
}

func TestDelayedTransitionDoesNotPostponeAnExpiration(t *testing.T) {
	for name, fail := range map[string]func(*testCluster){
		"down":   func(c *testCluster) { c.stores[oldHost].IsDown.Store(true) },
		"silent": func(c *testCluster) { c.holdRequests("", oldHost) },
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachFormat(t, func(t *testing.T, c *testCluster) {
				const keyCount = 2 * maxTotalWeight
				for index := range keyCount {
					c.putObject(fmt.Sprint(index))
				}
				fail(c)
				rule := newTransitionRule("", testTier)
				rule.Expiration = &clustermap.LifecycleAction{Days: 1}
				c.putRules(rule)
				c.startLifecycle()
				time.Sleep(testDayLength + testDayLength/4)
				for index := range keyCount {
					require.True(t, c.getLatest(fmt.Sprint(index)).Marker, index)
				}
			})
		})
	}
}

func TestFailuresOfTransitionsEndWithTheirRule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, clustermap.NewestFormatVersion)
		c.putObject("key")
		c.stores[oldHost].ArchivesObjects.Store(true)
		c.putRules(newTransitionRule("", testTier))
		c.startLifecycle()
		time.Sleep(time.Second)
		require.Len(t, c.faults.ListReports(), 1)
		c.putRules(newTransitionRule("other/", testTier))
		time.Sleep(testDayLength / scansPerDay / 4)
		require.Empty(t, c.faults.ListReports())
	})
}
