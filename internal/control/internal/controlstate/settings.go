package controlstate

import (
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// PackSettings returns c as it is logged: settings with a digest become the delta from their predecessor.
func (c Command) PackSettings() *Command {
	if c.Settings != nil && c.Settings.HasDigest() {
		c.Settings, c.SettingsDelta = nil, c.Settings.BuildLastDelta().Encode()
	}
	return &c
}

// UnpackSettings prepares a logged command for ApplyCommand. An error must stop the replica.
func (s *State) UnpackSettings(c *Command) (err error) {
	if !c.TakeOver && c.Coordinator != s.Coordinator {
		return nil // It has no effect, and may follow any settings.
	}
	if c.SettingsDelta != nil {
		if c.Settings, err = s.Settings.ApplyEncoded(c.SettingsDelta); err == nil && !c.Settings.GetPosition().IsComplete() {
			return errors.New("SettingsDelta leaves the settings incomplete")
		}
	}
	if c.SettingsPage != nil && err == nil {
		c.incomingSettings, err = s.IncomingSettings.ApplyEncoded(c.SettingsPage)
	}
	if r := c.Restore; r != nil && r.Settings == nil && err == nil {
		if held := s.IncomingSettings.GetPosition(); s.IncomingSettings == nil || held != r.StateVersion.GetSettingsPosition() {
			return fmt.Errorf("the restoration needs the settings %+v, and the log has %+v", r.StateVersion.GetSettingsPosition(), held)
		}
		r.Settings = s.IncomingSettings
	}
	return err
}

// GetSettingsPosition returns the position of the complete settings that the state version names.
func (s StateVersion) GetSettingsPosition() settings.Position {
	return settings.Position{Version: settings.Version{Revision: s.SettingsRevision, Digest: s.SettingsDigest}}
}

// KeepSettingsBases returns the part of s that another history cannot repeat with other content: what a delta may follow.
func (s StateVersion) KeepSettingsBases() StateVersion {
	if s.SettingsDigest == 0 {
		s.SettingsRevision = 0
	}
	return StateVersion{SettingsRevision: s.SettingsRevision, SettingsDigest: s.SettingsDigest, IncomingSettings: s.IncomingSettings}
}

// HasLostSettings reports whether a set has applied settings that this log lacks.
func (s *State) HasLostSettings(summary clustermap.SetSummary) bool {
	return summary.SettingsRevision > s.Settings.Revision ||
		s.Settings.IsOtherHistory(settings.Version{Revision: summary.SettingsRevision, Digest: summary.SettingsDigest})
}

// HasAppliedSettings reports whether a set has applied revision of this log's settings, or a later one.
func (s *State) HasAppliedSettings(summary clustermap.SetSummary, revision uint64) bool {
	return summary.SettingsRevision >= revision && !s.HasLostSettings(summary)
}
