package usage_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func getTrafficRows(c *nodetest.Cluster, bucket string) (rows []clustermap.TrafficRow) {
	c.WaitUntil("the traffic is read", func() bool {
		report, err := c.GetAgent().GetTraffic(c.T.Context(), control.TrafficQuery{Bucket: bucket})
		rows = report.Rows
		return err == nil
	})
	return rows
}

func TestTrafficOutlastsRestartsAndTheRetirementOfItsNodes(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		createLimitedBucket(c, 0)
		for _, s := range c.Servers {
			require.True(t, putObject(t, s, "key"))
			request := httptest.NewRequest(http.MethodGet, "/limited/key", nil)
			request.Header.Set("Range", "bytes=100-199")
			require.Equal(t, http.StatusPartialContent, sendUnsigned(s, request).Code)
			require.Equal(t, http.StatusForbidden, sendUnsigned(s, httptest.NewRequest(http.MethodGet, "/limited", nil)).Code)
		}
		require.Contains(t, c.Servers[1].ScrapeMetrics(), `poolstore_bucket_sent_bytes_total{bucket="limited",principal="*"} 100`)
		time.Sleep(time.Minute)
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RequireRunCompletes()
		c.CrashServers(c.Servers[:3]...)
		require.True(t, putObject(t, c.Servers[4], "key"))
		require.Empty(t, c.Servers[5].GetServices().Meter.FlushCluster(t.Context()))
		require.Equal(t, []clustermap.TrafficRow{
			{Bucket: "limited", Principal: "*", Traffic: clustermap.Traffic{Requests: 6, SentBytes: 600}},
			{Bucket: "limited", Principal: nodetest.AccessKey, Traffic: clustermap.Traffic{Requests: 8, ReceivedBytes: int64(7*objectBytes + len(publicPolicy))}},
		}, getTrafficRows(c, "limited"))
	})
}

func TestTrafficIsCountedOnceWhileTheControlGroupIsUnreachable(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		meter := c.Servers[0].GetServices().Meter
		c.CrashServers(c.Servers[1:]...)
		for range 3 {
			meter.CountRequest("videos", "studio", 1, 2)
			require.Error(t, meter.Flush(t.Context()))
		}
		c.StartServers(c.Servers[1:]...)
		c.WaitUntil("the traffic is logged", func() bool { return meter.Flush(t.Context()) == nil })
		// The reply to this batch is lost twice.
		repeated := clustermap.TrafficBatch{TrafficBatchID: clustermap.TrafficBatchID{Process: 1, Sequence: 1},
			Rows: []clustermap.TrafficRow{{Bucket: "videos", Principal: "studio", Traffic: clustermap.Traffic{Requests: 10}}}}
		c.WaitUntilHealthy()
		for range 3 {
			require.NoError(t, c.Servers[1].GetAgent().RecordTraffic(t.Context(), repeated))
		}
		require.NoError(t, meter.Flush(t.Context()))
		require.Equal(t, clustermap.Traffic{Requests: 13, ReceivedBytes: 3, SentBytes: 6}, getTrafficRows(c, "videos")[0].Traffic)
	})
}

func TestTrafficOfManyKeysHasBoundedSeriesAndRowsAndKeepsItsSum(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		const keyCount = 36000
		meter := c.Servers[0].GetServices().Meter
		for index := range keyCount {
			if meter.CountRequest("videos", fmt.Sprint("key-", index), 0, 1); index%12000 == 11999 {
				require.NoError(t, meter.Flush(t.Context()))
			}
		}
		rows, sum := getTrafficRows(c, "videos"), clustermap.Traffic{}
		for _, row := range rows {
			sum = sum.Add(row.Traffic)
		}
		require.Equal(t, clustermap.Traffic{Requests: keyCount, SentBytes: keyCount}, sum)
		require.LessOrEqual(t, len(rows), 15001)
		require.Equal(t, 1001, strings.Count(c.Servers[0].ScrapeMetrics(), "poolstore_bucket_requests_total{"))
	})
}

func countRequests(c *nodetest.Cluster) (requestCount int64) {
	for _, row := range getTrafficRows(c, nodetest.BucketName) {
		requestCount += row.Requests
	}
	return requestCount
}

func TestRemovedPoolReportsItsLastTraffic(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RequireRunCompletes()
		require.Empty(t, c.Servers[5].GetServices().Meter.FlushCluster(t.Context()))
		expectedCount := countRequests(c) + 1
		require.Equal(t, http.StatusOK, c.Servers[0].SendS3Request(http.MethodHead, "/"+nodetest.BucketName, nil).Code)
		response := c.Servers[5].SendS3Request(http.MethodPost, admin.PathPrefix+"v1/execute", []byte(`{"operation_id":"removal","command":"pool remove","name":"pool-1"}`))
		require.Contains(t, response.Body.String(), `"applied"`)
		c.CrashServers(c.Servers[:3]...)
		require.Equal(t, expectedCount, countRequests(c))
	})
}

func TestTrafficOutlastsTheLossOfTheControlLog(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 6, 6}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(6 * time.Minute)
		expectedCount, voters := countRequests(c), c.ListControlVoters()
		require.Positive(t, expectedCount)
		gateway := c.Servers[slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool { return !slices.Contains(voters, s) })]
		c.CrashServers(voters...)
		var request control.RecoveryRequest
		for _, s := range voters {
			request.Fence, s.Drives[0] = append(request.Fence, s.Name), drivetest.NewFS()
		}
		time.Sleep(15 * time.Second)
		_, err := gateway.GetAgent().ForceRecovery(t.Context(), request)
		require.NoError(t, err)
		c.StartServers(voters...)
		c.WaitUntil("the totals are restored", func() bool { return countRequests(c) == expectedCount })
		leader := c.GetLeader()
		c.CrashServers(leader)
		c.StartServers(leader)
		time.Sleep(time.Minute)
		require.Equal(t, expectedCount, countRequests(c), "the next leader adds nothing")
	})
}

func TestKnownIssueKilledNodeLosesItsLastTraffic(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		require.Empty(t, c.Servers[0].GetServices().Meter.FlushCluster(t.Context()))
		expectedCount := countRequests(c) + 1
		require.Equal(t, http.StatusOK, c.Servers[2].SendS3Request(http.MethodHead, "/"+nodetest.BucketName, nil).Code)
		c.CrashServers(c.Servers[2])
		c.StartServers(c.Servers[2])
		time.Sleep(time.Minute)
		var violation error
		if count := countRequests(c); count < expectedCount {
			violation = fmt.Errorf("the totals have %d of %d requests", count, expectedCount)
		}
		knownissue.ExpectFailure(t, "bug-quota-and-traffic-counts-were-missing.md", violation)
	})
}
