package e2e_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

const repairTimeout = 2 * time.Minute

// repairFixture is one 4+2 set. Requests go through its last node, which never fails.
type repairFixture struct {
	*harness.Cluster
	t      *testing.T
	client *s3.Client
	bucket *string
	source *rand.ChaCha8
	bodies map[string][]byte
}

func startRepairFixture(t *testing.T) *repairFixture {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, devcluster.DefaultShape)
	f := &repairFixture{cluster, t, cluster.ConnectS3(cluster.Nodes[5]), aws.String("repair"), rand.NewChaCha8([32]byte{}), map[string][]byte{}}
	_, err := f.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: f.bucket})
	require.NoError(t, err)
	return f
}

func (f *repairFixture) putObjects(prefix string, count, size int) {
	for index := range count {
		key, body := fmt.Sprint(prefix, index), make([]byte, size)
		_, _ = f.source.Read(body) // ChaCha8.Read never fails.
		_, err := f.client.PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: bytes.NewReader(body)})
		require.NoError(f.t, err)
		f.bodies[key] = body
	}
}

func (f *repairFixture) putEverySize(prefix string) {
	f.putObjects(prefix+"/small", 30, 1024)
	f.putObjects(prefix+"/medium", 5, 700_000)
	f.putObjects(prefix+"/large", 1, 10<<20)
}

// requireBodiesWithout kills two nodes, so that every other drive's shards are needed.
func (f *repairFixture) requireBodiesWithout(first, second int) {
	require.Eventually(f.t, func() bool {
		return f.RunCLI("node", "check", f.Nodes[first].Name, f.Nodes[second].Name).ExitCode == 0
	}, repairTimeout, 200*time.Millisecond)
	require.NoError(f.t, devcluster.KillNodes(f.Nodes[first], f.Nodes[second]))
	for key, expected := range f.bodies {
		output, err := f.client.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key})
		require.NoError(f.t, err)
		actual, err := io.ReadAll(output.Body)
		require.NoError(f.t, err)
		require.NoError(f.t, output.Body.Close())
		require.True(f.t, bytes.Equal(expected, actual), "body of %q differs", key)
	}
}

func (f *repairFixture) awaitStatus(isReached func(admin.ScrubStatus) bool) (status admin.ScrubStatus) {
	client := f.ConnectAdmin()
	require.EventuallyWithT(f.t, func(attempt *assert.CollectT) {
		statuses, err := client.ListScrubStatuses(f.t.Context())
		require.NoError(attempt, err)
		status = statuses[0]
		require.True(attempt, status.State != "unknown" && isReached(status), "%+v", status)
	}, repairTimeout, 200*time.Millisecond)
	return status
}

func (f *repairFixture) runScrub() admin.ScrubStatus {
	f.MustRunCLI("scrub", "start")
	return f.awaitStatus(func(status admin.ScrubStatus) bool { return status.State == "completed" })
}

func (f *repairFixture) listShardFiles(node int) []string {
	paths, err := filepath.Glob(filepath.Join(f.Nodes[node].Drives[0], "extents/v1/shards/*/*"))
	require.NoError(f.t, err)
	return paths
}

func (f *repairFixture) sumShardBytes() (total int64) {
	for node := range f.Nodes {
		for _, path := range f.listShardFiles(node) {
			if info, err := os.Stat(path); err == nil {
				total += info.Size()
			}
		}
	}
	return total
}

func TestEmptyAndRolledBackDrivesAreRebuiltWithoutAnOperator(t *testing.T) {
	f := startRepairFixture(t)
	f.putEverySize("old")
	snapshot := t.TempDir()
	require.NoError(t, f.Nodes[1].Pause())
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(f.Nodes[1].Drives[0])))
	require.NoError(t, f.Nodes[1].Resume())
	f.putEverySize("new")

	require.NoError(t, devcluster.KillNodes(f.Nodes[:2]...))
	for _, node := range f.Nodes[:2] {
		require.NoError(t, os.RemoveAll(node.Drives[0]))
		require.NoError(t, os.Mkdir(node.Drives[0], 0o700))
	}
	require.NoError(t, os.CopyFS(f.Nodes[1].Drives[0], os.DirFS(snapshot)))
	f.putEverySize("degraded")
	f.awaitStatus(func(status admin.ScrubStatus) bool { return status.OfflineDrives == 2 && status.NarrowExtents > 0 })

	require.NoError(t, f.StartNodes(t.Context(), f.Nodes[:2]...))
	f.awaitStatus(func(status admin.ScrubStatus) bool {
		return status.OfflineDrives+status.NarrowExtents+status.OpenExtents == 0 && !status.Rebuilding
	})
	status := f.runScrub()
	require.Zero(t, status.CorruptShards+status.SkippedShards, "%+v", status)
	f.requireBodiesWithout(2, 3)
}

func TestScrubRepairsCorruptAndDeletedShardFiles(t *testing.T) {
	f := startRepairFixture(t)
	f.putEverySize("key")
	require.Zero(t, f.runScrub().CorruptShards)
	damagedCount := 0
	for node := range 2 {
		for _, path := range f.listShardFiles(node) {
			content, err := os.ReadFile(path)
			if err != nil || len(content) < 1<<20/4 {
				continue // Compaction may merge small extents before the scrub reaches them.
			}
			if damagedCount++; node == 0 {
				require.NoError(t, os.Remove(path))
			} else {
				content[len(content)/2] ^= 1
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
		}
	}
	require.GreaterOrEqual(t, damagedCount, 2)
	status := f.runScrub()
	require.Positive(t, status.CorruptShards)
	require.Equal(t, status.CorruptShards, status.RepairedShards)
	require.Zero(t, f.runScrub().CorruptShards)
	f.requireBodiesWithout(2, 3)
}

func TestDeletesFreeDiskSpace(t *testing.T) {
	f := startRepairFixture(t)
	f.putObjects("small", 1000, 60_000)
	f.putObjects("large", 2, 10<<20)
	var liveBytes int64
	for key, body := range f.bodies {
		if key[len(key)-1] == '7' {
			liveBytes += int64(len(body))
			continue
		}
		_, err := f.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: &key})
		require.NoError(t, err)
		delete(f.bodies, key)
	}
	f.awaitStatus(func(status admin.ScrubStatus) bool { return status.OpenExtents == 0 })
	// Each of the 64 slot groups keeps about 100 KB, which is less than one full stripe.
	require.Eventually(t, func() bool { return f.sumShardBytes() < 2*liveBytes }, repairTimeout, 200*time.Millisecond)
	f.requireBodiesWithout(0, 1)
}

func TestUnrecoverableExtentDoesNotBlockNodeCheck(t *testing.T) {
	f := startRepairFixture(t)
	f.putObjects("large", 1, 10<<20)
	require.NoError(t, f.Down())
	for node := range 3 {
		for _, path := range f.listShardFiles(node) {
			require.NoError(t, os.Remove(path))
		}
	}
	require.NoError(t, f.StartNodes(t.Context(), f.Nodes...))
	f.awaitStatus(func(status admin.ScrubStatus) bool { return status.UnrecoverableExtents > 0 })
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		result := f.RunCLI("node", "check", f.Nodes[0].Name)
		require.Zero(attempt, result.ExitCode, result.Stderr)
	}, repairTimeout, 200*time.Millisecond)
}
