package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/record"
)

func TestTransitionAndRestoreChangeNoComparedAttribute(t *testing.T) {
	local := record.Record{Mutable: record.Mutable{LegalHold: true}}
	tiered := local
	tiered.Remote.Tier, tiered.RestoreOngoing, tiered.RestoreExpiry = "COLD", true, 1
	require.Equal(t, newStoredVersion(&local).attributes, newStoredVersion(&tiered).attributes)
	require.True(t, newStoredVersion(&tiered).attributes.LegalHold)
}
