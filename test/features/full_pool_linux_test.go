package features_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
)

func (a *archive) getPoolStatus(index int) control.PoolStatus {
	status, err := a.ConnectAdmin().GetStatus(a.t.Context())
	require.NoError(a.t, err)
	return status.Pools[index]
}

// requireRunMovesItsPlan runs a command to its end under traffic, of which no request may fail.
func (a *archive) requireRunMovesItsPlan(session *bench.Session, request control.Request) {
	client := a.ConnectAdmin()
	require.NoError(a.t, session.SetEndpoints(a.GetURLs()))
	traffic := session.StartTraffic(a.t.Context(), bench.TrafficOptions{Rate: 100})
	defer traffic.Stop()
	plan, err := client.PlanRun(a.t.Context(), request)
	require.NoError(a.t, err)
	run, err := client.WaitForRun(a.t.Context(), a.requireOperation(client.Execute(a.t.Context(), request)), nil)
	require.NoError(a.t, err)
	result := traffic.Stop()
	require.NoError(a.t, result.Err())
	a.t.Logf("%s: planned %d bytes and moved %d in %.0f s, under %d requests",
		request.Kind, plan.TotalBytes, run.MovedBytes, run.ElapsedSeconds, result.RequestCount)
	require.LessOrEqual(a.t, float64(run.MovedBytes), 1.25*float64(plan.TotalBytes))
}

func TestFullPoolIsRebalancedAndRetiredUnderTraffic(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	a.moveDrivesToSmallFilesystems("300m", a.Nodes...)
	session := a.LoadVersions(bench.Mixed(), 1000)
	for index, pool := 0, a.getPoolStatus(0); pool.AvailableBytes > pool.CapacityBytes*3/100; index++ {
		a.putVersion(fmt.Sprint("clip", index), generateBody(index, 1<<20))
		pool = a.getPoolStatus(0)
	}
	a.addPool()
	a.moveDrivesToSmallFilesystems("400m", a.GetPoolNodes("pool-2")...)
	waitUntil(t, "the new pool takes the writes", func() bool { return a.getPoolStatus(0).SlotCount == 0 })

	a.setRate(32 << 20)
	a.requireRunMovesItsPlan(session, control.Request{Kind: control.KindRebalanceStart})
	old, added := a.getPoolStatus(0), a.getPoolStatus(1)
	require.InDelta(t, float64(old.UsedBytes)/float64(old.CapacityBytes),
		float64(added.UsedBytes)/float64(added.CapacityBytes), 0.04)
	require.NotZero(t, old.SlotCount)
	require.Zero(t, old.VersionsToMove+added.VersionsToMove)

	a.requireRunMovesItsPlan(session, control.Request{Kind: control.KindDecommissionStart, Name: oldPool})
	require.NoError(t, devcluster.KillNodes(a.GetPoolNodes(oldPool)...))
	a.RequireCleanAudit(session)
	a.requireBody("clip0", generateBody(0, 1<<20))
}
