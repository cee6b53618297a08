package e2e_test

import (
	"bytes"
	"flag"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

var (
	putRateFlag     = flag.Float64("put-rate", 40_000, "PUTs a second in BenchmarkEvents")
	putDurationFlag = flag.Duration("put-duration", 15*time.Second, "duration of each phase of BenchmarkEvents")
	batchSizeFlag   = flag.String("event-batch-size", "100", "--batch-size of the target in BenchmarkEvents")
)

// delayReceiver records the time from each event's commit to its arrival. It parses only that field.
type delayReceiver struct {
	mutex  sync.Mutex
	delays []time.Duration
	isDown bool
}

func (r *delayReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	document, err := io.ReadAll(request.Body)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil || r.isDown {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	for _, rest := range bytes.Split(document, []byte(`"eventTime":"`))[1:] {
		commitTime, _ := time.Parse(time.RFC3339, string(rest[:bytes.IndexByte(rest, '"')])) // an error shows as an absurd delay
		r.delays = append(r.delays, time.Since(commitTime))
	}
}

func (r *delayReceiver) setDown(isDown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDown = isDown
}

// takeDelays waits for expectedCount events, and returns their sorted delays and the time of the first arrival that it saw.
func (r *delayReceiver) takeDelays(b *testing.B, expectedCount int64) (delays []time.Duration, firstTime time.Time) {
	require.Eventually(b, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if len(r.delays) > 0 && firstTime.IsZero() {
			firstTime = time.Now()
		}
		if int64(len(r.delays)) >= expectedCount {
			delays, r.delays = r.delays, nil
		}
		return delays != nil
	}, 2*time.Minute, 10*time.Millisecond)
	slices.Sort(delays)
	return delays, firstTime
}

func sumProcessSeconds(b *testing.B, nodes []*devcluster.Node) (seconds float64) {
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID)
		require.NoError(b, err)
		status, err := process.Stat()
		require.NoError(b, err)
		seconds += status.CPUTime()
	}
	return seconds
}

// BenchmarkEvents sends PUTs of 1 KiB to two sets of 4+2, alternately without and with a notification rule, and then during an outage.
func BenchmarkEvents(b *testing.B) {
	shape := devcluster.PoolShape{NodeCount: 12, DriveCount: 1, SetSize: 6, Parity: 2}
	cluster, receiver := harness.StartConfiguredCluster(b, devcluster.Config{Directory: b.TempDir()}, 1, shape), &delayReceiver{}
	server := httptest.NewServer(receiver)
	defer server.Close()
	cluster.MustRunCLI("target", "add", "hook", "--webhook", server.URL, "--batch-size", *batchSizeFlag)
	workload := bench.Small()
	workload.Mix = bench.Mix{bench.Put: 1}
	session := cluster.LoadVersions(workload, 200_000)
	sendPuts := func(name string, rules ...types.QueueConfiguration) int64 {
		_, err := cluster.ConnectS3(cluster.Nodes[0]).PutBucketNotificationConfiguration(b.Context(), &s3.PutBucketNotificationConfigurationInput{
			Bucket: new("poolbench"), NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: rules},
		})
		require.NoError(b, err)
		startSeconds, traffic := sumProcessSeconds(b, cluster.Nodes), session.StartTraffic(b.Context(), bench.TrafficOptions{Rate: *putRateFlag})
		time.Sleep(*putDurationFlag)
		result := traffic.Stop()
		require.NoError(b, result.Err())
		time.Sleep(time.Second) // the last deliveries and removals
		b.Logf("%s: %.0f PUTs/s, %.1f µs of server CPU each, PUT p99 %v", name, float64(result.RequestCount)/putDurationFlag.Seconds(),
			1e6*(sumProcessSeconds(b, cluster.Nodes)-startSeconds)/float64(result.RequestCount),
			result.Timeline.Summarize(func(int64) bool { return true }).GetTotal().GetQuantile(0.99).Round(time.Millisecond))
		return result.RequestCount
	}
	rule := types.QueueConfiguration{QueueArn: new("arn:aws:sqs:us-east-1:000000000000:hook"), Events: []types.Event{types.EventS3ObjectCreated}}
	for range 3 {
		sendPuts("no rule")
		putCount := sendPuts("one rule", rule)
		delays, _ := receiver.takeDelays(b, putCount)
		b.Logf("  %d repeated; delay p50 %v, p99 %v, max %v", int64(len(delays))-putCount, delays[len(delays)/2].Round(time.Millisecond),
			delays[len(delays)*99/100].Round(time.Millisecond), delays[len(delays)-1].Round(time.Millisecond))
	}
	receiver.setDown(true)
	putCount := sendPuts("outage", rule)
	receiver.setDown(false)
	returnTime := time.Now()
	_, firstTime := receiver.takeDelays(b, putCount)
	b.Logf("  backlog of %d: first event after %v, all after %v", putCount, firstTime.Sub(returnTime).Round(time.Millisecond),
		time.Since(returnTime).Round(time.Millisecond))
}
