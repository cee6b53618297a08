package e2e_test

import (
	"flag"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/test/harness"
)

var (
	replicatedRateFlag = flag.Float64("replicated-rate", 20_000, "PUTs a second in BenchmarkReplication")
	existingCountFlag  = flag.Int64("existing-versions", 200_000, "versions that are stored before BenchmarkReplication pairs the sites")
	siteRoundTripFlag  = flag.Duration("site-round-trip", 80*time.Millisecond, "round trip between the sites in BenchmarkReplication")
)

// siteLink delays the bytes of each direction, and limits no rate.
type siteLink struct{ isDown atomic.Bool }

// listen returns a URL that leads to endpoint.
func (l *siteLink) listen(b *testing.B, endpoint string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	b.Cleanup(func() { _ = listener.Close() }) // ends the loop
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if dialed, err := net.Dial("tcp", endpoint); err == nil {
				go l.copyDelayed(dialed, accepted)
				go l.copyDelayed(accepted, dialed)
			}
		}
	}()
	return "http://" + listener.Addr().String()
}

func (l *siteLink) copyDelayed(destination io.WriteCloser, source io.Reader) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 256<<10); ; {
			count, err := source.Read(buffer)
			if err != nil || l.isDown.Load() {
				return
			}
			chunks <- chunk{slices.Clone(buffer[:count]), time.Now().Add(*siteRoundTripFlag / 2)}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		_, _ = destination.Write(next.data) // the other direction's read reports an error
	}
	_ = destination.Close() // likewise
}

// BenchmarkReplication sends PUTs of 1 KiB to two sets of 4+2, whose replica has the same shape. The lag is the age of
// the oldest undelivered change, sampled ten times a second.
func BenchmarkReplication(b *testing.B) {
	const bucket = "poolbench"
	existingCount := *existingCountFlag
	shape, link := devcluster.PoolShape{NodeCount: 12, DriveCount: 1, SetSize: 6, Parity: 2}, &siteLink{}
	east := harness.StartConfiguredCluster(b, devcluster.Config{Directory: b.TempDir()}, 1, shape)
	west := harness.StartConfiguredCluster(b, devcluster.Config{Directory: b.TempDir()}, 1, shape)
	var urls []string
	for _, node := range west.Nodes {
		urls = append(urls, link.listen(b, node.Endpoint))
	}
	secretFile := filepath.Join(b.TempDir(), "secret")
	require.NoError(b, os.WriteFile(secretFile, []byte(west.SecretKey), 0o600))
	east.MustRunCLI("site", "add", "west", "--url", strings.Join(urls, ","), "--access-key", west.AccessKey, "--secret-key-file", secretFile)
	_, err := west.ConnectS3(west.Nodes[0]).CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: new(bucket), ObjectLockEnabledForBucket: new(true)})
	require.NoError(b, err)
	workload := bench.Small()
	workload.Mix = bench.Mix{bench.Put: 1}
	session, client := east.LoadVersions(workload, existingCount), east.ConnectAdmin()
	sendPuts := func(name string, observe func()) int64 {
		eastSeconds, westSeconds := sumProcessSeconds(b, east.Nodes), sumProcessSeconds(b, west.Nodes)
		traffic := session.StartTraffic(b.Context(), bench.TrafficOptions{Rate: *replicatedRateFlag})
		for deadline := time.Now().Add(*putDurationFlag); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			observe()
		}
		result := traffic.Stop()
		require.NoError(b, result.Err())
		count := float64(result.RequestCount)
		b.Logf("%s: %.0f PUTs/s, CPU of each %.0f µs at the primary and %.0f at the replica, PUT p99 %v", name, count/putDurationFlag.Seconds(),
			1e6*(sumProcessSeconds(b, east.Nodes)-eastSeconds)/count, 1e6*(sumProcessSeconds(b, west.Nodes)-westSeconds)/count,
			result.Timeline.Summarize(func(int64) bool { return true }).GetTotal().GetQuantile(0.99).Round(time.Millisecond))
		return result.RequestCount
	}
	waitForReplica := func(name string, count int64) {
		startTime := time.Now()
		east.MustRunCLI("replication", "status", bucket, "--wait")
		b.Logf("  %s: %d versions in %.1f s, %.0f a second", name, count, time.Since(startTime).Seconds(), float64(count)/time.Since(startTime).Seconds())
	}

	count := existingCount + sendPuts("no replica", func() {})
	_, err = east.ConnectS3(east.Nodes[0]).PutBucketReplication(b.Context(), &s3.PutBucketReplicationInput{
		Bucket: new(bucket), ReplicationConfiguration: &types.ReplicationConfiguration{
			Role:  new("arn:aws:iam::000000000000:role/west"),
			Rules: []types.ReplicationRule{{Status: types.ReplicationRuleStatusEnabled, Destination: &types.Destination{Bucket: new("arn:aws:s3:::" + bucket)}}},
		},
	})
	require.NoError(b, err)
	waitForReplica("existing", count)
	for range 3 {
		var lags []float64
		sendPuts("replicated", func() {
			status, err := client.GetReplicationStatus(b.Context(), bucket)
			require.NoError(b, err)
			require.NotEqual(b, replication.StateInterrupted, status.State, status.Problem)
			lags = append(lags, status.Backlog.AgeSeconds)
		})
		slices.Sort(lags)
		b.Logf("  lag in %d samples: median %.2f s, max %.2f s", len(lags), lags[len(lags)/2], lags[len(lags)-1])
		east.MustRunCLI("replication", "status", bucket, "--wait")
	}
	link.isDown.Store(true)
	count = sendPuts("outage", func() {})
	link.isDown.Store(false)
	getBacklog := func() int64 {
		status, err := client.GetReplicationStatus(b.Context(), bucket)
		require.NoError(b, err)
		return status.Backlog.ChangeCount
	}
	for getBacklog() >= count*99/100 { // the retry delay is no part of the rate
		time.Sleep(20 * time.Millisecond)
	}
	waitForReplica("backlog", getBacklog())
	startTime := time.Now()
	b.Logf("%s in %.1f s", strings.TrimSpace(east.MustRunCLI("replication", "compare", bucket)), time.Since(startTime).Seconds())
}
