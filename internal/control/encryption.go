package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// This file performs the control leader's part of the protocol that settings/encryption.go describes.

// unwrapSecrets gives view, which is not installed yet or has them already, the node's root keys.
func (a *Agent) unwrapSecrets(view *viewState) {
	current := view.settings.value.WithRootKeys(a.config.RootKeys)
	if current != view.settings.value {
		view.settings.value = current
	}
	if err := current.CheckEveryKey(); err != nil {
		a.config.Faults.SetReport(fault.Report{Kind: fault.RootKeyMissing, Cause: err.Error(),
			Remedy: "copy the key file from another node, and restart this one; until then it answers with 503 each request that needs that key"})
	} else {
		a.config.Faults.ClearReport(fault.RootKeyMissing, "")
	}
	if id := a.config.RootKeys.GetCurrentID(); id != "" && id != current.GetEncryption().RootKeyID && current.CheckRootKey() == nil {
		a.config.Faults.SetReport(fault.Report{Kind: fault.RootKeyUnused, IsAdvice: true,
			Cause:  fmt.Sprintf("the cluster does not use this node's root key %s", id),
			Remedy: "once every node has it in --encryption-key-file, run `poolstore encryption rotate`"})
	} else {
		a.config.Faults.ClearReport(fault.RootKeyUnused, "")
	}
}

// minActivationDuration lets each node that runs ask the leader once while a key is activating.
const minActivationDuration = time.Second

// activationSighting is the result of a fetch from the control leader in which a key was activating.
type activationSighting struct {
	startTime time.Time
	settings  *settings.Settings
}

// maxActivationSightings is how many activations an upload can span. Each keeps a revision of the settings in memory.
const maxActivationSightings = 16

// recordActivation keeps the latest sighting of each activation. Only the refresher calls it.
func (a *Agent) recordActivation(sighting activationSighting) {
	var kept []activationSighting
	if known := a.activations.Load(); known != nil {
		kept = slices.DeleteFunc(slices.Clone(*known), func(earlier activationSighting) bool {
			return earlier.settings.GetPendingRevision() == sighting.settings.GetPendingRevision()
		})
	}
	a.activations.Store(new(append(kept[max(0, len(kept)+1-maxActivationSightings):], sighting)))
}

// MayUsePreviousKey reports whether a request that arrived at arrivalTime precedes the end of the activation that has replaced
// the generation id of choice. If not, the node had missed that activation, and an operator may have been told that it was complete.
func (a *Agent) MayUsePreviousKey(ctx context.Context, arrivalTime time.Time, choice clustermap.EncryptionChoice, id record.KeyID) bool {
	isSighted := func() bool {
		sightings := a.activations.Load()
		return sightings != nil && slices.ContainsFunc(*sightings, func(sighting activationSighting) bool {
			return !sighting.startTime.Before(arrivalTime) && sighting.settings.AllowsPreviousKey(choice, id)
		})
	}
	if !a.hasJoined() || a.GetMap().GetFormatVersion() < clustermap.FormatVersion6 || isSighted() {
		return true
	}
	if a.GetSettings().AllowsPreviousKey(choice, id) {
		_ = a.Sync(ctx) // The sighting shows the result.
	}
	return isSighted()
}

// maintainEncryption takes each step of the protocol when it is due, until the term ends.
func (c *settingsChanger) maintainEncryption() {
	for c.ctx.Err() == nil {
		changed, s := c.machine.changed.getChannel(), c.getState()
		var err error
		switch {
		case s.Settings.CheckRootKey() != nil && c.hasUnlockedVoter(s):
			c.logger.Warn("resigning, because this node lacks the root key", "error", c.group.Resign(c.ctx))
			changed = nil
		case s.Settings.GetEncryption().RootKeyID == "" && c.canStartEncryption(s):
			err = c.commitOwnChange(c.ctx, startEncryption{})
		case s.Settings.NeedsRewrap():
			err = c.commitOwnChange(c.ctx, settings.RewrapSecrets{})
		case s.Settings.GetPendingRevision() != 0 && c.waitUntilSetsArchive(s):
			if s.Settings.HasActivatingKey() {
				waitForSignal(c.ctx, nil, minActivationDuration)
			} else if !s.Settings.IsEncrypting() {
				c.waitUntilPlaintextLeasesEnd(s)
			}
			err = c.commitOwnChange(c.ctx, settings.ActivateKeys{Revision: s.Settings.Revision})
		case c.isRewrapStored(s):
			err = c.commitOwnChange(c.ctx, settings.ReleasePreviousRootKey{Revision: s.Settings.GetReleaseRevision()})
		}
		if c.logBackgroundError("maintain the encryption keys", err); err != nil {
			changed = nil
		}
		waitForSignal(c.ctx, changed, getMaintenanceInterval(s.Map))
	}
}

// startEncryption has no effect if an operator's `encryption rotate` has come first.
type startEncryption struct{}

// Apply implements settings.Command.
func (startEncryption) Apply(c *settings.Change) error {
	if c.GetEncryption().RootKeyID != "" {
		return nil
	}
	return settings.RotateKeys{}.Apply(c)
}

// canStartEncryption reports whether every node has the leader's root key, so that none would refuse its clients.
func (c *settingsChanger) canStartEncryption(s *controlstate.State) bool {
	id := c.agent.config.RootKeys.GetCurrentID()
	return id != "" && s.GetFormatVersion() >= clustermap.FormatVersion5 &&
		!slices.ContainsFunc(s.Map.ListMemberNodes(), func(node clustermap.Node) bool {
			return c.monitor.getNodeObservation(node.ID).Report.RootKeyID != id
		})
}

// hasUnlockedVoter reports whether another voter could store a secret as the leader.
func (c *settingsChanger) hasUnlockedVoter(s *controlstate.State) bool {
	return slices.ContainsFunc(clusterhealth.ListVoterNodes(s.Map), func(node clustermap.NodeID) bool {
		observation := c.monitor.getNodeObservation(node)
		return observation.Err == nil && !observation.Report.IsVoterStopped &&
			observation.Report.StateVersion.SettingsRevision == s.Settings.Revision && !observation.Report.LacksRootKey()
	})
}

// checkSameRootKey returns the reason to refuse a rotation. A node that is down refuses its clients after its return, unless it has the new key by then.
func (c *settingsChanger) checkSameRootKey(ctx context.Context) error {
	c.monitor.pollNodes(ctx)
	id := c.agent.config.RootKeys.GetCurrentID()
	var others []string
	for _, node := range c.getState().Map.ListMemberNodes() {
		if observation := c.monitor.getNodeObservation(node.ID); observation.Err == nil && observation.Report.RootKeyID != id {
			others = append(others, node.Name)
		}
	}
	if len(others) > 0 {
		return fmt.Errorf("the --encryption-key-file of %s differs from that of %s; restart every node with the same one first",
			phrase.FormatList(others), c.agent.config.Name)
	}
	return nil
}

// checkRootKeyLost returns the reason to refuse an abandonment. It must follow a poll of the nodes.
func (c *settingsChanger) checkRootKeyLost() error {
	for _, node := range c.getState().Map.ListMemberNodes() {
		if observation := c.monitor.getNodeObservation(node.ID); observation.Err == nil && !observation.Report.LacksRootKey() {
			return fmt.Errorf("%s lacks no root key; copy its key files to the other nodes", node.Name)
		}
	}
	return nil
}

// AbandonRootKeys gives up the root keys that no node has. The caller must have verified the cluster secret.
// A dry run describes what this node lacks, without asking the others.
func (a *Agent) AbandonRootKeys(ctx context.Context, options LastResortOptions) (settings.RootKeyLoss, error) {
	if err := a.Sync(ctx); err != nil {
		return settings.RootKeyLoss{}, err
	}
	loss, err := a.GetSettings().DescribeRootKeyLoss()
	if err != nil || options.IsDryRun {
		return loss, err
	}
	for isDone := false; !isDone; isDone = err != nil || a.GetSettings().CheckRootKey() == nil {
		err = a.executeWithClusterSecret(ctx, settings.AbandonRootKeys{})
	}
	return loss, err
}

// waitUntilSetsArchive reports whether every set has stored and archived the settings of s. It waits only for those that answer.
func (c *settingsChanger) waitUntilSetsArchive(s *controlstate.State) bool {
	lagging, err := c.monitor.waitForSets(func(_ clustermap.SetID, observation clusterhealth.SetObservation) bool {
		return c.getState().HasAppliedSettings(observation.Summary, s.Settings.Revision)
	})
	if err != nil || len(lagging) > 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(c.ctx, archiveWaitTimeout)
	defer cancel()
	// This only hastens the next block of each archive. The summaries decide.
	mapConcurrently(c.listUnarchivedSets(ctx, s.Settings.Revision), func(set clustermap.SetID) (struct{}, error) {
		return struct{}{}, c.agent.services.WaitUntilArchived(ctx, set)
	})
	return len(c.listUnarchivedSets(c.ctx, s.Settings.Revision)) == 0
}

// isRewrapStored reports whether s has a previous root key that no node and no restore needs any longer.
func (c *settingsChanger) isRewrapStored(s *controlstate.State) bool {
	revision := s.Settings.GetReleaseRevision()
	return revision != 0 && len(c.listNodesWithoutRevision(s, revision)) == 0 && len(c.listUnarchivedSets(c.ctx, revision)) == 0
}

// listNodesWithoutRevision names the members that have not reported in this term that they store revision of the settings.
func (c *settingsChanger) listNodesWithoutRevision(s *controlstate.State, revision uint64) (names []string) {
	for _, node := range s.Map.ListMemberNodes() {
		if report := c.monitor.getNodeObservation(node.ID).Report; report.StateVersion.SettingsRevision < revision || report.Problem != "" {
			names = append(names, node.Name)
		}
	}
	return names
}

// listUnarchivedSets returns the sets that do not confirm that they have revision of the settings, also in their archive if they keep one.
func (t *leaderTerm) listUnarchivedSets(ctx context.Context, revision uint64) (sets []clustermap.SetID) {
	ctx, cancel := context.WithTimeout(ctx, clusterhealth.SetCallTimeout)
	defer cancel()
	live := t.getState().Map.ListLiveSets()
	summaries, errs := mapConcurrently(live, func(set clustermap.SetID) (clustermap.SetSummary, error) { return t.catalogs.GetSummary(ctx, set) })
	for index, summary := range summaries {
		if errs[index] != nil || !t.getState().HasAppliedSettings(summary, revision) || summary.Archive != nil && summary.Archive.SettingsRevision < revision {
			sets = append(sets, live[index])
		}
	}
	return sets
}

// RecoverEncryptionKeys adds the keys of a set that the control group lacks. When it returns, this node's settings have them.
func (a *Agent) RecoverEncryptionKeys(ctx context.Context, held settings.RecoverKeys) error {
	if _, err := queryLeader[struct{}](ctx, a, methodRecoverKeys, held); err != nil {
		return fmt.Errorf("recover the encryption keys: %w", err)
	}
	return a.Sync(ctx)
}

func (c *coordinator) handleRecoverKeys(ctx context.Context, held settings.RecoverKeys) (struct{}, error) {
	return struct{}{}, c.settings.commitOwnChange(ctx, held)
}

// applySettings gives set the present settings. If those lack keys or revocations of the set, it adds them, and the next call succeeds.
func (u *setUpdater) applySettings(ctx context.Context, set clustermap.SetID, current *settings.Settings) error {
	err := u.catalogs.ApplySettings(ctx, set, current)
	if !errors.Is(err, settings.ErrKeysDropped) && !errors.Is(err, settings.ErrRevocationLost) {
		return err
	}
	u.logger.Warn("recovering the encryption keys or revocations that only a set holds", "set", set, "cause", err)
	held, recoveryErr := u.catalogs.ListEncryptionKeys(ctx, set)
	if recoveryErr == nil {
		recoveryErr = u.settings.commitOwnChange(ctx, held)
	}
	return cmp.Or(recoveryErr, err)
}
