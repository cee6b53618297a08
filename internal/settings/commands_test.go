package settings

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestKeyRefusals(t *testing.T) {
	c := new(Settings).BeginChange(clustermap.FormatVersion5)
	for _, key := range []clustermap.AccessKey{
		{ID: "root"}, {ID: "scoped", Buckets: []string{"videos"}}, {ID: "prefixed", Prefixes: []string{"a"}}, {ID: "temporary", ExpiryTime: time.Unix(1, 0)},
	} {
		key.Secret, key.Permission = "long-enough", clustermap.PermissionAdmin
		require.NoError(t, CreateKey{key}.Apply(c))
	}
	key := clustermap.AccessKey{ID: "a/b", Secret: "long-enough", Permission: clustermap.PermissionRead}
	require.ErrorContains(t, CreateKey{key}.Apply(c), "is invalid")
	s, err := c.Commit()
	require.NoError(t, err)
	require.ErrorContains(t, RevokeKey{"root"}.Apply(s.BeginChange(clustermap.FormatVersion5)), "last key")
	require.Equal(t, 4, Keys.Count(s), "a change has modified its base")
	require.True(t, s.HasKey("root"))

	c, key.ID = s.BeginChange(clustermap.FormatVersion5), "scoped"
	require.NoError(t, RevokeKey{"scoped"}.Apply(c))
	require.False(t, c.HasKey("scoped"))
	require.ErrorContains(t, CreateKey{key}.Apply(c), "cannot be reused")
}

func TestTierIsUsedWhileAnyBucketNamesIt(t *testing.T) {
	c := new(Settings).BeginChange(clustermap.FormatVersion5)
	cold := clustermap.Tier{Name: "cold", Endpoint: "https://tier.example", Bucket: "b", AccessKey: "a", SecretKey: "s"}
	require.NoError(t, AddTier{cold}.Apply(c))
	cold.SecretKey = "rotated"
	require.NoError(t, AddTier{cold}.Apply(c))
	cold.Bucket = "other"
	require.ErrorContains(t, AddTier{cold}.Apply(c), "already exists")
	rules := []clustermap.LifecycleRule{{ID: "archive", NoncurrentTransitions: []clustermap.LifecycleAction{{Tier: "COLD"}, {Tier: "COLD"}}}}
	c.PutBucket(clustermap.Bucket{ID: 1, Name: "a", Lifecycle: rules})
	c.PutBucket(clustermap.Bucket{ID: 2, Name: "b", Lifecycle: rules})
	c.PutBucket(clustermap.Bucket{ID: 1, Name: "a"})
	require.True(t, c.AllowsTransition("COLD"))
	require.ErrorContains(t, RemoveTier{"cold"}.Apply(c), `rule "archive" of bucket b`)
	Buckets.Delete(c, "b")
	require.False(t, c.AllowsTransition("COLD"))
	require.NoError(t, RemoveTier{"cold"}.Apply(c))
}

func TestDelayedBucketUpdateIsRejectedAlthoughItsExpectedValueHasReturned(t *testing.T) {
	first := putBucket(t, &Settings{}, 1, 0)
	bucket := first.GetBucket("bucket-00001")
	update := UpdateBucket{Name: bucket.Name, Bucket: bucket, Expected: bucket, ExpectedRevision: Buckets.GetRevision(first, bucket.Name)}
	next := commitChange(t, putBucket(t, first, 2, 0), clustermap.FormatVersion5, func(c *Change) { require.NoError(t, update.Apply(c)) })
	require.ErrorIs(t, update.Apply(next.BeginChange(clustermap.FormatVersion5)), ErrBucketChanged)
	require.Equal(t, next.Revision, bucketSummaries.GetRevision(next, "1"))
}

func TestSignOutForgetsOnlyExpiredSessions(t *testing.T) {
	s, startTime := &Settings{}, time.Unix(1_800_000_000, 0)
	for index, elapsed := range []time.Duration{0, time.Hour, 2 * SessionLifetime} {
		s = commitChange(t, s, clustermap.FormatVersion5, func(c *Change) {
			c.Time = startTime.Add(elapsed)
			require.NoError(t, EndSession{fmt.Sprint(index)}.Apply(c))
		})
	}
	require.Equal(t, []bool{false, true, true}, []bool{s.FindSessionEnd("0") != "", s.FindSessionEnd("1") != "", s.FindSessionEnd("2") != ""})
}
