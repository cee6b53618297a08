package target

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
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
	c.cluster.Store(&admin.ClientConfig{Endpoints: endpoints, AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey})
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
	return MoveStatus{string(run.State), run.MovedVersions, run.MovedBytes, run.FailedVersions}, err
}

// Poolstore is a cluster started by `poolstore dev up`.
type Poolstore struct {
	*CLI
	config Config
	state  atomic.Pointer[clusterFile]
}

type clusterFile struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Nodes     []Node `json:"nodes"`
}

// StartPoolstore starts a local poolstore cluster with production defaults.
func StartPoolstore(ctx context.Context, config Config) (*Poolstore, error) {
	cli, err := NewCLI(config.Binary)
	if err != nil {
		return nil, err
	}
	p := &Poolstore{CLI: cli, config: config}
	arguments := append(p.getShapeFlags(), "--pools", strconv.Itoa(config.Pools), "--base-port", strconv.Itoa(config.BasePort))
	if err := p.runDevCommand(ctx, "up", arguments...); err != nil {
		_ = p.Close() // It fails if nothing was started; err has the cause.
		return nil, err
	}
	return p, nil
}

func (p *Poolstore) getShapeFlags() []string {
	return []string{"--nodes", strconv.Itoa(p.config.Nodes), "--set-size", strconv.Itoa(p.config.SetSize), "--parity", strconv.Itoa(p.config.Parity)}
}

func (p *Poolstore) runDevCommand(ctx context.Context, name string, arguments ...string) error {
	if _, err := p.Run(ctx, append([]string{"dev", name, "--dir", p.config.Directory}, arguments...)...); err != nil {
		return err
	}
	data, err := os.ReadFile(filepath.Join(p.config.Directory, "cluster.json"))
	if err != nil {
		return err
	}
	var state clusterFile
	if err := json.Unmarshal(data, &state); err != nil {
		return fmt.Errorf("cluster.json: %w", err)
	}
	p.state.Store(&state)
	p.SetCluster(ListEndpoints(p, ""), p.GetCredentials())
	return nil
}

// GetCredentials implements Cluster.
func (p *Poolstore) GetCredentials() bench.Credentials {
	state := p.state.Load()
	return bench.Credentials{AccessKey: state.AccessKey, SecretKey: state.SecretKey}
}

// GetNodes implements Cluster.
func (p *Poolstore) GetNodes() []Node { return p.state.Load().Nodes }

// AddPool implements PooledCluster.
func (p *Poolstore) AddPool(ctx context.Context) error {
	return p.runDevCommand(ctx, "add-pool", p.getShapeFlags()...)
}

// StartNode restarts a node that was killed.
func (p *Poolstore) StartNode(ctx context.Context, name string) error {
	return p.runDevCommand(ctx, "start-node", name)
}

// StopPool implements PooledCluster with SIGKILL.
func (p *Poolstore) StopPool(_ context.Context, pool string) error {
	for _, node := range p.GetNodes() {
		if node.Pool == pool && node.PID > 0 {
			if err := syscall.Kill(node.PID, syscall.SIGKILL); err != nil {
				return fmt.Errorf("kill node %s: %w", node.Name, err)
			}
		}
	}
	return nil
}

// Close implements Cluster.
func (p *Poolstore) Close() error {
	_, err := p.Run(context.Background(), "dev", "down", "--dir", p.config.Directory)
	return err
}
