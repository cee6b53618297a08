package job

import (
	"context"
	"fmt"
	"sort"
	"time"

	"github.com/poolstore/poolstore/internal/wait"
)

type writeSample struct {
	time      time.Time
	byteCount int64
}

// startWriteSampling follows the last disk. Its result describes the rate between 10% and 90% of
// that disk's writes, which leaves out the restart and is what a drive of terabytes would see.
func (d *DiskLoad) startWriteSampling(ctx context.Context) (stop func() string) {
	const sampleInterval = 50 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan []writeSample)
	go func() {
		var samples []writeSample
		for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, sampleInterval) == nil {
			if disks, err := d.Disks.readCounters(d.Cluster); err == nil {
				samples = append(samples, writeSample{time.Now(), disks[len(disks)-1].WriteBytes})
			}
		}
		result <- samples
	}()
	return func() string {
		cancel()
		samples := <-result
		if len(samples) == 0 {
			return ""
		}
		findSample := func(percent int64) writeSample {
			threshold := samples[0].byteCount + (samples[len(samples)-1].byteCount-samples[0].byteCount)*percent/100
			return samples[sort.Search(len(samples), func(index int) bool { return samples[index].byteCount >= threshold })]
		}
		first, last := findSample(10), findSample(90)
		rate := float64(last.byteCount-first.byteCount) / last.time.Sub(first.time).Seconds()
		return fmt.Sprintf("; sustained %.1f MB/s, %.1f%%", rate/1e6, 100*rate/d.Disks.BytesPerSecond)
	}
}
