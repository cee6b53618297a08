package clustermap

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func isAlwaysHealthy(Member) bool { return true }

func TestLayoutSpreadsMembersAndLeadersOverHosts(t *testing.T) {
	spec := buildPoolSpec(1, widePool)
	for index := range spec.Nodes {
		spec.Nodes[index].Address = fmt.Sprintf("host-%d:%d", index/5, 9000+index)
	}
	m, err := New("test", 1, spec)
	require.NoError(t, err)
	countHosts := func(members []Member) int {
		hosts := map[string]bool{}
		for _, member := range members {
			hosts[getHost(m.GetNode(member.Node).Address)] = true
		}
		return len(hosts)
	}
	var leaders []Member
	for _, set := range m.Sets {
		require.Equal(t, 8, countHosts(set.Members))
		require.Len(t, m.GetVoters(set.ID), 5)
		leaders = append(leaders, m.GetPreferredLeader(set.ID))
	}
	require.Equal(t, 25, countHosts(leaders))
	require.Equal(t, 5, countHosts(m.ControlVoters))
}

func TestPoolDefaultsAndRefusals(t *testing.T) {
	for shape, expected := range map[poolShape]string{
		{16, 4, 0, 0, 1}: "12+4", {6, 2, 0, 0, 1}: "4+2", {3, 1, 0, 0, 1}: "2+1", {4, 1, 0, 0, 1}: "3+1", {9, 2, 6, 0,
			1}: "4+2",
		{2, 3, 0, 0, 1}: "needs at least 3 nodes", {7, 1, 6, 2, 1}: "do not divide", {6, 1, 6, 3,
			1}: "parity 3 is out of range",
		{0, 1, 6, 2, 1}: "no server is waiting", {6, 0, 6, 2, 1}: "no working drive", {40, 1, 40, 2,
			1}: "set size 40 is out of range",
	} {
		if m, err := New("test", 1, buildPoolSpec(1, shape)); err != nil {
			require.ErrorContains(t, err, expected)
		} else {
			require.Equal(t, expected, fmt.Sprintf("%d+%d", m.Pools[0].DataShards, m.Pools[0].ParityShards))
		}
	}
	_, err := buildBalancedMap(t, smallPool).AddPool(buildPoolSpec(1, smallPool))
	require.ErrorContains(t, err, "already uses name p1-n0")
}

func TestOnlyOneRunAtATime(t *testing.T) {
	m, _ := decommissionPool(t, buildBalancedMap(t, smallPool, smallPool, smallPool), "pool-1", Measurements{})
	requireRefusals := func(expected string) {
		_, err := m.Derive(99).StartRebalance(Measurements{}, time.Time{})
		require.ErrorContains(t, err, expected)
		_, err = m.Derive(99).StartDecommission(Drain{Pools: []string{"pool-2"}}, Measurements{}, time.Time{})
		require.ErrorContains(t, err, expected)
		require.Error(t, m.Derive(99).StopRebalance())
		require.Error(t, m.Derive(99).StopDecommission("pool-2"))
		require.Error(t, m.Derive(99).RemovePool("pool-1"))
	}
	requireRefusals("of pool-1 is active")
	m.EndRun(false)
	requireRefusals("pool-1 is draining after a failed run")
	retried, _ := decommissionPool(t, m, "pool-1", Measurements{})
	require.Equal(t, m.Assignments, retried.Assignments)
	require.NotEmpty(t, retried.Pools[0].FormerAssignments)
}

func TestRemovingAPoolReusesNoIdentifier(t *testing.T) {
	m, _ := decommissionPool(t, buildBalancedMap(t, smallPool, smallPool), "pool-2", Measurements{})
	m.EndRun(true)
	require.Len(t, m.ListMemberNodes(), 6)
	_, err := m.Derive(99).StartDecommission(Drain{Pools: []string{"pool-1"}}, Measurements{}, time.Time{})
	require.ErrorContains(t, err, "only active pool")
	require.NoError(t, m.RemovePool("pool-2"))
	m = addPool(t, m, smallPool)
	require.Equal(t, "pool-3", m.Pools[1].Name)
	require.Equal(t, []SetID{1, 3}, m.ListLiveSets())
	require.Equal(t, NodeID(13), m.Nodes[6].ID)
}

func TestEvictionKeepsDataAndQuorum(t *testing.T) {
	m := buildBalancedMap(t, smallPool, smallPool)
	require.ErrorContains(t, m.Derive(9).EvictNodes([]string{"p2-n0", "p2-n1", "p2-n2"}, isAlwaysHealthy),
		"set 2 of pool-2 would lose access to its data")
	require.ErrorContains(t, m.Derive(9).EvictNodes([]string{"p2-n0", "p2-n1"}, func(member Member) bool {
		return member.Node != 12
	}), "3 working drives")
	require.ErrorContains(t, m.Derive(9).EvictNodes([]string{"p9"}, isAlwaysHealthy), "does not exist")

	require.NoError(t, m.EvictNodes([]string{"p1-n0", "P1-N1"}, isAlwaysHealthy))
	require.Len(t, m.GetVoters(1), 4)
	require.Equal(t, 5, m.countSurvivors(m.ControlVoters, isAlwaysHealthy))

	replacement := buildPoolSpec(3, smallPool).Nodes[0]
	require.NoError(t, m.ReplaceNode("p1-n0", replacement, isAlwaysHealthy))
	require.Equal(t, Member{Node: 13, Drive: 13}, m.GetSet(1).Members[0])
	require.ErrorContains(t, m.ReplaceNode("p1-n0", replacement, isAlwaysHealthy), "already been replaced")
	require.ErrorContains(t, m.ReplaceDrive(2, 3, DriveSpec{UUID: "spare"}), "already has a drive in set 1")
	require.ErrorContains(t, m.ReplaceDrive(2, 2, DriveSpec{UUID: "p1-n0/d0"}), "still holds shards of set 1")
}

func TestParseThrottle(t *testing.T) {
	for text, expected := range map[string]Throttle{
		"AUTO": {}, " max\r\n": {Unlimited: true}, "50MiB/s": {BytesPerSecond: 50 << 20}, "1.5 gib": {BytesPerSecond: 3 << 29}, "10MB/S": {BytesPerSecond: 1e7},
	} {
		throttle, err := ParseThrottle(text)
		require.NoError(t, err)
		require.Equal(t, expected, throttle)
	}
	for _, text := range []string{"", "0", "-5MiB/s", "1,5GiB/s", "fast", "50MiB/h", "99999EiB", "500Mb/s", "1 Gb", "2Gib/s"} {
		_, err := ParseThrottle(text)
		require.Error(t, err, text)
	}
}

func FuzzParseThrottle(f *testing.F) {
	f.Add("50MiB/s")
	f.Fuzz(func(t *testing.T, text string) {
		if throttle, err := ParseThrottle(text); err == nil {
			require.GreaterOrEqual(t, throttle.BytesPerSecond, int64(0))
		}
	})
}
