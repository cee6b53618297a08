package clustermap

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// FindNode returns the named node, or an error that says how to list the nodes.
func (m *Map) FindNode(name string) (*Node, error) {
	if node := m.GetNodeByName(name); node != nil {
		return node, nil
	}
	return nil, fmt.Errorf("node %q does not exist; `poolstore node list` shows the nodes", name)
}

func (m *Map) countSurvivors(members []Member, survives func(Member) bool) (survivorCount int) {
	for _, member := range members {
		if m.IsMember(member.Node) && survives(member) {
			survivorCount++
		}
	}
	return survivorCount
}

// CheckSetSurvives returns an error unless the surviving members hold the set's data and quorum.
func (m *Map) CheckSetSurvives(id SetID, survives func(Member) bool) error {
	pool, voters := m.GetSetPool(id), m.GetVoters(id)
	if count := m.countSurvivors(m.GetSet(id).Members, survives); count < pool.DataShards {
		return fmt.Errorf("set %d of %s would lose access to its data: %d working drives that are confirmed as "+
			"complete would remain and it needs %d; bring back its other nodes, or wait for the check or rebuild "+
			"that `poolstore scrub status` shows",
			id, pool.Name, count, pool.DataShards)
	}
	if count := m.countSurvivors(voters, survives); count <= len(voters)/2 {
		return fmt.Errorf("set %d of %s would lose quorum: %d of its %d voters would remain; "+
			"bring back or replace its other nodes first",
			id, pool.Name, count, len(voters))
	}
	return nil
}

// CheckControlSurvives returns an error unless a quorum of the control voters survives.
func (m *Map) CheckControlSurvives(survives func(Member) bool) error {
	if count := m.countSurvivors(m.ControlVoters, survives); count <= len(m.ControlVoters)/2 {
		return fmt.Errorf("the control group would lose quorum: %d of its %d voters would remain; "+
			"take fewer nodes at a time", count, len(m.ControlVoters))
	}
	return nil
}

// EvictNodes fences the named nodes. It is refused if one of their sets would lose
// its data or its catalog's quorum. isHealthy reports whether a drive works now.
func (m *Map) EvictNodes(names []string, isHealthy func(Member) bool) error {
	evicted := map[NodeID]bool{}
	for _, name := range names {
		node, err := m.FindNode(name)
		if err != nil {
			return err
		}
		if !m.IsMember(node.ID) {
			return fmt.Errorf("node %s is already evicted or retired; leave it out of the list", node.Name)
		}
		evicted[node.ID] = true
	}
	survives := func(member Member) bool { return !evicted[member.Node] && isHealthy(member) }
	for _, set := range m.Sets {
		if slices.ContainsFunc(set.Members, func(member Member) bool { return evicted[member.Node] }) {
			if err := m.CheckSetSurvives(set.ID, survives); err != nil {
				return err
			}
		}
	}
	if err := m.CheckControlSurvives(survives); err != nil {
		return err
	}
	for id := range evicted {
		m.GetNode(id).Evicted = true
	}
	m.ControlVoters = m.ChooseControlVoters(isHealthy, m.isControlVoter, 0)
	return nil
}

// ReplaceNode evicts the named node if it is a member, and gives its position in
// each set to a drive of replacement.
func (m *Map) ReplaceNode(name string, replacement NodeSpec, isHealthy func(Member) bool) error {
	node, err := m.FindNode(name)
	if err != nil {
		return err
	}
	node = cmp.Or(m.findUnreplacedNode(name), node)
	drives := slices.DeleteFunc(slices.Clone(m.Drives), func(drive Drive) bool { return drive.Node != node.ID })
	switch {
	case m.GetPool(node.Pool).State == PoolRetired:
		return fmt.Errorf("node %s is in a retired pool and needs no replacement", node.Name)
	case len(drives) == 0:
		return fmt.Errorf("node %s has already been replaced", node.Name)
	case len(replacement.Drives) < len(drives):
		return fmt.Errorf("server %s has %d drives and node %s had %d; restart it with at least as many",
			replacement.Name, len(replacement.Drives), node.Name, len(drives))
	}
	previousVoters := m.ControlVoters
	if !node.Evicted {
		if err := m.EvictNodes([]string{name}, isHealthy); err != nil {
			return err
		}
	}
	if err := m.validateNewNodes([]NodeSpec{replacement}); err != nil {
		return err
	}
	newNode := m.addNode(node.Pool, replacement)
	for index, drive := range drives {
		if err := m.ReplaceDrive(drive.ID, newNode, replacement.Drives[index]); err != nil {
			return err
		}
	}
	if len(m.ControlVoters) < len(previousVoters) { // the eviction has counted one node too few
		m.ControlVoters = previousVoters
		m.ControlVoters = m.ChooseControlVoters(func(member Member) bool {
			return member.Node == newNode || isHealthy(member)
		}, m.isControlVoter, 0)
	}
	return nil
}

// findUnreplacedNode returns an evicted node whose sets still lack its drives, or nil. A newer node may have its name.
func (m *Map) findUnreplacedNode(name string) *Node {
	return findFirst(m.Nodes, func(node *Node) bool {
		return node.Evicted && strings.EqualFold(node.Name, name) && m.GetPool(node.Pool).State != PoolRetired &&
			slices.ContainsFunc(m.Drives, func(drive Drive) bool { return drive.Node == node.ID })
	})
}

// ReplaceDrive gives the position of an existing drive in its set to an empty drive on node.
func (m *Map) ReplaceDrive(id DriveID, node NodeID, replacement DriveSpec) error {
	set := m.GetSet(m.GetDrive(id).Set)
	if user := m.GetDriveByUUID(replacement.UUID); user != nil {
		return fmt.Errorf("drive %s already belongs to set %d", replacement.Path, user.Set)
	}
	if m.GetNode(node).Pool != set.Pool {
		return fmt.Errorf("node %s is not in %s; use a drive of that pool", m.GetNode(node).Name,
			m.GetPool(set.Pool).Name)
	}
	if slices.ContainsFunc(set.Members, func(member Member) bool { return member.Node == node && member.Drive != id }) {
		return fmt.Errorf("node %s already has a drive in set %d; use a drive of another node", m.GetNode(node).Name,
			set.ID)
	}
	index := slices.IndexFunc(set.Members, func(member Member) bool { return member.Drive == id })
	for _, former := range m.FormerDrives {
		if former.UUID == replacement.UUID && (former.Set != set.ID || former.MemberIndex != index) {
			return fmt.Errorf("drive %s still holds shards of set %d; erase it and restart its server first",
				replacement.Path, former.Set)
		}
	}
	former := FormerDrive{UUID: m.GetDrive(id).UUID, Set: set.ID, MemberIndex: index}
	if m.GetFormatVersion() >= FormatVersion6 {
		former.Node = m.GetDrive(id).Node
	}
	m.FormerDrives = append(slices.Clip(m.FormerDrives), former)
	m.Drives = slices.DeleteFunc(m.Drives, func(drive Drive) bool { return drive.ID == id })
	set.Members[index] = m.addDrive(set.ID, node, replacement, false)
	// A vote that stays on its node moves in this map, so that the new drive is recovering until it votes.
	if voterIndex := slices.Index(m.ControlVoters, Member{Node: node, Drive: id}); voterIndex >= 0 {
		m.ControlVoters = slices.Clone(m.ControlVoters)
		m.ControlVoters[voterIndex] = set.Members[index]
	}
	return nil
}

// ListReadableFormerDrives returns the drives that have left a set and may still run: the replaced ones, and those of evicted nodes.
func (m *Map) ListReadableFormerDrives(id SetID) []FormerDrive {
	set := m.GetSet(id)
	if set == nil || m.GetFormatVersion() < FormatVersion6 {
		return nil
	}
	formers := slices.DeleteFunc(slices.Clone(m.FormerDrives), func(former FormerDrive) bool {
		return former.Set != id || m.GetNode(former.Node) == nil || m.GetDriveByUUID(former.UUID) != nil
	})
	for index, member := range set.Members {
		if node, drive := m.GetNode(member.Node), m.GetDrive(member.Drive); node != nil && node.Evicted && drive != nil {
			formers = append(formers, FormerDrive{UUID: drive.UUID, Set: id, MemberIndex: index, Node: node.ID})
		}
	}
	return formers
}

// RemovePool deletes a retired pool with its nodes, sets and drives.
func (m *Map) RemovePool(name string) error {
	pool, err := m.FindPool(name)
	if err != nil {
		return err
	}
	if pool.State != PoolRetired {
		return fmt.Errorf("%[1]s is %[2]s and only a retired pool can be removed; "+
			"run `poolstore decommission start %[1]s --wait` first", pool.Name, pool.State)
	}
	id := pool.ID
	for _, voter := range m.ControlVoters {
		if node := m.GetNode(voter.Node); node.Pool == id {
			return fmt.Errorf("%s of %s still holds a control vote, because no other node can take it; "+
				"start, replace or evict the nodes that `poolstore status` shows as down", node.Name, pool.Name)
		}
	}
	m.Drives = slices.DeleteFunc(m.Drives, func(drive Drive) bool { return m.GetSet(drive.Set).Pool == id })
	m.Sets = slices.DeleteFunc(m.Sets, func(set Set) bool { return set.Pool == id })
	m.Nodes = slices.DeleteFunc(m.Nodes, func(node Node) bool { return node.Pool == id })
	m.Pools = slices.DeleteFunc(m.Pools, func(pool Pool) bool { return pool.ID == id })
	return nil
}
