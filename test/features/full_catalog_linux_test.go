package features_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/node"
)

// startWithSmallCatalogDirectory starts a pool whose nodes share one catalog-dir on a tmpfs.
func startWithSmallCatalogDirectory(t *testing.T, mountOptions string) (*archive, string) {
	directory := t.TempDir()
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, mountOptions); err != nil {
		t.Skipf("mounting a tmpfs needs root: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	return startArchive(t, "POOLSTORE_CATALOG_DIR="+directory), directory
}

// fillFilesystem takes every free block of the filesystem of directory, and every free inode if it has few.
func fillFilesystem(t *testing.T, directory string) {
	var filesystem syscall.Statfs_t
	require.NoError(t, syscall.Statfs(directory, &filesystem))
	require.Less(t, filesystem.Blocks*uint64(filesystem.Bsize), uint64(1<<30), "%s is not on the test's tmpfs", directory)
	file, err := os.OpenFile(filepath.Join(directory, "filler"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	for block := make([]byte, 64<<10); err == nil; {
		_, err = file.Write(block)
	}
	require.ErrorIs(t, errors.Join(err, file.Close()), syscall.ENOSPC)
	for index := range 2000 {
		if os.WriteFile(filepath.Join(directory, fmt.Sprint("filler-", index)), nil, 0o600) != nil {
			return
		}
	}
}

// formatLongKey returns a key of 1,000 bytes that does not compress.
func formatLongKey(index int) string { return fmt.Sprintf("%x", generateBody(index, 500)) }

// runConcurrently calls request with the indexes from 0, on 64 connections, until it returns false.
func runConcurrently(request func(index int) bool) {
	var nextIndex atomic.Int64
	var clients sync.WaitGroup
	for range 64 {
		clients.Go(func() {
			for request(int(nextIndex.Add(1) - 1)) {
				continue
			}
		})
	}
	clients.Wait()
}

// putUntilFull stores empty objects with long keys until they are refused, and returns their keys.
func (a *archive) putUntilFull() (keys []string) {
	var mutex sync.Mutex
	runConcurrently(func(index int) bool {
		reply := a.sendRequest("PUT", formatLongKey(index), "")
		if reply.status != http.StatusOK {
			assert.Equal(a.t, http.StatusInsufficientStorage, reply.status, reply.body)
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		keys = append(keys, formatLongKey(index))
		return true
	})
	return keys
}

func (a *archive) requireReadsAndDeletes(keys []string) {
	runConcurrently(func(index int) bool {
		return index < len(keys) &&
			assert.Equal(a.t, http.StatusOK, a.sendRequest("GET", keys[index], "").status) &&
			assert.Equal(a.t, http.StatusNoContent, a.sendRequest("DELETE", keys[index], "").status)
	})
	require.False(a.t, a.t.Failed())
}

func (a *archive) restartAllNodes() {
	require.NoError(a.t, devcluster.KillNodes(a.Nodes...))
	ctx, cancel := context.WithTimeout(a.t.Context(), 3*time.Second)
	defer cancel()
	_ = a.StartNodes(ctx, a.Nodes...) // a full cluster may never be ready, but it must serve
	a.waitForProbe(node.ServingPath, http.StatusOK)
}

func (a *archive) waitForProblem(text string) {
	waitUntil(a.t, "status says "+text, func() bool { return strings.Contains(a.RunCLI("status").Stdout, text) })
}

func TestCatalogThatClientsFilledRecoversByDeletes(t *testing.T) {
	t.Parallel()
	a, _ := startWithSmallCatalogDirectory(t, "size=100m")
	keys := a.putUntilFull()
	t.Logf("stored %d keys", len(keys))
	a.restartAllNodes()
	a.requireReadsAndDeletes(keys)
	waitUntil(t, "the deletes have freed the space", func() bool { return len(a.putUntilFull()) > len(keys)/2 })
}

func TestCatalogFilledFromOutsideServesAndRestarts(t *testing.T) {
	t.Parallel()
	for _, location := range []string{"catalog-dir", "drives"} {
		t.Run(location, func(t *testing.T) {
			t.Parallel()
			var a *archive
			var directories []string
			if location == "drives" {
				a = startArchive(t)
				a.moveDrivesToSmallFilesystems("64m,nr_inodes=1000", a.Nodes...)
				for _, server := range a.Nodes {
					directories = append(directories, server.Drives[0])
				}
			} else {
				directories = []string{""}
				a, directories[0] = startWithSmallCatalogDirectory(t, "size=200m,nr_inodes=1000")
			}
			keys := make([]string, 1500)
			runConcurrently(func(index int) bool {
				if index >= len(keys) {
					return false
				}
				keys[index] = formatLongKey(index)
				return assert.Equal(t, http.StatusOK, a.sendRequest("PUT", keys[index], "body").status)
			})
			for round := range 2 {
				for _, directory := range directories {
					fillFilesystem(t, directory)
				}
				if round == 1 {
					a.restartAllNodes()
				}
				a.waitForProblem("no space or inodes left for the catalog")
				waitUntil(t, "the leader has heard of it too", func() bool {
					return a.sendRequest("PUT", "refused", "").status == http.StatusInsufficientStorage
				})
				a.requireReadsAndDeletes(keys[round*750:][:750])
				a.MustRunCLI("key", "create", fmt.Sprint("reader-", round)) // needs the control group's log
			}
		})
	}
}
