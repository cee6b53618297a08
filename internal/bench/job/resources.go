package job

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
)

// usage is resource consumption over a number of seconds.
type usage struct {
	report.Cost
	seconds, messageCount, clientCPUSeconds float64
}

// readUsage sums the kernel's counters of the cluster's running processes.
// They are zero without Linux's /proc. Only poolstore reports node-to-node traffic.
func readUsage(cluster target.Cluster) usage {
	var total usage
	for _, node := range cluster.GetNodes() {
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			continue
		}
		if stat, err := process.Stat(); err == nil {
			total.CPUSeconds += stat.CPUTime()
		}
		if counters, err := process.IO(); err == nil {
			total.DiskReadBytes += float64(counters.ReadBytes)
			total.DiskWriteBytes += float64(counters.WriteBytes)
		}
		if status, err := process.NewStatus(); err == nil {
			total.PeakMemoryBytes = max(total.PeakMemoryBytes, status.VmHWM)
		}
	}
	if self, err := procfs.Self(); err == nil {
		if stat, err := self.Stat(); err == nil {
			total.clientCPUSeconds = stat.CPUTime()
		}
	}
	total.DiskBusySeconds, total.DiskQueueSeconds = readDeviceTimes(cluster)
	if poolstore, ok := cluster.(*target.Poolstore); ok {
		metrics := poolstore.SumMetrics()
		total.NetworkBytes, total.messageCount = metrics["poolstore_rpc_sent_bytes_total"], metrics["poolstore_rpc_messages_total"]
		total.RewrittenBytes = metrics["poolstore_migration_rewritten_bytes_total"] + metrics["poolstore_repair_compacted_bytes_total"]
	}
	return total
}

// readDeviceTimes describes the block device of the cluster's first drive. It returns zeros if there is none.
func readDeviceTimes(cluster target.Cluster) (busySeconds, queueSeconds float64) {
	var status unix.Stat_t
	devices, err := blockdevice.NewDefaultFS()
	if nodes := cluster.GetNodes(); err != nil || len(nodes) == 0 || len(nodes[0].Drives) == 0 || unix.Stat(nodes[0].Drives[0], &status) != nil {
		return 0, 0
	}
	counters, err := devices.ProcDiskstats()
	if err != nil {
		return 0, 0
	}
	for _, device := range counters {
		if unix.Mkdev(device.MajorNumber, device.MinorNumber) == uint64(status.Dev) {
			return float64(device.IOsTotalTicks) / 1000, float64(device.WeightedIOTicks) / 1000
		}
	}
	return 0, 0
}

// subtract returns u without the counters of other.
func (u usage) subtract(other usage) usage {
	u.seconds -= other.seconds
	u.messageCount -= other.messageCount
	u.clientCPUSeconds -= other.clientCPUSeconds
	u.CPUSeconds -= other.CPUSeconds
	u.DiskReadBytes -= other.DiskReadBytes
	u.DiskWriteBytes -= other.DiskWriteBytes
	u.DiskBusySeconds -= other.DiskBusySeconds
	u.DiskQueueSeconds -= other.DiskQueueSeconds
	u.NetworkBytes -= other.NetworkBytes
	u.RewrittenBytes -= other.RewrittenBytes
	return u
}

func measureUsage(cluster target.Cluster, action func() error) (usage, error) {
	before := readUsage(cluster)
	start := time.Now()
	err := action()
	elapsed := time.Since(start)
	used := readUsage(cluster).subtract(before)
	used.seconds = elapsed.Seconds()
	return used, err
}

// visitDriveFiles ignores files that the servers delete meanwhile.
func visitDriveFiles(cluster target.Cluster, visit func(pool, path string, info fs.FileInfo) error) error {
	for _, node := range cluster.GetNodes() {
		for _, drive := range node.Drives {
			err := filepath.Walk(drive, func(path string, info fs.FileInfo, err error) error {
				if err == nil {
					err = visit(node.Pool, path, info)
				}
				if errors.Is(err, fs.ErrNotExist) {
					return nil
				}
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// measureDiskSpace returns the allocated bytes of each pool.
func measureDiskSpace(cluster target.Cluster) (map[string]int64, error) {
	space := map[string]int64{}
	return space, visitDriveFiles(cluster, func(pool, _ string, info fs.FileInfo) error {
		space[pool] += info.Sys().(*syscall.Stat_t).Blocks * 512
		return nil
	})
}

// evictPageCache makes the next read of any of the cluster's files go to the disk.
func evictPageCache(cluster target.Cluster) error {
	return visitDriveFiles(cluster, func(_, path string, info fs.FileInfo) error {
		if !info.Mode().IsRegular() {
			return nil
		}
		return evictFile(path)
	})
}
