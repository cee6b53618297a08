package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/migration"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/outbox"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/repair"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/s3api"
	"github.com/poolstore/poolstore/internal/throttle"
	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/internal/usage"
	"github.com/poolstore/poolstore/internal/webhook"
)

// Services are the parts of a node that exist once it has joined a cluster.
type Services struct {
	Replicas      *replica.Host
	Catalog       *catalogclient.Client
	CatalogServer *catalogserver.Server
	Extents       *extent.Client
	ExtentServer  *drivestore.Server
	Packer        *extent.Packer
	Tiers         *tier.Registry
	Objects       *objects.Service
	Archive       *archive.Service
	Repair        *repair.Service
	Throttle      *throttle.Service
	Importer      *importer.Service
	Replication   *replication.Service

	Meter  *usage.Meter
	Quotas *usage.Quotas

	s3       *s3api.Handler
	webhooks *webhook.Sender
	// leaderTasks run for as long as the local replica leads a set.
	leaderTasks []func(context.Context, *catalogserver.Set)
}

// startServices runs once, when the node has an identity and a map.
func (n *Node) startServices(id clustermap.NodeID) (control.Services, error) {
	config, transport, view := n.config, n.transport, n.agent
	logger, registry := config.Logger, config.Registry
	s := &Services{}
	s.Replicas = replica.NewHost(replica.HostConfig{
		Transport: transport, Logger: logger, Registerer: registry, IsDriveLost: n.isReplicaDriveLost,
		ProcessorCount: config.ProcessorCount, SharesMachine: config.SharesMachine, GetStealShares: config.Link.GetStealShares,
	})
	s.Catalog = catalogclient.NewClient(catalogclient.ClientConfig{
		Transport: transport, View: view, Logger: logger, Registerer: registry,
	})
	s.ExtentServer = drivestore.NewServer(drivestore.ServerConfig{
		Transport: transport, DriveCount: len(config.Drives), FindDetachedDrive: n.findDetachedDrive, Faults: &n.faults,
		Logger: logger, Registerer: registry,
	})
	s.Extents = extent.NewClient(extent.ClientConfig{
		Transport: transport, View: view, Registry: s.Catalog.ExtentClient, SSD: config.CatalogFS,
		Logger: logger, Registerer: registry,
	})
	s.Packer = extent.NewPacker(s.Extents)
	s.CatalogServer = catalogserver.NewServer(catalogserver.ServerConfig{
		Transport: transport, Host: s.Replicas, View: view, Client: s.Catalog.PeerClient, Packer: s.Packer, Bodies: s.Extents,
		Drives: s.Extents, SyncView: view.SyncWithLeaderOrPeers, QuarantineDuration: config.QuarantineDuration,
		IsSetFenced: view.IsSetFenced, IsSlotUndecided: view.IsSlotUndecided, CacheBytes: config.CacheBytes, DriveCount: len(config.Drives),
		StartWindow: config.StartWindow, Now: config.Now, Logger: logger, Registerer: registry,
	})
	s.Tiers = tier.NewRegistry(tier.Config{
		View: view, Transport: config.TierTransport, Faults: &n.faults, IsProber: view.IsLeader,
	})
	s.Objects = objects.New(objects.Config{
		View: view, Catalog: s.Catalog.ObjectClient, Extents: s.Extents, Packer: s.Packer, Tiers: s.Tiers,
		SyncSettings:   func(ctx context.Context) error { return view.ConfirmKey(ctx, "", control.KeyConfirmationTimeout) },
		DivertFullSets: view.DivertFullSets, DayLength: config.DayLength, Now: config.Now, Faults: &n.faults, Logger: logger,
	})
	s.Throttle = throttle.New(throttle.Config{Transport: transport, View: view, Faults: &n.faults, Registerer: registry})
	s.Meter = usage.NewMeter(usage.MeterConfig{Transport: transport, View: view, RecordTraffic: view.RecordTraffic})
	registry.MustRegister(s.Meter)
	n.workers.Go(func() { s.Meter.RunFlushes(n.ctx) })
	s.Quotas = usage.NewQuotas(usage.QuotaConfig{
		Transport: transport, View: view, ListBucketUsage: s.Catalog.ListBucketUsage, CountSupersededBytes: s.Catalog.CountSupersededBytes,
		ListReplicaUsage: n.listReplicaUsage,
	})
	s.Replication = replication.New(replication.Config{
		Agent: view, Objects: s.Objects, Catalog: s.Catalog.GetReplicationClient(), Outbox: s.Catalog.GetOutboxClient(), Reports: s.Catalog.ReportClient,
		ListLosses: func(ctx context.Context, query archive.LossQuery) (archive.LossPage, error) {
			return s.Archive.ListLosses(ctx, query)
		},
		Transport: config.SiteTransport, AuditLog: n.auditLog, Faults: &n.faults, Now: config.Now, Logger: logger,
	})
	s.s3 = s3api.NewHandler(s3api.Config{
		Cluster: view, Objects: s.Objects, Region: config.Region, Domains: config.Domains, Limits: config.S3Limits,
		TrustedProxies: config.TrustedProxies, Quotas: s.Quotas, Meter: s.Meter, Replicator: s.Replication,
		TokenSecret: fmt.Sprint(view.GetMap().ClusterID, view.GetMap().SlotHashKey), // Both are random, and outlast a change of the cluster secret.
		AuditLog:    n.auditLog, Faults: &n.faults, GetRecentPause: transport.GetRecentPause, MayUsePreviousKey: view.MayUsePreviousKey,
		MayMissEncryptionStart: view.MayMissEncryptionStart, StartWindow: config.StartWindow,
		ObserveLatency: s.Throttle.ObserveLatency, Now: config.Now, Logger: logger, Registerer: registry,
	})
	scanner := lifecycle.New(lifecycle.Config{
		AuditLog: n.auditLog,
		View:     view, Objects: s.Objects, Reports: s.Catalog.ReportClient, Tiers: s.Tiers, Faults: &n.faults,
		DayLength: config.DayLength, LateUploadWindow: config.LateUploadWindow,
		Now: config.Now, Logger: logger, Registerer: registry,
	})
	s.Objects.HandleRemoteCorruption(scanner.ListCorruptVersion)
	s.Archive = archive.NewService(archive.Config{
		Transport: transport, View: view, Agent: view, Replicas: s.Replicas, Catalogs: s.CatalogServer,
		Reports: s.Catalog.ReportClient, Versions: s.Catalog.ObjectClient, Extents: s.Extents, HasCatalogDirectory: config.CatalogFS != nil,
		Now: config.Now, Faults: &n.faults, Logger: logger, Registerer: registry,
	})
	s.Repair = repair.NewService(repair.Config{
		Transport: transport, View: view, Catalog: s.Catalog.ExtentClient, Extents: s.Extents, ScrubArchive: s.Archive.ScrubSet,
		CheckArchive: s.Archive.ListIncompleteMembers, YieldCompaction: s.Throttle.YieldCompaction,
		Faults: &n.faults, Now: config.Now, Logger: logger, Registerer: registry,
	})
	walker := migration.New(migration.Config{
		Transport: transport, View: view, Catalog: s.Catalog.WalkClient, Extents: s.Extents, Throttle: s.Throttle, IsRunEnding: view.IsRunEnding,
		Tiers: s.Tiers, CountWaitingRuns: s.ExtentServer.CountWaitingRuns, IsHardDisk: s.ExtentServer.IsHardDisk,
		Limits: config.MigrationLimits, DisablesReclaimer: config.DisablesReclaimer,
		DriveCount: len(config.Drives), Now: config.Now, Logger: logger, Registerer: registry,
	})
	s.Importer = importer.New(importer.Config{
		Transport: transport, Agent: view, Objects: s.Objects, Throttle: s.Throttle, IsBucketEmpty: s.Catalog.IsBucketEmpty,
		PollDrain: s.Repair.PollDrain, AuditLog: n.auditLog, Faults: &n.faults, Logger: logger, Registerer: registry,
		SourceTransport: config.ImportTransport,
	})
	s.webhooks = webhook.NewSender(webhook.Config{
		View: view, Region: config.Region, Transport: config.WebhookTransport, Logger: logger, Registerer: registry,
	})
	senders := s.Replication.ListSenders()
	senders[record.KindEvent] = s.webhooks
	deliverer := outbox.New(outbox.Config{
		View: view, Catalog: s.Catalog.GetOutboxClient(), Senders: senders,
		Faults: &n.faults, Now: config.Now, Logger: logger, Registerer: registry,
	})
	s.leaderTasks = append(s.leaderTasks, deliverer.RunSet, s.Replication.RunSet)
	findRetirementBlocker := func(ctx context.Context, set clustermap.SetID) (string, error) {
		if blocker, err := scanner.FindRetirementBlocker(ctx, set); blocker != "" || err != nil {
			return blocker, err
		}
		return s.Archive.HandOverReports(ctx, set)
	}
	s.leaderTasks = append(s.leaderTasks, walker.RunSet, s.Repair.RunSet, s.Archive.RunSet, scanner.RunSet)
	n.services.Store(s)
	rpc.HandleJSON(transport, methodGetPeerMark, n.handleGetPeerMark)
	for _, local := range n.drives {
		n.workers.Go(local.superviseDrive)
		n.workers.Go(local.refillControlReserve)
	}
	n.workers.Go(n.sweepFormerDrives)
	n.workers.Go(func() { s.Catalog.KeepLeadersConnected(n.ctx) })
	logger.Info("joined the cluster", "cluster", view.GetMap().ClusterID, "node_id", id)
	return control.Services{Replicas: s.Replicas, Catalog: s.Catalog.ControlClient, IsBucketEmpty: s.Catalog.IsBucketEmpty, IsTierInUse: s.Catalog.IsTierInUse,
		HasTierVersions: s.Catalog.HasTierVersions, WaitUntilDeletesArchived: s.Catalog.WaitUntilDeletesArchived,
		WaitUntilArchived: s.Catalog.WaitUntilStateArchived, FindNewerArchive: s.Archive.FindNewerArchive, IsRestoredCompletely: s.Archive.IsRestoredCompletely,
		Properties: s.Catalog.ReportClient, FindScrubBlocker: findRetirementBlocker, DeleteRetainedCatalogs: n.deleteRetainedCatalogs,
		GetShardHealth: n.getShardHealth, CompareDrives: n.compareDrives, ListReplicas: n.listReplicas, ListReadSets: s.Objects.ListReadSets}, nil
}

func (n *Node) getDataServices() admin.DataServices {
	s := n.services.Load()
	return admin.DataServices{Catalog: s.Catalog.ControlClient, Reports: s.Catalog.ReportClient, Objects: s.Objects, Repair: s.Repair,
		Archive: s.Archive, Importer: s.Importer, Meter: s.Meter, Replication: s.Replication}
}

func (s *Services) leadSet(ctx context.Context, set *catalogserver.Set) {
	var group sync.WaitGroup
	for _, task := range s.leaderTasks {
		group.Go(func() { task(ctx, set) })
	}
	group.Wait()
}

// closeAll runs after every drive has been detached.
func (s *Services) closeAll() error {
	s.Importer.Close()
	s.Replication.Close()
	s.Throttle.Close()
	s.Packer.Close()
	s.Extents.Close()
	s.ExtentServer.Close()
	s.Tiers.Close()
	s.webhooks.Close()
	return s.CatalogServer.Close()
}

// FlushTraffic tries to log the traffic that the node has counted. A server calls it between its last request and Close.
func (n *Node) FlushTraffic() {
	const timeout = time.Second // A whole cluster that stops has no quorum for its last nodes.
	if s := n.services.Load(); s != nil {
		ctx, cancel := context.WithTimeout(n.ctx, timeout)
		defer cancel()
		if err := s.Meter.Flush(ctx); err != nil {
			n.config.Logger.Info("the traffic since the last report is not recorded", "error", err)
		}
	}
}
