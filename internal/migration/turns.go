package migration

import (
	"context"
	"errors"
	"math"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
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

// turnClient paces one node's work for a pass.
type turnClient struct {
	*Service
	leader clustermap.NodeID
	pass   uint64
	// stepRecords is the most records that one step may handle.
	stepRecords int
}

func (c *turnClient) requestTurn(ctx context.Context, work throttle.Work) (isThrottled bool, err error) {
	return rpc.CallJSON[bool](ctx, c.config.Transport, c.leader, rpc.ClassInteractive, methodAwaitTurn, turnRequest{c.pass, work})
}

// awaitTurn returns when the source's leader admits a step.
func (c *turnClient) awaitTurn(ctx context.Context, work throttle.Work, costShare float64) error {
	work.Records = int64(costShare * float64(work.Records))
	_, err := c.requestTurn(ctx, work)
	return err
}

func (c *turnClient) chooseStepSize(ctx context.Context) error {
	isThrottled, err := c.requestTurn(ctx, throttle.Work{})
	if c.stepRecords = math.MaxInt; isThrottled {
		c.stepRecords = throttledStepRecords
	}
	return err
}

// limitWriterSteps makes writer handle about c.stepRecords of ranges at a time.
func (c *turnClient) limitWriterSteps(writer *extent.Writer, ranges record.Location) {
	if len(ranges) <= c.stepRecords {
		return
	}
	meanBytes := ranges.Size() / int64(len(ranges))
	work := throttle.Work{Records: int64(c.stepRecords)}
	writer.LimitSteps(meanBytes*work.Records, func(ctx context.Context) error { return c.awaitTurn(ctx, work, verifyCostShare) })
}
