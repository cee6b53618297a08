package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// A gateway of the previous release never sets Force, also if it has found the tier's objects.
func TestLeaderRechecksANewTierURLOnlyFromFormatVersion4(t *testing.T) {
	request := &controlstate.LeaderRequest{Request: controlstate.Request{
		Kind: controlstate.KindTierAdd, Tier: clustermap.Tier{Name: "cold", Endpoint: "http://new.invalid"},
	}}
	settings := &clustermap.Settings{Tiers: map[string]*clustermap.Tier{"COLD": {Endpoint: "http://old.invalid"}}}
	for version, expected := range map[clustermap.FormatVersion]bool{clustermap.FormatVersion3: false, clustermap.FormatVersion4: true} {
		require.Equal(t, expected, needsUnusedTier(&controlstate.State{Map: &clustermap.Map{FormatVersion: version}, Settings: settings}, request))
	}
}

// A leader of the previous release would never end an operation that it finds pending.
func TestUnconfirmedChangeIsLoggedAsApplied(t *testing.T) {
	operation := controlstate.Operation{ID: "id", Kind: controlstate.KindKeyRevoke}
	operation.MarkUnconfirmed()
	s, _ := new(controlstate.State).ApplyCommand(&controlstate.Command{Operation: &operation})
	require.Equal(t, controlstate.OperationApplied, s.Operations[0].State)
	require.Equal(t, s.Operations, s.ListPendingChanges())
}
