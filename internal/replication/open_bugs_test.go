package replication_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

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

func TestFormerPrimaryQuarantinesItsUnreplicatedDeletes(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		version, replicated := east.putVersion("key", "body"), east.putVersion("replicated", "body")
		markerID := east.requireSuccess(http.MethodDelete, bucketPath+"/hidden", "").Header().Get("X-Amz-Version-Id")
		east.requireSuccess(http.MethodDelete, replicated, "")
		east.waitUntilSynchronized(bucketName)
		setPartition(true, east, west)
		east.requireSuccess(http.MethodDelete, version, "")
		east.requireSuccess(http.MethodDelete, bucketPath+"/hidden?versionId="+markerID, "")
		unreplicated := east.putVersion("key", "only at east")
		west.requirePromotion(true)
		setPartition(false, east, west)
		west.requireMirrored(bucketName, 2)

		quarantines := east.getStatus(bucketName).Quarantines
		require.Len(t, quarantines, 2)
		require.Equal(t, "only at east", east.requireSuccess(http.MethodGet, "/"+east.openQuarantine()+"/key", "").Body.String())
		require.Contains(t, quarantines[1], "-undone-delete-")
		require.Equal(t, http.StatusForbidden, east.sendRequest(http.MethodGet, "/"+quarantines[1]+"?versions", "").Code)
		east.requireSuccess(http.MethodDelete, "/"+quarantines[1]+"?policy", "")
		page := east.requireSuccess(http.MethodGet, "/"+quarantines[1]+"?versions", "").Body.String()
		require.NotContains(t, page, getVersionID(unreplicated))
		var listed []string
		for _, match := range regexp.MustCompile(`<DeleteMarker><Key>(.*?)</Key><VersionId>(.*?)<`).FindAllStringSubmatch(page, -1) {
			listed = append(listed, bucketPath+"/"+match[1]+"?versionId="+match[2])
		}
		require.Equal(t, []string{bucketPath + "/hidden?versionId=" + markerID, version}, listed)

		for _, path := range listed { // the manual's procedure
			west.requireSuccess(http.MethodDelete, path, "")
		}
		west.requireMirrored(bucketName, 0)
	})
}

func TestKnownIssueLoserOfTwoForcedPromotionsListsNoUndoneDelete(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		version := east.putVersion("key", "body")
		east.waitUntilSynchronized(bucketName)
		setPartition(true, east, west)
		west.requirePromotion(true)
		west.requireSuccess(http.MethodDelete, version, "")
		time.Sleep(time.Minute)
		east.requirePromotion(true)
		setPartition(false, east, west)
		east.requireMirrored(bucketName, 1)
		var violation error
		if len(west.getStatus(bucketName).Quarantines) == 0 {
			violation = errors.New("the deleted version has returned, and no quarantine records its delete")
		}
		knownissue.ExpectFailure(t, "bug-forced-promotion-undoes-deletes.md", violation)
	})
}

func TestIDOfAReorderedAndDeletedVersionSkipsNoOlderOneAsAMarker(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		listAfter := func(key, marker string) *httptest.ResponseRecorder {
			return east.sendRequest(http.MethodGet, bucketPath+"?versions&prefix="+key+"&key-marker="+key+"&version-id-marker="+marker, "")
		}
		getNextMarker := func(key string, entryCount int) string {
			page := east.requireSuccess(http.MethodGet, fmt.Sprint(bucketPath, "?versions&prefix=", key, "&max-keys=", entryCount), "").Body.String()
			return regexp.MustCompile(`<NextVersionIdMarker>(.*?)<`).FindStringSubmatch(page)[1]
		}
		oldest, newest := east.putVersion("key", "oldest"), east.putVersion("key", "newest")
		ordered := []string{east.putVersion("ordered", "0"), east.putVersion("ordered", "1"), east.putVersion("ordered", "2")}
		mixed := []string{east.putVersion("mixed", "0"), east.putVersion("mixed", "1")}
		undoDelete(east, west, oldest, 7)
		west.putVersion("mixed", "2")
		west.requireMirrored(bucketName, 8)
		reorderedMarker, mixedMarker := getNextMarker("key", 1), getNextMarker("mixed", 2)
		for _, path := range []string{newest, ordered[1], mixed[1]} {
			west.requireSuccess(http.MethodDelete, path, "")
		}
		west.requireMirrored(bucketName, 5)

		response := listAfter("key", getVersionID(newest))
		require.Equal(t, http.StatusBadRequest, response.Code, response.Body.String())
		for expected, response := range map[string]*httptest.ResponseRecorder{
			oldest: listAfter("key", reorderedMarker), mixed[0]: listAfter("mixed", mixedMarker), ordered[0]: listAfter("ordered", getVersionID(ordered[1])),
		} {
			require.Contains(t, response.Body.String(), "<VersionId>"+getVersionID(expected))
			require.Equal(t, 1, strings.Count(response.Body.String(), "<Version>"))
		}
	})
}

func TestKnownIssueVersionInAnUnavailableTierHoldsUpTheNewerOnesOfItsKey(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		east.putVersion("key", "older")
		east.transitionVersions(bucketName, 1)
		east.Tier.ReadDelay.Store(int64(time.Hour))
		east.startReplication(bucketName)
		var violation error
		if !west.waitForVersion(east.putVersion("key", "newer"), stallTimeout) {
			violation = errors.New("the replica lacks the readable newer version")
		}
		east.Tier.ReadDelay.Store(0)
		east.requireMirrored(bucketName, 2)
		knownissue.ExpectFailure(t, "bug-bad-items-hold-up-other-work.md", violation)
	})
}
