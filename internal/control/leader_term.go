package control

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/replica"
)

// leaderTerm is the leader's access to the replicated state. Every part of the coordinator shares it.
type leaderTerm struct {
	agent    *Agent
	machine  *stateMachine
	group    *replica.Group
	catalogs SetClient
	logger   *slog.Logger
	token    string          // fences the commands of earlier coordinators
	ctx      context.Context // ends with the leadership, or when a proposal's outcome is unknown
	cancel   context.CancelFunc
	// deltaLock keeps the settings unchanged from encodeCommand's check of a delta's base until the
	// delta is applied. So a stale change is an error for its caller, and never an entry that stops every voter.
	deltaLock channelLock
}

func (t *leaderTerm) getState() *controlstate.State { return t.machine.getState() }

func (t *leaderTerm) getTime() time.Time { return t.agent.config.Now().UTC() }

// commitCommand logs entry and waits until it is applied. If that fails, the entry
// might still be applied later, so the coordinator ends and its successor fences it.
func (t *leaderTerm) commitCommand(entry controlstate.Command) error {
	if entry.Operation != nil {
		entry.Operation.Truncate()
	}
	if entry.Propose != nil {
		entry.Propose.Operation.Truncate()
	}
	if refused := entry.Operation; refused != nil && refused.State == controlstate.OperationRefused {
		t.logger.Warn("refused a command", "command", refused.Kind, "operation_id", refused.ID, "reason",
			refused.Message)
	}
	if entry.Settings != nil || entry.Restore != nil {
		t.deltaLock.lock()
		defer t.deltaLock.unlock()
	}
	entry.Coordinator = t.token
	encoded, err := encodeCommand(t.getState(), &entry)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.ctx, logTimeout)
	defer cancel()
	if ctx.Err() == nil {
		isApplied, err := t.group.Propose(ctx, encoded)
		if err == nil && isApplied == true {
			return nil
		}
	}
	t.endTerm(ctx)
	return errInterrupted
}

// confirmLeadership returns once the local state includes everything that any leader has committed.
func (t *leaderTerm) confirmLeadership(ctx context.Context) bool {
	barrierCtx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	err := t.group.ReadBarrier(barrierCtx)
	if barrierCtx.Err() != nil && ctx.Err() == nil {
		t.endTerm(barrierCtx)
	}
	return err == nil && t.getState().Coordinator == t.token
}

// endTerm ends the coordinator after a failed call to its replica. If the call's ctx
// timed out, that replica is stuck, as on a hung drive, and another voter must lead.
func (t *leaderTerm) endTerm(ctx context.Context) {
	if t.cancel(); !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return
	}
	ctx, cancel := context.WithTimeout(t.agent.ctx, logTimeout)
	defer cancel()
	t.logger.Warn("resigning, because the control log does not advance", "timeout", logTimeout, "error",
		t.group.Resign(ctx))
}

// areVotersSettled reports whether the Raft membership equals m's control voters.
func (t *leaderTerm) areVotersSettled(m *clustermap.Map) bool {
	status := t.group.GetStatus()
	return len(status.Learners) == 0 && slices.Equal(status.Voters, slices.Sorted(slices.Values(clusterhealth.ListVoterNodes(m))))
}

func (t *leaderTerm) logBackgroundError(task string, err error) {
	if err != nil && t.ctx.Err() == nil {
		t.logger.Error("control task failed", "task", task, "error", err)
	}
}
