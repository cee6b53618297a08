package replica

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

var seedCountFlag = flag.Int("replica.seeds", 24, "number of seeds of TestRandomFaults")

// TestRandomFaults checks that replicas never diverge, that no acknowledged
// command is lost, that barriers are linearizable and that the group always recovers.
func TestRandomFaults(t *testing.T) { runRandomFaults(t, (*testCluster).runClient) }

func TestRandomFaultsWithDistributedPayloads(t *testing.T) {
	runRandomFaults(t, (*testCluster).runClient, (*testCluster).runPayloadAuthor)
}

// runRandomFaults runs each of workloads on each node.
func runRandomFaults(t *testing.T, workloads ...func(*testCluster, context.Context, nodeID)) {
	for seed := range uint64(*seedCountFlag) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 7, 5, func(t *testing.T, c *testCluster) {
				c.random = rand.New(rand.NewPCG(seed, 0))
				ctx, cancel := context.WithCancel(t.Context())
				var clients sync.WaitGroup
				defer clients.Wait()
				defer cancel()
				for _, node := range c.getNodes() {
					for _, runWorkload := range workloads {
						clients.Go(func() { runWorkload(c, ctx, node) })
					}
				}
				for range 3 {
					c.injectFaults()
					c.commitCommands(1)
					c.waitUntilSettled()
				}
			})
		})
	}
}

func (c *testCluster) runClient(ctx context.Context, node nodeID) {
	for ; ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
		if c.proposeAt(node) != nil {
			time.Sleep(100 * time.Millisecond)
		}
		replica, expected := c.getReplica(node), c.acknowledgedCount.Load()
		if replica.ReadBarrier(ctx) == nil {
			if count := replica.machine.getState().CommandCount; count < expected {
				c.test.Errorf("node %d read %d commands after %d were acknowledged", node, count, expected)
				return
			}
		}
	}
}

// runPayloadAuthor proposes background commands, whose payloads it distributes, while node leads.
func (c *testCluster) runPayloadAuthor(ctx context.Context, node nodeID) {
	followers := slices.DeleteFunc(c.getNodes(), func(other nodeID) bool { return other == node })
	for ; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
		replica := c.getReplica(node)
		if !replica.IsLeader() {
			continue
		}
		replica.gate.RecordClient()
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		payload := fmt.Appendf(nil, "node %d at %v", node, time.Now())
		result, err := replica.ProposeBackground(ctx, BackgroundCommand{
			Data:         append([]byte("header"), payload...),
			Distribution: DistributePayload(ctx, replica.host.transport, replica.config.ID, followers, payload),
		})
		cancel()
		if err == nil {
			c.recordAcknowledgement(result.(uint64))
		}
	}
}

// injectFaults makes a series of faults, in which at most two disks lose state, and then ends them.
func (c *testCluster) injectFaults() {
	random, nodes := c.random, c.getNodes()
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	oldDisks := map[nodeID]*drivetest.FS{nodes[0]: drivetest.NewFS(), nodes[1]: c.disks[nodes[1]].CrashClone(nil)}
	crash := func(nodes ...nodeID) {
		for _, node := range nodes {
			require.NoError(c.test, c.getReplica(node).Err())
		}
		c.crash(nodes...)
	}
	for range 12 {
		node, other, damaged := nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))], nodes[random.IntN(2)]
		if leader := c.findLeader(); random.IntN(2) == 0 && leader != 0 {
			node = leader
		}
		kind := random.IntN(12)
		c.test.Logf("%s: fault %d, nodes %d, %d and %d", time.Now().Format("04:05.000"), kind, node, other, damaged)
		switch kind {
		case 0:
			crash(node)
			c.start(node)
		case 1:
			crash(nodes...)
			c.start(nodes...)
		case 2, 3:
			crash(damaged)
			c.disks[damaged] = oldDisks[damaged].CrashClone(nil)
			c.start(damaged)
		case 4:
			oldDisks[damaged] = c.disks[damaged].CrashClone(random)
		case 5:
			c.isolate(node, other)
		case 6:
			c.network.Block(rpctest.GetAddress(other), rpctest.GetAddress(node))
		case 7:
			c.network.SetConditions(rpctest.Conditions{
				Jitter: time.Duration(1+random.IntN(60)) * time.Millisecond, DuplicateMessages: 0.1,
			})
		case 8:
			first := random.IntN(3)
			c.setVoters(nodes[first : first+5]...)
		case 9:
			delay := time.Duration(random.IntN(100)) * time.Millisecond
			c.disks[node].SetFaultHook(func(drivetest.Operation, string) error {
				time.Sleep(delay)
				return nil
			})
		default:
			c.network.Heal()
		}
		time.Sleep(time.Duration(random.IntN(1<<random.IntN(13))) * time.Millisecond)
	}
	c.network.Heal()
}
