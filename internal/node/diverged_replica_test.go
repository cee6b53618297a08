package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func getReplica(s *nodetest.Server) *catalogserver.Set {
	return s.GetServices().CatalogServer.GetSet(1)
}

func emptyCatalog(t *testing.T, c *nodetest.Cluster, s *nodetest.Server) {
	c.CrashServers(s)
	directory, _, _ := strings.Cut(nodetest.ListCatalogFiles(s, "/db/")[0], "/")
	require.NoError(t, s.SSD.RemoveAll(directory))
	c.StartServers(s)
}

// crashWithRepeatedEntries leaves servers stopped with catalogs that apply some entries twice, as those of the release with format
// version 3 could. They then have duplicate versions, a deleted version, and other IDs for every later version.
func crashWithRepeatedEntries(t *testing.T, c *nodetest.Cluster, servers ...*nodetest.Server) {
	time.Sleep(time.Second)
	index := getReplica(servers[0]).Group().GetStatus().AppliedIndex
	c.PutObjects(5, 100)
	path := "/" + nodetest.BucketName + "/key-0"
	versionID := c.GetGateway().SendS3Request(http.MethodPut, path, []byte("deleted")).Header().Get("X-Amz-Version-Id")
	require.NotEmpty(t, versionID)
	require.Equal(t, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodDelete, path+"?versionId="+versionID, nil).Code)
	time.Sleep(time.Second)
	for _, s := range servers {
		require.NoError(t, getReplica(s).GetTestHooks().FlushWithAppliedIndex(index))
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

// requireCorrectAnswers writes and reads for duration.
func requireCorrectAnswers(t *testing.T, c *nodetest.Cluster, duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		c.PutObjects(1, 100)
		require.NoError(t, findWrongAnswer(c))
	}
	c.RequireObjectsReadable()
}

func TestDivergedReplicaIsReportedAndAnswersNothingUntilItIsReplaced(t *testing.T) {
	for rank := range 3 {
		t.Run(fmt.Sprint("voter ", rank), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				checkNode := func(s *nodetest.Server) string {
					return c.GetGateway().SendS3Request(http.MethodPost, admin.PathPrefix+"v1/check-nodes", []byte(`{"nodes":["`+s.Name+`"]}`)).Body.String()
				}
				voters := c.ListCatalogVoters()
				diverged, intact := voters[rank], voters[(rank+1)%3]
				crashWithRepeatedEntries(t, c, diverged)
				c.StartServers(diverged)
				requireCorrectAnswers(t, c, 20*time.Second)
				require.Equal(t, []string{diverged.Name}, c.WaitForProblem(fault.KindCatalogDiverged).Nodes)
				require.NotEqual(t, control.Healthy, c.GetStatus().Health)
				require.Contains(t, checkNode(intact), "diverged")
				require.Contains(t, checkNode(diverged), `"safe":true`)

				emptyCatalog(t, c, diverged)
				c.WaitUntilHealthy()
				c.WaitUntil("the preferred voter leads", getReplica(voters[0]).Group().IsLeader)
				requireCorrectAnswers(t, c, time.Second)
			})
		})
	}
}

func TestDivergedReplicaPassesOnTheOnlyCompleteLog(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		voters := c.ListCatalogVoters()
		leader, lagging, diverged := voters[0], voters[1], voters[2]
		crashWithRepeatedEntries(t, c, diverged)
		c.StartServers(diverged)
		c.WaitForProblem(fault.KindCatalogDiverged)
		c.Partition([]string{lagging.Address}, []string{leader.Address, diverged.Address})
		c.PutObjects(5, 0)
		time.Sleep(30 * time.Second) // The connections time out, with the entries that they have buffered.
		c.CrashServers(leader)
		c.Heal()
		requireCorrectAnswers(t, c, 5*time.Second)
		require.True(t, getReplica(lagging).Group().IsLeader())
		c.CrashServers(diverged)
		require.Regexp(t, `became leader.* group=1`, diverged.Log.String())
	})
}

func TestDivergedReplicaServesNoSealedRecords(t *testing.T) {
	for rank := range 3 {
		t.Run(fmt.Sprint("voter ", rank), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				diverged := c.ListCatalogVoters()[rank]
				crashWithRepeatedEntries(t, c, diverged)
				c.StartServers(diverged)
				c.WaitForProblem(fault.KindCatalogDiverged)
				c.SetThrottle(1)
				c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
				requireCorrectAnswers(t, c, 2*time.Second)
				c.SetThrottle(1 << 30)
				c.RequireRunCompletes()
				require.NoError(t, findWrongAnswer(c))
			})
		})
	}
}

func TestSetDropsNoExtentWhileItsVotersDiffer(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		diverged := c.ListCatalogVoters()[1]
		crashWithRepeatedEntries(t, c, diverged)
		c.StartServers(diverged)
		c.WaitUntil("the leader has compared it", func() bool { return len(getReplica(c.ListCatalogVoters()[0]).ListDivergedVoters()) > 0 })
		path := "/" + nodetest.BucketName + "/large"
		versionID := c.GetGateway().SendS3Request(http.MethodPut, path, make([]byte, 70<<20)).Header().Get("X-Amz-Version-Id")
		require.Equal(t, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodDelete, path+"?versionId="+versionID, nil).Code)
		hasDropped := func() bool {
			return regexp.MustCompile(`dropped_extents_total\S* [1-9]`).MatchString(c.ListCatalogVoters()[0].ScrapeMetrics())
		}
		time.Sleep(time.Minute)
		require.False(t, hasDropped())
		emptyCatalog(t, c, diverged)
		c.WaitUntil("the extent is dropped", hasDropped)
	})
}

func TestKnownIssueMajorityThatDivergedAlikeAnswers(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		majority := c.ListCatalogVoters()[:2]
		crashWithRepeatedEntries(t, c, majority...)
		c.StartServers(majority...)
		time.Sleep(30 * time.Second)
		require.ElementsMatch(t, []string{majority[0].Name, majority[1].Name}, c.WaitForProblem(fault.KindCatalogDiverged).Nodes)
		knownissue.ExpectFailure(t, "bug-diverged-replica-goes-unnoticed.md", findWrongAnswer(c))
	})
}
