package catalog

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
)

// This file fixes the signatures until the implementation replaces it.

// GetVoters returns the nodes that vote in a set's catalog, the preferred leader first.
func GetVoters(*clustermap.Map, clustermap.SetID) []clustermap.NodeID { return nil }

// ClientConfig configures a Client.
type ClientConfig struct {
	Transport  *rpc.Transport
	View       clustermap.View
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}

// Client routes requests to catalog leaders and retries them through failovers and handoffs.
type Client struct{ extent.Registry }

// NewClient returns a Client.
func NewClient(ClientConfig) *Client { return &Client{} }

// GetOwner returns a key's slot and its owner according to the node's map.
func (c *Client) GetOwner(clustermap.BucketID, string) (clustermap.Slot, clustermap.SetID) {
	return 0, 0
}

// PutVersion creates a version.
func (c *Client) PutVersion(context.Context, *PutRequest) (WriteResult, error) {
	return WriteResult{}, errors.ErrUnsupported
}

// DeleteVersion adds a marker or permanently deletes a version.
func (c *Client) DeleteVersion(context.Context, *DeleteRequest) (WriteResult, error) {
	return WriteResult{}, errors.ErrUnsupported
}

// UpdateVersion changes tags, retention or the legal hold.
func (c *Client) UpdateVersion(context.Context, *UpdateRequest) (WriteResult, error) {
	return WriteResult{}, errors.ErrUnsupported
}

// GetVersion reads a version or a marker linearizably.
func (c *Client) GetVersion(context.Context, *GetRequest) (*Version, error) {
	return nil, errors.ErrUnsupported
}

// ApplySettings applies settings unless the set has an equal or later revision.
func (c *Client) ApplySettings(context.Context, clustermap.SetID, *clustermap.Settings) error {
	return errors.ErrUnsupported
}

// ApplyEpoch records the map epoch and its run (zero for none) unless the set has a later epoch.
func (c *Client) ApplyEpoch(context.Context, clustermap.SetID, clustermap.Epoch, clustermap.RunID) error {
	return errors.ErrUnsupported
}

// Seal ends a set's ownership of slots. It is idempotent.
func (c *Client) Seal(context.Context, clustermap.SetID, clustermap.Epoch, []clustermap.SlotRange) ([]Handoff, error) {
	return nil, errors.ErrUnsupported
}

// Acquire makes a set the owner of slots. It is idempotent. A new cluster's handoffs have no sources.
func (c *Client) Acquire(context.Context, clustermap.SetID, clustermap.Epoch, []Handoff) error {
	return errors.ErrUnsupported
}

// GetSummary reads a summary linearizably.
func (c *Client) GetSummary(context.Context, clustermap.SetID) (clustermap.SetSummary, error) {
	return clustermap.SetSummary{}, errors.ErrUnsupported
}

// GetUsage reads the planner input.
func (c *Client) GetUsage(context.Context, clustermap.SetID) (clustermap.SetUsage, error) {
	return clustermap.SetUsage{}, errors.ErrUnsupported
}

// CheckEmpty returns why a set may not be retired, or "".
func (c *Client) CheckEmpty(context.Context, clustermap.SetID) (string, error) {
	return "", errors.ErrUnsupported
}

// BodyStore reads and writes small bodies: an extent Packer and an extent Client.
type BodyStore interface {
	Append(ctx context.Context, set clustermap.SetID, slot clustermap.Slot, body []byte) (record.Location, error)
	ReadBody(ctx context.Context, set clustermap.SetID, location record.Location) ([]byte, error)
}

// ServerConfig configures a Server.
type ServerConfig struct {
	Transport *rpc.Transport
	Host      *replica.Host
	View      clustermap.View
	Client    *Client
	Bodies    BodyStore
	// IsSlotUndecided, if set, reports whether the node holds an undecided map, past its
	// acknowledgement deadline, that takes slot from set. It must not block.
	IsSlotUndecided func(set clustermap.SetID, slot clustermap.Slot) bool
	// IsFull, if set, reports whether set must refuse new bodies. It must not block.
	IsFull     func(set clustermap.SetID) bool
	CacheBytes int64                 // block cache of all replicas; zero selects the default
	Now        func() time.Time      // may be nil
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}

// Server hosts the catalog replicas of one node.
type Server struct{}

// NewServer registers the package's handlers on the transport.
func NewServer(ServerConfig) *Server { return &Server{} }

// SetConfig configures the local replica of one set. Every member opens one; it
// stays idle on a node that is not a voter.
type SetConfig struct {
	ID        clustermap.SetID
	Node      clustermap.NodeID
	FS        drive.FS
	Directory string // holds the log and the database
	// MayBootstrap and GetWitnessedCommit are passed to replica.GroupConfig.
	MayBootstrap       bool
	GetWitnessedCommit func(ctx context.Context) (uint64, error)
	// Lead, if set, runs for each term in which this replica leads. ctx ends with the term.
	Lead func(ctx context.Context, set *Set)
}

// OpenSet opens and starts the local replica of a set.
func (s *Server) OpenSet(SetConfig) (*Set, error) { return nil, errors.ErrUnsupported }

// GetSet returns the local replica of a set, or nil.
func (s *Server) GetSet(clustermap.SetID) *Set { return nil }

// Close closes every replica.
func (s *Server) Close() error { return nil }

// Set is the local replica of one set's catalog.
type Set struct{}

// ID returns the set's ID.
func (s *Set) ID() clustermap.SetID { return 0 }

// Group returns the Raft replica, for its status, failure and resignation.
func (s *Set) Group() *replica.Group { return nil }

// Close stops the replica and detaches it from its Server.
func (s *Set) Close() error { return nil }

// GetSummary summarizes the locally applied state.
func (s *Set) GetSummary() clustermap.SetSummary { return clustermap.SetSummary{} }

// ListExtents returns up to limit extents with IDs above after, in ID order.
func (s *Set) ListExtents(after record.ExtentID, limit int) ([]extent.Descriptor, error) {
	return nil, errors.ErrUnsupported
}

// DropExtents drops those of ids that are closed and unreferenced. It returns those that no longer exist.
func (s *Set) DropExtents(ctx context.Context, ids []record.ExtentID) ([]record.ExtentID, error) {
	return nil, errors.ErrUnsupported
}

// ScanRecords visits the stored records of slots in key order, after the key after
// (nil for all), until visit returns false. The arguments of visit are valid only during the call.
func (s *Set) ScanRecords(slots clustermap.SlotRange, after record.Key, visit func(record.Key, record.Value) bool) error {
	return errors.ErrUnsupported
}

// Relocate applies relocations in one log entry and reports which took effect. It never inserts.
func (s *Set) Relocate(context.Context, []Relocation) ([]bool, error) {
	return nil, errors.ErrUnsupported
}

// ListExtents is Set.ListExtents, read linearizably. An ID below nextID that is in
// the listed span and not listed is dropped for ever.
func (c *Client) ListExtents(ctx context.Context, set clustermap.SetID, after record.ExtentID, limit int) (extents []extent.Descriptor, nextID record.ExtentID, err error) {
	return nil, 0, errors.ErrUnsupported
}
