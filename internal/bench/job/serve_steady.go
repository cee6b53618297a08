package job

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/wait"
)

// startSteadyWrites starts the writes and deletes of the small workload, open-loop at s.Rate.
func (s *Serve) startSteadyWrites(ctx context.Context) *bench.Traffic {
	workload, mix := bench.Small(), bench.Mix{}
	for _, operation := range []bench.Operation{bench.Put, bench.PutMarker, bench.DeleteVersion} {
		mix[operation] = workload.Mix[operation]
	}
	workload.Mix = mix
	return s.small.StartTraffic(ctx, bench.TrafficOptions{Rate: s.Rate, Workload: &workload})
}

func (s *Serve) measureSteadyWrites(ctx context.Context) (string, error) {
	line, result, err := s.measureTraffic(ctx, func() *bench.Traffic { return s.startSteadyWrites(ctx) })
	worst := 0.0
	for _, second := range result.Timeline {
		worst = max(worst, report.GetMilliseconds(second.GetTotal(), 0.99))
	}
	return fmt.Sprintf("%s, worst second's p99 %.0f ms", line, worst), err
}

// measureFailover signals the busiest catalog leader during steady writes through the
// other nodes. It reports each second's p99, from two seconds before the signal.
func (s *Serve) measureFailover(ctx context.Context, signal syscall.Signal) (string, error) {
	const secondsBefore, secondsAfter = 2, 6
	cluster, isPoolstore := s.Cluster.(*target.Poolstore)
	if !isPoolstore {
		return "not measured for this store", nil
	}
	var proposals []float64
	for _, node := range cluster.GetNodes() {
		proposals = append(proposals, cluster.SumNodeMetrics(node)["poolstore_raft_proposals_total"])
	}
	leader := cluster.GetNodes()[slices.Index(proposals, slices.Max(proposals))]
	endpoints := target.ListEndpoints(cluster, "")
	if err := s.small.SetEndpoints(slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool { return endpoint == leader.Endpoint })); err != nil {
		return "", err
	}

	traffic := s.startSteadyWrites(ctx)
	faultTime := time.Now().Add((secondsBefore + 2) * time.Second).Truncate(time.Second)
	err := errors.Join(wait.Sleep(ctx, time.Until(faultTime)), syscall.Kill(leader.PID, signal), wait.Sleep(ctx, secondsAfter*time.Second))
	result := traffic.Stop()
	if signal == syscall.SIGSTOP {
		err = errors.Join(err, syscall.Kill(leader.PID, syscall.SIGCONT))
	} else {
		err = errors.Join(err, cluster.StartNode(ctx, leader.Name))
	}
	line := fmt.Sprintf("%8.0f ms longest request; p99 in ms by second:", report.GetMilliseconds(result.Timeline.Summarize(nil).GetTotal(), 1))
	for offset := int64(-secondsBefore); offset < secondsAfter; offset++ {
		if offset == 0 {
			line += " (fault)"
		}
		line += fmt.Sprintf(" %.0f", report.GetMilliseconds(result.Timeline[faultTime.Unix()+offset].GetTotal(), 0.99))
	}
	return line, errors.Join(err, result.Err(), s.small.SetEndpoints(endpoints))
}
