package replica

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// minReadHedgeDelay is how long a read index waits at least for its quorum before all followers are asked.
const minReadHedgeDelay = 4 * time.Millisecond

// readQuorum halves the messages of a read index: its heartbeats go only to the
// voters that were the first to confirm the previous one.
type readQuorum struct {
	targets      []uint64 // empty means all followers
	isRestricted bool     // the heartbeats that are being sent are for a read index
	context      []byte   // of those heartbeats
	responders   []uint64
	hedgeTime    time.Time // zero once all followers have been asked
}

func (q *readQuorum) admitHeartbeat(m *raftpb.Message) bool {
	if !q.isRestricted {
		return true
	}
	q.context = m.Context
	return len(q.targets) == 0 || slices.Contains(q.targets, m.GetTo())
}

func (q *readQuorum) recordResponse(m *raftpb.Message, members membership) {
	if len(m.Context) > 0 && bytes.Equal(m.Context, q.context) && len(q.responders)+1 < members.GetQuorum() &&
		members.IsVoter(m.GetFrom()) && !slices.Contains(q.responders, m.GetFrom()) {
		q.responders = append(q.responders, m.GetFrom())
	}
}

func (l *raftLoop) requestReadIndex(requestContext []byte) {
	l.raft.ReadIndex(requestContext)
	if l.leadership == nil {
		return
	}
	q := &l.leadership.readQuorum
	q.targets, q.responders, q.hedgeTime = q.responders, q.targets[:0], l.now.Add(max(minReadHedgeDelay,
		l.pacing.reads.GetHedgeDelay()))
	if len(q.targets)+1 < l.state.Membership.GetQuorum() {
		q.targets, q.hedgeTime = q.targets[:0], time.Time{}
	}
	q.isRestricted = true
	l.processReady()
	q.isRestricted = false
}

func (l *raftLoop) advanceReadHedge() time.Time {
	if l.leadership == nil || !l.reads.hasUnconfirmedBatch() {
		return time.Time{}
	}
	q := &l.leadership.readQuorum
	if !q.hedgeTime.IsZero() && !l.now.Before(q.hedgeTime) {
		q.hedgeTime = time.Time{}
		l.stepLocal(raftpb.MsgBeat, 0)
	}
	return q.hedgeTime
}
