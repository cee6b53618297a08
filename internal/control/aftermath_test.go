package control_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

func requireResponse(c *nodetest.Cluster, expectedStatus int, method, path, body string) string {
	c.T.Helper()
	response := c.GetGateway().SendS3Request(method, path, []byte(body))
	require.Equal(c.T, expectedStatus, response.Code, "%s %s: %s", method, path, response.Body.String())
	return response.Body.String()
}

// createUpload returns the path with the ID of a new upload.
func createUpload(c *nodetest.Cluster, path string) string {
	reply := requireResponse(c, http.StatusOK, http.MethodPost, path+"?uploads", "")
	return path + "?uploadId=" + regexp.MustCompile("<UploadId>(.*)</UploadId>").FindStringSubmatch(reply)[1]
}

func TestPartsWithoutAnUploadArePurgedAfterAnAbandonment(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		orphaned := createUpload(c, "/archive/orphaned")
		c.RequireApplied(pauseMigration)
		requireAccepted(c, control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		intact := createUpload(c, "/archive/intact")
		requireResponse(c, http.StatusOK, http.MethodPut, orphaned+"&partNumber=1", "orphaned")
		requireResponse(c, http.StatusOK, http.MethodPut, intact+"&partNumber=1", "intact")
		losePool(c, "pool-1")
		abandonPool(c, "pool-1")
		c.ReleaseDeletionHolds()
		time.Sleep(time.Minute)

		usage, err := c.GetGateway().GetServices().Catalog.ListBucketUsage(t.Context(), 2)
		require.NoError(t, err)
		require.EqualValues(t, len("intact"), usage.Buckets[0].UploadBytes)
	})
}

// orphanNullVersion leaves /masters/key two null versions with 120 others between them, by the loss of the tombstone of the older.
func orphanNullVersion(c *nodetest.Cluster) {
	setVersioning := func(status string) {
		requireResponse(c, http.StatusOK, http.MethodPut, "/masters?versioning", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
	}
	requireResponse(c, http.StatusOK, http.MethodPut, "/masters", "")
	drainStaging(c)
	requireResponse(c, http.StatusOK, http.MethodPut, "/masters/key", "oldest")
	drainStaging(c)
	damageBody(c, "masters", "key") // It stays on pool-1.
	c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Drain: clustermap.Drain{Pools: []string{"pool-1"}, Targets: []string{"pool-2"}}})
	c.WaitUntil("the run fails", func() bool { return c.GetStatus().Run.State == control.RunFailed })
	c.RequireApplied(pauseMigration)
	requireResponse(c, http.StatusOK, http.MethodPut, "/masters/key", "lost")
	requireAccepted(c, control.Request{Kind: control.KindDecommissionStart, Drain: clustermap.Drain{Pools: []string{"pool-1", "pool-2"}}})
	setVersioning("Enabled")
	for range 120 {
		requireResponse(c, http.StatusOK, http.MethodPut, "/masters/key", "")
	}
	setVersioning("Suspended")
	requireResponse(c, http.StatusOK, http.MethodPut, "/masters/key", "newest")
	losePool(c, "pool-2")
	abandonPool(c, "pool-2")
	requireAccepted(c, control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"})
	require.Equal(c.T, 2, countNullVersions(c))
}

func countNullVersions(c *nodetest.Cluster) int {
	return strings.Count(requireResponse(c, http.StatusOK, http.MethodGet, "/masters?versions", ""), "<VersionId>null<")
}

func TestDeleteRemovesANullVersionBehindManyOthers(t *testing.T) {
	nodetest.RunWithoutReclaimer(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		orphanNullVersion(c)
		requireResponse(c, http.StatusNoContent, http.MethodDelete, "/masters/key?versionId=null", "")
		require.Zero(t, countNullVersions(c))
	})
}

func TestWriteReplacesANullVersionBehindManyOthers(t *testing.T) {
	const path = "/masters/key"
	for name, write := range map[string]func(*nodetest.Cluster){
		"PUT":    func(c *nodetest.Cluster) { requireResponse(c, http.StatusOK, http.MethodPut, path, "replacement") },
		"marker": func(c *nodetest.Cluster) { requireResponse(c, http.StatusNoContent, http.MethodDelete, path, "") },
		"multipart": func(c *nodetest.Cluster) {
			_, rest, _ := strings.Cut(requireResponse(c, http.StatusOK, http.MethodPost, path+"?uploads", ""), "<UploadId>")
			uploadID, _, _ := strings.Cut(rest, "<")
			requireResponse(c, http.StatusOK, http.MethodPut, path+"?partNumber=1&uploadId="+uploadID, "replacement")
			requireResponse(c, http.StatusOK, http.MethodPost, path+"?uploadId="+uploadID,
				fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum([]byte("replacement"))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithoutReclaimer(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				orphanNullVersion(c)
				write(c)
				listing := requireResponse(c, http.StatusOK, http.MethodGet, "/masters?versions", "")
				require.Equal(t, 1, countNullVersions(c))
				require.Contains(t, listing, "<VersionId>null</VersionId><IsLatest>true<")
			})
		})
	}
}

func TestRetriedWriteReplacesAnOldNullVersionWithoutADeleteEvent(t *testing.T) {
	nodetest.RunWithoutReclaimer(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		orphanNullVersion(c)
		c.RequireApplied(c.NewSettingsRequest(settings.AddTarget{Target: settings.NewTarget("first", "http://receiver.invalid/first")}))
		requireResponse(c, http.StatusOK, http.MethodPut, "/masters?notification", "<NotificationConfiguration><QueueConfiguration><Queue>"+
			clustermap.FormatTargetARN("us-east-1", "first")+"</Queue><Event>s3:ObjectCreated:*</Event><Event>s3:ObjectRemoved:*</Event>"+
			"</QueueConfiguration></NotificationConfiguration>")
		response := c.GetGateway().SendS3Request(http.MethodPut, "/masters/key", []byte("replacement"),
			"Amz-Sdk-Invocation-Id", "0b5c3a1e-7d64-4f0a-9c55-2f1d8e6b7a90", "Amz-Sdk-Request", "attempt=2; max=3")
		require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		require.Equal(t, 1, countNullVersions(c))
		time.Sleep(10 * time.Second)
		require.Len(t, c.Webhooks.ListMessages("/first"), 1)
	})
}

func TestGatewaySearchesALongHistoryOnce(t *testing.T) {
	nodetest.RunWithoutReclaimer(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		orphanNullVersion(c)
		measureWrites := func() (sentBytes int64) {
			for _, s := range c.Servers {
				sentBytes -= c.CountSentBytes(s.Address)
			}
			for _, s := range c.Servers[6:] {
				require.Equal(t, http.StatusOK, s.SendS3Request(http.MethodPut, "/masters/key", nil).Code)
			}
			for _, s := range c.Servers {
				sentBytes += c.CountSentBytes(s.Address)
			}
			return sentBytes
		}
		firstBytes := measureWrites()
		require.Less(t, min(measureWrites(), measureWrites()), firstBytes/3)
		require.Equal(t, 1, countNullVersions(c))
	})
}

// damageShards flips bits at the start of an extent's shards on servers.
func damageShards(c *nodetest.Cluster, servers []*nodetest.Server, id record.ExtentID) {
	for _, s := range servers {
		for _, name := range listSetFiles(s.Drives[0]) {
			for offset := int64(100); strings.HasSuffix(name, fmt.Sprint("/", id)) && offset < 20<<10; offset += 4099 {
				require.True(c.T, s.Drives[0].FlipBit(name, offset))
			}
		}
	}
}

func TestShardOfAnEvictedNodeCountsAsMissing(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		path := putVersion(c, "/archive/master", bytes.Repeat([]byte("m"), 4<<20))
		drainStaging(c)
		inspection, err := c.GetGateway().GetServices().Objects.Inspect(t.Context(),
			catalog.Target{Bucket: c.GetAgent().GetSettings().GetBucket("archive").ID, Key: "master"}, record.Sequence{})
		require.NoError(t, err)
		members := listPoolServers(c, "pool-1")
		c.CrashServers(members[0])
		c.WaitUntil("the node is evicted", func() bool {
			return c.ExecuteCommand(control.Request{Kind: control.KindNodeEvict, Nodes: []string{members[0].Name}}).State == control.OperationApplied
		})
		damageShards(c, members[1:2], inspection.Versions[0].Ranges[0].Extent)

		requireAccepted(c, control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.WaitUntil("the run fails", func() bool { return c.GetStatus().Run.State == control.RunFailed })
		_, versionID, _ := strings.Cut(path, "=")
		require.True(t, acceptLoss(c, admin.AcceptLossRequest{Versions: []admin.VersionName{{Bucket: "archive", Key: "master", VersionID: versionID}}}).IsLost)
		requireAccepted(c, control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RequireRunCompletes()
	})
}

func TestUploadIsNotCompletedFromAPartThatIsKnownToBeLost(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		upload, body := createUpload(c, "/archive/master"), strings.Repeat("m", 1<<20)
		requireResponse(c, http.StatusOK, http.MethodPut, upload+"&partNumber=1", body)
		drainStaging(c)
		target := catalog.Target{Bucket: c.GetAgent().GetSettings().GetBucket("archive").ID, Key: "master"}
		sequence, _ := record.ParseID(upload[strings.Index(upload, "=")+1:])
		page, err := c.GetGateway().GetServices().Objects.ListParts(t.Context(), &catalog.ListPartsRequest{Target: target, Upload: sequence, MaxParts: 1})
		require.NoError(t, err)
		damageShards(c, c.Servers, page.Parts[0].Location[0].Extent)
		require.NoError(t, c.GetGateway().GetServices().Repair.StartScrub(t.Context(), 1))
		c.WaitForProblem(control.ProblemExtentsLost)

		completion := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum([]byte(body)))
		require.Contains(t, c.GetGateway().SendS3Request(http.MethodPost, upload, []byte(completion)).Body.String(), "<Code>InvalidPart</Code>")
		requireResponse(c, http.StatusOK, http.MethodPut, upload+"&partNumber=1", body)
		for range 2 {
			require.Contains(t, requireResponse(c, http.StatusOK, http.MethodPost, upload, completion), "CompleteMultipartUploadResult")
		}
		require.Equal(t, body, requireResponse(c, http.StatusOK, http.MethodGet, "/archive/master", ""))
	})
}
