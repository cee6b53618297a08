//go:build clients

// Package clients runs real S3 clients on their default settings: across a decommission, and behind proxies.
// docs/reference/s3-compatibility.md lists the programs that it needs. Run it with `make test-clients`.
package clients

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/test/harness"
)

func TestMain(m *testing.M) { harness.RunMain(m) }

type endpoint struct {
	url, accessKey, secretKey string
	certificatePath           string
	httpClient                *http.Client
}

// restartWithTLS restarts server as an HTTPS endpoint, with the loopback certificate of package httptest.
func restartWithTLS(t *testing.T, cluster *harness.Cluster, server *devcluster.Node) endpoint {
	template := httptest.NewTLSServer(nil)
	template.Close()
	privateKey, err := x509.MarshalPKCS8PrivateKey(template.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	directory := t.TempDir()
	writeFile(t, directory, "key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateKey}))
	writeFile(t, directory, "certificate.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: template.Certificate().Raw}))
	target := endpoint{"https://" + server.Endpoint, cluster.AccessKey, cluster.SecretKey, filepath.Join(directory, "certificate.pem"), template.Client()}

	require.NoError(t, devcluster.StopNodes(server))
	arguments := append(cluster.GetServerArguments(server), "--tls-cert", target.certificatePath, "--tls-key", filepath.Join(directory, "key.pem"))
	command := harness.NewCommand(t, nil, arguments...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.ErrorContains(t, command.Wait(), "killed") })
	waitForProbe(t, target, node.ReadinessPath)
	return target
}

func waitForProbe(t *testing.T, target endpoint, path string) {
	require.Eventually(t, func() bool {
		response, err := target.httpClient.Get(target.url + path)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 50*time.Millisecond)
}

var clientConstructors = map[string]func(*testing.T, endpoint, string) client{
	"aws-cli": newAWSCLI, "boto3": newBoto3Script, "rclone": newRclone, "mc": newMinioClient, "go-sdk": newGoSDK,
}

// clientGroup runs rounds of every client continuously.
type clientGroup struct {
	t           *testing.T
	subtests    sync.WaitGroup
	stopped     atomic.Bool
	roundCounts []*atomic.Int64
}

func (g *clientGroup) startClient(name string, newClient func(*testing.T, endpoint, string) client, target endpoint) {
	roundCount := new(atomic.Int64)
	g.roundCounts = append(g.roundCounts, roundCount)
	g.subtests.Go(func() {
		g.t.Run(name, func(t *testing.T) {
			for work := newWorkload(t, newClient(t, target, name), target.httpClient); !g.stopped.Load(); roundCount.Add(1) {
				work.runRound()
				// The pause keeps the fast clients from taking the CPU of the slow ones.
				time.Sleep(2 * time.Second)
			}
			t.Logf("completed %d rounds", roundCount.Load())
		})
	})
}

// waitForRounds waits until every client has ended count more rounds. With 2, one of them began after the call.
func (g *clientGroup) waitForRounds(count int64) {
	var targets []int64
	for _, roundCount := range g.roundCounts {
		targets = append(targets, roundCount.Load()+count)
	}
	for index, roundCount := range g.roundCounts {
		require.Eventually(g.t, func() bool { return g.t.Failed() || roundCount.Load() >= targets[index] }, 10*time.Minute, 50*time.Millisecond)
	}
	require.False(g.t, g.t.Failed(), "a client failed")
}

func (g *clientGroup) stopClients() {
	g.stopped.Store(true)
	g.subtests.Wait()
}

func TestClientsWorkAcrossDecommission(t *testing.T) {
	t.Parallel()
	const versionCount = 20000
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	cluster.LoadVersions(bench.Small(), versionCount)
	newPool, err := cluster.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	gateways := cluster.GetPoolNodes(newPool)
	secure := restartWithTLS(t, cluster, gateways[0])
	plain := secure
	plain.url = gateways[1].GetURL()

	group := &clientGroup{t: t}
	defer group.stopClients()
	for name, newClient := range clientConstructors {
		group.startClient(name+"-http", newClient, plain)
		group.startClient(name+"-https", newClient, secure)
	}
	group.waitForRounds(1)

	var status struct {
		State         string `json:"state"`
		MovedVersions int64  `json:"moved_versions"`
	}
	cluster.MustRunCLI("migration", "throttle", "20MiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	for status.MovedVersions < versionCount/10 {
		time.Sleep(100 * time.Millisecond)
		cluster.DecodeCLI(&status, "decommission", "status", "pool-1")
	}
	// This rate keeps the versions divided between the pools for a whole round.
	cluster.MustRunCLI("migration", "throttle", "100KiB/s")
	group.waitForRounds(2)
	cluster.DecodeCLI(&status, "decommission", "status", "pool-1")
	require.Equal(t, "running", status.State)

	cluster.MustRunCLI("migration", "throttle", "max")
	cluster.MustRunCLI("decommission", "status", "pool-1", "--wait")
	require.NoError(t, devcluster.KillNodes(cluster.GetPoolNodes("pool-1")...))
	group.waitForRounds(2)
}
