//go:build clients

package clients

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// withholdingProxy answers the first attempt of each write that its SDK can retry with 503, and keeps the request, as a paused node's socket does.
type withholdingProxy struct {
	t        *testing.T
	upstream http.Handler
	mutex    sync.Mutex
	withheld [][]byte
}

func (p *withholdingProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	isWrite := request.Method != http.MethodGet && request.Method != http.MethodHead
	description := request.Header.Get("Amz-Sdk-Request") + ";"
	if !isWrite || !strings.Contains(description, "attempt=1;") || strings.Contains(description, "max=1;") {
		p.upstream.ServeHTTP(writer, request)
		return
	}
	request.Header.Del("Expect")
	dump, err := httputil.DumpRequest(request, true)
	assert.NoError(p.t, err)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.withheld = append(p.withheld, dump)
	writer.WriteHeader(http.StatusServiceUnavailable)
}

// deliverRequest returns the body of the node's response. The connection stays open meanwhile.
func deliverRequest(t *testing.T, server *devcluster.Node, request []byte) string {
	connection, err := net.Dial("tcp", server.Endpoint)
	require.NoError(t, err)
	var sender sync.WaitGroup
	defer sender.Wait()
	defer func() { require.NoError(t, connection.Close()) }()
	sender.Go(func() { _, _ = connection.Write(request) }) // A node may refuse a request before its body.
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return string(body)
}

func listBucketVersions(t *testing.T, client *s3.Client, bucket string) ([]types.ObjectVersion, []types.DeleteMarkerEntry) {
	listing, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket})
	require.NoError(t, err)
	return listing.Versions, listing.DeleteMarkers
}

func TestFirstAttemptsChangeNothingAfterTheirRetriesAndADecommission(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	upstream := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.Nodes[0].Endpoint})
	// docs/procedures/deployment.md has this table.
	clients := []struct {
		name            string
		newClient       func(*testing.T, endpoint, string) client
		numbersAttempts bool
	}{
		{"aws-cli", newAWSCLI, true}, {"boto3", newBoto3Script, true}, {"go-sdk", newGoSDK, true},
		{"javascript-v3", func(t *testing.T, target endpoint, bucket string) client {
			return newJavaScript(t, target, "v3", bucket)
		}, true},
		{"javascript-v2", func(t *testing.T, target endpoint, bucket string) client {
			return newJavaScript(t, target, "v2", bucket)
		}, false},
		{"minio-client", newMinioClient, false}, {"s5cmd", newS5cmd, false},
		{"rclone", newRclone, false}, // repeats an upload as a new call
	}
	proxies := make([]withholdingProxy, len(clients))
	var subtests sync.WaitGroup
	for index, tested := range clients {
		subtests.Go(func() {
			t.Run(tested.name, func(t *testing.T) {
				proxy := &proxies[index]
				proxy.t, proxy.upstream = t, upstream
				server := httptest.NewServer(proxy)
				target := newPlainEndpoint(cluster, server.Listener.Addr().String())
				work := newWorkload(t, tested.newClient(t, target, tested.name), target.httpClient)
				work.runRound()
				work.runRound() // overwrites one key, and deletes another
				server.Close()
				require.Equal(t, tested.numbersAttempts, slices.ContainsFunc(proxy.withheld, func(request []byte) bool {
					return bytes.HasPrefix(request, []byte("PUT /"+tested.name+"/"+treePrefix+historyName))
				}))
			})
		})
	}
	subtests.Wait()

	newPool, err := cluster.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	cluster.MustRunCLI("decommission", "start", "pool-1")
	cluster.MustRunCLI("decommission", "status", "pool-1", "--wait")
	servers := cluster.GetPoolNodes(newPool)
	require.NoError(t, devcluster.KillNodes(append(cluster.GetPoolNodes("pool-1"), servers[0])...))
	reader := cluster.ConnectS3(servers[1])
	for index, tested := range clients {
		expectedVersions, expectedMarkers := listBucketVersions(t, reader, tested.name)
		for _, request := range proxies[index].withheld {
			requestLine, _, _ := strings.Cut(string(request[:min(len(request), 200)]), "\r\n")
			response := deliverRequest(t, servers[1], request)
			for count := 0; strings.Contains(response, "its client may have sent a later write") && count < 5; count++ {
				response = deliverRequest(t, servers[1], request) // passes for a retry, so that only the stored one can refuse it
			}
			// A gateway itself refuses a part of a finished upload, and the creation of a bucket that exists.
			assert.Regexp(t, "amz-sdk-invocation-id|NoSuchUpload|BucketAlreadyOwnedByYou", response, requestLine)
		}
		versions, markers := listBucketVersions(t, reader, tested.name)
		assert.Equal(t, expectedVersions, versions, tested.name)
		assert.Equal(t, expectedMarkers, markers, tested.name)
		t.Logf("%s: %d late attempts", tested.name, len(proxies[index].withheld))
	}
}
