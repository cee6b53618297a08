package control

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/settings"
)

func buildWidePool(number int) clustermap.PoolSpec {
	spec := clustermap.PoolSpec{SetSize: 8}
	for index := range 200 {
		name := fmt.Sprintf("node-%d-%d", number, index)
		spec.Nodes = append(spec.Nodes, clustermap.NodeSpec{Name: name, Address: name + ":9001",
			Endpoint: name + ":9000",
			Drives:   []clustermap.DriveSpec{{UUID: rand.Text(), Path: "/data/" + name, TotalBytes: 1 << 40}}})
	}
	return spec
}

func TestStartSendsNoTopologyToAThousandNodes(t *testing.T) {
	m, err := clustermap.New("test", 1, buildWidePool(1))
	for number := 2; number <= 5 && err == nil; number++ {
		_, err = m.AddPool(buildWidePool(number))
	}
	require.NoError(t, err)
	m.FormatVersion = clustermap.NewestFormatVersion
	next := m.Derive(2)
	_, err = next.StartRebalance(clustermap.Measurements{}, time.Time{})
	require.NoError(t, err)

	current, leader, receiver := &controlstate.State{}, &viewState{}, &viewState{}
	applyAndPublish := func(entry controlstate.Command) (byteCount int) {
		current, _ = current.ApplyCommand(&entry)
		leader, err = leader.deriveFromState(current)
		require.NoError(t, err)
		message := leader.buildPublication(1, receiver.stateVersion)
		receiver, err = receiver.deriveFromPublication(message)
		require.NoError(t, err)
		encoded, err := encodeMessage(message)
		require.NoError(t, err)
		t.Logf("version %d takes %d bytes", current.Version, len(encoded))
		return len(encoded)
	}
	fullBytes := applyAndPublish(controlstate.Command{Propose: &controlstate.MapChange{Map: m}, Activate: true,
		Settings: new(settings.Settings).SkipRevisions(1)})
	require.Less(t, applyAndPublish(controlstate.Command{Propose: &controlstate.MapChange{Map: next}}), fullBytes/10)
	require.Less(t, applyAndPublish(controlstate.Command{Activate: true}), 200)
	require.Equal(t, next, receiver.active.value)
	restarted, err := (&viewState{}).deriveFromPublication(receiver.buildPublication(1, controlstate.StateVersion{}))
	require.NoError(t, err)
	require.Equal(t, next, restarted.active.value)
}

func TestCommandOfADeposedCoordinatorHasNoEffect(t *testing.T) {
	current, _ := (&controlstate.State{}).ApplyCommand(&controlstate.Command{Coordinator: "old", TakeOver: true})
	current, _ = current.ApplyCommand(&controlstate.Command{Coordinator: "new", TakeOver: true})
	next, isApplied := current.ApplyCommand(&controlstate.Command{Coordinator: "old", Settings: &settings.Settings{}})
	require.False(t, isApplied)
	require.Same(t, current, next)
}
