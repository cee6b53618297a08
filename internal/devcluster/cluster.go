// Package devcluster runs a cluster of real `poolstore server` processes on
// loopback. `poolstore dev`, the demo and the end-to-end tests use it.
package devcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/encryption"
)

const (
	stateFileName   = "cluster.json"
	secretFileName  = "cluster.secret"
	rootKeyFileName = "root.key"
)

// Config says where a cluster lives and how its processes start.
type Config struct {
	Directory string
	// Executable is the poolstore binary. It defaults to the running one.
	Executable string
	// BasePort is the first port of a new cluster; each node takes two. Zero picks free ports.
	BasePort int
	// Detach lets the nodes outlive the calling process.
	Detach bool
	// HasAuditLogs gives each node an audit log, as the packaged configuration does.
	HasAuditLogs bool
	// HasRootKey gives a new cluster a root key, so that it encrypts.
	HasRootKey bool
	// Environment holds further NAME=value settings for the nodes.
	Environment []string
	// DriveDirectories, if not empty, holds the drives of new nodes. Each drive takes the first unused one.
	DriveDirectories []string
	// CatalogDirectory, if not empty, gets a subdirectory for each new node, as its catalog-dir.
	// Pools that are added later use it too.
	CatalogDirectory string
}

// Node is one server process.
type Node struct {
	Name     string   `json:"name"`
	Pool     string   `json:"pool"`
	PID      int      `json:"pid"`      // of the most recent start
	Endpoint string   `json:"endpoint"` // S3 host:port
	Address  string   `json:"address"`  // node-to-node host:port
	Drives   []string `json:"drives"`
	LogPath  string   `json:"log"`
	// HasExternalDrives means that Drives are outside the cluster's directory, and do not move with it.
	HasExternalDrives bool   `json:"external_drives,omitempty"`
	CatalogDirectory  string `json:"catalog_dir,omitempty"`
	Rack              string `json:"rack,omitempty"` // takes effect at the next start
}

// Cluster is the content of cluster.json. It is not safe for concurrent use.
type Cluster struct {
	AccessKey string  `json:"access_key"`
	SecretKey string  `json:"secret_key"`
	BasePort  int     `json:"base_port"`
	Nodes     []*Node `json:"nodes"`
	// PendingPool is set while the last pool's nodes exist but may not have joined.
	PendingPool *PoolShape `json:"pending_pool,omitempty"`
	// PendingCreation is set until Up has added every pool and rebalanced them.
	PendingCreation *CreationPlan `json:"pending_creation,omitempty"`

	// ClusterSecret is the content of the file at GetSecretPath.
	ClusterSecret string `json:"-"`

	config           Config
	portReservations []net.PacketConn
}

// CreationPlan holds the arguments of the first call of Up.
type CreationPlan struct {
	PoolCount int       `json:"pools"`
	Shape     PoolShape `json:"shape"`
}

// Load reads the cluster in config.Directory. If there is none, the error matches fs.ErrNotExist.
func Load(config Config) (*Cluster, error) {
	c, err := newCluster(config)
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(c.joinPath(stateFileName))
	if err != nil {
		return nil, fmt.Errorf("no cluster in %s (create one with `poolstore dev up`): %w", config.Directory, err)
	}
	if err := json.Unmarshal(content, c); err != nil {
		return nil, fmt.Errorf("%s: %w", c.joinPath(stateFileName), err)
	}
	if len(c.Nodes) == 0 || slices.Contains(c.Nodes, nil) {
		return nil, fmt.Errorf("%s lists no nodes", c.joinPath(stateFileName))
	}
	secret, err := os.ReadFile(c.GetSecretPath())
	if err != nil {
		return nil, fmt.Errorf("read the cluster secret: %s", err.Error()) // must not match fs.ErrNotExist
	}
	c.ClusterSecret = strings.TrimSpace(string(secret))
	for _, node := range c.Nodes {
		c.assignPaths(node) // the directory may have been moved or copied
	}
	return c, nil
}

func newCluster(config Config) (c *Cluster, err error) {
	config.Directory, err = filepath.Abs(config.Directory)
	if err == nil && config.Executable == "" {
		config.Executable, err = os.Executable()
	}
	return &Cluster{config: config, BasePort: config.BasePort}, err
}

// Up creates a cluster of poolCount pools that share the writes equally, or starts
// the stopped nodes of the cluster in config.Directory and completes an interrupted creation. It returns when the nodes serve.
func Up(ctx context.Context, config Config, poolCount int, shape PoolShape) (*Cluster, error) {
	c, err := Load(config)
	if err == nil {
		return c, c.restartNodes(ctx)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	c, err = newCluster(config)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(c.config.Directory, 0o700); err != nil {
		return nil, err
	}
	c.ClusterSecret = rand.Text() + rand.Text()
	if err := os.WriteFile(c.GetSecretPath(), []byte(c.ClusterSecret), 0o600); err != nil {
		return nil, err
	}
	if config.HasRootKey {
		if err := os.WriteFile(c.GetRootKeyPath(), []byte(encryption.GenerateRootKey()+"\n"), 0o600); err != nil {
			return nil, err
		}
	}
	c.AccessKey, c.SecretKey = admin.GenerateCredentials()
	c.PendingCreation = &CreationPlan{PoolCount: poolCount, Shape: shape}
	if err := c.createPools(ctx); err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

// createPools ends with a rebalance of the empty cluster, because an added pool owns no slots.
func (c *Cluster) createPools(ctx context.Context) error {
	for c.countPools() < c.PendingCreation.PoolCount {
		if _, err := c.AddPool(ctx, c.PendingCreation.Shape); err != nil {
			return err
		}
	}
	if c.PendingCreation.PoolCount > 1 {
		if err := c.runFirstRebalance(ctx); err != nil {
			return err
		}
	}
	c.PendingCreation = nil
	return c.saveState()
}

// runFirstRebalance does nothing if an interrupted call or the user has started a run, which continues by itself.
func (c *Cluster) runFirstRebalance(ctx context.Context) error {
	client, err := c.NewAdminClient()
	if err != nil {
		return err
	}
	if runs, err := client.ListRuns(ctx, control.RunQuery{}); err != nil || len(runs) > 0 {
		return err
	}
	operation, err := client.StartRebalance(ctx)
	if err == nil {
		_, err = client.WaitForRun(ctx, operation.RunID, nil)
	}
	return err
}

func (c *Cluster) restartNodes(ctx context.Context) error {
	if err := c.LaunchNodes(ctx, c.Nodes); err != nil {
		return err
	}
	if c.PendingPool != nil {
		if _, err := c.AddPool(ctx, *c.PendingPool); err != nil {
			return err
		}
	}
	if err := waitForNodes(ctx, c.Nodes, readinessPath); err != nil || c.PendingCreation == nil {
		return err
	}
	return c.createPools(ctx)
}

// Down stops every node and keeps the data.
func (c *Cluster) Down() error { return StopNodes(c.Nodes...) }

// StartNodes starts those of nodes that are not running, and returns when they serve.
func (c *Cluster) StartNodes(ctx context.Context, nodes ...*Node) error {
	if err := c.LaunchNodes(ctx, nodes); err != nil {
		return err
	}
	hasStoppedPeer := slices.ContainsFunc(nodes, func(node *Node) bool {
		return slices.ContainsFunc(c.GetPoolNodes(node.Pool), func(peer *Node) bool { return !peer.IsRunning() })
	})
	if !hasStoppedPeer {
		return waitForNodes(ctx, nodes, readinessPath)
	}
	// The nodes' sets may lack a quorum until the caller starts those peers too.
	quorumContext, cancel := context.WithTimeout(ctx, partialStartTimeout)
	defer cancel()
	if err := waitForNodes(quorumContext, nodes, readinessPath); quorumContext.Err() == nil {
		return err
	}
	return ctx.Err()
}

// GetNode returns the node with the given name, in any letter case.
func (c *Cluster) GetNode(name string) (*Node, error) {
	for _, node := range c.Nodes {
		if strings.EqualFold(node.Name, name) {
			return node, nil
		}
	}
	return nil, fmt.Errorf("no node is named %q; the nodes are %s to %s", name, c.Nodes[0].Name,
		c.Nodes[len(c.Nodes)-1].Name)
}

// GetPoolNodes returns the nodes of the named pools.
func (c *Cluster) GetPoolNodes(pools ...string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return !slices.Contains(pools, node.Pool) })
}

// ListMembers returns the running nodes that are neither retired nor evicted.
func (c *Cluster) ListMembers(ctx context.Context) []*Node {
	members := slices.Clone(c.Nodes)
	var probes sync.WaitGroup
	for index, node := range c.Nodes {
		probes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
			defer cancel()
			if !node.IsRunning() || errors.Is(node.sendProbe(ctx, readinessPath), errNotMember) {
				members[index] = nil
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(members, func(node *Node) bool { return node == nil })
}

// GetSecretPath returns the file that holds the cluster secret.
func (c *Cluster) GetSecretPath() string { return c.joinPath(secretFileName) }

// GetRootKeyPath returns the file that each node gets as its root key, if it exists when the node starts.
func (c *Cluster) GetRootKeyPath() string { return c.joinPath(rootKeyFileName) }

// GetPreviousRootKeyPath is GetRootKeyPath for the previous root key.
func (c *Cluster) GetPreviousRootKeyPath() string { return c.joinPath("previous-" + rootKeyFileName) }

// listRootKeyFlags returns the server's flags for those of the two files that exist.
func (c *Cluster) listRootKeyFlags() (flags []string) {
	for _, flag := range [][]string{{"--encryption-key-file", c.GetRootKeyPath()}, {"--previous-encryption-key-file", c.GetPreviousRootKeyPath()}} {
		if _, err := os.Stat(flag[1]); !errors.Is(err, fs.ErrNotExist) {
			flags = append(flags, flag...)
		}
	}
	return flags
}

// GetURLs returns the URLs of the running nodes, or of all if none runs. The newest
// node is first, because its pool is the least likely to be retired.
func (c *Cluster) GetURLs() []string {
	urls := ListURLs(slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return !node.IsRunning() }))
	if len(urls) == 0 {
		urls = ListURLs(c.Nodes)
	}
	slices.Reverse(urls)
	return urls
}

// ListURLs returns the URL of each node.
func ListURLs(nodes []*Node) []string {
	urls := make([]string, len(nodes))
	for index, node := range nodes {
		urls[index] = node.GetURL()
	}
	return urls
}

// GetCLIEnvironment returns the NAME=value settings that point the CLI at the cluster.
func (c *Cluster) GetCLIEnvironment() []string {
	return []string{
		"POOLSTORE_ENDPOINT=" + strings.Join(c.GetURLs(), ","),
		"POOLSTORE_ACCESS_KEY=" + c.AccessKey,
		"POOLSTORE_SECRET_KEY=" + c.SecretKey,
		"POOLSTORE_CLUSTER_SECRET=" + c.ClusterSecret,
	}
}

// NewAdminClient returns a client of the running nodes with the cluster's admin key.
func (c *Cluster) NewAdminClient() (*admin.Client, error) {
	return c.newAdminClient(c.GetURLs())
}

func (c *Cluster) newAdminClient(urls []string) (*admin.Client, error) {
	return admin.NewClient(admin.ClientConfig{Endpoints: urls, AccessKey: c.AccessKey, SecretKey: c.SecretKey})
}

func (c *Cluster) joinPath(elements ...string) string {
	return filepath.Join(c.config.Directory, filepath.Join(elements...))
}

func (c *Cluster) saveState() error {
	content, err := json.MarshalIndent(c, "", "  ")
	path := c.joinPath(stateFileName)
	if err := cmp.Or(err, os.WriteFile(path+".tmp", append(content, '\n'), 0o600)); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
