package control_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/record"
)

func connectRootClient(c *nodetest.Cluster) *admin.Client {
	client, err := admin.NewClient(admin.ClientConfig{Endpoints: []string{"http://127.0.0.1:9000"}, AccessKey: nodetest.AccessKey,
		SecretKey: nodetest.SecretKey, HTTPClient: &http.Client{Transport: serverTransport{c.GetGateway()}}})
	require.NoError(c.T, err)
	return client
}

// damageBody flips a bit in each 4 KiB of every shard of the extent that holds a key. A second call undoes that.
func damageBody(c *nodetest.Cluster, bucket, key string) {
	c.T.Helper()
	inspection, err := c.GetGateway().GetServices().Objects.Inspect(c.T.Context(),
		catalog.Target{Bucket: c.GetAgent().GetSettings().GetBucket(bucket).ID, Key: key}, record.Sequence{})
	require.NoError(c.T, err)
	version := inspection.Versions[0]
	damageShards(c, listPoolServers(c, version.Pool), version.Ranges[0].Extent)
}

func drainStaging(c *nodetest.Cluster) {
	_, err := connectRootClient(c).Execute(c.T.Context(), control.Request{Kind: control.KindStagingDrain})
	require.NoError(c.T, err)
	time.Sleep(30 * time.Second)
}

// failDecommission returns the versions that the run leaves on pool-1.
func failDecommission(c *nodetest.Cluster) (request admin.AcceptLossRequest) {
	c.T.Helper()
	c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
	c.WaitUntil("the run fails", func() bool { return c.GetStatus().Run.State == control.RunFailed })
	page, err := connectRootClient(c).ListFailures(c.T.Context(), admin.FailureCursor{})
	require.NoError(c.T, err)
	for _, failure := range page.Failures {
		request.Versions = append(request.Versions, admin.VersionName{Bucket: failure.Bucket, Key: failure.Key, VersionID: failure.VersionID})
	}
	return request
}

func acceptLoss(c *nodetest.Cluster, request admin.AcceptLossRequest) admin.LossOutcome {
	c.T.Helper()
	outcomes, err := connectRootClient(c).AcceptLoss(c.T.Context(), request)
	require.NoError(c.T, err)
	require.Len(c.T, outcomes, 1)
	return outcomes[0]
}

func requireBodyLost(c *nodetest.Cluster, path string) {
	c.T.Helper()
	response := c.GetGateway().SendS3Request(http.MethodGet, path, nil)
	require.Equal(c.T, http.StatusForbidden, response.Code)
	require.Contains(c.T, response.Body.String(), "The body of this version is lost")
}

func TestAcceptLossLetsALockedVersionMoveWithoutItsBody(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 1 << 20, 80 << 20} { // The last moves in segments.
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				createLockedBucket(c, "locked")
				drainStaging(c)
				path := putVersion(c, "/locked/master", bytes.Repeat([]byte("m"), size), "x-amz-meta-title", "take 1", "x-amz-tagging", "a=b",
					"x-amz-object-lock-mode", "COMPLIANCE", "x-amz-object-lock-retain-until-date", "2057-01-01T00:00:00Z")
				drainStaging(c)
				getHeaders := func() http.Header {
					response := c.GetGateway().SendS3Request(http.MethodHead, path, nil)
					require.Equal(t, http.StatusOK, response.Code)
					response.Header().Del("X-Amz-Request-Id")
					return response.Header()
				}
				headers := getHeaders()
				damageBody(c, "locked", "master")
				request := failDecommission(c)

				request.IsDryRun = true
				require.True(t, acceptLoss(c, request).IsLost)
				require.Equal(t, http.StatusInternalServerError, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
				request.IsDryRun = false
				for range 2 {
					require.True(t, acceptLoss(c, request).IsLost)
				}
				requireBodyLost(c, path)

				for _, pool := range []string{"pool-1", "pool-2", "pool-3"} {
					if pool == "pool-3" {
						c.AddServers(3)
						c.RequireApplied(control.Request{Kind: control.KindPoolAdd})
					}
					c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: pool})
					require.True(t, c.RequireRunCompletes().SafeToPowerOff)
					requireBodyLost(c, path)
					require.Equal(t, headers, getHeaders())
					if run := getLastRun(c); pool == "pool-1" {
						requireAccountAddsUp(t, run.Drain.RunAccount, run.Drain.ChangedBetweenRuns)
						require.Equal(t, control.Counts{Versions: 1, Bytes: int64(size)}, run.Drain.Bodiless)
						require.EqualValues(t, len(c.Objects), run.Drain.Moved.Versions)
						status := c.GetStatus().Run
						require.Equal(t, []int64{0, 0, 1, 1}, []int64{status.MovedVersions, status.MovedBytes, status.BodilessVersions, status.LostBodies.VersionCount})
						require.Equal(t, control.LostBodies{VersionCount: 1, Bytes: int64(size), Versions: []control.LostBody{{
							Bucket: "locked", Key: "master", VersionID: request.Versions[0].VersionID, Size: int64(size)}}}, run.LostBodies)
					}
				}
				require.EqualValues(t, len(c.Objects)+1, c.GetStatus().Pools[3].VersionCount)
				require.Contains(t, c.GetGateway().SendS3Request(http.MethodDelete, path, nil).Body.String(), "retained until 2057")
				require.Equal(t, http.StatusForbidden,
					c.GetGateway().SendS3Request(http.MethodPut, "/locked/copy", nil, "x-amz-copy-source", path).Code)
			})
		})
	}
}

func TestAcceptLossKeepsABodyThatIsNotProvenDamaged(t *testing.T) {
	nodetest.RunWithCluster(t, []int{7, 6}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		c.Objects["/archive/master"] = bytes.Repeat([]byte("m"), 1<<20)
		putVersion(c, "/archive/master", c.Objects["/archive/master"])
		drainStaging(c)
		damageBody(c, "archive", "master")
		request := failDecommission(c)
		damageBody(c, "archive", "master") // as if the original drives had come back

		c.WaitUntilVotesAreSpread()
		voters := c.ListControlVoters()
		absent := slices.DeleteFunc(listPoolServers(c, "pool-1"), func(s *nodetest.Server) bool { return slices.Contains(voters, s) })[:4]
		c.CrashServers(absent...)
		outcome := acceptLoss(c, request)
		require.False(t, outcome.IsLost)
		require.Contains(t, outcome.Reason, "may be intact")
		require.True(t, outcome.NeedsAction)
		c.StartServers(absent...)
		time.Sleep(time.Minute)
		outcome = acceptLoss(c, request)
		require.False(t, outcome.IsLost || outcome.NeedsAction, outcome.Reason)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		_, err := connectRootClient(c).AcceptLoss(t.Context(), request)
		require.ErrorContains(t, err, "only after a run has moved everything else and failed")
		c.RequireRunCompletes()
		require.Zero(t, getLastRun(c).LostBodies)
	})
}

// The owner has only a newer revision of the version, and its body was on the abandoned source.
func TestRevisionOutlivesTheBodyOnAnAbandonedSource(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path := putVersion(c, "/archive/tagged", bytes.Repeat([]byte("m"), 100))
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindPause}).State)
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}).State)
		putVersion(c, path+"&tagging", []byte("<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"))
		losePool(c, "pool-1")
		abandonPool(c, "pool-1")
		forgetLostObjects(c)
		requireBodyLost(c, path)

		resumeAtFullSpeed(c)
		_, owner := c.GetGateway().GetServices().Catalog.GetOwner(c.GetAgent().GetSettings().GetBucket("archive").ID, "tagged")
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: fmt.Sprint("pool-", owner)})
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
		requireBodyLost(c, path)
		require.Equal(t, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodDelete, path, nil).Code)
		requireFullService(c)
	})
}
