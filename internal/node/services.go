package node

import (
	"context"
	"net/http"
	"sync"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/migration"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/repair"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/s3api"
	"github.com/poolstore/poolstore/internal/throttle"
	"github.com/poolstore/poolstore/internal/tier"
)

// Services are the parts of a node that exist once it has joined a cluster.
type Services struct {
	Replicas      *replica.Host
	Catalog       *catalog.Client
	CatalogServer *catalog.Server
	Extents       *extent.Client
	ExtentServer  *extent.Server
	Packer        *extent.Packer
	Tiers         *tier.Registry
	Objects       *objects.Service
	Repair        *repair.Service
	Throttle      *throttle.Service

	s3 http.Handler
	// leaderTasks run for as long as the local replica leads a set.
	leaderTasks []func(context.Context, *catalog.Set)
}

// startServices runs once, when the node has an identity and a map.
func (n *Node) startServices(id clustermap.NodeID) (control.Services, error) {
	config, transport, view := n.config, n.transport, n.agent
	logger, registry := config.Logger, config.Registry
	s := &Services{}
	s.Replicas = replica.NewHost(replica.HostConfig{Transport: transport, Logger: logger, Registerer: registry})
	s.Catalog = catalog.NewClient(catalog.ClientConfig{Transport: transport, View: view, Logger: logger, Registerer: registry})
	s.ExtentServer = extent.NewServer(extent.ServerConfig{Transport: transport, OnDriveFailure: n.failSetDrive, Logger: logger, Registerer: registry})
	s.Extents = extent.NewClient(extent.ClientConfig{Transport: transport, View: view, Registry: s.Catalog, Logger: logger, Registerer: registry})
	s.Packer = extent.NewPacker(s.Extents)
	s.CatalogServer = catalog.NewServer(catalog.ServerConfig{
		Transport: transport, Host: s.Replicas, View: view, Client: s.Catalog, Packer: s.Packer, Bodies: s.Extents,
		IsSlotUndecided: view.IsSlotUndecided, CacheBytes: config.CacheBytes, DriveCount: len(config.Drives),
		Now: config.Now, Logger: logger, Registerer: registry,
	})
	s.Tiers = tier.NewRegistry(tier.Config{
		View: view, Transport: config.TierTransport, Faults: &n.faults, IsProber: view.IsLeader,
	})
	s.Objects = objects.New(objects.Config{
		RelieveFullSets: view.RelieveFullSets,
		Transport:       transport, View: view, Catalog: s.Catalog, Extents: s.Extents, Packer: s.Packer, Tiers: s.Tiers, DayLength: config.DayLength, Now: config.Now,
	})
	s.Throttle = throttle.New(throttle.Config{Transport: transport, View: view, Registerer: registry})
	s.s3 = s3api.NewHandler(s3api.Config{
		Cluster: view, Objects: s.Objects, Region: config.Region, Domains: config.Domains,
		ObserveLatency: s.Throttle.ObserveLatency, Now: config.Now, Logger: logger, Registerer: registry,
	})
	scanner := lifecycle.New(lifecycle.Config{
		View: view, Objects: s.Objects, Tiers: s.Tiers, DayLength: config.DayLength, LateUploadWindow: config.LateUploadWindow,
		Now: config.Now, Logger: logger, Registerer: registry,
	})
	s.Repair = repair.NewService(repair.Config{
		Transport: transport, View: view, Catalog: s.Catalog, Extents: s.Extents, Now: config.Now, Logger: logger, Registerer: registry,
	})
	walker := migration.New(migration.Config{
		Transport: transport, View: view, Catalog: s.Catalog, Extents: s.Extents, Throttle: s.Throttle, IsRunEnding: view.IsRunEnding,
		Logger: logger, Registerer: registry,
	})
	s.leaderTasks = append(s.leaderTasks, walker.RunSet, s.Repair.RunSet, scanner.RunSet)
	n.services.Store(s)
	for _, local := range n.drives {
		n.workers.Go(local.superviseDrive)
	}
	logger.Info("joined the cluster", "cluster", view.GetMap().ClusterID, "node_id", id)
	return control.Services{Replicas: s.Replicas, Catalog: s.Catalog, IsBucketEmpty: s.Catalog.IsBucketEmpty, IsTierInUse: s.Catalog.IsTierInUse,
		ListRebuildingMembers: n.listRebuildingMembers}, nil
}

func (n *Node) listRebuildingMembers(ctx context.Context, set clustermap.SetID) ([]int, error) {
	status, err := n.services.Load().Repair.GetStatus(ctx, set)
	return status.IncompleteMembers, err
}

func (n *Node) getDataServices() admin.DataServices {
	s := n.services.Load()
	return admin.DataServices{Catalog: s.Catalog, Objects: s.Objects, Repair: s.Repair}
}

func (s *Services) leadSet(ctx context.Context, set *catalog.Set) {
	var group sync.WaitGroup
	for _, task := range s.leaderTasks {
		group.Go(func() { task(ctx, set) })
	}
	group.Wait()
}

// closeAll runs after every drive has been detached.
func (s *Services) closeAll() error {
	s.Throttle.Close()
	s.Packer.Close()
	s.Extents.Close()
	s.ExtentServer.Close()
	s.Tiers.Close()
	return s.CatalogServer.Close()
}
