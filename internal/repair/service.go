// Package repair maintains the extents of each set from the set's leader. It drops
// unreferenced extents, rebuilds missing and corrupt shards, completes the extents
// of failed writers, scrubs, and rewrites extents that are sparse, small or narrow.
//
// # Why this is safe
//
// Repair destroys data in two ways, and each depends on an entry in the set's log, never on what the leader remembers. So every
// step may be repeated, or run by a deposed leader.
//
//   - Files are deleted only by dropExtents, after an entry has found their extent closed and without a reference. No later
//     entry can add one, and an ID is never assigned again. The deletion also waits until the archive has that entry.
//   - A rewrite changes a record only after every shard of the copy is synced and read back. The entry compares the old
//     location and checks the new one, so a record that has changed meanwhile is left alone. The old extent then goes as above.
//   - Only closed extents are rebuilt. Their bytes never change, so a late write of a stripe is harmless (see package extent).
//
// "No reference" is evidence only if the catalog is complete. So nothing is dropped while the voters differ or a superseded
// catalog is retained, and a catalog that may have lost entries keeps the files of its retained extents, until an operator or
// a deadline releases them (retained_extents.go, deferred_deletions.go). An extent is not dropped while a read has a lease on it.
package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	methodGetStatus = rpc.MethodBaseRepair + iota
	methodStartScrub
	methodRepairExtents
	_ // the numbers of removed methods
	_
	methodCopyRanges
	methodReleaseForKey
	methodPollDrain
	methodCompareDrives
)

const (
	// leaderTimeout is how long an operator's request waits for a set to have a leader.
	leaderTimeout       = 5 * time.Second
	leaderRetryInterval = 200 * time.Millisecond
)

var errNotLeader = rpc.NewError("repair.not_leader", "node does not lead the set")

// Config configures a Service. The fields from Now on are optional.
type Config struct {
	Transport *rpc.Transport
	View      clustermap.View
	Catalog   *catalogclient.ExtentClient
	Extents   *extent.Client
	Now       func() time.Time
	// ScrubArchive checks and rebuilds the pieces of the set's archive.
	ScrubArchive func(context.Context, clustermap.SetID) (corruptCount, rebuiltCount int, err error)
	// CheckArchive returns the members that may lack pieces of the set's archive.
	CheckArchive func(ctx context.Context, set clustermap.SetID, onlineCount int) extent.MemberSet
	// YieldCompaction, unless nil, is that of throttle.Service.
	YieldCompaction func(context.Context) error
	Faults          *fault.Registry
	Logger          *slog.Logger
	Registerer      prometheus.Registerer
}

// Service is a node's repair service. Every node needs one, because leaders share out rebuilds.
type Service struct {
	config  Config
	metrics metrics
	workers sync.Map // clustermap.SetID to *setWorker
}

// NewService registers the repair handlers on the transport.
func NewService(config Config) *Service {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	s := &Service{config: config, metrics: newMetrics(config.Registerer)}
	s.handleOnLeader(methodGetStatus, func(ctx context.Context, worker *setWorker) error {
		worker.refreshStatus(ctx)
		return nil
	})
	s.handleOnLeader(methodStartScrub, func(ctx context.Context, worker *setWorker) error {
		return worker.scrubber.start(ctx, true)
	})
	rpc.HandleJSON(config.Transport, methodReleaseForKey, s.handleReleaseForKey)
	rpc.HandleJSON(config.Transport, methodCompareDrives, s.handleCompareDrives)
	rpc.HandleJSON(config.Transport, methodPollDrain, s.handlePollDrain)
	rpc.HandleJSON(config.Transport, methodRepairExtents, s.handleRepairExtents)
	config.Transport.Handle(methodCopyRanges, s.handleCopyRanges)
	return s
}

// RunSet maintains a set until ctx ends. The local replica must lead the set.
func (s *Service) RunSet(ctx context.Context, set *catalogserver.Set) {
	drives, err := s.config.Extents.NewMaintainer(ctx, set.ID())
	for ; err != nil; drives, err = s.config.Extents.NewMaintainer(ctx, set.ID()) {
		if wait.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
	worker := newSetWorker(s, set, drives)
	worker.scrubber.loadCheckpoint(ctx)
	s.workers.Store(set.ID(), worker)
	defer s.workers.CompareAndDelete(set.ID(), worker)
	defer set.SetDamageObserver(worker.getExtentDamage)()
	defer s.metrics.forgetSet(set.ID())
	defer s.config.Faults.ClearReport(fault.ExtentsRetained, worker.getFaultSubject())
	worker.run(ctx)
}

// GetStatus returns the status of any set from its leader.
func (s *Service) GetStatus(ctx context.Context, set clustermap.SetID) (Status, error) {
	return s.callLeader(ctx, set, methodGetStatus)
}

// StartScrub starts a scrub of any set from its first extent. One that an operator has started continues instead.
func (s *Service) StartScrub(ctx context.Context, set clustermap.SetID) error {
	_, err := s.callLeader(ctx, set, methodStartScrub)
	return err
}

// CloseSharedExtents asks the Packers to write the staged bytes of a set as stripes now. PollDrain follows that.
func (s *Service) CloseSharedExtents(ctx context.Context, set clustermap.SetID) error {
	drives, err := s.config.Extents.NewMaintainer(ctx, set)
	if err == nil {
		drives.RequestCloseAtAllNodes(0, math.MaxInt64)
	}
	return err
}

// handleOnLeader makes the caller repeat an action that fails, as it does when the replica stops or is deposed.
func (s *Service) handleOnLeader(method rpc.Method, action func(context.Context, *setWorker) error) {
	rpc.HandleJSON(
		s.config.Transport,
		method,
		func(ctx context.Context, _ clustermap.NodeID, set clustermap.SetID) (Status, error) {
			found, isLeader := s.workers.Load(set)
			if !isLeader {
				return Status{}, errNotLeader
			}
			worker := found.(*setWorker)
			if err := action(ctx, worker); err != nil {
				return Status{}, fmt.Errorf("%w: %w", errNotLeader, err)
			}
			return worker.getStatus(), nil
		},
	)
}

// callLeader asks every member of a set and returns the reply of the one that leads it.
func (s *Service) callLeader(ctx context.Context, id clustermap.SetID, method rpc.Method) (Status, error) {
	return sendToLeader[Status](ctx, s, id, method, id)
}

// sendToLeader is callLeader for a request other than the set's ID.
func sendToLeader[Reply any](ctx context.Context, s *Service, id clustermap.SetID, method rpc.Method, request any) (reply Reply, _ error) {
	set := s.config.View.GetMap().GetSet(id)
	if set == nil {
		return reply, fmt.Errorf("set %d does not exist", id)
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	replies, refusals := make(chan Reply, len(set.Members)), make(chan error, len(set.Members))
	for _, member := range set.Members {
		calls.Go(func() {
			for {
				reply, err := rpc.CallJSON[Reply](ctx, s.config.Transport, member.Node, rpc.ClassInteractive, method, request)
				if err == nil {
					replies <- reply
				} else if errors.Is(err, catalog.ErrAccessKeyRevoked) || errors.Is(err, rpc.ErrUnknownMethod) {
					refusals <- err
				}
				if !errors.Is(err, errNotLeader) || wait.Sleep(ctx, leaderRetryInterval) != nil {
					return
				}
			}
		})
	}
	select {
	case reply = <-replies:
		return reply, nil
	case err := <-refusals:
		return reply, err
	case <-ctx.Done():
		return reply, fmt.Errorf("set %d has no reachable leader: %w", id, ctx.Err())
	}
}
