package simulation

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var replayableFlag = flag.String("build-replayable", "", "absolute path of the replayable test binary to build")

const (
	// replayableVariable is in the environment of a process whose runtime has the edits of listRuntimeEdits.
	replayableVariable = "SIMULATION_IS_REPLAYABLE"
	// collectionInterval, in simulated time, keeps a replayable process under about 1 GB.
	collectionInterval = 30 * time.Second
)

// listRuntimeEdits removes the Go runtime's own sources of nondeterminism from a synctest bubble on one processor.
// What remains is the garbage collector's timing, which collectGarbage takes over.
func listRuntimeEdits(root string) []edit {
	const bubbleRandom = `
var bubbleRandomState uint64

//go:nosplit
func bubbleRandom() uint64 { // SplitMix64
	bubbleRandomState += 0x9e3779b97f4a7c15
	value := (bubbleRandomState ^ bubbleRandomState>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
`
	// Addresses vary between processes, so every pointer gets the same hash. Such a table cannot be split, so
	// it gets room.
	const hashKey = `
func hashKey(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	if typ.Key.Kind() == abi.Pointer || typ.Key.Kind() == abi.Chan {
		return seed
	}
	return typ.Hasher(key, seed)
}
`
	runtimeDirectory, mapDirectory := filepath.Join(root, "src/runtime"), filepath.Join(root, "src/internal/runtime/maps")
	edits := []edit{
		{mapDirectory, `typ\.Hasher\(`, "hashKey(typ, "},
		{mapDirectory, `(?m)^const maxTableCapacity = 1024$`, "const maxTableCapacity = 8192\n" + hashKey},
		{runtimeDirectory, `(?m)^func typehash\(.*\{$`, "$0\nif t.Kind() == abi.Pointer { return h }"},
	}
	for _, replacement := range [][2]string{
		// The hash keys of maps, and the heap's address.
		{`globalRand\.state\.Init\(\*seed\)`, "clear(seed[:]); $0"},
		// Map iteration and math/rand, then select statements and timers of the same instant.
		{`(?m)^func rand\(\) uint64 \{$`, "$0\nif getg().bubble != nil || getg().goid == 1 { return bubbleRandom() }"},
		{`(?m)^var readRandomFailed bool$`, "$0\n" + bubbleRandom},
		{`cheaprandn\(uint32\(norder \+ 1\)\)`, "randn(uint32(norder + 1))"},
		{`t\.rand = cheaprand\(\)`, ""}, // A select statement adds its timers in the order of their addresses.
		{`t\.isFake = true`, "$0; t.rand = rand32()"},
		{`gp\.sleepWhen = when`, "$0; t.rand = rand32()"},
		// A collection preempts goroutines and empties each sync.Pool.
		{`(?m)^func readGOGC\(\) int32 \{$`, "$0\nif true { return -1 }"},
		{`(?m)^func GC\(\) \{$`, "$0\ndefer func(state uint64) { bubbleRandomState = state }(bubbleRandomState)"},
		// Packages note a time when they are initialized, and measure from it.
		{`(?m)^func time_runtimeNow\(.*\{$`, "$0\nif getg().goid == 1 && getg().lockedm != 0 { return 946684799, 0, 0 }"},
		// The scavenger would enter the run queue at real times, and so change when that overflows.
		{`(?m)^func \(s \*scavengerState\) wake\(\) \{$`, "$0\nif true { return }"},
		// Preemption and a mutex's starvation mode depend on real time.
		{`(?m)^func retake\(now int64\) uint32 \{$`, "$0\nif gomaxprocs == 1 { return 0 }"},
		{`(?m)^func internal_sync_nanotime\(\) int64 \{$`, "$0\nif getg().bubble != nil { return 1 }"},
		// The runtime's own goroutines advance this counter.
		{`pp\.schedtick%61 == 0`, "gomaxprocs > 1 && $0"},
		// In exchange for preemption, a goroutine that is woken runs either next or last. The bubble's root draws
		// no number: whether a stale timer wakes it depends on the order in the heap, and so on addresses.
		{`if randomizeScheduler && next && randn\(2\) == 0 \{`, "if gp.bubble != nil && gp != gp.bubble.root && next && bubbleRandom()&1 == 0 {"},
		{`(?m)^func syscall_runtime_envs\(\) \[\]string \{.*$`,
			`func syscall_runtime_envs() []string { return append([]string{"` + replayableVariable + `=1"}, envs...) }`},
	} {
		edits = append(edits, edit{runtimeDirectory, replacement[0], replacement[1]})
	}
	return edits
}

// listScaleEdits gives the sets with odd IDs cells of one frame, and writes of two stripes. A seed's few
// bodies then fill shared extents, which staging writes and releases piece by piece, as it does in production.
func listScaleEdits() []edit {
	return []edit{
		{"extent/internal/packer", `(?m)^func getCellFrameLimit\(.*\{$`, "$0\nif set.ID%2 == 1 { return 1 }"},
		insertAtStart("extent/internal/packer", "packingPolicy", "getWriteBytes",
			"if p.isStaged && layout.GetCellFrames() == 1 { return 2 * layout.GetStripeBytes() }"),
	}
}

// writeReplayableOverlay returns the name of an overlay with the runtime's edits, the scale edits and further ones.
func writeReplayableOverlay(t *testing.T, directory string, edits ...edit) string {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	return writeOverlay(t, directory,
		slices.Concat(listRuntimeEdits(strings.TrimSpace(string(root))), listScaleEdits(), edits))
}

func buildSimulation(t *testing.T, overlay, binary string) {
	command := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// simulateSeed runs a replayable binary, which leaves its log in directory.
func simulateSeed(t *testing.T, binary, scenario, directory string, seed int) (output []byte, err error) {
	command := exec.CommandContext(t.Context(), binary, "-test.run="+scenario, "-test.timeout=5m",
		"-seeds=1", fmt.Sprint("-first-seed=", seed), "-keep-logs", "-log-dir", directory)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "TMPDIR="+directory)
	return command.CombinedOutput()
}

// TestBuildReplayable checks that the edits apply to this toolchain. With -build-replayable,
// it also builds this package with them, and requires that a seed then repeats exactly.
func TestBuildReplayable(t *testing.T) {
	directory := t.TempDir()
	overlay := writeReplayableOverlay(t, directory)
	if *replayableFlag == "" {
		t.Skip("the edits apply; -build-replayable builds with them")
	}
	buildSimulation(t, overlay, *replayableFlag)
	var logs [2][]string
	for index := range logs {
		_, _ = simulateSeed(t, *replayableFlag, "TestSeeds", directory, 1) // A failure must repeat too. TestSeeds reports it.
		log, err := os.ReadFile(filepath.Join(directory, "simulation-1.log"))
		require.NoError(t, err)
		logs[index] = strings.Split(string(log), "\n")
	}
	require.Contains(t, strings.Join(logs[0], "\n"), "ending all faults")
	for index := range min(len(logs[0]), len(logs[1])) {
		require.Equal(t, logs[0][index], logs[1][index], "two runs of one seed differ at line %d of their logs", index+1)
	}
}

func isReplayable() bool { return os.Getenv(replayableVariable) != "" }

// collectGarbage collects at instants that the seed determines, while every other goroutine is blocked.
func (c *cluster) collectGarbage() {
	if isReplayable() && time.Since(c.lastCollectionTime) >= collectionInterval {
		synctest.Wait()
		runtime.GC()
		for range 100 { // The sweeper and the finalizers must leave the run queue first.
			runtime.Gosched()
		}
		c.lastCollectionTime = time.Now()
	}
}
