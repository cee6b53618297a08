// Package target starts the stores that are benchmarked, as processes on
// loopback, and operates them through the interfaces that their users have.
package target

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/wait"
)

// Config describes a local cluster.
type Config struct {
	Store     string // poolstore, minio or seaweedfs
	Binary    string // default: the store's program on PATH
	Directory string
	BasePort  int
	Pools     int
	Nodes     int // per pool
	Drives    int // per poolstore node; default 1
	SetSize   int
	Parity    int
	// PoolDirectories replaces Directory for the drives of each MinIO pool, the added one included.
	PoolDirectories []string
	// DriveDirectories and CatalogDirectory are those of devcluster.Config. Only poolstore uses them.
	DriveDirectories []string
	CatalogDirectory string
	HasAuditLogs     bool // likewise
	HasRootKey       bool // likewise
}

// Node is one server process.
type Node struct {
	Name             string
	Pool             string
	PID              int
	Endpoint         string // empty if it does not serve S3
	Drives           []string
	CatalogDirectory string // empty if the drives hold the catalogs
}

// Cluster is a running store.
type Cluster interface {
	GetCredentials() bench.Credentials
	GetNodes() []Node
	// Close stops every process.
	Close() error
}

// Move identifies a rebalance (empty Pool) or the decommission of a pool.
type Move struct{ Pool string }

// GetName returns "rebalance" or "decommission".
func (m Move) GetName() string {
	if m.Pool == "" {
		return "rebalance"
	}
	return "decommission"
}

// MoveStatus is the state of a move.
type MoveStatus struct {
	State          string // running, stalled, stopped, completed or failed
	MovedVersions  int64
	MovedBytes     int64
	FailedVersions int64
	TotalVersions  int64 // 0 if the store does not report it
	Forecast       *report.Forecast
	Flows          []report.Flow
	Limit          string // see report.Progress
}

// Mover starts and observes moves. StartMove may return errors.ErrUnsupported.
type Mover interface {
	StartMove(ctx context.Context, move Move) error
	GetMoveStatus(ctx context.Context, move Move) (MoveStatus, error)
}

// PooledCluster is a store whose pools can be added and retired.
type PooledCluster interface {
	Cluster
	Mover
	AddPool(ctx context.Context) error
	// StopPool ends the processes of a decommissioned pool.
	StopPool(ctx context.Context, pool string) error
}

// Start starts a cluster in config.Directory.
func Start(ctx context.Context, config Config) (Cluster, error) {
	switch strings.ToLower(config.Store) {
	case "poolstore":
		return StartPoolstore(ctx, config)
	case "minio":
		return startMinIO(ctx, config)
	case "seaweedfs":
		return startSeaweedFS(ctx, config)
	}
	return nil, fmt.Errorf("unknown store %q, expected poolstore, minio or seaweedfs", config.Store)
}

// ListEndpoints returns the S3 endpoints of the nodes outside excludedPool.
func ListEndpoints(cluster Cluster, excludedPool string) []string {
	var endpoints []string
	for _, node := range cluster.GetNodes() {
		if node.Endpoint != "" && node.Pool != excludedPool {
			endpoints = append(endpoints, node.Endpoint)
		}
	}
	return endpoints
}

// RunMove starts a move and samples its progress until it completes.
func RunMove(ctx context.Context, mover Mover, move Move) (report.Phase, error) {
	phase := report.Phase{Interval: report.Interval{Name: move.GetName(), Start: time.Now()}}
	err := mover.StartMove(ctx, move)
	phase.StartLatency = time.Since(phase.Start)
	if err == nil {
		phase.Samples, err = WaitForMove(ctx, mover, move)
	}
	phase.End = time.Now()
	if err != nil {
		phase.Name, phase.HasFailed = phase.Name+" (incomplete)", true
	}
	return phase, err
}

// WaitForMove samples a move until it ends, and fails unless it completed.
func WaitForMove(ctx context.Context, mover Mover, move Move) ([]report.Progress, error) {
	const pollInterval, statusTimeout, samplesPerFlows = 250 * time.Millisecond, time.Minute, 4
	var samples []report.Progress
	for {
		var status MoveStatus
		err := RetryUntil(ctx, statusTimeout, func() (err error) {
			status, err = mover.GetMoveStatus(ctx, move)
			return err
		})
		if err != nil {
			return samples, err
		}
		if len(samples)%samplesPerFlows != 0 { // A large cluster has hundreds of flows.
			status.Flows = nil
		}
		samples = append(samples, report.Progress{
			Time: time.Now(), Versions: status.MovedVersions, Bytes: status.MovedBytes,
			Forecast: status.Forecast, Flows: status.Flows, Limit: status.Limit,
		})
		switch status.State {
		case "completed":
			return samples, nil
		case "failed", "stopped":
			return samples, fmt.Errorf("%s ended as %s with %d failed versions", move.GetName(), status.State,
				status.FailedVersions)
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return samples, fmt.Errorf("%s is %s after %d versions: %w", move.GetName(), status.State, status.MovedVersions, err)
		}
	}
}

// RetryUntil repeats attempt until it succeeds, and returns its last error after timeout.
func RetryUntil(ctx context.Context, timeout time.Duration, attempt func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := attempt()
		if err == nil || time.Now().After(deadline) || wait.Sleep(ctx, 250*time.Millisecond) != nil {
			return err
		}
	}
}

// processGroup is the child processes of a peer store.
type processGroup struct {
	credentials bench.Credentials
	nodes       []Node
	commands    []*exec.Cmd
}

func (g *processGroup) GetCredentials() bench.Credentials { return g.credentials }

func (g *processGroup) GetNodes() []Node { return g.nodes }

func (g *processGroup) startProcess(node Node, logPath string, command *exec.Cmd) error {
	for _, drive := range node.Drives {
		if err := os.MkdirAll(drive, 0o755); err != nil {
			return err
		}
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command.Stdout, command.Stderr = log, log
	command.Env = append(append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true"), command.Env...)
	err = command.Start()
	if err == nil {
		node.PID = command.Process.Pid
		g.nodes, g.commands = append(g.nodes, node), append(g.commands, command)
	}
	return errors.Join(err, log.Close())
}

func (g *processGroup) Close() error {
	var err error
	for _, command := range g.commands {
		err = errors.Join(err, command.Process.Kill())
	}
	for _, command := range g.commands {
		_ = command.Wait() // It reports the signal that was just sent.
	}
	g.nodes, g.commands = nil, nil
	return err
}
