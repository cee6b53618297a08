package s3_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestQuotaAndTrafficDuringADecommissionWithANodeKilled(t *testing.T) {
	t.Parallel()
	const objectBytes = 1 << 20
	f := newClusterFixture(t, harness.StartCluster(t, 1, harness.SmallShape, "POOLSTORE_AUDIT_READS=true"))
	cluster, oldNodeCount := f.cluster, len(f.cluster.Nodes)
	cluster.LoadVersions(bench.Small(), 5000)
	studio := useKey("studio", cluster.CreateKey("studio"))
	putObject := func(node *devcluster.Node, key any) string {
		return getErrorCode(cluster.ConnectS3(node).PutObject(t.Context(),
			&s3.PutObjectInput{Bucket: bucket, Key: new(fmt.Sprint(key)), Body: bytes.NewReader(make([]byte, objectBytes))}, studio))
	}
	require.Contains(t, cluster.MustRunCLI("bucket", "quota", "set", "s3://videos", "3", "mib"), "3,145,728 bytes")
	require.Empty(t, putObject(cluster.Nodes[0], "first"))
	require.NoError(t, devcluster.StopNodes(cluster.Nodes[0])) // It reports its traffic as it stops.
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes[0]))
	cluster.WaitUntilHealthy(time.Minute)
	_, err := cluster.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	cluster.MustRunCLI("migration", "throttle", "64KiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	require.NoError(t, devcluster.KillNodes(cluster.Nodes[1]))

	newNodes := cluster.Nodes[oldNodeCount:]
	for index, expectedCode := range []string{"", "", "QuotaExceeded"} {
		require.Equal(t, expectedCode, putObject(newNodes[index], index))
	}
	output, err := cluster.ConnectS3(newNodes[0]).GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: new("first"), Range: new("bytes=-100")}, studio)
	require.NoError(t, err)
	f.requireSuccess(io.Copy(io.Discard, output.Body))
	harness.WaitUntil(t, 10*time.Second, "the read is logged with its bytes and range", func() error {
		content, err := os.ReadFile(newNodes[0].GetAuditLogPath())
		if strings.Contains(string(content), `"sent_bytes":100,"range":"bytes 1048476-1048575/1048576","user_agent":"aws-sdk-go-v2/`) {
			return nil
		}
		return fmt.Errorf("the log has %s: %w", content, err)
	})

	var usage admin.Usage
	cluster.DecodeCLI(&usage, "bucket", "usage", "videos")
	require.Equal(t, int64(3*objectBytes), usage.Buckets[0].QuotaBytes)
	require.Equal(t, []string{cluster.Nodes[1].Name}, usage.Traffic.UnreportedNodes)
	row := usage.Traffic.Rows[len(usage.Traffic.Rows)-1]
	require.Equal(t, clustermap.TrafficRow{Bucket: "videos", Principal: "studio", Traffic: row.Traffic}, row)
	require.Equal(t, int64(5), row.Requests)
	require.GreaterOrEqual(t, row.ReceivedBytes, int64(3*objectBytes))
	t.Log(cluster.MustRunCLI("bucket", "usage"))
	cluster.MustRunCLI("bucket", "quota", "clear", "videos")
	require.Empty(t, putObject(newNodes[2], "last"))
}

func TestDeleteMakesRoomBeforeAMoveReachesItsVersion(t *testing.T) {
	t.Parallel()
	const objectCount, objectBytes = 16, 1 << 20
	f := newClusterFixture(t, harness.StartCluster(t, 1, harness.SmallShape))
	putObject := func(index, byteCount int) string {
		return getErrorCode(f.PutObject(t.Context(),
			&s3.PutObjectInput{Bucket: bucket, Key: new(fmt.Sprint(index)), Body: bytes.NewReader(make([]byte, byteCount))}))
	}
	f.cluster.MustRunCLI("bucket", "quota", "set", "videos", fmt.Sprint(objectCount*objectBytes))
	for index := range objectCount {
		require.Empty(t, putObject(index, objectBytes))
	}
	_, err := f.cluster.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	f.cluster.MustRunCLI("migration", "pause")
	f.cluster.MustRunCLI("decommission", "start", "pool-1")
	harness.WaitUntil(t, time.Minute, "the new pool owns every key", func() error {
		var pools []control.PoolStatus
		if f.cluster.DecodeCLI(&pools, "pool", "list"); pools[0].VersionsToMove != objectCount {
			return fmt.Errorf("versions_to_move is %d", pools[0].VersionsToMove)
		}
		return nil
	})
	for index := range objectCount {
		f.requireSuccess(f.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new(fmt.Sprint(index))}))
	}
	require.Empty(t, putObject(0, objectCount*objectBytes/2))

	f.cluster.MustRunCLI("migration", "resume")
	harness.WaitUntil(t, 3*time.Minute, "the move has released the quota", func() error {
		if code := putObject(1, objectCount*objectBytes/2); code != "" {
			return errors.New(code)
		}
		return nil
	})
}
