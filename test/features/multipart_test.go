package features_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
)

func TestOpenUploadsMoveWithTheirKeys(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	first := generateBody(1, partBytes)
	a.completeUpload(a.appendParts(a.createUpload("after"), first, "existing version"))
	existing := a.listTargets("after", 1000)[0]
	uploads := map[string]*upload{}
	for _, key := range []string{"during", "stopped", "after", "aborted", "abandoned"} {
		uploads[key] = a.appendParts(a.createUpload(key), first, "replaced")
	}
	finishUpload := func(key string) {
		require.Contains(t, a.requireSuccess("GET", uploads[key].target, "").body, "<PartNumber>2</PartNumber>")
		uploads[key].etags = uploads[key].etags[:1]
		a.completeUpload(a.appendParts(uploads[key], key))
		a.requireBody(key, first+key)
	}
	a.beginDrain(stalledRate)
	finishUpload("during")
	a.requireOperation(a.ConnectAdmin().StopDecommission(t.Context(), oldPool))
	finishUpload("stopped")
	a.beginDrain(0)
	a.finishDrain()
	finishUpload("after")
	a.requireSuccess("DELETE", uploads["aborted"].target, "")

	require.Equal(t, []string{uploads["abandoned"].target}, a.listUploads())
	require.Len(t, a.listVersions("", 1000), 4)
	a.requireBody(existing, first+"existing version")
	for _, key := range []string{"during", "stopped"} {
		a.requireBody(key, first+key)
	}
}

func TestMultipartMoveResumesAfterCrash(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	for index, key := range []string{"a", "b", "c", "d"} {
		a.completeUpload(a.appendParts(a.createUpload(key), generateBody(index, partBytes), key))
	}
	expected := a.captureReads()
	a.beginDrain(partBytes)
	waitUntil(t, "the walk has moved a version", func() bool { return a.getRunStatus().MovedVersions > 0 })
	require.NoError(t, devcluster.KillNodes(a.Nodes...))
	require.NoError(t, a.StartNodes(t.Context(), a.Nodes...))
	requireSameReads(t, expected, a.captureReads())
	a.finishDrain()
	requireSameReads(t, expected, a.captureReads())
}

func TestRacingUploadsLeaveOneUnversionedObject(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.putVersion("key", generateBody(0, 1<<20))
	older := a.appendParts(a.createUpload("key"), generateBody(1, 1<<20))
	a.beginDrain(stalledRate)
	var clients sync.WaitGroup
	for index, open := range []*upload{older, a.appendParts(a.createUpload("key"), "newer")} {
		clients.Go(func() {
			assert.Contains(t, a.connectNode(3*index).sendRequest("POST", open.target, open.formatCompletion()).body, "<CompleteMultipartUploadResult")
		})
	}
	clients.Wait()
	require.Equal(t, []string{"key?versionId=null"}, a.listTargets("", 1000))
	a.requireSuccess("DELETE", "key", "")
	a.requireStatus(404, "GET", "key", "")
	a.finishDrain()
	require.Empty(t, a.listTargets("", 1000))
}
