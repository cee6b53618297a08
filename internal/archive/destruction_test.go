package archive_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

func TestFilesOfADroppedExtentStayUntilTheDropIsArchived(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		body := make([]byte, 500_000)
		path := putVersion(c, "/archive/deleted", body)
		drainStaging(c)
		blockArchive(c.Servers)
		sendRequest(c, http.StatusNoContent, http.MethodDelete, path, nil)
		time.Sleep(2 * time.Minute) // Inventories find the files too.
		loseSSDs(c, c.Servers, 0)
		require.Zero(t, restoreSet(c, 1).LostVersionCount)
		requireBody(c, path, body)
	})
}

func TestSpaceIsFreedOnceTheArchiveWorksAgain(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		countShards := func() (count int) {
			for _, s := range c.Servers {
				count += len(s.Drives[0].ListFiles(format.ShardsDirectory))
			}
			return count
		}
		drainStaging(c)
		count := countShards()
		path := putVersion(c, "/archive/deleted", make([]byte, 500_000))
		drainStaging(c)
		unblock := blockArchive(c.Servers)
		sendRequest(c, http.StatusNoContent, http.MethodDelete, path, nil)
		time.Sleep(5 * time.Minute)
		require.Contains(t, c.WaitForProblem(fault.ArchiveBehind).Cause, "cannot allocate memory")
		require.GreaterOrEqual(t, *c.GetStatus().Sets[0].RecoveryPointAgeSeconds, int64(300))
		require.Regexp(t, `poolstore_set_recovery_point_age_seconds\{pool="pool-1",set="1"\} 3\d\d`, c.GetLeader().ScrapeMetrics())
		require.Greater(t, countShards(), count)
		unblock()
		c.WaitUntilHealthy()
		c.WaitUntil("the files are deleted", func() bool { return countShards() <= count })
		require.Less(t, *c.GetStatus().Sets[0].RecoveryPointAgeSeconds, int64(30))
	})
}

func TestRemoteObjectStaysUntilItsDeleteIsArchived(t *testing.T) {
	for name, isMoved := range map[string]bool{"at rest": false, "before a move": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				c.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
				sendRequest(c, http.StatusOK, http.MethodPut, "/masters", nil)
				sendRequest(c, http.StatusOK, http.MethodPut, "/masters/key", []byte("tiered"))
				sendRequest(c, http.StatusOK, http.MethodPut, "/masters?lifecycle", []byte("<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+
					"<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition></Rule></LifecycleConfiguration>"))
				c.WaitUntil("the version is tiered", func() bool { return getSummary(c, 1).Stored.Tiered == 1 })
				drainStaging(c)
				objects, members := c.Tier.ListKeys(), listMembers(c, 1)
				blockArchive(members)
				sendRequest(c, http.StatusNoContent, http.MethodDelete, "/masters/key", nil)
				if isMoved {
					startDecommission(c)
				}
				time.Sleep(2 * time.Minute)
				loseSSDs(c, members, 0)
				restoreSet(c, 1)
				require.Equal(t, objects, c.Tier.ListKeys())
				c.WaitUntil("the version has returned", func() bool {
					return c.GetGateway().SendS3Request(http.MethodHead, "/masters/key", nil).Code == http.StatusOK
				})
				sendRequest(c, http.StatusNoContent, http.MethodDelete, "/masters/key", nil)
				c.ReleaseDeletionHolds()
				c.WaitUntil("the remote object is deleted", func() bool { return len(c.Tier.ListKeys()) < len(objects) })
			})
		})
	}
}

func TestSourceKeepsItsCopiesUntilTheOwnerHasArchivedThem(t *testing.T) {
	for name, err := range map[string]error{"behind": syscall.ENOMEM, "suspended": syscall.ENOSPC} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				drainStaging(c)
				unblock := failArchiveWrites(listMembers(c, 2), err)
				startDecommission(c)
				c.WaitUntil("the owner has a copy", func() bool { return getSummary(c, 2).Stored.Versions > 0 })
				time.Sleep(2 * archiveDelay)
				require.EqualValues(t, len(c.Objects), getSummary(c, 1).Stored.Versions)
				unblock()
				c.RequireRunCompletes()
			})
		})
	}
}

func TestRestoredSetRefusesTheReceiptsOfTheStateThatItHasLost(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		members, position := listMembers(c, 1), getSummary(c, 1).Position
		blockArchive(members)
		c.PutObjects(1, 100)
		lostPosition := getSummary(c, 1).Position
		loseSSDs(c, members, 0)
		restoreSet(c, 1)
		waitForReceipt := func(position uint64) error {
			receipts := make([]catalog.Receipt, 1)
			catalog.ReadReceiptSequence(codec.NewReader(catalog.AppendReceiptSequence(nil, record.Sequence{Epoch: 1, Position: position})), receipts)
			return c.GetGateway().GetServices().Catalog.WaitUntilArchived(t.Context(), 1, receipts)
		}
		require.NoError(t, waitForReceipt(position))
		for lost := position + 1; lost <= lostPosition; lost++ {
			require.ErrorIs(t, waitForReceipt(lost), catalog.ErrReceiptLost)
		}
	})
}

func TestSourceStaysListedUntilItHasArchivedThatItIsEmpty(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		unblockTarget := blockArchive(listMembers(c, 2))
		startDecommission(c)
		c.WaitUntil("the owner has a copy", func() bool { return getSummary(c, 2).Stored.Versions > 0 })
		blockArchive(listMembers(c, 1))
		count := getSummary(c, 1).Stored.Versions
		unblockTarget()
		c.WaitUntil("the source has removed a version", func() bool { return getSummary(c, 1).Stored.Versions < count })
		time.Sleep(time.Minute)
		owner := c.Servers[getSummary(c, 2).Leader-1].GetServices().CatalogServer.GetSet(2)
		for path := range c.Objects {
			m := c.GetAgent().GetMap()
			slot := m.HashSlot(c.GetAgent().GetSettings().GetBucket(nodetest.BucketName).ID, path[len("/archive/"):])
			require.NotEmpty(t, catalog.SlotTable(owner.GetSlotStates()).GetState(slot).Sources, path)
		}
	})
}

func TestMovedAndCompactedBodiesAreOnTheDrivesBeforeTheirOriginalsGo(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, size := range []int{1, 5000, 70_000, 3<<20 + 1, 150<<20 + 1} { // The last moves in segments.
			c.PutObjects(1, size)
		}
		var paths []string
		for range 10 {
			paths = append(paths, putVersion(c, "/archive/compacted", make([]byte, 300_001)))
		}
		c.Objects[paths[0]] = make([]byte, 300_001)
		startDecommission(c)
		c.RequireRunCompletes()
		c.CrashServers(listMembers(c, 1)...)
		for _, path := range paths[1:] {
			sendRequest(c, http.StatusNoContent, http.MethodDelete, path, nil)
		}
		members := listMembers(c, 2)
		c.WaitUntil("the extent is compacted", func() bool {
			return slices.ContainsFunc(members, func(s *nodetest.Server) bool {
				return !strings.Contains(s.ScrapeMetrics(), "poolstore_repair_compacted_bytes_total 0")
			})
		})
		time.Sleep(5 * time.Second)
		loseSSDs(c, members, 0)
		require.Zero(t, restoreSet(c, 2).LostVersionCount)
		c.RequireObjectsReadable()
	})
}

func TestRestoredTargetDropsASourceWhosePoolIsGone(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		sources, targets := listMembers(c, 1), listMembers(c, 2)
		unblockTarget := blockArchive(targets)
		startDecommission(c)
		c.WaitUntil("the owner has a copy", func() bool { return getSummary(c, 2).Stored.Versions > 0 })
		unblockTarget()
		c.WaitUntil("the source is empty", func() bool { return getSummary(c, 1).Stored.Versions == 0 })
		blockArchive(targets)
		c.RequireRunCompletes()
		c.RequireApplied(control.Request{Kind: control.KindPoolRemove, Name: "pool-1"})
		c.CrashServers(sources...)
		loseSSDs(c, targets, 0)
		restoreSet(c, 2)
		c.RequireObjectsReadable()
		sendRequest(c, http.StatusOK, http.MethodGet, "/archive?versions", nil)
		c.WaitUntil("the source is dropped", func() bool {
			return !c.Servers[getSummary(c, 2).Leader-1].GetServices().CatalogServer.GetSet(2).HasSources()
		})
	})
}

func TestFullSetWithoutRoomForACheckpointFreesSpaceAndDrains(t *testing.T) {
	for name, isDrained := range map[string]bool{"delete": false, "decommission": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				large := putVersion(c, "/archive/large", make([]byte, 60<<20))
				drainStaging(c)
				members := listMembers(c, 1)
				loseSSDs(c, members, 0)
				time.Sleep(archiveDelay)
				for _, s := range members {
					// A drive of this size keeps 16 MiB for log blocks, which exceeds the free space and the control files' reserve.
					filler, err := s.Drives[0].Open("filler", drive.Create)
					require.NoError(t, err)
					require.NoError(t, errors.Join(filler.Preallocate(0, 256<<20), filler.Close()))
					usage, err := s.Drives[0].GetUsage()
					require.NoError(t, err)
					s.Drives[0].SetCapacity(usage.TotalBytes - usage.AvailableBytes + 4<<20)
				}
				restoreSet(c, 1) // It needs a new lineage.
				c.WaitForProblem(fault.ArchiveSuspended)
				if isDrained {
					startDecommission(c)
					require.True(t, c.RequireRunCompletes().SafeToPowerOff)
					return
				}
				sendRequest(c, http.StatusNoContent, http.MethodDelete, large, nil)
				deleteTime := time.Now()
				c.WaitUntil("the archive has resumed", func() bool { return getSummary(c, 1).Archive.RecoveryPoint.After(deleteTime) })
				loseSSDs(c, members, 0)
				require.False(t, restoreSet(c, 1).IsTruncated)
				c.RequireObjectsReadable()
			})
		})
	}
}

func TestRestoreAfterASuspensionListsTheBodiesThatWereDeletedMeanwhile(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		path := putVersion(c, "/archive/deleted", make([]byte, 500_000))
		drainStaging(c)
		failArchiveWrites(c.Servers, syscall.ENOSPC)
		sendRequest(c, http.StatusNoContent, http.MethodDelete, path, nil)
		c.WaitForProblem(fault.ArchiveSuspended)
		time.Sleep(time.Minute)
		loseSSDs(c, c.Servers, 0)
		require.EqualValues(t, 500_000, restoreSet(c, 1).LostBytes)
		c.RequireObjectsReadable()
	})
}

// fillSSDs leaves the SSDs of servers only their reserves, until release is called.
func fillSSDs(c *nodetest.Cluster, servers []*nodetest.Server) (release func()) {
	for _, s := range servers {
		filler, err := s.SSD.Open("filler", drive.Create) // A small filesystem would have a smaller reserve.
		require.NoError(c.T, err)
		require.NoError(c.T, errors.Join(filler.Preallocate(0, 1<<30), filler.Close()))
		s.SSD.SyncAll()
		usage, err := s.SSD.GetUsage()
		require.NoError(c.T, err)
		s.SSD.SetCapacity(usage.TotalBytes - usage.AvailableBytes + 1<<20)
	}
	time.Sleep(archiveDelay)
	return func() {
		for _, s := range servers {
			s.SSD.SetCapacity(1 << 40)
		}
	}
}

func TestSetWithFullSSDsWritesNoCheckpointAndDrains(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		t.Run(fmt.Sprint("drained ", isDrained), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				drainStaging(c)
				members := listMembers(c, 1)
				release := fillSSDs(c, members)
				c.CrashServers(members...)
				for _, s := range members {
					require.NoError(t, s.Drives[0].RemoveAll(archive.Directory))
				}
				c.StartServers(members...)
				c.WaitForProblem(fault.ArchiveSuspended)
				time.Sleep(time.Minute)
				require.Empty(t, listPieces(members[0]))
				if isDrained {
					startDecommission(c)
					require.True(t, c.RequireRunCompletes().SafeToPowerOff)
					return
				}
				release()
				c.WaitUntilHealthy()
				time.Sleep(archiveDelay)
				loseSSDs(c, members, 0)
				require.False(t, restoreSet(c, 1).IsTruncated)
				c.RequireObjectsReadable()
			})
		})
	}
}

func TestCheckpointEndsWhenItsSSDFills(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		drainStaging(c)
		c.CrashServers(c.Servers...)
		var isWriting atomic.Bool
		for _, s := range c.Servers {
			require.NoError(t, s.Drives[0].RemoveAll(archive.Directory))
			s.Drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
				if strings.HasPrefix(name, archive.Directory+"/") {
					isWriting.Store(true)
					time.Sleep(4 * time.Second)
				}
				return nil
			})
		}
		c.StartServers(c.Servers...)
		c.WaitUntil("the checkpoint has started", isWriting.Load)
		fillSSDs(c, c.Servers)
		c.WaitForProblem(fault.ArchiveSuspended)
	})
}
