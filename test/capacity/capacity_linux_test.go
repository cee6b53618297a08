// Package capacity measures maintenance and a move on one set that has the extents or records of a large installation.
// docs/internals/repair.md and docs/internals/benchmarking.md have the commands.
package capacity

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/hdd"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

var (
	poolbench   = flag.String("poolbench", "", "the poolbench executable, which emulates the hard disks; needs root")
	extentCount = flag.Int("extents", 52_000, "extents in the set; 520,000 hold 100 TB with 12+4")
	recordCount = flag.Int("records-per-extent", 25, "versions that reference each extent")
	basePort    = flag.Int("base-port", 0, "the cluster's first port")
)

const (
	nodeCount = 4
	// verificationTime lets two periodic inventories record the pages as verified.
	verificationTime = 65 * time.Second
)

func TestMain(m *testing.M) { harness.RunMain(m) }

// largeSet is a 3+1 set of real processes on emulated hard disks. A drive's work does not depend on the set's width.
type largeSet struct {
	*harness.Cluster
	t        *testing.T
	disks    hdd.Config
	emulator *hdd.Emulator
}

func startLargeSet(t *testing.T) *largeSet {
	s := &largeSet{t: t, disks: hdd.Config{Directory: t.TempDir(), Count: nodeCount}}
	var err error
	s.emulator, err = hdd.Start(
		exec.Command(*poolbench, "hdd", "mount", s.disks.Directory, fmt.Sprint("--count=", nodeCount)),
		s.disks.Directory,
	)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.emulator.Close()) })
	require.NoError(t, s.emulator.SetTiming(false))
	s.Cluster = harness.StartConfiguredCluster(t, devcluster.Config{
		Directory: t.TempDir(), BasePort: *basePort,
		DriveDirectories: s.disks.ListMountPoints(), CatalogDirectory: t.TempDir(),
	}, 1, devcluster.PoolShape{NodeCount: nodeCount, DriveCount: 1, SetSize: nodeCount, Parity: 1})
	return s
}

// emptyCaches mounts a stopped node's disk again, which also evicts its inodes and directories.
func (s *largeSet) emptyCaches(node *devcluster.Node) {
	output, err := exec.Command(
		"findmnt",
		"--noheadings",
		"--output",
		"SOURCE,TARGET",
		"--target",
		node.Drives[0],
	).Output()
	require.NoError(s.t, err)
	fields := strings.Fields(string(output))
	require.Equal(s.t, s.disks.Directory, filepath.Dir(fields[1]))
	device, err := os.Open(fields[0]) // An unused loop device would detach itself.
	require.NoError(s.t, err)
	require.NoError(s.t, exec.Command("umount", fields[1]).Run())
	require.NoError(s.t, exec.Command("mount", "-o", "noatime", fields[0], fields[1]).Run())
	require.NoError(s.t, device.Close())
}

func (s *largeSet) getStatus() control.ClusterStatus {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Second)
	defer cancel()
	status, _ := s.ConnectAdmin().GetStatus(ctx) // The zero status is not healthy.
	return status
}

func (s *largeSet) waitUntilHealthy() {
	require.Eventually(s.t, func() bool { return s.getStatus().Health == control.Healthy }, time.Hour, 50*time.Millisecond)
}

func (s *largeSet) countSeeks() (count int64) {
	stats, err := s.emulator.ReadStats()
	require.NoError(s.t, err)
	for _, disk := range stats {
		count += disk.Seeks
	}
	return count
}

func (s *largeSet) measure(name string, operation func()) {
	seekCount, startTime := s.countSeeks(), time.Now()
	operation()
	fmt.Printf("%-28s %6.2f s %7d seeks\n", name, time.Since(startTime).Seconds(), s.countSeeks()-seekCount)
}

// findNode returns the set's leader, or another node.
func (s *largeSet) findNode(isLeader bool) *devcluster.Node {
	leader := s.getStatus().Sets[0].Leader
	for _, node := range s.Nodes {
		if (node.Name == leader) == isLeader {
			return node
		}
	}
	s.t.Fatalf("the set's leader is %q", leader)
	return nil
}

func (s *largeSet) measureRestart(name string, node *devcluster.Node) {
	require.NoError(s.t, devcluster.StopNodes(node))
	s.emptyCaches(node)
	s.measure(name, func() {
		require.NoError(s.t, s.StartNodes(s.t.Context(), node))
		s.waitUntilHealthy()
	})
}

func TestMaintenanceOfALargeSet(t *testing.T) {
	if *poolbench == "" {
		t.Skip("a measurement of several minutes; pass -poolbench")
	}
	s := startLargeSet(t)
	loader := s.startLoader(clustermap.VersioningOff)
	s.measure(fmt.Sprintf("load %d extents", *extentCount), func() { loader.storeSparseExtents(loader.putVersion) })
	time.Sleep(verificationTime)
	require.NoError(t, s.emulator.SetTiming(true))
	s.measure("one compaction", loader.prepareCompaction())
	loader.stop()
	s.waitUntilHealthy()

	s.measure("status", func() { s.MustRunCLI("status") })
	s.measure("node check", func() { s.MustRunCLI("node", "check", s.Nodes[0].Name) })
	s.measure("dry run", func() { s.MustRunCLI("rebalance", "start", "--dry-run") })
	s.measure("start and end of a run", func() { s.MustRunCLI("rebalance", "start", "--wait") })
	s.measureRestart("cold restart of a follower", s.findNode(false))
	s.measureRestart("cold restart of the leader", s.findNode(true))
	leader := s.findNode(true)
	require.NoError(t, leader.Pause())
	time.Sleep(3 * time.Second)
	s.measure("leader change", func() {
		require.NoError(t, leader.Resume())
		s.waitUntilHealthy()
	})
	evicted := s.findNode(false)
	require.NoError(t, evicted.Kill())
	time.Sleep(5 * time.Second)
	s.measure("node evict", func() { s.MustRunCLI("node", "evict", evicted.Name, "--yes") })
	// This comes last, because the scrub finds every sparse shard corrupt.
	s.measure("scrub start", func() { s.MustRunCLI("scrub", "start") })
}
