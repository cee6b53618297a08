package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/repair"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/usage"
)

const (
	// failurePageSize keeps a reply to a few megabytes, with two keys of up to 1 KiB in each row.
	failurePageSize = 1000
	// setCallTimeout is as long as a gateway retries a set.
	setCallTimeout = 10 * time.Second
	// maxConcurrentCalls asks 125 sets in four rounds, without a burst of connections.
	maxConcurrentCalls = 32
)

// DataServices are the parts of the data path that admin routes use.
type DataServices struct {
	Archive  *archive.Service
	Catalog  *catalogclient.ControlClient
	Reports  *catalogclient.ReportClient
	Objects  *objects.Service
	Repair   *repair.Service
	Importer *importer.Service
	Meter    *usage.Meter

	Replication *replication.Service
}

// Failure names a version that the last run left on its source.
type Failure struct {
	Bucket     string                 `json:"bucket"`
	Key        string                 `json:"key"`
	VersionID  string                 `json:"version_id"`
	UploadID   string                 `json:"upload_id,omitempty"` // as in clustermap.WalkFailure
	Kind       clustermap.FailureKind `json:"kind"`
	Cause      string                 `json:"cause"`
	SourcePool string                 `json:"source_pool"`
	SourceSet  clustermap.SetID       `json:"source_set"`
	TargetSet  clustermap.SetID       `json:"target_set"`
}

// FailureCursor is a position in the failure list. The zero value is its start.
type FailureCursor struct {
	Set      clustermap.SetID `json:"set"`
	Position string           `json:"position"`
}

// FailurePage is one page of the failure list. Next is nil on the last.
type FailurePage struct {
	Failures []Failure      `json:"failures"`
	Next     *FailureCursor `json:"next"`
}

// listSourceSets returns the sets that may have failures. A target that is down, which is
// the usual cause of failures, must not keep them from being listed.
func (h *Handler) listSourceSets(ctx context.Context) []clustermap.SetID {
	ctx, cancel := context.WithTimeout(ctx, setCallTimeout)
	defer cancel()
	sets := h.config.Agent.GetMap().ListLiveSets()
	runs, err := h.config.Agent.ListRuns(ctx, control.RunQuery{Limit: 1})
	if err != nil || len(runs) == 0 {
		return sets
	}
	return slices.DeleteFunc(sets, func(set clustermap.SetID) bool { return !slices.Contains(runs[0].SourceSets, set) })
}

// ListFailures returns one page of the versions that the current or last run could not move.
func (h *Handler) ListFailures(ctx context.Context, cursor FailureCursor) (FailurePage, error) {
	m, page := h.config.Agent.GetMap(), FailurePage{Failures: []Failure{}}
	bucketNames := h.listBucketNames()
	for _, set := range slices.DeleteFunc(h.listSourceSets(ctx), func(set clustermap.SetID) bool {
		return set < cursor.Set
	}) {
		if set > cursor.Set {
			cursor = FailureCursor{Set: set}
		}
		if len(page.Failures) >= failurePageSize {
			page.Next = &cursor
			break
		}
		callCtx, cancel := context.WithTimeout(ctx, setCallTimeout)
		failures, position, err := h.config.GetDataServices().Catalog.ListWalkFailures(callCtx, set, cursor.Position,
			failurePageSize-len(page.Failures))
		cancel()
		if err != nil {
			return page, fmt.Errorf("cannot read the failures of set %d: %w", set, err)
		}
		for _, failure := range failures {
			page.Failures = append(page.Failures, Failure{Bucket: cmp.Or(bucketNames[failure.Bucket], "(deleted)"),
				Key: failure.Key, VersionID: failure.VersionID, UploadID: failure.UploadID,
				Kind: failure.Kind, Cause: failure.Cause, SourcePool: m.GetSetPool(set).Name, SourceSet: set, TargetSet: failure.Target})
		}
		if position != "" {
			page.Next = &FailureCursor{Set: set, Position: position}
			break
		}
	}
	return page, nil
}

// ScrubStatus describes the running or last scrub of one set, and its repairs.
type ScrubStatus struct {
	Set  clustermap.SetID `json:"set"`
	Pool string           `json:"pool"`
	// State is never, running, completed, or unknown if the set did not answer.
	State          string    `json:"state"`
	StartTime      time.Time `json:"start_time,omitzero"`
	EndTime        time.Time `json:"end_time,omitzero"`
	CheckedBytes   int64     `json:"checked_bytes"`
	TotalBytes     int64     `json:"total_bytes"`
	CorruptShards  int       `json:"corrupt_shards"`
	RepairedShards int       `json:"repaired_shards"`
	SkippedShards  int       `json:"skipped_shards"` // on drives that did not answer
	// Rebuilding is set while a new or restarted drive is checked, or extents wait for repair.
	Rebuilding           bool  `json:"rebuilding"`
	PendingExtents       int   `json:"pending_extents"`
	TotalExtents         int   `json:"total_extents"`
	RepairedBytes        int64 `json:"repaired_bytes"`
	UnrecoverableExtents int   `json:"unrecoverable_extents"`
	OfflineDrives        int   `json:"offline_drives"`
	// NarrowExtents were written without some drives. They have full parity, and take more space until they
	// are widened.
	NarrowExtents int `json:"narrow_extents"`
	OpenExtents   int `json:"open_extents"`
	// Remote describes the scrub of the tiered versions' objects. It is nil if the set did not answer.
	Remote *lifecycle.RemoteScrubProgress `json:"remote"`
}

// callEverySet calls function for each of sets, with its index, and returns the first error.
func callEverySet(
	ctx context.Context, sets []clustermap.SetID, function func(context.Context, int, clustermap.SetID) error,
) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for index, set := range sets {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, setCallTimeout)
			defer cancel()
			return function(ctx, index, set)
		})
	}
	return group.Wait()
}

func (h *Handler) startScrub(ctx context.Context) error {
	return callEverySet(ctx, h.config.Agent.GetMap().ListLiveSets(),
		func(ctx context.Context, _ int, set clustermap.SetID) error {
			services := h.config.GetDataServices()
			err := services.Repair.StartScrub(ctx, set)
			if err == nil {
				err = lifecycle.StartRemoteScrub(ctx, services.Reports, set)
			}
			if err != nil {
				return fmt.Errorf("set %d did not start its scrub: %w; "+
					"the sets that answered are scrubbing, and running the command again starts the rest", set, err)
			}
			return nil
		})
}

func (h *Handler) drainStaging(ctx context.Context) error {
	return callEverySet(ctx, h.config.Agent.GetMap().ListLiveSets(),
		func(ctx context.Context, _ int, set clustermap.SetID) error {
			return h.config.GetDataServices().Repair.CloseSharedExtents(ctx, set)
		})
}

func (h *Handler) listScrubStatuses(ctx context.Context, _ struct{}) ([]ScrubStatus, error) {
	return h.GetScrubStatuses(ctx, h.config.Agent.GetMap().ListLiveSets()), nil
}

// GetScrubStatuses returns the status of each of sets.
func (h *Handler) GetScrubStatuses(ctx context.Context, sets []clustermap.SetID) []ScrubStatus {
	m, statuses := h.config.Agent.GetMap(), make([]ScrubStatus, len(sets))
	_ = callEverySet(ctx, sets, func(ctx context.Context, index int, set clustermap.SetID) error {
		status := ScrubStatus{State: "unknown"}
		if reported, err := h.config.GetDataServices().Repair.GetStatus(ctx, set); err == nil {
			status = convertScrubStatus(reported)
		}
		remote, err := lifecycle.GetRemoteScrubProgress(ctx, h.config.GetDataServices().Reports, set)
		if err == nil {
			status.Remote = &remote
		}
		if pool := m.GetSetPool(set); pool != nil {
			status.Pool = pool.Name
		}
		status.Set = set
		statuses[index] = status
		return nil
	})
	return statuses
}

func convertScrubStatus(reported repair.Status) ScrubStatus {
	scrub := reported.Scrub
	status := ScrubStatus{State: "completed", StartTime: scrub.StartTime, EndTime: scrub.EndTime,
		CheckedBytes: scrub.CheckedBytes, TotalBytes: scrub.TotalBytes,
		CorruptShards: scrub.CorruptShards, RepairedShards: scrub.RepairedShards, SkippedShards: scrub.SkippedShards,
		Rebuilding: reported.IsChecking || reported.PendingExtents > 0, PendingExtents: reported.PendingExtents, RepairedBytes: reported.RepairedBytes,
		UnrecoverableExtents: reported.UnrecoverableCount, OfflineDrives: len(reported.OfflineMembers),
		TotalExtents: reported.Extents.Count, NarrowExtents: reported.Extents.Narrow, OpenExtents: reported.Extents.Open}
	if scrub.IsRunning {
		status.State = "running"
	} else if scrub.StartTime.IsZero() {
		status.State = "never"
	}
	return status
}

type inspectQuery struct {
	Bucket string          `json:"bucket"`
	Key    string          `json:"key"`
	After  record.Sequence `json:"after"`
}

func (h *Handler) inspectObject(ctx context.Context, query inspectQuery) (*objects.Inspection, error) {
	bucket := h.config.Agent.GetSettings().GetBucket(query.Bucket)
	if bucket == nil {
		return nil, fmt.Errorf("bucket %q does not exist", query.Bucket)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return h.config.GetDataServices().Objects.Inspect(ctx, catalog.Target{Bucket: bucket.ID, Key: query.Key},
		query.After)
}
