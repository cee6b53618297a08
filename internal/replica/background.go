package replica

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/codec"
)

// Background commands have entries of their own. While clients write, such an entry directly follows one of theirs,
// in the same append and fsync. It so adds no round, and is applied after their replies, while their next entry commits.
//
// The unit of cost is the time to apply one record of a sorted run. See journal/leaders-only-order.md.
const (
	// MaxBackgroundCost is the cost of one entry. It is applied in less than a commit.
	MaxBackgroundCost = 512
	// maxRoundApplyTime bounds the entries that follow one of the clients, unless there is only one.
	maxRoundApplyTime = 1600 * time.Microsecond
	// maxIdleRoundApplyTime is the same for a round without clients. The first client waits for it.
	maxIdleRoundApplyTime = 8 * maxRoundApplyTime
	// clientEntryTimeout is the time after the clients' last entry from which background commands
	// start rounds of their own. It exceeds the longest pacing interval.
	clientEntryTimeout = 25 * time.Millisecond
)

// BackgroundCommand is a command that no client waits for.
type BackgroundCommand struct {
	Data []byte
	// Cost should not exceed MaxBackgroundCost.
	Cost int
	// Priority, unless it is zero, multiplies the rate at which the gate admits such commands.
	Priority float64
	// Distribution, if set, is the result of DistributePayload for the end of Data.
	Distribution Distribution
}

// ProposeBackground is Propose for a command that yields to all others. It first passes the gate, in the class of ctx.
func (g *Group) ProposeBackground(ctx context.Context, command BackgroundCommand) (any, error) {
	if len(command.Data) > MaxProposalBytes {
		return nil, ErrTooLarge
	}
	if err := g.gate.Wait(ctx, float64(command.Cost)*g.costs.getUnitSeconds()/cmp.Or(command.Priority, 1)); err != nil {
		return nil, err
	}
	return awaitOutcome(ctx, func(done func(any, error)) {
		data := codec.AppendBytes(nil, command.Data)
		batch := &proposalBatch{
			data: data, size: len(data), callbacks: []func(any, error){done}, backgroundCost: max(command.Cost, 1),
			reference: newPayloadReference(command.Distribution, data),
		}
		if isFirst, err := g.proposals.pushBackground(batch); err != nil {
			done(nil, err)
		} else if isFirst {
			g.events.wakeConsumer()
		}
	})
}

// popBackgroundBatches returns those of the next round. There are none while those of two rounds are not yet applied.
func (l *raftLoop) popBackgroundBatches() []*proposalBatch {
	if l.storage.AppliedIndex < l.leadership.backgroundIndexes[0] {
		return nil
	}
	if l.group.gate.HasClients() {
		return l.group.proposals.popBackground(l.group.costs.estimateCost(maxRoundApplyTime))
	}
	return l.group.proposals.popBackground(l.group.costs.estimateCost(maxIdleRoundApplyTime))
}

// advanceBackground proposes the background commands that have no entry of the clients to follow.
func (l *raftLoop) advanceBackground() time.Time {
	for l.mayPropose() && l.group.proposals.hasBackground() {
		dueTime := l.pacing.entries.GetLastTime().Add(clientEntryTimeout)
		if l.group.gate.HasClients() && l.now.Before(dueTime) {
			return dueTime
		}
		batches := l.popBackgroundBatches()
		if len(batches) == 0 || !l.appendBatches(batches) {
			break
		}
	}
	return time.Time{}
}

// recordClientDelay gives the gate the time by which a commit exceeded an uncontended one, and its wait for the applier.
func (a *applier) recordClientDelay(batches []*proposalBatch) {
	for _, batch := range batches {
		if !batch.isBackground() {
			a.group.gate.RecordDelay(batch.commitDelay + time.Since(batch.commitTime))
		}
	}
}

// registerGateMetrics exports the state of the gate with the lowest rate among the sets that the node leads.
func (h *Host) registerGateMetrics(registerer prometheus.Registerer) {
	type gateState struct {
		admission.Statistics
		unitSeconds float64
	}
	getStatistics := func() (lowest gateState) {
		h.mutex.RLock()
		defer h.mutex.RUnlock()
		for id, g := range h.groups {
			s := g.gate.GetStatistics()
			if s.Rate /= g.costs.getUnitSeconds(); id != ControlGroup && g.IsLeader() && (lowest.Rate == 0 || s.Rate < lowest.Rate) {
				lowest = gateState{s, g.costs.getUnitSeconds()}
			}
		}
		return lowest
	}
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "poolstore_raft_admitted_records_per_second",
		Help: "Rate at which a set that the node leads admits imports, removals and relocations while it has clients.",
	}, func() float64 { return getStatistics().Rate })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "poolstore_raft_queue_delay_seconds",
		Help: "Recent excess of that set's commits over an uncontended one, while it held background work back.",
	}, func() float64 { return getStatistics().Delay.Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "poolstore_raft_background_record_seconds",
		Help: "Recent time in which that set's leader applied one record of background work.",
	}, func() float64 { return getStatistics().unitSeconds })
}
