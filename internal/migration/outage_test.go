package migration

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func (f *fixture) listAddresses(set clustermap.SetID) (addresses []string) {
	for _, member := range f.View.GetMap().GetSet(set).Members {
		addresses = append(addresses, rpctest.GetAddress(member.Node))
	}
	return addresses
}

func TestLargeBodyKeepsItsProgressThroughInterruptions(t *testing.T) {
	const bodyBytes, bytesPerSecond = 6_000_000, 5000 // 20 minutes
	for name, interrupt := range map[string]func(f *fixture, stopWalk func()) (nextStop func()){
		"lost connections": func(f *fixture, stopWalk func()) func() {
			f.Network.Partition(f.listAddresses(1), f.listAddresses(2))
			time.Sleep(time.Minute)
			f.Network.Heal()
			return stopWalk
		},
		"new leader": func(f *fixture, stopWalk func()) func() {
			stopWalk()
			time.Sleep(time.Minute) // longer than the lease of an extent
			return f.startWalk(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.reduceLimits()
				version := f.putLargeVersion("master", bodyBytes, 0)
				f.setThrottle(bytesPerSecond)
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				stopWalk := f.startWalk(1)
				defer func() { stopWalk() }()
				for range 2 {
					time.Sleep(6 * time.Minute)
					stopWalk = interrupt(f, stopWalk)
				}
				time.Sleep(13 * time.Minute)
				report := f.getSummary(1).Walk
				require.True(t, report.Finished)
				require.Zero(t, report.FailedVersions)
				require.Less(t, f.sumCopiedBytes(), 1.25*bodyBytes)
				f.requireStoredIn(2, version)
			})
		})
	}
}

// crashSet cuts the power of a set's nodes. restart starts them again.
func (f *fixture) crashSet(set clustermap.SetID) (restart func()) {
	drives := map[clustermap.NodeID]*drivetest.FS{}
	for _, member := range f.View.GetMap().GetSet(set).Members {
		drives[member.Node] = f.CrashNode(member.Node)
	}
	return func() {
		for id, fs := range drives {
			f.StartNode(id, fs)
		}
	}
}

func (f *fixture) waitForCompletion(set clustermap.SetID) {
	f.t.Helper()
	f.waitUntilWalkIsFinished(set, 2*time.Minute, time.Second)
	require.Zero(f.t, f.getSummary(set).Walk.FailedVersions)
	require.Zero(f.t, f.getSummary(set).WalkActivity)
	require.Empty(f.t, f.listFailures(set))
}

func TestOutageOfATargetListsItsVersionsUntilItReturns(t *testing.T) {
	for name, bodyBytes := range map[string]int{"key order": 10, "extent order": 80_000} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.reduceLimits()
				var waiting, others []storedVersion
				var waitingKeys []string
				for _, key := range f.listRangeKeys(90) {
					if slot, _ := f.client.GetOwner(testBucket, key); slot < 700 {
						waiting = append(waiting, f.putLargeVersion(key, bodyBytes, 0))
						waitingKeys = append(waitingKeys, key)
					} else {
						others = append(others, f.putLargeVersion(key, bodyBytes, 0))
					}
				}
				f.HandOff(clustermap.SlotRange{Last: 699}, 2)
				f.HandOff(clustermap.SlotRange{First: 700, Last: 1023}, 3)
				f.startRun()
				restart := f.crashSet(2)
				defer f.startWalk(1)()

				time.Sleep(clustermap.ProgressDeadline - 10*time.Second)
				f.requireStoredIn(3, others...)
				activity := f.getSummary(1).WalkActivity
				require.Contains(t, activity.StallReason, "moving to set 2")
				require.False(t, activity.IsOverdue)
				require.Empty(t, f.listFailures(1))

				time.Sleep(40 * time.Second)
				activity = f.getSummary(1).WalkActivity
				require.True(t, activity.IsOverdue)
				require.EqualValues(t, len(waiting), activity.WaitingVersions)
				require.ElementsMatch(t, waitingKeys, f.listFailedKeys(1))
				require.Equal(t, clustermap.FailureWaiting, f.listFailures(1)[0].Kind)
				require.EqualValues(t, len(waiting), f.getSummary(1).Stored.Versions)

				restart()
				f.waitForCompletion(1)
				f.requireStoredIn(2, waiting...)
			})
		})
	}
}

func TestFailedVersionIsNotListedAgainAsWaiting(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		keys := f.listRangeKeys(30)
		for index, key := range keys {
			f.putLargeVersion(key, 80_000, uint64(max(0, 1-index)))
		}
		f.setThrottle(20_000)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		defer f.startWalk(1)()
		time.Sleep(30 * time.Second)
		require.Equal(t, keys[:1], f.listFailedKeys(1))
		f.crashSet(2)
		time.Sleep(clustermap.ProgressDeadline + time.Minute)
		summary := f.getSummary(1)
		require.Equal(t, summary.Stored.Versions-1, summary.WalkActivity.WaitingVersions)
		require.Len(t, f.listFailures(1), int(summary.Stored.Versions))
		require.Equal(t, clustermap.FailureUnreadable, f.listFailures(1)[0].Kind)
	})
}

func TestExhaustedResourceOrDeviceErrorIsNoVerdictOnAVersion(t *testing.T) {
	for _, test := range []struct {
		name      string
		set       clustermap.SetID
		operation drivetest.Operation
		err       syscall.Errno
	}{
		{"memory on the source", 1, drivetest.OperationRead, syscall.ENOMEM},
		{"descriptors on the target", 2, drivetest.OperationOpen, syscall.ENFILE},
		{"memory during verification", 2, drivetest.OperationRead, syscall.ENOMEM},
		{"medium error during verification", 2, drivetest.OperationRead, syscall.ENODATA},
		{"space on the target", 2, drivetest.OperationWrite, syscall.ENOSPC},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				version := f.putLargeVersion("key", 400_000, 0)
				var isExhausted atomic.Bool
				isExhausted.Store(true)
				for _, member := range f.View.GetMap().GetSet(test.set).Members {
					f.Nodes[member.Node].FS.SetFaultHook(func(operation drivetest.Operation, name string) error {
						if operation == test.operation && strings.Contains(name, "/shards/") && isExhausted.Load() {
							return test.err
						}
						return nil
					})
				}
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				defer f.startWalk(1)()
				time.Sleep(clustermap.ProgressDeadline + 30*time.Second)
				require.Zero(t, f.getSummary(1).Walk.FailedVersions)
				require.EqualValues(t, 1, f.getSummary(1).WalkActivity.WaitingVersions)
				isExhausted.Store(false)
				f.waitForCompletion(1)
				f.requireStoredIn(2, version)
			})
		})
	}
}

func TestFullerSourceHasTheHigherDemand(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putLargeVersion("key", 970_000, 0)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		source := f.WaitForLeader(1)
		fences, err := planRanges(f.View.GetMap(), 1, 0, source.Set.GetSlotStates())
		require.NoError(t, err)
		w := &walk{Service: f.services[source.ID], set: source.Set}
		w.addRanges(fences, w.set.GetSlotStates())
		measureDemand := func(capacityBytes int64) float64 {
			w.capacityBytes = capacityBytes
			return w.updateDemand()[2]
		}
		require.InEpsilon(t, 0.515/0.03, measureDemand(1_000_000)/measureDemand(2_000_000), 0.01)
	})
}

func TestBodiesAreNotCopiedAgainWhileTheTargetRefusesImports(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		version := f.putLargeVersion("key", 400_000, 0)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		// Only the source learns of the run.
		start := catalog.EpochCommand{Epoch: f.View.GetMap().Epoch + 1, Run: 1}
		require.NoError(t, f.client.ApplyEpoch(t.Context(), 1, start))
		defer f.startWalk(1)()
		time.Sleep(time.Minute)
		require.Contains(t, f.getSummary(1).WalkActivity.StallReason, "fenced")
		require.EqualValues(t, 400_000, f.sumCopiedBytes())

		require.NoError(t, f.client.ApplyEpoch(t.Context(), 2, start))
		f.waitForCompletion(1)
		f.requireStoredIn(2, version)
	})
}
