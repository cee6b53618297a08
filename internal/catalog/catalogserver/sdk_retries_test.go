package catalogserver_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/sdkattempt"
)

// pagedCallCount retries need three pages.
const pagedCallCount = 1100

// newAttemptContext returns the context of an attempt whose client seems connected.
func (f *fixture) newAttemptContext(call int, number uint16, signingTime time.Time) context.Context {
	attempt := sdkattempt.Attempt{Call: sdkattempt.CallID{byte(call), byte(call >> 8)}, Number: number, SigningTime: signingTime.Unix()}
	return sdkattempt.WithAttempt(f.t.Context(), attempt)
}

// sendAttempt adds a marker to a key that depends on call.
func (f *fixture) sendAttempt(call int, number uint16, signingTime time.Time) error {
	request := &catalog.DeleteRequest{Target: newTarget(fmt.Sprint("key-", call/2))}
	return discardResult(f.client.DeleteVersion(f.newAttemptContext(call, number, signingTime), request))
}

// requireAttempts sends one attempt of each of the first callCount calls at once.
func (f *fixture) requireAttempts(callCount int, number uint16, signingTime time.Time, expected error) {
	f.t.Helper()
	var calls errgroup.Group
	results := make([]error, callCount)
	for call := range callCount {
		calls.Go(func() error { results[call] = f.sendAttempt(call, number, signingTime); return nil })
	}
	require.NoError(f.t, calls.Wait())
	for call, err := range results {
		require.ErrorIs(f.t, err, expected, "call %d", call)
	}
}

func (f *fixture) hasRetrySources(owner clustermap.SetID) bool {
	return len(f.WaitForLeader(owner).Set.GetSlotStates()[0].RetrySources) > 0
}

func (f *fixture) waitUntilRetriesCopied(owner clustermap.SetID) {
	require.Eventually(f.t, func() bool { return !f.hasRetrySources(owner) }, time.Minute, 10*time.Millisecond)
}

func (f *fixture) pauseSet(set clustermap.SetID) {
	for _, node := range catalog.GetVoters(f.View.GetMap(), set) {
		f.Network.Pause(rpctest.GetAddress(node))
	}
}

func TestRetryOfAnyKindSupersedesItsFirstAttempt(t *testing.T) {
	for kind := range new(writeSubject).listKeyWrites() {
		t.Run(kind, func(t *testing.T) {
			runWithFixture(t, 1, func(t *testing.T, f *fixture) {
				subject := f.createWriteSubject()
				write, signingTime := subject.listKeyWrites()[kind], time.Now()
				require.NoError(t, write(f.newAttemptContext(1, 2, signingTime)))
				f.putVersion("key", "later")
				expected := subject.describeKey()
				require.ErrorIs(t, write(f.newAttemptContext(1, 1, signingTime)), sdkattempt.ErrSuperseded)
				require.Equal(t, expected, subject.describeKey())
			})
		})
	}
}

func TestRefusedRetrySupersedesItsFirstAttempt(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		subject := f.createWriteSubject()
		writes := subject.listKeyWrites()
		require.NoError(t, writes["legal hold"](t.Context()))
		require.ErrorIs(t, writes["delete"](f.newAttemptContext(1, 2, time.Now())), catalog.ErrObjectLocked)
		release := &catalog.UpdateRequest{Target: subject.target, Version: subject.version, LegalHold: new(false)}
		require.NoError(t, discardResult(f.client.UpdateVersion(t.Context(), release)))
		require.ErrorIs(t, writes["delete"](f.newAttemptContext(1, 1, time.Now())), sdkattempt.ErrSuperseded)
		f.requireBody("key", subject.version, "first")
	})
}

func TestRetriesSurviveARestartOfEveryNode(t *testing.T) {
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		signingTime := time.Now()
		f.requireAttempts(2, 2, signingTime, nil)
		f.requireAttempts(2, 3, signingTime, nil)
		disks := map[clustermap.NodeID]*drivetest.FS{}
		for _, node := range catalog.GetVoters(f.View.GetMap(), 1) {
			disks[node] = f.CrashNode(node)
		}
		for node, disk := range disks {
			f.StartNode(node, disk)
		}
		f.requireAttempts(2, 2, signingTime, sdkattempt.ErrSuperseded)
		f.requireAttempts(2, 4, signingTime, nil)
	})
}

func TestRetriesHoldThroughHandoffsBeforeAndAfterTheyAreCopied(t *testing.T) {
	for _, owners := range [][]clustermap.SetID{{2}, {2, 3}, {2, 1}} {
		t.Run(fmt.Sprint(owners), func(t *testing.T) {
			runWithFixture(t, 3, func(t *testing.T, f *fixture) {
				signingTime, lastOwner := time.Now(), owners[len(owners)-1]
				f.requireAttempts(pagedCallCount, 2, signingTime, nil)
				f.delayRequestsToSource(f.WaitForLeader(2).ID, 300*time.Millisecond)
				f.delayRequestsToSource(f.WaitForLeader(3).ID, 300*time.Millisecond)
				for _, owner := range owners {
					f.HandOff(catalogtest.GetAllSlots(), owner)
					require.NoError(t, f.sendAttempt(pagedCallCount+int(owner), 2, time.Now().Add(time.Hour)))
				}
				require.True(t, lastOwner == 1 || f.hasRetrySources(lastOwner))
				f.requireAttempts(pagedCallCount, 1, signingTime, sdkattempt.ErrSuperseded)
				f.waitUntilRetriesCopied(lastOwner)
				for set := clustermap.SetID(1); set <= 3; set++ {
					if set != lastOwner {
						f.pauseSet(set)
					}
				}
				f.requireAttempts(pagedCallCount, 1, signingTime, sdkattempt.ErrSuperseded)
				require.ErrorIs(t, f.sendAttempt(pagedCallCount+int(owners[0]), 1, signingTime), sdkattempt.ErrSuperseded)
			})
		})
	}
}

func TestSourceThatFailsBeforeItsRetriesAreCopiedDelaysOnlyTheAttemptsThatItMaySupersede(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		signingTime := time.Now()
		f.requireAttempts(1, 2, signingTime, nil)
		handoffs := f.beginHandoff()
		f.pauseSet(1)
		require.NoError(t, f.client.Acquire(t.Context(), 2, 2, handoffs))
		require.ErrorIs(t, f.sendAttempt(0, 1, signingTime), catalog.ErrUnavailable)
		require.NoError(t, f.sendAttempt(1, 1, signingTime.Add(41*time.Minute)))
		f.putVersion("key", "without an attempt")
		fence := catalog.Fence{Source: handoffs[0].Sources[0], Target: 2, Slots: clustermap.SlotRange{}}
		require.ErrorIs(t, f.client.DropSource(t.Context(), fence), catalog.ErrUnavailable)

		f.Network.Heal()
		f.waitUntilRetriesCopied(2)
		require.NoError(t, f.client.DropSource(t.Context(), fence))
		require.ErrorIs(t, f.sendAttempt(0, 1, signingTime), sdkattempt.ErrSuperseded)
	})
}

func TestRetriesArePurgedOnceTheirFirstAttemptsAreTooOldAtFormatVersion5(t *testing.T) {
	runAtFormat(t, 1, clustermap.FormatVersion5, func(t *testing.T, f *fixture) {
		signingTime, leader := time.Now(), f.WaitForLeader(1)
		f.requireAttempts(pagedCallCount, 2, signingTime, nil)
		leader.ClockSkew.Store(int64(23 * time.Hour))
		require.NoError(t, leader.Set.PurgeRetries())
		f.requireAttempts(pagedCallCount, 1, signingTime, sdkattempt.ErrSuperseded)

		leader.ClockSkew.Store(int64(25 * time.Hour))
		time.Sleep(2 * time.Minute) // the term's first purge
		hasRetries, err := leader.Set.HasRetries()
		require.NoError(t, err)
		require.False(t, hasRetries)
		f.requireAttempts(1, 1, signingTime, sdkattempt.ErrTooOld)
	})
}

func TestRetriesAreNotStoredAtFormatVersion4(t *testing.T) {
	runAtFormat(t, 1, clustermap.FormatVersion4, func(t *testing.T, f *fixture) {
		f.requireAttempts(1, 2, time.Now(), nil)
		hasRetries, err := f.WaitForLeader(1).Set.HasRetries()
		require.NoError(t, err)
		require.False(t, hasRetries)
		f.UpgradeFormat()
		f.requireAttempts(1, 2, time.Now(), nil)
		f.requireAttempts(1, 1, time.Now(), sdkattempt.ErrSuperseded)
	})
}

// sendClientAttempt is sendAttempt for a request that has just arrived at its gateway.
func (f *fixture) sendClientAttempt(call int, number uint16, signingTime time.Time) error {
	write := &sdkattempt.Write{Client: 1, Content: uint64(call), RequestID: rand.Uint64(), SigningTime: signingTime.Unix(), ArrivalTime: time.Now()}
	ctx := sdkattempt.WithWrite(f.newAttemptContext(call, number, signingTime), write)
	return discardResult(f.client.DeleteVersion(ctx, &catalog.DeleteRequest{Target: newTarget(fmt.Sprint("key-", call/2))}))
}

func TestSourceThatFailsBeforeItsRetriesAreCopiedBlocksNoNewCall(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		signingTime := time.Now()
		oldTime := signingTime.Add(-2 * time.Hour)
		f.requireAttempts(pagedCallCount, 2, oldTime, nil)
		f.requireAttempts(1, 3, signingTime, nil)
		handoffs := f.beginHandoff()
		f.pauseSet(1)
		require.NoError(t, f.client.Acquire(t.Context(), 2, 2, handoffs))
		require.NoError(t, f.sendAttempt(2*pagedCallCount, 1, signingTime.Add(-14*time.Minute)))
		require.ErrorIs(t, f.sendAttempt(0, 1, signingTime.Add(29*time.Minute)), catalog.ErrUnavailable)
		require.ErrorIs(t, f.sendAttempt(1, 1, oldTime), catalog.ErrUnavailable)
	})
}

func TestLeaderWhoseClockIsAheadNeitherRefusesAttemptsNorForgetsRetries(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		signingTime, leader := time.Now(), f.WaitForLeader(1)
		leader.ClockSkew.Store(int64(48 * time.Hour))
		require.NoError(t, f.sendClientAttempt(0, 2, signingTime))
		require.NoError(t, leader.Set.PurgeRetries())
		f.requireAttempts(1, 1, signingTime, sdkattempt.ErrSuperseded)
	})
}

func TestRetriesArePurgedOnceTheLeaderAndAClientAgreeThatTheirFirstAttemptsAreTooOld(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		signingTime, leader := time.Now(), f.WaitForLeader(1)
		f.requireAttempts(pagedCallCount, 2, signingTime, nil)
		require.NoError(t, f.sendAttempt(pagedCallCount, 1, signingTime.Add(48*time.Hour)))
		leader.ClockSkew.Store(int64(23 * time.Hour))
		require.NoError(t, leader.Set.PurgeRetries())
		f.requireAttempts(pagedCallCount, 1, signingTime, sdkattempt.ErrSuperseded)

		leader.ClockSkew.Store(int64(25 * time.Hour))
		time.Sleep(2 * time.Minute) // the term's first purge
		hasRetries, err := leader.Set.HasRetries()
		require.NoError(t, err)
		require.False(t, hasRetries)
		f.requireAttempts(1, 1, signingTime, sdkattempt.ErrTooOld)

		f.CrashNode(leader.ID)
		write := &sdkattempt.Write{Client: 1, SigningTime: signingTime.Unix(), ArrivalTime: time.Now().Add(-25 * time.Hour)}
		_, err = f.client.DeleteVersion(sdkattempt.WithWrite(f.newAttemptContext(0, 1, signingTime), write), &catalog.DeleteRequest{Target: newTarget("key-0")})
		require.ErrorIs(t, err, sdkattempt.ErrTooOld)
	})
}

func TestWriteOfAGatewayThatWasCutOffDoesNotFollowItsClientsLaterOne(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("other", "")
		time.Sleep(time.Minute)
		put := func(client *catalogclient.Client, body string) error {
			write := &sdkattempt.Write{Client: 1, Content: uint64(len(body)), RequestID: rand.Uint64(), ArrivalTime: time.Now()}
			return discardResult(client.PutVersion(sdkattempt.WithWrite(t.Context(), write), newPutRequest("key", body)))
		}
		f.Network.Pause(rpctest.GetAddress(f.Gateway.ID))
		result := make(chan error)
		go func() { result <- put(f.client, "earlier") }()
		time.Sleep(4 * time.Second)
		require.NoError(t, put(f.WaitForLeader(1).Client, "later"))
		f.Network.Heal()
		require.ErrorIs(t, <-result, sdkattempt.ErrOvertaken)
	})
}

func TestFailedReadOfTheKeysLastChangeDoesNotMakeAWriteOvertaken(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "first")
		time.Sleep(time.Second)
		write := &sdkattempt.Write{Client: 1, ArrivalTime: time.Now(), BodyWait: 2 * time.Second}
		time.Sleep(write.BodyWait)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.pauseSet(1)
		time.AfterFunc(5*time.Second, f.Network.Heal)
		_, err := f.client.PutVersion(sdkattempt.WithWrite(t.Context(), write), newPutRequest("key", "second"))
		require.NoError(t, err)
	})
}
