// Package control keeps the cluster map and the settings in a Raft group and
// brings every node and every erasure set up to date with them.
//
// An Agent runs on every node. It stores the node's copy durably, joins the
// cluster, runs the local replica if the node is a control voter, and forwards
// commands to the leader. The leader runs the coordinator, which computes every
// transition and logs its result.
//
// This package performs the I/O. Below it, in internal/, controlstate is the replicated state, clusterhealth
// assesses the leader's observations, and policy decides. api.go exports the types of theirs that callers need.
//
//	job          I/O
//	map changes  mapChanger, nodePublisher
//	handoffs     setUpdater
//	settings     settingsChanger
//	runs         runSupervisor, slotDiverter
//	health       healthMonitor
//	membership   the maintenance loop
//
// # Why this is safe
//
// A node's copy of the map and the settings only routes. Each set checks ownership, the run and the settings when it applies
// an entry, so it suffices that this package never gives a slot two owners, and confirms no change that a set could still ignore.
//
//   - An operator's map change is logged as pending, and activated only after every
//     member node has fsynced it. Otherwise it is aborted. Nothing routes by, seals
//     for or walks under a pending map, so an abort has no effect anywhere (models/acknowledgement).
//     The cluster's own changes, such as diversions, wait for no node. They use the same handoffs.
//   - A slot's new owner acquires it only with the logged output of the old owner's seal.
//   - A change of ownership begins only when the previous one's handoffs are done.
//   - A set learns a run's ID only after it has sealed the slots that it loses.
//   - A change of the settings that the sets enforce is confirmed only once every set has applied it (pending_settings.go).
//   - All progress is in the log, so a new leader continues from any point.
//   - A leader changes neither the map nor the settings while a set reports an epoch or a revision that the log lacks (rollback.go).
//
// Three commands of last resort give up log entries, and with them the second rule. Each derives the handoffs from the sets' own
// slot tables instead, and its file has the argument: recovery.go, slot_reconciliation.go and abandonment.go.
//
// A request for an object waits for this package only to learn a newer map or settings, to divert a full set's slots,
// or for a set's cold start, of which the control group is a witness (package replica/recovery).
package control

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
)

// Errors of bucket changes and of calls to the control leader.
var (
	ErrBucketNotEmpty = rpc.NewError("control.bucket_not_empty", "bucket is not empty")
	// ErrUnavailable means that a request was certainly not executed.
	ErrUnavailable = rpc.NewError("control.unavailable", "control group is unavailable")
	// ErrOutcomeUnknown means that a change may have been made, or may still be.
	ErrOutcomeUnknown = rpc.NewError("control.outcome_unknown", "outcome is unknown")
	// ErrNotJoined means that the node is waiting for `cluster init` or `pool add`.
	ErrNotJoined = rpc.NewError("control.not_joined",
		"this server is not in a cluster; run `poolstore cluster init`, or `poolstore pool add` against a member")

	errNotLeader   = rpc.NewError("control.not_leader", "node does not lead the control group")
	errInterrupted = rpc.NewError("control.interrupted", "control leader changed during the request")
)

// LocalDrive is one drive of this node.
type LocalDrive struct {
	UUID   string   // random, written at format time; empty if the drive could not be opened
	Path   string   // as configured
	FS     drive.FS // the agent keeps its files under control/; unused if Failed
	Failed bool
	// MayReturn is set if Failed is due to a hang or a lack of resources, so that the files may be intact.
	MayReturn bool
	// Recovering is set while the drive's catalog replica is catching up after a restart.
	Recovering bool
	// Done is closed when FS fails. The drive may then be opened again under the same UUID.
	Done <-chan struct{}
	// Verify fails the drive if it was swapped, erased or rolled back. It may block. It is unused if Failed.
	Verify func()
}

// LocalReplica is one catalog replica of this node.
type LocalReplica struct {
	Set          clustermap.SetID
	Status       replica.Status
	GetSummary   func() clustermap.SetSummary // may wait for the drive
	LeaseHolders []clustermap.NodeID          // as in ReplicaReport
}

// SetClient is what the coordinator needs from the sets. *catalogclient.ControlClient implements it.
type SetClient interface {
	SealInGeneration(context.Context, clustermap.SetID, uint64, catalog.SealCommand) ([]catalog.Handoff, error)
	Acquire(context.Context, clustermap.SetID, clustermap.Epoch, []catalog.Handoff) error
	ApplyEpoch(context.Context, clustermap.SetID, catalog.EpochCommand) error
	ApplySettings(context.Context, clustermap.SetID, *settings.Settings) error
	ListEncryptionKeys(context.Context, clustermap.SetID) (settings.RecoverKeys, error)
	GetSummary(context.Context, clustermap.SetID) (clustermap.SetSummary, error)
	GetUsage(context.Context, clustermap.SetID) (clustermap.SetUsage, error)
	GetSlotStates(context.Context, clustermap.SetID) ([]catalog.SlotState, error)
	ResetSlots(context.Context, clustermap.SetID, catalog.ResetSlotsCommand) error
	FenceAbandonedSets(context.Context, clustermap.SetID, catalog.FenceAbandonedSetsCommand) error
	ConfirmHold(context.Context, clustermap.SetID, catalog.ConfirmHoldCommand) error
	DropReleasedSource(context.Context, catalog.Fence) error
	// CheckEmpty returns why the set cannot be retired, or "".
	CheckEmpty(context.Context, clustermap.SetID) (string, error)
}

// PropertyClient stores the copy of the traffic totals. *catalogclient.ReportClient implements it.
type PropertyClient interface {
	ListProperties(ctx context.Context, set clustermap.SetID, prefix string) ([]catalog.Property, error)
	SetProperty(context.Context, clustermap.SetID, catalog.Property) error
}

// Services are the parts of a node that exist once it has an identity.
type Services struct {
	Replicas   *replica.Host
	Catalog    SetClient
	Properties PropertyClient
	// IsBucketEmpty reports whether no set holds a version of the bucket.
	IsBucketEmpty func(context.Context, clustermap.BucketID) (bool, error)
	// IsTierInUse reports whether any record refers to an object in the named tier.
	IsTierInUse func(context.Context, string) (bool, error)
	// HasTierVersions is IsTierInUse without the tasks.
	HasTierVersions func(context.Context, string) (bool, error)
	// FindScrubBlocker returns what a drained set has yet to pass on, as from its scrub of remote objects, or "".
	FindScrubBlocker func(context.Context, clustermap.SetID) (string, error)
	// WaitUntilArchived returns once a restore of the set would keep its present state.
	WaitUntilArchived func(context.Context, clustermap.SetID) error
	// WaitUntilDeletesArchived is WaitUntilArchived unless the set's archive is suspended.
	WaitUntilDeletesArchived func(context.Context, clustermap.SetID) error
	// FindNewerArchive returns the archive that an override of the set would discard, or zero.
	FindNewerArchive func(context.Context, clustermap.SetID) (NewerArchive, error)
	// IsRestoredCompletely reports whether a restore from an archive that had every moved version has begun the set's generation.
	IsRestoredCompletely func(ctx context.Context, set clustermap.SetID, generation uint64) (bool, error)
	// GetShardHealth asks the set's leader.
	GetShardHealth func(context.Context, clustermap.SetID) (clusterhealth.ShardHealth, error)
	// CompareDrives has the set's leader compare its drives. It waits a few seconds for that.
	CompareDrives func(context.Context, clustermap.SetID) (clusterhealth.ShardComparison, error)
	// ListReplicas returns the node's running catalog replicas. It must not block.
	ListReplicas func() []LocalReplica
	// DeleteRetainedCatalogs deletes the node's replicas of a set that replica.Storage has kept.
	DeleteRetainedCatalogs func(clustermap.SetID) error
	// ListReadSets returns NodeReport.ReadSets. It must not block.
	ListReadSets func() []clustermap.SetID
}

// Config configures an Agent.
type Config struct {
	Name      string
	Address   string   // node-to-node host:port; defaults to the transport's
	Endpoint  string   // S3 host:port
	Rack      string   // may be empty
	Join      []string // node-to-node addresses of other servers
	Release   string   // of this binary, for `node list` and the metrics
	Transport *rpc.Transport
	RootKeys  *encryption.RootKeys // may be nil
	// GetDrives returns the node's drives. It must not block.
	GetDrives func() []LocalDrive
	// DriveLimit is that of each drive.
	DriveLimit drive.VolumeLimit
	// OnDuplicate must stop the node without blocking. It runs at most once, with an ErrDuplicateNode or ErrAddressChanged that was found after Start.
	OnDuplicate func(error)
	// OnJoin runs once, when the node has an identity: in Start if the drives hold
	// one, otherwise when the node joins. The agent has called
	// Transport.SetIdentity by then, and GetMap and GetSettings no longer return nil.
	OnJoin     func(clustermap.NodeID) (Services, error)
	Faults     *fault.Registry       // may be nil
	Now        func() time.Time      // may be nil
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}
