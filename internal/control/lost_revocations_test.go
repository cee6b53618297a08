package control_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/knownissue"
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

func TestKnownIssueOverrideOfTheControlGroupRevivesAPolicy(t *testing.T) {
	var violation error
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		sendRequest := func(method, body string) int {
			return c.GetGateway().SendS3Request(method, "/archive?policy", []byte(body)).Code
		}
		require.Equal(t, http.StatusNoContent, sendRequest(http.MethodPut, `{"Version": "2012-10-17", "Statement": [{"Effect": "Deny", `+
			`"Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::archive/private/*"}]}`))
		loseSettingsChanges(c, func() { require.Equal(t, http.StatusNoContent, sendRequest(http.MethodDelete, "")) })
		if sendRequest(http.MethodGet, "") == http.StatusOK {
			violation = errors.New("the bucket has its deleted policy again")
		}
	})
	knownissue.ExpectFailure(t, "bug-control-override-loses-access-changes.md", violation)
}
