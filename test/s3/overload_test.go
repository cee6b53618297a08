package s3_test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
)

// startUploads opens count connections, and sends on each only the headers of a PUT of size bytes.
func (f *fixture) startUploads(count, size int) []net.Conn {
	request := f.newRawPut(nil, auth.UnsignedPayload, http.Header{"Expect": {"100-continue"}, "Content-Length": {strconv.Itoa(size)}})
	var headers strings.Builder
	require.NoError(f.t, request.Header.Write(&headers))
	connections := make([]net.Conn, count)
	for index := range connections {
		connection, err := net.Dial("tcp", request.Host)
		require.NoError(f.t, err)
		_, err = fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: %s\r\n%s\r\n", request.URL.Path, request.Host, &headers)
		require.NoError(f.t, errors.Join(err, connection.SetDeadline(time.Now().Add(time.Minute))))
		connections[index] = connection
	}
	return connections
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
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.cluster.Nodes[0].GetURL()+"/_poolstore/metrics", nil)
	require.NoError(f.t, err)
	request.SetBasicAuth(f.cluster.AccessKey, f.cluster.SecretKey)
	match := regexp.MustCompile(`(?m)^` + name + ` (.+)$`).FindStringSubmatch(f.sendRequest(request))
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
	require.Equal(t, map[int]int{http.StatusContinue: 112, http.StatusServiceUnavailable: 1388}, f.countStatuses(connections))
	connections = append(connections, medium...)
	partialBody := make([]byte, 3<<20)
	for _, connection := range connections {
		_, _ = connection.Write(partialBody) // the server has closed the refused connections
	}
	f.requireSuccess(f.putText("small", "does not wait for the large uploads"))

	small := f.startUploads(6000, 64<<10)
	require.Equal(t, map[int]int{http.StatusContinue: 2048 - 128, http.StatusServiceUnavailable: 4080}, f.countStatuses(small))
	require.Equal(t, "SlowDown", getErrorCode(f.putText("refused", "")))
	memoryBytes := f.readMetric("go_memstats_sys_bytes") - f.readMetric("go_memstats_heap_released_bytes")
	t.Logf("the node has allocated %.0f MiB", memoryBytes/(1<<20))
	require.Less(t, memoryBytes, float64(1<<30))

	for _, connection := range append(connections, small...) {
		require.NoError(t, connection.Close())
	}
	require.Eventually(t, func() bool { return f.readMetric("poolstore_s3_requests_in_flight") == 0 }, time.Minute, 50*time.Millisecond)
	f.requireSuccess(f.putText("large", strings.Repeat("a", 9<<20)))
	require.Equal(t, []string{"large", "small"}, f.listKeys())
}

func TestSlowUnauthenticatedFormsDoNotBlockOtherRequests(t *testing.T) {
	f := newFixture(t)
	target := f.newRawPut(nil, auth.UnsignedPayload, http.Header{})
	connections := make([]net.Conn, 2100) // more than the limit of requests
	for index := range connections {
		connection, err := net.Dial("tcp", target.Host)
		require.NoError(t, err)
		defer func() { require.NoError(t, connection.Close()) }()
		_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: multipart/form-data; boundary=b\r\nContent-Length: 1000000\r\n\r\n",
			path.Dir(target.URL.Path), target.Host)
		require.NoError(t, errors.Join(err, connection.SetDeadline(time.Now().Add(time.Minute))))
		connections[index] = connection
	}
	f.requireSuccess(f.putText("small", "is not refused"))
	require.Eventually(t, func() bool {
		for _, connection := range connections {
			_, _ = connection.Write([]byte("-")) // progress must not extend the timeout
		}
		return f.readMetric("poolstore_s3_requests_in_flight") == 0
	}, 50*time.Second, 500*time.Millisecond)
	require.NotZero(t, f.readMetric(`poolstore_s3_errors_total\{code="RequestTimeout"\}`))
}
