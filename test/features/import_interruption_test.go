package features_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/importer"
)

// runPassWithLostDeletion kills the cluster after a step has deleted a version, and before that step replies.
func runPassWithLostDeletion(t *testing.T) (a *importTarget, status importer.Status) {
	source := startSourceProxy(t)
	source.setVersioning("Enabled")
	deletedTarget := source.putVersion("reel", "first")
	source.putVersion("reel", "second")
	a = source.startTarget()
	a.runPass()
	source.requireSuccess("DELETE", deletedTarget, "")

	// A step requests the tags of a key's remaining versions after its deletions.
	var isBlocked atomic.Bool
	source.setInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
		if !request.URL.Query().Has("tagging") || isBlocked.Load() ||
			!strings.Contains(a.sendRequest("GET", deletedTarget, "").body, "NoSuchVersion") {
			return false
		}
		isBlocked.Store(true)
		<-request.Context().Done()
		return true
	})
	a.MustRunCLI(a.listStartArguments()...)
	waitUntil(t, "a step has deleted the version", isBlocked.Load)
	require.NoError(t, devcluster.KillNodes(a.Nodes...))
	require.NoError(t, a.StartNodes(t.Context(), a.Nodes...))
	a.DecodeCLI(&status, "import", "status", bucketName, "--wait")
	return a, status
}

func TestImportPassRemembersAChangeOfAnInterruptedStep(t *testing.T) {
	t.Parallel()
	a, status := runPassWithLostDeletion(t)
	require.EqualValues(t, 1, status.ChangedVersions)
	a.requireRefusal("versions to change", "import", "finish", bucketName)
	a.finishImport()
}

func TestImportCountsTheDeletionsOfAnInterruptedStep(t *testing.T) {
	t.Parallel()
	_, status := runPassWithLostDeletion(t)
	require.EqualValues(t, 1, status.DeletedVersions)
}

const changeCount = 300

// startPassWithChanges returns once a pass has made the first of changeCount deletions and as many updates.
// countChanges reads how many the bucket has received.
func startPassWithChanges(t *testing.T) (a *importTarget, countChanges func() (deletedCount, updatedCount int64)) {
	source := startSourceProxy(t)
	source.setVersioning("Enabled")
	var deleted, updated []string
	for index := range changeCount {
		deleted, updated = append(deleted, source.putVersion("deleted", "")), append(updated, source.putVersion("updated", ""))
		source.putVersion(fmt.Sprint("unchanged-", index), "")
	}
	a = source.startTarget()
	a.runPass()
	for index := range changeCount {
		source.requireSuccess("DELETE", deleted[index], "")
		source.requireSuccess("PUT", updated[index]+"&tagging",
			"<Tagging><TagSet><Tag><Key>state</Key><Value>graded</Value></Tag></TagSet></Tagging>")
	}
	countMatches := func(targets []string, text string) (count int64) {
		for _, target := range targets {
			if strings.Contains(a.sendRequest("GET", target+"&tagging", "").body, text) {
				count++
			}
		}
		return count
	}
	a.MustRunCLI(a.listStartArguments("--force", "--yes")...)
	require.Eventually(t, func() bool { return countMatches(deleted[changeCount-1:], "NoSuchVersion") > 0 }, 2*time.Minute, time.Millisecond)
	return a, func() (int64, int64) { return countMatches(deleted, "NoSuchVersion"), countMatches(updated, "graded") }
}

func TestImportCountsEachChangeOnceAfterACrash(t *testing.T) {
	t.Parallel()
	a, _ := startPassWithChanges(t)
	require.NoError(t, devcluster.KillNodes(a.Nodes...))
	require.NoError(t, a.StartNodes(t.Context(), a.Nodes...))
	var status importer.Status
	a.DecodeCLI(&status, "import", "status", bucketName, "--wait")
	require.Equal(t, []int64{changeCount, changeCount}, []int64{status.DeletedVersions, status.UpdatedVersions})
}

func TestStoppedImportCountsTheChangesThatItMade(t *testing.T) {
	t.Parallel()
	a, countChanges := startPassWithChanges(t)
	a.MustRunCLI("import", "stop", bucketName)
	deletedCount, updatedCount := countChanges()
	var status importer.Status
	waitUntil(t, "the status has read all pending changes", func() bool {
		status = importer.Status{}
		a.DecodeCLI(&status, "import", "status", bucketName)
		return status.Message == ""
	})
	require.Equal(t, []int64{deletedCount, updatedCount}, []int64{status.DeletedVersions, status.UpdatedVersions})
}
