package repair_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

func (f *fixture) releaseRetainedExtents() {
	const accessKey = "operator"
	f.UpdateSettings(func(change *settings.Change) { change.PutKey(clustermap.AccessKey{ID: accessKey}) })
	require.NoError(f.t, f.operator.ReleaseRetainedExtentsForKey(f.t.Context(), testSet, accessKey))
}

func TestOverrideKeepsTheExtentsOfLostEntries(t *testing.T) {
	runWithFixtureAtFormat(t, clustermap.OldestActiveFormatVersion, func(t *testing.T, f *fixture) {
		nodes := []clustermap.NodeID{1, 2, 3}
		listShards := func() []string { return f.Nodes[1].FS.ListFiles(shardsDirectory) }
		f.putObjects("early", 1, 100_000)
		time.Sleep(time.Second)
		disks := map[clustermap.NodeID]*drivetest.FS{3: f.CrashNode(3)}
		f.putObjects("lost", 1, 100_000)
		delete(f.bodies, "lost0")
		shards := listShards()
		require.GreaterOrEqual(t, len(shards), 2)

		f.stopRepair()
		for _, node := range nodes[:2] {
			disks[node] = f.CrashNode(node)
			require.NoError(t, disks[node].RemoveAll("catalog"))
		}
		for _, node := range nodes {
			f.StartNode(node, disks[node])
		}
		time.Sleep(settleTime)
		require.NoError(t, f.Gateway.Replicas.ForceRecovery(t.Context(), 1, nodes))
		time.Sleep(settleTime)
		for _, node := range nodes {
			f.StartNode(node, f.CrashNode(node))
		}
		time.Sleep(settleTime)
		f.startRepair()
		f.putObjects("later", 1, 100_000)
		f.deleteObjects("later", 1)
		time.Sleep(settleTime)
		require.ElementsMatch(t, shards, listShards())

		f.UpgradeFormat()
		time.Sleep(settleTime)
		f.restartRepair()
		time.Sleep(settleTime)
		require.ElementsMatch(t, shards, listShards())

		f.deleteObjects("early", 1)
		f.releaseRetainedExtents()
		time.Sleep(settleTime)
		require.Empty(t, listShards())
	})
}

func TestOverrideKeepsTheStagedBodiesOfLostEntries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		nodes := []clustermap.NodeID{1, 2, 3}
		stageBody := func(data []byte) record.Location {
			body := extent.Body{Slot: f.View.GetMap().HashSlot(testBucket, "early0"), Data: data}
			location, err := f.Nodes[1].Packer.Append(t.Context(), testSet, body)
			require.NoError(t, err)
			return location
		}
		f.awaitStatus() // The first inventory would close an extent that is already open.
		early, lost := f.generateData(2000), f.generateData(2000)
		earlyLocation, lostLocation := stageBody(early), stageBody(lost)
		require.Equal(t, earlyLocation[0].Extent, lostLocation[0].Extent)
		f.putObject("early0", early, catalog.Body{Set: testSet, Location: earlyLocation})
		time.Sleep(time.Second)

		f.stopRepair()
		disks := map[clustermap.NodeID]*drivetest.FS{}
		for _, node := range nodes {
			disks[node] = f.CrashNode(node)
		}
		for _, node := range nodes {
			require.NoError(t, disks[node].RemoveAll(shardsDirectory)) // Only the journals have the bodies.
			if node != 3 {
				require.NoError(t, disks[node].RemoveAll("catalog"))
			}
			f.StartNode(node, disks[node])
		}
		time.Sleep(settleTime)
		require.NoError(t, f.Gateway.Replicas.ForceRecovery(t.Context(), 1, nodes))
		time.Sleep(settleTime)
		f.startRepair()
		status := f.awaitStatus()
		require.Positive(t, status.RepairedBytes)
		require.Zero(t, status.PendingExtents)
		actual, err := f.Gateway.Extents.ReadBody(t.Context(), testSet, lostLocation)
		require.NoError(t, err)
		require.True(t, bytes.Equal(lost, actual), "the body of the lost entry differs")

		f.deleteObjects("early", 1)
		require.Zero(t, f.awaitStatus().Extents.Count)
		countStagedBytes := func() (total int64) {
			for _, node := range nodes {
				total += f.Nodes[node].ExtentServer.GetStagedBytes()
			}
			return total
		}
		require.GreaterOrEqual(t, countStagedBytes(), int64(2*(len(early)+len(lost))))

		f.releaseRetainedExtents()
		time.Sleep(settleTime)
		require.Zero(t, countStagedBytes())
	})
}

// stageRetainedBody stages a body whose extent an override then loses. It leaves repair stopped.
func (f *fixture) stageRetainedBody(lost []byte) record.Location {
	nodes := []clustermap.NodeID{1, 2, 3}
	time.Sleep(time.Second)
	f.stopRepair()
	disks := map[clustermap.NodeID]*drivetest.FS{3: f.CrashNode(3)}
	time.Sleep(settleTime)
	location, err := f.Nodes[1].Packer.Append(f.t.Context(), testSet, extent.Body{Data: lost})
	require.NoError(f.t, err)
	for _, node := range nodes[:2] {
		disks[node] = f.CrashNode(node)
		require.NoError(f.t, errors.Join(disks[node].RemoveAll("catalog"), disks[node].RemoveAll(shardsDirectory)))
	}
	for _, node := range nodes {
		f.StartNode(node, disks[node])
	}
	time.Sleep(settleTime)
	require.NoError(f.t, f.Gateway.Replicas.ForceRecovery(f.t.Context(), 1, nodes))
	time.Sleep(settleTime)
	return location
}

func TestKeptPiecesAreProtectedAgainAfterTheLossOfAJournal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		nodes := []clustermap.NodeID{1, 2, 3}
		lost := f.generateData(2000)
		location := f.stageRetainedBody(lost)
		for _, node := range nodes {
			f.stopRepair()
			f.CrashNode(node)
			f.StartNode(node, drivetest.NewFS())
			time.Sleep(settleTime)
			f.startRepair()
			time.Sleep(settleTime)
			holders := slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.NodeID) bool {
				return f.Nodes[node].ExtentServer.GetStagedBytes() < int64(len(lost))
			})
			require.GreaterOrEqual(t, len(holders), 2, "the journals with %v after the loss of node %d", location, node)
		}
	})
}

func TestSlowProtectionOfKeptPiecesDelaysNoRepair(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.stageRetainedBody(f.generateData(2000))
		f.putObjects("key", 1, 1<<20)
		released := make(chan struct{})
		defer close(released)
		f.Nodes[1].FS.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationRead && strings.HasPrefix(name, journalDirectory) {
				<-released
			}
			return nil
		})
		f.startRepair()
		repairedBytes := f.getStatusAfter(5 * time.Second).RepairedBytes
		f.corruptFirstShard("key0")
		f.requireBodies()
		require.Equal(t, repairedBytes+4096, f.getStatusAfter(5*time.Second).RepairedBytes)
	})
}
