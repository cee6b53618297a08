package catalogserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const externalModTime = 1234567890

func (f *fixture) setImport(state clustermap.ImportState, pass uint32) *clustermap.Bucket {
	bucket := clustermap.Bucket{
		ID: testBucket, Name: "bucket", Versioning: clustermap.VersioningEnabled,
		ObjectLock: clustermap.ObjectLock{Enabled: true, DefaultMode: clustermap.RetentionCompliance, DefaultDays: 1},
		Import:     &clustermap.Import{State: state, Pass: pass, SequenceBase: 5 * clustermap.ImportSequenceSpan},
	}
	f.PutBucket(bucket)
	return &bucket
}

// newExternalAppend returns a request for a version whose body is its ID. An empty ID is the null version.
func newExternalAppend(pass uint32, id string, latest record.Sequence) *catalog.ExternalAppend {
	immutable := record.Immutable{
		ModTime: externalModTime, Size: int64(len(id)), Null: id == "", External: record.External{Pass: pass, ID: id},
	}
	return &catalog.ExternalAppend{
		Target: newTarget("key"), Latest: latest,
		Versions: []catalog.ExternalVersion{{Record: record.Record{Immutable: immutable}}},
		Body:     catalog.Body{Data: []byte(id)},
	}
}

func (f *fixture) appendExternal(request *catalog.ExternalAppend) record.Sequence {
	f.t.Helper()
	result, err := f.client.AppendExternal(f.t.Context(), request)
	require.NoError(f.t, err)
	return result.Sequence
}

func (f *fixture) listVersionIDs(after catalog.Selector) (ids []string) {
	request := catalog.ListRequest{Mode: catalog.ListVersions, Bucket: testBucket, MaxEntries: 10}
	if !after.IsLatest() {
		request.AfterKey, request.AfterVersion = "key", after
	}
	page, err := f.client.List(f.t.Context(), &request)
	require.NoError(f.t, err)
	for _, entry := range page.Entries {
		ids = append(ids, record.FormatVersionID(entry.Sequence, entry.Null, entry.External.ID))
	}
	return ids
}

func TestImportIsFenced(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.setImport(clustermap.ImportActive, 1)
		first := f.appendExternal(newExternalAppend(1, "a", record.Sequence{}))
		_, err := f.client.PutVersion(t.Context(), newPutRequest("key", "client"))
		require.ErrorIs(t, err, catalog.ErrBucketImporting)
		_, err = f.client.AppendExternal(t.Context(), newExternalAppend(1, "a", record.Sequence{}))
		require.ErrorIs(t, err, catalog.ErrPreconditionFailed, "a late worker must not append the version again")

		for _, state := range []clustermap.ImportState{clustermap.ImportActive, clustermap.ImportStopped,
			clustermap.ImportFinished} {
			f.setImport(state, 2)
			pass := uint32(2)
			if state == clustermap.ImportActive {
				pass = 1
			}
			_, err = f.client.AppendExternal(t.Context(), newExternalAppend(pass, "b", first))
			require.ErrorIs(t, err, catalog.ErrImportFenced)
			err = f.client.ChangeExternal(t.Context(), &catalog.ExternalChange{
				Target: newTarget("key"), Pass: pass, Version: first,
			})
			require.ErrorIs(t, err, catalog.ErrImportFenced)
		}
		require.Equal(t, []string{"a"}, f.listVersionIDs(catalog.Selector{}))
	})
}

func TestExternalIDFollowsItsVersion(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.setImport(clustermap.ImportActive, 1)
		held := newExternalAppend(1, "a", record.Sequence{})
		held.Versions[0].LegalHold = true
		oldCopy := f.appendExternal(held)
		latest := f.appendExternal(newExternalAppend(1, "", oldCopy))
		latest = f.appendExternal(newExternalAppend(1, "b", latest))

		// The copies on the source are replaced in spite of their locks.
		f.HandOff(catalogtest.GetAllSlots(), 2)
		again := newExternalAppend(1, "a", latest)
		again.Versions[0].Replaced = oldCopy
		again.Versions = append(again.Versions, newExternalAppend(1, "", latest).Versions...)
		f.appendExternal(again)
		require.Equal(t, []string{"null", "a", "b"}, f.listVersionIDs(catalog.Selector{}))
		require.Equal(t, []string{"b"}, f.listVersionIDs(catalog.Selector{ExternalID: "a"}))

		f.setImport(clustermap.ImportFinished, 1)
		for _, id := range []string{"a", "b"} {
			selector := catalog.Selector{ExternalID: id}
			version := f.requireBody("key", selector, id)
			require.Equal(t, id, version.VersionID())
			require.EqualValues(t, externalModTime, version.ModTime)
			require.Zero(t, version.RetentionMode, "the bucket's default retention does not apply")
			require.Equal(t, id, f.deleteVersion("key", selector).VersionID())
			_, err := f.getVersion("key", selector)
			require.ErrorIs(t, err, catalog.ErrNoSuchVersion)
		}
		owner := f.WaitForLeader(2).Server.GetSet(2)
		require.NoError(t, owner.ScanRecords(catalogtest.GetAllSlots(), nil,
			func(key record.Key, value record.Value) bool {
				require.False(t, key.Kind() == record.KindAlias && value.IsLive(), "an alias outlives its version")
				return true
			}))
	})
}

func TestNativeIDsOfAnotherClusterAreExternal(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		bucket := f.setImport(clustermap.ImportFinished, 1)
		native := f.putVersion("key", "body")
		selector, ok := catalog.ParseBucketSelector(bucket, native.Sequence.FormatID())
		require.True(t, ok)
		require.Equal(t, native, selector)

		other := record.Sequence{
			Epoch: native.Sequence.Epoch, Position: native.Sequence.Position - bucket.Import.SequenceBase,
		}
		selector, ok = catalog.ParseBucketSelector(bucket, other.FormatID())
		require.True(t, ok)
		require.Equal(t, catalog.Selector{ExternalID: other.FormatID()}, selector)
		_, ok = catalog.ParseBucketSelector(&clustermap.Bucket{}, "not-an-id")
		require.False(t, ok)
	})
}

func TestBatchOfExternalVersionsUsesEachSequenceOnce(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.setImport(clustermap.ImportActive, 1)
		batch := newExternalAppend(1, "a", record.Sequence{})
		for _, id := range []string{"bb", "ccc", "dddd"} {
			batch.Versions = append(batch.Versions, newExternalAppend(1, id, record.Sequence{}).Versions...)
			batch.Body.Data = append(batch.Body.Data, id...)
		}
		latest := f.appendExternal(batch)
		latest.Position += 3
		f.appendExternal(newExternalAppend(1, "e", latest))
		ids := f.listVersionIDs(catalog.Selector{})
		require.Equal(t, []string{"e", "dddd", "ccc", "bb", "a"}, ids)
		for _, id := range ids {
			f.requireBody("key", catalog.Selector{ExternalID: id}, id)
		}
	})
}
