package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/rpc"
)

// Data below clustermap.OldestActiveFormatVersion is upgraded by a stop and start of the whole cluster:
//
//  1. A node that finds such a map on its drives exits if a peer still runs at such a version.
//  2. It stores that map again, with the raised version, before it starts a service. The earlier release then refuses the drives.
//  3. It accepts no connection and no map of a lower version, so every voter that it meets applies what it proposes.
//  4. Each log is raised by an entry, because the entries before it must apply as they did. A set serves nothing until
//     then. The control group does, because its entries have the same fields in all versions; only statistics of runs differ.

// raiseMapFormat returns m, or a copy that records the active format version.
func raiseMapFormat(m *clustermap.Map) *clustermap.Map {
	if m == nil || !m.HasOutdatedFormat() {
		return m
	}
	raised := m.Derive(m.Epoch)
	raised.FormatVersion = m.GetFormatVersion()
	return raised
}

// CheckPeerFormats returns an error if Start would raise the format version of the stored
// map while another node runs at an outdated one. It writes nothing, and must precede Start.
func (a *Agent) CheckPeerFormats() error {
	stored, err := a.loadPublication()
	if err != nil || stored == nil {
		return err
	}
	m := &clustermap.Map{}
	if err := decodeDocument(stored.Map, m); err != nil {
		return fmt.Errorf("load %s: %w", nodeStateFile, err)
	}
	if !m.HasOutdatedFormat() {
		return nil
	}
	ctx, cancel := context.WithTimeout(a.ctx, refreshTimeout)
	defer cancel()
	names, _ := mapConcurrently(m.ListMemberNodes(), func(node clustermap.Node) (string, error) {
		if a.isPeerOutdated(ctx, m.ClusterID, node) {
			return node.Name, nil
		}
		return "", nil
	})
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "" }); len(names) > 0 {
		return fmt.Errorf("these nodes still run at a format version below %d, from which there is no rolling upgrade: %s; "+
			"stop every node of the cluster before you start this release on any. The drives were not changed, "+
			"so the previous release can still use them", clustermap.OldestActiveFormatVersion, phrase.FormatList(names))
	}
	return nil
}

// isPeerOutdated is false for a node that does not answer. Release 0.1.0 refuses the connection.
func (a *Agent) isPeerOutdated(ctx context.Context, clusterID string, node clustermap.Node) bool {
	p, err := callNode[*publication](ctx, a.config.Transport, node.Address, methodGetView, syncRequest{})
	if err != nil || p == nil {
		return errors.Is(err, rpc.ErrProtocolVersion)
	}
	m := &clustermap.Map{}
	return p.ClusterID == clusterID && decodeDocument(p.Map, m) == nil && m.HasOutdatedFormat()
}

// storeRaisedView returns view at the active format version, once a drive holds that. The state version stays
// the same, because every node and the control leader derive the same raised map from one epoch.
func (a *Agent) storeRaisedView(view *viewState, id clustermap.NodeID) (*viewState, error) {
	raised := *view
	raised.active, raised.pending = document[clustermap.Map]{}, document[clustermap.Map]{}
	err := raised.active.fillFromValue(raiseMapFormat(view.active.value))
	if err == nil && view.pending.value != nil {
		err = raised.pending.fillFromValue(raiseMapFormat(view.pending.value))
	}
	if err == nil {
		a.installView(&raised)
		err = a.persistView(id)
	}
	from, to := view.active.value.GetRecordedFormatVersion(), view.active.value.GetFormatVersion()
	if err != nil {
		return nil, fmt.Errorf("raise the format version from %d to %d: %w", from, to, err)
	}
	a.config.Logger.Info("raised the format version of the drives", "from", from, "to", to)
	return &raised, nil
}

// raiseLoggedFormat logs a map change, which like any other records the active format version. It waits for the changes
// that the stop has interrupted, and for an answer of every set, because
// a new epoch would hide a rollback of the control group that only one set can show.
func (c *mapChanger) raiseLoggedFormat() error {
	s := c.getState()
	if !s.Map.HasOutdatedFormat() || s.Pending != nil || len(s.Handoffs) > 0 || slices.ContainsFunc(s.Map.ListLiveSets(), func(set clustermap.SetID) bool {
		return c.monitor.getSetObservation(set).Err != nil
	}) {
		return nil
	}
	return c.changeMapAutomatically(controlstate.KindClusterUpgrade, func(change *controlstate.MapChange) bool {
		change.Operation.Subject = fmt.Sprintf("format version %d", change.Map.FormatVersion)
		return c.getState().Map.HasOutdatedFormat()
	})
}
