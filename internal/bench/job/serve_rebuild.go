package job

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
)

const rebuildTimeout = 10 * time.Minute

func newRebuildCase(hasTraffic bool) func(*Serve, context.Context) (string, error) {
	return func(s *Serve, ctx context.Context) (string, error) { return s.measureRebuild(ctx, hasTraffic) }
}

// measureRebuild restarts a node without its shards, and times how long the cluster takes to be healthy again.
func (s *Serve) measureRebuild(ctx context.Context, hasTraffic bool) (line string, err error) {
	cluster, isPoolstore := s.Cluster.(*target.Poolstore)
	if !isPoolstore {
		return "not measured for this store", nil
	}
	if s.large == nil {
		if _, err := s.measureLargePut(ctx); err != nil {
			return "", err
		}
	}
	node, err := s.selectFaultyNode(ctx, cluster, true)
	if err != nil {
		return "", err
	}
	if err := syscall.Kill(node.PID, syscall.SIGKILL); err != nil {
		return "", err
	}
	if err := target.RetryUntil(
		ctx, time.Minute, func() error { return os.RemoveAll(filepath.Join(node.Drives[0], "extents")) },
	); err != nil {
		return "", err
	}
	repairedBefore := sumRepairedBytes(cluster)
	if err := cluster.StartNode(ctx, node.Name); err != nil {
		return "", err
	}
	startTime := time.Now()
	if hasTraffic {
		traffic := s.startSteadyWrites(ctx)
		defer func() {
			result := traffic.Stop()
			total := result.Timeline.Summarize(nil).GetTotal()
			line += fmt.Sprintf(", clients' p50 %.2f ms, p99 %.2f ms", report.GetMilliseconds(total, 0.5),
				report.GetMilliseconds(total, 0.99))
			err = errors.Join(err, result.Err())
		}()
	}
	err = target.RetryUntil(ctx, rebuildTimeout, func() error { return checkHealth(ctx, cluster) })
	seconds, megabytes := time.Since(startTime).Seconds(), (sumRepairedBytes(cluster)-repairedBefore)/1e6
	return fmt.Sprintf("%8.0f MB/s, %.0f MB in %.1f s from the restart", megabytes/seconds, megabytes, seconds), err
}

func sumRepairedBytes(cluster *target.Poolstore) (total float64) {
	for _, node := range cluster.GetNodes() {
		total += cluster.SumNodeMetrics(node)["poolstore_extent_repaired_bytes_total"]
	}
	return total
}

func checkHealth(ctx context.Context, cluster *target.Poolstore) error {
	output, runErr := cluster.Run(ctx, "status", "--json")
	var status struct {
		Health   string
		Problems []string
	}
	if err := json.Unmarshal(output, &status); err != nil {
		return errors.Join(runErr, err)
	}
	if status.Health != "healthy" {
		return fmt.Errorf("cluster is %s: %v", status.Health, status.Problems)
	}
	return nil
}
