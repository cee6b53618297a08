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

const (
	secondsBeforeFault = 2
	faultSeconds       = 6
	// A slow node runs for slowRunTime of every slowPeriod.
	slowRunTime = 20 * time.Millisecond
	slowPeriod  = 100 * time.Millisecond
)

// fault is a case in which one node fails while the small workload runs through the others.
type fault struct {
	// inject keeps node faulty until faultContext ends. It returns the function that restores the node.
	inject func(faultContext context.Context, cluster *target.Poolstore, node target.Node) (restoreFunc, error)
	// hitsFollower selects a voter and shard holder of the busiest set in place of its leader.
	hitsFollower bool
	// atPeak sends as fast as the connections allow, and not at Serve.Rate.
	atPeak bool
}

type restoreFunc func(context.Context) error

func killProcess(faultContext context.Context, cluster *target.Poolstore, node target.Node) (restoreFunc, error) {
	err := syscall.Kill(node.PID, syscall.SIGKILL)
	<-faultContext.Done()
	return func(ctx context.Context) error { return cluster.StartNode(ctx, node.Name) }, err
}

func pauseProcess(faultContext context.Context, _ *target.Poolstore, node target.Node) (restoreFunc, error) {
	err := syscall.Kill(node.PID, syscall.SIGSTOP)
	<-faultContext.Done()
	return func(context.Context) error { return syscall.Kill(node.PID, syscall.SIGCONT) }, err
}

func slowProcess(faultContext context.Context, _ *target.Poolstore, node target.Node) (_ restoreFunc, err error) {
	for err == nil && faultContext.Err() == nil {
		err = syscall.Kill(node.PID, syscall.SIGSTOP)
		time.Sleep(slowPeriod - slowRunTime)
		err = errors.Join(err, syscall.Kill(node.PID, syscall.SIGCONT))
		time.Sleep(slowRunTime)
	}
	return func(context.Context) error { return nil }, err
}

func newFaultCase(injected fault) func(*Serve, context.Context) (string, error) {
	return func(s *Serve, ctx context.Context) (string, error) { return s.measureFault(ctx, injected) }
}

// measureFault reports the longest request and each second's p99 around the start of a fault.
func (s *Serve) measureFault(ctx context.Context, injected fault) (string, error) {
	cluster, isPoolstore := s.Cluster.(*target.Poolstore)
	if !isPoolstore {
		return "not measured for this store", nil
	}
	node, err := s.selectFaultyNode(ctx, cluster, injected.hitsFollower)
	if err != nil {
		return "", err
	}
	endpoints := target.ListEndpoints(cluster, "")
	if err := s.small.SetEndpoints(
		slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool { return endpoint == node.Endpoint }),
	); err != nil {
		return "", err
	}
	var traffic *bench.Traffic
	if injected.atPeak {
		traffic = s.small.StartTraffic(ctx, bench.TrafficOptions{Workload: new(bench.Small())})
	} else {
		traffic = s.startSteadyMix(ctx)
	}
	defer traffic.Stop()
	faultTime := time.Now().Add((secondsBeforeFault + 1) * time.Second).Round(time.Second)
	if err := wait.Sleep(ctx, time.Until(faultTime)); err != nil {
		return "", err
	}
	faultContext, cancel := context.WithTimeout(ctx, faultSeconds*time.Second)
	defer cancel()
	restore, err := injected.inject(faultContext, cluster, node)
	result := traffic.Stop()
	return formatFaultTimeline(
		result,
		faultTime,
	), errors.Join(err, restore(ctx), result.Err(), s.small.SetEndpoints(endpoints))
}

// selectFaultyNode finds the busiest leader, or the busiest follower in its pool, with a short burst of writes.
func (s *Serve) selectFaultyNode(
	ctx context.Context, cluster *target.Poolstore, selectsFollower bool,
) (target.Node, error) {
	nodes := cluster.GetNodes()
	readMetrics := func() (metrics []map[string]float64) {
		for _, node := range nodes {
			metrics = append(metrics, cluster.SumNodeMetrics(node))
		}
		return metrics
	}
	before, traffic := readMetrics(), s.startSteadyWrites(ctx)
	err := errors.Join(wait.Sleep(ctx, 300*time.Millisecond), traffic.Stop().Err())
	after := readMetrics()
	findBusiest := func(metric string, isEligible func(target.Node) bool) (busiest target.Node) {
		largestIncrease := 0.0
		for index, node := range nodes {
			if increase := after[index][metric] - before[index][metric]; increase > largestIncrease && isEligible(node) {
				busiest, largestIncrease = node, increase
			}
		}
		if largestIncrease == 0 {
			err = errors.Join(err, fmt.Errorf("%s did not increase on any eligible node", metric))
		}
		return busiest
	}
	selected := findBusiest("poolstore_raft_proposals_total", func(target.Node) bool { return true })
	if leader := selected; selectsFollower {
		// Writes wait for the followers that journal their bodies, so losing one of those costs the most.
		selected = findBusiest("poolstore_extent_journal_bytes_total",
			func(node target.Node) bool { return node.Pool == leader.Pool && node.Name != leader.Name })
	}
	return selected, err
}

func formatFaultTimeline(result *bench.Result, faultTime time.Time) string {
	total := result.Timeline.Summarize(nil).GetTotal()
	line := fmt.Sprintf("%8.0f requests/s, longest %.0f ms; p99 in ms by second:",
		float64(total.Count)/result.End.Sub(result.Start).Seconds(), report.GetMilliseconds(total, 1))
	for offset := int64(-secondsBeforeFault); offset < faultSeconds; offset++ {
		if offset == 0 {
			line += " (fault)"
		}
		line += fmt.Sprintf(" %.0f", report.GetMilliseconds(result.Timeline[faultTime.Unix()+offset].GetTotal(), 0.99))
	}
	return line
}
