package replication_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/settings"
)

func (s *site) createKey(id, secret string, permission clustermap.Permission) {
	s.RequireApplied(control.Request{Kind: control.KindKeyCreate, Key: clustermap.AccessKey{ID: id, Secret: secret + "-is-the-secret", Permission: permission}})
}

// syncSettings returns "ACTION SUBJECT" for each item.
func (s *site) syncSettings(request replication.SyncRequest) (lines []string) {
	request.Site, request.AllowsPlaintext = s.other.name, true
	items, err := s.connectAdmin().SyncSite(s.T.Context(), request)
	require.NoError(s.T, err)
	for _, item := range items {
		lines = append(lines, fmt.Sprint(item.Action, " ", item.Subject))
	}
	require.NoError(s.T, s.other.GetAgent().Sync(s.T.Context()))
	return lines
}

func parsePolicy(t *testing.T, action string) *iam.Policy {
	policy, err := iam.Parse(`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": "s3:` + action + `", "Resource": "*"}]}`)
	require.NoError(t, err)
	return policy
}

func TestSyncCopiesIdentitiesAndBucketSettings(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		east.createKey("editor", "one", clustermap.PermissionWrite)
		role := settings.RoleSpec{Name: "viewer", Policy: parsePolicy(t, "GetObject"), Provider: "sso", Claims: map[string]string{"groups": "a"}, MaxSessionSeconds: 3600}
		for _, command := range []settings.Command{
			settings.AddProvider{ProviderSpec: settings.ProviderSpec{Name: "sso", Issuer: "https://issuer.invalid", ClientID: "store"}},
			settings.CreateRole{RoleSpec: role}, settings.AddTarget{Target: settings.NewTarget("hook", "http://receiver.invalid")},
		} {
			east.RequireApplied(east.newRequest(command))
		}
		documents := map[string]string{
			"tagging": fmt.Sprintf(tagging, 1),
			"cors":    "<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>*</AllowedOrigin></CORSRule></CORSConfiguration>",
			"policy": `{"Version": "2012-10-17", "Statement": [{"Effect": "Deny", "Principal": "*", "Action": "s3:DeleteObjectVersion",
				"Resource": "arn:aws:s3:::masters/*"}]}`,
			"lifecycle": "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>",
			"object-lock": "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>GOVERNANCE</Mode>" +
				"<Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>",
			"notification": "<NotificationConfiguration><QueueConfiguration><Queue>arn:aws:sqs:us-east-1:000000000000:hook</Queue>" +
				"<Event>s3:ObjectCreated:*</Event></QueueConfiguration></NotificationConfiguration>",
		}
		for name, document := range documents {
			east.requireSuccess(http.MethodPut, bucketPath+"?"+name, document)
		}
		_, err := east.connectAdmin().SyncSite(t.Context(), replication.SyncRequest{Site: "west"})
		require.ErrorContains(t, err, "without TLS")
		require.Len(t, east.syncSettings(replication.SyncRequest{IsDryRun: true}), 9)
		require.Nil(t, west.GetAgent().GetSettings().GetKey("editor"))

		lines := east.syncSettings(replication.SyncRequest{})
		require.Equal(t, []string{"created key editor", "created OIDC provider sso", "created role viewer"}, lines[:3])
		require.Equal(t, "failed notification rules of bucket masters", lines[8])
		west.RequireApplied(west.newRequest(settings.AddTarget{Target: settings.NewTarget("hook", "http://receiver.invalid")}))
		role.Policy = parsePolicy(t, "PutObject")
		east.RequireApplied(east.newRequest(settings.UpdateRole{RoleSpec: role}))
		east.RequireApplied(east.newRequest(settings.SetKeyPolicy{ID: "editor", Policy: role.Policy}))
		require.Equal(t, []string{"updated key editor", "updated role viewer", "updated notification rules of bucket masters"},
			east.syncSettings(replication.SyncRequest{}))
		require.Empty(t, east.syncSettings(replication.SyncRequest{}))
		require.Empty(t, west.syncSettings(replication.SyncRequest{}))

		for name := range documents {
			require.Equal(t, east.requireSuccess(http.MethodGet, bucketPath+"?"+name, "").Body.String(),
				west.requireSuccess(http.MethodGet, bucketPath+"?"+name, "").Body.String())
		}
		original, copied := east.GetAgent().GetSettings(), west.GetAgent().GetSettings()
		require.Equal(t, original.GetKey("editor").Secret, copied.GetKey("editor").Secret)
		require.NotEqual(t, settings.Roles.Get(original, "viewer").SealingSecret, settings.Roles.Get(copied, "viewer").SealingSecret)
	})
}

func TestSyncReplacesNoCredentialAndPrunesOnlyOnRequest(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		east.createKey("former-admin", "one", clustermap.PermissionAdmin)
		east.createKey("revoked-there", "one", clustermap.PermissionRead)
		east.syncSettings(replication.SyncRequest{})
		east.RequireApplied(control.Request{Kind: control.KindKeyRevoke, Name: "former-admin"})
		west.RequireApplied(control.Request{Kind: control.KindKeyRevoke, Name: "revoked-there"})
		west.createKey("own-admin", "one", clustermap.PermissionAdmin)
		west.createKey("own-reader", "one", clustermap.PermissionRead)
		for _, s := range []*site{east, west} {
			s.createKey("same-id", s.name, clustermap.PermissionRead)
			s.RequireApplied(s.newRequest(settings.AddProvider{ProviderSpec: settings.ProviderSpec{Name: "sso", Issuer: "https://" + s.name + ".invalid", ClientID: "a"}}))
		}
		east.RequireApplied(east.newRequest(settings.CreateRole{RoleSpec: settings.RoleSpec{
			Name: "viewer", Policy: parsePolicy(t, "GetObject"), Provider: "sso", Claims: map[string]string{"groups": "a"}, MaxSessionSeconds: 3600,
		}}))
		failures := []string{"failed key revoked-there", "failed key same-id", "failed OIDC provider sso", "failed role viewer"}
		require.Equal(t, append(failures, "removed key former-admin", "kept key own-reader"), east.syncSettings(replication.SyncRequest{}))
		require.Equal(t, append(failures, "removed key own-reader"), east.syncSettings(replication.SyncRequest{ShouldPrune: true}))
		require.Equal(t, failures, east.syncSettings(replication.SyncRequest{ShouldPrune: true}))
		require.NotNil(t, west.GetAgent().GetSettings().GetKey("own-admin"))
		require.Equal(t, "west-is-the-secret", west.GetAgent().GetSettings().GetKey("same-id").Secret)
	})
}

func TestLongSyncTakesSeveralRequests(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		const keyCount = 60
		for index := range keyCount {
			east.createKey(fmt.Sprint("key-", index), "one", clustermap.PermissionRead)
		}
		west.SetConditions(rpctest.Conditions{Delay: 100 * time.Millisecond})
		require.Len(t, east.syncSettings(replication.SyncRequest{}), keyCount)
		require.Empty(t, east.syncSettings(replication.SyncRequest{}))
	})
}
