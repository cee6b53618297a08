//go:build clients

package clients

import (
	"bytes"
	"fmt"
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

// startProxy runs nginx or haproxy, with its configuration from deploy/proxy, in front of two nodes of cluster.
func startProxy(t *testing.T, program string, cluster *harness.Cluster) endpoint {
	target := newPlainEndpoint(cluster, runProxy(t, program, cluster.Nodes[0].Endpoint, cluster.Nodes[1].Endpoint))
	waitForProbe(t, target, node.ServingPath)
	return target
}

// runProxy starts the proxy's process and returns the address on which it will listen.
func runProxy(t *testing.T, program, firstAddress, secondAddress string) string {
	reserved, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, directory := reserved.Addr().String(), t.TempDir()
	writeConfig := func(name string) string {
		example, err := os.ReadFile("../../deploy/proxy/" + name)
		require.NoError(t, err)
		writeFile(t, directory, name, []byte(strings.NewReplacer(
			"node1:9000", firstAddress, "node2:9000", secondAddress,
			"listen 80;", "listen "+address+";", "bind :80", "bind "+address,
		).Replace(string(example))))
		return filepath.Join(directory, name)
	}
	var arguments []string
	if program == "nginx" {
		var temporaryPaths string
		for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			temporaryPaths += fmt.Sprintf("%s_temp_path %s; ", module, directory)
		}
		// Debian's main configuration has "gzip on".
		writeFile(t, directory, "main.conf", fmt.Appendf(nil,
			"daemon off; master_process off; pid nginx.pid; events {} http { access_log off; gzip on; %s include %s; }",
			temporaryPaths, writeConfig("nginx.conf")))
		arguments = []string{"-p", directory, "-c", "main.conf", "-e", "stderr"}
	} else {
		arguments = []string{"-db", "-f", writeConfig("haproxy.cfg")}
	}
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stderr = t.Output()
	require.NoError(t, reserved.Close())
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.ErrorContains(t, command.Wait(), "killed") })
	return address
}

// runBehindProxies runs test for each proxy at the same time. Unlike t.Parallel, that does not depend on the core
// count.
func runBehindProxies(
	t *testing.T, cluster *harness.Cluster, test func(t *testing.T, program string, target endpoint),
) {
	var subtests sync.WaitGroup
	for _, program := range []string{"nginx", "haproxy"} {
		subtests.Go(func() {
			t.Run(program, func(t *testing.T) { test(t, program, startProxy(t, program, cluster)) })
		})
	}
	subtests.Wait()
}

func TestClientsWorkBehindProxies(t *testing.T) {
	t.Parallel()
	runBehindProxies(t, harness.StartCluster(t, 1, harness.SmallShape),
		func(t *testing.T, program string, target endpoint) {
			for name, newClient := range clientConstructors {
				t.Run(name, func(t *testing.T) {
					newWorkload(t, newClient(t, target, name+"-"+program), target.httpClient).runRound()
				})
			}
			script := newBoto3Script(t, target, "boto3-"+program).(scriptClient)
			script.runCommand("check_empty_puts")
			script.runCommand("check_refused_puts")
			script.runCommand("check_unusual_requests")
		})
}

func TestProxiesLeaveAnHTMLObjectUnchanged(t *testing.T) {
	t.Parallel()
	const etag = `"etag"`
	runWithMockNodes(t, func(t *testing.T, startProxy func(http.HandlerFunc) string) {
		address := startProxy(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "text/html")
			writer.Header().Set("ETag", etag)
			_, _ = writer.Write(bytes.Repeat([]byte("<p>text</p>"), 100))
		})
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address+"/videos/index.html", nil)
		require.NoError(t, err)
		request.Header.Set("Accept-Encoding", "gzip")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, []string{etag, ""}, []string{response.Header.Get("ETag"), response.Header.Get("Content-Encoding")})
	})
}

func TestEmptyPutsStoreOneVersionEach(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	script := newBoto3Script(t, newPlainEndpoint(cluster, cluster.Nodes[0].Endpoint), "empty").(scriptClient)
	script.createVersionedBucket()
	script.runCommand("check_empty_puts")
}

// slowCopySeconds exceeds the 60 s timeouts of boto3 and both proxies.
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
) {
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

func TestSlowCopyBehindProxiesStoresOneVersion(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	storeSlowObject(t, cluster, "masters")
	runBehindProxies(t, cluster, func(t *testing.T, program string, target endpoint) {
		var copies sync.WaitGroup
		for name, newClient := range clientConstructors {
			copies.Go(func() {
				t.Run(name, func(t *testing.T) {
					key := program + "/" + name
					newClient(t, target, "masters").copyObject("slow", key)
					require.Equal(t, []string{string(make([]byte, slowCopySeconds))},
						newGoSDK(t, target, "masters").readVersions(key))
				})
			})
		}
		copies.Wait()
	})
}
