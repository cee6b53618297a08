package catalogserver_test

import (
	"bytes"
	"crypto/md5"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// Offsets into the value of a small version with a tag.
const (
	slotOffset      = 3
	immutableOffset = 32
	mutableOffset   = 64
)

// corruptRecords damages two bytes, which the digest cannot correct.
func (f *fixture) corruptRecords(offset int, nodes ...clustermap.NodeID) {
	time.Sleep(time.Second) // followers apply late
	for _, node := range nodes {
		require.NoError(f.t, f.Nodes[node].Set.GetTestHooks().FlipRecordBits(offset-1, offset))
	}
}

func (f *fixture) requireStoppedReplicas(expected ...clustermap.NodeID) {
	f.t.Helper()
	time.Sleep(20 * time.Second)
	for id, node := range f.Nodes {
		if slices.Contains(expected, id) {
			require.ErrorIs(f.t, node.Set.Group().Err(), drive.ErrCorrupt)
		} else if node.Set != nil {
			require.NoError(f.t, node.Set.Group().Err())
		}
	}
}

func TestReplicaWithACorruptRecordStops(t *testing.T) {
	const leader, follower = 1, 2
	for name, test := range map[string]struct {
		node       clustermap.NodeID
		readRecord func(*fixture)
	}{
		"read": {leader, func(f *fixture) { f.requireBody("key", catalog.Selector{}, "body") }},
		"list": {leader, func(f *fixture) {
			require.EqualValues(f.t, md5.Sum([]byte("body")),
				f.listEntries(catalog.ListRequest{Mode: catalog.ListVersions})[0].MD5)
		}},
		"prefetch": {leader, func(f *fixture) {
			_, err := f.client.UpdateVersion(f.t.Context(), &catalog.UpdateRequest{
				Target: newTarget("key"), Version: catalog.Selector{Null: true},
			})
			if err != nil { // unless the leader stops first, and its successor has the result
				require.ErrorContains(f.t, err, record.ErrCorrupt.Error())
			}
		}},
		"apply": {follower, func(f *fixture) {
			_, err := f.client.UpdateVersion(f.t.Context(), &catalog.UpdateRequest{Target: newTarget("key")})
			require.NoError(f.t, err)
		}},
		"scrub": {follower, func(f *fixture) {
			require.NoError(f.t, f.WaitForLeader(1).Set.StartScrub(f.t.Context()))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
				f.setVersioning(clustermap.VersioningOff)
				f.putVersion("key", "body")
				f.corruptRecords(immutableOffset, test.node)
				test.readRecord(f)
				f.requireStoppedReplicas(test.node)
				f.requireBody("key", catalog.Selector{}, "body")
			})
		})
	}
}

func TestCorruptRecordWaitsForTheOnlyIntactCopy(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		version := f.putVersion("key", "body")
		f.corruptRecords(immutableOffset, 1, 2)
		intactDisk := f.CrashNode(3)
		for range 2 {
			_, err := f.client.DeleteVersion(t.Context(), &catalog.DeleteRequest{
				Target: newTarget("key"), Version: version,
			})
			require.ErrorContains(t, err, record.ErrCorrupt.Error())
			time.Sleep(time.Minute)
		}
		f.StartNode(3, intactDisk)
		f.requireStoppedReplicas(1, 2)
	})
}

func TestRecordWithoutAnIntactCopyCanBeDeleted(t *testing.T) {
	for offset, isLockUnknown := range map[int]bool{slotOffset: true, immutableOffset: false, mutableOffset: true} {
		for _, owner := range []clustermap.SetID{1, 2} {
			runWithFixture(t, 2, func(t *testing.T, f *fixture) {
				f.PutBucket(clustermap.Bucket{
					ID: testBucket, Name: "bucket", Versioning: clustermap.VersioningEnabled,
					ObjectLock: clustermap.ObjectLock{Enabled: true},
				})
				put := newPutRequest("key", "body")
				put.Mutable.Tags = []clustermap.Pair{{Name: "name", Value: "value"}}
				written, err := f.client.PutVersion(t.Context(), put)
				require.NoError(t, err)
				f.HandOff(catalogtest.GetAllSlots(), owner)
				f.corruptRecords(offset, 1, 2, 3)
				for range 2 { // before and after the placeholder is stored
					_, err = f.getVersion("key", catalog.Selector{})
					require.ErrorContains(t, err, record.ErrCorrupt.Error())
					f.requireStoppedReplicas()
				}

				page, err := f.client.List(t.Context(), &catalog.ListRequest{
					Bucket: testBucket, Mode: catalog.ListVersions, MaxEntries: 10,
				})
				require.NoError(t, err)
				require.Len(t, page.Entries, 1)
				require.Equal(t, written.Sequence, page.Entries[0].Sequence)

				request := &catalog.DeleteRequest{
					Target: put.Target, Version: catalog.Selector{Sequence: written.Sequence},
				}
				if isLockUnknown {
					_, err = f.client.DeleteVersion(t.Context(), request)
					require.ErrorIs(t, err, catalog.ErrObjectLocked)
					request.BypassGovernance = true
				}
				_, err = f.client.DeleteVersion(t.Context(), request)
				require.NoError(t, err)
				_, err = f.getVersion("key", catalog.Selector{})
				require.ErrorIs(t, err, catalog.ErrNoSuchKey)
				require.Zero(t, f.getCounts(owner))
			})
		}
	}
}

func (f *fixture) listEntries(request catalog.ListRequest) []catalog.ListEntry {
	f.t.Helper()
	request.Bucket, request.MaxEntries = testBucket, 10
	page, err := f.client.List(f.t.Context(), &request)
	require.NoError(f.t, err)
	for _, prefix := range page.CommonPrefixes {
		page.Entries = append(page.Entries, catalog.ListEntry{Key: prefix})
	}
	return page.Entries
}

func TestCorruptRecordFailsNoListingPage(t *testing.T) {
	for _, isVoterDown := range []bool{false, true} { // placeholders wait for every voter
		for _, owner := range []clustermap.SetID{1, 2} {
			runWithFixture(t, 2, func(t *testing.T, f *fixture) {
				older, newer := f.putVersion("a/key", "body"), f.putVersion("a/key", "body")
				f.HandOff(catalogtest.GetAllSlots(), owner)
				f.corruptRecords(immutableOffset, 1, 2, 3)
				if isVoterDown {
					f.CrashNode(3)
				}
				for range 2 {
					require.Len(t, f.listEntries(catalog.ListRequest{Mode: catalog.ListVersions}), 2)
					require.Equal(t, newer.Sequence,
						f.listEntries(catalog.ListRequest{Mode: catalog.ListLatest})[0].Sequence)
					require.Equal(t, "a/", f.listEntries(catalog.ListRequest{Mode: catalog.ListLatest,
						Delimiter: "/"})[0].Key)
					resumed := f.listEntries(catalog.ListRequest{
						Mode: catalog.ListVersions, AfterKey: "a/key", AfterVersion: newer,
					})
					require.Equal(t, older.Sequence, resumed[0].Sequence)
				}
			})
		}
	}
}

func TestDeletingAPlaceholderDeletesItsRemoteObject(t *testing.T) {
	version := record.Record{Mutable: record.Mutable{
		Tags: []clustermap.Pair{{Name: "name", Value: "value"}}, Remote: record.Remote{Tier: "COLD", Object: "object"},
	}}
	findOffset := func(text string) int { return bytes.Index(version.Encode().Bytes(), []byte(text)) }
	for name, offsets := range map[string][]int{
		"the slot": {slotOffset}, "one byte of the name": {findOffset("object")},
		"two other bytes": {findOffset("name"), findOffset("value")},
	} {
		runWithFixture(t, 1, func(t *testing.T, f *fixture) {
			f.UpdateSettings(func(change *settings.Change) { change.PutTier(clustermap.Tier{Name: "COLD"}) })
			written, err := f.client.PutVersion(t.Context(), &catalog.PutRequest{
				Target: newTarget("key"), Mutable: version.Mutable,
			})
			require.NoError(t, err)
			time.Sleep(time.Second)
			for id := range clustermap.NodeID(3) {
				require.NoError(t, f.Nodes[id+1].Set.GetTestHooks().FlipRecordBits(offsets...))
			}
			_, err = f.getVersion("key", catalog.Selector{})
			require.ErrorIs(t, err, record.ErrCorrupt)
			f.deleteVersion("key", catalog.Selector{Sequence: written.Sequence})
			var remotes []record.Remote
			_, err = f.WaitForLeader(1).Set.ScanTasks(nil, func(task *catalog.Task) bool {
				remotes = append(remotes, task.Remote)
				return true
			})
			require.NoError(t, err)
			require.Equal(t, []record.Remote{version.Remote}, remotes, name)
		})
	}
}

func TestCorruptRecordWaitsForAVoterWhoseVoteIsMoving(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		f.corruptRecords(immutableOffset, 1, 2)
		// The map has taken node 3's vote, and the log has not yet.
		moved := *f.View.GetMap()
		moved.Sets = slices.Clone(moved.Sets)
		moved.Sets[0].VoterIndexes = []int{0, 1, 1, 1}
		f.View.Publish(&moved, f.View.GetSettings())
		require.NoError(t, f.WaitForLeader(1).Set.StartScrub(t.Context()))
		f.requireStoppedReplicas(1, 2)
	})
}
