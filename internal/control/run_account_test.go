package control_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestStartThatFollowsAStopAtOnceLosesNoMoveFromTheReport(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(400, 1000)
		c.SetThrottle(20_000)
		c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
		c.RequireApplied(startDecommission)
		for range 3 {
			time.Sleep(3700 * time.Millisecond)
			var stop sync.WaitGroup
			stop.Go(func() {
				_, err := c.GetAgent().Execute(t.Context(), control.Request{ID: control.NewOperationID(), Kind: control.KindDecommissionStop, Name: "pool-1"})
				assert.NoError(t, err)
			})
			for isStarted := false; !isStarted; {
				isStarted = c.ExecuteCommand(startDecommission).State == control.OperationApplied
			}
			stop.Wait()
		}
		drain := completeDrain(c).Drain
		require.Len(t, drain.Runs, 4)
		require.Zero(t, drain.ChangedBetweenRuns)
		require.EqualValues(t, len(c.Objects), drain.Moved.Versions)
	})
}

func TestPartsOfACompletedUploadAreNotReportedAsDeleted(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		send, part := c.GetGateway().SendS3Request, make([]byte, 900)
		path := "/archive/master?uploadId=" + s3client.FindText(send(http.MethodPost, "/archive/master?uploads", nil).Body.Bytes(), "UploadId")
		require.Equal(t, http.StatusOK, send(http.MethodPut, path+"&partNumber=1", part).Code)
		c.RequireApplied(pauseMigration)
		requireAccepted(c, startDecommission)
		require.Equal(t, http.StatusOK, send(http.MethodPost, path,
			fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum(part))).Code)
		rows := display.DescribeRunReport(completeDrain(c)).Account.Rows
		require.Contains(t, rows, []string{"Deleted by clients", "0", "0", "0", "0"})
		require.Contains(t, rows, []string{"Parts completed, replaced or aborted", "0", "0", "0", "900"})
	})
}

func TestKnownIssueReportCountsAVersionThatMovesOnTwice(t *testing.T) {
	var violation error
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		startDrain := func(target string) {
			requireAccepted(c, control.Request{Kind: control.KindDecommissionStart, Drain: clustermap.Drain{Pools: []string{"pool-1"}, Targets: []string{target}}})
		}
		c.PutObjects(400, 1000)
		c.SetThrottle(20_000)
		startDrain("pool-2")
		c.WaitUntil("versions have moved", func() bool { return c.GetStatus().Run.MovedVersions > 0 })
		requireAccepted(c, control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"})
		startDrain("pool-3")
		drain := completeDrain(c).Drain
		require.True(t, drain.Balanced)
		if drain.Moved.Versions != int64(len(c.Objects)) {
			violation = fmt.Errorf("the report has %d moved versions of %d", drain.Moved.Versions, len(c.Objects))
		}
	})
	knownissue.ExpectFailure(t, "bug-space-and-counts-around-a-move.md", violation)
}
