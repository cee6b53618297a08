package extent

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

func packMixedBodies(c *testCluster) {
	c.packBodies(300, 1024, 2)
	c.packBodies(4, 70_000, 2)
	c.packBodies(3, 700_000, 2)
	c.packBodies(1, 3<<20+1, 1)
}

func TestStagedBodiesAreFullyProtectedWithoutAHardDisk(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		writeCount := countOperations(c.drives, drivetest.OperationWrite, "")
		packMixedBodies(c)
		require.Zero(t, writeCount.Load())
		c.requireBodies(c.writer)
		c.Crash(c.getWriterAddress())
		c.requireFullProtection()

		c.restartEmpty(0)
		c.restartEmpty(1)
		awaitReconnection()
		c.requireRepair(RepairEnds)
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireFullProtection()
	})
}

func TestStagingWritesLargerBodiesAtAboutTheCodeRate(t *testing.T) {
	runStagedCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		c.packBodies(8, 760_000, 4)
		require.InEpsilon(t, 8*760_000*4/3, sumFileBytes(t, c.ssds, stagingName), 0.05)
	})
}

func TestStagedExtentIsWrittenInFewLargeSyncedRuns(t *testing.T) {
	skipIfShort(t)
	for name, size := range map[string]int{"small": 60_000, "medium": 760_000} {
		t.Run(name, func(t *testing.T) {
			runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
				const totalBytes = 52 << 20
				// A sync seeks once. So does a write to the table of synced prefixes, at its writeback.
				var seekCount atomic.Int64
				c.drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
					if operation == drivetest.OperationSync ||
						operation == drivetest.OperationWrite && strings.HasPrefix(name, format.SyncedDirectory) {
						seekCount.Add(1)
					}
					return nil
				})
				for range totalBytes / size / 4 { // A trickle of 17 minutes, which just reaches each sync within MaxStagingAge.
					c.packBodies(4, size, 1)
					time.Sleep(17 * time.Minute * time.Duration(4*size) / totalBytes)
				}
				require.Less(t, c.servers[0].GetStagedBytes(), int64(totalBytes*45/100), "synced stripes are released")
				c.requireBodies(c.reader)
				awaitStagedIdleClose()
				require.Len(t, c.registry.listExtents(), 1)
				require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
				shardBytes := sumFileBytes(t, c.drives[:1], format.ShardsDirectory)
				seekCount.Add(format.DivideRoundingUp(shardBytes, stagedIOFactor*format.IOBytes))
				require.GreaterOrEqual(t, shardBytes, int64(16<<20))
				require.GreaterOrEqual(t, shardBytes/seekCount.Load(), int64(2<<20), "%d seeks", seekCount.Load())
				c.requireBodiesWithout(0)
				require.Zero(t, c.requireRepair(RepairAll))
			})
		})
	}
}

func TestSlowTrickleReachesTheDrivesWithinMaxStagingAge(t *testing.T) {
	for name, size := range map[string]int{"short stripe": 1000, "full stripes": 60_000} {
		t.Run(name, func(t *testing.T) {
			runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
				const minuteCount, stagedMinutes = 40, int(MaxStagingAge/time.Minute) + 1
				syncCount := countOperations(c.drives[:1], drivetest.OperationSync, format.ShardsDirectory)
				for range minuteCount {
					c.packBodies(4, size, 1)
					time.Sleep(time.Minute)
					stagedBytes := c.servers[0].GetStagedBytes() + c.servers[1].GetStagedBytes() + c.servers[2].GetStagedBytes()
					require.LessOrEqual(t, stagedBytes, int64(2*stagedMinutes*4*(size+64)), "two copies of the last minutes")
				}
				require.LessOrEqual(t, syncCount.Load(), int64(minuteCount/5))
				c.requireBodies(c.reader)
			})
		})
	}
}

func TestPackerListsItsRecords(t *testing.T) {
	for _, isStaged := range []bool{false, true} {
		t.Run(fmt.Sprint(isStaged), func(t *testing.T) {
			runTestCluster(t, 4, 2, isStaged, func(t *testing.T, c *testCluster) {
				expected := generateHints(7000)
				errs := make([]error, len(expected))
				runConcurrently(len(expected), 500, func(index int) {
					var location record.Location
					data := c.generateData(100)
					location, errs[index] = c.packer.Append(
						t.Context(),
						testSet,
						Body{Hint: expected[index], Data: data},
					)
					c.commitBody(data, location)
				})
				require.NoError(t, getFirstError(errs))
				awaitStagedIdleClose()
				descriptor := c.registry.listExtents()[0]
				require.Greater(t, descriptor.ListBytes, int64(2*listBlockBytes))
				require.EqualValues(t, 100*len(expected), descriptor.Length-descriptor.ListBytes)
				hints, err := c.reader.ReadRecordHints(t.Context(), testSet, descriptor)
				require.NoError(t, err)
				require.Equal(t, expected, hints)
				c.requireBodiesWithout(0, 1)
			})
		})
	}
}

func TestStagingKeepsFullProtectionWhenAMemberFails(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"crash":      driveFaults["crash"],
		"pause":      driveFaults["pause"],
		"power loss": driveFaults["power loss"],
		"SSD error":  func(c *testCluster) { c.ssds[1].FailOperations() },
		"slow SSD":   func(c *testCluster) { c.ssds[1].SetFaultHook(stallWrites) },
		"full SSD":   func(c *testCluster) { c.ssds[1].SetCapacity(0) },
	} {
		t.Run(name, func(t *testing.T) {
			runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
				packMixedBodies(c)
				time.Sleep(time.Second)
				injectFault(c)
				startTime := time.Now()
				packMixedBodies(c)
				require.Less(t, time.Since(startTime), time.Second, "simulated time")
				c.requireBodies(c.writer)
				c.Crash(c.getWriterAddress())
				c.Heal()
				c.requireFullProtection()
			})
		})
	}
}

func TestFailedSSDIsNamedAndItsDriveStaysInService(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.packBodies(1, 700_000, 1)
		c.ssds[1].FailOperations()
		c.packBodies(1, 700_000, 1)
		require.Equal(t, fault.StagingFailed, c.faults.ListReports()[0].Kind)
		require.Equal(t, []record.ExtentID{1}, c.maintainer.GetStatuses(t.Context())[1].Damaged)
		c.requireRepair(RepairAll)
		c.requireBodiesWithout(0, 2)

		c.ssds[1].SetFaultHook(nil)
		awaitReconnection()
		c.packBodies(1, 700_000, 1)
		require.Empty(t, c.faults.ListReports())
	})
}

func TestStagedBytesRegainFullProtectionWhileAHolderStaysDown(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		packMixedBodies(c)
		c.Crash(getAddress(0))
		time.Sleep(maxUnresponsiveTime + 3*memberWatchInterval)
		for _, descriptor := range c.registry.listExtents() {
			require.True(t, descriptor.Closed, "the writer hands the extent to repair")
		}
		_, err := c.repairExtents(RepairEnds)
		require.ErrorIs(t, err, ErrUnavailable)
		stagedBytes := sumFileBytes(t, c.ssds, stagingName)
		_, err = c.repairExtents(RepairEnds)
		require.ErrorIs(t, err, ErrUnavailable)
		require.Equal(t, stagedBytes, sumFileBytes(t, c.ssds, stagingName), "a second repair stages nothing")
		for first := 1; first < len(c.drives); first++ {
			for second := 1; second < first; second++ {
				c.requireBodiesWithout(first, second)
			}
		}

		c.restartEmpty(0)
		awaitReconnection()
		c.requireRepair(RepairEnds)
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireFullProtection()
	})
}

func TestRolledBackSSDsLoseNothing(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		packMixedBodies(c)
		earlier := []*drivetest.FS{c.ssds[0].CrashClone(nil), c.ssds[1].CrashClone(nil)}
		awaitStagedIdleClose()
		packMixedBodies(c)
		c.Crash(c.getWriterAddress())
		for member, ssd := range earlier {
			c.ssds[member] = ssd
			c.restartMember(member, c.drives[member])
		}
		awaitReconnection()
		c.requireBodies(c.reader)
		c.requireRepair(RepairEnds)
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireFullProtection()
	})
}

func TestJournalOnTheDriveIsServedAfterAnSSDIsAdded(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		packMixedBodies(c)
		c.Crash(c.getWriterAddress())
		for member := range c.drives {
			c.ssds[member] = drivetest.NewFS()
			c.cutPower(member, nil)
		}
		awaitReconnection()
		c.requireBodies(c.reader)
		c.requireRepair(RepairEnds)
		require.Zero(t, c.sumFileBytes(format.JournalDirectory))
	})
}

func TestFullStagingDrainsAndThenSlowsWritersDown(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const capacity = 4 << 20
		for _, ssd := range c.ssds {
			ssd.SetCapacity(8 * capacity) // Staging takes an eighth.
		}
		c.packBodies(60, 500_000, 8)
		c.packBodies(200, 50_000, 8)

		resumed := make(chan struct{})
		resumeDrives := sync.OnceFunc(func() { close(resumed) })
		defer resumeDrives()
		c.setFaultHooks(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationWrite {
				<-resumed
			}
			return nil
		})
		var err error
		for range 2 * capacity / 100_000 {
			if err = c.packBody(0, 500_000); err != nil {
				break
			}
		}
		require.ErrorIs(t, err, ErrStagingFull)
		require.False(t, slices.ContainsFunc(c.servers, func(server *drivestore.Server) bool {
			return server.GetStagedBytes() > capacity+1<<20
		}))
		resumeDrives()
		awaitReconnection()
		c.requireRepair(RepairEnds)
		c.packBodies(4, 500_000, 1)
		c.requireBodiesWithout(0, 1)
	})
}

func TestHardDiskWithoutAnSSDGetsAdvice(t *testing.T) {
	runCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		body := c.writeBulk(1 << 20)
		time.Sleep(10 * time.Second)
		require.Empty(t, c.faults.ListReports())
		c.countShardReads(func() time.Duration { return 10 * time.Millisecond })
		for range 30 {
			c.requireSlice(body, 0, 1<<20)
		}
		time.Sleep(10 * time.Second)
		report := c.faults.ListReports()[0]
		require.Equal(t, fault.StagingAdvised, report.Kind)
		require.True(t, report.IsAdvice)
	})
}

func TestEverythingStagedFitsOnTheDrives(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		for _, disk := range c.drives {
			disk.SetCapacity(8 << 20)
		}
		var err error
		for group := 0; err == nil; group++ {
			err = c.packBody(clustermap.Slot(group*maxSlotGroupWidth), 300_000)
			time.Sleep(200 * time.Millisecond)
		}
		require.ErrorIs(t, err, ErrNoSpace)
		require.Greater(t, len(c.bodies), 60, "the bodies fill most of the room")
		awaitStagedIdleClose()
		require.Zero(t, testutil.ToFloat64(c.writer.sets.metrics.failovers), "the writer has completed every extent")
		require.Zero(t, c.requireRepair(RepairEnds)) // It releases the pieces of refused bodies that arrived late.
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireBodiesWithout(0, 1)
	})
}

func TestStagedStripesAreBackgroundWorkUntilWritersAreAhead(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		unblock := make(chan struct{})
		c.setFaultHooks(func(operation drivetest.Operation, name string) error {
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
		c.writer.sets.config.Transport.GetLink().RecordClient()
		c.packBodies(20, 1<<20, 1) // One write of 16 MB is due.
		time.Sleep(3 * time.Second)
		c.packBodies(20, 1<<20, 1)
		synctest.Wait()
		close(unblock)
		time.Sleep(2 * time.Second)
		c.SetRequestObserver(nil)
		background, client := admission.ClassStaging, admission.ClassClient
		// The first write is promoted after two shards. The second is the only one that is due.
		require.Equal(t, []admission.Class{background, background, client, background, background, background}, classes)
		c.requireBodies(c.reader)
	})
}

// One journal has plain copies of more bytes than a reply can carry.
func TestLongTailOfSmallBodiesInAWideSetIsReadAndRepaired(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 30, 2, func(t *testing.T, c *testCluster) {
		c.packBodies(640, 64<<10, 1)
		c.Crash(c.getWriterAddress())
		_, err := c.registry.CloseExtent(t.Context(), testSet, c.registry.listExtents()[0].ID, CloseAtReferencedLength)
		require.NoError(t, err)
		c.requireBodies(c.reader)
		c.requireRepair(RepairEnds)
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireBodiesWithout(0, 1)
	})
}
