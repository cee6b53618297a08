package archive_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/wait"
)

// runDrainCommand sends the requests of `poolstore staging drain`.
func runDrainCommand(c *nodetest.Cluster) error {
	_, err := newAdminClient(c).Execute(c.T.Context(), control.Request{Kind: control.KindStagingDrain})
	require.NoError(c.T, err)
	return newAdminClient(c).WaitUntilDrained(c.T.Context(), func(int, error) {})
}

func requireRestoreLosesNothing(c *nodetest.Cluster, servers []*nodetest.Server, absentCount int) {
	loseSSDs(c, servers, absentCount)
	require.Zero(c.T, restoreSet(c, 1).LostVersionCount)
	c.RequireObjectsReadable()
}

func TestSSDsMayBeLostAsSoonAsADrainReturns(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{6, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(30, 100)
		c.PutObjects(5, 300_000)
		require.NoError(t, runDrainCommand(c))
		requireRestoreLosesNothing(c, listMembers(c, 1), 2)
	})
}

func TestDrainEndsAlthoughClientsKeepWriting(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		var writer sync.WaitGroup
		defer writer.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		writer.Go(func() {
			for index := 0; wait.Sleep(ctx, 50*time.Millisecond) == nil; index++ {
				c.GetGateway().SendS3Request(http.MethodPut, fmt.Sprint("/archive/later-", index), []byte("body"))
			}
		})
		time.Sleep(time.Second)
		startTime := time.Now()
		require.NoError(t, runDrainCommand(c))
		require.Less(t, time.Since(startTime), 20*time.Second)
	})
}

func TestDrainWaitsForTheTailsThatAnAbsentDriveKeepsStaged(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{6, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(5, 300_000)
		members := listMembers(c, 1)
		c.CrashServers(members[0])
		startTime := time.Now()
		require.NoError(t, runDrainCommand(c))
		require.Less(t, time.Since(startTime), time.Minute)
		c.StartServers(members[0])
		requireRestoreLosesNothing(c, members, 2)
	})
}

func TestDrainEndsAfterARestoreHasLostBodies(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(archiveDelay)
		loseSSDs(c, listMembers(c, 1), 0)
		require.Positive(t, restoreSet(c, 1).LostVersionCount)
		require.NoError(t, runDrainCommand(c))
	})
}

func TestDrainEndsAfterAPowerLoss(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		require.NoError(t, runDrainCommand(c))
		requireRestoreLosesNothing(c, c.Servers, 0)
	})
}

func TestDrainFailsWhileASetCannotWrite(t *testing.T) {
	t.Parallel()
	for message, injectFault := range map[string]func(*nodetest.Cluster){
		"set 2 has no reachable leader": func(c *nodetest.Cluster) { c.CrashServers(listMembers(c, 2)...) },
		"set 1 has made no progress":    func(c *nodetest.Cluster) { blockArchive(listMembers(c, 1)) },
		"set 2 has made no progress": func(c *nodetest.Cluster) {
			failArchiveWrites(listMembers(c, 2), syscall.ENOSPC)
			c.RequireApplied(control.Request{Kind: control.KindKeyCreate, Key: clustermap.AccessKey{ID: "other", Secret: nodetest.SecretKey, Permission: clustermap.PermissionRead}})
			c.WaitForProblem(fault.ArchiveSuspended)
		},
	} {
		t.Run(message, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				injectFault(c)
				require.ErrorContains(t, runDrainCommand(c), message)
			})
		})
	}
}
