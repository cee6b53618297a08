package e2e_test

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/wait"
	"github.com/poolstore/poolstore/test/harness"
)

const trafficBucket = "traffic"

// clientVersion is an acknowledged write. Each request took effect between its start and end times.
type clientVersion struct {
	key, id                string
	body                   []byte
	putStart, putEnd       time.Time
	deleteStart, deleteEnd time.Time // deleteEnd is zero unless the delete was acknowledged
}

// startClients writes and deletes versions through every node, until stop returns those whose writes were acknowledged.
func startClients(t *testing.T, cluster *harness.Cluster) (stop func() []*clientVersion) {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	written := make([][]*clientVersion, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		client, random := cluster.ConnectS3(node), rand.New(rand.NewPCG(uint64(index), 0))
		clients.Go(func() {
			for wait.Sleep(ctx, 50*time.Millisecond) == nil {
				version := &clientVersion{key: fmt.Sprint("key-", random.IntN(500)), putStart: time.Now()}
				version.body = bytes.Repeat(fmt.Append(nil, random.Uint64()), 1<<random.IntN(13))
				output, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String(trafficBucket), Key: &version.key, Body: bytes.NewReader(version.body)})
				if err != nil {
					continue
				}
				version.id, version.putEnd, written[index] = *output.VersionId, time.Now(), append(written[index], version)
				if old := written[index][random.IntN(len(written[index]))]; old.deleteStart.IsZero() && random.IntN(2) == 0 {
					old.deleteStart = time.Now()
					if _, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: aws.String(trafficBucket), Key: &old.key, VersionId: &old.id}); err == nil {
						old.deleteEnd = time.Now()
					}
				}
			}
		})
	}
	stop = sync.OnceValue(func() []*clientVersion {
		cancel()
		clients.Wait()
		return slices.Concat(written...)
	})
	t.Cleanup(func() { stop() })
	return stop
}

// reportedLosses is the content of `set lost --csv`.
type reportedLosses struct {
	intervals [][2]time.Time
	versions  map[[2]string]bool // by key and version ID
}

func (l *reportedLosses) readSet(t *testing.T, cluster *harness.Cluster, set string) {
	rows, err := csv.NewReader(strings.NewReader(cluster.MustRunCLI("set", "lost", set, "--csv"))).ReadAll()
	require.NoError(t, err)
	for _, row := range rows[1:] {
		if row[0] != "interval" {
			require.Equal(t, trafficBucket, row[1], "a version from before the move has lost its body")
			l.versions[[2]string{row[2], row[4]}] = true
			continue
		}
		start, startErr := time.Parse(time.RFC3339Nano, row[7])
		end, endErr := time.Parse(time.RFC3339Nano, row[8])
		require.NoError(t, errors.Join(startErr, endErr))
		require.Less(t, end.Sub(start), 15*time.Minute)
		l.intervals = append(l.intervals, [2]time.Time{start, end})
	}
}

func (l *reportedLosses) overlapsInterval(start, end time.Time) bool {
	return slices.ContainsFunc(l.intervals, func(interval [2]time.Time) bool { return !end.Before(interval[0]) && start.Before(interval[1]) })
}

// requireReported reads every version, and returns the number of differences, each of which a restore must have reported.
func (l *reportedLosses) requireReported(t *testing.T, client *s3.Client, versions []*clientVersion) (differenceCount int) {
	for _, version := range versions {
		output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String(trafficBucket), Key: &version.key, VersionId: &version.id})
		description := fmt.Sprintf("%s %s, written at %s, deleted at %s, intervals %v", version.key, version.id, version.putEnd, version.deleteEnd, l.intervals)
		if failure, isFailure := errors.AsType[*awshttp.ResponseError](err); isFailure && failure.HTTPStatusCode() == http.StatusNotFound {
			if version.deleteStart.IsZero() {
				differenceCount++
				require.True(t, l.versions[[2]string{version.key, version.id}] || l.overlapsInterval(version.putStart, version.putEnd), "missing: %s", description)
			}
			continue
		}
		require.NoError(t, err, description)
		body, err := io.ReadAll(output.Body)
		require.NoError(t, errors.Join(err, output.Body.Close()), description)
		require.True(t, bytes.Equal(version.body, body), description)
		if !version.deleteEnd.IsZero() {
			differenceCount++
			require.True(t, l.overlapsInterval(version.deleteStart, version.deleteEnd), "returned: %s", description)
		}
	}
	return differenceCount
}

func waitForMovedVersions(t *testing.T, cluster *harness.Cluster, count int64) (run control.RunStatus) {
	harness.WaitUntil(t, 3*time.Minute, "versions have moved", func() error {
		status, err := cluster.ConnectAdmin().GetStatus(t.Context())
		if err != nil {
			return err
		} else if run = *status.Run; run.MovedVersions < count {
			return fmt.Errorf("%+v", run)
		}
		return nil
	})
	require.True(t, run.State.IsActive(), "%+v", run)
	return run
}

// replaceSSDs kills the nodes of a pool, and starts them with empty catalog-dirs.
func replaceSSDs(t *testing.T, cluster *harness.Cluster, pool string) {
	nodes := cluster.GetPoolNodes(pool)
	require.NoError(t, devcluster.KillNodes(nodes...))
	for _, node := range nodes {
		require.NoError(t, errors.Join(os.RemoveAll(node.CatalogDirectory), os.Mkdir(node.CatalogDirectory, 0o700)))
	}
	require.NoError(t, cluster.LaunchNodes(t.Context(), nodes))
	harness.WaitUntil(t, time.Minute, "status names the command", func() error {
		if output := cluster.RunCLI("status"); !strings.Contains(output.Stdout, "poolstore set restore") {
			return fmt.Errorf("status says: %+v", output)
		}
		return nil
	})
}

func TestTargetAndSourceLoseAllTheirSSDsInMidDecommission(t *testing.T) {
	const storedCount = 3000
	shape := devcluster.PoolShape{NodeCount: 4, DriveCount: 1, SetSize: 4, Parity: 1}
	cluster := harness.StartConfiguredCluster(t, devcluster.Config{Directory: t.TempDir(), CatalogDirectory: t.TempDir()}, 1, shape)
	workload := bench.Mixed()
	workload.StoredSizes.Max = 256 << 10
	session := cluster.LoadVersions(workload, storedCount)
	_, err := cluster.AddPool(t.Context(), shape)
	require.NoError(t, err)
	client := cluster.ConnectS3(cluster.GetPoolNodes("pool-2")[0])
	_, err = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(trafficBucket)})
	require.NoError(t, err)
	_, err = client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: aws.String(trafficBucket), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	cluster.MustRunCLI("staging", "drain") // It stands for the 12 minutes after which staged bodies are on the drives.
	require.Contains(t, cluster.RunCLI("set", "restore", "1", "--yes").Stderr, "set 1 has a leader")
	require.Contains(t, cluster.MustRunCLI("status"), "Recovery points, if a set loses all its SSDs: set ")

	stopClients := startClients(t, cluster)
	time.Sleep(time.Second)
	cluster.MustRunCLI("migration", "throttle", "1MiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	var run control.RunStatus
	for _, set := range []string{"2", "1"} {
		run = waitForMovedVersions(t, cluster, run.MovedVersions+storedCount/10)
		replaceSSDs(t, cluster, "pool-"+set)
		require.Contains(t, cluster.MustRunCLI("set", "restore", set, "--dry-run"), "nothing was changed")
		require.Contains(t, cluster.RunCLI("set", "restore", set).Stderr, "--yes")
		t.Log(cluster.MustRunCLI("set", "restore", set, "--yes"))
		run = waitForMovedVersions(t, cluster, 0)
	}
	losses := reportedLosses{versions: map[[2]string]bool{}}
	losses.readSet(t, cluster, "1")
	losses.readSet(t, cluster, "2")
	for version := range losses.versions {
		_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(trafficBucket), Key: &version[0], VersionId: &version[1]})
		require.NoError(t, err)
	}
	cluster.MustRunCLI("migration", "throttle", "auto")
	if cluster.RunCLI("decommission", "status", "pool-1", "--wait").ExitCode != 0 { // It has met a lost body before its delete.
		cluster.MustRunCLI("decommission", "start", "pool-1", "--wait")
	}
	require.Contains(t, cluster.MustRunCLI("decommission", "status", "pool-1"), "safe to power off")
	versions := stopClients()
	require.NoError(t, devcluster.KillNodes(cluster.GetPoolNodes("pool-1")...))

	require.EqualValues(t, storedCount, cluster.RequireCleanAudit(session).VersionCount)
	t.Logf("%d of %d versions of the traffic differ, and %d were listed", losses.requireReported(t, client, versions), len(versions), len(losses.versions))
	require.Contains(t, cluster.MustRunCLI("set", "lost", "1"), "Requests to set 1 between")
	for _, set := range []string{"1", "2"} {
		cluster.RunCLI("set", "release-hold", set, "--yes") // A source that owned no slot has no hold.
	}
	cluster.WaitUntilHealthy(2 * time.Minute)
}
