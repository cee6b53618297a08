package clustermap

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// NormalizeRackName makes labels that differ only in letter case or padding name one rack.
func NormalizeRackName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// failureDomain is a rack, or a single node that has no rack label.
type failureDomain struct {
	rack string
	node NodeID
}

func (m *Map) getFailureDomain(id NodeID) failureDomain {
	if rack := m.GetNode(id).Rack; rack != "" {
		return failureDomain{rack: rack}
	}
	return failureDomain{node: id}
}

func (m *Map) countByRack(members []Member) map[failureDomain]int {
	counts := map[failureDomain]int{}
	for _, member := range members {
		counts[m.getFailureDomain(member.Node)]++
	}
	return counts
}

// findLargestRack returns the labelled rack that has the most of members, and their number.
func (m *Map) findLargestRack(members []Member) (rack string, largestCount int) {
	for domain, count := range m.countByRack(members) {
		if domain.rack != "" && cmp.Or(count-largestCount, cmp.Compare(rack, domain.rack)) > 0 {
			rack, largestCount = domain.rack, count
		}
	}
	return rack, largestCount
}

// ListRackNodes returns the names of the members in a rack, or an error that lists the racks.
func (m *Map) ListRackNodes(rack string) ([]string, error) {
	nodesByRack := map[string][]string{}
	for _, node := range m.ListMemberNodes() {
		if node.Rack != "" {
			nodesByRack[node.Rack] = append(nodesByRack[node.Rack], node.Name)
		}
	}
	switch names := nodesByRack[NormalizeRackName(rack)]; {
	case len(names) > 0:
		return names, nil
	case len(nodesByRack) == 0:
		return nil, fmt.Errorf("rack %q does not exist: no server was started with --rack", rack)
	}
	return nil, fmt.Errorf("rack %q does not exist; the racks are %s", rack,
		strings.Join(slices.Sorted(maps.Keys(nodesByRack)), ", "))
}

// RackAdvice says why the loss of one rack may be outside the fault model, and what would change that.
type RackAdvice struct {
	Pool          PoolID // zero for the control group
	Cause, Remedy string
}

// ListRackAdvice returns nothing for a cluster without rack labels.
func (m *Map) ListRackAdvice() (advice []RackAdvice) {
	nodes := m.ListMemberNodes()
	if !slices.ContainsFunc(nodes, func(node Node) bool { return node.Rack != "" }) {
		return nil
	}
	for _, pool := range m.Pools {
		if pool.AcceptsSlots() {
			advice = append(advice, m.listPoolAdvice(&pool, nodes)...)
		}
	}
	if rack, count := m.findLargestRack(m.ControlVoters); count > (len(m.ControlVoters)-1)/2 {
		advice = append(advice, RackAdvice{
			Cause: fmt.Sprintf("losing rack %s would take %d of the %d control voters", rack, count,
				len(m.ControlVoters)),
			Remedy: "have working nodes in at least three racks; the votes then move by themselves",
		})
	}
	return advice
}

func (m *Map) listPoolAdvice(pool *Pool, members []Node) (advice []RackAdvice) {
	var rack string
	var largestCount, unlabelledCount int
	for _, id := range m.ListPoolSets(pool.ID) {
		if candidate, count := m.findLargestRack(m.GetSet(id).Members); count > largestCount {
			rack, largestCount = candidate, count
		}
	}
	if setSize := pool.DataShards + pool.ParityShards; largestCount > pool.ParityShards {
		remedy := fmt.Sprintf("spread the pool's nodes evenly over at least %d racks",
			(setSize+pool.ParityShards-1)/pool.ParityShards)
		if 2*largestCount < setSize {
			remedy += fmt.Sprintf(", or use a pool with --parity %d", largestCount)
		}
		advice = append(advice, RackAdvice{pool.ID,
			fmt.Sprintf("losing rack %s would take %d drives of a set of %s, whose parity is %d",
				rack, largestCount, pool.Name, pool.ParityShards), remedy})
	}
	for _, node := range members {
		if node.Pool == pool.ID && node.Rack == "" {
			unlabelledCount++
		}
	}
	if unlabelledCount > 0 {
		advice = append(advice, RackAdvice{pool.ID,
			fmt.Sprintf("the racks of %d nodes of %s are unknown", unlabelledCount, pool.Name),
			"restart them with --rack, one at a time"})
	}
	return advice
}
