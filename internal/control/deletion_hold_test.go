package control_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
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
