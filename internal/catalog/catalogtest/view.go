package catalogtest

import (
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// View is a clustermap.View that all nodes of a Cluster share.
type View struct {
	clusterMap atomic.Pointer[clustermap.Map]
	settings   atomic.Pointer[clustermap.Settings]
	changed    atomic.Pointer[chan struct{}]
}

// GetMap implements clustermap.View.
func (v *View) GetMap() *clustermap.Map { return v.clusterMap.Load() }

// GetSettings implements clustermap.View.
func (v *View) GetSettings() *clustermap.Settings { return v.settings.Load() }

// Changed implements clustermap.View.
func (v *View) Changed() <-chan struct{} { return *v.changed.Load() }

// RequestRefresh implements clustermap.View.
func (*View) RequestRefresh() {}

// Publish replaces the map and the settings.
func (v *View) Publish(clusterMap *clustermap.Map, settings *clustermap.Settings) {
	v.clusterMap.Store(clusterMap)
	v.settings.Store(settings)
	if previous := v.changed.Swap(new(make(chan struct{}))); previous != nil {
		close(*previous)
	}
}
