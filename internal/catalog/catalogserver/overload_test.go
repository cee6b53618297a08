package catalogserver_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestBlockedReadIsRepeatedAndDelaysNoOther(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		f.Network.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond})
		// The first read occupies a barrier, so the others share the next one.
		f.WaitForLeader(1).Server.BlockEvaluations(t.Context(), 2)
		startTime := time.Now()
		var readers sync.WaitGroup
		var slowCount atomic.Int64
		for range 8 {
			readers.Go(func() {
				_, err := f.getVersion("key", catalog.Selector{})
				assert.NoError(t, err)
				if time.Since(startTime) > 200*time.Millisecond {
					slowCount.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		readers.Wait()
		require.InDelta(t, 3.5, time.Since(startTime).Seconds(), 1)
		require.EqualValues(t, 1, slowCount.Load())
	})
}

func TestReadThatALiveLeaderNeverAnswersFailsInTime(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		leader := f.WaitForLeader(1)
		for _, node := range f.Nodes {
			if node.Set != nil && node != leader {
				require.NoError(t, node.Set.Group().Resign(t.Context())) // so that the leader cannot hand over
			}
		}
		leader.Server.BlockEvaluations(t.Context(), 1, 2)
		startTime := time.Now()
		_, err := f.getVersion("key", catalog.Selector{})
		require.ErrorIs(t, err, catalog.ErrUnavailable)
		require.Less(t, time.Since(startTime), 15*time.Second)
		f.requireBody("key", catalog.Selector{}, "body")
	})
}

func TestReadThatBlocksOnTheLeaderIsAnsweredByTheNext(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		f.WaitForLeader(1).Server.BlockEvaluations(t.Context(), 1, 2)
		f.requireBody("key", catalog.Selector{}, "body")
	})
}

func TestOverloadIsRefusedQuicklyAndKeepsItsThroughput(t *testing.T) {
	const clientCount, putsPerSecond, body = 2000, 100, "body" // an unlimited queue would take 20 s
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("first", body)
		f.WaitForLeader(1).Server.LimitKeyOperationRate(putsPerSecond)
		measureStart, measureEnd := time.Now().Add(30*time.Second), time.Now().Add(50*time.Second)
		var successCount, refusalCount atomic.Int64
		var clients sync.WaitGroup
		for index := range clientCount {
			clients.Go(func() {
				for time.Now().Before(measureEnd) {
					startTime := time.Now()
					_, err := f.client.PutVersion(t.Context(), newPutRequest(fmt.Sprint("key-", index), body))
					switch {
					case startTime.Before(measureStart):
						continue
					case errors.Is(err, catalog.ErrOverloaded):
						refusalCount.Add(1)
					case assert.NoError(t, err):
						successCount.Add(1)
					}
					assert.Less(t, time.Since(startTime), 5*time.Second)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		clients.Wait()
		require.Positive(t, refusalCount.Load())
		require.Greater(t, successCount.Load(), int64(0.85*20*putsPerSecond))
		f.putVersion("last", body)
	})
}

// Every waiting call holds one of its node's request slots, which all sets share.
func TestFewCallsWaitForASetThatHasNoQuorum(t *testing.T) {
	const callsPerSecond = 100
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		firstDisk, secondDisk := f.CrashNode(1), f.CrashNode(2)
		var readers sync.WaitGroup
		var waitingCount atomic.Int64
		for range 30 * callsPerSecond {
			readers.Go(func() {
				waitingCount.Add(1)
				defer waitingCount.Add(-1)
				_, err := f.getVersion("key", catalog.Selector{})
				assert.ErrorIs(t, err, catalog.ErrUnavailable)
			})
			time.Sleep(time.Second / callsPerSecond)
		}
		assert.Less(t, waitingCount.Load(), int64(2*callsPerSecond))
		readers.Wait()

		f.StartNode(1, firstDisk)
		f.StartNode(2, secondDisk)
		f.WaitForLeader(1)
		for range 5 * callsPerSecond {
			readers.Go(func() {
				_, err := f.getVersion("absent", catalog.Selector{})
				assert.ErrorIs(t, err, catalog.ErrNoSuchKey)
			})
		}
		readers.Wait()
	})
}

// readBesideAnUnavailableSource reads a key whose source is down, and a key at rest in
// the same owner, for 30 s. It returns the first error of the latter that matches refusal.
func readBesideAnUnavailableSource(f *fixture, refusal error) error {
	slot, _ := f.Gateway.Client.GetOwner(testBucket, "moving")
	f.HandOff(clustermap.SlotRange{First: slot, Last: slot}, 2)
	f.putVersion("moving", "body")
	f.putVersion("at rest", "body")
	f.HandOff(clustermap.SlotRange{First: slot, Last: slot}, 1)
	return readAfterSourceCrash(f, refusal)
}

func readAfterSourceCrash(f *fixture, refusal error) error {
	for _, member := range f.View.GetMap().GetSet(2).Members {
		f.CrashNode(member.Node)
	}
	var readers errgroup.Group
	for range 300 {
		readers.Go(func() error {
			_, _ = f.getVersion("moving", catalog.Selector{}) // It cannot succeed.
			return nil
		})
		readers.Go(func() error {
			if _, err := f.getVersion("at rest", catalog.Selector{}); errors.Is(err, refusal) {
				return err
			}
			return nil
		})
		time.Sleep(100 * time.Millisecond)
	}
	return readers.Wait()
}

func TestOwnerWhoseSourceIsDownIsNotTakenForUnavailable(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		require.NoError(t, readBesideAnUnavailableSource(f, catalog.ErrUnavailable))
	})
}

func TestOwnerWhoseSourceIsDownIsNotTakenForOverloaded(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		require.NoError(t, readBesideAnUnavailableSource(f, catalog.ErrOverloaded))
	})
}

// handOffFromTwoSources gives set 1 the key "moving" from set 2 and the key "at rest" from set 3, in one epoch.
func handOffFromTwoSources(f *fixture) {
	for index, key := range []string{"moving", "at rest"} {
		slot, _ := f.Gateway.Client.GetOwner(testBucket, key)
		f.HandOff(clustermap.SlotRange{First: slot, Last: slot}, clustermap.SetID(2+index))
		f.putVersion(key, "body")
	}
	f.HandOff(clustermap.SlotRange{Last: clustermap.SlotCount - 1}, 1)
}

func TestFailedSourceOverloadsNoOtherKeyOfItsHandoff(t *testing.T) {
	runWithFixture(t, 3, func(t *testing.T, f *fixture) {
		handOffFromTwoSources(f)
		require.NoError(t, readAfterSourceCrash(f, catalog.ErrOverloaded))
	})
}

func TestReadOutlastsAShortPauseOfItsSource(t *testing.T) {
	runWithFixture(t, 3, func(t *testing.T, f *fixture) {
		handOffFromTwoSources(f)
		for _, member := range f.View.GetMap().GetSet(2).Members {
			f.Network.Pause(rpctest.GetAddress(member.Node))
			time.AfterFunc(5*time.Second, func() { f.Network.Resume(rpctest.GetAddress(member.Node)) })
		}
		_, err := f.getVersion("moving", catalog.Selector{})
		require.NoError(t, err)
	})
}

func TestSourceWithOneDistantReplicaAndNoLeaderIsRead(t *testing.T) {
	runWithFixture(t, 3, func(t *testing.T, f *fixture) {
		handOffFromTwoSources(f)
		time.Sleep(time.Second) // every replica applies the seal
		members, owner := f.View.GetMap().GetSet(2).Members, rpctest.GetAddress(f.WaitForLeader(1).ID)
		for _, member := range members[1:] {
			f.CrashNode(member.Node)
		}
		f.Network.SetLinkConditions(rpctest.GetAddress(members[0].Node), owner, rpctest.Conditions{Delay: 200 * time.Millisecond})
		for range 20 {
			startTime := time.Now()
			_, err := f.getVersion("moving", catalog.Selector{})
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), 2*time.Second)
		}
	})
}
