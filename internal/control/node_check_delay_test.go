package control_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestKnownIssueNodeCheckRefusesForMinutesAfterAMemberFails(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		c.PutObjects(100, 200_000)
		c.CrashServers(c.Servers[0])
		c.PutObjects(100, 200_000)
		time.Sleep(time.Minute)
		response := c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+"check-nodes", []byte(`{"nodes":["node-2"]}`))
		require.Equal(t, http.StatusOK, response.Code, response.Body)
		var check admin.NodeCheck
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &check))
		var violation error
		if !check.Safe {
			require.Len(t, check.Reasons, 1)
			require.Contains(t, check.Reasons[0], "checking or rebuilding")
			violation = fmt.Errorf("a minute after the last write to a 4+2 set with five members: %s", check.Reasons[0])
		}
		knownissue.ExpectFailure(t, "bug-scrub-status-hides-a-rebuild.md", violation)
	})
}
