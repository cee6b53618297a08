package settings

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
)

func applyCommand(t *testing.T, current *Settings, command Command) *Settings {
	t.Helper()
	change := current.BeginChange(clustermap.NewestFormatVersion)
	require.NoError(t, command.Apply(change))
	next, err := change.Commit()
	require.NoError(t, err)
	return next
}

func newCreateKey(id string, permission clustermap.Permission) CreateKey {
	return CreateKey{clustermap.AccessKey{ID: id, Secret: "test-secret", Permission: permission}}
}

func TestRevokedKeyIDsAreBoundedAndAnOldRequestStillFails(t *testing.T) {
	defer func(previous int) { maxForgettableKeys = previous }(maxForgettableKeys)
	maxForgettableKeys = 3
	current := applyCommand(t, &Settings{}, newCreateKey("root", clustermap.PermissionAdmin))
	current = applyCommand(t, applyCommand(t, current, newCreateKey("admin", clustermap.PermissionAdmin)), RevokeKey{"admin"})
	var authenticatedRevision uint64
	for number := 9; number >= 0; number-- {
		current = applyCommand(t, current, newCreateKey(fmt.Sprint("key-", number), clustermap.PermissionWrite))
		if number == 9 {
			authenticatedRevision = current.Revision
		}
		current = applyCommand(t, current, RevokeKey{fmt.Sprint("key-", number)})
	}
	require.Equal(t, 4, revokedKeys.Count(current))
	for _, id := range []string{"admin", "key-0", "key-1", "key-2"} {
		require.Error(t, current.CheckNotRevoked(id))
	}
	require.ErrorIs(t, current.CheckAuthorization("key-9", "", &BucketSummary{}, authenticatedRevision), ErrPrincipalRevoked)
	current = applyCommand(t, current, newCreateKey("key-9", clustermap.PermissionWrite))
	require.ErrorIs(t, current.CheckAuthorization("key-9", "", &BucketSummary{}, authenticatedRevision), ErrAuthorizationOutdated)
	require.NoError(t, current.CheckAuthorization("key-9", "", &BucketSummary{}, current.Revision))
}

func TestAccessSettingsNeedFormatVersion5(t *testing.T) {
	policy, err := iam.Parse(`{"Statement":{"Effect":"Allow","Action":"*","Resource":"*"}}`)
	require.NoError(t, err)
	change := new(Settings).BeginChange(clustermap.FormatVersion4)
	require.NoError(t, CreateBucket{Bucket: clustermap.Bucket{Name: "videos"}, ID: 1}.Apply(change))
	require.NoError(t, newCreateKey("studio", clustermap.PermissionRead).Apply(change))
	current, err := change.Commit()
	require.NoError(t, err)
	bucket := current.GetBucket("videos")
	for _, command := range []Command{
		newCreateKey("none", clustermap.PermissionNone), SetKeyPolicy{"studio", policy}, SetPublicAccess{"videos", true}, AccessDefaults{true}, SetQuota{"videos", 1},
		CreateRole{RoleSpec{Name: "editor", Policy: policy, MaxSessionSeconds: 900}}, AddProvider{ProviderSpec{Name: "a", Issuer: "https://id.invalid", ClientID: "a"}},
		UpdateBucket{Name: "videos", Expected: bucket, Bucket: &clustermap.Bucket{Access: clustermap.BucketAccess{Policy: policy}}},
	} {
		change := current.BeginChange(clustermap.FormatVersion4)
		if err = command.Apply(change); err == nil {
			_, err = change.Commit()
		}
		require.ErrorContains(t, err, "cluster upgrade", "%T", command)
		applyCommand(t, current, command)
	}
}

func TestNewBucketsBlockPublicAccessByDefault(t *testing.T) {
	current := applyCommand(t, &Settings{}, CreateBucket{Bucket: clustermap.Bucket{Name: "first"}, ID: 1})
	current = applyCommand(t, applyCommand(t, current, AccessDefaults{true}), CreateBucket{Bucket: clustermap.Bucket{Name: "second"}, ID: 2})
	require.True(t, current.GetBucket("first").Access.GetPublicAccessBlock().BlockPublicPolicy)
	require.Zero(t, current.GetBucket("second").Access.GetPublicAccessBlock())
}
