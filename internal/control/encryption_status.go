package control

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/settings"
)

// EncryptionStatus describes the root key and the named keys.
type EncryptionStatus struct {
	// IsEncrypting reports whether all new bodies are encrypted.
	IsEncrypting bool                 `json:"encrypting"`
	RootKeyID    encryption.RootKeyID `json:"root_key_id,omitempty"`
	// NeededRootKeyIDs are the earlier root keys that a node or a restore may still need.
	NeededRootKeyIDs []encryption.RootKeyID `json:"needed_previous_root_key_ids"`
	// AbandonedRootKeyIDs are lost, and wrap the keys of bodies that cannot be read.
	AbandonedRootKeyIDs []encryption.RootKeyID `json:"abandoned_root_key_ids,omitempty"`
	// IsRewrapping is set until RootKeyID wraps every secret.
	IsRewrapping bool `json:"rewrapping"`
	// WaitingSets have yet to store or archive a pending key, or the rewrapped ones. WaitingNodes have yet to store the latter.
	WaitingSets  []clustermap.SetID `json:"waiting_sets"`
	WaitingNodes []string           `json:"waiting_nodes"`
	// LockedNodes lack a root key, and answer clients with 503.
	LockedNodes []string `json:"nodes_without_root_key"`
	// NodesWithUnusedKey have another key than RootKeyID in --encryption-key-file, as before a rotation.
	NodesWithUnusedKey []string         `json:"nodes_with_unused_root_key"`
	Keys               []NamedKeyStatus `json:"keys"`
}

// NamedKeyStatus describes one named key.
type NamedKeyStatus struct {
	Name string `json:"name"`
	ARN  string `json:"arn"`
	// ActiveID names the generation that encrypts new bodies. It is empty until the first one is stored and archived.
	ActiveID        string    `json:"active_id,omitempty"`
	IsPending       bool      `json:"pending"` // a newer generation waits for WaitingSets
	GenerationCount int       `json:"generations"`
	RotationTime    time.Time `json:"rotation_time"` // of the newest generation
}

// GetEncryptionStatus asks the control leader, which asks every node and set.
func (a *Agent) GetEncryptionStatus(ctx context.Context) (EncryptionStatus, error) {
	if a.hasJoined() && !a.hasFormatVersion5() { // A leader of the last release would not know the method.
		return describeEncryption(a.GetSettings()), nil
	}
	return queryLeader[EncryptionStatus](ctx, a, methodGetEncryptionStatus, struct{}{})
}

func describeEncryption(current *settings.Settings) EncryptionStatus {
	state := current.GetEncryption()
	status := EncryptionStatus{IsEncrypting: current.IsEncrypting(), RootKeyID: state.RootKeyID,
		IsRewrapping: state.RootKeyID != "" && state.RewrapRevision == 0, NeededRootKeyIDs: []encryption.RootKeyID{},
		WaitingSets: []clustermap.SetID{}, WaitingNodes: []string{}, LockedNodes: []string{}, NodesWithUnusedKey: []string{}, Keys: []NamedKeyStatus{}}
	for _, id := range current.ListOtherRootKeyIDs() {
		if slices.Contains(state.AbandonedRootKeyIDs, id) {
			status.AbandonedRootKeyIDs = append(status.AbandonedRootKeyIDs, id)
		} else {
			status.NeededRootKeyIDs = append(status.NeededRootKeyIDs, id)
		}
	}
	if id := state.PreviousRootKeyID; id != "" && !slices.Contains(status.NeededRootKeyIDs, id) {
		status.NeededRootKeyIDs = append(status.NeededRootKeyIDs, id)
	}
	generationTimes := map[string][]time.Time{}
	for _, key := range settings.EncryptionKeys.List(current) {
		generationTimes[key.Name] = append(generationTimes[key.Name], key.CreationTime)
	}
	for name, named := range settings.NamedKeys.List(current) {
		key := NamedKeyStatus{Name: name, ARN: settings.KeyARNPrefix + name, IsPending: named.PendingID != 0,
			GenerationCount: len(generationTimes[name]), RotationTime: slices.MaxFunc(generationTimes[name], time.Time.Compare)}
		if name == settings.DefaultKeyName && named.IsActivating() && named.PreviousID == 0 {
			status.IsEncrypting = false // A node that has missed the activation can still store plain bodies.
		}
		if named.ActiveID != 0 {
			key.ActiveID = named.ActiveID.String()
		}
		status.Keys = append(status.Keys, key)
	}
	return status
}

func (c *coordinator) handleGetEncryptionStatus(ctx context.Context, _ struct{}) (EncryptionStatus, error) {
	s := c.getState()
	status := describeEncryption(s.Settings)
	c.monitor.pollNodesWithin(ctx, getStatusPollAge(s.Map))
	for _, node := range s.Map.ListMemberNodes() {
		if report := c.monitor.getNodeObservation(node.ID).Report; report.LacksRootKey() {
			status.LockedNodes = append(status.LockedNodes, node.Name)
		} else if report.RootKeyID != "" && report.RootKeyID != status.RootKeyID {
			status.NodesWithUnusedKey = append(status.NodesWithUnusedKey, node.Name)
		}
	}
	releaseRevision := s.Settings.GetReleaseRevision()
	if releaseRevision != 0 {
		status.WaitingNodes = append(status.WaitingNodes, c.settings.listNodesWithoutRevision(s, releaseRevision)...)
	}
	if revision := max(s.Settings.GetPendingRevision(), releaseRevision); revision != 0 {
		status.WaitingSets = append(status.WaitingSets, c.listUnarchivedSets(ctx, revision)...)
	}
	return status, nil
}
