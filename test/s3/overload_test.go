package s3_test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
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
	connections := f.startUploads(1500, 1<<30)
	require.Equal(t, map[int]int{http.StatusContinue: 1024, http.StatusServiceUnavailable: 476}, f.countStatuses(connections))
	partialBody := make([]byte, 600<<10)
	for _, connection := range connections {
		_, _ = connection.Write(partialBody) // the server has closed the refused connections
	}
	f.requireSuccess(f.putText("small", "does not wait for the large uploads"))

	small := f.startUploads(8000, 64<<10)
	require.Equal(t, map[int]int{http.StatusContinue: 8192 - 1024, http.StatusServiceUnavailable: 832}, f.countStatuses(small))
	require.Equal(t, "SlowDown", getErrorCode(f.putText("refused", "")))
	memoryBytes := f.readMetric("go_memstats_sys_bytes")
	t.Logf("the node has allocated %.0f MiB", memoryBytes/(1<<20))
	// The limits add up to 2.1 GiB; the factor allows for size classes and garbage.
	require.Less(t, memoryBytes, 2*2.1*(1<<30))

	for _, connection := range append(connections, small...) {
		require.NoError(t, connection.Close())
	}
	require.Eventually(t, func() bool { return f.readMetric("poolstore_s3_requests_in_flight") == 0 }, time.Minute, 50*time.Millisecond)
	f.requireSuccess(f.putText("large", strings.Repeat("a", 9<<20)))
	require.Equal(t, []string{"large", "small"}, f.listKeys())
}
