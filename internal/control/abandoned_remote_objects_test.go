package control_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

func TestKnownIssueAbandonmentLeavesRemoteObjects(t *testing.T) {
	var violation error
	nodetest.RunWithCluster(t, []int{3, 6}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
		rule := "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>" +
			"<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition></Rule></LifecycleConfiguration>"
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/archive?lifecycle", []byte(rule)).Code)
		c.WaitUntil("every body is tiered", func() bool { return len(c.Tier.ListKeys()) >= len(c.Objects) })
		time.Sleep(time.Minute)
		losePool(c, "pool-1")
		abandonPool(c, "pool-1")
		time.Sleep(5 * time.Minute)
		require.Positive(t, forgetLostObjects(c))
		if objectCount := len(c.Tier.ListKeys()); objectCount > len(c.Objects) {
			violation = fmt.Errorf("the tier has %d objects for %d versions", objectCount, len(c.Objects))
		}
	})
	knownissue.ExpectFailure(t, "bug-abandonment-leaves-remote-objects.md", violation)
}
