package lifecycle

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

func TestStaleNodeAppliesNoDeletedRule(t *testing.T) {
	for name, rule := range listRuleOfEachKind() {
		t.Run(name, func(t *testing.T) {
			runAtEachFormat(t, func(t *testing.T, c *testCluster) {
				c.putRules(rule)
				c.freezeSettings()
				c.putRules(newTransitionRule("other", testTier))
				c.putObject("key")
				c.putObject("key")
				upload, err := c.gateway.CreateUpload(t.Context(), c.getTarget("key"), catalog.Attributes{}, record.Checksum{})
				require.NoError(t, err)
				history := c.listHistory("key")
				isUnchanged := func() bool {
					_, err := c.gateway.ListParts(t.Context(), &catalog.ListPartsRequest{Target: c.getTarget("key"), Upload: upload})
					return err == nil && fmt.Sprint(history) == fmt.Sprint(c.listHistory("key"))
				}
				c.startLifecycle()
				time.Sleep(2 * testDayLength)
				require.True(t, isUnchanged())

				c.unfreezeSettings()
				c.putRules(rule)
				time.Sleep(testDayLength)
				require.False(t, isUnchanged(), "the rule applies once it is back")
			})
		})
	}
}

func TestRuleThatIsDeletedDuringAnUploadTransitionsNothing(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		release := c.holdRequests(http.MethodPut, oldHost)
		c.putObject("key")
		c.putRules(newTransitionRule("", testTier))
		c.startLifecycle()
		time.Sleep(5 * time.Second)
		c.putRules()
		release()
		time.Sleep(testDayLength)
		require.False(t, c.getLatest("key").IsTiered())
		require.Empty(t, c.stores[oldHost].ListKeys())
	})
}

func TestUnrelatedChangeOfTheSettingsKeepsAnUpload(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		release := c.holdRequests(http.MethodPut, oldHost)
		c.putObject("key")
		c.putRules(newTransitionRule("", testTier))
		c.startLifecycle()
		time.Sleep(5 * time.Second)
		c.freezeSettings()
		c.PutBucket(clustermap.Bucket{ID: 2, Name: "other"})
		release()
		time.Sleep(time.Second)
		uploaded := c.stores[oldHost].ListKeys()
		require.Len(t, uploaded, 1)
		c.unfreezeSettings()
		time.Sleep(testDayLength)
		require.True(t, c.getLatest("key").IsTiered())
		require.Equal(t, uploaded, c.stores[oldHost].ListKeys())
	})
}

func TestTransitionCommitsOnlyToThePresentURL(t *testing.T) {
	for _, isStale := range []bool{false, true} {
		t.Run(fmt.Sprint("stale ", isStale), func(t *testing.T) {
			runAtEachFormat(t, func(t *testing.T, c *testCluster) {
				release := c.holdRequests(http.MethodPut, oldHost)
				c.putRules(newTransitionRule("", testTier))
				c.putObject("early")
				c.startLifecycle()
				time.Sleep(5 * time.Second)
				if isStale {
					c.freezeSettings()
				}
				c.putTier(testTier, newHost)
				c.putObject("late")
				release()
				time.Sleep(testDayLength)
				c.unfreezeSettings()
				time.Sleep(testDayLength)
				for _, key := range []string{"early", "late"} {
					require.True(t, c.getLatest(key).IsTiered())
					require.NoError(t, c.readLatest(key))
				}
				require.Len(t, c.stores[newHost].ListKeys(), 2)
				require.Empty(t, c.stores[oldHost].ListKeys())
			})
		})
	}
}

func TestStaleNodeEndsNoTaskAtTheOldURL(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		deleted := c.putTieredObject("deleted")
		c.putTieredObject("restored")
		c.moveTierUnnoticed()
		c.deleteVersion("deleted", deleted)
		c.requestRestore("restored", 30)
		time.Sleep(testDayLength)
		c.unfreezeSettings()
		time.Sleep(testDayLength)
		require.Len(t, c.stores[newHost].ListKeys(), 1)
		require.True(t, c.getLatest("restored").IsRestored())
	})
}

func TestUndeleteAndOverwriteRestartTheNoncurrentDays(t *testing.T) {
	const keyCount, days = 200, 3
	due := clustermap.LifecycleAction{Days: days, Tier: testTier}
	for name, rule := range map[string]clustermap.LifecycleRule{
		"expiration": {Enabled: true, NoncurrentExpiration: &due},
		"transition": {Enabled: true, NoncurrentTransitions: []clustermap.LifecycleAction{due}},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachFormat(t, func(t *testing.T, c *testCluster) {
				markers := map[string]record.Sequence{}
				for index := range keyCount {
					c.putObject(fmt.Sprint("blocker-", index))
					key := fmt.Sprint("key-", index)
					c.putObject(key)
					markers[key] = c.deleteVersion(key, record.Sequence{})
				}
				time.Sleep((days + 1) * testDayLength)
				// The scan reads a key. Its transition then waits until an upload ends, and its expiration for newer settings.
				uploads := make(chan struct{})
				c.beforeRequest.Store(new(func(request *http.Request) {
					if request.Method == http.MethodPut {
						select {
						case <-uploads:
						case <-t.Context().Done():
						}
					}
				}))
				c.putRules(rule, newTransitionRule("blocker-", testTier))
				if rule.NoncurrentExpiration != nil {
					c.freezeSettings()
					c.putTier("UNUSED", newHost)
				}
				startTime := time.Now()
				c.startLifecycle()
				time.Sleep(time.Second)
				var edited []string
				for key, marker := range markers {
					if c.deleteVersion(key, marker); len(c.listHistory(key)) == 1 {
						c.putObject(key)
						edited = append(edited, key)
					}
				}
				require.Len(t, edited, keyCount)
				require.Less(t, time.Since(startTime), settingsTimeout, "the expirations have stopped waiting")
				c.unfreezeSettings()
				countUntouched := func() (count int) {
					for _, key := range edited {
						if history := c.listHistory(key); len(history) == 2 && !history[1].IsTiered() {
							count++
						}
					}
					return count
				}
				close(uploads)
				time.Sleep(testDayLength)
				require.Equal(t, len(edited), countUntouched())
				time.Sleep(days * testDayLength)
				require.Zero(t, countUntouched())
			})
		})
	}
}

func TestOneScanExpiresALongHistory(t *testing.T) {
	for _, isMoving := range []bool{false, true} {
		t.Run(fmt.Sprint("moving ", isMoving), func(t *testing.T) {
			runAtEachFormat(t, func(t *testing.T, c *testCluster) {
				for range 200 {
					c.putObject("key")
				}
				if isMoving {
					c.HandOff(catalogtest.GetAllSlots(), 2)
				}
				c.putRules(clustermap.LifecycleRule{Enabled: true, NoncurrentExpiration: &clustermap.LifecycleAction{NewerNoncurrentVersions: 2}})
				leader := c.WaitForLeader(1)
				service := New(Config{View: c.view, Objects: c.newObjectService(leader)})
				_, err := service.startScanner(t.Context(), leader.Set).scanSet(t.Context(), []*policy{service.newPolicy(&c.bucket)})
				require.NoError(t, err)
				require.Len(t, c.listHistory("key"), 3)
			})
		})
	}
}
