package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

func TestGuardsOfLifecycleActionsHoldAtApply(t *testing.T) {
	s := newOwnerStore(t)
	putVersion := func() record.Sequence {
		result := s.applyAll(s.encodePut("key"))[0]
		written, err := catalog.DecodeWriteResult(result.reply, result.err)
		require.NoError(t, err)
		return written.Sequence
	}
	older, newer := putVersion(), putVersion()
	encodeExpiration := func(guard catalog.Guard) []byte {
		payload := append(guard.AppendTo(nil), encodeDeletePayload(catalog.Selector{Sequence: older})...)
		q := &KeyOperation{Op: catalog.OpGuardedDeleteVersion, Header: *s.newHeader("key", payload)}
		require.NoError(t, s.CheckAdmission(q))
		return s.EncodeKeyWrite(nil, q, 1)
	}
	require.NoError(t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion4)}).err)

	// Each entry is proposed before the change that refuses it is applied.
	results := s.applyAll(s.encodeDelete("key", newer.Position), encodeExpiration(catalog.Guard{SettingsRevision: 1, NewerVersion: newer}))
	require.ErrorIs(t, results[1].err, catalog.ErrPreconditionFailed)

	entry, settings := encodeExpiration(catalog.Guard{SettingsRevision: 1}), s.state.Load().settings.BuildSetDocument()
	settings.Revision = 2
	require.NoError(t, s.applyJSON(catalog.OpApplySettings, settings).err)
	require.ErrorIs(t, s.applyAll(entry)[0].err, catalog.ErrSettingsChanged)
	require.Equal(t, 1, s.requireCountersMatchRecords())

	require.NoError(t, s.applyAll(encodeExpiration(catalog.Guard{SettingsRevision: 2, NewerVersion: putVersion()}))[0].err)
	require.Equal(t, 1, s.requireCountersMatchRecords())
}
