package job

import (
	"context"
	"errors"
	"time"

	"github.com/poolstore/poolstore/internal/bench/hdd"
	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/bench/watch"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// idleInterval is longer than the gaps between the writes of a background job.
	idleInterval = 2 * time.Second
	// idleBytesPerNode is above what heartbeats and logs write in idleInterval, and below one stripe.
	idleBytesPerNode = 256 << 10
	// drainDelay is how long the servers take to act on a request to drain their staging.
	drainDelay = time.Second
	// idleTimeout bounds the wait for a cluster whose background work does not end.
	idleTimeout = time.Minute
)

// Disks describes a cluster in which each drive has a disk of its own.
type Disks struct {
	Emulator        *hdd.Emulator // nil for real disks
	BytesPerSecond  float64       // the sequential rate of one disk; 0 if unknown
	SetSize, Parity int
}

// Close ends the emulator, if there is one.
func (d *Disks) Close() error {
	if d.Emulator == nil {
		return nil
	}
	return d.Emulator.Close()
}

// setTiming does nothing without an emulator. d may be nil.
func (d *Disks) setTiming(isOn bool) error {
	if d == nil || d.Emulator == nil {
		return nil
	}
	return d.Emulator.SetTiming(isOn)
}

// beginMeasurement lets the writes of a load reach the disks, empties the page cache and turns the timing on.
func (d *Disks) beginMeasurement(ctx context.Context, cluster target.Cluster) error {
	if err := drainStaging(ctx, cluster); err != nil {
		return err
	}
	return errors.Join(evictPageCache(cluster), d.setTiming(true))
}

// drainStaging returns when the staged bodies have reached the disks.
func drainStaging(ctx context.Context, cluster target.Cluster) error {
	if store, isPoolstore := cluster.(*target.Poolstore); isPoolstore {
		_, _ = store.Run(ctx, "staging", "drain") // Release 0.1.0 has neither staging nor this command.
		if err := wait.Sleep(ctx, drainDelay); err != nil {
			return err
		}
	}
	_, err := waitUntilIdle(ctx, cluster)
	return err
}

// waitUntilIdle returns when the servers stopped writing, to within a poll interval.
func waitUntilIdle(ctx context.Context, cluster target.Cluster) (time.Time, error) {
	const pollInterval = 100 * time.Millisecond
	threshold := float64(idleBytesPerNode * len(cluster.GetNodes()))
	start, lastBytes := time.Now(), readProcessUsage(cluster).DiskWriteBytes
	lastWrite := start
	for time.Since(lastWrite) < idleInterval && time.Since(start) < idleTimeout {
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return lastWrite, err
		}
		if bytes := readProcessUsage(cluster).DiskWriteBytes; bytes-lastBytes > threshold {
			lastWrite, lastBytes = time.Now(), bytes
		}
	}
	return lastWrite, nil
}

// readCounters returns the totals of each drive's disk. The drives took the disks in order.
func (d *Disks) readCounters(cluster target.Cluster) (disks report.Disks, err error) {
	var emulated []hdd.Stats
	if d.Emulator != nil {
		emulated, err = d.Emulator.ReadStats()
		if err != nil {
			return nil, err
		}
	}
	for _, node := range cluster.GetNodes() {
		for _, drive := range node.Drives {
			if emulated != nil {
				disks = append(disks, report.Disk{Pool: node.Pool, Stats: emulated[len(disks)]})
				continue
			}
			device := watch.ReadDeviceCounters(drive)
			disks = append(disks, report.Disk{Pool: node.Pool, Stats: hdd.Stats{
				Reads: int64(device.ReadIOs), Writes: int64(device.WriteIOs), Flushes: int64(device.FlushRequestsCompleted),
				ReadBytes: int64(device.ReadSectors) * watch.SectorSize, WriteBytes: int64(device.WriteSectors) * watch.SectorSize,
				BusySeconds: float64(device.IOsTotalTicks) / 1000,
			}})
		}
	}
	return disks, nil
}

// measureUsage adds each disk's work to the result of the function measureUsage. d may be nil.
func (d *Disks) measureUsage(cluster target.Cluster, action func() error) (usage, error) {
	if d == nil {
		return measureUsage(cluster, action)
	}
	var before, after report.Disks
	used, err := measureUsage(cluster, func() (err error) {
		before, err = d.readCounters(cluster)
		if err != nil {
			return err
		}
		actionErr := action()
		after, err = d.readCounters(cluster)
		return errors.Join(actionErr, err)
	})
	for index := range after {
		after[index].Stats = after[index].AddScaled(before[index].Stats, -1)
	}
	used.Disks = after
	return used, err
}
