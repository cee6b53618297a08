package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// crashWithRepeatedEntries leaves servers stopped with catalogs that apply some entries twice, as those of the release with format
// version 3 could. They then have duplicate versions, a deleted version, and other IDs for every later version.
func crashWithRepeatedEntries(t *testing.T, c *nodetest.Cluster, servers ...*nodetest.Server) {
	time.Sleep(time.Second)
	index := servers[0].GetServices().CatalogServer.GetSet(1).Group().GetStatus().AppliedIndex
	c.PutObjects(5, 100)
	path := "/" + nodetest.BucketName + "/key-0"
	versionID := c.GetGateway().SendS3Request(http.MethodPut, path, []byte("deleted")).Header().Get("X-Amz-Version-Id")
	require.NotEmpty(t, versionID)
	require.Equal(t, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodDelete, path+"?versionId="+versionID, nil).Code)
	time.Sleep(time.Second)
	for _, s := range servers {
		require.NoError(t, s.GetServices().CatalogServer.GetSet(1).GetTestHooks().FlushWithAppliedIndex(index))
	}
	c.CrashServers(servers...)
}

// findWrongAnswer reads one object and lists all versions through each running server. It accepts 503.
func findWrongAnswer(c *nodetest.Cluster) (err error) {
	for _, s := range c.Servers {
		if s.Node == nil {
			continue
		}
		path := "/" + nodetest.BucketName + "/key-0"
		if read := s.SendS3Request(http.MethodGet, path, nil); read.Code != http.StatusServiceUnavailable &&
			!bytes.Equal(read.Body.Bytes(), c.Objects[path]) {
			err = errors.Join(err, fmt.Errorf("GET %s through %s returns %d %q", path, s.Name, read.Code, read.Body))
		}
		listing := s.SendS3Request(http.MethodGet, "/"+nodetest.BucketName+"?versions", nil)
		if count := strings.Count(listing.Body.String(), "<Version>"); listing.Code != http.StatusServiceUnavailable && count != len(c.Objects) {
			err = errors.Join(err, fmt.Errorf("%s lists %d versions; expected %d", s.Name, count, len(c.Objects)))
		}
	}
	return err
}

func TestKnownIssueReplicaThatAppliedEntriesTwiceAnswers(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		preferredLeader := c.ListCatalogVoters()[0]
		crashWithRepeatedEntries(t, c, preferredLeader)
		c.StartServers(preferredLeader)
		time.Sleep(30 * time.Second)
		require.NoError(t, c.GetGateway().GetServices().Repair.StartScrub(t.Context(), 1))
		time.Sleep(30 * time.Second)
		require.Empty(t, c.GetStatus().ProblemDetails)
		knownissue.ExpectFailure(t, "bug-diverged-replica-goes-unnoticed.md", findWrongAnswer(c))
	})
}
