package catalogserver_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// requireExactlyOnce adds markers concurrently while injectFaults runs. Every write
// must succeed within maxLatency and create exactly one version.
func (f *fixture) requireExactlyOnce(maxLatency time.Duration, injectFaults func()) {
	f.Network.SetConditions(rpctest.Conditions{
		Delay: 2 * time.Millisecond, Jitter: 4 * time.Millisecond, DuplicateRequests: 0.02,
	})
	running, stop := context.WithCancel(f.t.Context())
	var writers errgroup.Group
	var acknowledgedCount atomic.Int64
	for writer := range 8 {
		writers.Go(func() error {
			for running.Err() == nil {
				start := time.Now()
				if _, err := f.client.DeleteVersion(f.t.Context(),
					&catalog.DeleteRequest{Target: newTarget(fmt.Sprint(writer))}); err != nil {
					return err
				}
				if latency := time.Since(start); latency > maxLatency {
					return fmt.Errorf("write took %v of simulated time, more than %v", latency, maxLatency)
				}
				acknowledgedCount.Add(1)
			}
			return nil
		})
	}
	time.Sleep(200 * time.Millisecond)
	injectFaults()
	stop()
	require.NoError(f.t, writers.Wait())
	var stored clustermap.VersionCounts
	for _, set := range f.View.GetMap().Sets {
		stored.Add(f.getCounts(set.ID))
	}
	require.Positive(f.t, stored.Markers)
	require.Equal(f.t, acknowledgedCount.Load(), stored.Markers)
}

func TestWritesApplyOnceWhenLeaderPauses(t *testing.T) {
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		f.requireExactlyOnce(2*time.Second, func() {
			for range 3 {
				address := rpctest.GetAddress(f.WaitForLeader(1).ID)
				f.Network.Pause(address)
				time.Sleep(3 * time.Second)
				f.Network.Resume(address)
				time.Sleep(time.Second)
			}
		})
	})
}

func TestWritesApplyOnceWhenRepliesAreLostDuringHandoffs(t *testing.T) {
	runWithFixture(t, 2, func(_ *testing.T, f *fixture) {
		f.requireExactlyOnce(2*time.Second, func() {
			for round := range clustermap.SetID(10) {
				f.Network.ResetConnections(rpctest.GetAddress(f.Gateway.ID))
				f.HandOff(catalogtest.GetAllSlots(), 2-round%2)
				time.Sleep(300 * time.Millisecond)
			}
		})
	})
}

func TestWritesSurviveLeaderCrashesAndEmptyDrives(t *testing.T) {
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		f.requireExactlyOnce(2*time.Second, func() {
			for round := range 4 {
				leader := f.WaitForLeader(1).ID
				fs := f.CrashNode(leader)
				time.Sleep(2 * time.Second)
				if round%2 == 1 {
					fs = drivetest.NewFS()
				}
				f.StartNode(leader, fs)
				time.Sleep(5 * time.Second)
			}
		})
	})
}

func TestUnreachableSourceIsAnErrorOnlyWhereItMatters(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		old := f.putVersion("key", "old")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.Network.Pause(rpctest.GetAddress(1))
		f.requireBody("key", catalog.Selector{}, "old")

		f.CrashNode(2)
		f.CrashNode(3)
		_, err := f.getVersion("key", catalog.Selector{})
		require.ErrorIs(t, err, catalog.ErrUnavailable)

		f.putVersion("key", "new")
		f.requireBody("key", catalog.Selector{}, "new")
		request := &catalog.DeleteRequest{Target: newTarget("key"), Version: old, Conditions: catalog.Conditions{IfMatch: "*"}}
		_, err = f.client.DeleteVersion(t.Context(), request)
		require.ErrorIs(t, err, catalog.ErrUnavailable)
		request.Conditions = catalog.Conditions{}
		_, err = f.client.DeleteVersion(t.Context(), request)
		require.ErrorIs(t, err, catalog.ErrUnavailable)
		require.Zero(t, f.WaitForLeader(2).Set.CountTombstones(catalogtest.GetAllSlots()), "a failed delete has no effect")
	})
}

func TestReadErrorInADryRunDoesNotHideTheVersionFromItsDelete(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		version, leader := f.putVersion("key", "body"), f.WaitForLeader(1)
		require.NoError(t, leader.Set.GetTestHooks().FlushStore())
		leader.FS.FailOperations(drivetest.OperationRead)
		f.deleteVersion("key", version)
		require.Zero(t, f.getCounts(1).Versions)
	})
}

func TestScrubFindsDamageInFilesThatOnlyARestartReads(t *testing.T) {
	for _, kind := range []string{"MANIFEST-", "OPTIONS-", ".raft"} {
		runWithFixture(t, 1, func(t *testing.T, f *fixture) {
			f.putVersion("key", "body")
			leader := f.WaitForLeader(1)
			for _, name := range leader.FS.ListFiles("catalog") {
				if strings.Contains(name, kind) {
					leader.FS.FlipBit(name, 20)
				}
			}
			_ = leader.Set.StartScrub(t.Context()) // the replica may stop before it replies
			time.Sleep(time.Second)
			require.Error(t, leader.Set.Group().Err(), kind)
			f.requireBody("key", catalog.Selector{}, "body")
		})
	}
}

func TestScrubStopsOnlyTheReplicaWithADamagedTable(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		leader := f.WaitForLeader(1)
		require.NoError(t, leader.Set.GetTestHooks().FlushStore())
		require.NoError(t, leader.Set.StartScrub(t.Context()))
		time.Sleep(time.Second)
		require.NoError(t, leader.Set.Group().Err())

		for _, name := range leader.FS.ListFiles("catalog/db") {
			leader.FS.FlipBit(name, 20)
		}
		_ = leader.Set.StartScrub(t.Context()) // the replica may stop before it replies
		time.Sleep(time.Second)
		require.ErrorIs(t, leader.Set.Group().Err(), drive.ErrCorrupt)
		f.requireBody("key", catalog.Selector{}, "body")
	})
}

func TestEveryDamagedBlockOfARestoredTableIsReportedAsCorruption(t *testing.T) {
	errorCount := 0
	defer func() { require.Positive(t, errorCount) }()
	for offset := int64(0); offset < 30_000; offset += 3000 {
		runWithFixture(t, 1, func(t *testing.T, f *fixture) {
			for index := range 300 {
				f.putVersion("key", fmt.Sprint(index))
			}
			leader := f.WaitForLeader(1)
			require.NoError(t, leader.Set.RestoreOwnSnapshot())
			for _, name := range leader.FS.ListFiles("catalog/db") {
				leader.FS.FlipBit(name, offset)
			}
			if err := leader.Set.GetTestHooks().FindFirstReadError(); err != nil {
				errorCount++
				require.True(t, errors.Is(err, drive.ErrCorrupt) ||
					pebble.IsCorruptionError(err), "offset %d: %v", offset, err)
			}
		})
	}
}

func TestGatewayFindsANewLeaderThatAnswersSlowly(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		time.Sleep(time.Second)
		require.NoError(t, f.WaitForLeader(1).Set.Group().Resign(t.Context()))
		leader := rpctest.GetAddress(f.WaitForLeader(1).ID)
		f.Network.SetLinkConditions(leader, rpctest.GetAddress(f.Gateway.ID), rpctest.Conditions{
			Delay: 450 * time.Millisecond,
		})
		f.requireBody("key", catalog.Selector{}, "body")
	})
}
