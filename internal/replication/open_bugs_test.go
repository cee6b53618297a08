package replication_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
)

// undoDelete deletes the version at path in east, and then forces west, which has not received that.
func undoDelete(east, west *site, path string, versionCount int) {
	east.waitUntilSynchronized(bucketName)
	setPartition(true, east, west)
	east.requireSuccess(http.MethodDelete, path, "")
	west.requirePromotion(true)
	setPartition(false, east, west)
	west.requireMirrored(bucketName, versionCount)
}

func TestKnownIssueForcedPromotionUndoesAnUnreplicatedDelete(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		undoDelete(east, west, east.putVersion("key", "body"), 1)
		var violation error
		if len(east.listVersions(bucketName)) > 0 && len(east.getStatus(bucketName).Quarantines) == 0 {
			violation = errors.New("the deleted version has returned, and no quarantine records its delete")
		}
		knownissue.ExpectFailure(t, "bug-replica-drops-what-only-it-has.md", violation)
	})
}

func TestKnownIssueIDOfAReorderedAndDeletedVersionSkipsOlderOnesAsAMarker(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		oldest, newest := east.putVersion("key", "oldest"), east.putVersion("key", "newest")
		undoDelete(east, west, oldest, 2)
		west.requireSuccess(http.MethodDelete, newest, "")
		west.requireMirrored(bucketName, 1)
		require.Len(t, east.listVersions(bucketName), 1)
		var violation error
		page := east.requireSuccess(http.MethodGet, bucketPath+"?versions&key-marker=key&version-id-marker="+getVersionID(newest), "").Body.String()
		if !strings.Contains(page, "<Version>") {
			violation = errors.New("the listing omits the older version")
		}
		knownissue.ExpectFailure(t, "bug-order-after-a-failback.md", violation)
	})
}
