package archive_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

func requirePoolRetires(c *nodetest.Cluster) {
	c.T.Helper()
	startDecommission(c)
	require.True(c.T, c.RequireRunCompletes().SafeToPowerOff)
}

// putTieredVersion returns the path of a version in the tier COLD.
func putTieredVersion(c *nodetest.Cluster, body []byte) string {
	c.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
	sendRequest(c, http.StatusOK, http.MethodPut, "/masters", nil)
	sendRequest(c, http.StatusOK, http.MethodPut, "/masters/key", body)
	sendRequest(c, http.StatusOK, http.MethodPut, "/masters?lifecycle", []byte("<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+
		"<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition></Rule></LifecycleConfiguration>"))
	c.WaitUntil("the version is tiered", func() bool { return getSummary(c, 1).Stored.Tiered == 1 })
	return "/masters/key"
}

func TestVersionsOfADeletedBucketArePurgedAfterARestore(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		tiered := putTieredVersion(c, []byte("tiered"))
		sendRequest(c, http.StatusNoContent, http.MethodDelete, "/masters?lifecycle", nil)
		drainStaging(c)
		sendRequest(c, http.StatusOK, http.MethodPut, "/masters/staged", []byte("staged"))
		time.Sleep(archiveDelay)
		members := listMembers(c, 1)
		failArchiveWrites(members, syscall.ENOSPC) // DeleteBucket waits for any other archive.
		c.Tier.IsDown.Store(true)
		for _, path := range []string{tiered, "/masters/staged"} {
			sendRequest(c, http.StatusNoContent, http.MethodDelete, path, nil)
		}
		c.WaitForProblem(fault.ArchiveSuspended)
		sendRequest(c, http.StatusNoContent, http.MethodDelete, "/masters", nil)
		loseSSDs(c, members, 0)
		c.Tier.IsDown.Store(false)
		restoreSet(c, 1)
		time.Sleep(time.Minute)
		require.EqualValues(t, len(c.Objects)+2, getSummary(c, 1).Stored.Versions, "the hold keeps them")
		require.Len(t, c.Tier.ListKeys(), 1)

		c.ReleaseDeletionHolds()
		c.WaitUntil("the remote object is deleted", func() bool { return len(c.Tier.ListKeys()) == 0 })
		requirePoolRetires(c)
		c.RequireObjectsReadable()
	})
}

func TestRestoreRenewsTheRestoredCopiesThatItLoses(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		path := putTieredVersion(c, []byte("tiered"))
		drainStaging(c)
		sendRequest(c, http.StatusAccepted, http.MethodPost, path+"?restore", []byte("<RestoreRequest><Days>30</Days></RestoreRequest>"))
		time.Sleep(archiveDelay)
		restored := sendRequest(c, http.StatusOK, http.MethodHead, path, nil).Get("X-Amz-Restore")
		require.Contains(t, restored, `ongoing-request="false"`)

		loseSSDs(c, c.Servers, 0)
		restoreSet(c, 1)
		time.Sleep(time.Minute)
		c.Tier.SetObjects(map[string][]byte{})
		requireBody(c, path, []byte("tiered"))
		require.Equal(t, restored, sendRequest(c, http.StatusOK, http.MethodHead, path, nil).Get("X-Amz-Restore"))
	})
}

func TestDeadNodesCanBeReplacedAfterARestore(t *testing.T) {
	for _, shape := range []struct{ nodeCount, absentCount int }{{3, 1}, {5, 2}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{shape.nodeCount, 3}, func(t *testing.T, c *nodetest.Cluster) {
				members := listMembers(c, 1)
				c.RemoveControlVotes(members[:shape.absentCount])
				drainStaging(c)
				putVersion(c, "/archive/staged", make([]byte, 200_000))
				time.Sleep(archiveDelay)
				loseSSDs(c, members, shape.absentCount)
				status := startRestore(c, 1)
				time.Sleep(2 * time.Minute)
				if shape.absentCount > 1 { // A replacement needs every other node.
					c.RequireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{members[0].Name, members[1].Name}})
				}
				for _, dead := range members[:shape.absentCount] {
					c.AddServers(1)
					c.RequireApplied(control.Request{Kind: control.KindNodeReplace, Name: dead.Name})
					time.Sleep(time.Minute)
				}
				require.EqualValues(t, 1, followRestore(c, status).LostVersionCount)
				c.RequireObjectsReadable()
			})
		})
	}
}

func TestListOfARetiredSetSurvivesARestoreOfItsHeir(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		staged := putVersion(c, "/archive/staged", []byte("staged"))
		time.Sleep(archiveDelay)
		loseSSDs(c, listMembers(c, 1), 0)
		restoreSet(c, 1)
		sendRequest(c, http.StatusNoContent, http.MethodDelete, staged, nil)
		requirePoolRetires(c)

		loseSSDs(c, listMembers(c, 2), 0)
		restoreSet(c, 2)
		require.Len(t, listLosses(c, 1).Versions, 1)
	})
}

func TestLostNullVersionIsMarkedOnceItIsReadable(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		sendRequest(c, http.StatusOK, http.MethodPut, "/unversioned", nil)
		drainStaging(c)
		sendRequest(c, http.StatusOK, http.MethodPut, "/unversioned/key", []byte("staged"))
		time.Sleep(archiveDelay)
		loseSSDs(c, c.Servers, 0)
		restoreSet(c, 1)
		getLost := func() archive.LostVersion { return listLosses(c, 1).Versions[0] }
		require.False(t, getLost().IsReadable)
		sendRequest(c, http.StatusOK, http.MethodPut, "/unversioned/key", []byte("again"))
		require.True(t, getLost().IsReadable)
	})
}

func TestTierIsRemovedOnlyOnceItsLastDeleteIsArchived(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		path := putTieredVersion(c, []byte("tiered"))
		sendRequest(c, http.StatusNoContent, http.MethodDelete, "/masters?lifecycle", nil)
		sendRequest(c, http.StatusNoContent, http.MethodDelete, path, nil)
		c.WaitUntil("the remote object is deleted", func() bool { return len(c.Tier.ListKeys()) == 0 })
		unblock := blockArchive(c.Servers)
		time.Sleep(time.Second)
		c.RequireRefused(control.Request{Kind: control.KindTierRemove, Name: "COLD"}, "cannot check")
		unblock()
		time.Sleep(time.Minute)
		c.RequireApplied(control.Request{Kind: control.KindTierRemove, Name: "COLD"})
	})
}

func TestLostVersionIsMarkedOnceAJournalReturns(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		members := listMembers(c, 1)
		c.RemoveControlVotes(members[:1])
		drainStaging(c)
		for index := range 20 {
			putVersion(c, fmt.Sprint("/archive/staged-", index), make([]byte, 500<<(index%8)))
		}
		time.Sleep(archiveDelay)
		original := members[0].SSD.CrashClone(nil)
		loseSSDs(c, members, 1)
		require.Equal(t, 1, restoreSet(c, 1).AbsentMemberCount)
		members[0].SSD = original
		c.StartServers(members[0])
		time.Sleep(time.Minute)

		readableCount := 0
		for _, version := range listLosses(c, 1).Versions {
			response := c.GetGateway().SendS3Request(http.MethodGet, "/archive/"+version.Key+"?versionId="+version.VersionID, nil)
			if require.Equal(t, response.Code == http.StatusOK, version.IsReadable, version.Key); version.IsReadable {
				readableCount++
			}
		}
		require.NotZero(t, readableCount)
	})
}

func TestUncommittedTailDoesNotOutrankTheArchive(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		deposed := c.Servers[getSummary(c, 1).Leader-1]
		others := slices.DeleteFunc(listMembers(c, 1), func(s *nodetest.Server) bool { return s == deposed })
		c.CrashServers(others...)
		var writes sync.WaitGroup
		for index := range 200 {
			writes.Go(func() { deposed.SendS3Request(http.MethodPut, fmt.Sprint("/archive/uncommitted-", index), nil) })
			time.Sleep(2 * time.Millisecond)
		}
		writes.Wait()
		c.CrashServers(deposed)
		tail := deposed.SSD
		deposed.SSD = drivetest.NewFS()
		c.StartServers(append(others, deposed)...)
		c.WaitUntilHealthy()
		archived := putVersion(c, "/archive/archived", nil)
		time.Sleep(archiveDelay)

		installSSDs(c, append(others, deposed), []*drivetest.FS{drivetest.NewFS(), drivetest.NewFS(), tail})
		restoreSet(c, 1)
		requireBody(c, archived, nil)
	})
}

func TestRestoreBringsBackNoVersionOfADeletedBucket(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		sendRequest(c, http.StatusOK, http.MethodPut, "/masters", nil)
		sendRequest(c, http.StatusOK, http.MethodPut, "/masters/key", []byte("body"))
		time.Sleep(archiveDelay)
		members := listMembers(c, 1)
		unblock := blockArchive(members)
		sendRequest(c, http.StatusNoContent, http.MethodDelete, "/masters/key", nil)
		sendRequest(c, http.StatusServiceUnavailable, http.MethodDelete, "/masters", nil)
		unblock()
		sendRequest(c, http.StatusNoContent, http.MethodDelete, "/masters", nil)
		loseSSDs(c, members, 0)
		restoreSet(c, 1)
		require.EqualValues(t, len(c.Objects), getSummary(c, 1).Stored.Versions)
	})
}
