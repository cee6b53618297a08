package s3_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// openConnections opens count connections to the first node, and sends text on each.
func (f *fixture) openConnections(count int, text string) []net.Conn {
	connections := make([]net.Conn, count)
	for index := range connections {
		connection, err := net.Dial("tcp", f.cluster.Nodes[0].Endpoint)
		require.NoError(f.t, err)
		f.t.Cleanup(func() { _ = connection.Close() })
		require.NoError(f.t, connection.SetDeadline(time.Now().Add(time.Minute)))
		_, _ = io.WriteString(connection, text) // the server may already have refused it
		connections[index] = connection
	}
	return connections
}

func (f *fixture) formatHead(request *http.Request) string {
	var headers strings.Builder
	require.NoError(f.t, request.Header.Write(&headers))
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s\r\n%s\r\n", request.Method, request.URL.Path, request.Host, &headers)
}

// startUploads opens count connections, and sends on each only the headers of a PUT of size bytes.
func (f *fixture) startUploads(count, size int) []net.Conn {
	header := http.Header{"Expect": {"100-continue"}, "Content-Length": {strconv.Itoa(size)}}
	return f.openConnections(count, f.formatHead(f.newRawPut(nil, auth.UnsignedPayload, header)))
}

// startDownloads opens count connections, sends a GET on each and reads nothing.
func (f *fixture) startDownloads(count int, key string) []net.Conn {
	request := httptest.NewRequest(http.MethodGet, f.cluster.Nodes[0].GetURL()+"/videos/"+key, nil)
	auth.NewSigner(f.cluster.AccessKey, f.cluster.SecretKey, "us-east-1").Sign(request, auth.UnsignedPayload,
		time.Now())
	return f.openConnections(count, f.formatHead(request))
}

func (f *fixture) waitForRequestCount(isExpected func(count float64) bool) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return isExpected(f.readMetric("poolstore_s3_requests_in_flight")) },
		30*time.Second, 50*time.Millisecond)
}

func (f *fixture) closeAndWaitForRelease(connections []net.Conn) {
	f.t.Helper()
	for _, connection := range connections {
		require.NoError(f.t, connection.Close())
	}
	f.waitForRequestCount(func(count float64) bool { return count == 0 })
}

func (f *fixture) requireBoundedMemory() {
	f.t.Helper()
	memoryBytes := f.readMetric("go_memstats_sys_bytes") - f.readMetric("go_memstats_heap_released_bytes")
	f.t.Logf("the node has allocated %.0f MiB", memoryBytes/(1<<20))
	require.Less(f.t, memoryBytes, float64(1<<30))
}

func (f *fixture) countStatuses(connections []net.Conn) map[int]int {
	counts := map[int]int{}
	for _, connection := range connections {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(f.t, err)
		counts[response.StatusCode]++
	}
	return counts
}

func (f *fixture) readMetric(name string) float64 {
	match := regexp.MustCompile(`(?m)^` + name +
		` (.+)$`).FindStringSubmatch(f.fetchMetrics(f.cluster.AccessKey, f.cluster.SecretKey))
	require.NotNil(f.t, match, name)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(f.t, err)
	return value
}

func TestOverloadGivesSlowDownInBoundedMemory(t *testing.T) {
	f := newFixture(t)
	// Medium and large bodies have separate budgets, and these uploads exhaust both.
	medium := f.startUploads(16, 6<<20)
	require.Equal(t, map[int]int{http.StatusContinue: 16}, f.countStatuses(medium))
	connections := f.startUploads(1500, 1<<30)
	require.Equal(t, map[int]int{http.StatusContinue: 96 - 16, http.StatusServiceUnavailable: 1420},
		f.countStatuses(connections))
	connections = append(connections, medium...)
	partialBody := make([]byte, 3<<20)
	for _, connection := range connections {
		_, _ = connection.Write(partialBody) // the server has closed the refused connections
	}
	f.requireSuccess(f.putText("small", "does not wait for the large uploads"))

	small := f.startUploads(6000, 64<<10)
	const admittedCount = (2048 - 96) * 3 / 4
	require.Equal(t,
		map[int]int{http.StatusContinue: admittedCount, http.StatusServiceUnavailable: 6000 - admittedCount},
		f.countStatuses(small))
	require.Equal(t, "SlowDown", getErrorCode(f.putText("refused", "has the share of the stalled uploads")))
	require.Equal(t, []string{"small"}, f.listKeys())
	f.requireBoundedMemory()

	f.closeAndWaitForRelease(append(connections, small...))
	f.requireSuccess(f.putText("large", strings.Repeat("a", 9<<20)))
	require.Equal(t, []string{"large", "small"}, f.listKeys())
}

func TestSlowUnauthenticatedFormsDoNotBlockOtherRequests(t *testing.T) {
	f := newFixture(t)
	connections := f.openConnections(2100, // more than the limit of requests
		"POST /videos HTTP/1.1\r\nHost: node\r\nContent-Type: multipart/form-data; boundary=b\r\n"+
			"Content-Length: 1000000\r\n\r\n")
	f.requireSuccess(f.putText("small", "is not refused"))
	require.Eventually(t, func() bool {
		for _, connection := range connections {
			_, _ = connection.Write([]byte("-")) // progress must not extend the timeout
		}
		return f.readMetric("poolstore_s3_requests_in_flight") == 0
	}, 50*time.Second, 500*time.Millisecond)
	require.NotZero(t, f.readMetric(`poolstore_s3_errors_total\{code="RequestTimeout"\}`))
}

func TestSlowHeadsTakeBoundedMemory(t *testing.T) {
	f := newFixture(t)
	var shortFields strings.Builder
	for index := range 2400 {
		fmt.Fprintf(&shortFields, "%x:\r\n", index)
	}
	f.openConnections(3500, "GET / HTTP/1.1\r\n"+shortFields.String())
	f.openConnections(3500, "GET / HTTP/1.1\r\nPadding: "+strings.Repeat("a", 60_000))
	f.requireSuccess(f.putText("key", "is not refused"))
	f.requireBoundedMemory()
}

// requireLocalService sends each kind of request that needs a reservation, except a large download.
func (f *fixture) requireLocalService() {
	f.t.Helper()
	medium := strings.Repeat("m", 500_000)
	f.requireSuccess(f.putText("medium", medium))
	content, _ := f.readObject(s3.GetObjectInput{Key: new("medium")})
	require.Equal(f.t, medium, content)
	f.requireSuccess(f.putText("large", strings.Repeat("l", 16<<20)))
	f.requireSuccess(f.ListObjectsV2(f.t.Context(), &s3.ListObjectsV2Input{Bucket: bucket}))
}

func TestSlowReadersHoldOnlyTheirShare(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.putText("master", strings.Repeat("a", 32<<20)))
	readers := f.startDownloads(300, "master")
	f.waitForRequestCount(func(count float64) bool { return count >= 300 })
	f.requireLocalService()
	asOtherClient := useKey("other", f.cluster.CreateKey("other", "--permission", "read"))
	output, err := f.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: new("master")}, asOtherClient)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, output.Body)
	require.NoError(t, errors.Join(err, output.Body.Close()))
	f.closeAndWaitForRelease(readers)
}

func TestPausedTierHoldsOnlyItsShareUntilClientsLeave(t *testing.T) {
	f, remote := newFixture(t), newFixture(t)
	result := harness.RunCLI(t,
		append(f.cluster.GetCLIEnvironment(), "POOLSTORE_TIER_SECRET_KEY="+remote.cluster.SecretKey),
		"tier", "add", "COLD", "--url", remote.cluster.Nodes[0].GetURL(), "--bucket", *bucket,
		"--access-key", remote.cluster.AccessKey)
	require.Zero(t, result.ExitCode, result.Stderr)
	f.requireSuccess(f.putText("cold", strings.Repeat("c", 2<<20)))
	f.requireSuccess(f.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("cold")},
			Transitions: []types.Transition{{Date: new(time.Unix(86400, 0)), StorageClass: "COLD"}},
		}}},
	}))
	require.Eventually(t, func() bool {
		head, err := f.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: new("cold")})
		return err == nil && head.StorageClass == "COLD"
	}, time.Minute, 50*time.Millisecond)

	require.NoError(t, remote.cluster.Nodes[0].Pause())
	readers := f.startDownloads(2500, "cold")
	f.waitForRequestCount(func(count float64) bool { return count >= 1500 })
	f.requireLocalService()
	content, _ := f.readObject(s3.GetObjectInput{Key: new("large")})
	require.Len(t, content, 16<<20)
	f.closeAndWaitForRelease(readers)
	require.NotZero(t, f.readMetric(`poolstore_s3_errors_total\{code="ClientDisconnected"\}`))
}

func TestIdleConnectionsLeaveDescriptorsToDrivesAndPeers(t *testing.T) {
	executable, err := os.Executable()
	require.NoError(t, err)
	script := filepath.Join(t.TempDir(), "limited")
	require.NoError(t,
		os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\nulimit -n 1024\nexec %q \"$@\"\n", executable), 0o700))
	f := newClusterFixture(t, harness.StartConfiguredCluster(t, devcluster.Config{Directory: t.TempDir(), Executable: script}, 1,
		harness.SmallShape))

	f.openConnections(1100, "")
	for range 1100 {
		connection, err := net.Dial("tcp", f.cluster.Nodes[0].Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
	}
	f.Client = f.cluster.ConnectS3(f.cluster.Nodes[0]) // needs a new connection
	f.requireLocalService()
	require.Less(t, f.readMetric("process_open_fds"), 600.0)
	require.NotContains(t, f.cluster.Nodes[0].ReadLogTail(1000), "too many open files")
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		status := f.cluster.RunCLI("status").Stdout
		assert.Contains(attempt, status, "limit of 384 connections")
		assert.Contains(attempt, status, "from 1024 to at least 65536")
	}, time.Minute, 100*time.Millisecond)
}
