package control

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func (k OperationKind) isPauseChange() bool {
	return k == KindPause || k == KindResume || k == KindWindow
}

// modifyPause applies a request for which isPauseChange is true.
func modifyPause(s *state, settings *clustermap.Settings, request Request, operation *Operation) error {
	if request.Kind == KindWindow {
		operation.Subject, settings.Window = request.Window.String(), request.Window
	} else {
		settings.Paused = request.Kind == KindPause
	}
	isDefault := !settings.Paused && settings.Window == clustermap.Window{}
	if version := s.getFormatVersion(); version < clustermap.FormatVersion3 && !isDefault {
		return fmt.Errorf("%s needs format version %d, and the cluster has %d; install this release on every node, "+
			"and run `poolstore cluster upgrade`", request.Kind, clustermap.FormatVersion3, version)
	}
	return settings.Window.Validate()
}

// describePauseOutcome returns the warning for an applied command of kind, or "". A set has confirmed the
// command when it has applied revision of the settings, and its leader, which runs its walk, holds that too.
func (c *settingsChanger) describePauseOutcome(kind OperationKind, revision uint64) string {
	s := c.getState()
	unconfirmed := slices.DeleteFunc(s.Map.ListLiveSets(), func(set clustermap.SetID) bool {
		observation := c.monitor.getSetObservation(set)
		leader := c.monitor.getNodeObservation(observation.summary.Leader)
		return min(observation.summary.SettingsRevision, leader.report.Stamp.SettingsRevision) >= revision
	})
	if len(unconfirmed) > 0 {
		return fmt.Sprintf("not confirmed by %s; the setting applies there as soon as the cluster reaches them",
			c.monitor.describeSets(s.Map, unconfirmed))
	}
	if kind == KindPause {
		return ""
	}
	return s.Settings.DescribePause(c.getTime())
}
