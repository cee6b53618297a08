package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
)

type releaseRequest struct {
	Set       clustermap.SetID `json:"Set"`
	AccessKey string           `json:"AccessKey"`
}

// ReleaseRetainedExtentsForKey lets any set delete the files that it has kept since it lost log entries, unless accessKey is revoked.
func (s *Service) ReleaseRetainedExtentsForKey(ctx context.Context, set clustermap.SetID, accessKey string) error {
	_, err := sendToLeader[Status](ctx, s, set, methodReleaseForKey, releaseRequest{set, accessKey})
	return err
}

func (s *Service) handleReleaseForKey(ctx context.Context, _ clustermap.NodeID, request releaseRequest) (Status, error) {
	found, isLeader := s.workers.Load(request.Set)
	if !isLeader {
		return Status{}, errNotLeader
	}
	worker := found.(*setWorker)
	defer worker.needsFullListing.Store(true)
	err := worker.set.ReleaseRetainedExtentsForKey(ctx, request.AccessKey)
	if err != nil && !errors.Is(err, catalog.ErrAccessKeyRevoked) {
		err = fmt.Errorf("%w: %w", errNotLeader, err)
	}
	return Status{}, err
}

// retainedTail names the pieces of a kept extent in one incarnation of a drive.
type retainedTail struct {
	member      int
	incarnation uint64
	id          record.ExtentID
}

// isTailRetained reports whether an extent's pieces remain only for the records that the catalog may have lost.
func (w *setWorker) isTailRetained(id record.ExtentID) bool {
	if !w.set.GetRetainedExtents().Contains(id) {
		return false
	}
	_, isRepaired := w.repairedRetainedIDs.Load(id)
	_, exists, err := findExtent(w.set, id)
	return isRepaired || err == nil && !exists
}

// retainTails keeps the pieces of kept extents, which nothing drains, from filling the
// writers' part of the journals. It adds to retained, and leaves a failed request to the next poll.
func (w *setWorker) retainTails(ctx context.Context, statuses []extent.DriveStatus, retained map[retainedTail]bool) {
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	for member, status := range statuses {
		for _, id := range status.Unfinished {
			if tail := (retainedTail{member, status.Incarnation, id}); !retained[tail] && w.isTailRetained(id) && ctx.Err() == nil {
				retained[tail] = w.drives.RetainTail(ctx, member, id) == nil
			}
		}
	}
}

// tailProtectionTimeout bounds an attempt of protectRetainedTail, and is the delay before the next after a failure.
const tailProtectionTimeout = time.Minute

// tailProtection is the last attempt to protect the pieces of a kept extent.
type tailProtection struct {
	incarnations []uint64  // of the members; zero for one that was offline
	retryTime    time.Time // zero after a success
}

// protectRetainedTail restores the redundancy of one kept extent's pieces, if a drive has stopped or restarted
// since its entry in protections. No repair writes those pieces as stripes.
func (w *setWorker) protectRetainedTail(ctx context.Context, statuses []extent.DriveStatus, protections map[record.ExtentID]tailProtection) error {
	if len(w.set.GetRetainedExtents().Unknown) == 0 {
		return nil
	}
	var attempt tailProtection
	var online []uint8
	var ids []record.ExtentID
	for member, status := range statuses {
		attempt.incarnations, ids = append(attempt.incarnations, status.Incarnation), append(ids, status.Unfinished...)
		if status.Incarnation != 0 {
			online = append(online, uint8(member))
		}
	}
	index := slices.IndexFunc(ids, func(id record.ExtentID) bool {
		last := protections[id]
		isRetryDue := !last.retryTime.IsZero() && time.Now().After(last.retryTime)
		return (isRetryDue || !slices.Equal(last.incarnations, attempt.incarnations)) && w.isTailRetained(id)
	})
	if index < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(admission.WithClass(ctx, admission.ClassUrgentRepair), tailProtectionTimeout)
	defer cancel()
	err := w.drives.ProtectTail(ctx, online, ids[index])
	if err != nil {
		attempt.retryTime = time.Now().Add(tailProtectionTimeout)
	}
	protections[ids[index]] = attempt
	return err
}

func (w *setWorker) getFaultSubject() string { return fmt.Sprint("set ", w.set.ID()) }

func (w *setWorker) reportRetainedExtents() {
	faults := w.service.config.Faults
	if len(w.set.GetRetainedExtents().Unknown) == 0 {
		faults.ClearReport(fault.ExtentsRetained, w.getFaultSubject())
		return
	}
	report := fault.Report{
		Kind: fault.ExtentsRetained, Subject: w.getFaultSubject(), Set: uint32(w.set.ID()), IsAdvice: true,
		Cause: "the catalog may have lost its last writes in an override or a rollback, so the drives keep their bodies",
		Remedy: fmt.Sprintf("Check the writes from before that recovery. Once you no longer need a newer copy of the catalog, "+
			"`poolstore cluster release-extents %d` frees the space.", w.set.ID()),
	}
	if kept := w.set.GetRetainedExtents(); kept.KeepsAllBodies {
		report.Cause = "the set has started on drives that are older than the ones it last ran on, so it keeps the bodies that were staged and does not compact or drop extents"
		report.Remedy = fmt.Sprintf("Keep both the present drives and %s: each group may hold bodies that the other lacks. "+
			"If those that ran last are the original drives, or versions are unreadable now, stop the clients and put them back. "+
			"Once the set is repaired, or if they are gone, run `poolstore cluster release-extents %d`.",
			w.describeLastDrives(kept.RestoreTime), w.set.ID())
		if kept.RestoreTime == 0 { // The state does not say which of the two has happened.
			report.Cause = "the set frees no space: it was recovered with --keep, or " + report.Cause
			report.Remedy = "After --keep, only the last step applies, once you need no other catalog. " + report.Remedy
		}
	}
	faults.SetReport(report)
}

// describeLastDrives names them by mount point and time, because a drive and its copy have the same identity.
func (w *setWorker) describeLastDrives(restoreTime int64) string {
	m, endTime := w.service.config.View.GetMap(), "that start"
	if restoreTime != 0 {
		endTime = "the start at " + time.UnixMilli(restoreTime).UTC().Format(time.RFC3339)
	}
	var mountPoints []string
	for _, drive := range m.Drives {
		if node := m.GetNode(drive.Node); drive.Set == w.set.ID() && node != nil {
			mountPoints = append(mountPoints, node.Name+":"+drive.Path)
		}
	}
	return fmt.Sprintf("those that ran last, which were mounted at %s before %s", strings.Join(mountPoints, ", "), endTime)
}
