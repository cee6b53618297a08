package features_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
)

func TestHistorySplitOverPoolsKeepsItsOrder(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	history := []string{a.putVersion("key", generateBody(1, 1<<20))}
	a.setVersioning("Suspended")
	a.putVersion("key", generateBody(2, 1<<20))
	a.setVersioning("Enabled")
	history = append(history, "key?versionId=null", a.putVersion("key", generateBody(3, 1<<20)))
	a.beginDrain(stalledRate)
	history = append(history, a.putVersion("key", "new"), "key?versionId="+a.requireSuccess("DELETE", "key", "").getVersionID())
	slices.Reverse(history)
	for _, advance := range []func(){func() {}, a.finishDrain} {
		advance()
		require.Equal(t, history, a.listTargets("", 1))
		for index, version := range a.listVersions("", 1) {
			require.Equal(t, index == 0, version.IsLatest)
			require.Equal(t, index == 0, version.XMLName.Local == "DeleteMarker")
		}
		require.NotContains(t, a.requireSuccess("GET", "?list-type=2", "").body, "<Key>")
	}
}

func TestDeletedVersionsNeverReturn(t *testing.T) {
	t.Parallel()
	const keyCount = 60
	a := startVersionedArchive(t)
	for index := range keyCount {
		a.putVersion(fmt.Sprint("key", index), generateBody(index, 50<<10))
	}
	a.beginDrain(1 << 20)
	for index := range keyCount / 2 {
		a.putVersion(fmt.Sprint("key", index), "new")
	}
	versions := a.listVersions("", 1000)
	var batch strings.Builder
	for index, version := range versions {
		if index%3 == 0 {
			a.requireSuccess("DELETE", version.getTarget(), "")
		} else {
			fmt.Fprintf(&batch, "<Object><Key>%s</Key><VersionId>%s</VersionId></Object>", version.Key, version.ID)
		}
	}
	require.NotContains(t, a.requireSuccess("POST", "?delete", "<Delete>"+batch.String()+"</Delete>").body, "<Error>")
	for _, advance := range []func(){func() {}, a.finishDrain} {
		advance()
		require.Empty(t, a.listVersions("", 1000))
		for _, version := range versions {
			a.requireStatus(404, "GET", version.getTarget(), "")
		}
	}
}

func TestUnreachableSourceGivesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	const keyCount = 20
	a := startVersionedArchive(t)
	for index := range keyCount {
		a.putVersion(fmt.Sprint("key", index), generateBody(index, 200<<10))
	}
	a.beginDrain(stalledRate)
	require.NoError(t, devcluster.KillNodes(a.GetPoolNodes(oldPool)...))
	a.putVersion("new", "a versioned write needs no source")
	a.requireBody("new", "a versioned write needs no source")

	var clients sync.WaitGroup
	var unavailableCount atomic.Int32
	clients.Go(func() { assert.Equal(t, 503, a.sendRequest("GET", "?versions", "").status) })
	for index := range keyCount {
		clients.Go(func() {
			if reply := a.sendRequest("GET", fmt.Sprint("key", index), ""); reply.status == 503 {
				unavailableCount.Add(1)
			} else {
				assert.True(t, reply.body == generateBody(index, 200<<10), "key %d: status %d", index, reply.status)
			}
		})
		clients.Go(func() {
			assert.Contains(t, []int{412, 503}, a.sendRequest("PUT", fmt.Sprint("key", index), "body", "If-None-Match: *").status)
		})
	}
	clients.Wait()
	require.NotZero(t, unavailableCount.Load())

	require.NoError(t, a.StartNodes(t.Context(), a.Nodes...))
	a.finishDrain()
	require.Len(t, a.listVersions("", 1000), keyCount+1)
}
