package node_test

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// denyWrites makes device behave as if another program took every block that is freed, until the next crash.
func denyWrites(device *drivetest.FS) {
	device.SetFaultHook(func(operation drivetest.Operation, _ string) error {
		if operation == drivetest.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
}

// requireWaitingForSpace checks that set 1 answers nothing, and that no override is suggested or accepted.
func requireWaitingForSpace(c *nodetest.Cluster) {
	c.T.Helper()
	response := c.GetGateway().SendS3Request(http.MethodGet, fmt.Sprintf("/%s/key-%d", nodetest.BucketName, len(c.Objects)-1), nil)
	require.Equal(c.T, http.StatusServiceUnavailable, response.Code)
	require.ErrorContains(c.T, c.GetGateway().RecoverGroup(1), "nothing was changed")
	c.WaitForProblem(control.ProblemSetUnavailable)
	problems := fmt.Sprint(c.GetStatus().ProblemDetails)
	require.Contains(c.T, problems, "free space")
	require.NotContains(c.T, problems, "cluster recover")
}

func TestFullReplicaKeepsTheWritesThatASlowVoterHasNotStored(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second) // the preferred leader takes over
		voters := c.ListCatalogVoters()
		lost, full, slow := voters[0], voters[1], voters[2]
		release := make(chan struct{})
		slow.SSD.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "/log/") {
				<-release
				return syscall.EIO
			}
			return nil
		})
		c.PutObjects(50, 100)
		c.CrashServers(full)
		denyWrites(full.SSD)
		c.StartServers(full)
		time.Sleep(8 * time.Second)
		close(release)
		c.CrashServers(voters...)

		lost.SSD = drivetest.NewFS()
		denyWrites(full.SSD)
		c.StartServers(voters...)
		time.Sleep(time.Minute)
		require.NotEmpty(t, nodetest.ListCatalogFiles(full, "/log/"))
		requireWaitingForSpace(c)
		full.SSD.SetFaultHook(nil)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestFullReplicasAreNotOverridden(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers[2])
		c.PutObjects(50, 100)
		c.CrashServers(c.Servers...)
		denyWrites(c.Servers[0].SSD)
		denyWrites(c.Servers[1].SSD)
		c.StartServers(c.Servers...)
		time.Sleep(time.Minute)
		requireWaitingForSpace(c)
		c.Servers[0].SSD.SetFaultHook(nil) // The other one answers polls from its log.
		time.Sleep(time.Minute)
		c.RequireObjectsReadable()
	})
}

// leaveWritesOnAFullVoter restarts the cluster so that only the first server, whose SSD is full, has the result of write.
func leaveWritesOnAFullVoter(c *nodetest.Cluster, write func()) {
	c.CrashServers(c.Servers[2])
	image := c.Servers[1].SSD.CrashClone(nil)
	write()
	c.CrashServers(c.Servers...)
	denyWrites(c.Servers[0].SSD)
	c.Servers[1].SSD = image
	c.StartServers(c.Servers...)
	time.Sleep(time.Minute)
}

// writeUntilLogIsTruncated makes the first server drop the entries that a crashed voter lacks.
func writeUntilLogIsTruncated(c *nodetest.Cluster) {
	firstSegment := nodetest.ListCatalogFiles(c.Servers[0], "/log/")[0]
	for len(nodetest.ListCatalogFiles(c.Servers[0], "/log/")) == 1 {
		c.PutObjects(50, 100)
	}
	time.Sleep(11 * time.Minute) // A leader keeps them for 10 minutes.
	require.Empty(c.T, nodetest.ListCatalogFiles(c.Servers[0], firstSegment))
	require.NoError(c.T, c.Servers[0].SSD.SyncDirectory(path.Dir(firstSegment))) // or the crash restores the segment
}

func TestRolledBackVoterCopiesTheWritesOfAFullOne(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		leaveWritesOnAFullVoter(c, func() { c.PutObjects(50, 100) })
		c.RequireObjectsReadable()
		c.Servers[0].SSD.SetFaultHook(nil)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestRolledBackVoterWaitsForAFullOne(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		leaveWritesOnAFullVoter(c, func() { writeUntilLogIsTruncated(c) })
		requireWaitingForSpace(c)
		c.Servers[0].SSD.SetFaultHook(nil)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestStoppedReplicaIsDeletedOnlyAfterAnIdleMemberHasItsVote(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 4, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
				c.HasSSDs, c.Parity = true, 1
				c.CreateCluster(nodeCount)
				full, hasIdleMember := c.ListCatalogVoters()[1], nodeCount > 4
				c.CrashServers(full)
				denyWrites(full.SSD)
				c.StartServers(full)
				time.Sleep(3 * time.Minute)
				require.Equal(t, hasIdleMember, !slices.Contains(c.ListCatalogVoters(), full))
				require.Equal(t, hasIdleMember, len(nodetest.ListCatalogFiles(full, "/log/")) == 0)
				c.PutObjects(5, 100)
				c.RequireObjectsReadable()
			})
		})
	}
}

func TestCorruptReplicasAreKeptUntilTheirGroupsHaveRecovered(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		time.Sleep(2 * time.Minute) // An idle replica with two log segments flushes its state.
		c.CrashServers(c.Servers...)
		corrupt := c.Servers[0]
		require.True(t, corrupt.Drives[0].FlipBit("control/voter/state", 20))
		for _, name := range nodetest.ListCatalogFiles(corrupt, "/db/OPTIONS") {
			require.True(t, corrupt.SSD.FlipBit(name, 0))
		}
		listLogs := func() []string {
			return append(nodetest.ListCatalogFiles(corrupt, "/log/"), corrupt.Drives[0].ListFiles("control/voter/log")...)
		}
		logs := listLogs()
		c.StartServers(corrupt)
		time.Sleep(3 * time.Minute)
		require.Equal(t, logs, listLogs())

		c.StartServers(c.Servers[1:]...)
		c.WaitUntilHealthy()
		c.CrashServers(c.Servers[1])
		c.SetThrottle(1)
		c.RequireObjectsReadable()
	})
}

func TestSwappedDrivesLeaveTheSSDOnceTheirSetIsRebuilt(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		s := c.Servers[1]
		listDirectories := func() []string {
			names, err := s.SSD.List(".")
			require.NoError(t, err)
			return names
		}
		for range 3 {
			c.PutObjects(3, 100_000)
			former := listDirectories()
			c.CrashServers(s)
			s.Drives[0] = drivetest.NewFS()
			c.CrashServers(c.Servers[2])
			c.StartServers(s)
			time.Sleep(2 * time.Minute)
			require.Subset(t, listDirectories(), former)
			c.StartServers(c.Servers[2])
			c.WaitUntilHealthy()
			c.WaitUntil("the former drive's directories are deleted", func() bool {
				return !slices.ContainsFunc(listDirectories(), func(name string) bool { return slices.Contains(former, name) })
			})
		}
		c.CrashServers(c.Servers[2:4]...)
		c.RequireObjectsReadable()
	})
}

func TestMemberThatCannotReadItsMapDoesNotOfferItsDrivesAsEmpty(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		s := c.Servers[0]
		c.CrashServers(s)
		s.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationOpen && strings.HasPrefix(name, "control/") {
				return syscall.EMFILE
			}
			return nil
		})
		require.ErrorIs(t, c.StartServer(s), syscall.EMFILE)
	})
}

func TestStatusSuggestsAnOverrideOnlyIfWaitingCannotHelp(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		isSuggested := func() bool { return strings.Contains(fmt.Sprint(c.GetStatus().ProblemDetails), "cluster recover") }
		c.CrashServers(c.Servers[:2]...)
		c.Servers[0].SSD = drivetest.NewFS()
		c.StartServers(c.Servers[:2]...)
		c.WaitUntil("the cluster is healthy", func() bool {
			require.False(t, isSuggested())
			return c.GetStatus().Health == control.Healthy
		})

		c.CrashServers(c.Servers...)
		c.Servers[0].SSD, c.Servers[1].SSD = drivetest.NewFS(), drivetest.NewFS()
		c.StartServers(c.Servers...)
		c.WaitUntil("the status suggests an override", isSuggested)
	})
}

func TestReplicaOfAReplacedNodeStaysUntilItsVoteIsRemoved(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		replaced := c.Servers[0]
		c.CrashServers(replaced)
		logs := nodetest.ListCatalogFiles(replaced, "/log/")
		successor := c.AddServers(1)[0]
		c.CrashServers(successor)
		// The successor has the same SSD, and its replica cannot take the vote over.
		successor.SSD = replaced.SSD
		successor.SSD.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "/log/") {
				return syscall.ENOSPC
			}
			return nil
		})
		c.StartServers(successor)
		c.RequireApplied(control.Request{Kind: control.KindNodeReplace, Name: replaced.Name})
		time.Sleep(3 * time.Minute)
		require.Subset(t, nodetest.ListCatalogFiles(successor, "/log/"), logs)

		successor.SSD.SetFaultHook(nil)
		c.WaitUntil("the former replica is deleted", func() bool { return len(nodetest.ListCatalogFiles(successor, logs[0])) == 0 })
	})
}

func TestRemovedReplicaIsDeletedAlthoughItsSuccessorLacksSpace(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		corrupt := c.Servers[0]
		c.CrashServers(corrupt)
		for _, name := range nodetest.ListCatalogFiles(corrupt, "/db/OPTIONS") {
			require.True(t, corrupt.SSD.FlipBit(name, 0))
		}
		// The first deletion ends after its rename, and only a second one frees space.
		var removalCount atomic.Int64
		corrupt.SSD.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationMetadata && strings.Contains(name, ".removed-") && removalCount.Add(1) == 1 ||
				operation == drivetest.OperationWrite && removalCount.Load() == 1 {
				return syscall.ENOSPC
			}
			return nil
		})
		c.StartServers(corrupt)
		time.Sleep(time.Minute)
		c.WaitUntilHealthy()
		require.Greater(t, removalCount.Load(), int64(1))
	})
}
