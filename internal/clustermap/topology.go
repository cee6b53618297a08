package clustermap

import (
	"net"
	"slices"
	"strings"
)

// GetDrive returns the drive with the given ID, or nil.
func (m *Map) GetDrive(id DriveID) *Drive {
	return findByID(m.Drives, id, func(drive *Drive) DriveID { return drive.ID })
}

// GetDriveByUUID returns the drive that was formatted with uuid, or nil.
func (m *Map) GetDriveByUUID(uuid string) *Drive {
	return findFirst(m.Drives, func(drive *Drive) bool { return drive.UUID == uuid })
}

// GetPoolByName returns the pool with the given name in any letter case, or nil.
func (m *Map) GetPoolByName(name string) *Pool {
	return findFirst(m.Pools, func(pool *Pool) bool { return strings.EqualFold(pool.Name, name) })
}

// GetNodeByName returns the newest node with the given name in any letter case,
// or nil. A name is reused only after its previous node has ceased to be a member.
func (m *Map) GetNodeByName(name string) *Node {
	for index := len(m.Nodes) - 1; index >= 0; index-- {
		if strings.EqualFold(m.Nodes[index].Name, name) {
			return &m.Nodes[index]
		}
	}
	return nil
}

func findFirst[T any](items []T, matches func(*T) bool) *T {
	for index := range items {
		if matches(&items[index]) {
			return &items[index]
		}
	}
	return nil
}

// IsMember reports whether the node exists, is not evicted and is not in a retired pool.
func (m *Map) IsMember(id NodeID) bool {
	node := m.GetNode(id)
	return node != nil && !node.Evicted && m.GetPool(node.Pool).State != PoolRetired
}

// ListMemberNodes returns the nodes that must acknowledge a pool state.
func (m *Map) ListMemberNodes() []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(node Node) bool { return !m.IsMember(node.ID) })
}

// ListGatewayNodes returns the nodes that may serve S3 requests, which includes those of retired pools.
func (m *Map) ListGatewayNodes() []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(node Node) bool { return node.Evicted })
}

// ListLiveSets returns the sets of every pool that is not retired.
func (m *Map) ListLiveSets() []SetID {
	var ids []SetID
	for _, set := range m.Sets {
		if m.GetPool(set.Pool).State != PoolRetired {
			ids = append(ids, set.ID)
		}
	}
	return ids
}

// ListPoolSets returns the sets of the given pools.
func (m *Map) ListPoolSets(pools ...PoolID) []SetID {
	var ids []SetID
	for _, set := range m.Sets {
		if slices.Contains(pools, set.Pool) {
			ids = append(ids, set.ID)
		}
	}
	return ids
}

// GetSetPool returns the pool of a set, or nil if the set is unknown.
func (m *Map) GetSetPool(id SetID) *Pool {
	set := m.GetSet(id)
	if set == nil {
		return nil
	}
	return m.GetPool(set.Pool)
}

// getHost returns the machine of a host:port address. All loopback addresses are one machine.
func getHost(address string) string {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return address
	}
	if net.ParseIP(host).IsLoopback() {
		return "localhost"
	}
	return host
}
