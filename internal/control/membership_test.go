package control_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func (c *testCluster) listVoterNames() (names []string) {
	for _, node := range c.getStatus().Nodes {
		if node.ControlVoter {
			names = append(names, node.Name)
		}
	}
	return names
}

// requireRebuilt waits until the cluster calls itself healthy, and proves it by reading without two other nodes.
func (c *testCluster) requireRebuilt(others ...*server) {
	c.t.Helper()
	c.waitUntilHealthy()
	c.crashServers(others...)
	c.requireObjectsReadable()
}

func TestRacingInitsCreateOneCluster(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, c *testCluster) {
		outcomes := make(chan control.OperationState, 3)
		for _, s := range c.addServers(3) {
			go func() {
				operation, _ := s.GetAgent().Execute(t.Context(),
					control.Request{ID: s.name, Kind: control.KindClusterInit,
						Key: clustermap.AccessKey{ID: accessKey, Secret: secretKey}})
				outcomes <- operation.State
			}()
		}
		require.ElementsMatch(t, []control.OperationState{control.OperationApplied, control.OperationRefused,
			control.OperationRefused},
			[]control.OperationState{<-outcomes, <-outcomes, <-outcomes})
		c.waitUntilHealthy()
	})
}

func TestWipedNodeRejoinsWithoutAnOperator(t *testing.T) {
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		wiped := c.servers[0]
		c.crashServers(wiped)
		wiped.drives[0] = drivetest.NewFS()
		c.startServers(wiped)
		c.requireRebuilt(c.servers[1], c.servers[2])
		require.EqualValues(t, 1, wiped.GetAgent().GetNodeID())
	})
}

func TestNodeReplace(t *testing.T) {
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		dead := c.servers[0]
		c.crashServers(dead)
		c.addServers(1)
		require.Equal(t, "node-1 with node-7",
			c.requireApplied(control.Request{Kind: control.KindNodeReplace, Name: "node-1"}).Subject)
		require.Equal(t, control.Degraded, c.getStatus().Health)
		c.startServers(dead)
		require.ErrorContains(t, dead.GetAgent().Sync(t.Context()), "evicted")
		c.requireRebuilt(c.servers[1], c.servers[2])
	})
}

func TestEmptiedNodeIsReplacedByItselfOrKeepsItsIdentity(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 250 * time.Millisecond {
		runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
			c.SetConditions(rpctest.Conditions{Delay: 20 * time.Millisecond})
			wiped := c.servers[0]
			c.crashServers(wiped)
			wiped.drives[0] = drivetest.NewFS()
			time.Sleep(5*time.Second + delay)
			c.startServers(wiped)
			t.Log(c.executeCommand(control.Request{Kind: control.KindNodeReplace, Name: wiped.name,
				Replacement: wiped.address}))
			c.waitUntilHealthy()
		})
	}
}

func TestDriveReplace(t *testing.T) {
	runWithCluster(t, []int{6}, func(_ *testing.T, c *testCluster) {
		owner, request := c.servers[0], control.Request{Kind: control.KindDriveReplace, Name: "node-1:/d1"}
		c.requireRefused(request, "no spare drive")
		c.crashServers(owner)
		owner.drives = append(owner.drives, drivetest.NewFS())
		c.startServers(owner)
		c.waitUntilHealthy()
		owner.drives[0].FailOperations()
		c.putObjects(5, 100)
		c.waitUntil("the drive is reported as failed", func() bool {
			return c.getStatus().Drives[0].State == control.HealthFailed
		})
		c.requireApplied(request)
		c.requireRebuilt(c.servers[1], c.servers[2])
	})
}

func TestWorkingDriveIsReplacedByASpareOfItsNode(t *testing.T) {
	runWithCluster(t, []int{6}, func(_ *testing.T, c *testCluster) {
		owner := c.servers[0]
		c.crashServers(owner)
		owner.drives = append(owner.drives, drivetest.NewFS())
		c.startServers(owner)
		c.waitUntilHealthy()
		c.requireApplied(control.Request{Kind: control.KindDriveReplace, Name: "node-1:/d1"})
		c.requireRebuilt(c.servers[1], c.servers[2])
	})
}

func TestPoolWithDeadNodesIsDecommissionedAfterEviction(t *testing.T) {
	runWithCluster(t, []int{6, 5}, func(t *testing.T, c *testCluster) {
		c.crashServers(c.servers[0], c.servers[1])
		c.requireRefused(startDecommission, "node-1, node-2")
		c.requireRefused(control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-1"}}, "node-2")
		c.requireRefused(control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-1", "node-2", "node-3"}},
			"would lose access to its data")
		c.requireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-1", "node-2"}})
		c.requireApplied(startDecommission)
		require.True(t, c.requireRunCompletes().SafeToPowerOff)
		c.crashServers(c.servers...)
		c.startServers(c.servers[6:]...)
		c.waitUntilHealthy()
		c.requireObjectsReadable()
	})
}

func TestVoterThatStaysDownIsReplaced(t *testing.T) {
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		voter := c.getLeader()
		c.crashServers(voter)
		time.Sleep(20 * time.Second)
		require.Contains(t, c.listVoterNames(), voter.name)
		c.waitUntil("the node loses its vote", func() bool { return !slices.Contains(c.listVoterNames(), voter.name) })
		require.Len(t, c.listVoterNames(), 5)
		c.startServers(voter)
		c.waitUntil("the node deletes its replica", func() bool {
			return len(voter.drives[0].ListFiles("control/voter")) == 0
		})
	})
}

func TestRolledBackNodeCatchesUpAfterEveryVoterItKnewIsGone(t *testing.T) {
	runWithCluster(t, []int{5, 6}, func(t *testing.T, c *testCluster) {
		stale := c.servers[7]
		oldDrive := stale.drives[0].CrashClone(nil)
		c.requireApplied(startDecommission)
		c.requireRunCompletes()
		c.crashServers(c.servers[:5]...)
		c.requireApplied(control.Request{Kind: control.KindPoolRemove, Name: "pool-1"})
		c.crashServers(stale)
		stale.drives[0] = oldDrive
		c.startServers(stale)
		c.waitUntilHealthy()
		require.Equal(t, c.getAgent().GetMap(), stale.GetAgent().GetMap())
		require.Len(t, stale.GetAgent().GetMap().Pools, 1)
	})
}

func TestDamagedControlFilesOfOneNodeAreReplaced(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		c.requireApplied(startRebalance)
		before := c.requireRunCompletes()
		c.crashServers(c.servers...)
		damaged := c.servers[0].drives[0]
		for _, name := range damaged.ListFiles("control") {
			require.True(t, damaged.FlipBit(name, 40))
		}
		c.startServers(c.servers...)
		c.waitUntilHealthy()
		time.Sleep(15 * time.Second)
		c.crashServers(c.servers[1], c.servers[2]) // the quorum now needs the damaged voter
		require.Equal(t, before, *c.getStatus().Run)
	})
}

func TestDamagedControlFilesDoNotAccumulateUntilAPowerLoss(t *testing.T) {
	runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
		c.putObjects(3, 100)
		for _, s := range c.servers {
			for _, name := range s.drives[0].ListFiles("control") {
				require.True(t, s.drives[0].FlipBit(name, 20))
			}
			time.Sleep(2 * control.ScrubInterval)
		}
		c.crashServers(c.servers...)
		c.startServers(c.servers...)
		c.waitUntilHealthy()
		c.requireObjectsReadable()
	})
}

func TestNodeRestartsAtAnotherAddress(t *testing.T) {
	runWithCluster(t, []int{5}, func(t *testing.T, c *testCluster) {
		c.crashServers(c.servers[1])
		c.servers[1].address = "elsewhere:9001"
		c.startServers(c.servers[1])
		c.waitUntilHealthy()
		require.Equal(t, "elsewhere:9001", c.getStatus().Nodes[1].Address)
	})
}

func TestFullSetHandsOffItsSlots(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		for _, s := range c.servers[:3] {
			usage, err := s.drives[0].GetUsage()
			require.NoError(t, err)
			s.drives[0].SetCapacity((usage.TotalBytes-usage.AvailableBytes)*4/3 + 16<<20)
		}
		c.putObjects(60, 1<<20) // faster than any periodic poll
		pools := c.getStatus().Pools
		require.Zero(t, pools[0].SlotCount)
		require.NotZero(t, pools[1].VersionCount)
		c.requireObjectsReadable()
	})
}

func TestForcedRecoveryAfterLosingMostControlVoters(t *testing.T) {
	runWithCluster(t, []int{5, 5}, func(t *testing.T, c *testCluster) {
		c.crashServers(c.servers...)
		c.startServers(c.servers[3:]...)
		_, err := c.getAgent().GetStatus(t.Context())
		require.ErrorIs(t, err, control.ErrUnavailable)
		fenced := []string{"node-1", "node-2", "node-3"}
		require.NoError(t, c.getAgent().ForceRecovery(t.Context(), 0, "operator", fenced...))
		history, err := c.getAgent().ListOperations(t.Context(), "")
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(history, func(operation control.Operation) bool {
			return operation.Kind == "cluster recover" && operation.Actor == "operator"
		}))

		require.NoError(t, c.getAgent().ForceRecovery(t.Context(), 1, "operator", fenced...))
		for _, s := range c.servers[:3] {
			s.drives[0] = drivetest.NewFS()
		}
		c.startServers(c.servers[:3]...)
		time.Sleep(30 * time.Second)
		for _, name := range fenced {
			c.requireApplied(control.Request{Kind: control.KindDriveReplace, Name: name + ":/d1", Force: true})
		}
		require.EqualValues(t, 13, c.getAgent().GetMap().LastIDs.Drive)
		time.Sleep(10 * time.Second)
		c.putObjects(5, 100)
		c.requireApplied(startDecommission)
	})
}

func TestEvictionDoesNotCountADriveUnderRebuild(t *testing.T) {
	runWithCluster(t, []int{6, 5}, func(t *testing.T, c *testCluster) {
		c.putObjects(1, 9<<20)
		wiped, release := c.servers[5], make(chan struct{})
		defer close(release)
		c.crashServers(wiped)
		wiped.drives[0] = drivetest.NewFS()
		wiped.drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "shards") {
				<-release
			}
			return nil
		})
		c.startServers(wiped)
		time.Sleep(10 * time.Second)
		require.Equal(t, control.Degraded, c.getStatus().Health)
		request := control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-1", "node-2"}}
		require.Contains(t, c.executeCommand(request).Message, "would lose access to its data")
		c.crashServers(c.servers[:2]...)
		time.Sleep(time.Minute)
		require.Contains(t, c.executeCommand(request).Message, "would lose access to its data")
	})
}

func TestStatusIsDegradedWhileARolledBackDriveLacksShards(t *testing.T) {
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		rolledBack := c.servers[5]
		backup := rolledBack.drives[0].CrashClone(nil)
		c.putObjects(1, 9<<20)
		c.crashServers(rolledBack)
		rolledBack.drives[0] = backup
		backup.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "shards") {
				return syscall.ENOMEM // It delays the rebuild, and says nothing about the drive.
			}
			return nil
		})
		c.startServers(rolledBack)
		time.Sleep(20 * time.Second)
		health, metrics := c.getStatus().Health, c.getLeader().scrapeMetrics()
		backup.SetFaultHook(nil)
		require.Equal(t, control.Degraded, health)
		require.Contains(t, metrics, `poolstore_cluster_sets{state="degraded"} 1`)
		require.Contains(t, metrics, `poolstore_cluster_drives{state="recovering"} 1`)
		c.waitUntilHealthy()
	})
}

func TestHotSwappedDriveOfAnotherClusterIsLeftAlone(t *testing.T) {
	foreignFiles := map[string][]byte{"drive.id": nil, "control/node": nil}
	versions := map[string]uint32{"drive.id": 2, "control/node": 1}
	runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
		for name := range foreignFiles {
			var err error
			foreignFiles[name], err = drive.ReadFile(c.servers[0].drives[0], name, versions[name])
			require.NoError(t, err)
		}
	})
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		swapped := c.servers[5].drives[0]
		for name, content := range foreignFiles {
			require.NoError(t, drive.WriteFile(swapped, name, versions[name], content))
		}
		time.Sleep(20 * time.Second)
		require.Nil(t, c.getAgent().GetMap().GetDriveByUUID(string(foreignFiles["drive.id"])))
		content, err := drive.ReadFile(swapped, "control/node", 1)
		require.NoError(t, err)
		require.Equal(t, foreignFiles["control/node"], content)
	})
}
