package e2e_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/wait/waittest"
	"github.com/poolstore/poolstore/test/harness"
)

const (
	serverWaitTimeout  = time.Minute
	serverPollInterval = 50 * time.Millisecond
)

// startServer runs `poolstore server` with one drive until the test ends.
func startServer(t *testing.T, name string, arguments ...string) *devcluster.Node {
	directory := t.TempDir()
	server := &devcluster.Node{LogPath: filepath.Join(directory, "log")}
	endpoint, peer := httptest.NewServer(nil), httptest.NewServer(nil) // reserves two ports
	server.Endpoint, server.Address = endpoint.Listener.Addr().String(), peer.Listener.Addr().String()
	endpoint.Close()
	peer.Close()
	log, err := os.Create(server.LogPath)
	require.NoError(t, err)
	command := harness.NewCommand(t, nil, append([]string{
		"server", "--name", name, "--listen", server.Endpoint, "--peer-listen", server.Address, "--drives", filepath.Join(directory, "drive"),
	}, arguments...)...)
	command.Stderr = log
	require.NoError(t, command.Start())
	require.NoError(t, log.Close())
	server.PID = command.Process.Pid
	t.Cleanup(func() { _ = command.Wait() })
	waitForLogText(t, server, "msg=listening")
	return server
}

func waitForLogText(t *testing.T, server *devcluster.Node, text string) {
	t.Helper()
	waittest.WaitUntil(t, serverWaitTimeout, serverPollInterval, "the log has "+text, func() error {
		return waittest.Check(strings.Contains(server.ReadLogTail(1000), text), server.ReadLogTail(20))
	})
}

func fetchURL(t *testing.T, url, accessKey, secretKey string) (status int, body string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	if accessKey != "" {
		request.SetBasicAuth(accessKey, secretKey)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode, string(content)
}

func TestServerWithAnotherSecretOrClusterCannotJoin(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	wrongSecretPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(wrongSecretPath, []byte("the secret of another cluster\r\n"), 0o600))
	startPool := func(prefix string, arguments ...string) (last *devcluster.Node, addresses []string) {
		for index := range 3 {
			last = startServer(t, fmt.Sprint(prefix, index), arguments...)
			addresses = append(addresses, last.Address)
		}
		return last, addresses
	}

	server, addresses := startPool("wrong-secret-", "--cluster-secret-file", wrongSecretPath, "--join", cluster.Nodes[0].Address)
	waitForLogText(t, server, "the cluster secrets differ")
	refused := addresses

	server, addresses = startPool("foreign-", "--cluster-secret-file", cluster.GetSecretPath())
	initialize := []string{"cluster", "init", "--endpoint", server.GetURL(), addresses[0], addresses[1], addresses[2], "--cluster-secret-file"}
	require.Equal(t, 1, harness.RunCLI(t, nil, append(initialize, wrongSecretPath)...).ExitCode)
	result := harness.RunCLI(t, nil, append(initialize, cluster.GetSecretPath())...)
	require.Zero(t, result.ExitCode, result.Stderr)
	refused = append(refused, addresses...)

	result = cluster.RunCLI(append([]string{"pool", "add"}, refused...)...)
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, "not waiting to join: "+strings.Join(refused, ", "))

	var pools []any
	cluster.DecodeCLI(&pools, "pool", "list")
	require.Len(t, pools, 1)
}

func TestClusterIsCreatedOverTLS(t *testing.T) {
	pemPath := filepath.Join(t.TempDir(), "tls.pem")
	writeCertificate(t, pemPath)
	t.Setenv("POOLSTORE_TLS_CERT", pemPath)
	t.Setenv("POOLSTORE_TLS_KEY", pemPath)
	t.Setenv("POOLSTORE_CLUSTER_SECRET", "the secret of this cluster")

	first := startServer(t, "first")
	startServer(t, "second", "--join", first.Address)
	startServer(t, "third", "--join", first.Address)
	environment := []string{"POOLSTORE_ENDPOINT=https://" + first.Endpoint, "POOLSTORE_ACCESS_KEY=administrator", "POOLSTORE_SECRET_KEY=administrator-secret-key"}
	result := harness.RunCLI(t, environment, "cluster", "init", "--ca-file", pemPath, "--nodes", "3")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, harness.RunCLI(t, environment, "pool", "list", "--ca-file", pemPath).Stdout, "pool-1")
	require.Contains(t, harness.RunCLI(t, environment, "pool", "list").Stderr, "certificate")
	status, _ := fetchURL(t, first.GetURL()+node.LivenessPath, "", "")
	require.Equal(t, http.StatusBadRequest, status, "plain HTTP")

	require.NoError(t, os.Rename(pemPath, pemPath+".moved"))
	require.NoError(t, syscall.Kill(first.PID, syscall.SIGHUP))
	waitForLogText(t, first, "keeping the previous TLS certificate")
	require.Zero(t, harness.RunCLI(t, environment, "pool", "list", "--ca-file", pemPath+".moved").ExitCode)

	writeCertificate(t, pemPath)
	require.Contains(t, harness.RunCLI(t, environment, "pool", "list", "--ca-file", pemPath).Stderr, "certificate")
	require.NoError(t, syscall.Kill(first.PID, syscall.SIGHUP))
	require.Eventually(t, func() bool {
		return harness.RunCLI(t, environment, "pool", "list", "--ca-file", pemPath).ExitCode == 0
	}, serverWaitTimeout, serverPollInterval)
	require.Contains(t, harness.RunCLI(t, environment, "pool", "list", "--ca-file", pemPath+".moved").Stderr, "certificate")
}

// writeCertificate writes a new self-signed certificate for 127.0.0.1 and its private key.
func writeCertificate(t *testing.T, path string) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestSecondServerCannotOpenADriveInUse(t *testing.T) {
	t.Setenv("POOLSTORE_CLUSTER_SECRET", "the secret of this cluster")
	shared := t.TempDir()
	first := startServer(t, "first", "--drives", shared)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	result := harness.RunCLI(t, nil, "server", "--drives", shared, "--listen", listener.Addr().String(), "--peer-listen", first.Address)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "another poolstore process is using the drive")
}

func TestMetricsAndProfilesNeedAClusterWideKey(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	var reader, scoped struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	cluster.DecodeCLI(&reader, "key", "create", "--permission", "read")
	cluster.DecodeCLI(&scoped, "key", "create", "--permission", "admin", "--bucket", "videos")
	checkStatuses := func(accessKey, secretKey string, expected ...int) {
		t.Helper()
		for index, path := range []string{node.MetricsPath, node.ProfilePath + "heap"} {
			status, _ := fetchURL(t, cluster.Nodes[0].GetURL()+path, accessKey, secretKey)
			require.Equal(t, expected[index], status, path)
		}
	}
	checkStatuses("", "", http.StatusUnauthorized, http.StatusUnauthorized)
	checkStatuses(cluster.AccessKey, reader.SecretKey, http.StatusUnauthorized, http.StatusUnauthorized)
	checkStatuses(scoped.AccessKey, scoped.SecretKey, http.StatusForbidden, http.StatusForbidden)
	checkStatuses(reader.AccessKey, reader.SecretKey, http.StatusOK, http.StatusForbidden)
	checkStatuses(cluster.AccessKey, cluster.SecretKey, http.StatusOK, http.StatusOK)
	cluster.MustRunCLI("key", "revoke", reader.AccessKey)
	checkStatuses(reader.AccessKey, reader.SecretKey, http.StatusUnauthorized, http.StatusUnauthorized)
}

func TestNodeWithoutAQuorumIsLiveButNotReady(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	require.NoError(t, devcluster.KillNodes(cluster.Nodes[1:]...))
	status, _ := fetchURL(t, cluster.Nodes[0].GetURL()+node.LivenessPath, "", "")
	require.Equal(t, http.StatusOK, status)
	status, body := fetchURL(t, cluster.Nodes[0].GetURL()+node.ReadinessPath, "", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "quorum")
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
	cluster.LoadVersions(bench.Small(), 10)
}

func TestDriveSwappedUnderARunningNodeIsRebuilt(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Mixed(), 500)
	swapped := cluster.Nodes[0]
	require.NoError(t, os.Rename(swapped.Drives[0], swapped.Drives[0]+".removed"))
	waitForLogText(t, swapped, "taking the drive out of service")
	require.NoDirExists(t, swapped.Drives[0], "a missing mount must not be recreated")
	require.NoError(t, os.Mkdir(swapped.Drives[0], 0o700))
	waitForLogText(t, swapped, "opened a replacement drive")
	require.Eventually(t, func() bool { return cluster.RunCLI("node", "check", cluster.Nodes[1].Name).ExitCode == 0 }, serverWaitTimeout, serverPollInterval)
	require.NoError(t, cluster.Nodes[1].Kill())
	cluster.RequireCleanAudit(session)
}
