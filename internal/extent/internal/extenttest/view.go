package extenttest

import (
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// View is a cluster map with one set, whose member i is on node i+1.
type View struct {
	mutex   sync.Mutex
	current *clustermap.Map
	changed chan struct{}
}

// NewView returns a map in which one set owns all slots.
func NewView(dataShards, parityShards int) *View {
	clusterMap := &clustermap.Map{
		Pools:       []clustermap.Pool{{ID: 1, DataShards: dataShards, ParityShards: parityShards}},
		Sets:        []clustermap.Set{{ID: SetID, Pool: 1}},
		Assignments: []clustermap.Assignment{{Slots: AllSlots, Owner: SetID}},
	}
	for member := range dataShards + parityShards {
		clusterMap.Nodes = append(clusterMap.Nodes, clustermap.Node{ID: GetNodeID(member)})
		clusterMap.Sets[0].Members = append(clusterMap.Sets[0].Members, clustermap.Member{Node: GetNodeID(member)})
	}
	return &View{current: clusterMap, changed: make(chan struct{})}
}

// GetMap implements clustermap.View.
func (v *View) GetMap() *clustermap.Map {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.current
}

// Changed implements clustermap.View.
func (v *View) Changed() <-chan struct{} {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.changed
}

// GetSettings implements clustermap.View.
func (v *View) GetSettings() *settings.Settings { return nil }

// RequestRefresh implements clustermap.View.
func (v *View) RequestRefresh() {}

// SetAssignments publishes a map with other owners.
func (v *View) SetAssignments(assignments ...clustermap.Assignment) {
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
