package archive_test

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// countRemoteObjectsAfterRestore tiers one version after prepare, and restores its set as soon as the body is uploaded.
func countRemoteObjectsAfterRestore(t *testing.T, prepare func(*nodetest.Cluster)) (objectCount int) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
		sendRequest(c, http.StatusOK, http.MethodPut, "/masters", nil)
		sendRequest(c, http.StatusOK, http.MethodPut, "/masters/key", []byte("tiered"))
		drainStaging(c)
		prepare(c)
		sendRequest(c, http.StatusOK, http.MethodPut, "/masters?lifecycle", []byte("<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+
			"<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition></Rule></LifecycleConfiguration>"))
		c.WaitUntil("the body is uploaded", func() bool { return len(c.Tier.ListKeys()) > 0 })
		loseSSDs(c, c.Servers, 0)
		restoreSet(c, 1)
		require.NoError(t, c.GetGateway().GetServices().Repair.ReleaseRetainedExtentsForKey(t.Context(), 1, nodetest.AccessKey))
		c.RequireApplied(c.NewSettingsRequest(settings.ReleaseDeletionHold{Sets: []clustermap.SetID{1}}))
		time.Sleep(2 * time.Minute)
		require.EqualValues(t, 1, getSummary(c, 1).Stored.Tiered)
		objectCount = len(c.Tier.ListKeys())
	})
	return objectCount
}

func TestRestoreJustAfterATransitionLeaksNoRemoteObject(t *testing.T) {
	require.Equal(t, 1, countRemoteObjectsAfterRestore(t, func(*nodetest.Cluster) {}))
}

func TestKnownIssueRestoreOfASuspendedArchiveLeaksRemoteObjects(t *testing.T) {
	objectCount := countRemoteObjectsAfterRestore(t, func(c *nodetest.Cluster) {
		failArchiveWrites(c.Servers, syscall.ENOSPC)
		sendRequest(c, http.StatusOK, http.MethodPut, "/archive/unarchived", nil)
		c.WaitForProblem(fault.ArchiveSuspended)
	})
	var violation error
	if objectCount != 1 {
		violation = fmt.Errorf("the tier has %d objects for one version", objectCount)
	}
	knownissue.ExpectFailure(t, "bug-suspended-archive-leaks-remote-objects.md", violation)
}
