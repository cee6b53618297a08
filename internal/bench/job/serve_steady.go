package job

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
)

// smallWriteShare is the share of writes and deletes in the traffic of bench.Small.
const smallWriteShare = 0.8

// startSteadyWrites starts the writes and deletes of the small workload, open-loop at s.Rate.
func (s *Serve) startSteadyWrites(ctx context.Context) *bench.Traffic {
	workload, mix := bench.Small(), bench.Mix{}
	for _, operation := range []bench.Operation{bench.Put, bench.PutMarker, bench.DeleteVersion} {
		mix[operation] = workload.Mix[operation]
	}
	workload.Mix = mix
	return s.small.StartTraffic(ctx, bench.TrafficOptions{Rate: s.Rate, Workload: &workload})
}

// startSteadyMix is startSteadyWrites with the workload's reads in addition.
func (s *Serve) startSteadyMix(ctx context.Context) *bench.Traffic {
	return s.small.StartTraffic(ctx, bench.TrafficOptions{Rate: s.Rate / smallWriteShare, Workload: new(bench.Small())})
}

func (s *Serve) measureSteady(ctx context.Context, startTraffic func(context.Context) *bench.Traffic) (string, error) {
	line, result, err := s.measureTraffic(ctx, func() *bench.Traffic { return startTraffic(ctx) })
	worst := 0.0
	for _, second := range result.Timeline {
		worst = max(worst, report.GetMilliseconds(second.GetTotal(), 0.99))
	}
	return fmt.Sprintf("%s, worst second's p99 %.0f ms", line, worst), err
}
