// Package survey times each S3 operation and operator command by itself, on small and
// large inputs, first at rest and then while a decommission has left every key on a source.
package survey

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/target"
)

const (
	drainedPool        = "pool-1"
	prepareConcurrency = 64
)

// Survey describes one run.
type Survey struct {
	Cluster      *target.Poolstore
	Session      bench.Config
	VersionCount int64 // 1 KiB versions stored first
	SampleCount  int
	LargeBytes   int64 // the size of a large body
	LargeCount   int   // the number of parts, versions or keys of a large request
}

// step is one row of the table. prepare stores what one sample needs, and returns the call to time.
type step struct {
	name    string
	prepare func(c *client) (run func())
}

type sample struct {
	client *client
	run    func()
}

// Run writes the table to output.
func (s *Survey) Run(ctx context.Context, output io.Writer) error {
	if err := s.storeVersions(ctx); err != nil {
		return err
	}
	steps := slices.Concat(s.listObjectSteps(), s.listUploadSteps(), s.listListingSteps(), listBucketSteps(),
		s.listCommandSteps())
	atRest, restErr := s.prepareSamples(ctx, steps, "rest")
	duringMove, moveErr := s.prepareSamples(ctx, steps, "move")
	if err := errors.Join(restErr, moveErr); err != nil {
		return err
	}
	restCells, err := timeSamples(steps, atRest)
	if err == nil {
		err = s.Cluster.AddPool(ctx)
	}
	if err != nil {
		return err
	}
	operator := s.newClient(ctx, "")
	operator.runCommand("migration throttle 1KiB/s")
	startRow := operator.timeCommand("decommission start " + drainedPool)
	moveCells, err := timeSamples(steps, duringMove)
	if err != nil {
		return err
	}
	table := "median (maximum) in ms\tat rest\tduring a move\n"
	for index, current := range steps {
		table += current.name + "\t" + restCells[index] + "\t" + moveCells[index] + "\n"
	}
	table += startRow
	for _, command := range []string{
		"decommission status " + drainedPool, "migration failures", "migration throttle 2KiB/s", "decommission stop " + drainedPool, "migration report",
		"rebalance start --dry-run", "rebalance start", "rebalance status", "rebalance stop", "scrub start", "lifecycle scan",
	} {
		table += operator.timeCommand(command)
	}
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, err = io.WriteString(writer, table)
	return errors.Join(err, writer.Flush(), operator.err)
}

func (s *Survey) storeVersions(ctx context.Context) error {
	s.Session.Workload, s.Session.Bucket = bench.Small(), "stored"
	session, err := bench.Open(s.Session)
	if err == nil {
		err = session.CreateBucket(ctx)
	}
	if err != nil {
		return err
	}
	result, err := session.Load(ctx, s.VersionCount)
	if err != nil {
		return err
	}
	creator := s.newClient(ctx, "")
	defer creator.conn.Close()
	creator.createBucket(creator.bucket)
	return errors.Join(result.Err(), creator.err)
}

// prepareSamples returns the samples of each step.
func (s *Survey) prepareSamples(ctx context.Context, steps []step, phase string) ([][]sample, error) {
	samples := make([][]sample, len(steps))
	var group errgroup.Group
	group.SetLimit(prepareConcurrency)
	for stepIndex, current := range steps {
		samples[stepIndex] = make([]sample, s.SampleCount)
		for index := range s.SampleCount {
			group.Go(func() error {
				c := s.newClient(ctx, fmt.Sprintf("%s-%03d-%03d", phase, stepIndex, index))
				defer c.conn.Close()
				samples[stepIndex][index] = sample{c, current.prepare(c)}
				return c.err
			})
		}
	}
	return samples, group.Wait()
}

// timeSamples runs one sample at a time, and returns a table cell for each step.
func timeSamples(steps []step, samples [][]sample) (cells []string, err error) {
	for index, current := range steps {
		var milliseconds []float64
		for _, prepared := range samples[index] {
			milliseconds = append(milliseconds, measureMilliseconds(prepared.run))
			prepared.client.conn.Close()
			if prepared.client.err != nil {
				return nil, fmt.Errorf("%s: %w", current.name, prepared.client.err)
			}
		}
		slices.Sort(milliseconds)
		cells = append(cells, fmt.Sprintf("%.1f (%.0f)", milliseconds[len(milliseconds)/2], slices.Max(milliseconds)))
	}
	return cells, nil
}

func measureMilliseconds(run func()) float64 {
	start := time.Now()
	run()
	return time.Since(start).Seconds() * 1e3
}
