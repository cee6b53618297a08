package job

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	largeSize        = 64 << 20
	largeConnections = 16
)

// Serve measures one kind of request at a time, as fast as the connections allow.
type Serve struct {
	Cluster      target.Cluster
	Session      bench.Config // the template of each case's session
	Output       *log.Logger  // receives one line per case
	Duration     time.Duration
	Rate         float64 // writes and deletes per second in the open-loop cases
	VersionCount int64   // 1 KiB objects stored first
	LargeCount   int64   // 64 MiB objects

	small, large *bench.Session
	sessionCount int
}

type serveCase struct {
	name string
	run  func(*Serve, context.Context) (string, error)
}

// listServeCases puts reads before writes, so that no read meets a delete marker.
func listServeCases() []serveCase {
	timeOperation := func(operation bench.Operation, hotShare float64, keyCount uint32) func(*Serve, context.Context) (string, error) {
		return func(s *Serve, ctx context.Context) (string, error) {
			return s.measureSmall(ctx, bench.Mix{operation: 1}, hotShare, keyCount)
		}
	}
	return []serveCase{
		{"space", (*Serve).measureSpace},
		{"list", (*Serve).measureListing},
		{"get", timeOperation(bench.Get, 0, 0)},
		{"head", timeOperation(bench.Head, 0, 0)},
		{"put", timeOperation(bench.Put, 0, 0)},
		{"put-zipf", timeOperation(bench.Put, 1, 0)},
		{"get-zipf", timeOperation(bench.Get, 1, 0)},
		{"put-one-key", timeOperation(bench.Put, 0, 1)},
		{"get-one-key", timeOperation(bench.Get, 0, 1)},
		{"mix", func(s *Serve, ctx context.Context) (string, error) {
			return s.measureSmall(ctx, bench.Small().Mix, bench.Small().HotShare, 0)
		}},
		{"steady", func(s *Serve, ctx context.Context) (string, error) { return s.measureSteady(ctx, s.startSteadyWrites) }},
		{"steady-mix", func(s *Serve, ctx context.Context) (string, error) { return s.measureSteady(ctx, s.startSteadyMix) }},
		{"marker", timeOperation(bench.PutMarker, 0, 0)},
		{"delete-version", timeOperation(bench.DeleteVersion, 0, 0)},
		{"put-large", (*Serve).measureLargePut},
		{"get-large", (*Serve).measureLargeGet},
		{"rebuild", newRebuildCase(false)},
		{"rebuild-steady", newRebuildCase(true)},
		{"slow-follower", newFaultCase(fault{inject: slowProcess, hitsFollower: true})},
		{"slow-leader", newFaultCase(fault{inject: slowProcess})},
		{"pause-follower", newFaultCase(fault{inject: pauseProcess, hitsFollower: true})},
		{"pause-leader", newFaultCase(fault{inject: pauseProcess})},
		{"pause-follower-peak", newFaultCase(fault{inject: pauseProcess, hitsFollower: true, atPeak: true})},
		{"pause-leader-peak", newFaultCase(fault{inject: pauseProcess, atPeak: true})},
		{"kill-follower", newFaultCase(fault{inject: killProcess, hitsFollower: true})},
		{"kill-leader", newFaultCase(fault{inject: killProcess})},
		{"kill-follower-peak", newFaultCase(fault{inject: killProcess, hitsFollower: true, atPeak: true})},
		{"kill-leader-peak", newFaultCase(fault{inject: killProcess, atPeak: true})},
	}
}

// ListServeCaseNames returns the names of all cases, in the order in which they run.
func ListServeCaseNames() []string {
	var names []string
	for _, current := range listServeCases() {
		names = append(names, current.name)
	}
	return names
}

// Run runs the named cases. A case that fails does not stop the others.
func (s *Serve) Run(ctx context.Context, names []string) (err error) {
	s.small, err = s.openSession(1<<10, s.Session.Connections, 0)
	if err != nil {
		return err
	}
	if err := s.small.CreateBucket(ctx); err != nil {
		return err
	}
	if _, err := s.small.Load(ctx, s.VersionCount); err != nil {
		return err
	}
	for _, current := range listServeCases() {
		if !slices.Contains(names, current.name) || ctx.Err() != nil {
			continue
		}
		line, caseErr := current.run(s, ctx)
		if caseErr != nil {
			line, err = line+" FAILED", errors.Join(err, fmt.Errorf("%s: %w", current.name, caseErr))
		}
		s.Output.Printf("%-20s %s", current.name+":", line)
	}
	return errors.Join(err, ctx.Err())
}

func (s *Serve) openSession(size int64, connections, shard int) (*bench.Session, error) {
	config := s.Session
	s.sessionCount++
	config.Directory, config.Connections, config.Shard = filepath.Join(config.Directory,
		fmt.Sprint(s.sessionCount)), connections, shard
	config.Workload = bench.Workload{Name: "uniform", StoredSizes: bench.Sizes{Median: size}, VersionsPerKey: 1}
	return bench.Open(config)
}

func (s *Serve) measureSmall(ctx context.Context, mix bench.Mix, hotShare float64, keyCount uint32) (string, error) {
	if keyCount == 0 {
		keyCount = uint32(s.VersionCount)
	}
	workload := bench.Workload{
		TrafficSizes: bench.Sizes{Median: 1 << 10},
		Mix:          mix,
		HotShare:     hotShare,
		KeyCount:     keyCount,
	}
	line, _, err := s.measureTraffic(ctx,
		func() *bench.Traffic { return s.small.StartTraffic(ctx, bench.TrafficOptions{Workload: &workload}) })
	return line, err
}

func (s *Serve) measureTraffic(
	ctx context.Context, startTraffic func() *bench.Traffic,
) (line string, result *bench.Result, err error) {
	used, err := measureUsage(s.Cluster, func() error {
		traffic := startTraffic()
		err := wait.Sleep(ctx, s.Duration)
		result = traffic.Stop()
		return errors.Join(err, result.Err())
	})
	// Deletes can run out of versions before the duration ends.
	total, seconds := result.Timeline.Summarize(nil).GetTotal(), result.LastResponse.Sub(result.Start).Seconds()
	count := float64(total.Count - total.ErrorCount)
	line = fmt.Sprintf(
		"%8.0f requests/s, p50 %.2f ms, p99 %.2f ms, max %.0f ms, each: %.0f us server CPU, %.0f us client "+
			"CPU, %.0f B written, %.2f messages",
		count/seconds, report.GetMilliseconds(total, 0.5), report.GetMilliseconds(total, 0.99),
		report.GetMilliseconds(total, 1), used.CPUSeconds*1e6/count, used.clientCPUSeconds*1e6/count,
		used.DiskWriteBytes/count, used.messageCount/count)
	return line, result, err
}

func (s *Serve) measureTotalSpace() (total float64, err error) {
	space, err := measureDiskSpace(s.Cluster)
	for _, bytes := range space {
		total += float64(bytes)
	}
	return total, err
}

func (s *Serve) measureSpace(context.Context) (string, error) {
	total, err := s.measureTotalSpace()
	return fmt.Sprintf("%8.0f B on disk per 1 KiB version, logs included, with %d stored",
		total/float64(s.VersionCount), s.VersionCount), err
}

func (s *Serve) measureListing(ctx context.Context) (string, error) {
	session, err := s.openSession(0, 1, 0)
	if err != nil {
		return "", err
	}
	var counts *bench.Report
	used, err := measureUsage(s.Cluster, func() (err error) {
		counts, err = session.CountVersions(ctx)
		return err
	})
	return fmt.Sprintf("%8.0f entries/s to one client", float64(counts.VersionCount)/used.seconds), err
}

func (s *Serve) measureLargePut(ctx context.Context) (string, error) {
	before, err := s.measureTotalSpace()
	if err != nil {
		return "", err
	}
	s.large, err = s.openSession(largeSize, largeConnections, 1)
	if err != nil {
		return "", err
	}
	used, err := measureUsage(s.Cluster, func() error {
		result, err := s.large.Load(ctx, s.LargeCount)
		if err != nil {
			return err
		}
		return result.Err()
	})
	after, spaceErr := s.measureTotalSpace()
	return fmt.Sprintf(
		"%s, %.3f B on disk per byte",
		s.formatBandwidth(used),
		(after-before)/float64(s.LargeCount*largeSize),
	), errors.Join(err, spaceErr)
}

func (s *Serve) measureLargeGet(ctx context.Context) (string, error) {
	if s.large == nil {
		if _, err := s.measureLargePut(ctx); err != nil {
			return "", err
		}
	}
	if err := evictPageCache(s.Cluster); err != nil {
		return "", err
	}
	used, err := measureUsage(s.Cluster, func() error { return s.large.ReadStoredKeys(ctx) })
	return s.formatBandwidth(used) + ", cold", err
}

func (s *Serve) formatBandwidth(used usage) string {
	megabytes := float64(s.LargeCount*largeSize) / 1e6
	return fmt.Sprintf("%8.0f MB/s, %.2f ms server CPU per MB", megabytes/used.seconds, used.CPUSeconds*1e3/megabytes)
}
