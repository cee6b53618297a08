package archive_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

// archiveDelay exceeds the time between two log blocks.
const archiveDelay = 20 * time.Second

// gatewayTransport serves each request on the cluster's present gateway.
type gatewayTransport struct{ cluster *nodetest.Cluster }

func (g gatewayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	request = request.Clone(request.Context())
	request.RequestURI = request.URL.RequestURI()
	if request.Body == nil {
		request.Body = http.NoBody
	}
	g.cluster.GetGateway().ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func newAdminClient(c *nodetest.Cluster) *admin.Client {
	client, err := admin.NewClient(admin.ClientConfig{
		Endpoints: []string{"gateway:9000"}, AccessKey: nodetest.AccessKey, SecretKey: nodetest.SecretKey,
		HTTPClient: &http.Client{Transport: gatewayTransport{c}},
	})
	require.NoError(c.T, err)
	return client
}

func listMembers(c *nodetest.Cluster, set clustermap.SetID) (servers []*nodetest.Server) {
	for _, member := range c.GetAgent().GetMap().GetSet(set).Members {
		servers = append(servers, c.Servers[member.Node-1])
	}
	return servers
}

// loseSSDs cuts the power of servers, and starts all but the first absentCount with empty SSDs.
func loseSSDs(c *nodetest.Cluster, servers []*nodetest.Server, absentCount int) {
	for _, s := range servers {
		s.Drives[0].SyncAll() // Otherwise files that were deleted too early would come back.
	}
	c.CrashServers(servers...)
	for _, s := range servers {
		s.SSD = drivetest.NewFS()
	}
	c.StartServers(servers[absentCount:]...)
}

func startRestore(c *nodetest.Cluster, set clustermap.SetID) (status archive.RestoreStatus) {
	c.T.Helper()
	waittest.WaitUntil(c.T, time.Minute-time.Second, time.Second, "the restore starts", func() (err error) {
		status, err = newAdminClient(c).RestoreSet(c.T.Context(), nodetest.ClusterSecret, archive.RestoreRequest{Set: set})
		return err
	})
	return status
}

func followRestore(c *nodetest.Cluster, status archive.RestoreStatus) archive.RestoreStatus {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), 5*time.Minute)
	defer cancel()
	var pollErr error
	status, err := newAdminClient(c).FollowRestore(ctx, nodetest.ClusterSecret, archive.RestoreRequest{Set: status.Set}, status,
		func(_ archive.RestoreStatus, err error) { pollErr = err })
	require.NoError(c.T, err, "%+v: %v", status, pollErr)
	require.Equal(c.T, archive.RestoreCompleted, status.State, "%+v", status)
	return status
}

func restoreSet(c *nodetest.Cluster, set clustermap.SetID) archive.RestoreStatus {
	c.T.Helper()
	return followRestore(c, startRestore(c, set))
}

// drainStaging returns once every body is on the hard disks, and every record in the archive.
func drainStaging(c *nodetest.Cluster) {
	for _, set := range c.GetAgent().GetMap().ListLiveSets() {
		require.NoError(c.T, c.GetGateway().GetServices().Repair.CloseSharedExtents(c.T.Context(), set))
	}
	time.Sleep(archiveDelay)
}

// blockArchive makes the drives of servers refuse pieces, until they crash or unblock is called.
func blockArchive(servers []*nodetest.Server) (unblock func()) {
	return failArchiveWrites(servers, syscall.ENOMEM)
}

func failArchiveWrites(servers []*nodetest.Server, err error) (unblock func()) {
	for _, s := range servers {
		s.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.HasPrefix(name, archive.Directory) {
				return err
			}
			return nil
		})
	}
	return func() {
		for _, s := range servers {
			s.Drives[0].SetFaultHook(nil)
		}
	}
}

func listPieces(s *nodetest.Server) []string { return s.Drives[0].ListFiles(archive.Directory) }

func sendRequest(c *nodetest.Cluster, expectedStatus int, method, path string, body []byte, headers ...string) http.Header {
	c.T.Helper()
	response := c.GetGateway().SendS3Request(method, path, body, headers...)
	require.Equal(c.T, expectedStatus, response.Code, "%s %s: %s", method, path, response.Body.String())
	return response.Header()
}

// putVersion returns the path with the ID of a new version.
func putVersion(c *nodetest.Cluster, path string, body []byte) string {
	c.T.Helper()
	return path + "?versionId=" + sendRequest(c, http.StatusOK, http.MethodPut, path, body).Get("x-amz-version-id")
}

func requireBody(c *nodetest.Cluster, path string, expected []byte) {
	c.T.Helper()
	response := c.GetGateway().SendS3Request(http.MethodGet, path, nil)
	require.Equal(c.T, http.StatusOK, response.Code, "%s: %s", path, response.Body.String())
	require.True(c.T, slices.Equal(expected, response.Body.Bytes()), path)
}

func getSummary(c *nodetest.Cluster, set clustermap.SetID) clustermap.SetSummary {
	summary, err := c.GetGateway().GetServices().Catalog.GetSummary(c.T.Context(), set)
	require.NoError(c.T, err)
	return summary
}

func listLosses(c *nodetest.Cluster, set clustermap.SetID) archive.LossPage {
	losses, err := newAdminClient(c).ListSetLosses(c.T.Context(), archive.LossQuery{Set: set})
	for index := 1; index < losses.PageCount && err == nil; index++ {
		var page archive.LossPage
		page, err = newAdminClient(c).ListSetLosses(c.T.Context(), archive.LossQuery{Set: set, Page: index})
		losses.Versions = append(losses.Versions, page.Versions...)
	}
	require.NoError(c.T, err)
	return losses
}

func startDecommission(c *nodetest.Cluster) {
	c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
}

func requireRefusal(t *testing.T, c *nodetest.Cluster, set clustermap.SetID, reason string) {
	t.Helper()
	_, err := newAdminClient(c).RestoreSet(t.Context(), nodetest.ClusterSecret, archive.RestoreRequest{Set: set})
	require.ErrorContains(t, err, reason)
}
