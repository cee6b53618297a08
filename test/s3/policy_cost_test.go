package s3_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/test/harness"
)

const (
	costBucketCount, costConnectionCount = 10000, 192
	costRoundCount, costRoundDuration    = 3, 5 * time.Second

	costKeyPolicy = `{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::bucket-*", "Condition": {"StringLike": {"s3:prefix": "${aws:username}/*"}}},
		{"Effect": "Allow", "Action": ["s3:GetObject", "s3:PutObject"], "Resource": "arn:aws:s3:::bucket-*/${aws:username}/*"}]}`
	costBucketPolicy = `{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Principal": {"AWS": "arn:aws:iam::000000000000:user/studio"}, "Action": "s3:Get*", "Resource": "arn:aws:s3:::BUCKET/shared/*.mov"},
		{"Effect": "Deny", "Principal": "*", "Action": "s3:*", "Resource": ["arn:aws:s3:::BUCKET", "arn:aws:s3:::BUCKET/*"],
		 "Condition": {"NotIpAddress": {"aws:SourceIp": ["10.0.0.0/8", "127.0.0.0/8"]}}},
		{"Effect": "Deny", "Principal": "*", "Action": "s3:*", "Resource": "arn:aws:s3:::BUCKET/*", "Condition": {"NumericLessThan": {"s3:TlsVersion": 1.2}}},
		{"Effect": "Deny", "Principal": "*", "Action": "s3:PutObject*", "Resource": "arn:aws:s3:::BUCKET/*",
		 "Condition": {"NumericGreaterThan": {"s3:object-lock-remaining-retention-days": 3650}}}]}`
)

// costCluster has costBucketCount buckets with one object each.
type costCluster struct {
	*harness.Cluster
	b           *testing.B
	studio      s3client.Credentials
	hasPolicies bool
}

// runConnections calls work concurrently, with a connection of its own for each call.
func (c *costCluster) runConnections(count int, credentials s3client.Credentials, work func(index int, conn *s3client.Conn)) {
	var workers sync.WaitGroup
	for index := range count {
		workers.Go(func() {
			conn := s3client.NewConn(s3client.Endpoint{Address: c.Nodes[index%len(c.Nodes)].Endpoint}, credentials, time.Minute)
			defer conn.Close()
			work(index, conn)
		})
	}
	workers.Wait()
}

// sendToEveryBucket sends request as the admin. In body, BUCKET stands for the bucket's name.
func (c *costCluster) sendToEveryBucket(request s3client.Request, body string) {
	const workerCount = 16
	c.runConnections(workerCount, s3client.Credentials{AccessKey: c.AccessKey, SecretKey: c.SecretKey}, func(index int, conn *s3client.Conn) {
		for request := request; index < costBucketCount && !c.b.Failed(); index += workerCount {
			request.Bucket = fmt.Sprint("bucket-", index)
			_, err := conn.Exchange(request, strings.ReplaceAll(body, "BUCKET", request.Bucket))
			for attempt := 0; s3client.GetStatus(err) == http.StatusServiceUnavailable && attempt < 5; attempt++ {
				_, err = conn.Exchange(request, strings.ReplaceAll(body, "BUCKET", request.Bucket))
			}
			if s3client.GetStatus(err) != http.StatusConflict { // An earlier attempt has created the bucket.
				assert.NoError(c.b, err)
			}
		}
	})
}

// setPolicies gives the key and every bucket a policy, or none.
func (c *costCluster) setPolicies(hasPolicies bool) {
	request := s3client.Request{Method: http.MethodPut, Query: []s3client.Field{{Name: "policy"}}}
	if hasPolicies {
		path := filepath.Join(c.b.TempDir(), "policy.json")
		assert.NoError(c.b, os.WriteFile(path, []byte(costKeyPolicy), 0o600))
		assert.Zero(c.b, c.RunCLI("key", "policy", "set", "studio", path).ExitCode)
		c.sendToEveryBucket(request, costBucketPolicy)
	} else if c.hasPolicies {
		request.Method = http.MethodDelete
		assert.Zero(c.b, c.RunCLI("key", "policy", "clear", "studio").ExitCode)
		c.sendToEveryBucket(request, "")
	}
	c.hasPolicies = hasPolicies
}

func (c *costCluster) readCPUSeconds() (seconds float64) {
	for _, node := range c.Nodes {
		process, err := procfs.NewProc(node.PID)
		require.NoError(c.b, err)
		status, err := process.Stat()
		require.NoError(c.b, err)
		seconds += status.CPUTime()
	}
	return seconds
}

// measureRequests returns the servers' CPU time for each request, in microseconds.
func (c *costCluster) measureRequests(method, body string) float64 {
	var requestCount atomic.Int64
	startSeconds, deadline := c.readCPUSeconds(), time.Now().Add(costRoundDuration)
	c.runConnections(costConnectionCount, c.studio, func(_ int, conn *s3client.Conn) {
		for ; time.Now().Before(deadline) && !c.b.Failed(); requestCount.Add(1) {
			_, err := conn.Exchange(s3client.Request{Method: method, Bucket: fmt.Sprint("bucket-", rand.IntN(costBucketCount)), Key: "studio/take.mov"}, body)
			assert.NoError(c.b, err)
		}
	})
	return (c.readCPUSeconds() - startSeconds) * 1e6 / float64(requestCount.Load())
}

// BenchmarkPolicyCost loads two clusters at the same time, so that other work on the machine disturbs both alike. In one, the key and every
// bucket have a policy. They then exchange those roles, because two clusters differ by more than policies cost. Run it with -benchtime 1x -v.
func BenchmarkPolicyCost(b *testing.B) {
	var clusters [2]*costCluster
	runOnBoth := func(work func(index int)) {
		var group sync.WaitGroup
		for index := range clusters {
			group.Go(func() { work(index) })
		}
		group.Wait()
		require.False(b, b.Failed())
	}
	for index := range clusters {
		cluster := harness.StartCluster(b, 1, harness.SmallShape)
		clusters[index] = &costCluster{Cluster: cluster, b: b, studio: s3client.Credentials{AccessKey: "studio", SecretKey: cluster.CreateKey("studio", "--permission", "write")}}
	}
	bodies := map[string]string{http.MethodPut: strings.Repeat("a", 1<<10)}
	runOnBoth(func(index int) {
		clusters[index].sendToEveryBucket(s3client.Request{Method: http.MethodPut}, "")
		clusters[index].sendToEveryBucket(s3client.Request{Method: http.MethodPut, Key: "studio/take.mov"}, bodies[http.MethodPut])
	})
	logRatios := map[string]float64{}
	for withPolicies := range clusters {
		runOnBoth(func(index int) { clusters[index].setPolicies(index == withPolicies) })
		for _, method := range []string{http.MethodPut, http.MethodGet} {
			for range costRoundCount {
				var microseconds [2]float64
				runOnBoth(func(index int) { microseconds[index] = clusters[index].measureRequests(method, bodies[method]) })
				ratio := microseconds[withPolicies] / microseconds[1-withPolicies]
				b.Logf("%s: %.1f us without policies, %.1f us with them: %+.1f%%", method, microseconds[1-withPolicies], microseconds[withPolicies], 100*(ratio-1))
				logRatios[method] += math.Log(ratio)
			}
		}
	}
	for method, sum := range logRatios {
		b.ReportMetric(100*math.Expm1(sum/(2*costRoundCount)), "%/"+method)
	}
}
