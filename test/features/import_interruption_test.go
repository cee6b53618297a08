package features_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/knownissue"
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

func TestKnownIssueImportOmitsTheDeletionsOfAnInterruptedStep(t *testing.T) {
	t.Parallel()
	var violation error
	if _, status := runPassWithLostDeletion(t); status.DeletedVersions != 1 {
		violation = fmt.Errorf("deleted_versions is %d, expected 1", status.DeletedVersions)
	}
	knownissue.ExpectFailure(t, "bug-import-omits-interrupted-counts.md", violation)
}
