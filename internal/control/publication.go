package control

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/settings"
)

// publication carries the control group's state to one node, and is also that
// node's disk format. On the wire, the documents that the node holds are omitted.
type publication struct {
	ClusterID    string                    `json:"ClusterID"`
	Recipient    clustermap.NodeID         `json:"Recipient"`
	StateVersion controlstate.StateVersion `json:"Stamp"`
	Map          []byte                    `json:"Map,omitempty"`
	Pending      []byte                    `json:"Pending,omitempty"`
	Settings     []byte                    `json:"Settings,omitempty"`
	// Settings with a digest are sent as SettingsDelta, and stored in SettingsFile. Both need format version 5.
	SettingsDelta []byte        `json:"SettingsDelta,omitempty"`
	SettingsFile  *settingsFile `json:"SettingsFile,omitempty"`
	// resolvedSettings are those that SettingsDelta or SettingsFile leads to.
	resolvedSettings *settings.Settings
	// PendingDelta replaces Pending by a map without the nodes, sets and drives, which equal the active map's.
	PendingDelta []byte `json:"PendingDelta,omitempty"`
	// LeaderAddress is the sender's address, if the sender leads the control group.
	LeaderAddress string `json:"LeaderAddress,omitempty"`
	// VotersSettled is set if the control group consists of exactly the map's
	// ControlVoters, so any other node may delete its replica.
	VotersSettled bool `json:"VotersSettled,omitempty"`
	// IsClusterFull is set by a leader that has found no set with room for new bodies.
	IsClusterFull bool `json:"IsClusterFull,omitempty"`
	// IsDuplicate is set in the reply to a syncRequest if another process has answered at the recipient's address in the map.
	IsDuplicate bool `json:"IsDuplicate,omitempty"`
}

// document is a value with its encoding, which is computed once however many nodes receive it.
type document[T any] struct {
	value   *T
	encoded []byte
}

// viewState is one immutable version of what nodes hold.
type viewState struct {
	stateVersion    controlstate.StateVersion
	active, pending document[clustermap.Map]
	settings        document[settings.Settings]
	pendingDelta    []byte // on the leader, if the pending map keeps the topology
}

// errDocumentMissing means that the sender assumed a document that the node does not hold.
var errDocumentMissing = errors.New("publication omits a document that the node does not hold")

func (v *viewState) findMap(epoch clustermap.Epoch) document[clustermap.Map] {
	switch epoch {
	case v.stateVersion.MapEpoch:
		return v.active
	case v.stateVersion.PendingEpoch:
		return v.pending
	}
	return document[clustermap.Map]{}
}

func (v *viewState) findSettings(stateVersion controlstate.StateVersion) document[settings.Settings] {
	if stateVersion.GetSettingsPosition() == v.stateVersion.GetSettingsPosition() {
		return v.settings
	}
	return document[settings.Settings]{}
}

// deriveFromState returns the view of s, reusing the receiver's encodings.
func (v *viewState) deriveFromState(s *controlstate.State) (*viewState, error) {
	next := &viewState{stateVersion: controlstate.StateVersion{Version: s.Version, MapEpoch: s.Map.Epoch, SettingsRevision: s.Settings.Revision,
		SettingsDigest: s.Settings.Digest}, active: v.findMap(s.Map.Epoch)}
	if next.settings = v.findSettings(next.stateVersion); s.Settings.HasDigest() {
		next.settings.value = s.Settings // It needs no encoding.
	}
	err := errors.Join(next.active.fillFromValue(raiseMapFormat(s.Map)), next.settings.fillFromValue(s.Settings))
	if s.Pending != nil {
		next.stateVersion.PendingEpoch, next.pending = s.Pending.Map.Epoch, v.findMap(s.Pending.Map.Epoch)
		err = errors.Join(err, next.pending.fillFromValue(raiseMapFormat(s.Pending.Map)), next.encodePendingDelta())
	}
	return next, err
}

// deriveFromPublication returns the view that p describes, taking omitted documents from the receiver.
func (v *viewState) deriveFromPublication(p *publication) (*viewState, error) {
	next := &viewState{stateVersion: p.StateVersion, active: v.findMap(p.StateVersion.MapEpoch), settings: v.findSettings(p.StateVersion)}
	if next.settings.value == nil && p.resolvedSettings != nil {
		next.settings.value = p.resolvedSettings.LinkHistory(v.settings.value)
	}
	err := errors.Join(next.active.fillFromEncoding(p.Map), next.settings.fillFromEncoding(p.Settings))
	err = cmp.Or(checkFormatSupported(next.active.value), err)
	if err != nil || p.StateVersion.PendingEpoch == 0 {
		return next, err
	}
	if next.pending = v.findMap(p.StateVersion.PendingEpoch); p.PendingDelta != nil {
		return next, next.decodePendingDelta(p.PendingDelta)
	}
	return next, next.pending.fillFromEncoding(p.Pending)
}

// decideAdoption returns the view that the node with id and name holds after p: the receiver, unless p is newer.
// A waiting server has the ID zero, and takes the identity of a member with its name.
func (v *viewState) decideAdoption(id clustermap.NodeID, name string, p *publication) (*viewState, error) {
	switch {
	case id != 0 && (p.ClusterID != v.active.value.ClusterID || p.Recipient != id):
		return nil, fmt.Errorf("it is %s (node %d of cluster %s), not node %d of cluster %s",
			name, id, v.active.value.ClusterID, p.Recipient, p.ClusterID)
	case id != 0 && p.StateVersion.Version <= v.stateVersion.Version:
		return v, nil
	}
	next, err := v.deriveFromPublication(p)
	if err != nil {
		return nil, err
	}
	if err := clustermap.GetSupportedFormats().Check("this binary", next.active.value.GetRecordedFormatVersion()); err != nil {
		return nil, err
	}
	if m := next.active.value; id == 0 && (!m.IsMember(p.Recipient) ||
		!strings.EqualFold(m.GetNode(p.Recipient).Name, name)) {
		return nil, fmt.Errorf("it is %s and is waiting to join", name)
	}
	return next, nil
}

// encodePendingDelta keeps the leader's traffic for a start or stop from growing
// with the square of the node count.
func (v *viewState) encodePendingDelta() (err error) {
	active, delta := v.active.value, *v.pending.value
	if slices.Equal(delta.Nodes, active.Nodes) && slices.Equal(delta.Drives, active.Drives) &&
		reflect.DeepEqual(delta.Sets, active.Sets) {
		delta.Nodes, delta.Sets, delta.Drives = nil, nil, nil
		v.pendingDelta, err = encodeDocument(delta)
	}
	return err
}

func (v *viewState) decodePendingDelta(encoded []byte) error {
	active, pending := v.active.value, &clustermap.Map{}
	if err := decodeDocument(encoded, pending); err != nil {
		return err
	}
	pending.Nodes, pending.Sets, pending.Drives = active.Nodes, active.Sets, active.Drives
	return v.pending.fillFromValue(pending)
}

func (d *document[T]) fillFromValue(value *T) (err error) {
	if d.value == nil {
		d.value = value
		d.encoded, err = encodeDocument(value)
	}
	return err
}

func (d *document[T]) fillFromEncoding(encoded []byte) error {
	if d.value != nil {
		return nil
	}
	if encoded == nil {
		return errDocumentMissing
	}
	d.value, d.encoded = new(T), encoded
	return decodeDocument(encoded, d.value)
}

// buildPublication returns the view for a recipient that holds held.
func (v *viewState) buildPublication(recipient clustermap.NodeID, held controlstate.StateVersion) *publication {
	p := &publication{ClusterID: v.active.value.ClusterID, Recipient: recipient, StateVersion: v.stateVersion}
	if v.stateVersion.MapEpoch != held.MapEpoch && v.stateVersion.MapEpoch != held.PendingEpoch {
		p.Map = v.active.encoded
	}
	if v.stateVersion.PendingEpoch != held.PendingEpoch {
		if p.PendingDelta = v.pendingDelta; p.PendingDelta == nil {
			p.Pending = v.pending.encoded
		}
	}
	switch position := held.GetSettingsPosition(); {
	case position == v.stateVersion.GetSettingsPosition():
	case v.settings.value.HasDigest():
		p.SettingsDelta = v.settings.value.BuildDelta(held.IncomingSettings, position).Encode()
	default:
		p.Settings = v.settings.encoded
	}
	return p
}
