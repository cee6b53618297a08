//go:build clients

package clients

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/test/harness"
)

func newPlainEndpoint(cluster *harness.Cluster, address string) endpoint {
	return endpoint{"http://" + address, cluster.AccessKey, cluster.SecretKey, "", http.DefaultClient}
}

// startProxy runs HAProxy in front of two nodes of cluster.
func startProxy(t *testing.T, cluster *harness.Cluster) endpoint {
	return newPlainEndpoint(cluster, runProxy(t, cluster.Nodes[0].Endpoint, cluster.Nodes[1].Endpoint))
}

// runProxy starts HAProxy with its configuration from deploy/proxy, and returns its address once it serves.
func runProxy(t *testing.T, firstAddress, secondAddress string) string {
	reserved, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, directory := reserved.Addr().String(), t.TempDir()
	example, err := os.ReadFile("../../deploy/proxy/haproxy.cfg")
	require.NoError(t, err)
	replacer := strings.NewReplacer("node1:9000", firstAddress, "node2:9000", secondAddress, "bind :80", "bind "+address)
	writeFile(t, directory, "haproxy.cfg", []byte(replacer.Replace(string(example))))
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", filepath.Join(directory, "haproxy.cfg"))
	command.Stderr = t.Output()
	require.NoError(t, reserved.Close())
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.ErrorContains(t, command.Wait(), "killed") })
	waitForProbe(t, endpoint{url: "http://" + address, httpClient: http.DefaultClient}, node.ServingPath)
	return address
}

func TestClientsWorkBehindTheProxy(t *testing.T) {
	t.Parallel()
	target := startProxy(t, harness.StartCluster(t, 1, harness.SmallShape))
	for name, newClient := range clientConstructors {
		t.Run(name, func(t *testing.T) { newWorkload(t, newClient(t, target, name+"-bucket"), target.httpClient).runRound() })
	}
	script := newBoto3Script(t, target, "boto3-bucket").(scriptClient)
	script.runCommand("check_empty_puts")
	script.runCommand("check_refused_puts")
	script.runCommand("check_unusual_requests")
}

func TestProxyLeavesAnHTMLObjectUnchanged(t *testing.T) {
	t.Parallel()
	const etag = `"etag"`
	address := startProxyOfMockNodes(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/html")
		writer.Header().Set("ETag", etag)
		_, _ = writer.Write(bytes.Repeat([]byte("<p>text</p>"), 100))
	})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/videos/index.html", nil)
	require.NoError(t, err)
	request.Header.Set("Accept-Encoding", "gzip")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, []string{etag, ""}, []string{response.Header.Get("ETag"), response.Header.Get("Content-Encoding")})
}

func TestEmptyPutsStoreOneVersionEach(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	script := newBoto3Script(t, newPlainEndpoint(cluster, cluster.Nodes[0].Endpoint), "empty").(scriptClient)
	script.createVersionedBucket()
	script.runCommand("check_empty_puts")
}

// slowCopySeconds exceeds the 60 s timeouts of boto3 and the proxy.
const slowCopySeconds = 65

// slowResponse sends one byte a second.
type slowResponse struct{ http.ResponseWriter }

func (r slowResponse) Write(data []byte) (int, error) {
	for index := range data {
		time.Sleep(time.Second)
		if _, err := r.ResponseWriter.Write(data[index : index+1]); err != nil {
			return index, err
		}
		r.ResponseWriter.(http.Flusher).Flush()
	}
	return len(data), nil
}

// addTier adds a second cluster as a tier. wrapResponse may change how that responds.
func addTier(
	t *testing.T, cluster *harness.Cluster, name string,
	wrapResponse func(http.ResponseWriter, *http.Request) http.ResponseWriter,
) *harness.Cluster {
	remote := harness.StartCluster(t, 1, harness.SmallShape)
	newGoSDK(t, newPlainEndpoint(remote, remote.Nodes[0].Endpoint), "remote").createVersionedBucket()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: remote.Nodes[0].Endpoint})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxy.ServeHTTP(wrapResponse(writer, request), request)
	}))
	t.Cleanup(server.Close)
	result := harness.RunCLI(t, append(cluster.GetCLIEnvironment(), "POOLSTORE_TIER_SECRET_KEY="+remote.SecretKey),
		"tier", "add", name, "--url", server.URL, "--bucket", "remote", "--access-key", remote.AccessKey)
	require.Zero(t, result.ExitCode, result.Stderr)
	return remote
}

func waitForStorageClass(t *testing.T, client *s3.Client, bucket, key string, expected types.StorageClass) {
	require.Eventually(t, func() bool {
		head, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket, Key: &key})
		return err == nil && head.StorageClass == expected
	}, time.Minute, 50*time.Millisecond)
}

// storeSlowObject stores the object "slow" in a new bucket, and moves it to a tier from which a read takes
// slowCopySeconds.
func storeSlowObject(t *testing.T, cluster *harness.Cluster, bucket string) {
	var isSlow atomic.Bool
	addTier(t, cluster, "COLD", func(writer http.ResponseWriter, request *http.Request) http.ResponseWriter {
		if isSlow.Load() && !strings.HasSuffix(request.URL.Path, tier.ProbeObjectName) {
			return slowResponse{writer}
		}
		return writer
	})
	newGoSDK(t, newPlainEndpoint(cluster, cluster.Nodes[0].Endpoint), bucket).createVersionedBucket()
	client, key := cluster.ConnectS3(cluster.Nodes[0]), new("slow")
	_, err := client.PutObject(t.Context(),
		&s3.PutObjectInput{Bucket: &bucket, Key: key, Body: bytes.NewReader(make([]byte, slowCopySeconds))})
	require.NoError(t, err)
	_, err = client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: key},
			Transitions: []types.Transition{{Date: new(time.Unix(86400, 0)), StorageClass: "COLD"}},
		}}},
	})
	require.NoError(t, err)
	waitForStorageClass(t, client, bucket, *key, "COLD")
	isSlow.Store(true)
}

func TestSlowCopyBehindTheProxyStoresOneVersion(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	storeSlowObject(t, cluster, "masters")
	target := startProxy(t, cluster)
	var copies sync.WaitGroup
	for name, newClient := range clientConstructors {
		copies.Go(func() {
			t.Run(name, func(t *testing.T) {
				key := "copies/" + name
				newClient(t, target, "masters").copyObject("slow", key)
				require.Equal(t, []string{string(make([]byte, slowCopySeconds))}, newGoSDK(t, target, "masters").readVersions(key))
			})
		})
	}
	copies.Wait()
}
