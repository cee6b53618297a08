package control_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

func TestEveryCommandWaitsForASetThatIsCutOffUnlessItNeedNot(t *testing.T) {
	policy, err := iam.Parse(`{"Statement":{"Effect":"Allow","Action":"s3:*","Resource":"*"}}`)
	require.NoError(t, err)
	newRole := func(name string) settings.RoleSpec {
		return settings.RoleSpec{Name: name, Policy: policy, MaxSessionSeconds: 3600}
	}
	addProvider := func(name string) settings.AddProvider {
		return settings.AddProvider{ProviderSpec: settings.ProviderSpec{Name: name, Issuer: "https://issuer.invalid", ClientID: "client"}}
	}
	addSite := func(name string) settings.AddSite {
		return settings.AddSite{Site: settings.Site{
			Name: name, ClusterID: name, URLs: []string{"http://site.invalid"}, AccessKey: "key", SecretKey: "secret", MaxBacklog: 1000,
		}}
	}
	addTarget := func(name string) settings.AddTarget {
		return settings.AddTarget{Target: settings.NewTarget(name, "https://target.invalid")}
	}
	// Each of these has the admin route that would show it.
	waiting := []struct {
		command settings.Command
		route   string
	}{
		{settings.SetKeyPolicy{ID: "limited", Policy: policy}, "keys"},
		{settings.RotateRole{Name: "old"}, "roles"},
		{settings.UpdateRole{RoleSpec: newRole("old")}, "roles"},
		{settings.RemoveRole{Name: "old"}, "roles"},
		{settings.CreateRole{RoleSpec: newRole("new")}, "roles"},
		{addProvider("new"), "oidc-providers"},
		{settings.RemoveProvider{Name: "old"}, "oidc-providers"},
		{settings.RemoveSite{Name: "old"}, "sites"},
		{addSite("old"), "sites"},
		{settings.RemoveTarget{Name: "old"}, "targets"},
		{addTarget("old"), "targets"},
		{settings.DropBacklog{Name: "old"}, "targets"},
		{settings.PauseTier{Name: "old"}, "tiers"},
		{settings.ResumeTier{Name: "old"}, "tiers"},
		{settings.EndSession{ID: "session"}, ""},
		{settings.SetQuota{Bucket: nodetest.BucketName, Bytes: 1 << 30}, ""},
		{settings.SetPublicAccess{Bucket: nodetest.BucketName, IsAllowed: true}, ""},
		{putLabel{Name: "new", Label: label{"a new command"}}, ""},
	}
	immediate := []settings.Command{
		addSite("new"), addTarget("new"), settings.AccessDefaults{}, settings.CreateEncryptionKey{Name: "new"}, settings.RotateKeys{},
		settings.PlaceDeletionHold{Set: 1, Cause: settings.HoldAfterRestore, Slots: []clustermap.SlotRange{{}}},
		settings.ReleaseDeletionHold{Sets: []clustermap.SetID{1}},
	}
	nodetest.RunWithEncryption(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		tested := []string{settings.AbandonRootKeysCommand} // needs a cluster that has lost its root key
		execute := func(command settings.Command) (control.Operation, error) {
			request := c.NewSettingsRequest(command)
			request.ID, tested = control.NewOperationID(), append(tested, string(request.Kind))
			return c.GetAgent().Execute(t.Context(), request)
		}
		limited := newKeyRequest("limited")
		limited.Key.Permission = clustermap.PermissionRead
		c.RequireApplied(limited)
		c.RequireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig("OLD")})
		for _, command := range []settings.Command{settings.CreateRole{RoleSpec: newRole("old")}, addProvider("old"), addSite("old"), addTarget("old")} {
			c.RequireApplied(c.NewSettingsRequest(command))
		}
		c.CrashServers(c.Servers[5:]...) // for the control leader, the same as a partition behind which set 2 works
		c.GetLeader()
		for _, command := range immediate {
			operation, err := execute(command)
			require.NoError(t, err, "%T", command)
			require.Equal(t, control.OperationApplied, operation.State, "%T: %s", command, operation.Message)
		}
		for _, test := range waiting {
			_, err := execute(test.command)
			assert.ErrorIs(t, err, control.ErrOutcomeUnknown, "%T", test.command)
			operation, err := execute(test.command)
			assert.Error(t, err, "the repeated %T is reported: %+v", test.command, operation)
			if test.route != "" {
				response := c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+test.route, []byte("{}"))
				assert.Equal(t, http.StatusServiceUnavailable, response.Code, "%T", test.command)
			}
		}
		slices.Sort(tested)
		require.Equal(t, settings.ListCommands(), slices.Compact(tested))
	})
}
