package replica

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
)

// raftLoop is the protocol state of a replica. One goroutine owns it.
type raftLoop struct {
	group   *Group
	storage *raftlog.Log
	state   *raftlog.State // of storage
	raft    *raft.RawNode
	bootID  []byte    // distinguishes this run of the replica from all others
	now     time.Time // read once per iteration

	appender        *appender
	dispatchedIndex uint64 // the last index given to the applier
	dispatchTime    time.Time
	hasDispatched   bool // the applier has been given entries, perhaps of a log that was discarded since
	resigned        bool
	restoring       bool // a snapshot is being fetched
	lag             followerLag

	leaderID   uint64
	raftState  raft.StateType
	leadership *leadership     // nil unless this replica leads
	followers  followerTracker // empty unless this replica leads
	leadDone   chan struct{}   // closed when the last call of Lead has returned
	election   election
	recovery   recoveryState
	reads      readState
	truncation truncation
	commitMark clustermap.CommitMark
	// unappliedMarks are the witnesses' marks that compareAppliedMarks has yet to compare.
	unappliedMarks []clustermap.CommitMark

	pacing  pacing
	timer   electionTimer
	stalls  stallDetector
	slowLog slowLogDetector

	failedTransfers transferBackoff

	stealTransferTime   time.Time // see stealReport.hasLeft
	dialledResponseTime time.Time // see isDialledResponse
	publishedMembership membership
}

func newRaftLoop(g *Group, storage *raftlog.Log) *raftLoop {
	l := &raftLoop{
		group:     g,
		storage:   storage,
		state:     &storage.State,
		followers: followerTracker{state: &storage.State},
		bootID:    codec.AppendUint64(nil, rand.Uint64()),
		now:       time.Now(),
		appender:  newAppender(g, storage),
	}
	l.reads.sequence = rand.Uint64()
	l.truncation.lastWriteTime = l.now
	l.reconcileWithStateMachine()
	l.createRawNode()
	return l
}

// createRawNode starts Raft from storage, all of whose entries must be durable.
func (l *raftLoop) createRawNode() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        l.state.ID,
		HeartbeatTick:             1,
		ElectionTick:              int(checkQuorumInterval / heartbeatInterval), // only leaders tick
		Storage:                   l.storage,
		Applied:                   l.dispatchedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             2 << 20,
		MaxCommittedSizePerReady:  16 << 20,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          8 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{l.group.logger},
	})
	if err != nil {
		panic(err)
	}
	l.raft, l.lag = node, followerLag{}
	l.updateLeader(&raft.SoftState{})
}

func (l *raftLoop) run() {
	defer close(l.group.loopDone)
	defer l.shutDown()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var timerDeadline time.Time
	for {
		select {
		case <-l.group.events.ready:
			l.now = time.Now()
		case write := <-l.appender.results:
			l.now = time.Now()
			l.finishWrite(write)
		case <-timer.C:
			l.now, timerDeadline = time.Now(), time.Time{}
		case <-l.group.ctx.Done():
			return
		}
		if deadline := l.runIteration(); timerDeadline.IsZero() || deadline.Before(timerDeadline) {
			timerDeadline = deadline
			timer.Reset(deadline.Sub(l.now))
		}
	}
}

// runIteration does all work that is due and returns the time at which more is.
func (l *raftLoop) runIteration() time.Time {
	for _, event := range l.group.events.popAll() {
		event()
		l.processReady() // so that every event sees current state in storage
	}
	l.processReady()
	next := l.now.Add(time.Hour)
	for _, advance := range [...]func(*raftLoop) time.Time{
		(*raftLoop).advanceElection,
		(*raftLoop).advanceLeadership,
		(*raftLoop).advanceGeneration,
		(*raftLoop).advanceProposals, // before the reads, which an entry may confirm
		(*raftLoop).advanceReads,
		(*raftLoop).advanceReadHedge,
		(*raftLoop).advanceBackground,
		(*raftLoop).advanceDelayedAppends,
		(*raftLoop).advanceTruncation,
	} {
		next = selectEarlier(next, advance(l))
		l.processReady()
	}
	l.startWrite()
	l.startDeferredRead()
	l.assertConsistent()
	l.publishStatus()
	return next
}

// shutDown fails all waiting callers. Raft reports storage errors by panicking,
// and they must stop this replica only.
func (l *raftLoop) shutDown() {
	if cause := recover(); cause != nil {
		err, isError := cause.(error)
		if !isError {
			err = fmt.Errorf("%v", cause)
		}
		l.group.logger.Error("Raft loop panicked", "error", err, "stack", string(debug.Stack()))
		l.group.Fail(fmt.Errorf("raft: %w", err))
	}
	l.updateLeader(&raft.SoftState{})
	l.group.notifyReaders(l.group.readers.popAll(true).callbacks, ErrNotLeader)
	l.publishStatus()
}

// step passes a message to Raft, which rejects only messages that may be dropped.
func (l *raftLoop) step(message *raftpb.Message) {
	if err := l.raft.Step(message); err != nil {
		l.group.logger.Debug("dropped a Raft message", "type", message.GetType(), "error", err)
	}
}

func (l *raftLoop) processReady() {
	for l.raft.HasReady() {
		ready := l.raft.Ready()
		if hardState := ready.HardState; hardState != nil {
			l.state.Term, l.state.Vote, l.state.Commit = hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit()
			l.clearFailedRestore()
			l.slowLog.observeCommit(l.state.Commit, l.now)
		}
		if ready.SoftState != nil {
			l.updateLeader(ready.SoftState)
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				l.queueAppend(message, ready.MustSync)
			case raft.LocalApplyThread:
				l.dispatchEntries(message)
			default:
				l.sendMessage(message)
			}
		}
		for _, state := range ready.ReadStates {
			l.confirmRead(state)
		}
		l.updateCommitMark()
	}
}

func (l *raftLoop) getRole() Role {
	switch {
	case l.group.ctx.Err() != nil:
		return RoleStopped
	case !l.isRecovered():
		return RoleRecovering
	case l.leadership != nil && l.leadership.cancel != nil:
		return RoleLeader
	case l.isCatchingUp():
		return RoleRecovering
	case l.state.Membership.IsVoter(l.state.ID):
		return RoleFollower
	case l.state.Membership.Contains(l.state.ID) || l.leaderID != 0:
		return RoleLearner
	}
	return RoleIdle
}

func (l *raftLoop) publishStatus() {
	g := l.group
	g.commitIndex.Store(l.state.Commit)
	old, role, members := g.published.Load(), l.getRole(), l.state.Membership
	if old.Role == role && old.Leader == getNode(l.leaderID) && old.Term == l.state.Term &&
		old.WaitReason == l.recovery.waitReason &&
		members.Version == l.publishedMembership.Version && members.Generation == l.publishedMembership.Generation {
		return
	}
	l.publishedMembership = members
	g.published.Store(&publishedStatus{changed: make(chan struct{}), Status: Status{
		Role: role, Leader: getNode(l.leaderID), Term: l.state.Term, Generation: members.Generation,
		Voters: getNodes(members.Voters), Learners: getNodes(members.Learners),
		WaitReason: l.recovery.waitReason,
	}})
	close(old.changed)
}

// startDeferredRead loads the entries that a lagging follower needs, and then resumes replication.
func (l *raftLoop) startDeferredRead() {
	g, read := l.group, l.storage.StartDeferredRead()
	if read == nil {
		return
	}
	g.goroutines.Go(func() {
		read.Load()
		g.events.push(func() {
			if isLoaded, err := l.storage.FinishDeferredRead(read); err != nil {
				g.Fail(fmt.Errorf("read the Raft log: %w", err))
			} else if isLoaded {
				for _, id := range l.followers.listResponsiveMembers(0, l.now)[1:] {
					l.step(&raftpb.Message{Type: new(raftpb.MsgHeartbeatResp), From: &id, Term: new(l.state.Term)})
				}
			}
		})
	})
}
