package stripeio

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// minJournalHedge is several syncs of an SSD, and less than the latency that clients expect of a small write.
	minJournalHedge = 15 * time.Millisecond
	// minLastCopyHedge is above the jitter of an idle SSD's sync and of the scheduler.
	minLastCopyHedge = 4 * time.Millisecond
	// A copy is slow if it takes half as long again as the batch's median, and minSlowCopyExcess more than that.
	minSlowCopyExcess = time.Millisecond
	// A journal is replaced once its slow copies outnumber its others by maxSlowScore. One that is always slow stays
	// for a tenth of a second, and one that is slow in every fifth batch for about a minute.
	maxSlowScore = 6
)

// TailReplicator writes batches of plain copies to the journals of m+1 members. Any
// members will do, because readers and repair ask all of them.
type TailReplicator struct {
	set         *members.Set
	localMember int       // or -1
	localTime   time.Time // when localMember was last the first in order
	// order lists the members by preference. One that fails, is late or is slow moves to the end.
	order      []uint8
	latency    members.LatencyEstimate
	slowScores []int // by member; see maxSlowScore
}

type journalResult struct {
	member  uint8
	latency time.Duration
	err     error
}

// NewTailReplicator returns a replicator that prefers this node's member.
func NewTailReplicator(set *members.Set) *TailReplicator {
	local := set.FindLocalMember()
	return &TailReplicator{
		set: set, localMember: local, order: base.RotateMembers(set.ListMembers(), max(local, 0)),
		slowScores: make([]int, set.CountMembers()),
	}
}

// ReplicateBatch returns when m+1 members have synced batch, or too few remain. It returns
// every member that was sent the batch, and those that have synced it.
func (r *TailReplicator) ReplicateBatch(ctx context.Context, batch []byte) (recipients, journals []uint8, failure error) {
	// A local copy saves a transfer now, and another for each read.
	if index := slices.Index(r.order, uint8(r.localMember)); index > 0 && time.Since(r.localTime) > members.StagingPenalty {
		r.order = slices.Insert(slices.Delete(r.order, index, index+1), 0, uint8(r.localMember))
	}
	if int(r.order[0]) == r.localMember {
		r.localTime = time.Now()
	}
	leaders := r.set.GetAvoidedLeaders()
	r.demoteMembers(func(member uint8) bool { return leaders.Contains(int(member)) && int(member) != r.localMember })
	r.demoteMembers(func(member uint8) bool { return !r.set.CanStage(member) || !r.set.HasStagingSpace(member) })
	results := make(chan journalResult, len(r.order))
	outstanding, required := 0, r.set.ParityShards+1
	sendBatch := func(count int) {
		for ; count > 0 && len(recipients) < len(r.order); count-- {
			member := r.order[len(recipients)]
			r.sendBatch(member, batch, len(recipients) == 0, results)
			recipients, outstanding = append(recipients, member), outstanding+1
		}
	}
	sendBatch(required)
	startTime := time.Now()
	hedge := time.NewTicker(r.latency.GetHedgeDelay(minJournalHedge))
	defer hedge.Stop()
	var remoteResults []journalResult
	var lastCopyHedge <-chan time.Time
	for len(journals) < required {
		if len(journals)+outstanding < required {
			return recipients, journals, members.ClassifyFailure(ctx, failure)
		}
		select {
		case result := <-results:
			outstanding--
			if result.err == nil {
				journals = append(journals, result.member)
				r.set.RecordReply(result.member)
				if int(result.member) != r.localMember {
					r.latency.AddSample(result.latency)
					remoteResults = append(remoteResults, result)
				}
				// Once all others have answered, the delay is not this node's own, and one more request can bypass it.
				if len(journals) == required-1 && len(recipients) == required {
					lastCopyHedge = time.After(max(minLastCopyHedge, r.latency.GetEstimate()*3/2) - time.Since(startTime))
				}
				continue
			}
			// Waiting helps against a full journal, and a full drive explains more than an absent one.
			err := r.set.RecordFailure(result.member, result.err)
			if errors.Is(err, base.ErrStagingFull) || !protocol.MatchesAny(failure, base.ErrStagingFull, base.ErrNoSpace) {
				failure = err
			}
			sendBatch(1)
		case <-lastCopyHedge:
			sendBatch(1)
		case <-hedge.C:
			if time.Since(startTime) > members.OperationTimeout {
				return recipients, journals, members.ClassifyFailure(ctx, context.DeadlineExceeded)
			}
			sendBatch(required - len(journals))
		case <-ctx.Done():
			return recipients, journals, base.ErrShuttingDown
		}
	}
	if len(recipients) > required {
		r.demoteMembers(func(member uint8) bool {
			return slices.Contains(recipients, member) && !slices.Contains(journals, member)
		})
	}
	r.demoteSlowJournals(remoteResults)
	return recipients, journals, nil
}

// demoteSlowJournals takes a batch's results in the order of their arrival. A journal that is steadily slow
// raises the hedge delay itself, so no hedge would ever replace it.
func (r *TailReplicator) demoteSlowJournals(results []journalResult) {
	for _, result := range results {
		score := &r.slowScores[result.member]
		if median := results[(len(results)-1)/2].latency; result.latency <= median*3/2+minSlowCopyExcess {
			*score = max(*score-1, 0)
		} else if *score++; *score >= maxSlowScore {
			*score = 0
			r.demoteMembers(func(member uint8) bool { return member == result.member })
		}
	}
}

func (r *TailReplicator) sendBatch(member uint8, batch []byte, isPrimary bool, results chan<- journalResult) {
	node, startTime, copyIndex := r.set.GetNode(member), time.Now(), furtherCopy
	if node == 0 {
		results <- journalResult{member: member, err: protocol.ErrNoDrive}
		return
	}
	if isPrimary {
		copyIndex = PrimaryCopy
	}
	r.set.Client.Config.Transport.CallAsync(
		node,
		rpc.ClassInteractive,
		protocol.MethodAppendTails,
		func(_ []byte, err error) {
			results <- journalResult{member, time.Since(startTime), err}
		},
		batch,
		copyIndex,
		r.set.RequestSuffix,
	)
}

func (r *TailReplicator) demoteMembers(matches func(member uint8) bool) {
	var demoted []uint8
	r.order = slices.DeleteFunc(r.order, func(member uint8) bool {
		if !matches(member) {
			return false
		}
		demoted = append(demoted, member)
		return true
	})
	r.order = append(r.order, demoted...)
}
