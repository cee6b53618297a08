package s3api

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// A client's share is 192 of these slots.
const setBudgetTestSlots = 256

// setBudgetFixture has the key "working" in set 1, "failed" in set 2, and "moving" in set 1 with set 2 as its source.
type setBudgetFixture struct {
	*testGateway
	cluster *catalogtest.Cluster
}

func newSetBudgetFixture(t *testing.T) *setBudgetFixture {
	cluster := catalogtest.NewCluster(t, 2)
	f := &setBudgetFixture{newClusterGateway(cluster, Config{Limits: Limits{MaxRequests: setBudgetTestSlots}}), cluster}
	handOffKey := func(key string, owner clustermap.SetID) {
		slot, _ := cluster.Gateway.Client.GetOwner(f.GetSettings().GetBucket("videos").ID, key)
		cluster.HandOff(clustermap.SlotRange{First: slot, Last: slot}, owner)
	}
	handOffKey("failed", 2)
	handOffKey("moving", 2)
	for _, key := range []string{"working", "failed", "moving"} {
		require.Equal(t, http.StatusOK, f.sendAsAdmin(http.MethodPut, "/videos/"+key, strings.Repeat("x", 8<<10)).Code)
	}
	handOffKey("moving", 1)
	return f
}

func (f *setBudgetFixture) forEachFailedSetNode(visit func(clustermap.NodeID)) {
	for _, member := range f.cluster.View.GetMap().GetSet(2).Members {
		visit(member.Node)
	}
}

func (f *setBudgetFixture) crashNode(node clustermap.NodeID) { f.cluster.CrashNode(node) }
func (f *setBudgetFixture) pauseNode(node clustermap.NodeID) {
	f.cluster.Network.Pause(rpctest.GetAddress(node))
}

func (f *setBudgetFixture) requireNothingHeld(t *testing.T) {
	for _, limited := range []*budget{f.handler.admission.slots, f.handler.admission.waitSlots, f.handler.admission.buffers} {
		require.Zero(t, limited.getUsed())
		require.Empty(t, limited.shares)
	}
}

func TestSetThatIsDownTakesNoSlotsFromTheOthers(t *testing.T) {
	const requestsPerSecond, secondCount = 100, 8
	for name, test := range map[string]struct {
		method, stalledPath string
		bodyBytes           int
		headers             []string
	}{
		"GET":                      {http.MethodGet, "/videos/failed", 0, nil},
		"GET from a source":        {http.MethodGet, "/videos/moving", 0, nil},
		"listing":                  {http.MethodGet, "/videos?max-keys=10", 0, nil},
		"tiny PUT":                 {http.MethodPut, "/videos/failed", 100, nil},
		"conditional PUT":          {http.MethodPut, "/videos/moving", 100, []string{"If-None-Match", "*"}},
		"PUT without a buffer":     {http.MethodPut, "/videos/failed", 16 << 10, nil},
		"PUT with a buffer":        {http.MethodPut, "/videos/failed", 512 << 10, nil},
		"copy into the failed set": {http.MethodPut, "/videos/failed", 0, []string{"X-Amz-Copy-Source", "/videos/working"}},
	} {
		for failureName, failNode := range map[string]func(*setBudgetFixture, clustermap.NodeID){
			"crash": (*setBudgetFixture).crashNode, "pause": (*setBudgetFixture).pauseNode,
		} {
			t.Run(name+" after a "+failureName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f, body := newSetBudgetFixture(t), strings.Repeat("x", test.bodyBytes)
					f.forEachFailedSetNode(func(node clustermap.NodeID) { failNode(f, node) })
					workingMethod := http.MethodGet // of the same class as the stalled requests
					if test.bodyBytes > 0 {
						workingMethod = http.MethodPut
					}
					var clients sync.WaitGroup
					for index := range requestsPerSecond * secondCount {
						clients.Go(func() {
							response := f.sendAsAdmin(test.method, test.stalledPath, body, test.headers...)
							assert.Contains(t, response.Body.String(), "<Error>")
						})
						if index%(requestsPerSecond/4) == 0 {
							clients.Go(func() {
								startTime := time.Now()
								assert.Equal(t, http.StatusOK, f.sendAsAdmin(workingMethod, "/videos/working", body).Code, "request %d", index)
								assert.Less(t, time.Since(startTime), requestWaitTimeout, "request %d", index)
							})
						}
						time.Sleep(time.Second / requestsPerSecond)
					}
					assert.Less(t, f.handler.admission.slots.getUsed(), int64(setBudgetTestSlots/8))
					clients.Wait()
					f.requireNothingHeld(t)
				})
			})
		}
	}
}

func TestFailoverRefusesNoRequestThatFitsTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSetBudgetFixture(t)
		f.pauseNode(f.cluster.WaitForLeader(2).ID)
		var clients sync.WaitGroup
		for index := range 3 * setBudgetTestSlots / 4 {
			clients.Go(func() {
				method, body := http.MethodGet, ""
				if index%2 == 0 {
					method, body = http.MethodPut, fmt.Sprint(index)
				}
				assert.Equal(t, http.StatusOK, f.sendAsAdmin(method, "/videos/failed", body).Code)
			})
			time.Sleep(2 * time.Millisecond)
		}
		clients.Wait()
		f.requireNothingHeld(t)
		require.False(t, f.handler.objects.IsSetStalled(2))
	})
}

func TestOneHealthySetCanUseAClientsWholeShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shareSlots = 3 * setBudgetTestSlots / 4
		gateway, cluster := newStorageGateway(t, Config{Limits: Limits{MaxRequests: setBudgetTestSlots}})
		require.Equal(t, http.StatusOK, gateway.sendAsAdmin(http.MethodPut, "/videos/key", "body").Code)
		cluster.Network.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond})
		var clients sync.WaitGroup
		for range 2 * shareSlots {
			clients.Go(func() { assert.Equal(t, http.StatusOK, gateway.sendAsAdmin(http.MethodGet, "/videos/key", "").Code) })
		}
		synctest.Wait()
		assert.EqualValues(t, shareSlots, gateway.handler.admission.slots.getUsed())
		assert.Zero(t, gateway.handler.admission.waitSlots.getUsed())
		clients.Wait()
	})
}
