package console

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/poolstore/poolstore/internal/control"
)

const (
	// minSampleInterval is just below the page's poll of 2 s, so that several viewers share one sample.
	minSampleInterval = 1500 * time.Millisecond
	// After a longer gap, a sample would average over a time in which nobody watched.
	maxSampleInterval = 90 * time.Second
	timelineDuration  = 15 * time.Minute
)

// sample is one point of the charts.
type sample struct {
	Time              time.Time `json:"time"`
	VersionsPerSecond float64   `json:"versions_per_second"`
	BytesPerSecond    float64   `json:"bytes_per_second"`
	RequestsPerSecond float64   `json:"requests_per_second"`
	P99Seconds        *float64  `json:"p99_seconds"` // nil without requests
}

// timeline is extended by the browsers' polls, so an unused console costs nothing,
// and many browsers cost as much as one. flight serializes access to the other fields.
type timeline struct {
	flight   singleflight.Group
	lastTime time.Time
	samples  []sample // existing elements are never modified
}

func (c *console) updateTimeline(ctx context.Context, run *control.RunStatus) []sample {
	samples, _, _ := c.timeline.flight.Do("", func() (any, error) {
		if c.Now().Sub(c.timeline.lastTime) >= minSampleInterval {
			c.appendSample(context.WithoutCancel(ctx), run)
		}
		return c.timeline.samples, nil
	})
	return samples.([]sample)
}

func (c *console) appendSample(ctx context.Context, run *control.RunStatus) {
	t, next := &c.timeline, sample{Time: c.Now()}
	interval := next.Time.Sub(t.lastTime)
	t.lastTime = next.Time
	if requestCount, p99 := c.SampleLatency(ctx); requestCount > 0 {
		next.RequestsPerSecond, next.P99Seconds = float64(requestCount)/interval.Seconds(), new(p99.Seconds())
	}
	if run != nil && run.IsActive() {
		next.VersionsPerSecond, next.BytesPerSecond = run.VersionsPerSecond, run.BytesPerSecond
	}
	for len(t.samples) > 0 && next.Time.Sub(t.samples[0].Time) > timelineDuration {
		t.samples = t.samples[1:]
	}
	if interval <= maxSampleInterval {
		t.samples = append(t.samples, next)
	}
}
