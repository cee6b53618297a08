package job

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/bench/watch"
	"github.com/poolstore/poolstore/internal/wait"
)

// usage is resource consumption over a number of seconds.
type usage struct {
	report.Cost
	seconds, messageCount, clientCPUSeconds float64
}

// readProcessUsage sums the kernel's counters of the cluster's running processes.
// They are zero without Linux's /proc.
func readProcessUsage(cluster target.Cluster) usage {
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
	return total
}

// resetPeakMemory makes each process's peak resident set its current one. It does nothing without Linux's /proc.
func resetPeakMemory(cluster target.Cluster) {
	for _, node := range cluster.GetNodes() {
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID), []byte("5"), 0)
	}
}

// countShardReadBytes returns what nodes have read from shard files, or zero for another store than poolstore.
func countShardReadBytes(cluster target.Cluster, nodes []target.Node) float64 {
	if poolstore, ok := cluster.(*target.Poolstore); ok {
		return poolstore.SumNodeMetrics(nodes...)["poolstore_extent_read_bytes_total"]
	}
	return 0
}

// readUsage adds the client, the disk and node-to-node traffic, which only poolstore reports.
func readUsage(cluster target.Cluster) usage {
	total := readProcessUsage(cluster)
	if self, err := procfs.Self(); err == nil {
		if stat, err := self.Stat(); err == nil {
			total.clientCPUSeconds = stat.CPUTime()
		}
	}
	if nodes := cluster.GetNodes(); len(nodes) > 0 && len(nodes[0].Drives) > 0 {
		device := watch.ReadDeviceCounters(nodes[0].Drives[0])
		total.DiskBusySeconds = float64(device.IOsTotalTicks) / 1000
		total.DiskQueueSeconds = float64(device.WeightedIOTicks) / 1000
	}
	if poolstore, ok := cluster.(*target.Poolstore); ok {
		metrics := poolstore.SumMetrics()
		total.NetworkBytes, total.messageCount = metrics["poolstore_rpc_sent_bytes_total"], metrics["poolstore_rpc_messages_total"]
		total.RewrittenBytes = metrics["poolstore_migration_rewritten_bytes_total"] + metrics["poolstore_repair_compacted_bytes_total"]
	}
	return total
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

// visitFiles ignores files that the servers delete meanwhile.
func visitFiles(directories []string, visit func(path string, info fs.FileInfo) error) (err error) {
	for _, directory := range directories {
		err = errors.Join(err, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				err = visit(path, info)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	}
	return err
}

func listDataDirectories(node target.Node) []string {
	if node.CatalogDirectory == "" {
		return node.Drives
	}
	return append([]string{node.CatalogDirectory}, node.Drives...)
}

func measureAllocatedBytes(directories []string) (total int64, err error) {
	err = visitFiles(directories, func(_ string, info fs.FileInfo) error {
		total += info.Sys().(*syscall.Stat_t).Blocks * watch.SectorSize
		return nil
	})
	return total, err
}

// measureDiskSpace returns the allocated bytes of each pool.
func measureDiskSpace(cluster target.Cluster) (map[string]int64, error) {
	space := map[string]int64{}
	for _, node := range cluster.GetNodes() {
		byteCount, err := measureAllocatedBytes(listDataDirectories(node))
		if err != nil {
			return space, err
		}
		space[node.Pool] += byteCount
	}
	return space, nil
}

// evictPageCache makes the next read of any of the cluster's files go to the disk. Other files stay cached.
func evictPageCache(cluster target.Cluster) error {
	var group errgroup.Group
	for _, node := range cluster.GetNodes() {
		group.Go(func() error { return evictFiles(listDataDirectories(node), true) })
	}
	return group.Wait()
}

// startEviction evicts the files on the nodes' drives from the page cache after each interval, until stop is called.
func startEviction(ctx context.Context, nodes []target.Node, interval time.Duration) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() (err error) {
			for err == nil && wait.Sleep(ctx, interval) == nil {
				err = evictFiles(node.Drives, false)
			}
			return err
		})
	}
	return func() error {
		cancel()
		return group.Wait()
	}
}

// evictFiles leaves dirty pages in the cache unless syncsFirst is set.
func evictFiles(directories []string, syncsFirst bool) error {
	return visitFiles(directories, func(path string, info fs.FileInfo) error {
		if !info.Mode().IsRegular() {
			return nil
		}
		return evictFile(path, syncsFirst)
	})
}
