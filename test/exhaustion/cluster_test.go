// Package exhaustion_test checks, on real processes and under traffic, that a cluster which
// runs out of a resource refuses only what it must, names the cause and recovers by itself.
package exhaustion_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/bench/volume"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

const (
	largeVolumeBytes = 8 << 30
	// conditionTimeout is several times the longest interval after which a node reports a fault.
	conditionTimeout = 60 * time.Second
	trafficRate      = 100
	// probeBucket is unversioned, and takes the requests that are not part of the audited record.
	probeBucket = "probe"
)

func TestMain(m *testing.M) { harness.RunMain(m) }

// cluster is pools of three nodes, each with a filesystem for its drive and one for its catalog.
type cluster struct {
	*harness.Cluster
	t                        *testing.T
	config                   devcluster.Config
	volumes                  volume.Set
	driveBytes, catalogBytes int64
	session                  *bench.Session
}

// startCluster starts one pool and stores versions of every kind. With catalogBytes 0 the drives hold the catalogs.
// shellCommands run in each node's process before the server does.
func startCluster(t *testing.T, driveBytes, catalogBytes int64, shellCommands ...string) *cluster {
	if err := volume.CheckSupport(); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	c := &cluster{t: t, volumes: volume.Set{}, driveBytes: driveBytes, catalogBytes: catalogBytes}
	c.config.Directory = t.TempDir()
	if catalogBytes > 0 {
		c.config.CatalogDirectory = filepath.Join(c.config.Directory, "ssd")
	}
	if len(shellCommands) > 0 {
		executable, err := os.Executable()
		require.NoError(t, err)
		c.config.Executable = filepath.Join(t.TempDir(), "poolstore.sh")
		script := fmt.Sprintf("#!/bin/sh\n%s\nexec %q \"$@\"\n", strings.Join(shellCommands, "\n"), executable)
		syscall.ForkLock.RLock() // A child that inherited the open file would make it unexecutable.
		err = os.WriteFile(c.config.Executable, []byte(script), 0o700)
		syscall.ForkLock.RUnlock()
		require.NoError(t, err)
	}
	t.Cleanup(func() { require.NoError(t, c.volumes.Unmount()) })
	require.NoError(t, c.volumes.MountNodes(c.config, harness.SmallShape.NodeCount, driveBytes, catalogBytes))
	c.Cluster = harness.StartConfiguredCluster(t, c.config, 1, harness.SmallShape)
	t.Cleanup(func() { require.NoError(t, c.volumes.Thaw()) }) // before the nodes are killed
	workload := bench.Mixed()
	workload.LockedShare = 0
	c.session = c.LoadVersions(workload, 500)
	require.NoError(t, c.sendProbe(http.MethodPut, "", nil))
	return c
}

func (c *cluster) addPool() {
	c.t.Helper()
	nodeCount := len(c.Nodes) + harness.SmallShape.NodeCount
	require.NoError(c.t, c.volumes.MountNodes(c.config, nodeCount, c.driveBytes, c.catalogBytes))
	_, err := c.AddPool(c.t.Context(), harness.SmallShape)
	require.NoError(c.t, err)
	require.NoError(c.t, c.session.SetEndpoints(c.GetURLs()))
}

func (c *cluster) getDrive(node *devcluster.Node) *volume.Volume { return c.volumes[node.Drives[0]] }

func (c *cluster) getSSD(node *devcluster.Node) *volume.Volume {
	return c.volumes[node.CatalogDirectory]
}

// connect returns a connection to the newest node.
func (c *cluster) connect() *s3client.Conn {
	endpoint := s3client.Endpoint{Address: c.Nodes[len(c.Nodes)-1].Endpoint}
	return s3client.NewConn(endpoint, s3client.Credentials{AccessKey: c.AccessKey, SecretKey: c.SecretKey}, time.Minute)
}

func sendProbe(conn *s3client.Conn, method, key string, body []byte) error {
	_, err := conn.Do(&s3client.Request{
		Method: method, Bucket: probeBucket, Key: key, Body: bytes.NewReader(body), BodyLength: int64(len(body)),
	})
	return err
}

func (c *cluster) sendProbe(method, key string, body []byte) error {
	conn := c.connect()
	defer conn.Close()
	return sendProbe(conn, method, key, body)
}

// startTraffic returns a function that stops the traffic and requires that no request has failed.
// A nil mix selects every operation.
func (c *cluster) startTraffic(mix bench.Mix) (stop func()) {
	workload := bench.Mixed()
	workload.LockedShare = 0
	if mix != nil {
		workload.Mix = mix
	}
	traffic := c.session.StartTraffic(c.t.Context(), bench.TrafficOptions{Rate: trafficRate, Workload: &workload})
	c.t.Cleanup(func() { traffic.Stop() })
	return func() {
		c.t.Helper()
		const minRequestCount = 50
		first := c.session.GetProgress()
		c.waitUntil("the clients make progress", func() error {
			if c.session.GetProgress()-first < minRequestCount {
				return errors.New("too few requests have ended")
			}
			return nil
		})
		require.NoError(c.t, traffic.Stop().Err())
	}
}

func (c *cluster) waitUntil(description string, check func() error) {
	c.t.Helper()
	harness.WaitUntil(c.t, conditionTimeout, description, check)
}

// waitForProblem requires `status` to show a problem whose cause and remedy match the patterns.
func (c *cluster) waitForProblem(kind, causePattern, remedyPattern string) (problems []control.Problem) {
	c.t.Helper()
	var index int
	c.waitUntil("the status shows "+kind, func() error {
		status, err := c.ConnectAdmin().GetStatus(c.t.Context())
		problems = status.ProblemDetails
		index = slices.IndexFunc(problems, func(problem control.Problem) bool { return string(problem.Kind) == kind })
		if index < 0 {
			return errors.Join(err, fmt.Errorf("problems: %q", status.Problems))
		}
		return nil
	})
	c.t.Logf("problems: %q", problems)
	require.Regexp(c.t, causePattern, problems[index].Cause)
	require.Regexp(c.t, remedyPattern, problems[index].Remedy)
	for _, problem := range problems {
		require.NotEqual(c.t, control.DataLost, problem.Data, "%v", problem)
	}
	return problems
}

// completeMove requires the move to complete, and to move at most 1.25 times what its plan and the clients explain.
func (c *cluster) completeMove(arguments ...string) {
	c.t.Helper()
	var plan control.RunPlan
	var run control.RunStatus
	c.DecodeCLI(&plan, append(arguments, "--dry-run")...)
	requestsBefore := c.session.GetProgress()
	c.MustRunCLI(arguments...)
	c.waitUntil("the run has ended", func() (err error) {
		run, err = c.ConnectAdmin().GetRun(c.t.Context(), control.RunQuery{})
		if err == nil && run.IsActive() {
			err = fmt.Errorf("%+v", run)
		}
		return err
	})
	requestCount := c.session.GetProgress() - requestsBefore
	c.t.Logf("%s: planned %d versions, moved %d during %d requests", run.Kind, plan.TotalVersions, run.MovedVersions,
		requestCount)
	require.Equal(c.t, control.RunCompleted, run.State, run.Message)
	require.Positive(c.t, run.MovedVersions)
	require.LessOrEqual(c.t, float64(run.MovedVersions), 1.25*float64(plan.TotalVersions+requestCount))
}

// retireFirstPool decommissions pool-1 and kills its nodes.
func (c *cluster) retireFirstPool() {
	c.t.Helper()
	c.completeMove("decommission", "start", "pool-1")
	require.NoError(c.t, c.session.SetEndpoints(devcluster.ListURLs(c.GetPoolNodes("pool-2"))))
	require.NoError(c.t, devcluster.KillNodes(c.GetPoolNodes("pool-1")...))
}
