package cli

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/s3api"
	"github.com/poolstore/poolstore/internal/settings"
)

// These limits are listed in docs/reference/limits.md and docs/internals/resource-limits.md.
const (
	// defaultMaxConnections take about 200 MiB with TLS.
	defaultMaxConnections = 8192
	// Clients get 3/8 of the descriptors. Their reads of tiers can take 1/8 more, and shard files 1/4.
	// That leaves 1/4 for catalogs and peers.
	connectionDescriptorShare = 3.0 / 8
	// The soft memory limit is the cache plus these amounts. Admission control bounds the
	// live memory, and the limit keeps garbage from doubling it.
	baseMemoryBytes  = 576 << 20
	driveMemoryBytes = 128 << 20
	// settingsMemoryFactor times the settings' encoded size is added too. A control voter holds
	// them twice, each time encoded and decoded, and the collector needs as much again.
	settingsMemoryFactor = 10
	// cgroupMemoryShare leaves the rest of a cgroup's limit for the executable, socket buffers and dirty pages.
	cgroupMemoryShare = 0.8
)

// hostLimits are what the operating system allows the process.
type hostLimits struct {
	descriptorCount, memoryBytes uint64
}

func readHostLimits() (hostLimits, error) {
	var descriptors syscall.Rlimit // the Go runtime has raised the soft limit to the hard one
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return hostLimits{}, fmt.Errorf("read the limit of open files: %w", err)
	}
	memoryBytes, err := memlimit.FromCgroup()
	if err != nil { // there is no cgroup, or it has no limit
		memoryBytes = math.MaxUint64
	}
	return hostLimits{descriptors.Cur, min(memoryBytes, readMemoryHigh(os.DirFS("/")))}, nil
}

// readMemoryHigh returns the lowest memory.high of the process's cgroup and its ancestors, or math.MaxUint64.
// The kernel stalls a process above it. Package memlimit reads only memory.max.
func readMemoryHigh(root fs.FS) uint64 {
	const mountPoint = "sys/fs/cgroup"
	lowest := uint64(math.MaxUint64)
	cgroups, _ := fs.ReadFile(root, "proc/self/cgroup") // a missing file means no limit
	for line := range strings.Lines(string(cgroups)) {
		cgroup, isUnified := strings.CutPrefix(strings.TrimSpace(line), "0::")
		for directory := path.Join(mountPoint, cgroup); isUnified && strings.HasPrefix(directory, mountPoint); {
			content, _ := fs.ReadFile(root, directory+"/memory.high")
			if limit, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
				lowest = min(lowest, limit)
			}
			directory = path.Dir(directory)
		}
	}
	return lowest
}

// serverLimits divide hostLimits among the parts of a node.
type serverLimits struct {
	softMemoryBytes, cacheBytes int64
	s3                          s3api.Limits
	maxConnections              int
	connectionRemedy            string
}

// computeLimits shrinks the cache and the budgets of clients until they fit host. A large cache shrinks first.
func (o *serverOptions) computeLimits(host hostLimits) serverLimits {
	otherBytes := baseMemoryBytes + float64(len(o.Drives)*driveMemoryBytes)
	usableBytes := math.Floor(cgroupMemoryShare * float64(host.memoryBytes))
	cacheBytes := min(float64(o.CacheBytes), max(usableBytes-otherBytes, catalogserver.SmallCacheBytes))
	neededBytes := cacheBytes + otherBytes
	memoryScale := min(1, usableBytes/neededBytes)
	// The drives' memory does not shrink, so the rest must shrink faster than the total.
	budgetScale := memoryScale * memoryScale
	descriptorScale := connectionDescriptorShare * float64(host.descriptorCount) / defaultMaxConnections
	limits := serverLimits{
		softMemoryBytes:  int64(memoryScale * neededBytes),
		cacheBytes:       int64(budgetScale * cacheBytes),
		maxConnections:   int(math.Ceil(min(budgetScale, descriptorScale) * defaultMaxConnections)),
		connectionRemedy: "spread the clients over more nodes, or shrink their connection pools",
	}
	// Half of the connections stay free of admitted requests, so slow transfers cannot take them all.
	limits.s3.MaxRequests = min(int(math.Ceil(budgetScale*s3api.DefaultMaxRequests)), (limits.maxConnections+1)/2)
	limits.s3.MaxBufferBytes = int64(budgetScale * s3api.DefaultMaxBufferBytes)
	switch {
	case descriptorScale < budgetScale:
		limits.connectionRemedy = fmt.Sprintf(
			"raise the limit of open files (LimitNOFILE, or ulimit -n) from %d to at least 65536, and restart the node",
			host.descriptorCount)
	case budgetScale < 1:
		limits.connectionRemedy = fmt.Sprintf(
			"raise the cgroup's memory limit from %d to at least %.0f MiB, and restart the node",
			host.memoryBytes>>20, math.Ceil(neededBytes/cgroupMemoryShare/(1<<20)))
	}
	return limits
}

// computeSoftMemoryBytes returns the collector's limit for a node whose settings have settingsBytes.
func (l serverLimits) computeSoftMemoryBytes(host hostLimits, settingsBytes int) int64 {
	return int64(min(float64(l.softMemoryBytes)+settingsMemoryFactor*float64(settingsBytes), cgroupMemoryShare*float64(host.memoryBytes)))
}

// adjustMemoryLimit follows the size of view's settings until ctx ends. Below the live heap, the collector would run continuously.
func (l serverLimits) adjustMemoryLimit(ctx context.Context, host hostLimits, view settings.View) {
	for limitBytes := l.softMemoryBytes; ; {
		changed := view.Changed()
		if current := view.GetSettings(); current != nil {
			// Setting the limit stops the world, so it moves in steps.
			if nextBytes := l.computeSoftMemoryBytes(host, current.CountBytes()>>20<<20); nextBytes != limitBytes {
				limitBytes = nextBytes
				debug.SetMemoryLimit(limitBytes)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
