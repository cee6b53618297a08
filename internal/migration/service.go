// Package migration walks the sealed slots of a source set and moves their records
// to the slots' owners. Rebalance and decommission differ only in which slots the
// control group seals.
//
// A source's part of a run is its walk. The source's leader divides the sealed slots
// into ranges, cuts each range into batches, and hands each batch to a worker on a node
// of the source or the target. The worker takes the batch through five steps:
//
//  1. Copy the bodies into the target's extents, checking each against the CRC that
//     was computed when the client uploaded it.
//  2. Verify the data: every target drive reads its shards back from the device.
//  3. Import the records, with the verified locations, in the target's log. The
//     bytes that were written at each location must have the CRC of its record.
//  4. Verify the records: the target reads them back and returns receipts.
//  5. Remove the records that the receipts cover, in the source's log.
//
// Small records are batched in key order, and where many batches would read the same extents, their
// bodies take steps 1 and 2 ahead of them (copy_ahead.go). Large ones are batched by the position of their bodies, in
// read ranges of the source's extents. A body that is larger than a batch, or lies in several read ranges, is
// divided into segments. Each takes steps 1 and 2 and is then saved in the target's log, so that no failure repeats it.
//
// # Why this is safe
//
// A reader merges a slot's sources with its owner, and asks them at the same time. A source
// returns the owner's log position behind its last removal, and an owner that was read before
// that position is read again (models/sourceread). So the reader sees a version if, at every instant,
// a source holds it or the owner holds its equivalent or its tombstone. That invariant survives each step:
//
//   - A sealed source never gains or changes a record, so a batch stays true without
//     locks, and one scan finds every record.
//   - Steps 1 and 2 write extents that nothing references. If the batch is abandoned,
//     they are dropped as unreferenced. A saved segment is invisible to readers.
//   - Step 3 merges. It cannot undo a client's later delete or update, because the
//     owner keeps tombstones while the slot has a source, and it refuses an import
//     unless it still lists this source at this seal epoch.
//   - Step 5 removes a record only if the owner's receipt shows a tombstone, or the
//     same immutable part, no older mutable part, and a body in the owner's extents.
//     The source refuses it unless the slots are still sealed at the batch's epoch,
//     and its span still holds exactly the records that were verified. Its leader checks the span outside
//     the log, so every replica refuses the entry if the span has changed since (models/unreadremoval).
//   - The owner stops reading a source only after a scan has found the source empty.
//
// The sets check these conditions when they apply a log entry, so any step may be
// repeated, delayed or run by two workers at once. The removal is also the
// checkpoint: a new leader walks whatever is left.
//
// The invariant also survives the restore of either set from its archive. A source walks only once its seal is archived,
// step 5 waits until the owner has archived the state of its receipts, and a source is released once it has archived
// that it is empty. An owner that has lost that state refuses the wait, so the records stay on the source.
//
// # Failures
//
// A version fails only on a verdict: its source is unreadable, or its copy differs. Every other
// error is retried for as long as the run is active, and tasks.go decides when to report it.
package migration

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/throttle"
	"github.com/poolstore/poolstore/internal/tier"
)

const (
	methodMoveBatch = rpc.MethodBaseMigration + iota
	methodRequestPermit
	methodCopySegment
	methodCopyAhead
	methodListStreamExtents
	methodListStreams
)

// Config configures a Service.
type Config struct {
	Transport *rpc.Transport
	View      settings.View
	Catalog   *catalogclient.WalkClient
	Extents   *extent.Client
	Throttle  *throttle.Service
	// Tiers is read only where a restored copy is damaged beyond its parity.
	Tiers      *tier.Registry
	DriveCount int // of this node
	// CountWaitingRuns describes this node's drive of a set. It may be nil.
	CountWaitingRuns func(clustermap.SetID, admission.Class) (count int, isHardDisk bool)
	// IsHardDisk reports whether that drive is known to be one. A drive with only small bodies may never be measured. It may be nil.
	IsHardDisk func(clustermap.SetID) bool
	// IsRunEnding reports whether this node has acknowledged the stop of a run. It may be nil.
	IsRunEnding func(clustermap.RunID) bool
	// DisablesReclaimer is for tests that need the deleted records of a source to stay.
	DisablesReclaimer bool
	Limits            Limits                // the zero value selects the defaults
	Now               func() time.Time      // the clock of the daily window; may be nil
	Logger            *slog.Logger          // may be nil
	Registerer        prometheus.Registerer // may be nil
}

// Service is one node's part of every walk: it leads those of the sets that the node
// leads, and moves batches for any set.
type Service struct {
	config     Config
	metrics    *metrics
	limits     Limits
	gate       pauseGate
	batchSlots *semaphore.Weighted
	copySlots  *semaphore.Weighted
	leaders    clustermap.LeaderCache
	attempts   sync.Map // of *attempt by ID: the running attempts of the walks that this node leads
	walks      sync.Map // of *walk by its *catalogserver.Set, while it moves ranges
	streams    sync.Map // of streamCall by the ID of its attempt
}

// Limits holds the sizes that tests reduce. tuning.go describes each.
type Limits struct {
	BatchShardBytes, PartBytes, LargeBodyBytes int64
	ScanBytes, SegmentListBytes                int
	DenseRecords, StageRecords                 int64
}

// New registers the package's handlers on the transport.
func New(config Config) *Service {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.IsRunEnding == nil {
		config.IsRunEnding = func(clustermap.RunID) bool { return false }
	}
	if config.CountWaitingRuns == nil {
		config.CountWaitingRuns = func(clustermap.SetID, admission.Class) (int, bool) { return 0, false }
	}
	if config.IsHardDisk == nil {
		config.IsHardDisk = func(clustermap.SetID) bool { return false }
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	s := &Service{
		config:     config,
		metrics:    newMetrics(config.Registerer),
		limits:     cmp.Or(config.Limits, Limits{maxBatchShardBytes, maxPartBytes, largeBodyBytes, maxScanBytes, maxSegmentListBytes, minDenseRecords, minStageRecords}),
		gate:       pauseGate{view: config.View, now: config.Now, yieldToClients: config.Throttle.YieldMove},
		batchSlots: semaphore.NewWeighted(maxBatchesPerNode),
		copySlots:  semaphore.NewWeighted(int64(countStreamsPerNode(config.DriveCount) * copySlotsPerStream)),
	}
	config.Transport.Handle(methodMoveBatch, s.handleMoveBatch)
	rpc.HandleJSON(config.Transport, methodRequestPermit, s.handleRequestPermit)
	rpc.HandleJSON(config.Transport, methodCopySegment, s.handleCopySegment)
	config.Transport.Handle(methodCopyAhead, s.handleCopyAhead)
	rpc.HandleJSON(config.Transport, methodListStreamExtents, s.handleListStreamExtents)
	rpc.HandleJSON(config.Transport, methodListStreams, s.handleListStreams)
	return s
}

// RunSet walks the set's sealed slots while a run is active, and reclaims the deleted
// versions that the walk will not reach soon. ctx must end when the local replica stops leading.
func (s *Service) RunSet(ctx context.Context, set *catalogserver.Set) {
	var loops sync.WaitGroup
	defer loops.Wait()
	if !s.config.DisablesReclaimer {
		loops.Go(func() { s.runReclaimer(ctx, set) })
	}
	loops.Go(func() { s.config.Throttle.FollowPriority(ctx, set.ID(), set.SetMovePriority) })
	for failedRun := clustermap.RunID(0); ctx.Err() == nil; {
		changed, delay := set.StateChanged(), reclaimInterval
		if run := set.GetRun(); run != 0 && s.config.IsRunEnding(run) {
			delay = walkRestartDelay // the stop may yet be refused
		} else if run != 0 && s.gate.forSet(set).isPaused() {
			delay = walkRestartDelay
		} else if run != 0 && !set.GetWalkReport().Finished {
			if run != failedRun { // A walk first waits for the archive. One that keeps failing is left to the archive's pace.
				set.ExpediteArchive()
			}
			failedRun = 0
			if err := s.runWalk(ctx, set, run); err != nil {
				s.config.Logger.Info("walk was interrupted", "set", set.ID(), "run", run, "cause", err)
				delay, failedRun = walkRestartDelay, run
			}
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}
