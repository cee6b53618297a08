package migration

import (
	"context"
	"errors"
	"math"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/throttle"
)

// throttledStepRecords keeps each step of a throttled walk near a millisecond of CPU
// or drive time. Clients notice the length of a burst more than the mean load.
const throttledStepRecords = 256

// Each step pays its share of a record's cost, so the throttle spaces all steps evenly.
const (
	copyCostShare    = 0.375
	verifyCostShare  = 0.125
	catalogCostShare = 0.5
)

type turnRequest struct {
	Pass uint64
	Work throttle.Work
}

// handleAwaitTurn admits a worker's next step. Its error is also how a worker
// learns that the pass has ended.
func (s *Service) handleAwaitTurn(_ context.Context, _ clustermap.NodeID, request turnRequest) (isThrottled bool, err error) {
	found, isActive := s.passes.Load(request.Pass)
	if !isActive {
		return false, errors.New("pass of the walk has ended")
	}
	p := found.(*pass)
	return p.limiter.IsLimited(), p.limiter.Wait(p.ctx, request.Work)
}

func (w *worker) requestTurn(ctx context.Context, work throttle.Work) (isThrottled bool, err error) {
	return rpc.CallJSON[bool](ctx, w.config.Transport, w.leader, rpc.ClassInteractive, methodAwaitTurn, turnRequest{w.pass, work})
}

// awaitTurn returns when the source's leader admits a step.
func (w *worker) awaitTurn(ctx context.Context, work throttle.Work, costShare float64) error {
	work.Records = int64(costShare * float64(work.Records))
	_, err := w.requestTurn(ctx, work)
	return err
}

func (w *worker) chooseStepSize(ctx context.Context) error {
	isThrottled, err := w.requestTurn(ctx, throttle.Work{})
	if w.stepRecords = math.MaxInt; isThrottled {
		w.stepRecords = throttledStepRecords
	}
	return err
}

// limitWriterSteps makes writer handle about w.stepRecords of bodies at a time.
func (w *worker) limitWriterSteps(writer *extent.Writer, bodies []bodyPosition) {
	if len(bodies) <= w.stepRecords {
		return
	}
	meanBytes := w.bodyOffsets[bodies[len(bodies)-1].entryIndex] / int64(len(bodies)-1)
	work := throttle.Work{Records: int64(w.stepRecords)}
	writer.LimitSteps(meanBytes*work.Records, func(ctx context.Context) error { return w.awaitTurn(ctx, work, verifyCostShare) })
}
