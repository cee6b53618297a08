package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func TestLeaderRechecksANewTierURLBeforeItsLogIsRaised(t *testing.T) {
	request := &controlstate.LeaderRequest{Request: controlstate.Request{
		Kind: controlstate.KindTierAdd, Tier: clustermap.Tier{Name: "cold", Endpoint: "http://new.invalid"},
	}}
	current := settingstest.Build(func(change *settings.Change) {
		change.PutTier(clustermap.Tier{Name: "COLD", Endpoint: "http://old.invalid"})
	})
	require.True(t, needsUnusedTier(&controlstate.State{Map: &clustermap.Map{FormatVersion: clustermap.FormatVersion3}, Settings: current}, request))
}

// A leader of the previous release would never end an operation that it finds pending.
func TestUnconfirmedChangeIsLoggedAsApplied(t *testing.T) {
	operation := controlstate.Operation{ID: "id", Kind: controlstate.KindKeyRevoke}
	operation.MarkUnconfirmed()
	s, _ := new(controlstate.State).ApplyCommand(&controlstate.Command{Operation: &operation})
	require.Equal(t, controlstate.OperationApplied, s.Operations[0].State)
	require.Equal(t, s.Operations, s.ListPendingChanges())
}
