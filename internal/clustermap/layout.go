package clustermap

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// MaxSetSize is the largest number of drives in one erasure set.
const MaxSetSize = 32

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:-]{0,252}$`)

// ValidateName checks the name of a node or a pool. kind appears in the error.
func ValidateName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s name %q is invalid: use up to 253 letters, digits and . _ : -, starting with a letter "+
			"or digit", kind, name)
	}
	return nil
}

// DriveSpec describes a formatted drive that is not in the map.
type DriveSpec struct {
	UUID         string `json:"UUID"`
	Path         string `json:"Path"`
	TotalBytes   int64  `json:"TotalBytes"`
	FilesystemID uint64 `json:"FilesystemID"`
}

// NodeSpec describes a server that is not in the map.
type NodeSpec struct {
	Name     string      `json:"Name"`
	Address  string      `json:"Address"`
	Endpoint string      `json:"Endpoint"`
	Rack     string      `json:"Rack"`
	Drives   []DriveSpec `json:"Drives"`
	Formats  FormatRange `json:"Formats"`
}

// PoolSpec describes a new pool. A zero Name, SetSize or Parity selects a default.
type PoolSpec struct {
	Name    string
	Nodes   []NodeSpec
	SetSize int
	Parity  int
}

// New returns the first map of a cluster, in which one pool owns every slot.
func New(clusterID string, slotHashKey uint64, spec PoolSpec) (*Map, error) {
	ranges := []FormatRange{GetSupportedFormats()}
	for _, node := range spec.Nodes {
		ranges = append(ranges, node.Formats)
	}
	m := &Map{ClusterID: clusterID, Epoch: 1, SlotHashKey: slotHashKey, FormatVersion: FindCommonFormat(ranges)}
	if _, err := m.AddPool(spec); err != nil {
		return nil, err
	}
	m.Assignments = planInitialAssignments(m)
	m.ControlVoters = m.ChooseControlVoters(func(Member) bool { return true }, m.isControlVoter, 0)
	return m, nil
}

// AddPool adds an active pool that owns no slots.
func (m *Map) AddPool(spec PoolSpec) (PoolID, error) {
	if err := m.completePoolSpec(&spec); err != nil {
		return 0, err
	}
	m.LastIDs.Pool++
	pool := Pool{ID: m.LastIDs.Pool, Name: spec.Name, State: PoolActive, DataShards: spec.SetSize - spec.Parity,
		ParityShards: spec.Parity}
	m.Pools = append(m.Pools, pool)

	hosts := m.countHostRoles()
	nodes := make([]*nodeLoad, len(spec.Nodes))
	for index, nodeSpec := range spec.Nodes {
		hostName := getHost(nodeSpec.Address)
		if hosts[hostName] == nil {
			hosts[hostName] = &hostLoad{}
		}
		hosts[hostName].freeDriveCount += len(nodeSpec.Drives)
		id := m.addNode(pool.ID, nodeSpec)
		nodes[index] = &nodeLoad{
			id: id, rack: nodeSpec.Rack, host: hosts[hostName], freeDrives: nodeSpec.Drives,
			unmappedDrives: nodeSpec.Drives,
		}
	}
	// All leaders are chosen first, so that the other votes can avoid their nodes.
	var sets [][]*nodeLoad
	for remainingSets := countDrives(spec.Nodes) / spec.SetSize; remainingSets > 0; remainingSets-- {
		chosen := chooseSetNodes(nodes, spec.SetSize, remainingSets)
		chooseLeader(chosen)
		for _, node := range chosen {
			node.freeDrives = node.freeDrives[1:]
			node.host.freeDriveCount--
		}
		sets = append(sets, chosen)
	}
	for _, chosen := range sets {
		m.LastIDs.Set++
		set := Set{ID: m.LastIDs.Set, Pool: pool.ID}
		chooseFollowers(chosen[1:], min(m.getVoterCount(spec.Parity), spec.SetSize)-1)
		for _, node := range chosen {
			set.Members = append(set.Members, m.addDrive(set.ID, node.id, node.unmappedDrives[0], true))
			node.unmappedDrives = node.unmappedDrives[1:]
		}
		m.Sets = append(m.Sets, set)
	}
	for _, set := range m.ListPoolSets(pool.ID) {
		m.MoveCatalogVotes(set, func(Member) Presence { return Present })
	}
	return pool.ID, nil
}

func (m *Map) addNode(pool PoolID, spec NodeSpec) NodeID {
	m.LastIDs.Node++
	m.Nodes = append(m.Nodes, Node{ID: m.LastIDs.Node, Name: spec.Name, Pool: pool, Address: spec.Address,
		Endpoint: spec.Endpoint,
		Rack:     spec.Rack})
	return m.LastIDs.Node
}

func (m *Map) addDrive(set SetID, node NodeID, spec DriveSpec, founder bool) Member {
	m.LastIDs.Drive++
	m.Drives = append(m.Drives, Drive{ID: m.LastIDs.Drive, UUID: spec.UUID, Node: node, Set: set, Path: spec.Path,
		Founder: founder, TotalBytes: spec.TotalBytes, FilesystemID: spec.FilesystemID})
	return Member{Node: node, Drive: m.LastIDs.Drive}
}

func countDrives(nodes []NodeSpec) (driveCount int) {
	for _, node := range nodes {
		driveCount += len(node.Drives)
	}
	return driveCount
}

// completePoolSpec fills in the defaults of spec and validates it.
func (m *Map) completePoolSpec(spec *PoolSpec) error {
	for number := m.LastIDs.Pool + 1; spec.Name == ""; number++ {
		if name := fmt.Sprintf("pool-%d", number); m.GetPoolByName(name) == nil {
			spec.Name = name
		}
	}
	if err := ValidateName("pool", spec.Name); err != nil {
		return err
	}
	if m.GetPoolByName(spec.Name) != nil {
		return fmt.Errorf("pool %s already exists; choose another name", spec.Name)
	}
	if err := m.validateNewNodes(spec.Nodes); err != nil {
		return err
	}
	if spec.SetSize == 1 {
		return m.validateUnreplicatedPool(spec)
	}
	for setSize := 16; spec.SetSize == 0; setSize-- {
		if setSize == 3 || validateSetSize(spec.Nodes, setSize) == nil {
			spec.SetSize = setSize
		}
	}
	if err := validateSetSize(spec.Nodes, spec.SetSize); err != nil {
		return err
	}
	maxParity := (spec.SetSize - 1) / 2
	if spec.Parity == 0 {
		spec.Parity = min(max(2, spec.SetSize/4), maxParity)
	}
	if spec.Parity < 1 || spec.Parity > maxParity {
		return fmt.Errorf("parity %d is out of range for set size %d: use 1 to %d, because a set's catalog needs "+
			"2*parity+1 voters",
			spec.Parity, spec.SetSize, maxParity)
	}
	return nil
}

// validateUnreplicatedPool accepts the 1+0 pool of a test cluster. Only the first pool can be one, so
// no command lowers the redundancy of stored data, and no node of an earlier release ever sees such a map.
func (m *Map) validateUnreplicatedPool(spec *PoolSpec) error {
	if m.LastIDs.Pool > 0 || len(spec.Nodes) > 1 || spec.Parity != 0 {
		return fmt.Errorf("set size 1 has no redundancy, so it is only for a new test cluster of one node, without --parity; "+
			"use 3 to %d", MaxSetSize)
	}
	return nil
}

func validateSetSize(nodes []NodeSpec, setSize int) error {
	driveCount := countDrives(nodes)
	switch {
	case setSize < 3 || setSize > MaxSetSize:
		return fmt.Errorf("set size %d is out of range: use 3 to %d", setSize, MaxSetSize)
	case len(nodes) < setSize:
		return fmt.Errorf("set size %d needs at least %d nodes, and the pool has %d; "+
			"start more servers or lower --set-size", setSize, setSize, len(nodes))
	case driveCount%setSize != 0:
		return fmt.Errorf("the pool's %d drives do not divide into sets of %d; "+
			"change the number of drives or --set-size", driveCount, setSize)
	}
	for _, node := range nodes {
		if setCount := driveCount / setSize; len(node.Drives) > setCount {
			return fmt.Errorf("node %s has %d drives, but the pool has %d sets and each takes one drive from a "+
				"node; add nodes or lower --set-size",
				node.Name, len(node.Drives), setCount)
		}
	}
	return nil
}

// validateNewNodes checks that no name, address or drive is used twice.
func (m *Map) validateNewNodes(nodes []NodeSpec) error {
	if len(nodes) == 0 {
		return errors.New("no server is waiting to join; start `poolstore server` with --join on the new machines " +
			"first")
	}
	users := map[string]string{}
	for _, node := range m.ListMemberNodes() {
		users["name "+strings.ToLower(node.Name)] = node.Name
		users["address "+node.Address] = node.Name
	}
	for _, drive := range m.Drives {
		users["drive "+drive.UUID] = m.GetNode(drive.Node).Name
	}
	for _, node := range nodes {
		if err := ValidateName("node", node.Name); err != nil {
			return err
		}
		if len(node.Drives) == 0 {
			return fmt.Errorf("node %s has no working drive", node.Name)
		}
		resources := []string{"name " + strings.ToLower(node.Name), "address " + node.Address}
		for _, drive := range node.Drives {
			resources = append(resources, "drive "+drive.UUID)
		}
		for _, resource := range resources {
			if user, isUsed := users[resource]; isUsed {
				return fmt.Errorf("server %s at %s cannot join: node %s already uses %s", node.Name, node.Address,
					user, resource)
			}
			users[resource] = node.Name
		}
	}
	return nil
}

type hostLoad struct{ freeDriveCount, leaderCount, voterCount int }

func (h *hostLoad) getRoleCost() int { return weighRoles(h.voterCount, h.leaderCount) }

// countHostRoles returns the leaders and voters that each host has in the
// existing pools, so that pools which share hosts do not all lead from one.
func (m *Map) countHostRoles() map[string]*hostLoad {
	hosts := map[string]*hostLoad{}
	for _, set := range m.Sets {
		pool := m.GetPool(set.Pool)
		if pool.State == PoolRetired {
			continue
		}
		for index, voter := range m.GetVoters(set.ID) {
			name := getHost(m.GetNode(voter.Node).Address)
			if hosts[name] == nil {
				hosts[name] = &hostLoad{}
			}
			if hosts[name].voterCount++; index == 0 {
				hosts[name].leaderCount++
			}
		}
	}
	return hosts
}

type nodeLoad struct {
	id                      NodeID
	rack                    string
	host                    *hostLoad
	freeDrives              []DriveSpec // not chosen for a set
	unmappedDrives          []DriveSpec // not in the map yet
	leaderCount, voterCount int
}

// chooseSetNodes picks setSize distinct nodes on as many hosts as possible. A node
// with one free drive per remaining set must be picked, or a later set could not be formed.
// Each rack gives its free drives in equal parts to the remaining sets, so the last set is no worse than the first.
func chooseSetNodes(nodes []*nodeLoad, setSize, remainingSets int) []*nodeLoad {
	candidates := slices.DeleteFunc(slices.Clone(nodes), func(node *nodeLoad) bool { return len(node.freeDrives) == 0 })
	membersByHost := map[*hostLoad]int{}
	rackCredits := map[string]int{} // the drives that each rack still owes this set, times remainingSets
	for _, node := range candidates {
		rackCredits[node.rack] += len(node.freeDrives)
	}
	chosen := make([]*nodeLoad, 0, setSize)
	for range setSize {
		best := slices.MinFunc(candidates, func(a, b *nodeLoad) int {
			return cmp.Or(
				len(b.freeDrives)/remainingSets-len(a.freeDrives)/remainingSets,
				rackCredits[b.rack]-rackCredits[a.rack],
				membersByHost[a.host]-membersByHost[b.host],
				b.host.freeDriveCount-a.host.freeDriveCount,
				len(b.freeDrives)-len(a.freeDrives))
		})
		candidates = slices.DeleteFunc(candidates, func(node *nodeLoad) bool { return node == best })
		membersByHost[best.host]++
		rackCredits[best.rack] -= remainingSets
		chosen = append(chosen, best)
	}
	return chosen
}

// chooseLeader puts first the member whose node and host lead the fewest sets.
func chooseLeader(members []*nodeLoad) {
	slices.SortStableFunc(members, func(a, b *nodeLoad) int {
		return cmp.Or(a.leaderCount-b.leaderCount, a.host.leaderCount-b.host.leaderCount,
			a.host.voterCount-b.host.voterCount)
	})
	members[0].leaderCount++
	members[0].host.leaderCount++
	members[0].addVote()
}

// chooseFollowers puts first the count members whose nodes and hosts have the lightest roles.
func chooseFollowers(members []*nodeLoad, count int) {
	slices.SortStableFunc(members, func(a, b *nodeLoad) int {
		return cmp.Or(weighRoles(a.voterCount, a.leaderCount)-weighRoles(b.voterCount, b.leaderCount),
			a.leaderCount-b.leaderCount, a.host.getRoleCost()-b.host.getRoleCost())
	})
	for _, follower := range members[:count] {
		follower.addVote()
	}
}

func (n *nodeLoad) addVote() {
	n.voterCount++
	n.host.voterCount++
}
