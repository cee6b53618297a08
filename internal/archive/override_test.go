package archive_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func cloneSSDs(servers []*nodetest.Server) (clones []*drivetest.FS) {
	for _, s := range servers {
		clones = append(clones, s.SSD.CrashClone(nil))
	}
	return clones
}

// installSSDs restarts servers on ssds, and returns those that they had.
func installSSDs(c *nodetest.Cluster, servers []*nodetest.Server, ssds []*drivetest.FS) (previous []*drivetest.FS) {
	c.CrashServers(servers...)
	for index, s := range servers {
		previous, s.SSD = append(previous, s.SSD), ssds[index]
	}
	c.StartServers(servers...)
	time.Sleep(time.Minute)
	return previous
}

// recoverSet runs `cluster recover 1` with no flag.
func recoverSet(c *nodetest.Cluster) error {
	_, err := c.GetAgent().ForceRecovery(c.T.Context(), control.RecoveryRequest{Set: 1})
	return err
}

func TestOverrideHoldsTheDeletionsOfEverySetThatServesItsKeys(t *testing.T) {
	for name, isHandedOff := range map[string]bool{"at rest": false, "as a source": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				sendRequest(c, http.StatusOK, http.MethodPut, "/locked", nil, "x-amz-bucket-object-lock-enabled", "true")
				path, members := putVersion(c, "/locked/key", nil), listMembers(c, 1)
				drainStaging(c)
				copies := cloneSSDs(members)
				blockArchive(members)
				sendRequest(c, http.StatusOK, http.MethodPut, path+"&legal-hold", []byte("<LegalHold><Status>ON</Status></LegalHold>"))
				if isHandedOff {
					startDecommission(c) // The walk waits for the archive.
				}
				time.Sleep(archiveDelay)
				installSSDs(c, members, copies)

				recovered := make(chan error)
				go func() { recovered <- recoverSet(c) }()
				for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
					require.Contains(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, c.GetGateway().SendS3Request(http.MethodDelete, path, nil).Code)
				}
				require.NoError(t, <-recovered)
				require.Contains(t, c.WaitForProblem(control.ProblemDeletionsHeld).Cause, "set 1 was overridden")
				c.ReleaseDeletionHolds()
				time.Sleep(time.Minute)
				sendRequest(c, http.StatusNoContent, http.MethodDelete, path, nil)
			})
		})
	}
}

func TestOverrideIsRefusedWhileTheArchiveIsNewer(t *testing.T) {
	for name, copyCount := range map[string]int{"one old replica": 1, "a copy of every SSD": 3} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				drainStaging(c)
				ssds := cloneSSDs(c.Servers[:copyCount])
				for len(ssds) < len(c.Servers) {
					ssds = append(ssds, drivetest.NewFS())
				}
				path := putVersion(c, "/archive/key", []byte("archived"))
				drainStaging(c)
				installSSDs(c, c.Servers, ssds)

				plan, err := c.GetAgent().ForceRecovery(t.Context(), control.RecoveryRequest{Set: 1, LastResortOptions: control.LastResortOptions{IsDryRun: true}})
				require.NoError(t, err)
				require.True(t, plan.NewerArchive.NeedsRestore())
				require.ErrorContains(t, recoverSet(c), "poolstore set restore 1")
				restoreSet(c, 1)
				requireBody(c, path, []byte("archived"))
			})
		})
	}
}

func TestOriginalSSDsOutrankTheArchiveOfARestore(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		blockArchive(c.Servers)
		path := putVersion(c, "/archive/key", []byte("unarchived"))
		originals := installSSDs(c, c.Servers, []*drivetest.FS{drivetest.NewFS(), drivetest.NewFS(), drivetest.NewFS()})
		restoreSet(c, 1)
		time.Sleep(archiveDelay)
		sendRequest(c, http.StatusNotFound, http.MethodGet, path, nil)

		installSSDs(c, c.Servers, originals)
		require.NoError(t, recoverSet(c))
		requireBody(c, path, []byte("unarchived"))
	})
}

func TestOverrideListsTheVersionsWhoseBodiesAreLost(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		const keyCount = 20
		var paths []string
		for index := range keyCount {
			paths = append(paths, putVersion(c, fmt.Sprint("/archive/staged-", index), make([]byte, 200_000)))
		}
		time.Sleep(time.Second)
		writeTime := time.Now()
		installSSDs(c, c.Servers, []*drivetest.FS{c.Servers[0].SSD.CrashClone(nil), drivetest.NewFS(), drivetest.NewFS()})
		require.NoError(t, recoverSet(c))
		time.Sleep(time.Minute)

		unreadable := slices.DeleteFunc(paths, func(path string) bool {
			return c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code == http.StatusOK
		})
		require.NotEmpty(t, unreadable)
		losses := listLosses(c, 1)
		var listed []string
		for _, version := range losses.Versions {
			listed = append(listed, fmt.Sprintf("/%s/%s?versionId=%s", version.Bucket, version.Key, version.VersionID))
		}
		require.ElementsMatch(t, unreadable, listed)
		require.WithinRange(t, losses.Restores[0].RecoveryPoint, writeTime.Add(-time.Minute), writeTime)
	})
}
