package features_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// raceThroughMoves calls step repeatedly through every node at once, while slots change
// owners in both directions and the old pool is drained.
func (a *archive) raceThroughMoves(step func(client bucketClient, nodeIndex, stepIndex int)) {
	const stepsPerPhase = 60
	for index := range 20 {
		a.putVersion(fmt.Sprint("filler/", index), generateBody(index, 200<<10))
	}
	a.addPool()
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	var stepCount atomic.Int64
	defer clients.Wait()
	defer isStopped.Store(true)
	for nodeIndex := range a.Nodes {
		clients.Go(func() {
			for stepIndex := 0; !isStopped.Load() && !a.t.Failed(); stepIndex++ {
				step(a.connectNode(nodeIndex), nodeIndex, stepIndex)
				stepCount.Add(1)
			}
		})
	}
	for _, beginPhase := range []func(){
		func() {},
		func() { a.beginDrain(stalledRate) },
		func() { a.requireOperation(a.ConnectAdmin().StopDecommission(a.t.Context(), oldPool)) },
		func() { a.beginDrain(stalledRate) },
		func() { a.finishRun() },
	} {
		beginPhase()
		expected := stepCount.Load() + stepsPerPhase
		waitUntil(a.t, "the clients make progress", func() bool { return stepCount.Load() >= expected || a.t.Failed() })
	}
}

func TestConditionalWritesHaveOneWinner(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.putVersion("counter", "0")
	var incrementCount atomic.Int64
	var winners sync.Map
	a.raceThroughMoves(func(client bucketClient, _, stepIndex int) {
		current := client.sendRequest("GET", "counter", "")
		value, err := strconv.Atoi(current.body)
		assert.NoError(t, err)
		if reply := client.sendRequest("PUT", "counter", strconv.Itoa(value+1), "If-Match: "+current.header.Get("ETag")); reply.status != 412 {
			assert.Equal(t, 200, reply.status, reply.body)
			incrementCount.Add(1)
		}
		if reply := client.sendRequest("PUT", fmt.Sprint("once/", stepIndex), "body", "If-None-Match: *"); reply.status != 412 {
			assert.Equal(t, 200, reply.status, reply.body)
			_, hasWinner := winners.LoadOrStore(stepIndex, true)
			assert.False(t, hasWinner, "key once/%d was created twice", stepIndex)
		}
	})
	a.finishDrain()
	a.requireBody("counter", fmt.Sprint(incrementCount.Load()))
}

// The version list is the order of the writes, so each conditional marker must
// directly follow the version whose ETag it named.
func TestRacingPutsAndConditionalDeletesAreSerialized(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	var mutex sync.Mutex
	acknowledged, hiddenByMarker := map[int][]string{}, map[string]string{}
	a.raceThroughMoves(func(client bucketClient, nodeIndex, stepIndex int) {
		put := client.sendRequest("PUT", "key", fmt.Sprint(nodeIndex, stepIndex))
		marker := client.sendRequest("DELETE", "key", "", "If-Match: "+put.header.Get("ETag"))
		assert.Equal(t, 200, put.status, put.body)
		assert.Contains(t, []int{204, 404, 412}, marker.status, marker.body)
		mutex.Lock()
		defer mutex.Unlock()
		acknowledged[nodeIndex] = append(acknowledged[nodeIndex], put.getVersionID())
		if marker.status == 204 && marker.getVersionID() != "" {
			acknowledged[nodeIndex], hiddenByMarker[marker.getVersionID()] = append(acknowledged[nodeIndex], marker.getVersionID()), put.getVersionID()
		}
	})
	a.finishDrain()
	versions, listIndexes := a.listVersions("key", 100), map[string]int{}
	for index, version := range versions {
		if listIndexes[version.ID] = index; version.XMLName.Local == "DeleteMarker" {
			require.Equal(t, hiddenByMarker[version.ID], versions[index+1].ID)
		}
	}
	acknowledgedCount := 0
	for _, ids := range acknowledged {
		require.Subset(t, slices.Collect(maps.Keys(listIndexes)), ids)
		require.True(t, slices.IsSortedFunc(ids, func(a, b string) int { return listIndexes[b] - listIndexes[a] }), "one client's writes are listed in order")
		acknowledgedCount += len(ids)
	}
	require.Len(t, versions, acknowledgedCount)
}

func TestWritesAreVisibleThroughOtherNodes(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.raceThroughMoves(func(client bucketClient, nodeIndex, stepIndex int) {
		key := fmt.Sprintf("node%d/%d", nodeIndex, stepIndex%500)
		assert.Equal(t, 200, client.sendRequest("PUT", key, strconv.Itoa(stepIndex)).status)
		assert.Equal(t, strconv.Itoa(stepIndex), a.connectNode(nodeIndex+1).sendRequest("GET", key, "").body)
		listing := a.connectNode(nodeIndex+3).sendRequest("GET", fmt.Sprintf("?list-type=2&prefix=node%d", nodeIndex), "")
		assert.Contains(t, listing.body, fmt.Sprintf("<KeyCount>%d</KeyCount>", min(500, stepIndex+1)))
	})
}
