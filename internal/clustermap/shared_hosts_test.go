package clustermap

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPoolsOnSharedHostsLeadFromDifferentHosts(t *testing.T) {
	m, leaderHosts := &Map{}, map[string]bool{}
	for pool := range 5 {
		var spec PoolSpec
		for host := range 8 {
			address := fmt.Sprintf("host-%d:%d", host, 9001+pool)
			spec.Nodes = append(spec.Nodes, NodeSpec{Name: address, Address: address,
				Drives: []DriveSpec{{UUID: address}}})
		}
		_, err := m.AddPool(spec)
		require.NoError(t, err)
		leaderHosts[getHost(m.GetNode(m.GetPreferredLeader(m.LastIDs.Set).Node).Address)] = true
	}
	require.Len(t, leaderHosts, 5)
}
