// Package harness runs tests against clusters of real poolstore processes.
//
// The test binary itself serves as the poolstore executable, so nothing is built
// at run time, and -race and build tags apply to the servers too.
package harness

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/cli"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

const childVariable = "HARNESS_RUN_POOLSTORE"

// SmallShape is the smallest pool: one 2+1 set on three nodes.
var SmallShape = devcluster.PoolShape{NodeCount: 3, DriveCount: 1, SetSize: 3, Parity: 1}

// RunMain must be called from TestMain. In a child process it runs poolstore instead of the tests.
func RunMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		os.Exit(cli.Run(os.Args[1:]))
	}
	var errs []error
	for _, setting := range os.Environ() { // a developer's own cluster must stay out of reach
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "POOLSTORE_") || strings.HasPrefix(name, "AWS_") {
			errs = append(errs, os.Unsetenv(name))
		}
	}
	if err := errors.Join(append(errs, os.Setenv(childVariable, "1"), os.Setenv("AWS_EC2_METADATA_DISABLED", "true"))...); err != nil {
		panic(err)
	}
	// httptest.Server.Close closes the idle connections of http.DefaultTransport, which fails a request that a
	// parallel test has just begun on one of them.
	http.DefaultClient.Transport = http.DefaultTransport.(*http.Transport).Clone()
	os.Exit(m.Run())
}

// NewCommand returns an unstarted poolstore command that is killed when the test ends.
func NewCommand(t testing.TB, environment []string, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), environment...)
	return command
}

// Result is the outcome of a CLI command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// RunCLI runs a poolstore command with further NAME=value settings. Any goroutine may call it.
func RunCLI(t testing.TB, environment []string, arguments ...string) Result {
	var stdout, stderr bytes.Buffer
	command := NewCommand(t, environment, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		t.Errorf("start poolstore: %v", err)
	}
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// Cluster is a local cluster that is killed when its test ends.
type Cluster struct {
	*devcluster.Cluster
	t testing.TB
}

// StartCluster creates a cluster on free ports. environment holds NAME=value settings
// for the nodes. A panic or data race in a node fails the test.
func StartCluster(t testing.TB, poolCount int, shape devcluster.PoolShape, environment ...string) *Cluster {
	t.Helper()
	config := devcluster.Config{Directory: t.TempDir(), Environment: environment, HasAuditLogs: true}
	return StartConfiguredCluster(t, config, poolCount, shape)
}

// StartConfiguredCluster is StartCluster with a caller's configuration.
func StartConfiguredCluster(t testing.TB, config devcluster.Config, poolCount int, shape devcluster.PoolShape) *Cluster {
	t.Helper()
	cluster, err := devcluster.Up(t.Context(), config, poolCount, shape)
	require.NoError(t, err)
	return WrapCluster(t, cluster)
}

// WrapCluster is StartCluster for a cluster that exists.
func WrapCluster(t testing.TB, cluster *devcluster.Cluster) *Cluster {
	c := &Cluster{Cluster: cluster, t: t}
	t.Cleanup(c.killAndCheckLogs)
	return c
}

func (c *Cluster) killAndCheckLogs() {
	const excerptBytes, tailLines = 8000, 15
	assert.NoError(c.t, devcluster.KillNodes(c.Nodes...))
	for _, node := range c.Nodes {
		log, err := os.ReadFile(node.LogPath)
		assert.NoError(c.t, err)
		for _, marker := range []string{"panic: ", "fatal error: ", "http: panic serving", "WARNING: DATA RACE"} {
			if index := bytes.Index(log, []byte(marker)); index >= 0 {
				c.t.Errorf("%s: %s", node.Name, log[index:min(len(log), index+excerptBytes)])
			}
		}
		if c.t.Failed() {
			c.t.Logf("log of %s:\n%s", node.Name, node.ReadLogTail(tailLines))
		}
	}
}

// RunCLI runs an operator command against the running nodes.
func (c *Cluster) RunCLI(arguments ...string) Result {
	return RunCLI(c.t, c.GetCLIEnvironment(), arguments...)
}

// MustRunCLI requires a command to succeed and returns its standard output.
func (c *Cluster) MustRunCLI(arguments ...string) string {
	c.t.Helper()
	result := c.RunCLI(arguments...)
	require.Zero(c.t, result.ExitCode, "poolstore %s\n%s%s", strings.Join(arguments, " "), result.Stdout, result.Stderr)
	return result.Stdout
}

// DecodeCLI runs a command with --json and decodes its output into destination.
func (c *Cluster) DecodeCLI(destination any, arguments ...string) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.MustRunCLI(append(arguments, "--json")...)), destination))
}

// ConnectAdmin returns an admin client of the running nodes.
func (c *Cluster) ConnectAdmin() *admin.Client {
	client, err := c.NewAdminClient()
	require.NoError(c.t, err)
	return client
}

// WaitUntilHealthy waits for a status without problems.
func (c *Cluster) WaitUntilHealthy(timeout time.Duration) {
	c.t.Helper()
	WaitUntil(c.t, timeout, "the cluster is healthy", func() error {
		status, err := c.ConnectAdmin().GetStatus(c.t.Context())
		if err == nil && status.Health != control.Healthy {
			err = fmt.Errorf("%s: %q", status.Health, status.Problems)
		}
		return err
	})
}

// WaitUntil repeats check until it returns nil. After timeout, it fails the test with the last error.
func WaitUntil(t testing.TB, timeout time.Duration, description string, check func() error) {
	t.Helper()
	waittest.WaitUntil(t, timeout, 250*time.Millisecond, description, check)
}

// ConnectS3 returns an AWS SDK client of one node. It does not retry.
func (c *Cluster) ConnectS3(node *devcluster.Node) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: aws.String(node.GetURL()), UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(c.AccessKey, c.SecretKey, ""),
	})
}

// LoadVersions stores versionCount versions in a new versioned bucket and returns the recording session.
func (c *Cluster) LoadVersions(workload bench.Workload, versionCount int64) *bench.Session {
	c.t.Helper()
	session, err := bench.Open(bench.Config{
		Endpoints: c.GetURLs(), Credentials: bench.Credentials{AccessKey: c.AccessKey, SecretKey: c.SecretKey},
		Directory: c.t.TempDir(), Seed: 1, Workload: workload, Connections: int(min(max(versionCount/200, 64), 1024)),
	})
	require.NoError(c.t, err)
	require.NoError(c.t, session.CreateBucket(c.t.Context()))
	result, err := session.Load(c.t.Context(), versionCount)
	require.NoError(c.t, err)
	require.NoError(c.t, result.Err())
	require.NoError(c.t, session.Snapshot(c.t.Context()))
	return session
}

// RequireCleanAudit audits a session through the running nodes.
func (c *Cluster) RequireCleanAudit(session *bench.Session) *bench.Report {
	c.t.Helper()
	require.NoError(c.t, session.SetEndpoints(c.GetURLs()))
	report, err := session.Audit(c.t.Context(), bench.AuditOptions{Linearizability: true})
	require.NoError(c.t, err)
	require.NoError(c.t, report.Err())
	return report
}
