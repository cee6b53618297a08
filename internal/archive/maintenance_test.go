package archive_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func stopAndCountLines(c *nodetest.Cluster, text string) (count int) {
	c.CrashServers(c.Servers...)
	for _, s := range c.Servers {
		count += strings.Count(s.Log.String(), text)
	}
	return count
}

// loseSSDsAndArchives empties every SSD of the cluster, and deletes the pieces of emptied.
func loseSSDsAndArchives(c *nodetest.Cluster, emptied []*nodetest.Server) {
	c.CrashServers(c.Servers...)
	for _, s := range emptied {
		require.NoError(c.T, s.Drives[0].RemoveAll(archive.Directory))
	}
	loseSSDs(c, c.Servers, 0)
}

func TestClusterWithoutCatalogDirectoriesHasNoArchive(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(archiveDelay)
		require.Empty(t, listPieces(c.Servers[0]))
		require.False(t, c.GetStatus().Sets[0].HasArchive)
	})
}

func TestCheckpointReplacesALongLog(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		before := listPieces(c.Servers[0])
		putLargeRecords(c, 5000)
		time.Sleep(archiveDelay)
		putLargeRecords(c, 10)
		time.Sleep(archiveDelay)
		require.False(t, slices.ContainsFunc(listPieces(c.Servers[0]), func(name string) bool { return slices.Contains(before, name) }))
		loseSSDsAndArchives(c, c.Servers[:1])
		restoreSet(c, 1)
		c.RequireObjectsReadable()
	})
}

func TestNewLeadersAndWritersContinueTheArchive(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers {
			c.CrashServers(s)
			time.Sleep(5 * time.Second)
			putLargeRecords(c, 10)
			time.Sleep(archiveDelay)
			require.Less(t, time.Since(getSummary(c, 1).Archive.RecoveryPoint), archiveDelay)
			c.StartServers(s)
			c.WaitUntilHealthy()
		}
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		putLargeRecords(c, 10)
		drainStaging(c)
		require.Equal(t, 1, stopAndCountLines(c, "archived a checkpoint"))
		loseSSDsAndArchives(c, c.Servers[:2])
		restoreSet(c, 1)
		c.RequireObjectsReadable()
	})
}

func TestVotersKeepTheirLogsWhileTheArchiveIsBehind(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		unblock := blockArchive(c.Servers)
		putLargeRecords(c, 2500)
		time.Sleep(2 * time.Minute) // An idle log is truncated.
		count := len(nodetest.ListCatalogFiles(c.Servers[0], ".raft"))
		unblock()
		c.WaitUntil("the log is truncated", func() bool { return len(nodetest.ListCatalogFiles(c.Servers[0], ".raft")) < count })
		require.Zero(t, stopAndCountLines(c, "the archive starts anew"))
		loseSSDs(c, c.Servers, 0)
		restoreSet(c, 1)
		c.RequireObjectsReadable()
	})
}

func TestRepairRebuildsThePiecesOfAReplacedDrive(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		for _, s := range c.Servers[:2] {
			c.CrashServers(s)
			require.NoError(t, s.Drives[0].RemoveAll(archive.Directory))
			c.StartServers(s)
		}
		c.WaitUntilHealthy()
		time.Sleep(archiveDelay)
		loseSSDsAndArchives(c, c.Servers[2:4])
		restoreSet(c, 1)
		c.RequireObjectsReadable()
	})
}

func TestScrubRebuildsCorruptAndUnreadablePieces(t *testing.T) {
	damages := map[string]func(*drivetest.FS, string){
		"flipped bit": func(filesystem *drivetest.FS, name string) { filesystem.FlipBit(name, 3) },
		"bad block":   func(filesystem *drivetest.FS, name string) { filesystem.FailBlock(name, 0) },
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				drainStaging(c)
				pieces := listPieces(c.Servers[1])
				for _, piece := range pieces {
					damage(c.Servers[1].Drives[0], piece)
				}
				repair := c.GetGateway().GetServices().Repair
				require.NoError(t, repair.StartScrub(t.Context(), 1))
				c.WaitUntil("the scrub has ended", func() bool {
					status, err := repair.GetStatus(t.Context(), 1)
					if err == nil && !status.Scrub.IsRunning {
						require.InDelta(t, len(pieces), status.Scrub.CorruptShards, 1, "no restore reads an empty block")
						require.Equal(t, status.Scrub.CorruptShards, status.Scrub.RepairedShards)
					}
					return err == nil && !status.Scrub.IsRunning
				})
				loseSSDsAndArchives(c, c.Servers[:1])
				restoreSet(c, 1)
				c.RequireObjectsReadable()
			})
		})
	}
}

func TestArchiveThatHasLostMoreThanItsParityIsWrittenAgain(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		for _, s := range c.Servers {
			require.NoError(t, s.Drives[0].RemoveAll(archive.Directory))
		}
		time.Sleep(11 * time.Minute)
		loseSSDs(c, c.Servers, 0)
		restoreSet(c, 1)
		c.RequireObjectsReadable()
	})
}

func TestArchiveFollowsAnOverrideThatHasLostEntries(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		members := listMembers(c, 1)
		oldSSD := members[0].SSD.CrashClone(nil)
		lost := putVersion(c, "/archive/lost", nil)
		putLargeRecords(c, 50)
		time.Sleep(archiveDelay)
		c.CrashServers(members...)
		members[0].SSD, members[1].SSD, members[2].SSD = oldSSD, drivetest.NewFS(), drivetest.NewFS()
		c.StartServers(members...)
		time.Sleep(archiveDelay)
		require.NoError(t, members[0].RecoverGroup(1))
		c.WaitUntil("the set takes writes", func() bool { return c.GetGateway().SendS3Request("PUT", "/archive/probe", nil).Code == 200 })
		kept := putVersion(c, "/archive/kept", nil)
		time.Sleep(archiveDelay)
		loseSSDs(c, members, 0)
		restoreSet(c, 1)
		requireBody(c, kept, nil)
		sendRequest(c, 404, "GET", lost, nil)
	})
}

func TestSmallBlocksTakeTurnsOnTheDrivesAndSurviveTheirParity(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		const blockCount = 12
		drainStaging(c)
		var before []int
		for _, s := range c.Servers {
			before = append(before, len(listPieces(s)))
		}
		for index := range blockCount {
			putVersion(c, fmt.Sprint("/archive/empty", index), nil)
			time.Sleep(archiveDelay)
		}
		for index, s := range c.Servers {
			require.InDelta(t, blockCount/2, len(listPieces(s))-before[index], 2, "three of six drives take each block")
		}
		loseSSDsAndArchives(c, c.Servers[3:5])
		restoreSet(c, 1)
		for index := range blockCount {
			sendRequest(c, 200, "GET", fmt.Sprint("/archive/empty", index), nil)
		}
	})
}

func TestFilledLogSegmentIsArchivedAtOnce(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		first := getSummary(c, 1).Archive.RecoveryPoint
		c.WaitUntil("an interval has begun", func() bool { return getSummary(c, 1).Archive.RecoveryPoint.After(first) })
		startTime := time.Now()
		putLargeRecords(c, 3000)
		time.Sleep(time.Second)
		require.Less(t, time.Since(startTime), 12*time.Second)
		require.True(t, getSummary(c, 1).Archive.RecoveryPoint.After(startTime))
	})
}
