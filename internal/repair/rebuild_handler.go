package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
)

type repairRequest struct {
	Set   clustermap.SetID    `json:"Set"`
	Tasks []extent.RepairTask `json:"Tasks"`
	Class admission.Class     `json:"Class"`
	// MapEpoch keeps a node with an older map from repairing a drive that has been replaced.
	MapEpoch clustermap.Epoch `json:"MapEpoch"`
}

// repairReply carries a result together with the error, which a failed call would not.
type repairReply struct {
	extent.RepairResult
	Failure *repairFailure `json:"Failure"`
}

type repairFailure struct {
	Message         string `json:"Message"`
	IsUnavailable   bool   `json:"IsUnavailable"`
	IsUnrecoverable bool   `json:"IsUnrecoverable"`
}

func (f *repairFailure) Error() string { return f.Message }

func (f *repairFailure) Is(target error) bool {
	return f.IsUnavailable && target == extent.ErrUnavailable || f.IsUnrecoverable && target == extent.ErrUnrecoverable
}

func (s *Service) handleRepairExtents(
	ctx context.Context,
	_ clustermap.NodeID,
	request repairRequest,
) ([]repairReply, error) {
	drives, err := s.config.Extents.NewMaintainer(ctx, request.Set)
	if err != nil {
		return nil, err
	}
	if epoch := s.config.View.GetMap().Epoch; epoch < request.MapEpoch {
		s.config.View.RequestRefresh()
		return nil, fmt.Errorf(
			"%w: this node has map epoch %d, and the set's leader has %d",
			extent.ErrUnavailable,
			epoch,
			request.MapEpoch,
		)
	}
	pace := func(ctx context.Context, _ int64) error { return ctx.Err() }
	results, errs := drives.RepairExtents(admission.WithClass(ctx, request.Class), request.Tasks, pace)
	replies := make([]repairReply, len(results))
	for index, err := range errs {
		replies[index].RepairResult = results[index]
		if err != nil {
			replies[index].Failure = &repairFailure{
				err.Error(),
				errors.Is(err, extent.ErrUnavailable),
				errors.Is(err, extent.ErrUnrecoverable),
			}
		}
	}
	return replies, nil
}
