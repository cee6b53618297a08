package settings_test

import (
	"fmt"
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

// An operator changes the restored settings before any set has compared them with its own.
func TestChangeOfAnotherPartHidesNoLostChange(t *testing.T) {
	const format = clustermap.FormatVersion6
	parsePolicy := func(action string) *iam.Policy {
		policy, err := iam.Parse(`{"Statement": [{"Effect": "Allow", "Action": "` + action + `", "Resource": "*"}]}`)
		require.NoError(t, err)
		return policy
	}
	wide, narrow := parsePolicy("s3:*"), parsePolicy("s3:GetObject")
	putRole := func(c *settings.Change, name string, policy *iam.Policy, secret string) {
		settings.Roles.Put(c, name, settings.Role{RoleSpec: settings.RoleSpec{Name: name, Policy: policy}, SealingSecret: secret})
	}
	putBucket := func(c *settings.Change, id clustermap.BucketID, access clustermap.BucketAccess) {
		c.PutBucket(clustermap.Bucket{ID: id, Name: fmt.Sprint(id), Access: access})
	}
	for _, copyFormat := range []clustermap.FormatVersion{clustermap.FormatVersion5, format} {
		copied := settingstest.Update(new(settings.Settings), copyFormat, func(c *settings.Change) {
			c.PutKey(clustermap.AccessKey{ID: "narrowed", Policy: wide})
			c.PutKey(clustermap.AccessKey{ID: "revoked"})
			putRole(c, "narrowed", wide, "first")
			putRole(c, "rotated", wide, "first")
			putBucket(c, 1, clustermap.BucketAccess{Policy: wide})
			putBucket(c, 2, clustermap.BucketAccess{Policy: wide})
			putBucket(c, 3, clustermap.BucketAccess{HasNoPublicAccessBlock: true})
			putBucket(c, 4, clustermap.BucketAccess{})
		})
		held := settingstest.Update(copied, format, func(c *settings.Change) {
			c.PutKey(clustermap.AccessKey{ID: "narrowed", Policy: narrow})
			c.RevokeKeyUnchecked("revoked")
			putRole(c, "narrowed", narrow, "first")
			putRole(c, "rotated", wide, "second")
			putBucket(c, 1, clustermap.BucketAccess{})
			putBucket(c, 2, clustermap.BucketAccess{Policy: narrow})
			putBucket(c, 3, clustermap.BucketAccess{})
			putBucket(c, 4, clustermap.BucketAccess{HasNoPublicAccessBlock: true})
		})
		restored := settingstest.Update(copied.ContinueAfterLoss(1000, format), format, func(c *settings.Change) {
			c.PutKey(*c.GetKey("narrowed"))
			c.PutKey(clustermap.AccessKey{ID: "revoked", Policy: narrow})
			putRole(c, "narrowed", wide, "third")
			putRole(c, "rotated", narrow, "first")
			putBucket(c, 1, clustermap.BucketAccess{Policy: wide, QuotaBytes: 1})
			putBucket(c, 2, clustermap.BucketAccess{Policy: wide, HasNoPublicAccessBlock: true})
			putBucket(c, 3, clustermap.BucketAccess{Policy: narrow, HasNoPublicAccessBlock: true})
		})
		recoverLost := func(held, restored *settings.Settings) *settings.Settings {
			lost := held.FindLostAccess(restored)
			restored = settingstest.Update(restored, format, func(c *settings.Change) { require.NoError(t, lost.Apply(c)) })
			require.Zero(t, held.FindLostAccess(restored))
			return restored
		}
		restored = recoverLost(held, restored)
		require.Equal(t, []string{"key narrowed", "role narrowed", "bucket 2"}, restored.ListLostPolicies())
		require.Nil(t, restored.GetKey("revoked"))
		require.NotEqual(t, "first", settings.Roles.Get(restored, "rotated").SealingSecret)
		require.Equal(t, clustermap.BucketAccess{QuotaBytes: 1}, restored.GetBucket("1").Access)
		require.Equal(t, clustermap.BucketAccess{Policy: narrow}, restored.GetBucket("3").Access)
		require.Equal(t, clustermap.BucketAccess{HasNoPublicAccessBlock: true}, restored.GetBucket("4").Access)

		// A second override loses the replacement of a lost policy, so its recovery changes no policy.
		held = settingstest.Update(restored, format, func(c *settings.Change) { c.PutKey(clustermap.AccessKey{ID: "narrowed", Policy: narrow}) })
		require.Contains(t, recoverLost(held, restored.ContinueAfterLoss(1000, format)).ListLostPolicies(), "key narrowed")
	}
}
