package catalogtest

import (
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// View is a settings.View that all nodes of a Cluster share.
type View struct {
	clusterMap atomic.Pointer[clustermap.Map]
	settings   atomic.Pointer[settings.Settings]
	changed    atomic.Pointer[chan struct{}]
}

// GetMap implements settings.View.
func (v *View) GetMap() *clustermap.Map { return v.clusterMap.Load() }

// GetSettings implements settings.View.
func (v *View) GetSettings() *settings.Settings { return v.settings.Load() }

// Changed implements settings.View.
func (v *View) Changed() <-chan struct{} { return *v.changed.Load() }

// RequestRefresh implements settings.View.
func (*View) RequestRefresh() {}

// Publish replaces the map and the settings.
func (v *View) Publish(clusterMap *clustermap.Map, settings *settings.Settings) {
	v.clusterMap.Store(clusterMap)
	v.settings.Store(settings)
	if previous := v.changed.Swap(new(make(chan struct{}))); previous != nil {
		close(*previous)
	}
}
