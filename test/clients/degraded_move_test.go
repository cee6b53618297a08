//go:build clients

package clients

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// prepareUse creates the bucket name, and returns a function that uses the client once and checks the result.
type prepareUse func(t *testing.T, target endpoint, name string) (use func(phase string))

func prepareS3FS(t *testing.T, target endpoint, name string) func(string) {
	newGoSDK(t, target, name).createVersionedBucket()
	return func(phase string) { checkS3FS(t, target, name, phase) }
}

func prepareS5cmd(t *testing.T, target endpoint, name string) func(string) {
	client := newS5cmd(t, target, name)
	work := newWorkload(t, client, target.httpClient)
	return func(phase string) {
		work.runRound()
		client.copyObject(treePrefix+unusualName, phase)
		sdk := newGoSDK(t, target, name)
		require.Equal(t, sdk.readVersions(treePrefix + unusualName)[:1], sdk.readVersions(phase))
	}
}

func prepareJavaScript(version string) prepareUse {
	return func(t *testing.T, target endpoint, name string) func(string) {
		script := newJavaScript(t, target, version, name)
		work := newWorkload(t, script, target.httpClient)
		return func(string) {
			work.runRound()
			script.runCommand("check_uploads")
		}
	}
}

func TestS3FSS5cmdAndJavaScriptWorkDuringAMoveWithANodeKilled(t *testing.T) {
	t.Parallel()
	const versionCount = 5000
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	cluster.LoadVersions(bench.Small(), versionCount)
	newPool, err := cluster.AddPool(t.Context(), devcluster.PoolShape{NodeCount: 6, DriveCount: 1, SetSize: 6, Parity: 2})
	require.NoError(t, err)
	gateways := cluster.GetPoolNodes(newPool)
	targets := map[string]endpoint{"https": restartWithTLS(t, cluster, gateways[0]), "http": newPlainEndpoint(cluster, gateways[1].Endpoint)}

	var subtests, firstUses sync.WaitGroup
	defer subtests.Wait()
	degradedMove := make(chan struct{})
	startSecondUses := sync.OnceFunc(func() { close(degradedMove) })
	defer startSecondUses()
	for name, prepare := range map[string]prepareUse{
		"s3fs": prepareS3FS, "s5cmd": prepareS5cmd, "js-v2": prepareJavaScript("v2"), "js-v3": prepareJavaScript("v3"),
	} {
		for scheme, target := range targets {
			firstUses.Add(1)
			subtests.Go(func() {
				endFirstUse := sync.OnceFunc(firstUses.Done)
				defer endFirstUse()
				t.Run(name+"-"+scheme, func(t *testing.T) {
					use := prepare(t, target, name+"-"+scheme)
					use("before")
					endFirstUse()
					<-degradedMove
					use("moving")
				})
			})
		}
	}
	firstUses.Wait()

	var status struct {
		State         string `json:"state"`
		MovedVersions int64  `json:"moved_versions"`
	}
	cluster.MustRunCLI("migration", "throttle", "20MiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	harness.WaitUntil(t, 5*time.Minute, "a tenth of the versions have moved", func() error {
		if cluster.DecodeCLI(&status, "decommission", "status", "pool-1"); status.MovedVersions < versionCount/10 {
			return fmt.Errorf("%d have moved", status.MovedVersions)
		}
		return nil
	})
	// This rate keeps the versions divided between the pools for the whole phase.
	cluster.MustRunCLI("migration", "throttle", "100KiB/s")
	require.NoError(t, devcluster.KillNodes(cluster.GetPoolNodes("pool-1")[2]))
	startSecondUses()
	subtests.Wait()
	cluster.DecodeCLI(&status, "decommission", "status", "pool-1")
	require.Equal(t, "running", status.State)
}
