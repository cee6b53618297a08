package features_test

import (
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/extent/format"
)

var objectMiB = flag.Int64("object-mib", 768, "size of the object in TestLargeObjectUsesFlatMemory")

// streamedBytes exceeds what socket buffers and read-ahead hold.
const streamedBytes = 64 << 20

func TestSlowReadSurvivesMoveAndOverwrite(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	body := generateBody(1, streamedBytes)
	a.putVersion("master", body)
	a.addPool()
	reply, err := a.openStream("GET", "master", nil, 0)
	require.NoError(t, err)
	a.beginDrain(0)
	a.putVersion("master", "overwritten")
	a.finishDrain()
	actual := readResponse(reply, nil).body
	require.True(t, actual == body, "read %d bytes: %.100q", len(actual), actual)
}

func TestPoolIsNotSafeToPowerOffWhileADeletedVersionIsRead(t *testing.T) {
	t.Parallel()
	a, body := startArchive(t), generateBody(1, streamedBytes)
	a.putVersion("master", body)
	a.addPool()
	reply, err := a.openStream("GET", "master", nil, 0)
	require.NoError(t, err)
	a.putVersion("master", "overwritten")
	a.beginDrain(0)
	run := a.finishRun()
	require.False(t, run.SafeToPowerOff)
	require.Contains(t, run.Message, "still reading")
	require.NotRegexp(t, "(?i)safe to power off", a.MustRunCLI("status"))
	waitUntil(t, "status reports the read", func() bool { return strings.Contains(a.MustRunCLI("status"), "pool still read") })
	require.True(t, readResponse(reply, nil).body == body)
	waitUntil(t, "the pool is safe to power off", func() bool { return a.getRunStatus().SafeToPowerOff })
}

// sumShardBytes returns the size of the first drive's shard files.
func (a *archive) sumShardBytes() (sum int64) {
	directory := filepath.Join(a.Nodes[0].Drives[0], format.ShardsDirectory)
	require.NoError(a.t, filepath.Walk(directory, func(_ string, info os.FileInfo, err error) error {
		if err == nil { // a file may be dropped during the listing
			sum += info.Size()
		}
		return nil
	}))
	return sum
}

func TestSlowReadSurvivesOverwriteWithoutVersioning(t *testing.T) {
	t.Parallel()
	a, body := startArchive(t), generateBody(1, streamedBytes)
	a.putVersion("master", body)
	shardBytes := a.sumShardBytes()
	a.putVersion("unread", body)
	reply, err := a.openStream("GET", "master", nil, 0)
	require.NoError(t, err)
	a.putVersion("master", "overwritten")
	a.putVersion("unread", "overwritten")
	waitUntil(t, "the body without a reader is dropped", func() bool { return a.sumShardBytes() < shardBytes*11/10 })
	actual := readResponse(reply, nil).body
	require.True(t, actual == body, "read %d bytes: %.100q", len(actual), actual)
}

func TestPausedGatewayReroutesItsWrite(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	a.putVersion("filler", generateBody(0, 1<<20))
	a.putVersion("other filler", generateBody(0, 1<<20))
	a.addPool()
	body, gateway := generateBody(1, streamedBytes), a.Nodes[3]
	reader, writer := io.Pipe()
	result := make(chan response, 1)
	go func() { result <- readResponse(a.connectNode(3).openStream("PUT", "master", reader, streamedBytes)) }()
	_, err := io.WriteString(writer, body[:streamedBytes-1])
	require.NoError(t, err)

	a.beginDrain(stalledRate)
	require.NoError(t, gateway.Pause())
	a.setRate(0)
	waitUntil(t, "the walk has moved every version", func() bool { return a.getRunStatus().MovedVersions == 2 })
	require.NoError(t, gateway.Resume())
	_, err = io.WriteString(writer, body[streamedBytes-1:])
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	reply := <-result
	require.Equal(t, 200, reply.status, reply.body)
	a.finishDrain()
	a.requireBody("master", body)
}

// TestLargeObjectUsesFlatMemory uploads, moves and downloads an object that is larger
// than the memory limit. Run it with -object-mib 20480 for parts of 5 GiB.
func TestLargeObjectUsesFlatMemory(t *testing.T) {
	const maxResidentMiB = 512
	a := startVersionedArchive(t)
	expected, open, startTime := crc64nvme.New(), a.createUpload("master"), time.Now()
	logPhase := func(name string) {
		peakMiB := a.readPeakResidentMiB()
		t.Logf("%s: %v, peak resident memory of any node %d MiB", name, time.Since(startTime).Round(time.Millisecond), peakMiB)
		require.Less(t, peakMiB, maxResidentMiB)
		startTime = time.Now()
	}
	for remaining := *objectMiB << 20; remaining > 0; {
		size, number := min(remaining, 5<<30), len(open.etags)+1
		reply := readResponse(a.openStream("PUT", fmt.Sprintf("%s&partNumber=%d", open.target, number), io.TeeReader(newRandomStream(number, size), expected), size))
		require.Equal(t, 200, reply.status, reply.body)
		open.etags, remaining = append(open.etags, reply.header.Get("ETag")), remaining-size
	}
	a.completeUpload(open)
	logPhase("upload")
	a.beginDrain(0)
	a.finishRun()
	logPhase("move")
	a.finishDrain()

	reply, err := a.openStream("GET", "master", nil, 0)
	require.NoError(t, err)
	actual := crc64nvme.New()
	size, err := io.Copy(actual, reply.Body)
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Equal(t, *objectMiB<<20, size)
	require.Equal(t, expected.Sum64(), actual.Sum64())
	logPhase("download")
}

func (a *archive) readPeakResidentMiB() (peakMiB int) {
	for _, node := range a.Nodes {
		if !node.IsRunning() {
			continue
		}
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		require.NoError(a.t, err)
		peakKiB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		require.NoError(a.t, err)
		peakMiB = max(peakMiB, peakKiB>>10)
	}
	return peakMiB
}
