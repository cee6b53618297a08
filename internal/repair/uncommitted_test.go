package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// uncommittedBody is durable and verified, and no record references it yet.
type uncommittedBody struct {
	writer   *extent.Writer
	data     []byte
	location record.Location
}

// writeUncommitted writes the body of the key "key", as an upload does or, with isBatch, as the walk does.
func (f *fixture) writeUncommitted(isBatch bool) uncommittedBody {
	time.Sleep(3 * time.Second) // The first inventory ends.
	slot := f.View.GetMap().HashSlot(testBucket, "key")
	slots := clustermap.SlotRange{First: slot, Last: slot}
	if isBatch {
		slots = catalogtest.GetAllSlots()
	}
	body := uncommittedBody{writer: f.Gateway.Extents.NewWriter(f.t.Context(), testSet, slots, 0), data: f.generateData(2 << 20)}
	_, err := body.writer.Write(body.data)
	require.NoError(f.t, err)
	body.location, err = body.writer.Finish()
	require.NoError(f.t, err)
	require.NoError(f.t, body.writer.Verify())
	return body
}

func (f *fixture) commitBody(body uncommittedBody) error {
	defer body.writer.Close()
	_, err := f.Gateway.Client.PutVersion(f.t.Context(), &catalog.PutRequest{
		Target: newTarget("key"), Immutable: record.Immutable{Size: int64(len(body.data))},
		Body: catalog.Body{Set: testSet, Location: body.location},
	})
	if err == nil {
		f.bodies["key"] = body.data
	}
	return err
}

// An operator replaces one drive after the other, each as soon as all count as complete.
func TestDrivesReplacedInTurnLoseNoBodyThatCommitsLater(t *testing.T) {
	for name, test := range map[string]struct{ isBatch, isClosed bool }{
		"upload": {}, "batch of a move": {isBatch: true}, "closed extent": {isClosed: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				body := f.writeUncommitted(test.isBatch)
				if test.isClosed {
					body.writer.Close()
				}
				startTime, commitDelay := time.Now(), 30*time.Second
				if test.isClosed {
					commitDelay = time.Second // within its grace period
				}
				for id := clustermap.NodeID(1); id <= catalogtest.SetSize && time.Since(startTime) < commitDelay; {
					if len(f.getStatusAfter(100*time.Millisecond).IncompleteMembers) == 0 {
						require.NoError(t, f.Nodes[id].ExtentServer.AttachDrive(testSet, drivetest.NewFS()))
						id++
					}
				}
				if err := f.commitBody(body); !test.isBatch { // The walk copies a refused batch again.
					require.NoError(t, err)
				}
				require.Empty(t, f.awaitStatus().IncompleteMembers)
				f.requireBodies()
			})
		})
	}
}

func TestDriveThatRestartsDuringAnUploadIsCompleteAtOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		body, follower := f.writeUncommitted(false), f.getFollower()
		time.Sleep(6 * time.Second) // The drives sync their tables of prefixes.
		f.newService(f.StartNode(follower, f.CrashNode(follower)))
		require.Empty(t, f.getStatusAfter(8*time.Second).IncompleteMembers)
		require.NoError(t, f.commitBody(body))
		f.requireHealth()
	})
}

// A gateway packs a body itself if the set's members have failed to.
func TestExtentOfAGatewayOutsideTheSetIsClosedOnRequest(t *testing.T) {
	for name, closeExtents := range map[string]func(*fixture){
		"scrub":         func(f *fixture) { require.NoError(f.t, f.operator.StartScrub(f.t.Context(), testSet)) },
		"staging drain": func(f *fixture) { require.NoError(f.t, f.operator.CloseSharedExtents(f.t.Context(), testSet)) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				time.Sleep(3 * time.Second) // The first inventory ends.
				data := f.generateData(1000)
				location, err := f.Gateway.Packer.Append(t.Context(), testSet,
					extent.Body{Slot: f.View.GetMap().HashSlot(testBucket, "key"), Data: data})
				require.NoError(t, err)
				f.putObject("key", data, catalog.Body{Set: testSet, Location: location})
				closeExtents(f)
				require.Zero(t, f.getStatusAfter(5*time.Second).Extents.Open)
			})
		})
	}
}

func TestScrubFindsDamageInTheExtentOfAnUncommittedUpload(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		body := f.writeUncommitted(false)
		require.Zero(t, f.runScrub().Scrub.CorruptShards)
		require.True(t, f.Nodes[2].FS.FlipBit(f.Nodes[2].FS.ListFiles(shardsDirectory)[0], 12345))
		status := f.runScrub()
		require.Equal(t, 1, status.Scrub.CorruptShards)
		require.Equal(t, []int{1}, status.IncompleteMembers)
		require.NoError(t, f.commitBody(body))
		f.requireHealth()
	})
}

func TestScrubDoesNotCountUnsyncedBytesAsDamage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second) // The first inventory ends.
		writer := f.Gateway.Extents.NewWriter(t.Context(), testSet, clustermap.SlotRange{}, 0)
		defer writer.Close()
		_, err := writer.Write(make([]byte, 70<<20)) // 64 MiB are synced.
		require.NoError(t, err)
		data := f.generateData(1000)
		f.putObject("staged0", data, catalog.Body{Data: data})
		f.deleteObjects("staged", 1)
		status := f.runScrub()
		require.Equal(t, 2, status.Scrub.CheckedExtents)
		require.Zero(t, status.Scrub.CorruptShards+status.Scrub.SkippedShards+status.PendingExtents)
	})
}

// The power loss discards the prefixes of the unfinished shards on all drives, so none shows that the copy is behind.
func TestDriveRolledBackDuringAnUploadIsIncompleteAfterAPowerLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second) // The first inventory ends.
		writer := f.Gateway.Extents.NewWriter(t.Context(), testSet, clustermap.SlotRange{}, 0)
		defer writer.Close()
		_, err := writer.Write(make([]byte, 16<<20))
		require.NoError(t, err)
		time.Sleep(time.Second)
		f.Nodes[2].FS.SyncAll()
		image := f.Nodes[2].FS.CrashClone(nil)
		require.Len(t, image.ListFiles(shardsDirectory), 1)
		_, err = writer.Write(make([]byte, 54<<20)) // 64 MiB are synced.
		require.NoError(t, err)
		time.Sleep(time.Second)
		f.reattachDrive(2, image)
		for _, id := range []clustermap.NodeID{1, 3} {
			f.reattachDrive(id, f.Nodes[id].FS.CrashClone(nil))
		}
		f.restartRepair()
		require.Contains(t, f.getStatusAfter(5*time.Second).IncompleteMembers, 1)
	})
}

func TestScrubDoesNotCountAStagedTailAsDamage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second) // The first inventory ends.
		data := f.generateData(100_000)
		location, err := f.Gateway.Packer.Append(t.Context(), testSet, extent.Body{Slot: f.View.GetMap().HashSlot(testBucket, "key"), Data: data})
		require.NoError(t, err)
		f.putObject("key", data, catalog.Body{Set: testSet, Location: location})
		// The leader closes the extent of a dead writer likewise.
		_, err = f.Gateway.Client.CloseExtent(t.Context(), testSet, location[0].Extent, extent.CloseAtReferencedLength)
		require.NoError(t, err)
		status := f.runScrub()
		require.Equal(t, 1, status.Scrub.CheckedExtents)
		require.Zero(t, status.Scrub.CorruptShards)
		f.requireBodies()
	})
}
