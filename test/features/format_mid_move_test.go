package features_test

import (
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// A mid-move fixture is a cluster that was killed under traffic during a decommission. No replica has
// flushed its database, so all of its state is replayed from Raft logs and tail journals.
const (
	midMoveFixtureDirectory = "testdata/mid-move"
	liveBucketName          = "live"
	transitionKey           = "in-transition" // also its body
)

// liveWrite is a version in the bucket that took writes until the kill.
type liveWrite struct {
	Target     string
	Seed, Size int
	IsDeleted  bool
}

func (a *archive) connectLiveBucket(nodeIndex int) bucketClient {
	client := a.connectNode(nodeIndex)
	client.url = a.Nodes[nodeIndex].GetURL() + "/" + liveBucketName
	return client
}

func TestMidMoveFormatFixtures(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(midMoveFixtureDirectory, "*"+formatFixtureSuffix))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkMidMoveFixture(t, openFormatFixture(t, path)) })
	}
}

func checkMidMoveFixture(t *testing.T, f *openedFixture) {
	f.remote.IsDown.Store(false)
	f.requireManifestReads()
	f.requireLiveWrites()
	require.NotEqual(t, control.RunStopped, f.getRunStatus().State)

	status := f.finishRun()
	require.True(t, status.SafeToPowerOff)
	require.Zero(t, status.FailedVersions)
	f.finishImport()
	f.finishTransition()
	for _, retired := range f.GetPoolNodes(oldPool) {
		f.network.Crash(retired.Address)
	}
	f.requireManifestReads()
	f.requireLiveWrites()

	// What was replayed from the journals must have its parity too.
	victim := f.GetPoolNodes("pool-2")[0]
	f.waitUntilStoppable(victim)
	f.network.Crash(victim.Address)
	f.requireLiveWrites()
	f.completeUpload(&upload{f.manifest.OpenUpload, f.manifest.OpenPartETags})
	f.requireBody("open", openPartBody)
}

// finishTransition waits for the transition that was in progress at the kill, if the fixture has a tier.
func (f *openedFixture) finishTransition() {
	if len(f.manifest.RemoteObjects) == 0 {
		return
	}
	client := f.connectLiveBucket(len(f.Nodes) - 1)
	waitUntil(f.t, "the version is tiered", func() bool { return client.listVersions(transitionKey, 1)[0].StorageClass != "STANDARD" })
	client.requireBody(transitionKey, transitionKey)
}

func (f *openedFixture) requireLiveWrites() {
	f.t.Helper()
	require.NotEmpty(f.t, f.manifest.LiveWrites)
	client := f.connectLiveBucket(len(f.Nodes) - 1)
	for _, write := range f.manifest.LiveWrites {
		if write.IsDeleted {
			client.requireStatus(404, "GET", write.Target, "")
		} else {
			client.requireBody(write.Target, generateCompressibleBody(write.Seed, write.Size))
		}
	}
}

func TestWriteMidMoveFormatFixture(t *testing.T) {
	if *formatFixtureName == "" {
		t.Skip("run by `make format-fixture`")
	}
	w := &fixtureWriter{archive: startArchiveWithSSDs(t), remote: tiertest.NewStore()}
	w.storeVersions()
	w.MustRunCLI("staging", "drain")
	w.storeTieredVersions()
	w.beginImport(true)
	for index := range 80 { // keeps the walk busy until the kill
		w.putVersion(fmt.Sprint("bulk/", index), generateCompressibleBody(index, 400<<10))
	}
	_, err := w.AddPool(t.Context(), devcluster.DefaultShape)
	require.NoError(t, err)
	live := w.connectLiveBucket(0)
	live.requireSuccess("PUT", "", "")
	live.setVersioning("Enabled")
	w.beginDrain(stalledRate)
	w.changeClips()
	w.manifest.Reads = w.captureReads()
	w.isTierReadOnly.Store(true)
	live.requireSuccess("PUT", transitionKey, transitionKey)
	live.setLifecycleRule(transitionKey, transitionAll)
	waitUntil(t, "the transition has begun", func() bool { return w.blockedRequestCount.Load() > 0 })
	w.manifest.RemoteObjects = w.remote.GetObjects()

	w.killUnderTraffic()
	require.Empty(t, w.listFiles(tablePattern))
	require.NotEmpty(t, w.listFiles(journalPattern))
	w.writeArchive(filepath.Join(midMoveFixtureDirectory, *formatFixtureName+formatFixtureSuffix))
}

// killUnderTraffic kills every node while the walk, small writes and a streamed write are in flight.
func (w *fixtureWriter) killUnderTraffic() {
	const writerCount, minimumWriteCount = 4, 100
	var writers sync.WaitGroup
	var mutex sync.Mutex
	for writerIndex := range writerCount {
		writers.Go(func() {
			client := w.connectLiveBucket(2 * writerIndex)
			for seed := writerIndex; ; seed += writerCount {
				write, isAcknowledged := sendLiveWrite(client, seed)
				if !isAcknowledged {
					return
				}
				mutex.Lock()
				w.manifest.LiveWrites = append(w.manifest.LiveWrites, write)
				mutex.Unlock()
			}
		})
	}
	const streamedBytes = 12 << 20
	reader, writer := io.Pipe()
	writers.Go(func() { readResponse(w.connectLiveBucket(1).openStream("PUT", "torn", reader, 2*streamedBytes)) })
	_, err := io.WriteString(writer, generateCompressibleBody(0, streamedBytes))
	require.NoError(w.t, err)

	movedBefore := w.getRunStatus().MovedVersions
	w.setRate(4 << 20)
	waitUntil(w.t, "the walk and the writers have made progress", func() bool {
		hasWalkMoved := w.getRunStatus().MovedVersions > movedBefore
		mutex.Lock()
		defer mutex.Unlock()
		return hasWalkMoved && len(w.manifest.LiveWrites) >= minimumWriteCount
	})
	status := w.getRunStatus()
	require.NoError(w.t, devcluster.KillNodes(w.Nodes...))
	require.NoError(w.t, writer.Close())
	writers.Wait()
	require.Less(w.t, status.MovedVersions, status.TotalVersions/2)
}

// sendLiveWrite stores a version, and deletes every fifth again.
func sendLiveWrite(client bucketClient, seed int) (write liveWrite, isAcknowledged bool) {
	write = liveWrite{Seed: seed, Size: []int{1, 1000, 5000, 20 << 10, 70 << 10, 3000, 200 << 10}[seed%7],
		IsDeleted: seed%5 == 0}
	key := fmt.Sprint("key", seed%23)
	reply := client.sendRequest("PUT", key, generateCompressibleBody(seed, write.Size))
	write.Target = key + "?versionId=" + reply.getVersionID()
	if reply.status == 200 && write.IsDeleted {
		reply = client.sendRequest("DELETE", write.Target, "")
	}
	return write, reply.status/100 == 2
}
