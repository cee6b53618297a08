package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

func TestLeaderRechecksANewTierURLBeforeItsLogIsRaised(t *testing.T) {
	request := &controlstate.LeaderRequest{Request: controlstate.Request{
		Kind: controlstate.KindTierAdd, Tier: clustermap.Tier{Name: "cold", Endpoint: "http://new.invalid"},
	}}
	settings := &clustermap.Settings{Tiers: map[string]*clustermap.Tier{"COLD": {Endpoint: "http://old.invalid"}}}
	require.True(t, needsUnusedTier(&controlstate.State{Map: &clustermap.Map{FormatVersion: clustermap.FormatVersion3}, Settings: settings}, request))
}

// A leader of the previous release would never end an operation that it finds pending.
func TestUnconfirmedChangeIsLoggedAsApplied(t *testing.T) {
	operation := controlstate.Operation{ID: "id", Kind: controlstate.KindKeyRevoke}
	operation.MarkUnconfirmed()
	s, _ := new(controlstate.State).ApplyCommand(&controlstate.Command{Operation: &operation})
	require.Equal(t, controlstate.OperationApplied, s.Operations[0].State)
	require.Equal(t, s.Operations, s.ListPendingChanges())
}
