package catalogserver_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// overrideLosing overrides set 1 from a copy of its disks that precedes applyLostChanges.
func (f *fixture) overrideLosing(applyLostChanges func()) {
	nodes, copies := []clustermap.NodeID{1, 2, 3}, map[clustermap.NodeID]*drivetest.FS{}
	time.Sleep(time.Second)
	for _, node := range nodes {
		copies[node] = f.Nodes[node].FS.CrashClone(nil)
	}
	applyLostChanges()
	for _, node := range nodes {
		f.CrashNode(node)
	}
	f.StartNode(1, copies[1])
	f.StartNode(2, copies[2])
	time.Sleep(time.Minute)
	require.NoError(f.t, f.Gateway.Replicas.ForceRecovery(f.t.Context(), 1, nodes, 3))
	f.WaitForLeader(1)
}

// The control leader repeats the handoffs only once every set answers, and discards what the set has stored until then.
func TestOverriddenSetServesNoSlotThatHasLeftAndReturned(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		slot, _ := f.client.GetOwner(testBucket, "key")
		slots := clustermap.SlotRange{First: slot, Last: slot}
		f.overrideLosing(func() {
			f.HandOff(slots, 2)
			f.putVersion("key", "stored in set 2")
			f.HandOff(slots, 1)
		})
		f.putVersion("key of another slot", "body")

		_, err := f.getVersion("key", catalog.Selector{})
		assert.ErrorIs(t, err, catalog.ErrUnavailable)
		_, err = f.client.List(t.Context(), &catalog.ListRequest{Mode: catalog.ListVersions, Bucket: testBucket, MaxEntries: 10})
		assert.ErrorIs(t, err, catalog.ErrUnavailable)
		_, err = f.client.PutVersion(t.Context(), newPutRequest("key", "discarded"))
		require.ErrorIs(t, err, catalog.ErrUnavailable)

		epoch := f.View.GetMap().Epoch
		handoffs, err := f.client.Seal(t.Context(), 2, epoch, []clustermap.SlotRange{slots})
		require.NoError(t, err)
		require.NoError(t, f.client.Acquire(t.Context(), 1, epoch, handoffs))
		f.requireBody("key", catalog.Selector{}, "stored in set 2")
	})
}

func TestSetThatIsNoSourceDoesNotAdoptItsOutdatedRecords(t *testing.T) {
	for _, format := range []clustermap.FormatVersion{clustermap.FormatVersion4, clustermap.NewestFormatVersion} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			runAtFormat(t, 2, format, func(t *testing.T, f *fixture) {
				f.putVersion("deleted since the copy", "body")
				f.HandOff(catalog.GetAllSlots(), 2)
				f.overrideLosing(func() {})
				epoch := f.View.GetMap().Epoch + 1
				afterRelease := catalog.Handoff{Slots: catalog.GetAllSlots(), Sources: []clustermap.Source{{Set: 2, SealEpoch: epoch}}}
				require.ErrorIs(t, f.client.Acquire(t.Context(), 1, epoch, []catalog.Handoff{afterRelease}), catalog.ErrFenced)
			})
		})
	}
}
