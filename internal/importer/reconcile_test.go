package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/record"
)

func TestVersionOfTheOtherSitesClientIsNotImported(t *testing.T) {
	for pass, expected := range map[uint32]bool{0: false, 1: true, record.NativePass: false} {
		require.Equal(t, expected, (&storedVersion{external: record.External{Pass: pass}}).isImported(), pass)
	}
}

func TestTransitionAndRestoreChangeNoComparedAttribute(t *testing.T) {
	local := record.Record{Mutable: record.Mutable{LegalHold: true}}
	tiered := local
	tiered.Remote.Tier, tiered.RestoreOngoing, tiered.RestoreExpiry = "COLD", true, 1
	require.Equal(t, newStoredVersion(&local).attributes, newStoredVersion(&tiered).attributes)
	require.True(t, newStoredVersion(&tiered).attributes.LegalHold)
}
