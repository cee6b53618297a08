package control_test

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

func listPoolServers(c *nodetest.Cluster, pool string) (servers []*nodetest.Server) {
	m := c.GetAgent().GetMap()
	for _, node := range m.Nodes {
		if m.GetPool(node.Pool).Name == pool {
			servers = append(servers, c.Servers[node.ID-1])
		}
	}
	return servers
}

func losePool(c *nodetest.Cluster, pool string) []*nodetest.Server {
	lost := listPoolServers(c, pool)
	c.CrashServers(lost...)
	time.Sleep(5 * time.Second)
	return lost
}

// abandonPool returns the plan of the dry run that precedes the command.
func abandonPool(c *nodetest.Cluster, pool string) control.AbandonmentPlan {
	c.T.Helper()
	return abandonTargets(c, control.AbandonmentTargets{Pools: []string{pool}})
}

func abandonTargets(c *nodetest.Cluster, targets control.AbandonmentTargets) control.AbandonmentPlan {
	c.T.Helper()
	plan, err := c.GetAgent().PlanAbandonment(c.T.Context(), targets)
	require.NoError(c.T, err)
	require.Nil(c.T, c.GetAgent().GetMap().FindAbandonment(plan.Sets[0].Set))
	operation, err := c.GetAgent().AbandonSets(c.T.Context(), control.Request{ID: control.NewOperationID(), Abandon: targets})
	require.NoError(c.T, err)
	require.Equal(c.T, control.OperationApplied, operation.State, operation.Message)
	require.Empty(c.T, operation.Message)
	return plan
}

// forgetLostObjects removes the objects that are gone from c.Objects. Each must be in a slot of an abandonment.
func forgetLostObjects(c *nodetest.Cluster) (lostCount int64) {
	c.T.Helper()
	m, bucket := c.GetAgent().GetMap(), c.GetAgent().GetSettings().GetBucket(nodetest.BucketName)
	for path := range c.Objects {
		if c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code != http.StatusNotFound {
			continue
		}
		slot := m.HashSlot(bucket.ID, strings.TrimPrefix(path, "/"+nodetest.BucketName+"/"))
		require.True(c.T, slices.ContainsFunc(m.Abandonments, func(abandonment clustermap.Abandonment) bool {
			return slices.ContainsFunc(abandonment.Slots, func(slots clustermap.SlotRange) bool { return slots.Contains(slot) })
		}), "%s is lost outside the reported slots", path)
		delete(c.Objects, path)
		lostCount++
	}
	return lostCount
}

// requireFullService checks reads, writes, listings and a change of the settings.
func requireFullService(c *nodetest.Cluster) {
	c.T.Helper()
	c.RequireObjectsReadable()
	for index := range 40 {
		path := fmt.Sprintf("/%s/new-%d", nodetest.BucketName, index)
		c.Objects[path] = []byte(path)
		putVersion(c, path, c.Objects[path])
	}
	response := c.GetGateway().SendS3Request(http.MethodGet, "/"+nodetest.BucketName+"?list-type=2", nil)
	require.Equal(c.T, http.StatusOK, response.Code, response.Body.String())
	require.Equal(c.T, len(c.Objects), strings.Count(response.Body.String(), "<Key>"))
	createLockedBucket(c, "bucket-"+control.NewOperationID())
}

// listSetFiles returns the files of a drive that hold bodies.
func listSetFiles(filesystem *drivetest.FS) []string {
	return slices.DeleteFunc(filesystem.ListFiles("."), func(name string) bool {
		return !strings.HasPrefix(name, "extents/")
	})
}

func releaseHolds(c *nodetest.Cluster) {
	c.T.Helper()
	var release settings.ReleaseDeletionHold
	for _, hold := range settings.DeletionHolds.List(c.GetAgent().GetSettings()) {
		release.Sets = append(release.Sets, hold.Set)
	}
	c.RequireApplied(newSettingsRequest(c.T, release))
}

// pauseInMidRun starts a run over enough data, and pauses it once a part has moved.
func pauseInMidRun(c *nodetest.Cluster, start control.Request) {
	c.T.Helper()
	c.PutObjects(200, 8<<10)
	c.SetThrottle(40 << 10)
	c.RequireApplied(start)
	c.WaitUntil("a part has moved", func() bool { return c.GetStatus().Run.MovedVersions >= 20 })
	c.RequireApplied(control.Request{Kind: control.KindPause})
	time.Sleep(30 * time.Second)
	require.Positive(c.T, c.GetStatus().Run.Account.Remaining.Versions)
}

func resumeAtFullSpeed(c *nodetest.Cluster) {
	c.SetThrottle(0)
	c.RequireApplied(control.Request{Kind: control.KindResume})
}

func getLastRun(c *nodetest.Cluster) control.RunStatus {
	runs, err := c.GetAgent().ListRuns(c.T.Context(), control.RunQuery{Limit: 1})
	require.NoError(c.T, err)
	return runs[0]
}

func requireAccountAddsUp(t *testing.T, account control.RunAccount, changed control.Counts) {
	t.Helper()
	require.True(t, account.Balanced)
	require.Equal(t, account.Sealed.Versions+changed.Versions,
		account.Moved.Versions+account.Bodiless.Versions+account.Deleted.Versions+account.Remaining.Versions+account.Abandoned.Versions, "%+v", account)
}

func TestAbandonedEmptyPoolNoLongerBlocksTheCluster(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		losePool(c, "pool-3")
		plan := abandonPool(c, "pool-3")
		require.Equal(t, []string{"node-7", "node-8", "node-9"}, plan.EvictedNodes)
		require.Empty(t, plan.Sets[0].SlotRanges)
		requireFullService(c)
		c.WaitUntilHealthy()
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
		c.RequireApplied(control.Request{Kind: control.KindPoolRemove, Name: "pool-3"})
		c.WaitUntilHealthy()
	})
}

func TestAbandonedTargetLeavesTheSourceReadable(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 6}, func(t *testing.T, c *nodetest.Cluster) {
		createLockedBucket(c, "locked")
		locked := putVersion(c, "/locked/key", []byte("a"))
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindPause}).State)
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}).State)
		hold := c.GetGateway().SendS3Request(http.MethodPut, locked+"&legal-hold", []byte("<LegalHold><Status>ON</Status></LegalHold>"))
		require.Equal(t, http.StatusOK, hold.Code, hold.Body.String())
		losePool(c, "pool-2")

		plan := abandonPool(c, "pool-2")
		require.Equal(t, []string{"0-65535"}, plan.Sets[0].SlotRanges)
		require.Equal(t, []string{"pool-1"}, plan.ReactivatedPools)
		require.Equal(t, http.StatusForbidden, c.GetGateway().SendS3Request(http.MethodDelete, locked, nil).Code, "the legal hold is lost")
		requireFullService(c)
		run := getLastRun(c)
		require.Equal(t, control.RunStopped, run.State)
		require.Zero(t, run.Account.Abandoned)
		requireAccountAddsUp(t, run.Account, control.Counts{})
		releaseHolds(c)
		require.Equal(t, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodDelete, locked, nil).Code)
		c.WaitUntilHealthy()
	})
}

func TestDecommissionFinishesAfterATargetIsAbandonedInMidRun(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		start := control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}
		pauseInMidRun(c, start)
		losePool(c, "pool-3")
		abandonPool(c, "pool-3")
		lostCount := forgetLostObjects(c)
		require.Positive(t, lostCount)
		require.Equal(t, lostCount, getLastRun(c).Account.Abandoned.Versions)
		requireFullService(c)

		resumeAtFullSpeed(c)
		c.RequireApplied(start)
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
		drain := getLastRun(c).Drain
		require.Equal(t, lostCount, drain.Abandoned.Versions)
		requireAccountAddsUp(t, drain.RunAccount, drain.ChangedBetweenRuns)
	})
}

func TestAbandonedSourceLeavesItsOwnersComplete(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]control.Request{
		"decommission": {Kind: control.KindDecommissionStart, Name: "pool-1"}, "rebalance": {Kind: control.KindRebalanceStart},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				pauseInMidRun(c, start)
				before := c.GetStatus().Run.Account
				losePool(c, "pool-1")
				abandonPool(c, "pool-1")
				forgetLostObjects(c)
				require.Len(t, c.Objects, int(before.Moved.Versions))
				account := getLastRun(c).Account
				require.Equal(t, before.Remaining, account.Abandoned)
				requireAccountAddsUp(t, account, control.Counts{})
				requireFullService(c)

				resumeAtFullSpeed(c)
				c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
				require.True(t, c.RequireRunCompletes().SafeToPowerOff)
			})
		})
	}
}

// The pool has a quorum of the former control voters, and all its drives.
func TestAbandonedPoolServesNothingWhenItReturns(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 6}, func(t *testing.T, c *nodetest.Cluster) {
		lost := losePool(c, "pool-1")
		require.True(t, abandonPool(c, "pool-1").OverridesControlGroup)
		paths := slices.Sorted(maps.Keys(c.Objects))
		require.EqualValues(t, 20, forgetLostObjects(c))
		files := listSetFiles(lost[0].Drives[0])
		require.NotEmpty(t, files)

		c.StartServers(lost...)
		for range 10 {
			for _, s := range lost {
				require.NotEqual(t, http.StatusOK, s.SendS3Request(http.MethodPut, paths[0], []byte("lost")).Code, s.Name)
				require.NotEqual(t, http.StatusOK, s.SendS3Request(http.MethodGet, paths[1], nil).Code, s.Name)
			}
		}
		require.Subset(t, listSetFiles(lost[0].Drives[0]), files)
		requireFullService(c)
		releaseHolds(c)
		c.WaitUntilHealthy()
	})
}

func TestAbandonedPoolStopsServingWhenItsPartitionHeals(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		lost := listPoolServers(c, "pool-1")
		c.Partition(nodetest.ListAddresses(lost), nodetest.ListAddresses(c.Servers[3:]))
		time.Sleep(5 * time.Second)
		abandonPool(c, "pool-1")
		c.Heal()
		time.Sleep(time.Minute)
		for _, s := range lost {
			require.NotEqual(t, http.StatusOK, s.SendS3Request(http.MethodPut, "/archive/key-0", []byte("lost")).Code, s.Name)
			require.Nil(t, s.GetServices().CatalogServer.GetSet(1), "%s could still delete remote objects", s.Name)
		}
	})
}

// runWithTwoDrives runs test on a pool with sets 1 and 2 on the same nodes, and a pool with sets 3 and 4.
func runWithTwoDrives(t *testing.T, test func(*testing.T, *nodetest.Cluster)) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 2
		c.CreateCluster(6, 6)
		test(t, c)
	})
}

// loseSetDrives replaces all drives of set but one by empty ones.
func loseSetDrives(c *nodetest.Cluster, set clustermap.SetID) {
	m := c.GetAgent().GetMap()
	for _, member := range m.GetSet(set).Members[1:] {
		s, index := c.Servers[member.Node-1], int(m.GetDrive(member.Drive).Path[2]-'1')
		c.CrashServers(s)
		s.Drives[index] = drivetest.NewFS()
	}
	c.StartServers(slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return s.Node != nil })...)
	time.Sleep(time.Minute)
}

func TestPoolRetiresAfterOneOfItsSetsIsAbandonedInMidRun(t *testing.T) {
	runWithTwoDrives(t, func(t *testing.T, c *nodetest.Cluster) {
		start := control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}
		pauseInMidRun(c, start)
		survivor := c.Servers[c.GetAgent().GetMap().GetSet(2).Members[0].Node-1]
		loseSetDrives(c, 2)
		files := listSetFiles(survivor.Drives[1])
		require.NotEmpty(t, files)

		plan := abandonTargets(c, control.AbandonmentTargets{Sets: []clustermap.SetID{2}})
		require.Empty(t, plan.EvictedNodes)
		require.Equal(t, []string{"pool-1"}, plan.DrainingPools)
		lostCount := forgetLostObjects(c)
		requireFullService(c)
		resumeAtFullSpeed(c)
		c.RequireApplied(start)
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
		drain := getLastRun(c).Drain
		require.Equal(t, lostCount, drain.Abandoned.Versions)
		require.Zero(t, drain.ChangedBetweenRuns)
		requireAccountAddsUp(t, drain.RunAccount, drain.ChangedBetweenRuns)
		require.Subset(t, listSetFiles(survivor.Drives[1]), files)
	})
}

// A set can lack its quorum while every node is up. Its drives here hold the control votes.
func TestAbandonedSetTakesItsControlVotesOffItsDrives(t *testing.T) {
	runWithTwoDrives(t, func(t *testing.T, c *nodetest.Cluster) {
		m := c.GetAgent().GetMap()
		for _, s := range c.Servers[:6] {
			c.CrashServers(s)
			require.NoError(t, s.Drives[0].RemoveAll("catalog"))
		}
		c.StartServers(c.Servers[:6]...)
		time.Sleep(time.Minute)
		require.True(t, slices.ContainsFunc(m.ControlVoters, func(voter clustermap.Member) bool { return m.GetDrive(voter.Drive).Set == 1 }))
		abandonTargets(c, control.AbandonmentTargets{Sets: []clustermap.SetID{1}})
		forgetLostObjects(c)
		requireFullService(c)
		releaseHolds(c)
		c.WaitUntilHealthy()
	})
}

func TestAbandonmentIsRefusedUnlessItsTargetIsLostAndAllOthersAnswer(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 3}, func(t *testing.T, c *nodetest.Cluster) {
		requireRefusal := func(targets control.AbandonmentTargets, reason string) {
			t.Helper()
			_, err := c.GetAgent().PlanAbandonment(t.Context(), targets)
			require.ErrorContains(t, err, reason)
			require.Contains(t, c.ExecuteCommand(control.NewAbandonRequest(targets)).Message, reason)
			require.Empty(t, c.GetAgent().GetMap().Abandonments)
		}
		secondPool := control.AbandonmentTargets{Pools: []string{"POOL-2"}}
		requireRefusal(control.AbandonmentTargets{}, "name at least one")
		requireRefusal(control.AbandonmentTargets{Sets: []clustermap.SetID{9}}, "set 9 does not exist")
		requireRefusal(secondPool, "set 2 of pool-2 has a quorum")
		c.CrashServers(c.Servers[7:]...)
		requireRefusal(secondPool, "still reaches node-7")
		c.CrashServers(c.Servers[6])
		dead := c.Servers[slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool { return !slices.Contains(c.ListControlVoters(), s) })]
		c.CrashServers(dead)
		requireRefusal(secondPool, "add --evict "+dead.Name)

		secondPool.Evict = []string{dead.Name}
		require.Contains(t, abandonTargets(c, secondPool).EvictedNodes, dead.Name)
		requireFullService(c)
	})
}

// An operator who reaches only a part of the cluster must not override the control group with it.
func TestAbandonmentOverridesTheControlGroupOnlyIfAllOtherNodesAnswer(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 6}, func(t *testing.T, c *nodetest.Cluster) {
		voters := c.ListControlVoters()
		absent := c.Servers[6+slices.IndexFunc(c.Servers[6:], func(s *nodetest.Server) bool { return !slices.Contains(voters, s) })]
		c.CrashServers(absent)
		losePool(c, "pool-1")
		request := control.Request{ID: "first", Abandon: control.AbandonmentTargets{Pools: []string{"pool-1"}}}
		_, err := c.GetAgent().AbandonSets(t.Context(), request)
		require.ErrorContains(t, err, "only 5 of 6 answer")
		require.Error(t, c.GetAgent().Sync(t.Context()))

		request.Abandon.Evict = []string{absent.Name}
		abandonTargets(c, request.Abandon)
		forgetLostObjects(c)
		requireFullService(c)
	})
}

// The lost set has neither acquired the slots that were sealed for it, nor sealed those that it loses.
func TestAbandonmentReplacesUnfinishedHandoffs(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
		c.RequireRunCompletes()
		pauseInMidRun(c, control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		lost := listPoolServers(c, "pool-3")
		for _, s := range lost {
			c.CrashServers(s)
			require.NoError(t, s.Drives[0].RemoveAll("catalog"))
		}
		c.StartServers(lost...)
		time.Sleep(time.Minute)
		require.Contains(t, c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"}).Message, "not yet applied")
		losePool(c, "pool-3")

		abandonPool(c, "pool-3")
		forgetLostObjects(c)
		requireFullService(c)
		resumeAtFullSpeed(c)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RequireRunCompletes()
		table, err := c.GetGateway().GetServices().Catalog.GetSlotStates(t.Context(), 2)
		require.NoError(t, err)
		require.False(t, catalog.SlotTable(table).HasSources())
	})
}

func TestNewControlLeaderCompletesAnAbandonment(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		pauseInMidRun(c, control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		losePool(c, "pool-3")
		time.Sleep(time.Minute) // The control votes leave the lost pool.
		leader := c.GetLeader()
		request := control.NewAbandonRequest(control.AbandonmentTargets{Pools: []string{"pool-3"}})
		request.ID = control.NewOperationID()
		agent := leader.GetAgent()
		go func() { _, _ = agent.Execute(t.Context(), request) }() // The crash ends it.
		for changed := agent.Changed(); !agent.GetMap().HasPendingAbandonment(); changed = agent.Changed() {
			<-changed
		}
		c.CrashServers(leader)
		// Until the slots have owners, a listing fails and omits nothing.
		c.WaitUntil("a listing succeeds", func() bool {
			return c.GetGateway().SendS3Request(http.MethodGet, "/archive?list-type=2", nil).Code == http.StatusOK
		})
		listing := c.GetGateway().SendS3Request(http.MethodGet, "/archive?list-type=2", nil).Body.Bytes()
		c.StartServers(leader)
		c.RequireApplied(request)
		forgetLostObjects(c)
		require.Len(t, c.Objects, bytes.Count(listing, []byte("<Key>")))
		requireFullService(c)
		c.WaitForProblem(control.ProblemDeletionsHeld)
	})
}

// An earlier owner has dropped the source while it was empty, and the source's release arrives after the abandonment.
func TestAbandonmentResealsTheSourcesThatItLists(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindPause}).State)
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindRebalanceStart}).State)
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindRebalanceStop}).State)
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"}).State)
		m := c.GetAgent().GetMap()
		losePool(c, "pool-3")
		abandonPool(c, "pool-3")

		getState := func(set clustermap.SetID, slot clustermap.Slot) *catalog.SlotState {
			table, err := c.GetGateway().GetServices().Catalog.GetSlotStates(t.Context(), set)
			require.NoError(t, err)
			return catalog.SlotTable(table).GetState(slot)
		}
		resealed := clustermap.Source{Set: 1, SealEpoch: c.GetAgent().GetMap().GetAbandonmentEpoch()}
		former := m.GetPool(2).FormerAssignments
		index := slices.IndexFunc(former, func(assignment clustermap.Assignment) bool { return m.GetAssignment(assignment.Slots.Last).Owner == 3 })
		slot := former[index].Slots.Last // It has gone from set 1 to set 2, and on to set 3.
		require.Equal(t, []clustermap.Source{resealed}, getState(2, slot).Sources)
		require.Equal(t, resealed.SealEpoch, getState(1, slot).Epoch)
		requireFullService(c)
	})
}

// Its nodes stay members, and its catalogs come back.
func TestAbandonedSetStaysStoppedWhenItsCatalogsReturn(t *testing.T) {
	runWithTwoDrives(t, func(t *testing.T, c *nodetest.Cluster) {
		pool := c.Servers[:6]
		exchangeCatalogs := func(from, to string) {
			c.CrashServers(pool...)
			for _, s := range pool {
				require.NoError(t, s.Drives[1].RemoveAll(to))
				if _, err := s.Drives[1].List(from); err == nil {
					require.NoError(t, s.Drives[1].Rename(from, to))
				}
			}
			c.StartServers(pool...)
			time.Sleep(time.Minute)
		}
		exchangeCatalogs("catalog", "original")
		abandonTargets(c, control.AbandonmentTargets{Sets: []clustermap.SetID{2}})
		exchangeCatalogs("original", "catalog")
		for _, s := range pool {
			require.Nil(t, s.GetServices().CatalogServer.GetSet(2), s.Name)
		}
		forgetLostObjects(c)
		requireFullService(c)
	})
}

func TestAbandonmentOverridesNoRevocationThatOnlyASetHasSeen(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 6}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		change := c.GetAgent().GetSettings().BeginChange(clustermap.NewestFormatVersion)
		change.RevokeKeyUnchecked("second")
		revoked, err := change.Commit()
		require.NoError(t, err)
		losePool(c, "pool-1")
		require.NoError(t, c.GetGateway().GetServices().Catalog.ApplySettings(t.Context(), 2, revoked))
		_, err = c.GetAgent().AbandonSets(t.Context(), control.Request{ID: "first", Abandon: control.AbandonmentTargets{Pools: []string{"pool-1"}}})
		require.ErrorContains(t, err, "cluster recover control --powered-off --fence node-1,")
	})
}

// The tombstone of each key's first version is lost with pool-2, so that version is live again beside the third.
func TestUnversionedKeyIsDeletedAfterATombstoneIsAbandoned(t *testing.T) {
	testDeleteAfterAnAbandonedTombstone(t, false)
}

// With the reclaimer, as in production, any of those first versions may be gone before the loss.
func TestUnversionedKeyIsDeletedAfterATombstoneIsAbandonedBesideTheReclaimer(t *testing.T) {
	testDeleteAfterAnAbandonedTombstone(t, true)
}

func testDeleteAfterAnAbandonedTombstone(t *testing.T, hasReclaimer bool) {
	runCluster := nodetest.RunWithoutReclaimer
	if hasReclaimer {
		runCluster = nodetest.RunWithCluster
	}
	runCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		send := func(method, path string) int { return c.GetGateway().SendS3Request(method, path, nil).Code }
		putAll := func(body string) {
			for _, key := range []string{"deleted", "overwritten", "deleted-before", "moved"} {
				putVersion(c, "/plain/"+key, []byte(body))
			}
		}
		execute := func(request control.Request) {
			operation := c.ExecuteCommand(request)
			require.Equal(t, control.OperationApplied, operation.State, operation.Message)
		}
		countVersions := func(prefix string) int {
			return strings.Count(c.GetGateway().SendS3Request(http.MethodGet, "/plain?versions&prefix="+prefix, nil).Body.String(), "<Key>")
		}
		require.Equal(t, http.StatusOK, send(http.MethodPut, "/plain"))
		putAll("first")
		execute(control.Request{Kind: control.KindPause})
		execute(newDrainRequest("pool-1", "pool-2"))
		putAll("second")
		execute(control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"})
		execute(newDrainRequest("pool-2", "pool-1"))
		putAll("third")
		require.Equal(t, http.StatusNoContent, send(http.MethodDelete, "/plain/deleted-before"))
		losePool(c, "pool-2")
		abandonPool(c, "pool-2")
		if !hasReclaimer {
			require.Equal(t, 7, countVersions(""))
		}
		if countVersions("moved") == 2 {
			firstPage := c.GetGateway().SendS3Request(http.MethodGet, "/plain?versions&prefix=moved&max-keys=1", nil).Body.String()
			marker := regexp.MustCompile(`<NextVersionIdMarker>(.*?)<`).FindStringSubmatch(firstPage)[1]
			lastPage := c.GetGateway().SendS3Request(http.MethodGet, "/plain?versions&prefix=moved&max-keys=1&key-marker=moved&version-id-marker="+marker, nil)
			require.Contains(t, lastPage.Body.String(), "<IsTruncated>false<")
			require.Contains(t, lastPage.Body.String(), "<IsLatest>false<")
		}

		putVersion(c, "/plain/overwritten", []byte("fourth"))
		require.Equal(t, 1, countVersions("overwritten"))
		require.Equal(t, map[int]int{0: http.StatusNotFound, 1: http.StatusOK}[countVersions("deleted-before")], send(http.MethodGet, "/plain/deleted-before?versionId=null"))
		execute(newDrainRequest("pool-1", "pool-3"))
		requireDeleted := func(key string) {
			require.Equal(t, http.StatusNoContent, send(http.MethodDelete, "/plain/"+key))
			require.Equal(t, http.StatusNotFound, send(http.MethodGet, "/plain/"+key), key)
		}
		requireDeleted("deleted")
		requireDeleted("deleted-before")
		resumeAtFullSpeed(c)
		c.RequireRunCompletes()
		requireDeleted("moved")
		require.Equal(t, 1, countVersions(""))
	})
}

func newDrainRequest(pool, target string) control.Request {
	return control.Request{Kind: control.KindDecommissionStart, Drain: clustermap.Drain{Pools: []string{pool}, Targets: []string{target}}}
}

func TestFirstPoolThatIsLostJustAfterPoolAddCanBeAbandoned(t *testing.T) {
	nodetest.RunWithNetwork(t, func(_ *testing.T, c *nodetest.Cluster) {
		c.CreateCluster(6)
		c.AddServers(6)
		c.RequireApplied(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 6, Parity: c.Parity}})
		losePool(c, "pool-1")
		require.True(c.T, abandonPool(c, "pool-1").OverridesControlGroup)
	})
}

func TestSecondPoolTakesNoSlotsUntilItHasAControlVote(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.CreateCluster(6)
		c.AddServers(6)
		blockControlReplicas(c.Servers[6:]...)
		added := c.ExecuteCommand(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 6, Parity: c.Parity}})
		require.Contains(t, added.Message, "pool-2 takes no data until")
		require.Contains(t, c.ExecuteCommand(startDecommission).Message, "pool-2 takes no data until")
		require.NoError(t, c.GetAgent().DivertFullSets(1, 0))
		require.Zero(t, c.GetStatus().Pools[1].SlotCount)

		for _, s := range c.Servers[6:] {
			s.Drives[0].SetFaultHook(nil)
		}
		c.WaitUntil("the start is accepted", func() bool { return c.ExecuteCommand(startDecommission).State == control.OperationApplied })
		c.RequireRunCompletes()
	})
}

func TestRewrittenUnversionedKeyNeedsNoSourceInAMoveAfterAnAbandonment(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/plain", nil).Code)
		c.ExecuteCommand(control.Request{Kind: control.KindPause})
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(newDrainRequest("pool-1", "pool-2")).State)
		losePool(c, "pool-2")
		abandonPool(c, "pool-2")
		putAll := func(body string) {
			for index := range 20 {
				putVersion(c, fmt.Sprint("/plain/", index), []byte(body))
			}
		}
		putAll("first")
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(newDrainRequest("pool-1", "pool-3")).State)
		putAll("second")
		losePool(c, "pool-1")
		putAll("third")
	})
}
