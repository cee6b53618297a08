//go:build clients

package clients

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// requireFailure returns the standard error of a command that must fail.
func (c commandRunner) requireFailure(arguments ...string) string {
	c.t.Helper()
	_, stderr, err := c.tryCommand(arguments...)
	require.Error(c.t, err, "%s", arguments)
	return stderr
}

func getAnonymousStatus(t *testing.T, url string) int {
	response, err := http.Get(url)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestFFmpegPlaysAPublicPlaylistDuringADecommission(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	cluster.LoadVersions(bench.Small(), 5000)
	target, directory := newPlainEndpoint(cluster, cluster.Nodes[0].Endpoint), t.TempDir()
	ffmpeg, mc := newCommandRunner(t, target, "ffmpeg", "-nostdin", "-v", "error", "-xerror"), newCommandRunner(t, target, "mc")
	ffmpeg.runCommand("-f", "lavfi", "-i", "testsrc=duration=12:size=320x240:rate=25", "-c:v", "mpeg2video", "-g", "25",
		"-hls_time", "1", "-hls_playlist_type", "vod", filepath.Join(directory, "index.m3u8"))
	hashFrames := func(playlist string) string { return ffmpeg.runCommand("-i", playlist, "-f", "md5", "-") }
	expectedHash := hashFrames(filepath.Join(directory, "index.m3u8"))
	mc.runCommand("alias", "set", "store", target.url, target.accessKey, target.secretKey)
	mc.runCommand("mb", "store/streams")
	mc.runCommand("mirror", directory, "store/streams/hls")
	mc.runCommand("cp", filepath.Join(directory, "index.m3u8"), "store/streams/masters/")

	require.Contains(t, mc.requireFailure("anonymous", "set", "download", "store/streams/hls/"), "poolstore bucket public-access allow streams")
	cluster.MustRunCLI("bucket", "public-access", "allow", "streams")
	mc.runCommand("anonymous", "set", "download", "store/streams/hls/")
	require.Contains(t, mc.runCommand("anonymous", "get", "store/streams/hls/"), "download")
	requirePlayback := func(nodes []*devcluster.Node) {
		for _, node := range nodes {
			require.Equal(t, expectedHash, hashFrames(node.GetURL()+"/streams/hls/index.m3u8"))
			require.Equal(t, http.StatusForbidden, getAnonymousStatus(t, node.GetURL()+"/streams/masters/index.m3u8"))
		}
	}
	requirePlayback(cluster.Nodes)

	oldNodeCount := len(cluster.Nodes)
	_, err := cluster.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	cluster.MustRunCLI("migration", "throttle", "64KiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	require.NoError(t, devcluster.KillNodes(cluster.Nodes[1]))
	newNodes := cluster.Nodes[oldNodeCount:]
	requirePlayback(newNodes)
	require.Contains(t, cluster.MustRunCLI("decommission", "status", "pool-1", "--json"), `"running"`)
	mc.runCommand("anonymous", "set", "none", "store/streams/hls/")
	for _, node := range newNodes {
		require.Equal(t, http.StatusForbidden, getAnonymousStatus(t, node.GetURL()+"/streams/hls/index0.ts"))
	}
}

func TestAWSCLIIsConfinedByAKeysPolicy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	target, directory := newPlainEndpoint(cluster, cluster.Nodes[0].Endpoint), t.TempDir()
	newCommandRunner(t, target, "aws").runCommand("s3", "mb", "s3://deliveries")
	policyPath, filePath := filepath.Join(directory, "policy.json"), filepath.Join(directory, "master.mov")
	writeFile(t, directory, "master.mov", make([]byte, 20<<20))
	writeFile(t, directory, "policy.json", []byte("\ufeff"+strings.ReplaceAll(`{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Action": ["s3:PutObject", "s3:GetObject"], "Resource": "arn:aws:s3:::deliveries/${aws:username}/*"},
		{"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::deliveries",
		 "Condition": {"StringLike": {"s3:prefix": "${aws:username}/*"}}}]}`, "\n", "\r\n")))
	target.accessKey, target.secretKey = "studio-a", cluster.CreateKey("studio-a", "--policy", policyPath)
	cluster.MustRunCLI("key", "create", "studio-a", "--policy", policyPath)
	require.Contains(t, cluster.MustRunCLI("key", "policy", "show", "studio-a"), "s3:ListBucket")

	studio := newCommandRunner(t, target, "aws", "s3")
	studio.runCommand("cp", filePath, "s3://deliveries/studio-a/")
	require.NoError(t, os.Remove(filePath))
	studio.runCommand("sync", "s3://deliveries/studio-a/", directory)
	require.FileExists(t, filePath)
	require.Contains(t, studio.requireFailure("rm", "s3://deliveries/studio-a/master.mov"),
		"user/studio-a is not authorized to perform s3:DeleteObject on arn:aws:s3:::deliveries/studio-a/master.mov")
	require.Contains(t, studio.requireFailure("cp", filePath, "s3://deliveries/studio-b/"), "AccessDenied")
	require.Contains(t, studio.requireFailure("ls", "s3://deliveries/"), "AccessDenied")
	cluster.MustRunCLI("key", "policy", "clear", "studio-a")
	require.Contains(t, studio.requireFailure("ls", "s3://deliveries/studio-a/"), "AccessDenied")
}

func TestPolicySeesTheClientBehindTheProxyAndNotItsClaims(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape, "POOLSTORE_TRUSTED_PROXIES=127.0.0.1")
	proxy := startProxy(t, cluster)
	admin := newCommandRunner(t, proxy, "aws", "s3api")
	admin.runCommand("create-bucket", "--bucket", "office")
	admin.runCommand("put-bucket-policy", "--bucket", "office", "--policy", `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket",
		"Resource": "arn:aws:s3:::office", "Condition": {"IpAddress": {"aws:SourceIp": "127.0.0.2"}, "Bool": {"aws:SecureTransport": false}}}}`)
	for _, url := range []string{proxy.url, cluster.Nodes[0].GetURL()} {
		for address, expectedStatus := range map[string]int{"127.0.0.2": http.StatusOK, "127.0.0.3": http.StatusForbidden} {
			dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/office", nil)
			require.NoError(t, err)
			request.Header = http.Header{"X-Forwarded-For": {"127.0.0.2"}, "X-Forwarded-Proto": {"https"}}
			response, err := (&http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}).RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expectedStatus, response.StatusCode, "from %s to %s", address, url)
		}
	}
}
