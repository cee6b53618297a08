package control_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

func newSettingsRequest(t *testing.T, command settings.Command) control.Request {
	request, err := control.NewSettingsRequest(command)
	require.NoError(t, err)
	return request
}

// putVersion returns the path with the ID of a new version.
func putVersion(c *nodetest.Cluster, path string, body []byte, headers ...string) string {
	response := c.GetGateway().SendS3Request(http.MethodPut, path, body, headers...)
	require.Equal(c.T, http.StatusOK, response.Code, response.Body.String())
	return path + "?versionId=" + response.Header().Get("x-amz-version-id")
}

func createLockedBucket(c *nodetest.Cluster, name string) {
	response := c.GetGateway().SendS3Request(http.MethodPut, "/"+name, nil, "x-amz-bucket-object-lock-enabled", "true")
	require.Equal(c.T, http.StatusOK, response.Code, response.Body.String())
}

func TestDeletionHoldFollowsItsSlotsUntilItIsReleased(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		sendDelete := func(path string) int { return c.GetGateway().SendS3Request(http.MethodDelete, path, nil).Code }
		createLockedBucket(c, "locked")
		locked, unlocked := putVersion(c, "/locked/key", []byte("a")), putVersion(c, "/archive/key", []byte("b"))
		release := newSettingsRequest(t, settings.ReleaseDeletionHold{Sets: []clustermap.SetID{1}})
		c.RequireRefused(release, "set 1 has no deletion hold")
		c.RequireApplied(newSettingsRequest(t,
			settings.PlaceDeletionHold{Set: 1, Cause: settings.HoldAfterRestore, Slots: []clustermap.SlotRange{catalog.GetAllSlots()}}))

		response := c.GetGateway().SendS3Request(http.MethodDelete, locked, nil)
		require.Equal(t, http.StatusForbidden, response.Code)
		require.Contains(t, response.Body.String(), "poolstore set release-hold 1")
		require.Equal(t, http.StatusNoContent, sendDelete(unlocked))
		require.Equal(t, http.StatusNoContent, sendDelete("/locked/key"), "a delete marker destroys nothing")
		require.Contains(t, c.WaitForProblem(control.ProblemDeletionsHeld).Cause, "100.0% of the keys, because set 1 was restored")

		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RequireRunCompletes()
		require.Equal(t, http.StatusForbidden, sendDelete(locked))
		c.RequireApplied(release)
		require.Equal(t, http.StatusNoContent, sendDelete(locked))
		c.WaitUntilHealthy()
	})
}

func TestControlOverrideHoldsTheRulesThatItRevives(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		sendRequest := func(method, path, body string) int {
			return c.GetGateway().SendS3Request(method, path, []byte(body)).Code
		}
		require.Equal(t, http.StatusOK, sendRequest(http.MethodPut, "/masters", ""))
		require.Equal(t, http.StatusOK, sendRequest(http.MethodPut, "/masters?lifecycle", "<LifecycleConfiguration><Rule><Filter/>"+
			"<Status>Enabled</Status><Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"))
		overrideControlGroup(c)
		c.WaitUntilHealthy()
		require.Zero(t, settings.DeletionHolds.Count(c.GetAgent().GetSettings()), "that override has lost nothing")

		backups := map[*nodetest.Server]*drivetest.FS{}
		for _, s := range c.Servers {
			backups[s] = s.Drives[0].CrashClone(nil)
		}
		require.Equal(t, http.StatusNoContent, sendRequest(http.MethodDelete, "/masters?lifecycle", ""))
		require.Equal(t, http.StatusOK, sendRequest(http.MethodPut, "/masters/key", ""))
		c.CrashServers(c.Servers...)
		for s, backup := range backups {
			s.Drives[0] = backup
		}
		c.StartServers(c.Servers...)
		c.WaitForProblem(fault.ControlRolledBack)
		overrideControlGroup(c)
		time.Sleep(2 * time.Minute)
		require.Equal(t, http.StatusOK, sendRequest(http.MethodGet, "/masters/key", ""))
		require.Contains(t, c.WaitForProblem(control.ProblemDeletionsHeld).Remedy, "poolstore set release-hold control")

		c.RequireApplied(newSettingsRequest(t, settings.ReleaseDeletionHold{Sets: []clustermap.SetID{0}}))
		c.WaitUntil("the rule acts", func() bool { return sendRequest(http.MethodGet, "/masters/key", "") == http.StatusNotFound })
		c.WaitUntilHealthy()
	})
}
