package replica

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/replica/recovery"
	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

var logFlag = flag.Bool("replica.log", false, "print the replicas' logs")

type nodeID = clustermap.NodeID

// chainState counts and hashes all commands in order.
type chainState struct{ AppliedIndex, CommandCount, Hash uint64 }

func (s chainState) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, s) // cannot fail for a fixed-size struct
	return data
}

type chainMachine struct {
	cluster *testCluster
	fs      drive.FS
	mutex   sync.Mutex
	state   chainState
}

func (m *chainMachine) getState() chainState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *chainMachine) Apply(commands []Command, lastIndex uint64) error {
	if getDuration := m.cluster.getApplyDuration.Load(); getDuration != nil {
		time.Sleep((*getDuration)(commands)) // without the mutex, for which simulated time does not wait
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if observe := m.cluster.observeApply.Load(); observe != nil {
		(*observe)(commands)
	}
	for i, command := range commands {
		m.state.CommandCount++
		m.state.Hash = xxh3.HashSeed(command.Data, m.state.Hash)
		commands[i].Result = m.state.CommandCount
		if hash, _ := m.cluster.hashes.LoadOrStore(m.state.CommandCount, m.state.Hash); hash != m.state.Hash &&
			!m.cluster.mayDiverge.Load() {
			m.cluster.test.Errorf("replicas diverge at command %d, index %d", m.state.CommandCount, command.Index)
			return errors.New("diverged")
		}
	}
	m.state.AppliedIndex = lastIndex
	return nil
}

func (m *chainMachine) GetAppliedIndex() uint64 { return m.getState().AppliedIndex }

func (m *chainMachine) GetPositionSkips() clustermap.PositionSkips { return nil }

func (m *chainMachine) Flush() (uint64, error) {
	state := m.getState()
	return state.AppliedIndex, drive.WriteFile(m.fs, "state", 1, state.encode())
}

func (m *chainMachine) OpenSnapshot() (Snapshot, error) {
	data := append(make([]byte, m.cluster.snapshotPaddingBytes), m.getState().encode()...)
	return io.NopCloser(bytes.NewReader(data)).(Snapshot), nil
}

func (m *chainMachine) Restore(stream io.Reader) error {
	if wrap := m.cluster.wrapNextSnapshot.Swap(nil); wrap != nil {
		stream = (*wrap)(stream)
	}
	data, err := io.ReadAll(stream)
	if err != nil {
		return err
	}
	m.cluster.restoreCount.Add(1)
	if err := drive.WriteFile(m.fs, "state", 1, data[m.cluster.snapshotPaddingBytes:]); err != nil {
		return err
	}
	return m.load()
}

func (m *chainMachine) load() error {
	data, err := drive.ReadFile(m.fs, "state", 1)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, err = binary.Decode(data, binary.BigEndian, &m.state)
	return err
}

// testWitness answers like a control group in a cluster of one pool.
type testWitness struct {
	cluster *testCluster
	node    nodeID
}

func (w testWitness) GetDriveMarks() recovery.DriveMarks {
	stored, _ := w.cluster.storedCommits.LoadOrStore(w.node, clustermap.CommitMark{})
	return recovery.DriveMarks{Stored: stored.(clustermap.CommitMark)}
}

func (w testWitness) PollWitnesses(context.Context) recovery.WitnessPoll {
	if hook := w.cluster.onWitnessQuery.Load(); hook != nil {
		(*hook)(w.node)
	}
	if w.cluster.isWitnessDown.Load() {
		return recovery.WitnessPoll{}
	}
	mark := clustermap.CommitMark{Index: w.cluster.witnessedCommit.Load(), HistoryID: w.cluster.witnessedHistoryID.Load()}
	if mark.HistoryID != 0 {
		mark.Generation = 1
	}
	return recovery.WitnessPoll{Control: &recovery.ControlReply{Mark: mark}}
}

type testReplica struct {
	*Group
	machine *chainMachine
}

// testCluster runs one group. Only the test's goroutine may start and stop replicas.
type testCluster struct {
	test     *testing.T
	network  *rpctest.Cluster
	random   *rand.Rand
	disks    map[nodeID]*drivetest.FS
	replicas []atomic.Pointer[testReplica] // by node ID
	voters   atomic.Pointer[[]nodeID]

	hashes               sync.Map // command count to hash
	acknowledgedCount    atomic.Uint64
	storedCommits        sync.Map // of clustermap.CommitMark by node
	witnessedCommit      atomic.Uint64
	witnessedHistoryID   atomic.Uint64
	isWitnessDown        atomic.Bool
	observeApply         atomic.Pointer[func([]Command)]
	processorCount       int // of the nodes that start later
	stealShares          atomic.Pointer[map[nodeID]float64]
	getApplyDuration     atomic.Pointer[func([]Command) time.Duration]
	onWitnessQuery       atomic.Pointer[func(nodeID)]
	wrapNextSnapshot     atomic.Pointer[func(io.Reader) io.Reader]
	mayDiverge           atomic.Bool
	restoreCount         atomic.Int64
	snapshotPaddingBytes int
	initialVoterCount    int
	format               atomic.Uint32 // the newest, unless set
	keepsSuperseded      bool          // of the replicas that start from now on
	logBytes             int64         // of the replicas that start from now on, unless zero
	getSpace             func() reserve.Space
}

// runCluster runs body in a synctest bubble, with nodes 1 to voterCount as the voters.
func runCluster(t *testing.T, nodeCount, voterCount int, body func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			test: t, network: rpctest.NewCluster(t, nodeCount), random: rand.New(rand.NewPCG(1, 1)),
			disks: map[nodeID]*drivetest.FS{}, replicas: make([]atomic.Pointer[testReplica], nodeCount+1),
			initialVoterCount: voterCount,
		}
		c.network.SetConditions(rpctest.Conditions{Delay: 200 * time.Microsecond})
		c.setVoters(c.getNodes()[:voterCount]...)
		defer func() { c.crash(c.getNodes()...) }()
		for _, node := range c.getNodes() {
			c.disks[node] = drivetest.NewFS()
			c.start(node)
		}
		c.waitUntilSettled()
		body(t, c)
	})
}

func (c *testCluster) getNodes() []nodeID {
	var nodes []nodeID
	for node := 1; node < len(c.replicas); node++ {
		nodes = append(nodes, nodeID(node))
	}
	return nodes
}

func (c *testCluster) setVoters(nodes ...nodeID)           { c.voters.Store(&nodes) }
func (c *testCluster) getReplica(node nodeID) *testReplica { return c.replicas[node].Load() }

// start makes all nodes listen before any replica dials, because a refused dial also fails the calls that follow it.
func (c *testCluster) start(nodes ...nodeID) {
	for _, node := range nodes {
		c.network.RestartNode(node)
	}
	for _, node := range nodes {
		config := HostConfig{ProcessorCount: c.processorCount, Transport: c.network.GetTransport(node)}
		config.GetStealShares = func() (recent, peak float64) {
			if shares := c.stealShares.Load(); shares != nil {
				return (*shares)[node], (*shares)[node]
			}
			return 0, 0
		}
		if *logFlag {
			config.Logger = slog.New(slog.NewTextHandler(c.test.Output(),
				&slog.HandlerOptions{Level: slog.LevelDebug})).With("node", node)
		}
		machine := &chainMachine{cluster: c, fs: c.disks[node]}
		require.NoError(c.test, machine.load())
		group, err := NewHost(config).StartGroup(GroupConfig{
			ID: 7, Node: node, FS: c.disks[node], Directory: "log", StateMachine: machine,
			MayBootstrap: int(node) <= c.initialVoterCount, LogBytes: cmp.Or(c.logBytes, 256<<10),
			GetVoters: func() []nodeID { return *c.voters.Load() },
			GetFormat: func() clustermap.FormatVersion {
				return cmp.Or(clustermap.FormatVersion(c.format.Load()), clustermap.NewestFormatVersion)
			},
			HasConflict: bytes.Equal, KeepsSuperseded: c.keepsSuperseded,
			Witness: testWitness{c, node}, GetSpace: c.getSpace,
		})
		require.NoError(c.test, err)
		c.replicas[node].Store(&testReplica{group, machine})
	}
}

// crash cuts the power of all given nodes at once.
func (c *testCluster) crash(nodes ...nodeID) {
	synctest.Wait()
	for _, node := range nodes {
		c.network.Crash(rpctest.GetAddress(node))
		c.disks[node] = c.disks[node].CrashClone(c.random)
		c.getReplica(node).cancel(errClosed)
	}
	for _, node := range nodes {
		require.NoError(c.test, c.getReplica(node).Close())
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.test.Helper()
	waittest.WaitUntil(c.test, 90*time.Second, 10*time.Millisecond, "there is "+description, func() error { return waittest.Check(condition(), c) })
}

// String describes each replica.
func (c *testCluster) String() (description string) {
	for _, node := range c.getNodes() {
		description += fmt.Sprintf("\nnode %d: %+v, error %v", node, c.getReplica(node).GetStatus(), c.getReplica(node).Err())
	}
	return description
}

// findLeader returns the leader with the highest term, or zero.
func (c *testCluster) findLeader() (leader nodeID) {
	var term uint64
	for _, node := range c.getNodes() {
		if status := c.getReplica(node).GetStatus(); status.Role == RoleLeader && status.Term > term {
			leader, term = node, status.Term
		}
	}
	return leader
}

// waitUntilSettled waits until exactly the desired voters vote and have applied every acknowledged command.
func (c *testCluster) waitUntilSettled() {
	c.test.Helper()
	expected, acknowledged := slices.Sorted(slices.Values(*c.voters.Load())), c.acknowledgedCount.Load()
	c.waitUntil("a settled group", func() bool {
		return slices.Contains(expected, c.findLeader()) && !slices.ContainsFunc(expected, func(node nodeID) bool {
			replica := c.getReplica(node)
			status := replica.GetStatus()
			return status.Role != RoleLeader && status.Role != RoleFollower || status.Leader == 0 ||
				!slices.Equal(status.Voters, expected) || len(status.Learners) > 0 ||
				replica.machine.getState().CommandCount < acknowledged
		})
	})
}

func (c *testCluster) proposeAt(node nodeID) error {
	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
	defer cancel()
	result, err := c.getReplica(node).Propose(ctx, binary.AppendUvarint(nil, rand.Uint64()))
	if err == nil {
		c.recordAcknowledgement(result.(uint64))
	}
	return err
}

func (c *testCluster) recordAcknowledgement(commandCount uint64) {
	for {
		if old := c.acknowledgedCount.Load(); c.acknowledgedCount.CompareAndSwap(old, max(old, commandCount)) {
			return
		}
	}
}

// commitCommands commits count commands in turn and returns how long that took.
func (c *testCluster) commitCommands(count int) time.Duration {
	c.test.Helper()
	start := time.Now()
	for range count {
		c.waitUntil("a commit", func() bool {
			leader := c.findLeader()
			return leader != 0 && c.proposeAt(leader) == nil
		})
	}
	return time.Since(start)
}

func (c *testCluster) isolate(nodes ...nodeID) {
	var inside, outside []string
	for _, node := range c.getNodes() {
		if slices.Contains(nodes, node) {
			inside = append(inside, rpctest.GetAddress(node))
		} else {
			outside = append(outside, rpctest.GetAddress(node))
		}
	}
	c.network.Partition(inside, outside)
}
