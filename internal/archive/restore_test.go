package archive_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestRestoreLosesOnlyWhatItReports(t *testing.T) {
	for _, absentCount := range []int{0, 2} {
		t.Run(fmt.Sprint(absentCount, " drives absent"), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{6, 3}, func(t *testing.T, c *nodetest.Cluster) {
				c.PutObjects(5, 300_000)
				deleted := putVersion(c, "/archive/deleted", []byte("returns"))
				drainStaging(c)
				staged := []string{putVersion(c, "/archive/small", []byte("staged")), putVersion(c, "/archive/large", make([]byte, 200_000))}
				time.Sleep(archiveDelay)
				members := listMembers(c, 1)
				blockArchive(members)
				blockTime := time.Now()
				time.Sleep(time.Second)
				unarchived := putVersion(c, "/archive/unarchived", []byte("lost"))
				sendRequest(c, http.StatusNoContent, http.MethodDelete, deleted, nil)

				loseSSDs(c, members, absentCount)
				require.Contains(t, c.WaitForProblem(control.ProblemCatalogLost).Remedy, "poolstore set restore")
				status := restoreSet(c, 1)
				require.WithinRange(t, status.RecoveryPoint, blockTime.Add(-archiveDelay), blockTime)
				c.RequireObjectsReadable()
				requireBody(c, deleted, []byte("returns"))
				sendRequest(c, http.StatusNotFound, http.MethodGet, unarchived, nil)
				var listed []string
				for _, version := range listLosses(c, 1).Versions {
					listed = append(listed, fmt.Sprintf("/%s/%s?versionId=%s", version.Bucket, version.Key, version.VersionID))
				}
				require.ElementsMatch(t, staged, listed)
				require.EqualValues(t, 200_006, status.LostBytes)
				require.NotEqual(t, unarchived, putVersion(c, "/archive/unarchived", []byte("new")))
				c.PutObjects(5, 300_000)
				c.RequireObjectsReadable()

				c.StartServers(members[:absentCount]...)
				for _, path := range staged {
					sendRequest(c, http.StatusNoContent, http.MethodDelete, path, nil)
				}
				release, err := control.NewSettingsRequest(settings.ReleaseDeletionHold{Sets: []clustermap.SetID{1}})
				require.NoError(t, err)
				c.RequireApplied(release)
				c.WaitUntilHealthy()
			})
		})
	}
}

func TestRestoredSetGivesTheVotesOfAbsentNodesToOthers(t *testing.T) {
	nodetest.RunWithNetwork(t, func(_ *testing.T, c *nodetest.Cluster) {
		c.HasSSDs, c.Parity = true, 3
		c.CreateCluster(10)
		drainStaging(c)
		absent := slices.DeleteFunc(c.ListCatalogVoters(), func(s *nodetest.Server) bool { return slices.Contains(c.ListControlVoters(), s) })
		absent = append(absent, slices.DeleteFunc(c.ListCatalogVoters(), func(s *nodetest.Server) bool { return slices.Contains(absent, s) })...)[:3]
		loseSSDs(c, append(absent, slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return slices.Contains(absent, s) })...), 3)
		restoreSet(c, 1)
		c.PutObjects(3, 100)
		c.RequireObjectsReadable()
	})
}

func TestRestoreFindsEveryBodyOfASlowStreamOfWrites(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		writeTimes := map[string]time.Time{}
		for range 20 { // One key, so that its extent is never idle.
			writeTimes[putVersion(c, "/archive/stream", []byte("body"))] = time.Now()
			time.Sleep(time.Minute)
		}
		loseSSDs(c, c.Servers, 0)
		lossTime := time.Now()
		restoreSet(c, 1)
		for path, writeTime := range writeTimes {
			if lossTime.Sub(writeTime) > extent.MaxStagingAge+time.Minute/2 {
				requireBody(c, path, []byte("body"))
			}
		}
	})
}

func TestRestoredSetKnowsLaterSettingsAndHoldsLockedDeletes(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		sendRequest(c, http.StatusOK, http.MethodPut, "/locked", nil, "x-amz-bucket-object-lock-enabled", "true")
		held := putVersion(c, "/locked/master", []byte("master"))
		drainStaging(c)
		members := listMembers(c, 1)
		blockArchive(members)
		sendRequest(c, http.StatusOK, http.MethodPut, held+"&legal-hold", []byte("<LegalHold><Status>ON</Status></LegalHold>"))
		sendRequest(c, http.StatusOK, http.MethodPut, "/later", nil)
		revision := c.GetAgent().GetSettings().Revision
		require.Less(t, getSummary(c, 1).Archive.SettingsRevision, revision)
		loseSSDs(c, members, 0)

		status := startRestore(c, 1)
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
			require.NotEqual(t, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodDelete, held, nil).Code)
		}
		followRestore(c, status)
		sendRequest(c, http.StatusForbidden, http.MethodDelete, held, nil)
		putVersion(c, "/later/key", []byte("body"))
		c.WaitUntil("the settings are archived", func() bool { return getSummary(c, 1).Archive.SettingsRevision > revision })
	})
}

func TestRestoreRefusesASetThatHasABetterWayOut(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{6, 3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		requireRefusal(t, c, 1, "set 1 has a leader")
		requireRefusal(t, c, 7, "set 7 does not exist")
		_, err := newAdminClient(c).RestoreSet(t.Context(), nodetest.SecretKey, archive.RestoreRequest{Set: 1})
		require.ErrorContains(t, err, "needs the cluster secret")

		members, survivor := listMembers(c, 1), c.ListCatalogVoters()[1]
		loseSSDs(c, slices.DeleteFunc(slices.Clone(members), func(s *nodetest.Server) bool { return s == survivor }), 0)
		time.Sleep(archiveDelay)
		requireRefusal(t, c, 1, fmt.Sprintf("on %s is at least as new as the archive", survivor.Name))

		loseSSDs(c, []*nodetest.Server{survivor}, 0)
		voters := c.ListControlVoters()
		absent := slices.DeleteFunc(slices.Clone(members), func(s *nodetest.Server) bool { return slices.Contains(voters[:3], s) })[:3]
		c.CrashServers(absent...)
		time.Sleep(archiveDelay)
		requireRefusal(t, c, 1, "only 3 drives of set 1 answer")

		c.StartServers(absent...)
		time.Sleep(archiveDelay)
		plan, err := newAdminClient(c).RestoreSet(t.Context(), nodetest.ClusterSecret,
			archive.RestoreRequest{Set: 1, LastResortOptions: control.LastResortOptions{IsDryRun: true}})
		require.NoError(t, err)
		require.Equal(t, archive.RestoreReady, plan.State)
		time.Sleep(archiveDelay)
		c.WaitForProblem(control.ProblemCatalogLost)
		restoreSet(c, 1)
		c.RequireObjectsReadable()
		requireRefusal(t, c, 1, "`poolstore set lost 1` describes its restore")
	})
}

// putLargeRecords adds about 2 KB of incompressible metadata to the log for each of count versions.
func putLargeRecords(c *nodetest.Cluster, count int) {
	for range count {
		path, metadata := fmt.Sprint("/archive/empty-", len(c.Objects)), ""
		for len(metadata) < 1900 {
			metadata += rand.Text()
		}
		sendRequest(c, http.StatusOK, http.MethodPut, path, nil, "x-amz-meta-filler", metadata)
		c.Objects[path] = nil
	}
}

func TestRestoreContinuesAfterACrashAtAnyStep(t *testing.T) {
	for _, syncCount := range []int32{1, 3, 6, 9, 12, 14, 16, 18, 20, 22, 25} {
		t.Run(fmt.Sprint("sync ", syncCount), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				drainStaging(c)
				restorer := c.ListCatalogVoters()[0]
				loseSSDs(c, listMembers(c, 1), 0)
				time.Sleep(archiveDelay)
				var count atomic.Int32
				isReached := make(chan struct{})
				restorer.SSD.SetFaultHook(func(operation drivetest.Operation, _ string) error {
					if operation == drivetest.OperationSync && count.Add(1) == syncCount {
						close(isReached)
						time.Sleep(time.Millisecond)
					}
					return nil
				})
				status := startRestore(c, 1)
				<-isReached
				c.CrashServers(restorer)
				if syncCount%2 == 0 { // Otherwise another voter takes over, and this one returns to a restored set.
					c.StartServers(restorer)
				}
				followRestore(c, status)
				if restorer.Node == nil {
					c.StartServers(restorer)
				}
				c.PutObjects(3, 100)
				time.Sleep(archiveDelay)
				c.RequireObjectsReadable()
				require.Empty(t, nodetest.ListCatalogFiles(restorer, ".restoring"))
			})
		})
	}
}

func TestRestoreListsMoreLostVersionsThanOnePageHolds(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		var paths []string
		for index := range 300 {
			paths = append(paths, putVersion(c, fmt.Sprintf("/archive/%s%d", strings.Repeat("k", 900), index), []byte("staged")))
		}
		time.Sleep(archiveDelay)
		loseSSDs(c, listMembers(c, 1), 0)
		restoreSet(c, 1)
		before := listLosses(c, 1)
		require.Greater(t, before.PageCount, 1)
		require.Len(t, before.Versions, len(paths))

		for _, path := range paths {
			sendRequest(c, http.StatusNoContent, http.MethodDelete, path, nil)
		}
		startDecommission(c)
		c.RequireRunCompletes()
		require.Equal(t, []clustermap.SetID{2}, c.GetAgent().GetMap().ListLiveSets())
		require.Equal(t, before, listLosses(c, 1), "the report outlives its pool")
	})
}

func TestSetsAreRestoredInMidDecommission(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		for index := range 100 {
			path := fmt.Sprint("/archive/moved-", index)
			c.Objects[path] = bytes.Repeat([]byte{byte(index)}, 100_000)
			putVersion(c, path, c.Objects[path])
		}
		drainStaging(c)
		c.SetThrottle(100_000)
		startDecommission(c)
		for _, set := range []clustermap.SetID{2, 1} {
			count := getSummary(c, 1).Stored.Versions
			c.WaitUntil("versions have moved", func() bool { return getSummary(c, 1).Stored.Versions < count-10 })
			members := listMembers(c, set)
			blockArchive(members)
			time.Sleep(10 * time.Second)
			loseSSDs(c, members, 0)
			require.Zero(t, restoreSet(c, set).LostVersionCount)
			c.RequireObjectsReadable()
		}
		c.SetThrottle(100 << 20)
		run := c.RequireRunCompletes()
		require.EqualValues(t, len(c.Objects), run.MovedVersions)
		require.True(t, run.SafeToPowerOff)
	})
}

func TestRestoredSetRepeatsTheHandoffThatItHasLost(t *testing.T) {
	for name, set := range map[string]clustermap.SetID{"source": 1, "target": 2} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
				drainStaging(c)
				members := listMembers(c, set)
				blockArchive(members)
				startDecommission(c)
				time.Sleep(archiveDelay)
				if set == 1 {
					c.PutObjects(5, 100)
				}
				loseSSDs(c, members, 0)
				restoreSet(c, set)
				c.PutObjects(5, 100)
				c.RequireRunCompletes()
			})
		})
	}
}

func TestRestoreWaitsForASlowDriveThatHasTheOnlyCopyOfABlock(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		var before []int
		for _, s := range c.Servers {
			before = append(before, len(listPieces(s)))
		}
		version := putVersion(c, "/archive/last", nil)
		time.Sleep(archiveDelay)
		var storingMembers []*nodetest.Server
		for index, s := range c.Servers {
			if len(listPieces(s)) > before[index] {
				storingMembers = append(storingMembers, s)
			}
		}
		require.Len(t, storingMembers, 2)
		loseSSDsAndArchives(c, storingMembers[:1])
		time.Sleep(archiveDelay)
		storingMembers[1].Drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
			if name == archive.Directory {
				time.Sleep(4 * time.Second)
			}
			return nil
		})
		status := startRestore(c, 1)
		time.Sleep(archiveDelay)
		storingMembers[1].Drives[0].SetFaultHook(nil)
		followRestore(c, status)
		requireBody(c, version, nil)
	})
}

func TestRestoreNamesTheCommandThatEndsTheWaitForAnotherPool(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{6, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		c.CrashServers(listMembers(c, 3)...)
		loseSSDs(c, listMembers(c, 2), 0)
		status := startRestore(c, 2)
		c.WaitUntil("the restore names its obstacle", func() bool {
			next, err := c.GetGateway().GetServices().Archive.GetRestoreStatus(t.Context(), archive.RestoreQuery{Set: 2})
			return err == nil && strings.Contains(next.Obstacle, "poolstore cluster resume")
		})
		_, err := c.GetAgent().ResumeSets(t.Context(), control.ResumeRequest{Set: 2})
		require.NoError(t, err)
		c.StartServers(listMembers(c, 3)...)
		followRestore(c, status)
	})
}
