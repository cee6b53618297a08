package target

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
)

// CLI operates a poolstore cluster by running the poolstore program, so that
// one poolbench can measure any build of it.
type CLI struct {
	binary string
	// cluster comes from the POOLSTORE_* variables until SetCluster is called.
	cluster atomic.Pointer[admin.ClientConfig]
}

// NewCLI uses binary, or else the poolstore beside this program, or else the one on PATH.
func NewCLI(binary string) (*CLI, error) {
	if binary == "" {
		binary = "poolstore"
		if self, err := os.Executable(); err == nil {
			if sibling, err := exec.LookPath(filepath.Join(filepath.Dir(self), binary)); err == nil {
				binary = sibling
			}
		}
	}
	path, err := exec.LookPath(binary)
	if err != nil {
		return nil, fmt.Errorf("%w; build it with `make build` or pass --binary", err)
	}
	c := &CLI{binary: path}
	c.SetCluster(strings.Split(os.Getenv("POOLSTORE_ENDPOINT"), ","),
		bench.Credentials{AccessKey: os.Getenv("POOLSTORE_ACCESS_KEY"), SecretKey: os.Getenv("POOLSTORE_SECRET_KEY")})
	return c, nil
}

// GetBinary returns the path of the poolstore program.
func (c *CLI) GetBinary() string { return c.binary }

// SetCluster directs later commands to the given endpoints. A bare host:port means HTTP.
func (c *CLI) SetCluster(endpoints []string, credentials bench.Credentials) {
	c.cluster.Store(
		&admin.ClientConfig{Endpoints: endpoints, AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey})
}

// Run runs one command and returns its standard output.
func (c *CLI) Run(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.runWithEnvironment(ctx, nil, arguments...)
}

func (c *CLI) runWithEnvironment(ctx context.Context, extra []string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Env = append(os.Environ(), extra...)
	cluster := c.cluster.Load()
	command.Env = append(command.Env, "POOLSTORE_ENDPOINT="+strings.Join(cluster.Endpoints, ","),
		"POOLSTORE_ACCESS_KEY="+cluster.AccessKey, "POOLSTORE_SECRET_KEY="+cluster.SecretKey)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("poolstore %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return output, err
}

func (c *CLI) runMoveCommand(ctx context.Context, move Move, arguments ...string) ([]byte, error) {
	if move.Pool != "" {
		arguments = append(arguments, move.Pool)
	}
	return c.Run(ctx, append([]string{move.GetName()}, arguments...)...)
}

// StartMove implements Mover.
func (c *CLI) StartMove(ctx context.Context, move Move) error {
	_, err := c.runMoveCommand(ctx, move, "start")
	return err
}

// StopMove stops a move.
func (c *CLI) StopMove(ctx context.Context, move Move) error {
	_, err := c.runMoveCommand(ctx, move, "stop")
	return err
}

// GetMoveStatus implements Mover. It calls the admin API, because starting a
// process for each poll measurably raises the latency of the clients on this machine.
func (c *CLI) GetMoveStatus(ctx context.Context, move Move) (MoveStatus, error) {
	client, err := admin.NewClient(*c.cluster.Load())
	if err != nil {
		return MoveStatus{}, err
	}
	query := control.RunQuery{Kind: clustermap.RunRebalance}
	if move.Pool != "" {
		query = control.RunQuery{Kind: clustermap.RunDecommission, Pool: move.Pool}
	}
	run, err := client.GetRun(ctx, query)
	status := MoveStatus{
		State: string(run.State), MovedVersions: run.MovedVersions, MovedBytes: run.MovedBytes,
		FailedVersions: run.FailedVersions, TotalVersions: run.TotalVersions,
		Forecast: &report.Forecast{
			RemainingSeconds: run.ETASeconds, Fraction: run.Progress,
			TotalVersions: run.TotalVersions, TotalBytes: run.TotalBytes,
			VersionsPerSecond: run.VersionsPerSecond, BytesPerSecond: run.BytesPerSecond,
		},
	}
	for _, flow := range run.Flows {
		status.Flows = append(status.Flows, report.Flow{
			Source: int(flow.SourceSet), Target: int(flow.TargetSet),
			Versions: flow.RemainingVersions, Bytes: flow.RemainingBytes,
		})
	}
	if run.Limit != nil {
		status.Limit = strings.TrimSpace(run.Limit.Pool + " " + run.Limit.Resource)
	}
	if run.Retrying {
		status.State = "stalled"
	}
	return status, err
}

// PlanMove returns the result of a dry run.
func (c *CLI) PlanMove(ctx context.Context, move Move) (plan control.RunPlan, err error) {
	output, err := c.runMoveCommand(ctx, move, "start", "--dry-run", "--json")
	if err == nil {
		err = json.Unmarshal(output, &plan)
	}
	return plan, err
}

// GetStatus returns what `poolstore status` shows.
func (c *CLI) GetStatus(ctx context.Context) (control.ClusterStatus, error) {
	client, err := admin.NewClient(*c.cluster.Load())
	if err != nil {
		return control.ClusterStatus{}, err
	}
	return client.GetStatus(ctx)
}

// ListSets returns the sets of the pools that are not retired, with the host:port of each member's S3 endpoint.
func (c *CLI) ListSets(ctx context.Context) (sets []report.Set, err error) {
	status, err := c.GetStatus(ctx)
	endpoints := map[string]string{}
	for _, node := range status.Nodes {
		endpoints[node.Name] = report.TrimScheme(node.Endpoint)
	}
	for _, set := range status.Sets {
		var nodes []string
		for _, drive := range status.Drives {
			if drive.Set == set.ID {
				nodes = append(nodes, endpoints[drive.Node])
			}
		}
		sets = append(sets, report.Set{ID: int(set.ID), Pool: set.Pool, Nodes: nodes})
	}
	return sets, err
}

// Poolstore is a local cluster of poolstore processes.
type Poolstore struct {
	*CLI
	config  Config
	cluster *devcluster.Cluster
	nodes   atomic.Pointer[[]Node] // a copy of cluster.Nodes, for concurrent readers
}

// StartPoolstore starts a local poolstore cluster with production defaults.
func StartPoolstore(ctx context.Context, config Config) (*Poolstore, error) {
	cli, err := NewCLI(config.Binary)
	if err != nil {
		return nil, err
	}
	p := &Poolstore{CLI: cli, config: config}
	p.cluster, err = devcluster.Up(ctx, config.GetDevConfig(cli), config.Pools, config.GetShape())
	if err != nil {
		return nil, err
	}
	p.publishNodes()
	return p, nil
}

// GetDevConfig returns the settings of a local cluster that runs the program of cli.
func (c Config) GetDevConfig(cli *CLI) devcluster.Config {
	return devcluster.Config{
		Directory: c.Directory, Executable: cli.GetBinary(), BasePort: c.BasePort,
		DriveDirectories: c.DriveDirectories, CatalogDirectory: c.CatalogDirectory, HasAuditLogs: c.HasAuditLogs, HasRootKey: c.HasRootKey,
	}
}

// GetShape returns the shape of each pool.
func (c Config) GetShape() devcluster.PoolShape {
	return devcluster.PoolShape{NodeCount: c.Nodes, DriveCount: max(c.Drives, 1), SetSize: c.SetSize, Parity: c.Parity}
}

func (p *Poolstore) publishNodes() {
	var nodes []Node
	for _, node := range p.cluster.Nodes {
		nodes = append(nodes, Node{
			Name: node.Name, Pool: node.Pool, PID: node.PID, Endpoint: node.Endpoint,
			Drives: node.Drives, CatalogDirectory: node.CatalogDirectory,
		})
	}
	p.nodes.Store(&nodes)
	p.SetCluster(ListEndpoints(p, ""), p.GetCredentials())
}

// GetCredentials implements Cluster.
func (p *Poolstore) GetCredentials() bench.Credentials {
	return bench.Credentials{AccessKey: p.cluster.AccessKey, SecretKey: p.cluster.SecretKey}
}

// GetNodes implements Cluster.
func (p *Poolstore) GetNodes() []Node { return *p.nodes.Load() }

// AddPool implements PooledCluster.
func (p *Poolstore) AddPool(ctx context.Context) error {
	defer p.publishNodes()
	_, err := p.cluster.AddPool(ctx, p.config.GetShape())
	return err
}

// StartNode restarts a node that was killed.
func (p *Poolstore) StartNode(ctx context.Context, name string) error {
	node, err := p.cluster.GetNode(name)
	if err != nil {
		return err
	}
	defer p.publishNodes()
	return p.cluster.StartNodes(ctx, node)
}

// RestartNodes stops every node gracefully and starts it again.
func (p *Poolstore) RestartNodes(ctx context.Context) error {
	if err := p.cluster.Down(); err != nil {
		return err
	}
	defer p.publishNodes()
	return p.cluster.StartNodes(ctx, p.cluster.Nodes...)
}

// KillNode ends a node with SIGKILL, and waits for it.
func (p *Poolstore) KillNode(name string) error {
	node, err := p.cluster.GetNode(name)
	if err != nil {
		return err
	}
	return node.Kill()
}

// StopPool implements PooledCluster with SIGKILL.
func (p *Poolstore) StopPool(_ context.Context, pool string) error {
	return devcluster.KillNodes(p.cluster.GetPoolNodes(pool)...)
}

// Close implements Cluster.
func (p *Poolstore) Close() error { return p.cluster.Down() }
