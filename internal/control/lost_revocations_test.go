package control_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// loseSettingsChanges makes the control group, but no set, lose what change does.
func loseSettingsChanges(c *nodetest.Cluster, change func()) {
	backups := map[*nodetest.Server]*drivetest.FS{}
	for _, s := range c.Servers {
		backups[s] = s.Drives[0].CrashClone(nil)
	}
	change()
	c.CrashServers(c.Servers...)
	for s, backup := range backups {
		s.Drives[0] = backup
	}
	c.StartServers(c.Servers...)
	c.WaitForProblem(fault.ControlRolledBack)
	overrideControlGroup(c)
	time.Sleep(2 * time.Minute)
}

func TestRevocationSurvivesAnOverrideOfTheControlGroup(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, id := range []string{"revoked", "kept"} {
			request := newKeyRequest(id)
			request.Key.Permission = clustermap.PermissionRead // The override revokes every admin key.
			c.RequireApplied(request)
		}
		loseSettingsChanges(c, func() { c.RequireApplied(control.Request{Kind: control.KindKeyRevoke, Name: "revoked"}) })
		require.Nil(t, c.GetAgent().GetSettings().GetKey("revoked"))
		require.NotNil(t, c.GetAgent().GetSettings().GetKey("kept"))
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/archive/key", nil).Code)
	})
}

func TestOverrideOfTheControlGroupRevivesNoPolicy(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		putPolicy := func(bucket, prefix string) {
			requireResponse(c, http.StatusNoContent, http.MethodPut, "/"+bucket+"?policy", `{"Version": "2012-10-17", "Statement": [{"Effect": "Deny", `+
				`"Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::`+bucket+"/"+prefix+`*"}]}`)
		}
		for _, bucket := range []string{"deleted", "changed", "unchanged"} {
			requireResponse(c, http.StatusOK, http.MethodPut, "/"+bucket, "")
			putPolicy(bucket, "private/")
		}
		loseSettingsChanges(c, func() {
			requireResponse(c, http.StatusNoContent, http.MethodDelete, "/deleted?policy", "")
			putPolicy("changed", "secret/")
			requireResponse(c, http.StatusOK, http.MethodPut, "/unchanged?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		})
		requireResponse(c, http.StatusNotFound, http.MethodGet, "/deleted?policy", "")
		require.Contains(t, requireResponse(c, http.StatusOK, http.MethodGet, "/unchanged?policy", ""), "private/")
		requireResponse(c, http.StatusForbidden, http.MethodGet, "/changed/secret/key", "")
		require.Contains(t, c.WaitForProblem(control.ProblemPolicyLost).Cause, "policy of bucket changed, whose")

		putPolicy("changed", "secret/")
		requireResponse(c, http.StatusOK, http.MethodPut, "/changed/key", "body")
		c.ReleaseDeletionHolds()
		c.WaitUntilHealthy()
	})
}
