package extent

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/rpc"
)

const minJournalHedge = 15 * time.Millisecond

// tailReplicator writes a lane's batches to the journals of m+1 members. Any
// members will do, because readers and repair ask all of them.
type tailReplicator struct {
	set *setClient
	// order lists the members by preference. One that fails or is late moves to the end.
	order   []uint8
	latency latencyEstimate
}

type journalResult struct {
	member  uint8
	latency time.Duration
	err     error
}

func newTailReplicator(set *setClient) *tailReplicator {
	members := set.listMembers()
	local := max(slices.IndexFunc(members, func(member uint8) bool {
		return set.getNode(member) == set.client.config.Transport.GetNodeID()
	}), 0)
	return &tailReplicator{set: set, order: slices.Concat(members[local:], members[:local])}
}

// replicateBatch returns when m+1 members have synced batch, or too few remain. It
// returns every member that was sent the batch.
func (r *tailReplicator) replicateBatch(ctx context.Context, batch []byte) (recipients []uint8, failure error) {
	r.demoteMembers(func(member uint8) bool { return !r.set.isWritable(member) })
	results := make(chan journalResult, len(r.order))
	outstanding, required := 0, r.set.parityShards+1
	sendBatch := func(count int) {
		for ; count > 0 && len(recipients) < len(r.order); count-- {
			member := r.order[len(recipients)]
			recipients, outstanding = append(recipients, member), outstanding+1
			r.sendBatch(member, batch, results)
		}
	}
	sendBatch(required)
	startTime := time.Now()
	hedge := time.NewTicker(r.latency.getHedgeDelay(minJournalHedge))
	defer hedge.Stop()
	var holders []uint8
	for len(holders) < required {
		if len(holders)+outstanding < required {
			return recipients, classifyFailure(ctx, failure)
		}
		select {
		case result := <-results:
			if outstanding--; result.err == nil {
				holders = append(holders, result.member)
				r.latency.addSample(result.latency)
				continue
			}
			if err := r.set.recordFailure(result.member, result.err); !errors.Is(failure, ErrNoSpace) {
				failure = err
			}
			sendBatch(1)
		case <-hedge.C:
			if time.Since(startTime) > operationTimeout {
				return recipients, classifyFailure(ctx, context.DeadlineExceeded)
			}
			sendBatch(required - len(holders))
		case <-ctx.Done():
			return recipients, errShuttingDown
		}
	}
	if len(recipients) > required {
		r.demoteMembers(func(member uint8) bool {
			return slices.Contains(recipients, member) && !slices.Contains(holders, member)
		})
	}
	return recipients, nil
}

func (r *tailReplicator) sendBatch(member uint8, batch []byte, results chan<- journalResult) {
	node, startTime := r.set.getNode(member), time.Now()
	if node == 0 {
		results <- journalResult{member: member, err: errNoDrive}
		return
	}
	r.set.client.config.Transport.CallAsync(node, rpc.ClassInteractive, methodAppendTails, func(_ []byte, err error) {
		results <- journalResult{member, time.Since(startTime), err}
	}, batch, r.set.requestSuffix)
}

func (r *tailReplicator) demoteMembers(matches func(member uint8) bool) {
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
