package catalogserver_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// revisionAuthorizer allows every request, at its value as the settings revision.
type revisionAuthorizer uint64

func (a revisionAuthorizer) Authorize(context.Context, bool) (catalog.Grant, uint64, error) {
	return catalog.Grant{}, uint64(a), nil
}

func TestSetWhoseLeaderMissedTheUpgradeTakesDeltas(t *testing.T) {
	runAtFormat(t, 1, clustermap.FormatVersion4, func(t *testing.T, f *fixture) {
		request := newPutRequest("key", "body")
		request.AccessKey = "user"
		current := f.View.GetSettings() // The nodes' view stays at format version 4.
		changeSettings := func(update func(*settings.Change)) {
			current = settingstest.Update(current, clustermap.FormatVersion5, update)
		}
		putWithSettings := func() error {
			require.NoError(t, f.client.ApplySettings(t.Context(), 1, current))
			request.Authorizer = revisionAuthorizer(current.Revision)
			_, err := f.client.PutVersion(t.Context(), request)
			return err
		}
		changeSettings(func(change *settings.Change) { change.PutKey(clustermap.AccessKey{ID: "user"}) })
		require.NoError(t, putWithSettings())
		changeSettings(func(change *settings.Change) { settings.Keys.Delete(change, "user") })
		changeSettings(func(*settings.Change) {}) // The set misses the delta before this one.
		require.ErrorIs(t, putWithSettings(), catalog.ErrAccessKeyRevoked)
	})
}

// addNotificationRules gives the sets' part of current more than byteCount, in buckets with the maximum of rules.
func addNotificationRules(current *settings.Settings, format clustermap.FormatVersion, byteCount int) *settings.Settings {
	rule := clustermap.NotificationRule{ARN: "hook", Events: []string{"s3:ObjectCreated:*"}, Prefix: strings.Repeat("p", 1024)}
	for current.CountSetBytes() <= byteCount {
		current = settingstest.Update(current, format, func(change *settings.Change) {
			id := clustermap.BucketID(settings.Buckets.Count(current) + 1)
			change.PutBucket(clustermap.Bucket{ID: id, Name: fmt.Sprint("bucket-", id), Notifications: slices.Repeat([]clustermap.NotificationRule{rule}, 100)})
		})
	}
	return current
}

func TestSetGetsSettingsThatExceedALogEntry(t *testing.T) {
	runAtFormat(t, 1, clustermap.FormatVersion5, func(t *testing.T, f *fixture) {
		current := addNotificationRules(f.View.GetSettings(), clustermap.FormatVersion5, replica.MaxProposalBytes)
		f.View.Publish(f.View.GetMap(), current)
		require.ErrorContains(t, f.client.ApplySettings(t.Context(), 1, current), "poolstore cluster upgrade")

		f.UpgradeFormat()
		require.NoError(t, f.client.ApplySettings(t.Context(), 1, current))
		summary, err := f.client.GetSummary(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, current.Version, settings.Version{Revision: summary.SettingsRevision, Digest: summary.SettingsDigest})
		require.True(t, f.WaitForLeader(1).Set.HasBucket(clustermap.BucketID(settings.Buckets.Count(current))))
		f.requireBody("key", f.putVersion("key", "body"), "body")
	})
}
