// Package node wires the services of one server process together. It reaches the
// network and the disks only through its Config, so a simulation can run a whole
// cluster in one process.
package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/migration"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/s3api"
)

// Config configures a Node.
type Config struct {
	Name               string
	Release            string // of this binary
	Rack               string // may be empty
	Network            rpc.Network
	Link               rpc.LinkConfig
	ListenAddress      string               // for node-to-node traffic
	Address            string               // at which other nodes reach ListenAddress; defaults to the listener's
	Endpoint           string               // the host:port on which the caller serves the node's HTTP handler
	Join               []string             // node-to-node addresses of other servers
	Secret             string               // authorizes `cluster init`
	RootKeys           *encryption.RootKeys // may be nil
	Drives             []DriveConfig
	CatalogFS          drive.FS         // if not nil, an SSD that holds the catalogs and the staged bodies
	CacheBytes         int64            // as in catalogserver.ServerConfig
	ProcessorCount     int              // as in replica.HostConfig
	SharesMachine      bool             // as in replica.HostConfig
	LogBytes           int64            // of each catalog's Raft log; zero selects the default
	MigrationLimits    migration.Limits // only tests set it
	DisablesReclaimer  bool             // as in migration.Config
	S3Limits           s3api.Limits
	AuditLog           audit.Config // without a Path there is none; the node sets Faults and Registerer
	Region             string
	Domains            []string
	TrustedProxies     []netip.Prefix
	QuarantineDuration time.Duration        // if not zero, replaces catalogserver.DefaultQuarantineDuration, for tests
	DayLength          time.Duration        // if not zero, replaces the day of lifecycle rules and restores, for tests
	LateUploadWindow   time.Duration        // as in lifecycle.Config
	WebhookTransport   http.RoundTripper    // may be nil
	SiteTransport      http.RoundTripper    // may be nil
	TierTransport      http.RoundTripper    // may be nil
	ImportTransport    http.RoundTripper    // may be nil
	Now                func() time.Time     // may be nil
	Logger             *slog.Logger         // may be nil
	Registry           *prometheus.Registry // may be nil

	// StartWindow is that of the process. It may be nil.
	StartWindow *admission.StartWindow
	// CatalogMountPoint is where the filesystem that holds CatalogFS is mounted. It may be empty.
	CatalogMountPoint string
	// CreateCatalogDirectory, if set, creates the root of CatalogFS if that is missing.
	CreateCatalogDirectory func() error
}

// DriveConfig is one drive. Path identifies it to the operator.
type DriveConfig struct {
	Path  string
	FS    drive.FS
	Limit drive.VolumeLimit
}

// Node is a running server. It is the http.Handler for S3 and for everything under /_poolstore/.
type Node struct {
	config      Config
	transport   *rpc.Transport
	agent       *control.Agent
	drives      []*localDrive
	faults      fault.Registry
	auditLog    *audit.Log
	management  http.Handler
	services    atomic.Pointer[Services] // nil until the node joins a cluster
	isStopping  atomic.Bool
	failed      chan error
	attachments attachments

	hasRecovered atomic.Bool // see checkRecovered

	ctx     context.Context // ends on Close
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// Start opens the drives and starts the node. It does not wait for other nodes.
func Start(config Config) (*Node, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Registry = cmp.Or(config.Registry, prometheus.NewRegistry())
	if config.Now == nil {
		config.Now = time.Now
	}
	n := &Node{config: config, failed: make(chan error, 1)}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	if err := n.startAgent(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *Node) startAgent() (err error) {
	config := n.config
	config.AuditLog.Faults, config.AuditLog.Registerer = &n.faults, config.Registry
	if n.auditLog, err = audit.Open(config.AuditLog); err != nil {
		return err
	}
	if err := n.openDrives(); err != nil {
		return err
	}
	if err := n.prepareCatalogDirectory(); err != nil {
		return err
	}
	n.transport, err = rpc.NewTransport(rpc.Config{
		Network: config.Network, ListenAddress: config.ListenAddress, Address: config.Address, Link: config.Link,
		StartWindow: config.StartWindow, DriveCount: len(config.Drives), Faults: &n.faults, Logger: config.Logger, Registerer: config.Registry,
	})
	if err != nil {
		return err
	}
	n.agent, err = control.NewAgent(control.Config{
		Name: config.Name, Rack: config.Rack, Endpoint: config.Endpoint, Join: config.Join, Transport: n.transport,
		DriveLimit: config.Drives[0].Limit, RootKeys: config.RootKeys,
		Release: config.Release, GetDrives: n.describeDrives, OnJoin: n.startServices, OnDuplicate: n.stopDuplicate,
		Faults: &n.faults, Now: config.Now, Logger: config.Logger, Registerer: config.Registry,
	})
	if err != nil {
		return err
	}
	if err := n.agent.CheckPeerFormats(); err != nil {
		return err
	}
	n.upgradeLegacyDrives()
	n.management = n.newManagementHandler()
	return n.agent.Start()
}

// stopDuplicate disconnects the node at once, so that its replicas vote no more while its owner closes it.
func (n *Node) stopDuplicate(cause error) {
	n.isStopping.Store(true)
	n.workers.Go(func() {
		if err := n.transport.Close(); err != nil {
			n.config.Logger.Warn("cannot close the node-to-node listener", "error", err)
		}
	})
	n.failed <- cause
}

// Failed returns a channel that receives the reason why the node has stopped serving. The caller must then Close it.
func (n *Node) Failed() <-chan error { return n.failed }

// GetAgent returns the node's part of the control plane.
func (n *Node) GetAgent() *control.Agent { return n.agent }

// GetTransport returns the node's endpoint.
func (n *Node) GetTransport() *rpc.Transport { return n.transport }

// GetFaults returns the faults that the node's services have detected.
func (n *Node) GetFaults() *fault.Registry { return &n.faults }

// GetServices returns the node's data path, or nil before the node has joined a cluster.
func (n *Node) GetServices() *Services { return n.services.Load() }

// ReleaseCaches discards cached data, which later requests read again.
func (n *Node) ReleaseCaches() {
	if services := n.services.Load(); services != nil {
		services.CatalogServer.EvictCachedBlocks()
	}
}

// Resign begins a graceful stop: the node reports that it is not ready and hands
// over its leaderships. It serves requests until Close.
func (n *Node) Resign(ctx context.Context) {
	n.isStopping.Store(true)
	resignations := []func(context.Context) error{n.agent.Resign}
	for _, local := range n.drives {
		if set := local.getReplica(); set != nil {
			resignations = append(resignations, set.Group().Resign)
		}
	}
	var group sync.WaitGroup
	for _, resign := range resignations {
		group.Go(func() {
			if err := resign(ctx); err != nil {
				n.config.Logger.Info("stopping without a leadership transfer", "cause", err)
			}
		})
	}
	group.Wait()
}

// Close stops the node and releases its drives. Without Resign, its groups fail over as after a crash.
func (n *Node) Close() error {
	n.isStopping.Store(true)
	n.cancel()
	var errs []error
	if n.agent != nil {
		errs = append(errs, n.agent.Close())
	}
	n.workers.Wait()
	if services := n.services.Load(); services != nil {
		errs = append(errs, services.closeAll())
	}
	if n.transport != nil {
		errs = append(errs, n.transport.Close())
	}
	for _, local := range n.drives {
		if opened := local.opened.Swap(nil); opened != nil {
			errs = append(errs, opened.Close())
		}
	}
	return errors.Join(append(errs, n.auditLog.Close())...)
}
