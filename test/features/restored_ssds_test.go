package features_test

import (
	"context"
	"crypto/md5"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
)

// rolledBackArchive is a stopped cluster with two images of its SSDs.
type rolledBackArchive struct {
	*archive
	// The old image knows earlyBodies, and the original one lateBodies too. Both maps are by target.
	earlyBodies, lateBodies map[string]string
}

const oldImage, originalImage = "old", "original"

func startRolledBackArchive(t *testing.T) *rolledBackArchive {
	a := &rolledBackArchive{archive: startArchiveWithSSDs(t)}
	a.setVersioning("Enabled")
	a.earlyBodies = a.storeBodies("early")
	// The image is of paused nodes, so that it has open extents which grow afterwards.
	for _, node := range a.Nodes {
		require.NoError(t, node.Pause())
	}
	require.NoError(t, os.CopyFS(a.getPath(oldImage), os.DirFS(a.getPath(ssdDirectory))))
	for _, node := range a.Nodes {
		require.NoError(t, os.CopyFS(a.getPath("control-of-"+node.Name), os.DirFS(filepath.Join(node.Drives[0], "control"))))
	}
	for _, node := range a.Nodes {
		require.NoError(t, node.Resume())
	}
	a.lateBodies = a.storeBodies("late")
	large := generateBody(0, 65<<20) // gets an extent of its own
	a.lateBodies[a.putVersion("large", large)] = large
	require.NoError(t, devcluster.StopNodes(a.Nodes...))
	return a
}

func (a *rolledBackArchive) storeBodies(prefix string) map[string]string {
	bodies := map[string]string{}
	for index := range 40 {
		body := generateBody(index+100*len(prefix), []int{2000, 700 << 10}[index%2])
		bodies[a.putVersion(fmt.Sprint(prefix, index), body)] = body
	}
	return bodies
}

func (a *rolledBackArchive) getPath(name string) string {
	return filepath.Join(filepath.Dir(a.GetSecretPath()), name)
}

// swapSSDs keeps the mounted SSDs as the image removed, and mounts the image inserted.
func (a *rolledBackArchive) swapSSDs(removed, inserted string) {
	require.NoError(a.t, devcluster.StopNodes(a.Nodes...))
	require.NoError(a.t, os.Rename(a.getPath(ssdDirectory), a.getPath(removed)))
	require.NoError(a.t, os.Rename(a.getPath(inserted), a.getPath(ssdDirectory)))
}

// startBehindMark starts the nodes, and requires that the set stays unavailable and `status` says why.
func (a *rolledBackArchive) startBehindMark() {
	ctx, cancel := context.WithTimeout(a.t.Context(), 5*time.Second)
	defer cancel()
	require.ErrorContains(a.t, a.StartNodes(ctx, a.Nodes...), "not ready")
	a.waitForStatusText("original SSDs")
	require.Contains(a.t, a.RunCLI("status").Stdout, "critical: unavailable sets")
}

func (a *rolledBackArchive) waitForStatusText(text string) {
	waitUntil(a.t, "status says "+text, func() bool {
		return strings.Contains(strings.Join(strings.Fields(a.RunCLI("status").Stdout), " "), text)
	})
}

func (a *rolledBackArchive) hashShardFiles() map[string][md5.Size]byte {
	paths, err := filepath.Glob(a.getPath("node-*/drive-*/extents/*/shards/*/*"))
	require.NoError(a.t, err)
	require.NotEmpty(a.t, paths)
	hashes := map[string][md5.Size]byte{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if os.IsNotExist(err) { // A running node has just deleted it.
			continue
		}
		require.NoError(a.t, err)
		hashes[path] = md5.Sum(content)
	}
	return hashes
}

// omitUndecodableKnownShards removes from shards each file that is the only shard of an extent in the old catalog.
// A writer leaves one if it closes an extent while the other nodes stop. Repair replaces it by the journals' version.
// It may also leave an empty file, which is no shard.
func (a *rolledBackArchive) omitUndecodableKnownShards(shards map[string][md5.Size]byte) {
	var logs []byte
	for _, node := range a.Nodes {
		content, err := os.ReadFile(node.LogPath)
		require.NoError(a.t, err)
		logs = append(logs, content...)
	}
	_, warning, _ := strings.Cut(string(logs), " next_id=")
	var nextID int
	_, err := fmt.Sscan(warning, &nextID)
	require.NoError(a.t, err, "no node has logged the old catalog's next_id")
	pathsByID := map[string][]string{}
	for path := range shards {
		pathsByID[filepath.Base(path)] = append(pathsByID[filepath.Base(path)], path)
	}
	for id := range nextID {
		var paths []string
		for _, path := range pathsByID[strconv.Itoa(id)] {
			if shards[path] == md5.Sum(nil) {
				delete(shards, path)
			} else {
				paths = append(paths, path)
			}
		}
		if len(paths) == 1 {
			delete(shards, paths[0])
		}
	}
}

func (a *rolledBackArchive) requireBodies(groups ...map[string]string) {
	for _, bodies := range groups {
		for target, body := range bodies {
			a.requireBody(target, body)
		}
	}
}

func TestCatalogFromOldSSDsAnswersNothing(t *testing.T) {
	t.Parallel()
	a := startRolledBackArchive(t)
	shards := a.hashShardFiles()

	a.swapSSDs(originalImage, oldImage)
	a.startBehindMark()
	a.requireStatus(http.StatusServiceUnavailable, "PUT", "refused", "body")
	require.Equal(t, shards, a.hashShardFiles())

	a.swapSSDs(oldImage, originalImage)
	require.NoError(t, a.StartNodes(t.Context(), a.Nodes...))
	a.requireBodies(a.earlyBodies, a.lateBodies, a.storeBodies("afterwards"))
}

func TestOverrideKeepsTheExtentsThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	a := startRolledBackArchive(t)
	a.swapSSDs(originalImage, oldImage)
	a.startBehindMark()
	a.MustRunCLI("cluster", "recover", "1", "--yes", "--discard-archive")
	a.requireBodies(a.earlyBodies, a.storeBodies("overridden"))
	a.requireStatus(http.StatusNotFound, "GET", "large", "")
	for target := range a.earlyBodies {
		a.requireSuccess("DELETE", target, "")
	}
	a.MustRunCLI("staging", "drain")
	a.waitUntilStoppable(a.Nodes[0]) // Every drive's files have been compared with the catalog.
	a.waitForStatusText("extents kept")

	// The original SSDs are now of an earlier generation, although their log may be longer.
	a.swapSSDs(oldImage, originalImage)
	a.startBehindMark()
	a.MustRunCLI("cluster", "recover", "1", "--yes")
	a.requireBodies(a.lateBodies, a.storeBodies("afterwards"))
}

func TestRollbackThatNoMarkCoversReusesNoExtentID(t *testing.T) {
	t.Parallel()
	a := startRolledBackArchive(t)
	shards := a.hashShardFiles()
	a.swapSSDs(originalImage, oldImage)
	for _, node := range a.Nodes { // Both witnesses lag behind the late writes.
		require.NoError(t, os.Remove(filepath.Join(node.Drives[0], "catalog.mark")))
		require.NoError(t, os.RemoveAll(filepath.Join(node.Drives[0], "control")))
		require.NoError(t, os.Rename(a.getPath("control-of-"+node.Name), filepath.Join(node.Drives[0], "control")))
	}
	require.NoError(t, a.StartNodes(t.Context(), a.Nodes...))
	bodies := a.storeBodies("afterwards")
	large := generateBody(1, 65<<20)
	bodies[a.putVersion("other", large)] = large
	a.MustRunCLI("staging", "drain")
	a.waitUntilStoppable(a.Nodes[0])
	a.requireBodies(a.earlyBodies, bodies)
	a.omitUndecodableKnownShards(shards)
	require.Subset(t, a.hashShardFiles(), shards)
	a.waitForStatusText("extents kept")

	a.MustRunCLI("cluster", "release-extents", "1", "--yes")
	for path := range shards {
		if info, err := os.Stat(path); err == nil && info.Size() > 30<<20 { // a shard of the lost large body
			waitUntil(t, "the shard is deleted", func() bool {
				_, err := os.Stat(path)
				return os.IsNotExist(err)
			})
		}
	}
	require.NotSubset(t, a.hashShardFiles(), shards)
	a.requireBodies(a.earlyBodies, bodies)
}
