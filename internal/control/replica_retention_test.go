package control_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node"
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

func listCatalogFiles(s *server, infix string) []string {
	return slices.DeleteFunc(s.ssd.ListFiles("."), func(name string) bool {
		return !strings.HasPrefix(name, "catalog-") || !strings.Contains(name, infix)
	})
}

// requireWaitingForSpace checks that set 1 answers nothing, and that no override is suggested or accepted.
func (c *testCluster) requireWaitingForSpace() {
	c.t.Helper()
	response := c.getGateway().sendS3Request(http.MethodGet, fmt.Sprintf("/%s/key-%d", bucketName, len(c.objects)-1), nil)
	require.Equal(c.t, http.StatusServiceUnavailable, response.Code)
	require.ErrorContains(c.t, c.getAgent().ForceRecovery(c.t.Context(), 1, "operator"), "nothing was changed")
	c.waitForProblem(control.ProblemSetUnavailable)
	problems := fmt.Sprint(c.getStatus().ProblemDetails)
	require.Contains(c.t, problems, "free space")
	require.NotContains(c.t, problems, "cluster recover")
}

func TestFullReplicaKeepsTheWritesThatASlowVoterHasNotStored(t *testing.T) {
	runWithSSDs(t, []int{3}, func(t *testing.T, c *testCluster) {
		time.Sleep(10 * time.Second) // the preferred leader takes over
		voters := c.listCatalogVoters()
		lost, full, slow := voters[0], voters[1], voters[2]
		release := make(chan struct{})
		slow.ssd.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "/log/") {
				<-release
				return syscall.EIO
			}
			return nil
		})
		c.putObjects(50, 100)
		c.crashServers(full)
		denyWrites(full.ssd)
		c.startServers(full)
		time.Sleep(8 * time.Second)
		close(release)
		c.crashServers(voters...)

		lost.ssd = drivetest.NewFS()
		denyWrites(full.ssd)
		c.startServers(voters...)
		time.Sleep(time.Minute)
		require.NotEmpty(t, listCatalogFiles(full, "/log/"))
		c.requireWaitingForSpace()
		full.ssd.SetFaultHook(nil)
		c.waitUntilHealthy()
		c.requireObjectsReadable()
	})
}

func TestFullReplicasAreNotOverridden(t *testing.T) {
	runWithSSDs(t, []int{3}, func(_ *testing.T, c *testCluster) {
		c.crashServers(c.servers[2])
		c.putObjects(50, 100)
		c.crashServers(c.servers...)
		denyWrites(c.servers[0].ssd)
		denyWrites(c.servers[1].ssd)
		c.startServers(c.servers...)
		time.Sleep(time.Minute)
		c.requireWaitingForSpace()
		c.servers[0].ssd.SetFaultHook(nil) // The other one answers polls from its log.
		time.Sleep(time.Minute)
		c.requireObjectsReadable()
	})
}

func TestRolledBackVoterWaitsForAFullOne(t *testing.T) {
	runWithSSDs(t, []int{3}, func(_ *testing.T, c *testCluster) {
		c.crashServers(c.servers[2])
		image := c.servers[1].ssd.CrashClone(nil)
		c.putObjects(50, 100)
		c.crashServers(c.servers...)
		denyWrites(c.servers[0].ssd)
		c.servers[1].ssd = image
		c.startServers(c.servers...)
		time.Sleep(time.Minute)
		c.requireWaitingForSpace()
		c.servers[0].ssd.SetFaultHook(nil)
		c.waitUntilHealthy()
		c.requireObjectsReadable()
	})
}

func TestStoppedReplicaIsDeletedOnlyAfterAnIdleMemberHasItsVote(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runWithSSDs(t, []int{nodeCount}, func(t *testing.T, c *testCluster) {
				full, hasIdleMember := c.listCatalogVoters()[1], nodeCount > 3
				c.crashServers(full)
				denyWrites(full.ssd)
				c.startServers(full)
				time.Sleep(3 * time.Minute)
				require.Equal(t, hasIdleMember, !slices.Contains(c.listCatalogVoters(), full))
				require.Equal(t, hasIdleMember, len(listCatalogFiles(full, "/log/")) == 0)
				c.putObjects(5, 100)
				c.requireObjectsReadable()
			})
		})
	}
}

func TestCorruptReplicasAreKeptUntilTheirGroupsHaveRecovered(t *testing.T) {
	runWithSSDs(t, []int{3}, func(t *testing.T, c *testCluster) {
		c.crashServers(c.servers...)
		c.startServers(c.servers...)
		time.Sleep(2 * time.Minute) // An idle replica with two log segments flushes its state.
		c.crashServers(c.servers...)
		corrupt := c.servers[0]
		require.True(t, corrupt.drives[0].FlipBit("control/voter/state", 20))
		for _, name := range listCatalogFiles(corrupt, "/db/OPTIONS") {
			require.True(t, corrupt.ssd.FlipBit(name, 0))
		}
		listLogs := func() []string {
			return append(listCatalogFiles(corrupt, "/log/"), corrupt.drives[0].ListFiles("control/voter/log")...)
		}
		logs := listLogs()
		c.startServers(corrupt)
		time.Sleep(3 * time.Minute)
		require.Equal(t, logs, listLogs())

		c.startServers(c.servers[1:]...)
		c.waitUntilHealthy()
		c.crashServers(c.servers[1])
		c.setThrottle(1)
		c.requireObjectsReadable()
	})
}

func TestSwappedDrivesLeaveTheSSDOnceTheirSetIsRebuilt(t *testing.T) {
	runWithSSDs(t, []int{5}, func(t *testing.T, c *testCluster) {
		s := c.servers[1]
		listDirectories := func() []string {
			names, err := s.ssd.List(".")
			require.NoError(t, err)
			return names
		}
		for range 3 {
			c.putObjects(3, 100_000)
			former := listDirectories()
			c.crashServers(s)
			s.drives[0] = drivetest.NewFS()
			c.crashServers(c.servers[2])
			c.startServers(s)
			time.Sleep(2 * time.Minute)
			require.Subset(t, listDirectories(), former)
			c.startServers(c.servers[2])
			c.waitUntilHealthy()
			c.waitUntil("the former drive's directories are deleted", func() bool {
				return !slices.ContainsFunc(listDirectories(), func(name string) bool { return slices.Contains(former, name) })
			})
		}
		c.crashServers(c.servers[2:4]...)
		c.requireObjectsReadable()
	})
}

func TestEvictionOfAHealthyNodeNeedsForce(t *testing.T) {
	runWithCluster(t, []int{6}, func(_ *testing.T, c *testCluster) {
		c.waitUntilHealthy()
		request := control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-4", "node-5"}}
		c.requireRefused(request, "node-4, node-5")
		request.Force = true
		c.requireApplied(request)
	})
}

func TestMemberThatCannotReadItsMapDoesNotOfferItsDrivesAsEmpty(t *testing.T) {
	runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
		s := c.servers[0]
		c.crashServers(s)
		s.drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationOpen && strings.HasPrefix(name, "control/") {
				return syscall.EMFILE
			}
			return nil
		})
		var err error
		s.Node, err = node.Start(node.Config{
			Name: s.name, Network: c.NewHost(s.address), Drives: []node.DriveConfig{{Path: "/d1", FS: s.drives[0]}},
		})
		require.ErrorIs(t, err, syscall.EMFILE)
	})
}

func TestStatusSuggestsAnOverrideOnlyIfWaitingCannotHelp(t *testing.T) {
	runWithSSDs(t, []int{3}, func(t *testing.T, c *testCluster) {
		isSuggested := func() bool { return strings.Contains(fmt.Sprint(c.getStatus().ProblemDetails), "cluster recover") }
		c.crashServers(c.servers[:2]...)
		c.servers[0].ssd = drivetest.NewFS()
		c.startServers(c.servers[:2]...)
		c.waitUntil("the cluster is healthy", func() bool {
			require.False(t, isSuggested())
			return c.getStatus().Health == control.Healthy
		})

		c.crashServers(c.servers...)
		c.servers[0].ssd, c.servers[1].ssd = drivetest.NewFS(), drivetest.NewFS()
		c.startServers(c.servers...)
		c.waitUntil("the status suggests an override", isSuggested)
	})
}

func TestReplicaOfAReplacedNodeStaysUntilItsVoteIsRemoved(t *testing.T) {
	runWithSSDs(t, []int{3}, func(t *testing.T, c *testCluster) {
		replaced := c.servers[0]
		c.crashServers(replaced)
		logs := listCatalogFiles(replaced, "/log/")
		successor := c.addServers(1)[0]
		c.crashServers(successor)
		// The successor has the same SSD, and its replica cannot take the vote over.
		successor.ssd = replaced.ssd
		successor.ssd.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "/log/") {
				return syscall.ENOSPC
			}
			return nil
		})
		c.startServers(successor)
		c.requireApplied(control.Request{Kind: control.KindNodeReplace, Name: replaced.name})
		time.Sleep(3 * time.Minute)
		require.Subset(t, listCatalogFiles(successor, "/log/"), logs)

		successor.ssd.SetFaultHook(nil)
		c.waitUntil("the former replica is deleted", func() bool { return len(listCatalogFiles(successor, logs[0])) == 0 })
	})
}

func TestRemovedReplicaIsDeletedAlthoughItsSuccessorLacksSpace(t *testing.T) {
	runWithSSDs(t, []int{3}, func(t *testing.T, c *testCluster) {
		corrupt := c.servers[0]
		c.crashServers(corrupt)
		for _, name := range listCatalogFiles(corrupt, "/db/OPTIONS") {
			require.True(t, corrupt.ssd.FlipBit(name, 0))
		}
		// The first deletion ends after its rename, and only a second one frees space.
		var removalCount atomic.Int64
		corrupt.ssd.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationMetadata && strings.Contains(name, ".removed-") && removalCount.Add(1) == 1 ||
				operation == drivetest.OperationWrite && removalCount.Load() == 1 {
				return syscall.ENOSPC
			}
			return nil
		})
		c.startServers(corrupt)
		time.Sleep(time.Minute)
		c.waitUntilHealthy()
		require.Greater(t, removalCount.Load(), int64(1))
	})
}
