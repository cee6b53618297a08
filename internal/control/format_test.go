package control

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/settings"
)

const unsupportedFormat = clustermap.NewestFormatVersion + 1

func newEmptyStateMachine() *stateMachine {
	machine := &stateMachine{fileLock: newChannelLock()}
	machine.current.Store(&checkpoint{State: &controlstate.State{}})
	return machine
}

func TestVoterStopsAtAnEntryThatItCannotApplyExactly(t *testing.T) {
	const known = `{"TakeOver":true,"Coordinator":"a"}`
	upgrade, err := encodeCommand((&controlstate.State{}), &controlstate.Command{Activate: true,
		Propose: &controlstate.MapChange{Map: &clustermap.Map{FormatVersion: unsupportedFormat}}})
	require.NoError(t, err)
	for name, entry := range map[string]string{
		"unknown field":         "\x02" + `{"TakeOver":true,"Quota":1}`,
		"unknown setting":       "\x02" + `{"TakeOver":true,"Settings":{"Buckets":{"b":{"Encryption":true}}}}`,
		"trailing value":        "\x02" + known + "{}",
		"version not reached":   "\x03" + known,
		"version zero":          "\x00" + known,
		"upgrade beyond itself": string(upgrade),
	} {
		machine := newEmptyStateMachine()
		err := machine.Apply([]replica.Command{{Index: 1, Data: []byte(entry)}}, 1)
		require.ErrorIs(t, err, drive.ErrUnknownVersion, name)
		require.Zero(t, machine.GetAppliedIndex(), name)
	}
	for _, version := range []string{"\x01", "\x02"} {
		require.NoError(t, newEmptyStateMachine().Apply([]replica.Command{{Index: 1, Data: []byte(version + known)}},
			1))
	}
}

func TestSnapshotOfANewerReleaseIsRefused(t *testing.T) {
	for _, snapshot := range []any{
		map[string]any{"AppliedIndex": 9, "State": map[string]any{"Quotas": 1}},
		checkpoint{AppliedIndex: 9, State: &controlstate.State{Map: &clustermap.Map{FormatVersion: unsupportedFormat}}},
	} {
		encoded, err := encodeDocument(snapshot)
		require.NoError(t, err)
		machine := newEmptyStateMachine()
		require.ErrorIs(t, machine.Restore(bytes.NewReader(encoded)), drive.ErrUnknownVersion)
		require.Zero(t, machine.GetAppliedIndex())
	}
}

func TestReplyOfANewerReleaseMayReportMore(t *testing.T) {
	var report clusterhealth.NodeReport
	require.NoError(t, decodeReply([]byte("\x02"+`{"Problem":"p","Temperature":40}`), &report))
	require.Equal(t, "p", report.Problem)
}

func TestMapOfAnOutdatedFormatIsNeitherPublishedNorAdopted(t *testing.T) {
	logged := &clustermap.Map{Epoch: 1, FormatVersion: clustermap.FormatVersion3, Nodes: []clustermap.Node{{ID: 1, Name: "a", Pool: 1}},
		Pools: []clustermap.Pool{{ID: 1, State: clustermap.PoolActive}}}
	state := &controlstate.State{Map: logged, Pending: &controlstate.MapChange{Map: logged.Derive(2)}, Settings: new(settings.Settings).SkipRevisions(1)}
	view, err := (&viewState{}).deriveFromState(state)
	require.NoError(t, err)
	require.Equal(t, clustermap.FormatVersion3, state.GetLoggedFormatVersion())
	p := view.buildPublication(1, controlstate.StateVersion{})
	adopted, err := (&viewState{}).decideAdoption(0, "a", p)
	require.NoError(t, err)
	require.Equal(t, clustermap.OldestActiveFormatVersion, adopted.active.value.FormatVersion)
	require.Equal(t, clustermap.OldestActiveFormatVersion, adopted.pending.value.FormatVersion)

	p.Map, err = encodeDocument(logged)
	require.NoError(t, err)
	_, err = (&viewState{}).decideAdoption(0, "a", p)
	require.ErrorContains(t, err, "the cluster has format version 3, but this binary supports only")
}
