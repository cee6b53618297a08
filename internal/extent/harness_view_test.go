package extent

import (
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// testView is a cluster map with one set, whose member i is on node i+1.
type testView struct {
	mutex   sync.Mutex
	current *clustermap.Map
	changed chan struct{}
}

// newTestView returns a map in which one set owns all slots.
func newTestView(dataShards, parityShards int) *testView {
	clusterMap := &clustermap.Map{
		Pools:       []clustermap.Pool{{ID: 1, DataShards: dataShards, ParityShards: parityShards}},
		Sets:        []clustermap.Set{{ID: testSet, Pool: 1}},
		Assignments: []clustermap.Assignment{{Slots: allSlots, Owner: testSet}},
	}
	for member := range dataShards + parityShards {
		clusterMap.Nodes = append(clusterMap.Nodes, clustermap.Node{ID: getNodeID(member)})
		clusterMap.Sets[0].Members = append(clusterMap.Sets[0].Members, clustermap.Member{Node: getNodeID(member)})
	}
	return &testView{current: clusterMap, changed: make(chan struct{})}
}

// GetMap implements clustermap.View.
func (v *testView) GetMap() *clustermap.Map {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.current
}

// Changed implements clustermap.View.
func (v *testView) Changed() <-chan struct{} {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.changed
}

// GetSettings implements clustermap.View.
func (v *testView) GetSettings() *settings.Settings { return nil }

// RequestRefresh implements clustermap.View.
func (v *testView) RequestRefresh() {}

// setAssignments publishes a map with other owners.
func (v *testView) setAssignments(assignments ...clustermap.Assignment) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.current = &clustermap.Map{
		Nodes:       v.current.Nodes,
		Pools:       v.current.Pools,
		Sets:        v.current.Sets,
		Assignments: assignments,
	}
	close(v.changed)
	v.changed = make(chan struct{})
}
