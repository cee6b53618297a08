package capacity

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/report"
)

var (
	partitionVersions = flag.Int64("versions", 33_000_000, "versions in the partition; 33 million is its share of 2 PB")
	moveLimit         = flag.Duration("move-limit", 15*time.Minute, "time after which a move's rate so far is reported")
	moveFlags         = flag.String("move-flags", "", "further flags of `poolbench hdd move`, such as --binary")
)

// maxCostRatio is the target for the growth of a version's time and of a node's memory, with ten times the versions.
const maxCostRatio = 1.5

// partitionCost is what the move of one partition took.
type partitionCost struct {
	versionCount, movedCount int64
	seconds                  float64
	microsecondsPerVersion   float64
	peakMemoryBytes          float64
}

// movePartition stores versionCount small versions in one partition of a 3+1 set on emulated hard disks,
// decommissions that set into another, and audits. The page cache keeps nothing for more than a second,
// because the result would otherwise depend on the spare memory of the machine.
func movePartition(t *testing.T, versionCount int64) partitionCost {
	output := filepath.Join(t.TempDir(), "result.json")
	arguments := fmt.Sprintf("hdd move --workload small --zero-bodies --partitions 1 --pools 1 --nodes 4 --parity 1 "+
		"--no-rebalance --evict-every 1s --rate 0 --baseline 5s --connections 2048 --sample 0.001 --disk-gib 1024 "+
		"--versions %d --move-limit %v --base-port %d %s", versionCount, *moveLimit, cmp.Or(*basePort, 19000), *moveFlags)
	command := exec.Command(*poolbench, append(strings.Fields(arguments), "--output", output)...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM} // It cleans up after a timeout of the test.
	require.NoError(t, command.Run())
	document, err := report.Load(output)
	require.NoError(t, err)
	require.Len(t, document.Phases, 1)
	phase := document.Phases[0]
	movedCount := phase.GetMoved().Versions
	return partitionCost{
		versionCount: versionCount, movedCount: movedCount, seconds: phase.GetSeconds(),
		microsecondsPerVersion: phase.GetSeconds() * 1e6 / float64(movedCount),
		peakMemoryBytes:        float64(phase.Cost.PeakMemoryBytes),
	}
}

func TestMoveOfALargePartition(t *testing.T) {
	if *poolbench == "" {
		t.Skip("a measurement of about an hour; pass -poolbench")
	}
	small, large := movePartition(t, *partitionVersions/10), movePartition(t, *partitionVersions)
	fmt.Printf("\n%10s %10s %8s %11s %11s %9s %10s\n", "versions", "moved", "seconds", "versions/s", "us/version", "peak MiB", "B/version")
	for _, cost := range []partitionCost{small, large} {
		fmt.Printf("%10d %10d %8.1f %11.0f %11.1f %9.0f %10.1f\n", cost.versionCount, cost.movedCount, cost.seconds,
			float64(cost.movedCount)/cost.seconds, cost.microsecondsPerVersion, cost.peakMemoryBytes/(1<<20),
			cost.peakMemoryBytes/float64(cost.versionCount))
	}
	timeRatio, memoryRatio := large.microsecondsPerVersion/small.microsecondsPerVersion, large.peakMemoryBytes/small.peakMemoryBytes
	verdict := "missed"
	if timeRatio <= maxCostRatio && memoryRatio <= maxCostRatio {
		verdict = "met"
	}
	fmt.Printf("at ten times the size: %.2f times the time for each version, %.2f times the peak memory; the target of %.1f is %s\n",
		timeRatio, memoryRatio, maxCostRatio, verdict)
}
