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
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func listVoterNames(c *nodetest.Cluster) (names []string) {
	for _, node := range c.GetStatus().Nodes {
		if node.ControlVoter {
			names = append(names, node.Name)
		}
	}
	return names
}

// requireRebuilt waits until the cluster calls itself healthy, and proves it by reading without two other nodes.
func requireRebuilt(c *nodetest.Cluster, others ...*nodetest.Server) {
	c.T.Helper()
	c.WaitUntilHealthy()
	c.CrashServers(others...)
	c.RequireObjectsReadable()
}

func TestRacingInitsCreateOneCluster(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		outcomes := make(chan control.OperationState, 3)
		for _, s := range c.AddServers(3) {
			go func() {
				operation, _ := s.GetAgent().Execute(t.Context(),
					control.Request{ID: s.Name, Kind: control.KindClusterInit,
						Key: clustermap.AccessKey{ID: nodetest.AccessKey, Secret: nodetest.SecretKey}})
				outcomes <- operation.State
			}()
		}
		require.ElementsMatch(t, []control.OperationState{control.OperationApplied, control.OperationRefused,
			control.OperationRefused},
			[]control.OperationState{<-outcomes, <-outcomes, <-outcomes})
		c.WaitUntilHealthy()
	})
}

func TestWipedNodeRejoinsWithoutAnOperator(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		wiped := c.Servers[0]
		c.CrashServers(wiped)
		wiped.Drives[0] = drivetest.NewFS()
		c.StartServers(wiped)
		requireRebuilt(c, c.Servers[1], c.Servers[2])
		require.EqualValues(t, 1, wiped.GetAgent().GetNodeID())
	})
}

func TestNodeReplace(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		dead := c.Servers[0]
		c.CrashServers(dead)
		c.AddServers(1)
		require.Equal(t, "node-1 with node-7",
			c.RequireApplied(control.Request{Kind: control.KindNodeReplace, Name: "node-1"}).Subject)
		require.Equal(t, control.Degraded, c.GetStatus().Health)
		c.StartServers(dead)
		require.ErrorContains(t, dead.GetAgent().Sync(t.Context()), "evicted")
		requireRebuilt(c, c.Servers[1], c.Servers[2])
	})
}

func TestEmptiedNodeIsReplacedByItselfOrKeepsItsIdentity(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += 250 * time.Millisecond {
		nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
			c.SetConditions(rpctest.Conditions{Delay: 20 * time.Millisecond})
			wiped := c.Servers[0]
			c.CrashServers(wiped)
			wiped.Drives[0] = drivetest.NewFS()
			time.Sleep(5*time.Second + delay)
			c.StartServers(wiped)
			t.Log(c.ExecuteCommand(control.Request{Kind: control.KindNodeReplace, Name: wiped.Name,
				Replacement: wiped.Address}))
			c.WaitUntilHealthy()
		})
	}
}

func TestDriveReplace(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(_ *testing.T, c *nodetest.Cluster) {
		owner, request := c.Servers[0], control.Request{Kind: control.KindDriveReplace, Name: "node-1:/d1"}
		c.RequireRefused(request, "no spare drive")
		c.CrashServers(owner)
		owner.Drives = append(owner.Drives, drivetest.NewFS())
		c.StartServers(owner)
		c.WaitUntilHealthy()
		owner.Drives[0].FailOperations()
		c.PutObjects(5, 100)
		c.WaitUntil("the drive is reported as failed", func() bool {
			return c.GetStatus().Drives[0].State == control.HealthFailed
		})
		c.RequireApplied(request)
		requireRebuilt(c, c.Servers[1], c.Servers[2])
	})
}

func TestWorkingDriveIsReplacedByASpareOfItsNode(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(_ *testing.T, c *nodetest.Cluster) {
		owner := c.Servers[0]
		c.CrashServers(owner)
		owner.Drives = append(owner.Drives, drivetest.NewFS())
		c.StartServers(owner)
		c.WaitUntilHealthy()
		c.RequireApplied(control.Request{Kind: control.KindDriveReplace, Name: "node-1:/d1"})
		requireRebuilt(c, c.Servers[1], c.Servers[2])
	})
}

func TestPoolWithDeadNodesIsDecommissionedAfterEviction(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 5}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers[0], c.Servers[1])
		c.RequireRefused(startDecommission, "node-1, node-2")
		c.RequireRefused(control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-1"}}, "node-2")
		c.RequireRefused(control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-1", "node-2", "node-3"}},
			"would lose access to its data")
		c.RequireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-1", "node-2"}})
		c.RequireApplied(startDecommission)
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers[6:]...)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestVoterThatStaysDownIsReplaced(t *testing.T) {
	nodetest.RunWithCluster(t, []int{7}, func(t *testing.T, c *nodetest.Cluster) {
		voter := c.GetLeader()
		c.CrashServers(voter)
		time.Sleep(20 * time.Second)
		require.Contains(t, listVoterNames(c), voter.Name)
		c.WaitUntil("the node loses its vote", func() bool { return !slices.Contains(listVoterNames(c), voter.Name) })
		require.Len(t, listVoterNames(c), 6)
		c.StartServers(voter)
		c.WaitUntil("the node deletes its replica", func() bool {
			return len(voter.Drives[0].ListFiles("control/voter")) == 0
		})
	})
}

func TestRolledBackNodeCatchesUpAfterEveryVoterItKnewIsGone(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 6}, func(t *testing.T, c *nodetest.Cluster) {
		stale := c.Servers[7]
		oldDrive := stale.Drives[0].CrashClone(nil)
		c.RequireApplied(startDecommission)
		c.RequireRunCompletes()
		c.CrashServers(c.Servers[:5]...)
		c.RequireApplied(control.Request{Kind: control.KindPoolRemove, Name: "pool-1"})
		c.CrashServers(stale)
		stale.Drives[0] = oldDrive
		c.StartServers(stale)
		c.WaitUntilHealthy()
		require.Equal(t, c.GetAgent().GetMap(), stale.GetAgent().GetMap())
		require.Len(t, stale.GetAgent().GetMap().Pools, 1)
	})
}

func TestDamagedControlFilesOfOneNodeAreReplaced(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		before := c.RequireRunCompletes()
		c.CrashServers(c.Servers...)
		damaged := c.Servers[0].Drives[0]
		for _, name := range damaged.ListFiles("control") {
			require.True(t, damaged.FlipBit(name, 40))
		}
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		time.Sleep(15 * time.Second)
		c.CrashServers(c.Servers[1], c.Servers[2]) // the quorum now needs the damaged voter
		require.Equal(t, before, *c.GetStatus().Run)
	})
}

func TestDamagedControlFilesDoNotAccumulateUntilAPowerLoss(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(3, 100)
		for _, s := range c.Servers {
			for _, name := range s.Drives[0].ListFiles("control") {
				require.True(t, s.Drives[0].FlipBit(name, 20))
			}
			time.Sleep(2 * control.ScrubInterval)
		}
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestNodeRestartsAtAnotherAddress(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers[1])
		c.Readdress(c.Servers[1], "elsewhere:9001")
		c.StartServers(c.Servers[1])
		c.WaitUntilHealthy()
		require.Equal(t, "elsewhere:9001", c.GetStatus().Nodes[1].Address)
	})
}

func TestFullSetHandsOffItsSlots(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers[:3] {
			usage, err := s.Drives[0].GetUsage()
			require.NoError(t, err)
			s.Drives[0].SetCapacity((usage.TotalBytes-usage.AvailableBytes)*4/3 + 16<<20)
		}
		c.PutObjects(60, 1<<20) // faster than any periodic poll
		pools := c.GetStatus().Pools
		require.Zero(t, pools[0].SlotCount)
		require.NotZero(t, pools[1].VersionCount)
		c.RequireObjectsReadable()
	})
}

func TestForcedRecoveryAfterLosingMostControlVoters(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 5}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers[3:]...)
		_, err := c.GetAgent().GetStatus(t.Context())
		require.ErrorIs(t, err, control.ErrUnavailable)
		fenced := []string{"node-1", "node-2", "node-3"}
		require.NoError(t, c.GetGateway().RecoverGroup(0, fenced...))
		history, err := c.GetAgent().ListOperations(t.Context(), "")
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(history, func(operation control.Operation) bool {
			return operation.Kind == "cluster recover" && operation.Actor == control.ClusterSecretActor
		}))

		require.NoError(t, c.GetGateway().RecoverGroup(1, fenced...))
		lastDriveID := c.GetAgent().GetMap().LastIDs.Drive
		for _, s := range c.Servers[:3] {
			s.Drives[0] = drivetest.NewFS()
		}
		c.StartServers(c.Servers[:3]...)
		time.Sleep(30 * time.Second)
		for _, name := range fenced {
			// Once the other drives are replaced, the last one may be adopted before its command.
			operation := c.ExecuteCommand(control.Request{Kind: control.KindDriveReplace, Name: name + ":/d1", Force: true})
			if operation.State != control.OperationApplied {
				require.Equal(t, fenced[2], name, operation.Message)
				require.Contains(t, operation.Message, "no spare drive matches")
				require.Equal(t, lastDriveID+3, c.GetLeader().GetAgent().GetMap().LastIDs.Drive, "only its adoption excuses the refusal")
			}
		}
		require.Equal(t, lastDriveID+3, c.GetAgent().GetMap().LastIDs.Drive)
		time.Sleep(10 * time.Second)
		c.PutObjects(5, 100)
		c.RequireApplied(startDecommission)
	})
}

func TestEvictionDoesNotCountADriveUnderRebuild(t *testing.T) {
	nodetest.RunWithCluster(t, []int{7, 5}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(1, 9<<20)
		wiped, release := c.Servers[6], make(chan struct{})
		defer close(release)
		c.CrashServers(wiped)
		wiped.Drives[0] = drivetest.NewFS()
		wiped.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "shards") {
				<-release
			}
			return nil
		})
		c.StartServers(wiped)
		time.Sleep(10 * time.Second)
		require.Equal(t, control.Degraded, c.GetStatus().Health)
		request := control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-1", "node-2"}}
		require.Contains(t, c.ExecuteCommand(request).Message, "would lose access to its data")
		c.CrashServers(c.Servers[:2]...)
		time.Sleep(time.Minute)
		require.Contains(t, c.ExecuteCommand(request).Message, "would lose access to its data")
	})
}

func TestStatusIsDegradedWhileARolledBackDriveLacksShards(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		rolledBack := c.Servers[5]
		backup := rolledBack.Drives[0].CrashClone(nil)
		c.PutObjects(1, 9<<20)
		c.CrashServers(rolledBack)
		rolledBack.Drives[0] = backup
		backup.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "shards") {
				return syscall.ENOMEM // It delays the rebuild, and says nothing about the drive.
			}
			return nil
		})
		c.StartServers(rolledBack)
		time.Sleep(20 * time.Second)
		health, metrics := c.GetStatus().Health, c.GetLeader().ScrapeMetrics()
		backup.SetFaultHook(nil)
		require.Equal(t, control.Degraded, health)
		require.Contains(t, metrics, `poolstore_cluster_sets{state="degraded"} 1`)
		require.Contains(t, metrics, `poolstore_cluster_drives{state="recovering"} 1`)
		c.WaitUntilHealthy()
	})
}

func TestHotSwappedDriveOfAnotherClusterIsLeftAlone(t *testing.T) {
	foreignFiles := map[string][]byte{"drive.id": nil, "control/node": nil}
	versions := map[string]uint32{"drive.id": 2, "control/node": 1}
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for name := range foreignFiles {
			var err error
			foreignFiles[name], err = drive.ReadFile(c.Servers[0].Drives[0], name, versions[name])
			require.NoError(t, err)
		}
	})
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		swapped := c.Servers[5].Drives[0]
		for name, content := range foreignFiles {
			require.NoError(t, drive.WriteFile(swapped, name, versions[name], content))
		}
		time.Sleep(20 * time.Second)
		require.Nil(t, c.GetAgent().GetMap().GetDriveByUUID(string(foreignFiles["drive.id"])))
		content, err := drive.ReadFile(swapped, "control/node", 1)
		require.NoError(t, err)
		require.Equal(t, foreignFiles["control/node"], content)
	})
}
