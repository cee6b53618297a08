package s3_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/test/harness"
)

const connectionTimeout = 5 * time.Minute

// rawConnection sends signed requests to the fixture's first node.
type rawConnection struct {
	*net.TCPConn
	fixture *fixture
	reader  *bufio.Reader
}

func (f *fixture) dialNode() *rawConnection {
	conn, err := net.Dial("tcp", f.cluster.Nodes[0].Endpoint)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(connectionTimeout)))
	return &rawConnection{conn.(*net.TCPConn), f, bufio.NewReader(conn)}
}

func (c *rawConnection) writeRequest(method, target, body string, headers ...string) {
	t, cluster := c.fixture.t, c.fixture.cluster
	request, err := http.NewRequestWithContext(t.Context(), method, cluster.Nodes[0].GetURL()+target, strings.NewReader(body))
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	auth.NewSigner(cluster.AccessKey, cluster.SecretKey, "us-east-1").Sign(request, auth.UnsignedPayload, time.Now())
	require.NoError(t, request.Write(c))
}

func (c *rawConnection) readResponse() (status int, body string) {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.fixture.t, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(c.fixture.t, err)
	return response.StatusCode, string(content)
}

// A client that has given up sends its request to another node, and then goes on to write the key.
func TestResumedNodeDropsTheWritesOfClosedConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	f.requireSuccess(f.putText("source", "source"))
	writes := []struct {
		method, target, body string
		headers              []string
	}{
		{http.MethodDelete, "/videos/source", "", nil},
		{http.MethodPut, "/videos/source", "superseded", nil},
		{http.MethodPut, "/videos/copy", "", []string{"X-Amz-Copy-Source", "videos/source"}},
		{http.MethodPost, "/videos?delete", "<Delete><Object><Key>source</Key></Object></Delete>", nil},
		{http.MethodPut, "/videos?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>", nil},
	}
	// Each write is sent once on a new connection, and once on a reused one.
	var connections []*rawConnection
	for index := range 2 * len(writes) {
		connections = append(connections, f.dialNode())
		if index >= len(writes) {
			connections[index].writeRequest(http.MethodGet, "/videos/source", "")
			_, body := connections[index].readResponse()
			require.Equal(t, "source", body)
		}
	}
	f.pauseFirstNode()
	for index, connection := range connections {
		write := writes[index%len(writes)]
		connection.writeRequest(write.method, write.target, write.body, write.headers...)
		// The node sees the same as after Close, and the test can still wait for the request's end.
		require.NoError(t, connection.CloseWrite())
	}
	require.NoError(t, f.cluster.Nodes[0].Resume())
	for _, connection := range connections {
		_, err := io.Copy(io.Discard, connection.reader)
		require.NoError(t, err)
	}

	listing, err := f.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, "1 versions, 0 markers", fmt.Sprintf("%d versions, %d markers", len(listing.Versions), len(listing.DeleteMarkers)))
	versioning, err := f.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, types.BucketVersioningStatusEnabled, versioning.Status)
}

// pauseFirstNode returns once every thread of the node has stopped, which is later than the signal.
func (f *fixture) pauseFirstNode() {
	node := f.cluster.Nodes[0]
	require.NoError(f.t, node.Pause())
	harness.WaitUntil(f.t, time.Minute, "the node has stopped", func() error {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.PID))
		for _, path := range paths {
			if status, err := os.ReadFile(path); err == nil && !strings.Contains(string(status), "State:\tT") {
				return fmt.Errorf("%s does not have the state T", path)
			}
		}
		return err
	})
}
