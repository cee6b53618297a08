package packer_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// countOperations counts the given operation on the files below directory.
func countOperations(disks []*drivetest.FS, counted drivetest.Operation, directory string) *atomic.Int64 {
	var count atomic.Int64
	for _, disk := range disks {
		disk.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == counted && strings.HasPrefix(name, directory) {
				count.Add(1)
			}
			return nil
		})
	}
	return &count
}

func packMixedBodies(c *extenttest.Cluster) {
	c.PackBodies(300, 1024, 2)
	c.PackBodies(4, 70_000, 2)
	c.PackBodies(3, 700_000, 2)
	c.PackBodies(1, 3<<20+1, 1)
}

func TestStagedBodiesAreFullyProtectedWithoutAHardDisk(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		writeCount := countOperations(c.Drives, drivetest.OperationWrite, "")
		packMixedBodies(c)
		require.Zero(t, writeCount.Load())
		c.RequireBodies(c.Writer)
		c.Crash(c.GetWriterAddress())
		c.RequireFullProtection()

		c.RestartEmpty(0)
		c.RestartEmpty(1)
		extenttest.AwaitReconnection()
		c.RequireRepair(rebuild.RepairEnds)
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		c.RequireFullProtection()
	})
}

func TestStagingWritesLargerBodiesAtAboutTheCodeRate(t *testing.T) {
	extenttest.RunStagedCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(8, 760_000, 4)
		require.InEpsilon(t, 8*760_000*4/3, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName), 0.05)
	})
}

func TestStagedExtentIsWrittenInFewLargeSyncedRuns(t *testing.T) {
	extenttest.SkipIfShort(t)
	for name, size := range map[string]int{"small": 60_000, "medium": 760_000} {
		t.Run(name, func(t *testing.T) {
			extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
				const totalBytes = 52 << 20
				// A sync seeks once. So does a write to the table of synced prefixes, at its writeback.
				var seekCount atomic.Int64
				c.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
					if operation == drivetest.OperationSync ||
						operation == drivetest.OperationWrite && strings.HasPrefix(name, format.SyncedDirectory) {
						seekCount.Add(1)
					}
					return nil
				})
				for range totalBytes / size / 4 { // A trickle of 17 minutes, which just reaches each sync within MaxStagingAge.
					c.PackBodies(4, size, 1)
					time.Sleep(17 * time.Minute * time.Duration(4*size) / totalBytes)
				}
				require.Less(t, c.Servers[0].GetStagedBytes(), int64(totalBytes*45/100), "synced stripes are released")
				c.RequireBodies(c.Reader)
				extenttest.AwaitStagedIdleClose()
				require.Len(t, c.Registry.ListExtents(), 1)
				require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
				shardBytes := extenttest.SumFileBytes(t, c.Drives[:1], format.ShardsDirectory)
				seekCount.Add(format.DivideRoundingUp(shardBytes, base.StagedIOFactor*format.IOBytes))
				require.GreaterOrEqual(t, shardBytes, int64(16<<20))
				require.GreaterOrEqual(t, shardBytes/seekCount.Load(), int64(2<<20), "%d seeks", seekCount.Load())
				c.RequireBodiesWithout(0)
				require.Zero(t, c.RequireRepair(rebuild.RepairAll))
			})
		})
	}
}

func TestSlowTrickleReachesTheDrivesWithinMaxStagingAge(t *testing.T) {
	for name, size := range map[string]int{"short stripe": 1000, "full stripes": 60_000} {
		t.Run(name, func(t *testing.T) {
			extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
				const minuteCount, stagedMinutes = 40, int(packer.MaxStagingAge/time.Minute) + 1
				syncCount := countOperations(c.Drives[:1], drivetest.OperationSync, format.ShardsDirectory)
				for range minuteCount {
					c.PackBodies(4, size, 1)
					time.Sleep(time.Minute)
					stagedBytes := c.Servers[0].GetStagedBytes() + c.Servers[1].GetStagedBytes() + c.Servers[2].GetStagedBytes()
					require.LessOrEqual(t, stagedBytes, int64(2*stagedMinutes*4*(size+64)), "two copies of the last minutes")
				}
				require.LessOrEqual(t, syncCount.Load(), int64(minuteCount/5))
				c.RequireBodies(c.Reader)
			})
		})
	}
}

func TestPackerListsItsRecords(t *testing.T) {
	for _, isStaged := range []bool{false, true} {
		t.Run(fmt.Sprint(isStaged), func(t *testing.T) {
			extenttest.RunTestCluster(t, 4, 2, isStaged, func(t *testing.T, c *extenttest.Cluster) {
				expected := extenttest.GenerateHints(7000)
				errs := make([]error, len(expected))
				base.RunConcurrently(len(expected), 500, func(index int) {
					var location record.Location
					data := c.GenerateData(100)
					location, errs[index] = c.Packer.Append(
						t.Context(),
						extenttest.SetID,
						packer.Body{Hint: expected[index], Data: data},
					)
					c.CommitBody(data, location)
				})
				require.NoError(t, base.GetFirstError(errs))
				extenttest.AwaitStagedIdleClose()
				descriptor := c.Registry.ListExtents()[0]
				require.Greater(t, descriptor.ListBytes, int64(2*base.ListBlockBytes))
				require.EqualValues(t, 100*len(expected), descriptor.Length-descriptor.ListBytes)
				hints, err := c.Reader.ReadRecordHints(t.Context(), extenttest.SetID, descriptor)
				require.NoError(t, err)
				require.Equal(t, expected, hints)
				c.RequireBodiesWithout(0, 1)
			})
		})
	}
}

func TestStagingKeepsFullProtectionWhenAMemberFails(t *testing.T) {
	for name, injectFault := range map[string]func(*extenttest.Cluster){
		"crash":      extenttest.DriveFaults["crash"],
		"pause":      extenttest.DriveFaults["pause"],
		"power loss": extenttest.DriveFaults["power loss"],
		"SSD error":  func(c *extenttest.Cluster) { c.Ssds[1].FailOperations() },
		"slow SSD":   func(c *extenttest.Cluster) { c.Ssds[1].SetFaultHook(extenttest.StallWrites) },
		"full SSD":   func(c *extenttest.Cluster) { c.Ssds[1].SetCapacity(0) },
	} {
		t.Run(name, func(t *testing.T) {
			extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
				packMixedBodies(c)
				time.Sleep(time.Second)
				injectFault(c)
				startTime := time.Now()
				packMixedBodies(c)
				require.Less(t, time.Since(startTime), time.Second, "simulated time")
				c.RequireBodies(c.Writer)
				c.Crash(c.GetWriterAddress())
				c.Heal()
				c.RequireFullProtection()
			})
		})
	}
}

func TestFailedSSDIsNamedAndItsDriveStaysInService(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(1, 700_000, 1)
		c.Ssds[1].FailOperations()
		c.PackBodies(1, 700_000, 1)
		require.Equal(t, fault.StagingFailed, c.Faults.ListReports()[0].Kind)
		require.Equal(t, []record.ExtentID{1}, c.Maintainer.GetStatuses(t.Context())[1].Damaged)
		c.RequireRepair(rebuild.RepairAll)
		c.RequireBodiesWithout(0, 2)

		c.Ssds[1].SetFaultHook(nil)
		extenttest.AwaitReconnection()
		c.PackBodies(1, 700_000, 1)
		require.Empty(t, c.Faults.ListReports())
	})
}

func TestStagedBytesRegainFullProtectionWhileAHolderStaysDown(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		packMixedBodies(c)
		c.Crash(extenttest.GetAddress(0))
		time.Sleep(packer.MaxUnresponsiveTime + 3*packer.MemberWatchInterval)
		for _, descriptor := range c.Registry.ListExtents() {
			require.True(t, descriptor.Closed, "the writer hands the extent to repair")
		}
		_, err := c.RepairExtents(rebuild.RepairEnds)
		require.ErrorIs(t, err, base.ErrUnavailable)
		stagedBytes := extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName)
		_, err = c.RepairExtents(rebuild.RepairEnds)
		require.ErrorIs(t, err, base.ErrUnavailable)
		require.Equal(t, stagedBytes, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName), "a second repair stages nothing")
		for first := 1; first < len(c.Drives); first++ {
			for second := 1; second < first; second++ {
				c.RequireBodiesWithout(first, second)
			}
		}

		c.RestartEmpty(0)
		extenttest.AwaitReconnection()
		c.RequireRepair(rebuild.RepairEnds)
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		c.RequireFullProtection()
	})
}

func TestRolledBackSSDsLoseNothing(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		packMixedBodies(c)
		earlier := []*drivetest.FS{c.Ssds[0].CrashClone(nil), c.Ssds[1].CrashClone(nil)}
		extenttest.AwaitStagedIdleClose()
		packMixedBodies(c)
		c.Crash(c.GetWriterAddress())
		for member, ssd := range earlier {
			c.Ssds[member] = ssd
			c.RestartMember(member, c.Drives[member])
		}
		extenttest.AwaitReconnection()
		c.RequireBodies(c.Reader)
		c.RequireRepair(rebuild.RepairEnds)
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		c.RequireFullProtection()
	})
}

func TestJournalOnTheDriveIsServedAfterAnSSDIsAdded(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		packMixedBodies(c)
		c.Crash(c.GetWriterAddress())
		for member := range c.Drives {
			c.Ssds[member] = drivetest.NewFS()
			c.CutPower(member, nil)
		}
		extenttest.AwaitReconnection()
		c.RequireBodies(c.Reader)
		c.RequireRepair(rebuild.RepairEnds)
		require.Zero(t, c.SumFileBytes(format.JournalDirectory))
	})
}

func TestFullStagingDrainsAndThenSlowsWritersDown(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const capacity = 4 << 20
		for _, ssd := range c.Ssds {
			ssd.SetCapacity(8 * capacity) // Staging takes an eighth.
		}
		c.PackBodies(60, 500_000, 8)
		c.PackBodies(200, 50_000, 8)

		resumed := make(chan struct{})
		resumeDrives := sync.OnceFunc(func() { close(resumed) })
		defer resumeDrives()
		c.SetFaultHooks(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationWrite {
				<-resumed
			}
			return nil
		})
		var err error
		for range 2 * capacity / 100_000 {
			if err = c.PackBody(0, 500_000); err != nil {
				break
			}
		}
		require.ErrorIs(t, err, base.ErrStagingFull)
		require.False(t, slices.ContainsFunc(c.Servers, func(server *drivestore.Server) bool {
			return server.GetStagedBytes() > capacity+1<<20
		}))
		resumeDrives()
		extenttest.AwaitReconnection()
		c.RequireRepair(rebuild.RepairEnds)
		c.PackBodies(4, 500_000, 1)
		c.RequireBodiesWithout(0, 1)
	})
}

func TestHardDiskWithoutAnSSDGetsAdvice(t *testing.T) {
	extenttest.RunCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		body := c.WriteBulk(1 << 20)
		time.Sleep(10 * time.Second)
		require.Empty(t, c.Faults.ListReports())
		c.CountShardReads(func() time.Duration { return 10 * time.Millisecond })
		for range 30 {
			c.RequireSlice(body, 0, 1<<20)
		}
		time.Sleep(10 * time.Second)
		report := c.Faults.ListReports()[0]
		require.Equal(t, fault.StagingAdvised, report.Kind)
		require.True(t, report.IsAdvice)
	})
}

func TestEverythingStagedFitsOnTheDrives(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		for _, disk := range c.Drives {
			disk.SetCapacity(8 << 20)
		}
		var err error
		for group := 0; err == nil; group++ {
			err = c.PackBody(clustermap.Slot(group*base.MaxSlotGroupWidth), 300_000)
			time.Sleep(200 * time.Millisecond)
		}
		require.ErrorIs(t, err, base.ErrNoSpace)
		require.Greater(t, len(c.Bodies), 60, "the bodies fill most of the room")
		extenttest.AwaitStagedIdleClose()
		require.Zero(t, testutil.ToFloat64(c.Writer.Sets.Metrics.Failovers), "the writer has completed every extent")
		require.Zero(t, c.RequireRepair(rebuild.RepairEnds)) // It releases the pieces of refused bodies that arrived late.
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		c.RequireBodiesWithout(0, 1)
	})
}

func TestStagedStripesAreBackgroundWorkUntilWritersAreAhead(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		unblock := make(chan struct{})
		c.SetFaultHooks(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.HasPrefix(name, format.ShardsDirectory) {
				<-unblock
			}
			return nil
		})
		var classes []admission.Class
		c.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			if _, _, class, _ := protocol.DecodeRequestSuffix(payload); method == protocol.MethodWrite {
				classes = append(classes, class)
			}
		})
		c.Writer.Sets.Config.Transport.GetLink().RecordClient()
		c.PackBodies(20, 1<<20, 1) // One write of 16 MB is due.
		time.Sleep(3 * time.Second)
		c.PackBodies(20, 1<<20, 1)
		synctest.Wait()
		close(unblock)
		time.Sleep(2 * time.Second)
		c.SetRequestObserver(nil)
		background, client := admission.ClassStaging, admission.ClassClient
		// The first write is promoted after two shards. The second is the only one that is due.
		require.Equal(t, []admission.Class{background, background, client, background, background, background}, classes)
		c.RequireBodies(c.Reader)
	})
}

// One journal has plain copies of more bytes than a reply can carry.
func TestLongTailOfSmallBodiesInAWideSetIsReadAndRepaired(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 30, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(640, 64<<10, 1)
		c.Crash(c.GetWriterAddress())
		_, err := c.Registry.CloseExtent(t.Context(), extenttest.SetID, c.Registry.ListExtents()[0].ID, base.CloseAtReferencedLength)
		require.NoError(t, err)
		c.RequireBodies(c.Reader)
		c.RequireRepair(rebuild.RepairEnds)
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		c.RequireBodiesWithout(0, 1)
	})
}
