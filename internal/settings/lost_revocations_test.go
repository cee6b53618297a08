package settings_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func TestKeyThatAnEarlierRestorationLostIsNotRevoked(t *testing.T) {
	const format = clustermap.FormatVersion6
	addKey := func(base *settings.Settings, id string) *settings.Settings {
		return settingstest.Update(base, format, func(c *settings.Change) { c.PutKey(clustermap.AccessKey{ID: id}) })
	}
	older := addKey(new(settings.Settings), "revoked")
	newer := addKey(older, "lost")
	held := settingstest.Update(older.ContinueAfterLoss(1000, format), format, func(c *settings.Change) { c.RevokeKeyUnchecked("revoked") })
	restored := addKey(newer.ContinueAfterLoss(100, format), "created")
	require.Equal(t, []string{"revoked"}, held.ListLostRevocations(restored.SkipRevisions(2000)))
}

func TestLostChangesOfAccessAreRepeatedOrDenyEverything(t *testing.T) {
	const format = clustermap.FormatVersion6
	parsePolicy := func(action string) *iam.Policy {
		policy, err := iam.Parse(`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": "` + action + `", "Resource": "*"}]}`)
		require.NoError(t, err)
		return policy
	}
	wide, narrow := parsePolicy("s3:*"), parsePolicy("s3:GetObject")
	putRole := func(c *settings.Change, name string, policy *iam.Policy, secret string) {
		settings.Roles.Put(c, name, settings.Role{RoleSpec: settings.RoleSpec{Name: name, Policy: policy}, SealingSecret: secret})
	}
	putProvider := func(c *settings.Change, name, id string) {
		settings.Providers.Put(c, name, settings.Provider{ProviderSpec: settings.ProviderSpec{Name: name}, ID: id})
	}
	for _, copyFormat := range []clustermap.FormatVersion{clustermap.FormatVersion5, format} { // The first has no digests.
		copied := settingstest.Update(new(settings.Settings), copyFormat, func(c *settings.Change) {
			for _, name := range []string{"changed", "removed", "stored-again", "untouched"} {
				c.PutKey(clustermap.AccessKey{ID: name, Policy: wide})
				putRole(c, name, wide, "first")
				putProvider(c, name, "first")
			}
			c.PutBucket(clustermap.Bucket{ID: 1, Name: "blocked", Access: clustermap.BucketAccess{Policy: wide, HasNoPublicAccessBlock: true}})
		})
		held := settingstest.Update(copied, format, func(c *settings.Change) {
			c.PutKey(clustermap.AccessKey{ID: "changed", Policy: narrow})
			c.PutKey(clustermap.AccessKey{ID: "removed"})
			c.PutKey(*c.GetKey("stored-again"))
			putRole(c, "changed", narrow, "first")
			putRole(c, "stored-again", wide, "rotated")
			settings.Roles.Delete(c, "removed")
			putProvider(c, "changed", "second")
			putProvider(c, "stored-again", "first")
			settings.Providers.Delete(c, "removed")
			c.PutBucket(clustermap.Bucket{ID: 1, Name: "blocked", Access: clustermap.BucketAccess{Policy: wide}})
		})
		restored := copied.ContinueAfterLoss(1000, format)
		lost := held.FindLostAccess(restored)
		restored = settingstest.Update(restored, format, func(c *settings.Change) { require.NoError(t, lost.Apply(c)) })
		require.Equal(t, []string{"key changed", "role changed"}, restored.ListLostPolicies())
		require.Nil(t, restored.GetKey("removed").Policy)
		require.Nil(t, settings.Roles.Get(restored, "removed"))
		require.NotEqual(t, "first", settings.Roles.Get(restored, "stored-again").SealingSecret)
		require.Equal(t, "first", settings.Roles.Get(restored, "untouched").SealingSecret)
		require.Equal(t, []string{"stored-again", "untouched"}, slices.Sorted(maps.Keys(maps.Collect(settings.Providers.List(restored)))))
		require.Equal(t, clustermap.BucketAccess{Policy: wide}, restored.GetBucket("blocked").Access)
		require.Zero(t, held.FindLostAccess(restored))

		// Another set's report must not undo what the operator has set since.
		restored = settingstest.Update(restored, format, func(c *settings.Change) {
			c.PutKey(clustermap.AccessKey{ID: "changed", Policy: wide})
			require.NoError(t, lost.Apply(c))
		})
		require.Equal(t, wide, restored.GetKey("changed").Policy)
	}
}
