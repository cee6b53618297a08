package node_test

import (
	"crypto/md5"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/console"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

const consoleBucketPath = "/" + nodetest.BucketName

// consoleSession sends the requests of the console's page to one node.
type consoleSession struct {
	t      *testing.T
	server *nodetest.Server
	token  string
}

// sendAsBrowser serves an unsigned request. headers has names and values in turn.
func sendAsBrowser(server *nodetest.Server, method, target, body string, headers ...string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	for header := range slices.Chunk(headers, 2) {
		request.Header.Add(header[0], header[1])
	}
	server.ServeHTTP(recorder, request)
	return recorder
}

// startConsoleSession creates key and signs in with it.
func startConsoleSession(c *nodetest.Cluster, key clustermap.AccessKey) consoleSession {
	key.Secret = nodetest.SecretKey
	c.RequireApplied(control.Request{Kind: control.KindKeyCreate, Key: key})
	response := sendAsBrowser(c.Servers[0], http.MethodPost, console.PathPrefix+"api/session",
		fmt.Sprintf(`{"access_key": %q, "secret_key": %q}`, key.ID, key.Secret))
	var login struct{ Token string }
	require.NoError(c.T, json.Unmarshal(response.Body.Bytes(), &login), response.Body.String())
	return consoleSession{c.T, c.Servers[0], login.Token}
}

func (s consoleSession) callAPI(method, path string) *httptest.ResponseRecorder {
	return sendAsBrowser(s.server, method, console.PathPrefix+"api/"+path, "", "Authorization", "Bearer "+s.token)
}

// sendPresigned has the console presign a request for the test's bucket, and sends it. It returns the console's refusal, if any.
func (s consoleSession) sendPresigned(query string, headers ...string) *httptest.ResponseRecorder {
	response := s.callAPI(http.MethodGet, "presign?"+query+"&bucket="+nodetest.BucketName)
	if response.Code != http.StatusOK {
		return response
	}
	var presigned struct{ Method, URL string }
	require.NoError(s.t, json.Unmarshal(response.Body.Bytes(), &presigned))
	return sendAsBrowser(s.server, presigned.Method, presigned.URL, "", headers...)
}

// sendAsRoot requires a request to succeed, and returns the version ID of its response.
func sendAsRoot(c *nodetest.Cluster, method, path, body string, headers ...string) string {
	response := c.Servers[0].SendS3Request(method, consoleBucketPath+path, []byte(body), headers...)
	require.Less(c.T, response.Code, http.StatusMultipleChoices, response.Body.String())
	return response.Header().Get("X-Amz-Version-Id")
}

func setVersioning(c *nodetest.Cluster, status string) {
	sendAsRoot(c, http.MethodPut, "?versioning", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
}

func TestObjectBrowserHasTheRightsOfItsKey(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		setVersioning(c, "Enabled")
		for _, path := range []string{"/a/cut", "/a/embargoed", "/b/cut", "/a/deleted"} {
			sendAsRoot(c, http.MethodPut, path, "body of "+path)
		}
		markerID := sendAsRoot(c, http.MethodDelete, "/a/deleted", "")
		sendAsRoot(c, http.MethodPut, "?policy", `{"Version": "2012-10-17", "Statement": {"Effect": "Deny", "Principal": "*",
			"Action": "s3:GetObject", "Resource": "arn:aws:s3:::archive/a/embargoed"}}`)
		queries := []string{
			"operation=ListObjectsV2&prefix=a/", "operation=ListObjectVersions&prefix=a/", "operation=ListObjectVersions",
			"operation=GetObject&key=a/cut", "operation=GetObject&key=b/cut", "operation=GetObject&key=a/embargoed",
			"operation=DeleteMarker&key=a/deleted&versionId=" + markerID,
		}
		for _, test := range []struct {
			key              clustermap.AccessKey
			expectedStatuses []int // of the cluster's state, and then of queries
		}{
			{clustermap.AccessKey{ID: "viewer", Permission: clustermap.PermissionMetrics}, []int{200, 403, 403, 403, 403, 403, 403, 403}},
			{clustermap.AccessKey{ID: "nothing", Permission: clustermap.PermissionNone}, []int{403, 403, 403, 403, 403, 403, 403, 403}},
			{clustermap.AccessKey{ID: "elsewhere", Permission: clustermap.PermissionAdmin, Buckets: []string{"other"}}, []int{403, 403, 403, 403, 403, 403, 403, 403}},
			{clustermap.AccessKey{ID: "reader", Permission: clustermap.PermissionRead}, []int{200, 200, 200, 200, 200, 200, 403, 403}},
			{clustermap.AccessKey{ID: "appender", Permission: clustermap.PermissionAppend, Prefixes: []string{"a/"}}, []int{403, 200, 200, 403, 200, 403, 403, 403}},
			{clustermap.AccessKey{ID: "writer", Permission: clustermap.PermissionWrite, Prefixes: []string{"a/"}}, []int{403, 200, 200, 403, 200, 403, 403, 204}},
		} {
			session := startConsoleSession(c, test.key)
			statuses := []int{session.callAPI(http.MethodGet, "state").Code}
			for _, query := range queries {
				statuses = append(statuses, session.sendPresigned(query).Code)
			}
			require.Equal(t, test.expectedStatuses, statuses, test.key.ID)
		}
		sendAsRoot(c, http.MethodGet, "/a/deleted", "")
	})
}

func TestObjectBrowserDestroysNoData(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		session := startConsoleSession(c, clustermap.AccessKey{ID: "second-admin", Permission: clustermap.PermissionAdmin})
		for _, query := range []string{
			"operation=DeleteMarker&versionId=null", "operation=DeleteMarker&key=cut", "operation=PutObject&key=cut", "operation=GetObject",
			"operation=DeleteMarker&key=cut&versionId=null&bucket=archive/other",
		} {
			require.Equal(t, http.StatusBadRequest, session.sendPresigned(query).Code, query)
		}

		setVersioning(c, "Enabled")
		versionID := sendAsRoot(c, http.MethodPut, "/cut", "first")
		setVersioning(c, "Suspended")
		require.Equal(t, "null", sendAsRoot(c, http.MethodDelete, "/cut", ""))
		sendAsRoot(c, http.MethodPut, "/cut", "replaces the marker that the page has listed")
		for _, id := range []string{versionID, "null"} {
			query := "operation=DeleteMarker&key=cut&if-none-match=other&versionId=" + id
			require.Equal(t, http.StatusPreconditionFailed, session.sendPresigned(query).Code)
			for _, condition := range []string{"", `"other"`, `"unclosed`, "W/"} {
				require.GreaterOrEqual(t, session.sendPresigned(query, "If-None-Match", condition).Code, http.StatusBadRequest, condition)
			}
			sendAsRoot(c, http.MethodGet, "/cut?versionId="+id, "")
		}
	})
}

func TestDownloadIsAnAttachmentAndEndsWithItsSession(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		const key = `a//../"page" é.html`
		sendAsRoot(c, http.MethodPut, "/"+url.PathEscape(key), "<script></script>", "Content-Type", "text/html", "Content-Disposition", "inline")
		query := "operation=GetObject&response-content-type=text/html&key=" + url.QueryEscape(key)
		session := startConsoleSession(c, clustermap.AccessKey{ID: "reader", Permission: clustermap.PermissionRead})
		response := session.sendPresigned(query)
		require.Equal(t, "<script></script>", response.Body.String())
		require.Equal(t, "application/octet-stream", response.Header().Get("Content-Type"))
		require.Equal(t, "attachment; filename*=utf-8''%22page%22%20%C3%A9.html", response.Header().Get("Content-Disposition"))
		require.Regexp(t, "^sandbox ", response.Header().Get("Content-Security-Policy"), "as for any presigned URL")

		var presigned struct{ URL string }
		require.NoError(t, json.Unmarshal(session.callAPI(http.MethodGet, "presign?bucket=archive&"+query).Body.Bytes(), &presigned))
		require.Equal(t, http.StatusOK, session.callAPI(http.MethodDelete, "session").Code)
		session.server = c.Servers[1]
		require.Equal(t, http.StatusUnauthorized, session.sendPresigned(query).Code)
		time.Sleep(time.Minute + time.Second)
		require.Equal(t, http.StatusForbidden, sendAsBrowser(c.Servers[0], http.MethodGet, presigned.URL, "").Code)
	})
}

func TestNodeSendsOnlyABrowserFromItsRootToTheConsole(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		const accepted = "text/html,application/xml;q=0.9"
		for _, server := range []*nodetest.Server{c.Servers[0], c.AddServers(1)[0]} {
			require.Equal(t, console.PathPrefix, sendAsBrowser(server, http.MethodGet, "/", "", "Accept", accepted).Header().Get("Location"))
		}
		require.Equal(t, http.StatusForbidden, sendAsBrowser(c.Servers[0], http.MethodGet, "/", "", "Accept", "*/*").Code)
		require.Equal(t, http.StatusForbidden, sendAsBrowser(c.Servers[0], http.MethodGet, "http://archive.localhost/", "", "Accept", accepted).Code)
		require.Contains(t, c.Servers[0].SendS3Request(http.MethodGet, "/", nil, "Accept", accepted).Body.String(), "ListAllMyBucketsResult")
	})
}

func TestConsoleIsRefusedAtTheOriginOfABucket(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for path, method := range map[string]string{"": http.MethodGet, "api/session": http.MethodPost} {
			response := sendAsBrowser(c.Servers[0], method, "http://archive.localhost"+console.PathPrefix+path, "")
			require.Equal(t, http.StatusForbidden, response.Code)
			require.Contains(t, response.Body.String(), "addresses a bucket")
		}
	})
}

func TestDownloadFailsIfItsNullVersionIsReplacedAfterTheCheck(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		setVersioning(c, "Suspended")
		sendAsRoot(c, http.MethodPut, "/cut", "shown")
		etag := fmt.Sprintf(`"%x"`, md5.Sum([]byte("shown")))
		session := startConsoleSession(c, clustermap.AccessKey{ID: "reader", Permission: clustermap.PermissionRead})
		var presigned struct{ URL string }
		query := "presign?bucket=archive&operation=GetObject&key=cut&versionId=null&etag=" + url.QueryEscape(etag)
		require.NoError(t, json.Unmarshal(session.callAPI(http.MethodGet, query).Body.Bytes(), &presigned))
		require.Equal(t, "shown", sendAsBrowser(c.Servers[0], http.MethodGet, presigned.URL, "", "If-Match", etag).Body.String())
		sendAsRoot(c, http.MethodPut, "/cut", "replaced")
		require.Equal(t, http.StatusPreconditionFailed, sendAsBrowser(c.Servers[0], http.MethodGet, presigned.URL, "").Code)
	})
}
