package s3api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/settings"
)

// expectRefusal ends the test of a valid request that gets errorCode.
func expectRefusal(t *testing.T, response *httptest.ResponseRecorder, errorCode string) {
	t.Helper()
	var violation error
	if actual := getErrorCode(t, response); actual != "" {
		require.Equal(t, errorCode, actual)
		violation = fmt.Errorf("a valid request got %s", errorCode)
	}
	knownissue.ExpectFailure(t, "bug-valid-requests-are-refused.md", violation)
}

func TestKnownIssueSelfCopyOfABusyKeyGetsSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := catalogtest.NewCluster(t, 1)
		copier := newClusterGateway(cluster, Config{})
		cluster.Gateway = cluster.WaitForLeader(1)
		writer := newClusterGateway(cluster, Config{})
		copier.commitChange(func(*settings.Change) {}) // The second gateway has stored the keys again.
		writer.committed.Store(copier.committed.Load())
		writer.requireSuccess(t, http.MethodPut, selfCopyPath, "body")
		cluster.Network.SetLinkConditions(rpctest.GetAddress(catalogtest.SetSize+1), rpctest.GetAddress(cluster.Gateway.ID), rpctest.Conditions{Delay: 50 * time.Millisecond})
		responses := make(chan *httptest.ResponseRecorder, 1)
		go func() {
			responses <- copier.sendAsAdmin(http.MethodPut, selfCopyPath, "", "X-Amz-Copy-Source", selfCopyPath, "X-Amz-Metadata-Directive", "REPLACE", "X-Forwarded-For", "192.0.2.2")
		}()
		for ; len(responses) == 0; time.Sleep(20 * time.Millisecond) {
			writer.requireSuccess(t, http.MethodPut, selfCopyPath, "body")
		}
		response := <-responses
		require.True(t, response.Code == http.StatusOK || strings.Contains(response.Body.String(), "copied onto itself"), response.Body)
		expectRefusal(t, response, "SlowDown")
	})
}

// `mc put --if-not-exists` sends this request for a large file.
func TestKnownIssueMultipartUploadCannotBeCreatedWithIfNoneMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		expectRefusal(t, gateway.sendAsAdmin(http.MethodPost, "/videos/key?uploads", "", "If-None-Match", "*"), "NotImplemented")
	})
}

// rclone repeats its source's storage class also in the upload with which it copies over 4.6 GiB.
func TestKnownIssueCopyInPartsCannotNameATierAsItsStorageClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		expectRefusal(t, gateway.sendAsAdmin(http.MethodPost, "/videos/copy?uploads", "", "X-Amz-Storage-Class", "COLD"), "InvalidStorageClass")
	})
}

func TestKnownIssueDeletedNullVersionIsNoVersionIDMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "null")
		gateway.requireSuccess(t, http.MethodPut, "/videos?versioning", configurationExamples[0].document)
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "current")
		const nextPage = "/videos?versions&key-marker=key&version-id-marker=null"
		gateway.requireSuccess(t, http.MethodGet, nextPage, "")
		gateway.requireSuccess(t, http.MethodDelete, "/videos/key?versionId=null", "")
		expectRefusal(t, gateway.sendAsAdmin(http.MethodGet, nextPage, ""), "InvalidArgument")
	})
}

func TestKnownIssueImportedPartsLoseTheirNumbers(t *testing.T) {
	version := &catalog.Version{}
	version.External.ID, version.Size, version.Parts = "source-id", 2, []record.Part{{Number: 10, Size: 1}, {Number: 20, Size: 1}}
	page, err := newObjectPartsXML(&request{Request: &http.Request{}}, version)
	require.NoError(t, err)
	var violation error
	if page.Part[0].PartNumber != 10 {
		violation = fmt.Errorf("part 10 of the source is listed as part %d", page.Part[0].PartNumber)
	}
	knownissue.ExpectFailure(t, "bug-imported-parts-with-gaps.md", violation)
}
