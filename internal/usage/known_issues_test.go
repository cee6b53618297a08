package usage_test

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/usage"
)

func TestKnownIssueFailedArbiterForgetsTheWritesThatAreBeingCommitted(t *testing.T) {
	var violation error
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		createLimitedBucket(c, 1)
		bucket := c.GetAgent().GetSettings().GetBucket("limited")
		claimRoom := func(index int) error {
			_, err := c.Servers[index%len(c.Servers)].GetServices().Quotas.ClaimRoom(t.Context(), bucket, objectBytes)
			return err
		}
		for index, victim := range c.Servers {
			require.NoError(t, claimRoom(index+1))
			c.CrashServers(victim)
			if err := claimRoom(index + 2); err == nil {
				violation = fmt.Errorf("after the crash of %s, two writes hold the room for one", victim.Name)
			} else {
				require.ErrorIs(t, err, usage.ErrQuotaExceeded)
			}
			c.StartServers(victim)
			time.Sleep(time.Minute) // The claims expire.
		}
	})
	knownissue.ExpectFailure(t, "bug-quota-and-traffic-counts-were-missing.md", violation)
}

func TestKnownIssueUsageCountsADeletedVersionUntilItsSourceRemovesIt(t *testing.T) {
	var violation error
	nodetest.RunWithoutReclaimer(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		createLimitedBucket(c, 2)
		require.True(t, putObject(t, c.GetGateway(), "deleted"))
		require.True(t, putObject(t, c.GetGateway(), "kept"))
		c.RequireApplied(control.Request{Kind: control.KindPause})
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}).State)
		require.True(t, isAdmitted(t, c.GetGateway().SendS3Request(http.MethodDelete, "/limited/deleted", nil)))
		match := regexp.MustCompile(`poolstore_bucket_versions\{bucket="limited".*\} (\d+)`).FindStringSubmatch(c.GetLeader().ScrapeMetrics())
		require.NotNil(t, match)
		if match[1] != "1" {
			violation = fmt.Errorf("a bucket with one version has a usage of %s", match[1])
		}
	})
	knownissue.ExpectFailure(t, "bug-space-and-counts-around-a-move.md", violation)
}
