package usage_test

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/usage"
)

func TestKnownIssueQuotaMissesTheWritesOfAnArbiterThatIsCutOff(t *testing.T) {
	var violation error
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		createLimitedBucket(c, 1)
		bucket := c.GetAgent().GetSettings().GetBucket("limited")
		claimRoom := func(index int) error {
			_, err := c.Servers[index%len(c.Servers)].GetServices().Quotas.ClaimRoom(t.Context(), bucket, objectBytes)
			return err
		}
		for index, victim := range c.Servers {
			require.NoError(t, claimRoom(index))
			c.Pause(victim.Address)
			if err := claimRoom(index + 2); err == nil {
				violation = fmt.Errorf("while %s is cut off, two writes hold the room for one", victim.Name)
			} else {
				require.ErrorIs(t, err, usage.ErrQuotaExceeded)
			}
			c.Heal()
			time.Sleep(time.Minute) // The claims expire.
		}
	})
	knownissue.ExpectFailure(t, "bug-failed-arbiter-forgets-its-claims.md", violation)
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

func TestKnownIssueFullBucketGets503WhileAMoveHidesItsSize(t *testing.T) {
	var violation error
	nodetest.RunWithoutReclaimer(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const objectCount = 200
		createLimitedBucket(c, objectCount)
		startDrain := func(target string) {
			start := c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Drain: clustermap.Drain{Pools: []string{"pool-1"}, Targets: []string{target}}})
			require.Equal(t, control.OperationApplied, start.State, start.Message)
		}
		c.RequireApplied(control.Request{Kind: control.KindPause})
		for index := range objectCount {
			if index == objectCount/2 {
				startDrain("pool-2")
			}
			require.True(t, putObject(t, c.GetGateway(), index))
		}
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"})
		startDrain("pool-3")
		response := c.GetGateway().SendS3Request(http.MethodPut, "/limited/excess", make([]byte, objectBytes))
		if response.Code == http.StatusServiceUnavailable {
			require.Contains(t, response.Body.String(), "quota is not known yet")
			violation = errors.New("a write to a full bucket got 503")
		} else {
			require.False(t, isAdmitted(t, response))
		}
	})
	knownissue.ExpectFailure(t, "bug-quota-counts-a-moving-version-twice.md", violation)
}
