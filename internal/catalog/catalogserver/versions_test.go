package catalogserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func TestObjectLockProtectsVersionOnSource(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		lock := clustermap.ObjectLock{Enabled: true, DefaultMode: clustermap.RetentionGovernance, DefaultDays: 1}
		f.PutBucket(clustermap.Bucket{
			ID: testBucket, Name: "bucket", Versioning: clustermap.VersioningEnabled, ObjectLock: lock,
		})
		selector := f.putVersion("key", "body")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		tryDelete := func(bypassGovernance bool) error {
			_, err := f.client.DeleteVersion(t.Context(), &catalog.DeleteRequest{
				Target: newTarget("key"), Version: selector, BypassGovernance: bypassGovernance,
			})
			return err
		}
		tryUpdate := func(request catalog.UpdateRequest) error {
			request.Target = newTarget("key")
			_, err := f.client.UpdateVersion(t.Context(), &request)
			return err
		}
		require.ErrorIs(t, tryDelete(false), catalog.ErrObjectLocked)

		compliance := &catalog.Retention{
			Mode: clustermap.RetentionCompliance, RetainUntil: time.Now().Add(time.Minute).UnixMilli(),
		}
		require.ErrorIs(t, tryUpdate(catalog.UpdateRequest{Retention: compliance}), catalog.ErrObjectLocked)
		require.NoError(t, tryUpdate(catalog.UpdateRequest{Retention: compliance, BypassGovernance: true}))
		f.HandOff(catalogtest.GetAllSlots(), 1)
		require.ErrorIs(t, tryDelete(true), catalog.ErrObjectLocked)
		require.ErrorIs(t, tryUpdate(catalog.UpdateRequest{Retention: &catalog.Retention{}, BypassGovernance: true}),
			catalog.ErrObjectLocked)

		time.Sleep(2 * time.Minute)
		require.NoError(t, tryUpdate(catalog.UpdateRequest{LegalHold: new(true)}))
		require.ErrorIs(t, tryDelete(true), catalog.ErrObjectLocked)
		require.NoError(t, tryUpdate(catalog.UpdateRequest{LegalHold: new(false)}))
		f.requireBody("key", selector, "body")
		require.NoError(t, tryDelete(false))
	})
}

func TestSetSettingsDecideAuthorization(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.UpdateSettings(func(change *settings.Change) {
			change.PutKey(clustermap.AccessKey{ID: "user"})
		})
		request := newPutRequest("key", "body")
		request.AccessKey = "user"
		// The gateway's view keeps the revision above.
		current := f.View.GetSettings()
		putAfterChange := func(update func(*settings.Change)) error {
			current = settingstest.Update(current, clustermap.NewestFormatVersion, update)
			require.NoError(t, f.client.ApplySettings(t.Context(), 1, current))
			_, err := f.client.PutVersion(t.Context(), request)
			return err
		}
		require.NoError(t, putAfterChange(func(*settings.Change) {}))
		require.ErrorContains(t, putAfterChange(func(change *settings.Change) {
			change.PutBucket(clustermap.Bucket{ID: testBucket, Name: "bucket", Versioning: clustermap.VersioningEnabled, Frozen: true})
		}), catalog.ErrBucketFrozen.Error())
		require.ErrorIs(t, putAfterChange(settingstest.DeleteBuckets), catalog.ErrNoSuchBucket)
		require.ErrorIs(t, putAfterChange(func(change *settings.Change) { settings.Keys.Delete(change, "user") }), catalog.ErrAccessKeyRevoked)
		require.Equal(t, clustermap.VersionCounts{Versions: 1, Bytes: 4}, f.getCounts(1))
	})
}

func TestOverwritingTieredVersionLeavesPendingDelete(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.setVersioning(clustermap.VersioningOff)
		request := newPutRequest("key", "")
		request.Mutable.Remote = record.Remote{Tier: "COLD", Object: "object"}
		_, err := f.client.PutVersion(t.Context(), request)
		require.NoError(t, err)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.putVersion("key", "body")

		var pending []record.Remote
		require.NoError(t, f.WaitForLeader(2).Set.ScanRecords(catalogtest.GetAllSlots(), nil,
			func(key record.Key, value record.Value) bool {
				if key.Kind() == record.KindPendingDelete {
					mutable, err := value.DecodeMutable()
					require.NoError(t, err)
					pending = append(pending, mutable.Remote)
				}
				return true
			}))
		require.Equal(t, []record.Remote{request.Mutable.Remote}, pending)
	})
}

func TestLateHandoffCommandsHaveNoEffect(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		allSlots := []clustermap.SlotRange{catalogtest.GetAllSlots()}
		f.putVersion("key", "first")
		f.HandOff(allSlots[0], 2)
		handoffs, err := f.client.Seal(t.Context(), 1, 2, allSlots)
		require.NoError(t, err)
		require.Equal(t, []catalog.Handoff{{Slots: allSlots[0], Sources: []clustermap.Source{{Set: 1, SealEpoch: 2}},
			SettingsRevision: 1,
			FormatVersion:    clustermap.NewestFormatVersion}}, handoffs)
		f.HandOff(allSlots[0], 1)

		repeated, err := f.client.Seal(t.Context(), 1, 2, allSlots)
		require.NoError(t, err)
		require.Empty(t, repeated)
		require.NoError(t, f.client.Acquire(t.Context(), 2, 2, handoffs))
		require.Equal(t, catalog.SlotSealed, f.WaitForLeader(2).Set.GetSlotStates()[0].Status)
		f.requireBody("key", catalog.Selector{}, "first")

		_, err = f.client.Seal(t.Context(), 2, 9, allSlots)
		require.ErrorIs(t, err, catalog.ErrNotOwner)
		handoffs[0].SettingsRevision = 9
		require.ErrorIs(t, f.client.Acquire(t.Context(), 2, 9, handoffs), catalog.ErrStaleSettings)
	})
}

func TestCheckEmptyNamesWhatRemains(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		getReason := func(set clustermap.SetID) string {
			reason, err := f.client.CheckEmpty(t.Context(), set)
			require.NoError(t, err)
			return reason
		}
		f.deleteVersion("lone-marker", catalog.Selector{})
		require.Empty(t, getReason(2))
		f.HandOff(catalogtest.GetAllSlots(), 2)
		require.Contains(t, getReason(1), "lone-marker")
		require.Contains(t, getReason(2), "owns slots")

		usage, err := f.client.GetUsage(t.Context(), 1)
		require.NoError(t, err)
		slot, _ := f.client.GetOwner(testBucket, "lone-marker")
		require.Equal(t, []clustermap.SlotCounts{{Slot: slot, VersionCounts: clustermap.VersionCounts{Versions: 1, Markers: 1}}},
			usage.Slots)
		require.Equal(t, []clustermap.SlotRange{catalogtest.GetAllSlots()}, usage.Sealed)
	})
}

func TestConditionalWriteRemembersDeletedVersions(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "oldest")
		for range 50 {
			f.deleteVersion("key", f.putVersion("key", "deleted"))
		}
		request := newPutRequest("key", "refused")
		request.Conditions.IfNoneMatch = "*"
		_, err := f.client.PutVersion(t.Context(), request)
		require.ErrorIs(t, err, catalog.ErrPreconditionFailed)
		require.Equal(t, 1, f.WaitForLeader(1).Set.GetTestHooks().CountDeletedRangeKeys())
		f.requireBody("key", catalog.Selector{}, "oldest")
	})
}

func TestListingAfterTheHighestCommonPrefixIsEmpty(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		page, err := f.client.List(t.Context(), &catalog.ListRequest{
			Mode: catalog.ListLatest, Bucket: testBucket, Delimiter: "\xff", AfterKey: "\xff", MaxEntries: 10,
		})
		require.NoError(t, err)
		require.Empty(t, page.Entries)
	})
}

func TestNewerVersionsAreCountedWhenTheDeleteIsApplied(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		oldest, second := f.putVersion("key", "1"), f.putVersion("key", "2")
		f.putVersion("key", "3")
		deleteOldest := func(minNewerCount int) error {
			_, err := f.client.DeleteVersion(t.Context(), &catalog.DeleteRequest{
				Target: newTarget("key"), Version: oldest, Conditions: catalog.Conditions{MinNewerCount: minNewerCount},
			})
			return err
		}
		require.ErrorIs(t, deleteOldest(3), catalog.ErrPreconditionFailed)

		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.putVersion("key", "4")
		f.deleteVersion("key", second)
		require.ErrorIs(t, deleteOldest(3), catalog.ErrPreconditionFailed)
		f.requireBody("key", oldest, "1")

		f.deleteVersion("key", catalog.Selector{}) // a marker counts
		require.NoError(t, deleteOldest(3))
		_, err := f.getVersion("key", oldest)
		require.ErrorIs(t, err, catalog.ErrNoSuchVersion)
	})
}
