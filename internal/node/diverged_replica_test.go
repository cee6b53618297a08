package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func getReplica(s *nodetest.Server) *catalogserver.Set {
	return s.GetServices().CatalogServer.GetSet(1)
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

// crashAsEarlierRelease leaves all servers stopped with catalogs of version. Those of diverged have applied more commands.
func crashAsEarlierRelease(c *nodetest.Cluster, version clustermap.FormatVersion, diverged ...*nodetest.Server) {
	time.Sleep(time.Second)
	for _, s := range c.ListCatalogVoters() {
		var extraCount uint64
		if slices.Contains(diverged, s) {
			extraCount = 7
		}
		require.NoError(c.T, getReplica(s).GetTestHooks().FlushAsEarlierRelease(version, extraCount))
	}
	c.CrashServers(c.Servers...)
}

// requireSetUnavailable reads, lists and writes through each running server.
func requireSetUnavailable(c *nodetest.Cluster) {
	for _, s := range c.Servers {
		for _, line := range []string{"GET /archive/key-0", "GET /archive?versions", "PUT /archive/refused"} {
			if method, target, _ := strings.Cut(line, " "); s.Node != nil {
				require.Equal(c.T, http.StatusServiceUnavailable, s.SendS3Request(method, target, nil).Code, "%s through %s", line, s.Name)
			}
		}
	}
}

func keepCatalog(c *nodetest.Cluster, kept *nodetest.Server, fencedNodes ...string) error {
	_, err := c.GetAgent().ForceRecovery(c.T.Context(), control.RecoveryRequest{Set: 1, Keep: kept.Name, Fence: fencedNodes})
	return err
}

// listKeepers returns the servers that have a kept catalog.
func listKeepers(c *nodetest.Cluster) []*nodetest.Server {
	return slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return len(nodetest.ListCatalogFiles(s, ".kept-")) == 0 })
}

func TestReplicaThatDiffersFromAQuorumAnswersNothingAndIsReplaced(t *testing.T) {
	t.Parallel()
	for rank := range 3 {
		t.Run(fmt.Sprint("voter ", rank), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				voters := c.ListCatalogVoters()
				crashWithRepeatedEntries(t, c, voters[rank])
				c.StartServers(voters[rank])
				requireCorrectAnswers(t, c, 20*time.Second)
				c.WaitUntilHealthy()
				require.Equal(t, []string{voters[rank].Name}, c.WaitForProblem(fault.ReplicaRetained).Nodes)
				c.WaitUntil("the preferred voter leads", getReplica(voters[0]).Group().IsLeader)
				requireCorrectAnswers(t, c, time.Second)
			})
		})
	}
}

func TestDivergedReplicaThatWinsAColdStartAnswersNothing(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		diverged := c.ListCatalogVoters()[0]
		crashWithRepeatedEntries(t, c, diverged)
		c.CrashServers(c.Servers...)
		for _, s := range c.Servers { // The others are too slow to win, and to be compared at once.
			if s != diverged {
				s.SSD.SetFaultHook(func(drivetest.Operation, string) error { time.Sleep(5 * time.Millisecond); return nil })
			}
		}
		c.StartServers(c.Servers...)
		for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			require.NoError(t, findWrongAnswer(c))
		}
		c.CrashServers(diverged)
		require.Regexp(t, `(?s)became leader[^\n]* group=1.*became leader[^\n]* group=1`, diverged.Log.String())
	})
}

func TestDivergedReplicaServesNoSealedRecords(t *testing.T) {
	t.Parallel()
	for rank := range 3 {
		t.Run(fmt.Sprint("voter ", rank), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				diverged := c.ListCatalogVoters()[rank]
				crashWithRepeatedEntries(t, c, diverged)
				c.StartServers(diverged)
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

func TestDivergedSetOfAnEarlierReleaseServesNothingUntilACatalogIsChosen(t *testing.T) {
	t.Parallel()
	for _, divergedCount := range []int{1, 2} {
		for _, version := range []clustermap.FormatVersion{3, 4} {
			t.Run(fmt.Sprintf("%d voters at format %d", divergedCount, version), func(t *testing.T) {
				nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
					voters := c.ListCatalogVoters()
					require.ErrorContains(t, keepCatalog(c, voters[2]), "nothing to recover")
					crashAsEarlierRelease(c, version, voters[:divergedCount]...)
					c.StartServers(c.Servers...)
					requireSetUnavailable(c)
					require.Len(t, c.WaitForProblem(fault.KindCatalogDiverged).Nodes, divergedCount)
					require.Contains(t, fmt.Sprint(c.GetStatus().ProblemDetails), "its catalog replicas differ")
					require.ErrorContains(t, c.GetGateway().RecoverGroup(1), "--keep")
					require.Contains(t, c.GetGateway().SendS3Request(http.MethodPost, admin.PathPrefix+"v1/check-nodes",
						[]byte(`{"nodes":["`+voters[2].Name+`"]}`)).Body.String(), `"safe":false`)
					require.Empty(t, listKeepers(c))

					require.NoError(t, keepCatalog(c, voters[2]))
					c.ReleaseDeletionHolds()
					c.WaitUntilHealthy()
					require.ElementsMatch(t, voters[:2], listKeepers(c))
					requireCorrectAnswers(t, c, 10*time.Second)
				})
			})
		}
	}
}

// These are the steps of docs/procedures/disaster-recovery.md.
func TestOperatorSwitchesToAnotherDivergedCatalogAndBack(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		chosen, diverged := c.Servers[0], c.Servers[1]
		directories := map[*nodetest.Server]string{}
		for _, s := range c.Servers {
			directories[s], _, _ = strings.Cut(nodetest.ListCatalogFiles(s, "/db/")[0], "/")
		}
		crashAsEarlierRelease(c, 4, diverged)
		c.StartServers(c.Servers...)
		c.WaitForProblem(fault.KindCatalogDiverged)
		require.NoError(t, keepCatalog(c, chosen))
		c.ReleaseDeletionHolds()
		c.WaitUntilHealthy()
		switchCatalog := func(source *nodetest.Server, directory, savedName string) {
			c.CrashServers(c.Servers...)
			for _, s := range c.Servers {
				require.NoError(t, s.SSD.Rename(directories[s], savedName))
			}
			require.NoError(t, source.SSD.Rename(directory, directories[source]))
			c.StartServers(c.Servers...)
			time.Sleep(30 * time.Second)
			require.NoError(t, keepCatalog(c, source))
			c.ReleaseDeletionHolds()
			c.WaitUntilHealthy()
			time.Sleep(10 * time.Minute)
			c.RequireObjectsReadable()
		}
		kept, _, _ := strings.Cut(nodetest.ListCatalogFiles(diverged, ".kept-")[0], "/")
		body := make([]byte, 3<<20)
		require.Equal(t, http.StatusOK, chosen.SendS3Request(http.MethodPut, "/archive/later", body).Code)
		switchCatalog(diverged, kept, "first")
		require.Equal(t, http.StatusNotFound, chosen.SendS3Request(http.MethodGet, "/archive/later", nil).Code)
		c.Objects["/archive/later"] = body
		switchCatalog(chosen, "first", "second")
	})
}

func TestSetFromFormat3WaitsForEveryVoter(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(c *nodetest.Cluster, voters []*nodetest.Server){
		"it returns": func(c *nodetest.Cluster, voters []*nodetest.Server) { c.StartServers(voters[4]) },
		"it is fenced": func(c *nodetest.Cluster, voters []*nodetest.Server) {
			require.ErrorContains(c.T, keepCatalog(c, voters[1]), "--fence "+voters[4].Name)
			require.NoError(c.T, keepCatalog(c, voters[1], voters[4].Name))
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
				voters := c.ListCatalogVoters()
				crashAsEarlierRelease(c, 3)
				c.StartServers(voters[:4]...)
				require.Contains(t, c.WaitForProblem(fault.KindCatalogUncompared).Remedy, "--fence "+voters[4].Name)
				requireSetUnavailable(c)
				endWait(c, voters)
				c.WaitUntil("the set takes writes", func() bool {
					return c.GetGateway().SendS3Request(http.MethodPut, "/archive/written", nil).Code == http.StatusOK
				})
				c.RequireObjectsReadable()
			})
		})
	}
}

// The set has a member without a vote. The only intact voter stays down for longer than a vote does, and then reports damage.
func TestLossOfAVoterEndsNeitherADisputeNorAWait(t *testing.T) {
	for _, version := range []clustermap.FormatVersion{3, 4} {
		nodetest.RunWithSSDs(t, []int{7}, func(t *testing.T, c *nodetest.Cluster) {
			voters := c.ListCatalogVoters()
			require.Len(t, voters, 6)
			intact := voters[5]
			crashAsEarlierRelease(c, version, voters[:5]...)
			c.StartServers(slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return s == intact && version == 3 })...)
			time.Sleep(20 * time.Second)
			c.CrashServers(intact)
			time.Sleep(15 * time.Minute)
			requireSetUnavailable(c)
			c.StartServers(intact)
			for getReplica(intact) == nil {
				time.Sleep(time.Microsecond)
			}
			getReplica(intact).Group().Fail(drive.ErrCorrupt)
			time.Sleep(2 * time.Minute)
			requireSetUnavailable(c)
			require.NoError(t, keepCatalog(c, intact))
			c.ReleaseDeletionHolds()
			c.WaitUntilHealthy()
			requireCorrectAnswers(t, c, time.Second)
		})
	}
}

func TestSetAtFormat4ServesWithoutAnAbsentVoter(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		voters := c.ListCatalogVoters()
		crashAsEarlierRelease(c, 4)
		c.StartServers(voters[1:]...)
		time.Sleep(20 * time.Second) // A cold start waits 10 s for the last voter.
		requireCorrectAnswers(t, c, time.Second)
	})
}

func TestDivergedQuorumAtFormat4WaitsForAVoterThatIsSlowToBeCompared(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		voters := c.ListCatalogVoters()
		crashAsEarlierRelease(c, 4, voters[:2]...)
		for _, s := range voters[:2] {
			c.SetLinkConditions(s.Address, voters[2].Address, rpctest.Conditions{Delay: 100 * time.Millisecond})
		}
		c.StartServers(c.Servers...)
		requireSetUnavailable(c)
		c.WaitForProblem(fault.KindCatalogDiverged)
	})
}

// Nothing remains that they could be compared with.
func TestVotersThatAllDivergedAlikeAreNotDetected(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		crashAsEarlierRelease(c, 3, c.Servers...)
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestSetDropsNoExtentUntilTheOtherCatalogsAreReleased(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		voters := c.ListCatalogVoters()
		crashAsEarlierRelease(c, 4, voters[1])
		c.StartServers(c.Servers...)
		c.WaitForProblem(fault.KindCatalogDiverged)
		require.NoError(t, keepCatalog(c, voters[0]))
		c.ReleaseDeletionHolds()
		c.WaitUntilHealthy()
		path := "/" + nodetest.BucketName + "/large"
		versionID := c.GetGateway().SendS3Request(http.MethodPut, path, make([]byte, 70<<20)).Header().Get("X-Amz-Version-Id")
		require.Equal(t, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodDelete, path+"?versionId="+versionID, nil).Code)
		hasDropped := func() bool {
			return regexp.MustCompile(`dropped_extents_total\S* [1-9]`).MatchString(voters[0].ScrapeMetrics())
		}
		time.Sleep(time.Minute)
		require.False(t, hasDropped())
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPost, admin.PathPrefix+"v1/execute",
			[]byte(`{"operation_id":"a","command":"cluster release-extents","name":"1"}`)).Code)
		c.WaitUntil("the extent is dropped", hasDropped)
		require.Empty(t, listKeepers(c))
	})
}
