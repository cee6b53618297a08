package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/repair"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	routeDrainProgress = "drain-progress"

	drainPollInterval = 500 * time.Millisecond
	// drainErrorTimeout outlasts an election and the restart of a node.
	drainErrorTimeout = time.Minute
	// drainStallTimeout outlasts the 4 minutes after which repair moves the tails that wait for a drive.
	drainStallTimeout = 10 * time.Minute
)

// drainQuery has the last progress of the sets to poll. Without any, every set is polled for the first time.
type drainQuery struct {
	Sets []repair.DrainProgress `json:"sets,omitempty"`
}

// pollDrains omits the sets that are retired by now.
func (h *Handler) pollDrains(ctx context.Context, query drainQuery) ([]repair.DrainProgress, error) {
	sets, previous := h.config.Agent.GetMap().ListLiveSets(), query.Sets
	findPrevious := func(set clustermap.SetID) int {
		return slices.IndexFunc(previous, func(progress repair.DrainProgress) bool { return progress.Set == set })
	}
	if len(previous) > 0 {
		sets = slices.DeleteFunc(sets, func(set clustermap.SetID) bool { return findPrevious(set) < 0 })
	}
	next := make([]repair.DrainProgress, len(sets))
	return next, callEverySet(ctx, sets, func(ctx context.Context, index int, set clustermap.SetID) (err error) {
		if next[index].Set = set; len(previous) > 0 {
			next[index] = previous[findPrevious(set)]
		}
		next[index], err = h.config.GetDataServices().Repair.PollDrain(ctx, next[index])
		if errors.Is(err, rpc.ErrUnknownMethod) {
			return &Error{Code: CodeInvalidRequest, Message: fmt.Sprintf(
				"a node of set %d runs the previous release, which cannot report a drain's progress; restart it with this release", set)}
		}
		return err
	})
}

// WaitUntilDrained returns once the drives have every body that was acknowledged before the call, and the archives their records.
// observe gets the number of extents that remain after each poll, with the error of a poll that has failed.
func (c *Client) WaitUntilDrained(ctx context.Context, observe func(extentCount int, pollErr error)) error {
	var sets []repair.DrainProgress
	extentCount, replyTime, progressTime := 0, time.Now(), time.Now()
	for {
		next, err := queryRoute[[]repair.DrainProgress](ctx, c, routeDrainProgress, drainQuery{sets})
		if failure, isFailure := errors.AsType[*Error](err); isFailure && (failure.Code == CodeAccessDenied || failure.Code == CodeInvalidRequest) ||
			err != nil && time.Since(replyTime) >= drainErrorTimeout {
			return err
		}
		if err == nil {
			previousCount := extentCount
			sets, extentCount, replyTime = slices.DeleteFunc(next, func(set repair.DrainProgress) bool { return set.IsComplete }), 0, time.Now()
			for _, set := range sets {
				extentCount += set.StagedExtentCount
			}
			switch {
			case len(sets) == 0:
				return nil
			case extentCount != previousCount:
				progressTime = replyTime
			case time.Since(progressTime) >= drainStallTimeout:
				return fmt.Errorf("set %d has made no progress for %s, with %d staged extents; `poolstore status` names the cause",
					sets[0].Set, drainStallTimeout, sets[0].StagedExtentCount)
			}
		}
		observe(extentCount, err)
		if err := wait.Sleep(ctx, drainPollInterval); err != nil {
			return err
		}
	}
}
