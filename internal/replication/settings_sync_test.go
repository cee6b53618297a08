package replication_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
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
		require.Equal(t, slices.Concat([]string{"removed key former-admin"}, failures, []string{"kept key own-reader"}), east.syncSettings(replication.SyncRequest{}))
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

func TestSyncFailsForARevokedKeyThatSignsIt(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		east.createKey("signer", "one", clustermap.PermissionAdmin)
		east.syncSettings(replication.SyncRequest{})
		described := east.describeOtherSite(100)
		described.AccessKey, described.SecretKey, described.ClusterID = "signer", "one-is-the-secret", west.GetAgent().GetMap().ClusterID
		east.RequireApplied(east.newRequest(settings.AddSite{Site: described}))
		east.RequireApplied(control.Request{Kind: control.KindKeyRevoke, Name: "signer"})
		require.Equal(t, []string{"failed key signer"}, east.syncSettings(replication.SyncRequest{}))
		east.addOtherSite(100)
		require.Equal(t, []string{"removed key signer"}, east.syncSettings(replication.SyncRequest{}))
	})
}

func TestSyncWithholdsIdentitiesThatNameARenamedBucket(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		west.requireSuccess(http.MethodPut, "/renamed", "", "X-Amz-Bucket-Object-Lock-Enabled", "true")
		east.requireSuccess(http.MethodPut, replicationPath, east.formatConfiguration("renamed", ""))
		for name, resources := range map[string]string{"both": `"arn:aws:s3:::masters/a/*", "arn:aws:s3:::renamed/a/*"`, "one": `"arn:aws:s3:::masters/a/*"`} {
			policy, err := iam.Parse(`{"Version": "2012-10-17", "Statement": [{"Effect": "Deny", "Action": "s3:*", "Resource": [` + resources + `]}]}`)
			require.NoError(t, err)
			east.createKey(name, "one", clustermap.PermissionWrite)
			east.RequireApplied(east.newRequest(settings.SetKeyPolicy{ID: name, Policy: policy}))
			east.RequireApplied(east.newRequest(settings.CreateRole{RoleSpec: settings.RoleSpec{Name: name, Policy: policy, MaxSessionSeconds: 3600}}))
		}
		require.ElementsMatch(t, []string{"created key both", "created role both", "failed key one", "failed role one"}, east.syncSettings(replication.SyncRequest{}))
		require.Nil(t, west.GetAgent().GetSettings().GetKey("one"))
	})
}

func TestSyncGrantsNothingToANamesake(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		for _, s := range []*site{east, west} {
			s.createKey("studio", s.name, clustermap.PermissionNone)
		}
		for _, grantee := range []string{
			`"Principal": {"AWS": "arn:aws:iam::000000000000:user/studio"}`, `"Principal": {"AWS": "arn:aws:iam::000000000000:root"}, "Condition": {"StringEquals": {"aws:username": "studio"}}`,
		} {
			east.requireSuccess(http.MethodPut, bucketPath+"?policy",
				`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", `+grantee+`, "Action": "s3:GetObject", "Resource": "arn:aws:s3:::masters/*"}]}`)
			require.Equal(t, []string{"failed key studio", "failed bucket masters"}, east.syncSettings(replication.SyncRequest{}))
			require.Nil(t, west.GetAgent().GetSettings().GetBucket(bucketName).Access.Policy)
		}
	})
}

func TestSyncFailsWhileASetLacksARevocation(t *testing.T) {
	runWithSites(t, []int{3, 3}, func(t *testing.T, east, west *site) {
		east.createKey("studio", "one", clustermap.PermissionRead)
		east.syncSettings(replication.SyncRequest{})
		east.RequireApplied(control.Request{Kind: control.KindKeyRevoke, Name: "studio"})
		stopped := west.Servers[3:]
		west.CrashServers(stopped...)
		west.GetLeader()
		_, _ = east.connectAdmin().SyncSite(t.Context(), replication.SyncRequest{Site: "west", AllowsPlaintext: true}) // logs the revocation
		require.Equal(t, []string{"failed pending changes"}, east.syncSettings(replication.SyncRequest{}))
		west.StartServers(stopped...)
		time.Sleep(20 * time.Second)
		require.Empty(t, east.syncSettings(replication.SyncRequest{}))
	})
}

func TestSyncSendsRevocationsFirstAndTheRestInPages(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		const bucketCount, ruleCount = 6, 1000
		east.createKey("revoked", "one", clustermap.PermissionRead)
		east.syncSettings(replication.SyncRequest{})
		east.RequireApplied(control.Request{Kind: control.KindKeyRevoke, Name: "revoked"})
		var rules string
		for index := range ruleCount {
			rules += fmt.Sprintf("<Rule><Status>Enabled</Status><Filter><Prefix>%0900d</Prefix></Filter><Expiration><Days>9</Days></Expiration></Rule>", index)
		}
		for index := range bucketCount {
			name := fmt.Sprint("bucket-", index)
			for _, s := range []*site{east, west} {
				require.NoError(t, s.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: name, Versioning: clustermap.VersioningEnabled}))
			}
			east.startReplication(name)
			east.requireSuccess(http.MethodPut, "/"+name+"?lifecycle", "<LifecycleConfiguration>"+rules+"</LifecycleConfiguration>")
		}
		west.setInterceptor(func(request siteRequest) error {
			if len(request.body) > 5<<20 {
				return fmt.Errorf("a request has %d bytes", len(request.body))
			}
			return nil
		})
		lines := east.syncSettings(replication.SyncRequest{})
		require.Equal(t, "removed key revoked", lines[0])
		require.Equal(t, bucketCount, strings.Count(fmt.Sprint(lines), "updated lifecycle rules"))
	})
}
