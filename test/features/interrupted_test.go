package features_test

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
)

// waitUntilStoppable waits until the cluster has its full redundancy without node.
func (a *archive) waitUntilStoppable(node *devcluster.Node) {
	waitUntil(a.t, node.Name+" can be stopped", func() bool { return a.RunCLI("node", "check", node.Name).ExitCode == 0 })
}

func TestStoppedRebalanceSurvivesARollingRestart(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	for index := range 30 {
		a.putVersion(fmt.Sprint("key", index), generateBody(index, 200<<10))
		a.requireSuccess("DELETE", fmt.Sprint("key", index), "")
	}
	expected := a.captureReads()
	a.addPool()
	a.setRate(256 << 10)
	a.run = a.requireOperation(a.ConnectAdmin().StartRebalance(t.Context()))
	waitUntil(t, "the walk has moved a version", func() bool { return a.getRunStatus().MovedVersions > 0 })
	a.MustRunCLI("rebalance", "stop")
	status := a.getRunStatus()
	require.Less(t, status.MovedVersions, status.TotalVersions)

	for index, node := range a.Nodes {
		a.waitUntilStoppable(node)
		require.NoError(t, devcluster.StopNodes(node))
		require.NoError(t, a.StartNodes(t.Context(), node))
		requireSameReads(t, expected, a.connectNode(index).captureReads())
	}
	a.run = a.requireOperation(a.ConnectAdmin().StartRebalance(t.Context()))
	a.finishRun()
	requireSameReads(t, expected, a.captureReads())
}

func TestTargetsAgreeWithEachNodeDownInTurn(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	for index := range 40 {
		if index == 20 {
			a.beginDrain(256 << 10)
		}
		a.putVersion(fmt.Sprint("key", index%20), generateBody(index, (index%7)*40<<10))
	}
	expected := a.captureReads()
	a.finishDrain()

	targets := a.GetPoolNodes("pool-2")
	for index, node := range targets {
		a.waitUntilStoppable(node)
		require.NoError(t, node.Kill())
		gatewayIndex := len(a.Nodes) - len(targets) + (index+1)%len(targets)
		requireSameReads(t, expected, a.connectNode(gatewayIndex).captureReads())
		require.NoError(t, a.StartNodes(t.Context(), node))
	}
}

func TestPutInterruptedByACrashDoesNotBlockADrain(t *testing.T) {
	t.Parallel()
	const sentBytes = 32 << 20 // more than the socket buffers hold, so part of the body is on the drives
	a := startVersionedArchive(t)
	a.putVersion("key", "complete")
	expected := a.captureReads()

	reader, writer := io.Pipe()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		_, err := a.openStream("PUT", "key", reader, 2*sentBytes)
		assert.Error(t, err)
	}()
	_, err := io.Copy(writer, newRandomStream(1, sentBytes))
	require.NoError(t, err)
	require.NoError(t, devcluster.KillNodes(a.Nodes...))
	require.NoError(t, writer.Close())
	<-finished
	require.NoError(t, a.StartNodes(t.Context(), a.Nodes...))

	a.beginDrain(stalledRate)
	a.MustRunCLI("decommission", "status", oldPool)
	a.MustRunCLI("decommission", "stop", oldPool)
	a.beginDrain(0)
	a.finishDrain()
	requireSameReads(t, expected, a.captureReads())
}

func TestOverwrittenNullVersionsWaitForAnUnreachableTarget(t *testing.T) {
	t.Parallel()
	const keyCount = 30
	a := startArchive(t)
	for index := range keyCount {
		a.putVersion(fmt.Sprint("key", index), generateBody(index, 200<<10))
	}
	a.beginDrain(256 << 10)
	waitUntil(t, "the walk has moved a version", func() bool { return a.getRunStatus().MovedVersions > 0 })
	a.MustRunCLI("decommission", "stop", oldPool)
	for index := 0; index < keyCount; index += 3 {
		a.putVersion(fmt.Sprint("key", index), "overwritten")
		a.requireSuccess("DELETE", fmt.Sprint("key", index+1), "")
	}
	expected := a.captureReads()

	a.beginDrain(stalledRate)
	targets := a.GetPoolNodes("pool-2")
	require.NoError(t, devcluster.KillNodes(targets...))
	require.Equal(t, 503, a.connectNode(0).sendRequest("GET", "key0", "").status, "the source must not answer for its owner")
	require.NoError(t, a.StartNodes(t.Context(), targets...))
	a.finishDrain()
	requireSameReads(t, expected, a.captureReads())
	for index := 0; index < keyCount; index += 3 {
		a.requireBody(fmt.Sprint("key", index), "overwritten")
		a.requireStatus(404, "GET", fmt.Sprint("key", index+1), "")
	}
}

// The source's catalog is the walk's checkpoint.
func TestDrainResumesWithDamagedCatalogs(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	for index := range 30 {
		a.putVersion(fmt.Sprint("key", index), generateBody(index, 200<<10))
	}
	expected := a.captureReads()
	a.beginDrain(256 << 10)
	waitUntil(t, "the walk has moved a version", func() bool { return a.getRunStatus().MovedVersions > 0 })
	require.NoError(t, devcluster.KillNodes(a.Nodes...))
	for _, pool := range []string{oldPool, "pool-2"} {
		directory := filepath.Join(a.GetPoolNodes(pool)[0].Drives[0], "catalog")
		require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return os.WriteFile(path, []byte(generateBody(1, 4096)), 0o600)
		}))
	}
	require.NoError(t, a.StartNodes(t.Context(), a.Nodes...))
	requireSameReads(t, expected, a.captureReads())
	a.finishDrain()
	requireSameReads(t, expected, a.captureReads())
}
