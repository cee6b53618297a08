package e2e_test

import (
	"cmp"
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
	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/test/harness"
)

var (
	replicatedRateFlag = flag.Float64("replicated-rate", 20_000, "PUTs a second in BenchmarkReplication")
	existingCountFlag  = flag.Int64("existing-versions", 200_000, "versions that are stored before BenchmarkReplication pairs the sites")
	siteRoundTripFlag  = flag.Duration("site-round-trip", 80*time.Millisecond, "round trip between the sites in BenchmarkReplication")
	siteSpeedFlag      = flag.Float64("site-megabytes", 0, "MB a second that the link between the sites carries in the benchmarks of replication, or 0 for no limit")
	phaseCountFlag     = flag.Int("replicated-phases", 3, "phases with a replica in BenchmarkReplication")
	outageFlag         = flag.Duration("site-outage", time.Minute, "duration of the link's outage in BenchmarkReplication, or 0 for none")
	compareFlag        = flag.Bool("compare-sites", true, "end BenchmarkReplication with a comparison of all versions")
)

// siteLink delays the bytes of each direction.
type siteLink struct {
	isDown  atomic.Bool
	limiter *rate.Limiter // of the requests of all connections
}

const linkChunkBytes = 256 << 10

// listen returns a URL that leads to endpoint.
func (l *siteLink) listen(b *testing.B, endpoint string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	b.Cleanup(func() { _ = listener.Close() }) // ends the loop
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if dialed, err := net.Dial("tcp", endpoint); err == nil {
				go l.copyDelayed(dialed, accepted, l.limiter)
				go l.copyDelayed(accepted, dialed, rate.NewLimiter(rate.Inf, 0))
			}
		}
	}()
	return "http://" + listener.Addr().String()
}

func (l *siteLink) copyDelayed(destination io.WriteCloser, source io.Reader, limiter *rate.Limiter) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, linkChunkBytes); ; {
			count, err := source.Read(buffer)
			if err != nil || l.isDown.Load() {
				return
			}
			chunks <- chunk{slices.Clone(buffer[:count]), time.Now().Add(limiter.ReserveN(time.Now(), count).Delay() + *siteRoundTripFlag/2)}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		_, _ = destination.Write(next.data) // the other direction's read reports an error
	}
	_ = destination.Close() // likewise
}

// sitePair is two clusters of one shape, and the link from east to west.
type sitePair struct {
	east, west *harness.Cluster
	link       siteLink
}

const replicatedBucket = "poolbench"

func startSitePair(b *testing.B) *sitePair {
	shape, p := devcluster.PoolShape{NodeCount: 12, DriveCount: 1, SetSize: 6, Parity: 2}, &sitePair{}
	p.east = harness.StartConfiguredCluster(b, devcluster.Config{Directory: b.TempDir()}, 1, shape)
	p.west = harness.StartConfiguredCluster(b, devcluster.Config{Directory: b.TempDir()}, 1, shape)
	p.link.limiter = rate.NewLimiter(cmp.Or(rate.Limit(*siteSpeedFlag*1e6), rate.Inf), linkChunkBytes)
	var urls []string
	for _, node := range p.west.Nodes {
		urls = append(urls, p.link.listen(b, node.Endpoint))
	}
	secretFile := filepath.Join(b.TempDir(), "secret")
	require.NoError(b, os.WriteFile(secretFile, []byte(p.west.SecretKey), 0o600))
	p.east.MustRunCLI("site", "add", "west", "--url", strings.Join(urls, ","), "--access-key", p.west.AccessKey, "--secret-key-file", secretFile)
	_, err := p.west.ConnectS3(p.west.Nodes[0]).CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: new(replicatedBucket), ObjectLockEnabledForBucket: new(true)})
	require.NoError(b, err)
	return p
}

func (p *sitePair) startReplication(b *testing.B) {
	_, err := p.east.ConnectS3(p.east.Nodes[0]).PutBucketReplication(b.Context(), &s3.PutBucketReplicationInput{
		Bucket: new(replicatedBucket), ReplicationConfiguration: &types.ReplicationConfiguration{
			Role:  new("arn:aws:iam::000000000000:role/west"),
			Rules: []types.ReplicationRule{{Status: types.ReplicationRuleStatusEnabled, Destination: &types.Destination{Bucket: new("arn:aws:s3:::" + replicatedBucket)}}},
		},
	})
	require.NoError(b, err)
}

func (p *sitePair) startTrafficAtWest(b *testing.B, workload bench.Workload) *bench.Traffic {
	session, err := bench.Open(bench.Config{
		Endpoints: p.west.GetURLs(), Credentials: bench.Credentials{AccessKey: p.west.AccessKey, SecretKey: p.west.SecretKey},
		Directory: b.TempDir(), Bucket: "unreplicated", Seed: 2, Workload: workload, Connections: 1000,
	})
	require.NoError(b, err)
	require.NoError(b, session.CreateBucket(b.Context()))
	_, err = session.Load(b.Context(), *existingCountFlag/10)
	require.NoError(b, err)
	return session.StartTraffic(b.Context(), bench.TrafficOptions{Rate: *replicatedRateFlag})
}

func (p *sitePair) getBacklog(b *testing.B, client *admin.Client) replication.Backlog {
	status, err := client.GetReplicationStatus(b.Context(), replicatedBucket)
	require.NoError(b, err)
	require.NotEqual(b, replication.StateInterrupted, status.State, status.Problem)
	return status.Backlog
}

// waitForReplica returns the time that it has waited.
func (p *sitePair) waitForReplica(b *testing.B) time.Duration {
	startTime := time.Now()
	for client := p.east.ConnectAdmin(); ; {
		if backlog := p.getBacklog(b, client); backlog.IsEmpty() {
			return time.Since(startTime)
		}
	}
}

// BenchmarkReplication sends PUTs of 1 KiB to two sets of 4+2, whose replica has the same shape. The lag is the age of
// the oldest undelivered change, sampled ten times a second. The PUTs continue during the catch-up after an outage.
func BenchmarkReplication(b *testing.B) {
	p := startSitePair(b)
	east, west := p.east, p.west
	workload := bench.Small()
	workload.Mix = bench.Mix{bench.Put: 1}
	session, client := east.LoadVersions(workload, *existingCountFlag), east.ConnectAdmin()
	sendPuts := func(name string, duration time.Duration, observe func() (isDone bool)) int64 {
		eastSeconds, westSeconds, startTime := sumProcessSeconds(b, east.Nodes), sumProcessSeconds(b, west.Nodes), time.Now()
		traffic := session.StartTraffic(b.Context(), bench.TrafficOptions{Rate: *replicatedRateFlag})
		for time.Since(startTime) < duration && !observe() {
			time.Sleep(20 * time.Millisecond)
		}
		duration = time.Since(startTime)
		result := traffic.Stop()
		require.NoError(b, result.Err())
		count := float64(result.RequestCount)
		b.Logf("%s: %.0f PUTs/s, CPU of each %.0f µs at the primary and %.0f at the replica, PUT p99 %v", name, count/duration.Seconds(),
			1e6*(sumProcessSeconds(b, east.Nodes)-eastSeconds)/count, 1e6*(sumProcessSeconds(b, west.Nodes)-westSeconds)/count,
			result.Timeline.Summarize(func(int64) bool { return true }).GetTotal().GetQuantile(0.99).Round(time.Millisecond))
		return result.RequestCount
	}
	logRate := func(name string, count int64, duration time.Duration) {
		b.Logf("  %s: %d versions in %.1f s, %.0f a second", name, count, duration.Seconds(), float64(count)/duration.Seconds())
	}

	count := *existingCountFlag + sendPuts("no replica", *putDurationFlag, func() bool { return false })
	// The sites share caches and cores, so a busy replica alone makes the primary's PUTs cost more.
	westTraffic := p.startTrafficAtWest(b, workload)
	count += sendPuts("no replica, beside PUTs at the other site", *putDurationFlag, func() bool { return false })
	require.NoError(b, westTraffic.Stop().Err())
	p.startReplication(b)
	logRate("existing", count, p.waitForReplica(b))
	for range *phaseCountFlag {
		var lags []float64
		sendPuts("replicated", *putDurationFlag, func() bool {
			lags = append(lags, p.getBacklog(b, client).AgeSeconds)
			return false
		})
		slices.Sort(lags)
		b.Logf("  lag in %d samples: median %.2f s, max %.2f s", len(lags), lags[len(lags)/2], lags[len(lags)-1])
		p.waitForReplica(b)
	}
	if *outageFlag > 0 {
		p.link.isDown.Store(true)
		count = sendPuts("outage", *outageFlag, func() bool { return false })
		p.link.isDown.Store(false)
		for p.getBacklog(b, client).ChangeCount >= count*99/100 { // the retry delay is no part of the rate
			time.Sleep(20 * time.Millisecond)
		}
		backlog, startTime := p.getBacklog(b, client), time.Now()
		count = backlog.ChangeCount
		count += sendPuts("catch-up", 2**outageFlag, func() bool {
			backlog = p.getBacklog(b, client)
			return float64(backlog.ChangeCount) < *replicatedRateFlag // the writes of one second
		})
		logRate("backlog and new writes", count-backlog.ChangeCount, time.Since(startTime))
		p.waitForReplica(b)
	}
	if startTime := time.Now(); *compareFlag {
		b.Logf("%s in %.1f s", strings.TrimSpace(east.MustRunCLI("replication", "compare", replicatedBucket)), time.Since(startTime).Seconds())
	}
}

// BenchmarkReplicationOfLargeBodies copies existing versions of one size over the delayed link.
func BenchmarkReplicationOfLargeBodies(b *testing.B) {
	const totalBytes = 2 << 30
	for _, size := range []int64{64 << 10, 512 << 10, 4 << 20, 128 << 20} {
		b.Run(display.FormatBytes(size), func(b *testing.B) {
			p := startSitePair(b)
			p.east.LoadVersions(bench.Workload{Name: "large", StoredSizes: bench.Sizes{Median: size}, VersionsPerKey: 1}, totalBytes/size)
			p.startReplication(b)
			b.ReportMetric(totalBytes/1e6/p.waitForReplica(b).Seconds(), "MB/s")
		})
	}
}
