package replica

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestLeaderSendsAPayloadOnlyToFollowersThatLackIt(t *testing.T) {
	const author, payloadBytes = 6, 40_000
	payload, followers := bytes.Repeat([]byte{1}, payloadBytes), []nodeID{2, 3, 4, 5}
	distribute := func(c *testCluster, payload []byte) Distribution {
		return DistributePayload(c.test.Context(), c.network.GetTransport(author), 7, followers, payload)
	}
	for name, test := range map[string]struct {
		prepare   func(*testCluster) Distribution
		copyCount int64
	}{
		"all hold it": {func(c *testCluster) Distribution { return distribute(c, payload) }, 0},
		"one is unreachable for the author": {func(c *testCluster) Distribution {
			c.network.Block(rpctest.GetAddress(author), rpctest.GetAddress(2))
			startTime := time.Now()
			d := distribute(c, payload)
			require.Less(c.test, time.Since(startTime), 2*minStragglerDelay)
			return d
		}, 1},
		"one has restarted": {func(c *testCluster) Distribution {
			d := distribute(c, payload)
			c.crash(2)
			c.start(2)
			c.waitUntilSettled()
			return d
		}, 1},
		"all copies have expired": {func(c *testCluster) Distribution {
			defer time.Sleep(payloadLifetime + time.Second)
			return distribute(c, payload)
		}, 4},
		"all copies differ": {func(c *testCluster) Distribution { return distribute(c, make([]byte, payloadBytes)) }, 4},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, author, 5, func(t *testing.T, c *testCluster) {
				c.commitCommands(1)
				command := BackgroundCommand{Data: append([]byte("header"), payload...), Distribution: test.prepare(c)}
				startBytes := c.network.CountSentBytes(rpctest.GetAddress(1))
				result, err := c.getReplica(1).ProposeBackground(t.Context(), command)
				require.NoError(t, err)
				c.acknowledgedCount.Store(result.(uint64))
				c.waitUntilSettled()
				require.Equal(t, test.copyCount, (c.network.CountSentBytes(rpctest.GetAddress(1))-startBytes)/payloadBytes)

				c.crash(c.getNodes()...) // Each log must hold the whole command.
				c.start(c.getNodes()...)
				c.waitUntilSettled()
			})
		})
	}
}

// runMixedLoad runs 64 clients and backgroundCount proposers of background commands
// for one second, and returns how many commands of each kind were applied.
func runMixedLoad(c *testCluster, class admission.Class, backgroundCount int) (clientTotal, backgroundTotal int64) {
	leader, endTime := c.getReplica(1), time.Now().Add(time.Second)
	var proposers sync.WaitGroup
	var counts [2]atomic.Int64
	for index := range 64 + backgroundCount {
		proposers.Go(func() {
			for time.Now().Before(endTime) {
				var err error
				if leader.gate.RecordClient(); index < 64 {
					_, err = leader.Propose(context.Background(), []byte("client"))
				} else {
					_, err = leader.ProposeBackground(admission.WithClass(context.Background(), class),
						BackgroundCommand{Data: []byte("background"), Cost: MaxBackgroundCost})
				}
				if !assert.NoError(c.test, err) {
					return
				}
				counts[min(index/64, 1)].Add(1)
			}
		})
	}
	proposers.Wait()
	return counts[0].Load(), counts[1].Load()
}

func TestBackgroundCommandsYieldToClients(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.observeApply.Store(new(func(commands []Command) {
			for i, command := range commands {
				if command.Local && i > 0 && string(command.Data) == "background" {
					t.Errorf("the reply to %q waits for a later background command", commands[i-1].Data)
				}
			}
		}))
		referenceCount, _ := runMixedLoad(c, admission.ClassClient, 0)
		startIndex := c.getReplica(1).GetStatus().CommitIndex
		clientCount, backgroundCount := runMixedLoad(c, admission.ClassClient, 16)
		require.Greater(t, clientCount, referenceCount*9/10)
		clientEntryCount := int64(c.getReplica(1).GetStatus().CommitIndex-startIndex) - backgroundCount
		require.InDelta(t, clientEntryCount, backgroundCount, 20, "one follows each entry of the clients")

		_, admittedCount := runMixedLoad(c, admission.ClassMove, 2)
		require.InEpsilon(t, 41_600, admittedCount*MaxBackgroundCost, 0.25, "the gate needs no slow start")
	})
}

func TestLogOfASharedMachineAdmitsLess(t *testing.T) {
	getRate := func(sharesMachine bool) float64 {
		return admission.NewGate(newLogResource(minProcessorCount, sharesMachine)).GetStatistics().Rate
	}
	require.InEpsilon(t, 0.75*getRate(false), getRate(true), 1e-9)
}

func TestAdmissionFollowsTheMeasuredCostAndTheProcessors(t *testing.T) {
	const proposerCount = 16
	countAdmitted := func(unitTime time.Duration, processorCount int) (admittedCount int64) {
		runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
			c.processorCount = processorCount
			c.crash(c.getNodes()...)
			c.start(c.getNodes()...)
			c.waitUntilSettled()
			c.getApplyDuration.Store(new(func(commands []Command) (duration time.Duration) {
				for _, command := range commands {
					if string(command.Data) == "background" {
						duration += MaxBackgroundCost * unitTime
					}
				}
				return duration
			}))
			for range 8 {
				_, admittedCount = runMixedLoad(c, admission.ClassMove, proposerCount)
			}
		})
		return admittedCount - proposerCount // each has finished one command after the second
	}
	referenceCount := countAdmitted(initialUnitTime, minProcessorCount)
	assert.InEpsilon(t, 41_600, referenceCount*MaxBackgroundCost, 0.25)
	assert.InEpsilon(t, 3*referenceCount, countAdmitted(initialUnitTime/3, minProcessorCount), 0.25)
	assert.InEpsilon(t, referenceCount/2, countAdmitted(2*initialUnitTime, minProcessorCount), 0.3)
	assert.InEpsilon(t, 2*referenceCount, countAdmitted(initialUnitTime, 2*minProcessorCount), 0.25)
	require.Greater(t, countAdmitted(initialUnitTime/3, 4*minProcessorCount)*MaxBackgroundCost, int64(200_000),
		"a round takes several cheap entries")
}
