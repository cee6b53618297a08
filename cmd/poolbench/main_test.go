package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/test/harness"
)

func TestMain(m *testing.M) {
	if isEmulatorCommand(os.Args[1:]) || len(os.Args) > 1 && os.Args[1] == "move" {
		main()
	}
	harness.RunMain(m)
}

// requireExit runs a command line, and returns its standard output and error.
func requireExit(t *testing.T, expectedStatus int, format string, values ...any) string {
	t.Helper()
	stderr, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stderr.Close()) })
	var stdout bytes.Buffer
	status := runCommand(t.Context(), strings.Fields(fmt.Sprintf(format, values...)), &stdout, stderr)
	messages, err := os.ReadFile(stderr.Name())
	require.NoError(t, err)
	require.Equal(t, expectedStatus, status, "%s%s", &stdout, messages)
	return stdout.String() + string(messages)
}

// getLocalFlags selects the smallest cluster, on free ports, with this binary as the server.
func getLocalFlags(t *testing.T) string {
	executable, err := os.Executable()
	require.NoError(t, err)
	first := 30100 + rand.IntN(2000)
	for port := first; port < first+50; port++ {
		if listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port)); err != nil || listener.Close() != nil {
			first = port + 1
		}
	}
	return fmt.Sprintf(
		"--binary %s --dir %s --base-port %d --nodes 3 --parity 1 --seed 1 --connections 32 --versions 1000",
		executable, t.TempDir(), first)
}

func TestMovePrintsBothRatesAndACleanAudit(t *testing.T) {
	plot := filepath.Join(t.TempDir(), "plot.svg")
	output := requireExit(t, 0, "move %s --pools 1 --workload mixed --tier --rate 100 --baseline 0s --plot %s",
		getLocalFlags(t), plot)
	require.Regexp(t,
		`audit: 0 discrepancies .* [1-9]\d* tiered.*\nrebalance: [1-9].*versions/s.*\ndecommission: [1-9].*versions/s`,
		output)
	require.Regexp(t, `(?s)summary +rebalance +decommission\n.*predicted by the dry run.*source reads for each byte`, output)
	require.FileExists(t, plot)
}

func TestDenseMoveUsesOnlyTheChosenPartitions(t *testing.T) {
	// One partition belongs to one of the two pools, so the decommission moves every version or none.
	output := requireExit(t, 0, "move %s --partitions 1 --no-rebalance --rate 0 --baseline 0s", getLocalFlags(t))
	require.Regexp(t, `audit: 0 discrepancies in 1000 versions.*\ndecommission: (0|1000) versions`, output)
}

func TestMoveThatReachesItsLimitIsReportedAndAudited(t *testing.T) {
	output := requireExit(t, 0, "move %s --pools 1 --workload archive --versions 100 --rate 0 --baseline 0s "+
		"--throttle 1KiB/s --move-limit 10s", getLocalFlags(t))
	require.Regexp(t, `(?s)audit: 0 discrepancies in 100 versions.*summary +rebalance\n.*time limit reached at`, output)
}

func TestKilledRunLeavesNoDirectory(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only on Linux do the servers end with their parent")
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	parent := t.TempDir()
	command := exec.Command(executable, strings.Fields(fmt.Sprintf("move %s --dir %s --baseline 1h", getLocalFlags(t), parent))...)
	countMatches := func(pattern string) int {
		paths, _ := filepath.Glob(filepath.Join(parent, pattern)) // The pattern is valid.
		return len(paths)
	}
	require.NoError(t, command.Start())
	assert.Eventually(t, func() bool { return countMatches("*/record") > 0 }, 5*time.Minute, 50*time.Millisecond)
	require.NoError(t, command.Process.Kill())
	require.ErrorContains(t, command.Wait(), "killed")
	require.Eventually(t, func() bool { return countMatches("*") == 0 }, 5*time.Minute, 50*time.Millisecond)
}

func TestServePrintsTheSelectedCases(t *testing.T) {
	output := requireExit(t, 0, "serve put list get %s --pools 1 --duration 200ms", getLocalFlags(t))
	require.Regexp(t, `^list: +[1-9].*\nget: +[1-9].*\nput: +[1-9]`, output)
}

func TestSurveyTimesEveryOperationAtRestAndDuringAMove(t *testing.T) {
	output := requireExit(t, 0, "survey %s --samples 1 --large-mib 2 --large-count 3", getLocalFlags(t))
	require.Regexp(t, `(?s)PutObject, 2.0 MiB +[\d.]+ \(\d+\) +[\d.]+ \(\d+\)\n.*poolstore rebalance stop +\d`, output)
}

func TestChaosPartitionsAClusterAndAuditsIt(t *testing.T) {
	if runtime.GOOS != "linux" || testing.Short() {
		t.Skip("needs Linux and about 20 seconds")
	}
	output := requireExit(t, 0, "chaos %s --tier=false --rate 50 --duration 1s --faults partition", getLocalFlags(t))
	require.Regexp(t, `fault at .* partition node-.*\naudit: 0 discrepancies .*\nlinearizability: [1-9]`, output)
}

func TestHardDiskCommandsCountSeeksAndCompareWithTheRoofline(t *testing.T) {
	_, xfsErr := exec.LookPath("mkfs.xfs")
	_, fuseErr := os.Stat("/dev/fuse")
	_, loopErr := os.Stat("/dev/loop-control")
	if errors.Join(xfsErr, fuseErr, loopErr) != nil || os.Geteuid() != 0 || testing.Short() {
		t.Skip("needs root, FUSE, loop devices, mkfs.xfs and about 30 seconds")
	}
	output := requireExit(t, 0, "hdd move %s --pools 1 --versions 50 --max-size 4MB --rate 0 --baseline 0s", getLocalFlags(t))
	require.Regexp(t, `rebalance disks in all: .* [1-9]\d* seeks.*\n.*pool-1 busy %:( \d+){3}\n.*pool-2 busy`, output)
	require.Regexp(t, `audit: 0 discrepancies.*\nrebalance: .*roofline of 157 MB/s\ndecommission: `, output)

	output = requireExit(t, 0, "hdd move %s --pools 1 --versions 50 --max-size 4MB --drives 2 --slowdown 2 --zero-bodies "+
		"--ssd-size 2GB --no-rebalance --rate 20 --baseline 1s", getLocalFlags(t))
	require.Regexp(t, `pool-2 busy %:( \d+){6}\n`, output)
	require.Regexp(t, `(?s)audit: 0 discrepancies.*roofline, MB/s +157.3\n.*roofline that clients leave.*MB for each seek`, output)

	flags := strings.Replace(getLocalFlags(t), "--versions 1000", "--size 80MB", 1)
	output = requireExit(t, 0, "hdd serve multipart %s --pools 1", flags)
	require.Regexp(t, `multipart: [1-9]\d* MB/s acknowledged.*roofline of 315 MB/s`, output)
}

func TestDrivesAndCatalogsGoInTheGivenDirectories(t *testing.T) {
	drives, catalogs := []string{t.TempDir(), t.TempDir(), t.TempDir()}, t.TempDir()
	flags := fmt.Sprint(getLocalFlags(t), " --pools 1 --keep --catalog-dir ", catalogs, " --drive-dirs ")
	requireExit(t, 0, "serve space %s%s", flags, strings.Join(drives, ","))
	for _, pattern := range []string{drives[0] + "/*/*", drives[2] + "/*/*", catalogs + "/*/node-3/*"} {
		paths, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
	}
	require.Contains(t, requireExit(t, 1, "serve space %s%s", flags, drives[0]), "has 3 drives, but --drive-dirs has 1")
}

func TestShardsAreAuditedSeparatelyAndReportedTogether(t *testing.T) {
	cluster, directory := harness.StartCluster(t, 1, harness.SmallShape), t.TempDir()
	t.Setenv("POOLSTORE_ENDPOINT", strings.Join(cluster.GetURLs(), ",\r\n"))
	t.Setenv("POOLSTORE_ACCESS_KEY", cluster.AccessKey)
	t.Setenv("POOLSTORE_SECRET_KEY", cluster.SecretKey)
	t.Chdir(directory)
	for shard := range 2 {
		requireExit(t, 0, "load --record record-%d --shard %[1]d --versions 300 --output load-%[1]d.json", shard)
		requireExit(t, 0, "run --record record-%d --shard %[1]d --duration 300ms --mix get-version=1", shard)
		requireExit(t, 0, "audit --record record-%d --shard %[1]d --output audit-%[1]d.json.gz", shard)
	}
	output := requireExit(t, 0, "report load-0.json load-1.json audit-0.json.gz audit-1.json.gz")
	require.Regexp(t, `load: 600 versions.*\naudit: 0 discrepancies in 600 versions`, output)

	requireExit(t, 0, "load --record other --shard 1 --versions 5")
	requireExit(t, 0, "audit --record record-0 --shard 0")
	require.Contains(t, requireExit(t, 1, "audit --record record-1 --shard 1"), "unexpected")
}

func TestBadArgumentsNameTheCause(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, test := range []struct {
		arguments string
		status    int
		message   string
	}{
		{"load", 2, `"record" not set`},
		{"move --rate -1", 2, "--rate is -1"},
		{"hdd move --slowdown 0", 1, "--slowdown must be above 0"},
		{"hdd move --ssd-size 2GB --no-ssd", 1, "--ssd-size cannot be combined with --no-ssd"},
		{"serve putt", 2, `invalid argument "putt"`},
		{"phase decommission", 2, "decommission POOL"},
		{"load --record r", 1, "no endpoint"},
		{"run --record r --endpoint-file missing", 1, "--endpoint-file: open missing"},
		{"run --record r --endpoint-file /dev/null", 1, "lists no endpoint"},
		{"load --record r --workload tiny", 1, `unknown workload "tiny"`},
		{"run --record r --mix post=1", 1, `unknown operation "post"`},
		{"report absent.json --fault 5,4,x", 1, "START <= END"},
	} {
		require.Contains(t, requireExit(t, test.status, "%s", test.arguments), test.message)
	}
}
