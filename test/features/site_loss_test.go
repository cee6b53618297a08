package features_test

import (
	"fmt"
	"net/http"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/test/harness"
)

// siteWriters write to both sites, of which one refuses, and record what is acknowledged.
type siteWriters struct {
	t                 *testing.T
	pause             sync.RWMutex // held by each writer during a step
	acknowledgedCount atomic.Int64
	// isEastAtRisk means that a forced promotion may discard what east acknowledges.
	isEastAtRisk atomic.Bool
	changes      sync.Map // has "EVENT-NAME TARGET"
	versions     sync.Map // of writtenVersion by target, unless a delete was sent
	deleted      sync.Map // has the targets whose deletes were not at risk
}

type writtenVersion struct {
	body     string
	isAtRisk bool
}

func startSiteWriters(t *testing.T, east, west *archive) *siteWriters {
	w, stopped := &siteWriters{t: t}, make(chan struct{})
	var writers sync.WaitGroup
	for writer := range 2 * harness.SmallShape.NodeCount {
		nodeIndex := harness.SmallShape.NodeCount + writer%harness.SmallShape.NodeCount // in the new pool
		eastClient, westClient := east.connectNode(nodeIndex), west.connectNode(nodeIndex)
		writers.Go(func() {
			for index := 0; ; index++ {
				select {
				case <-stopped:
					return
				case <-time.After(20 * time.Millisecond):
				}
				w.pause.RLock()
				w.writeVersion(eastClient, writer, index, w.isEastAtRisk.Load())
				w.writeVersion(westClient, writer, index, false)
				w.pause.RUnlock()
			}
		})
	}
	t.Cleanup(func() { close(stopped); writers.Wait() })
	return w
}

// writeVersion gives every other version to one key. It deletes or tags a quarter of them each.
func (w *siteWriters) writeVersion(client bucketClient, writer, index int, isAtRisk bool) {
	key, body := fmt.Sprint("key-", index%2*index%50), fmt.Sprint(client.url, writer, " ", index)
	reply := client.sendRequest("PUT", key, body)
	if reply.status != http.StatusOK {
		return
	}
	target := key + "?versionId=" + reply.getVersionID()
	w.changes.Store("ObjectCreated:Put "+target, nil)
	switch (index + writer) % 4 {
	case 0:
		if client.sendRequest("DELETE", target, "").status == http.StatusNoContent {
			if w.changes.Store("ObjectRemoved:Delete "+target, nil); !isAtRisk {
				w.deleted.Store(target, nil)
			}
		}
	case 1:
		if client.sendRequest("PUT", target+"&tagging", formatTagging("kept")).status == http.StatusOK {
			w.changes.Store("ObjectTagging:Put "+target, nil)
		}
		fallthrough
	default:
		w.versions.Store(target, writtenVersion{body, isAtRisk})
	}
	w.acknowledgedCount.Add(1)
}

func (w *siteWriters) waitForWrites() {
	expectedCount := w.acknowledgedCount.Load() + 50
	waitUntil(w.t, "more writes are acknowledged", func() bool { return w.acknowledgedCount.Load() >= expectedCount })
}

func (w *siteWriters) runPaused(action func()) {
	w.pause.Lock()
	defer w.pause.Unlock()
	action()
}

// requireSameVersions waits for the replica, and returns the targets of the versions that both sites list.
func (a *archive) requireSameVersions(replica *archive) map[string]bool {
	a.waitForReplica()
	versions, isListed := a.listVersions("", 1000), map[string]bool{}
	requireSameReads(a.t, versions, replica.listVersions("", 1000))
	require.Contains(a.t, replica.MustRunCLI("replication", "compare", bucketName), ": 0 differ")
	for _, version := range versions {
		isListed[version.getTarget()] = true
	}
	return isListed
}

func (a *archive) fetchMetrics(servers []*devcluster.Node) (metrics string) {
	for _, server := range servers {
		request, err := http.NewRequestWithContext(a.t.Context(), "GET", server.GetURL()+node.MetricsPath, nil)
		require.NoError(a.t, err)
		request.SetBasicAuth(a.AccessKey, a.SecretKey)
		reply := readResponse(http.DefaultClient.Do(request))
		require.Equal(a.t, http.StatusOK, reply.status, reply.body)
		metrics += reply.body
	}
	return metrics
}

// TestSitesSurviveMovesTheLossOfThePrimaryAndFailingBack keeps writing through all of these.
func TestSitesSurviveMovesTheLossOfThePrimaryAndFailingBack(t *testing.T) {
	t.Parallel()
	east, west := startArchive(t), startArchive(t)
	east.storeEveryKindOfVersion()
	east.addPool()
	west.addPool()
	east.startReplication(west)
	receiver, writers := east.addTargets("hook"), startSiteWriters(t, east, west)
	writers.waitForWrites()

	east.beginDrain(200 << 10)
	west.beginDrain(200 << 10)
	for _, index := range []int{0, harness.SmallShape.NodeCount} { // the leaders of the sources and of the targets
		writers.waitForWrites()
		require.NoError(t, devcluster.KillNodes(east.Nodes[index], west.Nodes[index]))
		writers.waitForWrites()
		require.NoError(t, east.StartNodes(t.Context(), east.Nodes[index]))
		require.NoError(t, west.StartNodes(t.Context(), west.Nodes[index]))
	}
	east.finishDrain()
	west.finishDrain()
	writers.runPaused(func() {
		east.requireSameVersions(west)
		east.waitForEmptyBacklogs()
		hasEvent := map[string]bool{}
		for _, message := range receiver.ListMessages("/hook") {
			hasEvent[message.EventName+" "+message.S3.Object.Key+"?versionId="+message.S3.Object.VersionID] = true
		}
		for change := range writers.changes.Range {
			require.True(t, hasEvent[change.(string)], "%s has no event", change)
		}
		writers.isEastAtRisk.Store(true)
	})

	eastNodes, westNodes := east.GetPoolNodes("pool-2"), west.GetPoolNodes("pool-2")
	require.NoError(t, devcluster.KillNodes(westNodes...)) // so that east is lost with a backlog
	writers.waitForWrites()
	for _, name := range []string{"poolstore_outbox_backlog", "poolstore_outbox_backlog_age_seconds"} {
		positive := regexp.MustCompile(name + `\{[^}]*target="replication/archive"\} [0-9.]*[1-9]`)
		waitUntil(t, name+" is positive", func() bool { return positive.MatchString(east.fetchMetrics(eastNodes)) })
	}
	require.NoError(t, devcluster.KillNodes(eastNodes...))
	require.NoError(t, west.StartNodes(t.Context(), westNodes...))
	west.WaitUntilHealthy(time.Minute)
	west.MustRunCLI("replication", "promote", bucketName, "--force")
	writers.waitForWrites()

	require.NoError(t, east.StartNodes(t.Context(), eastNodes...))
	east.WaitUntilHealthy(time.Minute)
	writers.waitForWrites()
	writers.runPaused(func() {
		west.requireSameVersions(east)
		writers.isEastAtRisk.Store(false)
	})
	writers.waitForWrites()
	east.MustRunCLI("replication", "promote", bucketName)
	writers.waitForWrites()

	writers.runPaused(func() {
		isListed, quarantine, quarantinedCount := east.requireSameVersions(west), east.bucketClient, 0
		quarantine.url = eastNodes[0].GetURL() + "/" + east.waitForReplica().Quarantines[0]
		quarantine.requireSuccess("DELETE", "?policy", "")
		for target, written := range writers.versions.Range {
			if target, written := target.(string), written.(writtenVersion); isListed[target] || !written.isAtRisk {
				east.requireBody(target, written.body)
				west.requireBody(target, written.body)
			} else {
				quarantine.requireBody(target, written.body)
				quarantinedCount++
			}
		}
		for target := range writers.deleted.Range {
			require.False(t, isListed[target.(string)], "the deleted version %s has returned", target)
		}
		require.Positive(t, quarantinedCount)
		t.Logf("%d acknowledged versions, %d listed, %d quarantined", writers.acknowledgedCount.Load(), len(isListed), quarantinedCount)
	})
}
