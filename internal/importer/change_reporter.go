package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// changeReport tells the coordinator which changes a step is about to make, or how they have ended.
type changeReport struct {
	passID
	StepID  uint64                    `json:"StepID"`
	Begun   []clustermap.ImportChange `json:"Begun,omitempty"`
	Made    []clustermap.ImportChange `json:"Made,omitempty"`
	Omitted []clustermap.ImportChange `json:"Omitted,omitempty"`
}

// changeReporter has the updates and deletions of one step logged before it makes them, because a repeated step
// could not otherwise tell that they were made.
type changeReporter struct {
	*worker
	coordinator clustermap.NodeID
	stepID      uint64 // if zero, nothing is reported

	mutex sync.Mutex
	// unresolved holds the changes whose requests may still be applied. They stay pending until the step has finished their keys.
	unresolved []clustermap.ImportChange
}

func identifyDeletion(key string, version *storedVersion) clustermap.ImportChange {
	return clustermap.ImportChange{Key: clustermap.KeyBound(key), Epoch: version.sequence.Epoch, Position: version.sequence.Position}
}

func identifyUpdate(key string, version *storedVersion) clustermap.ImportChange {
	change := identifyDeletion(key, version)
	change.IsUpdate, change.RevisionEpoch, change.RevisionPosition = true, version.revision.Epoch, version.revision.Position
	return change
}

// makeChanges calls makeChange for each index of changes, which belong to one key, until it fails.
func (r *changeReporter) makeChanges(
	ctx context.Context, changes []clustermap.ImportChange, makeChange func(index int) (isMade bool, err error),
) error {
	if len(changes) == 0 {
		return nil
	}
	bytesPerChange := min(changeOverheadBytes+int64(len(url.QueryEscape(string(changes[0].Key)))), r.maxChangeBytes)
	batchSize := int(r.maxChangeBytes / bytesPerChange)
	for first := 0; first < len(changes); first += batchSize {
		batch := changes[first:min(first+batchSize, len(changes))]
		batchBytes := int64(len(batch)) * bytesPerChange
		if err := r.changeBytes.Acquire(ctx, batchBytes); err != nil {
			return err
		}
		err := r.makeBatch(ctx, batch, func(index int) (bool, error) { return makeChange(first + index) })
		if r.changeBytes.Release(batchBytes); err != nil {
			return err
		}
	}
	return nil
}

func (r *changeReporter) makeBatch(ctx context.Context, batch []clustermap.ImportChange, makeChange func(int) (bool, error)) error {
	if err := r.sendReport(ctx, changeReport{Begun: batch}); err != nil {
		return err
	}
	var report changeReport
	for index, change := range batch {
		switch isMade, err := makeChange(index); {
		case errors.Is(err, catalog.ErrOutcomeUnknown):
			r.addUnresolved(change)
			fallthrough
		case err != nil:
			return cmp.Or(r.endChanges(ctx, report, batch[index:]), err)
		case isMade:
			report.Made = append(report.Made, change)
		default:
			report.Omitted = append(report.Omitted, change)
		}
	}
	return r.sendReport(ctx, report)
}

func (r *changeReporter) addUnresolved(change clustermap.ImportChange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unresolved = append(r.unresolved, change)
}

func (r *changeReporter) isUnresolved(change clustermap.ImportChange) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Contains(r.unresolved, change)
}

// endStep ends the unresolved changes and those in inherited. The step must have finished their keys.
func (r *changeReporter) endStep(ctx context.Context, inherited []clustermap.ImportChange) error {
	pending := slices.Concat(inherited, r.unresolved)
	r.unresolved = nil
	return r.endChanges(ctx, changeReport{}, pending)
}

// reportMadeUpdates reports the updates among pending that were made, and leaves the other changes pending.
// It must precede the reconciliation of their keys, because a deleted or replaced version does not show its update.
func (r *changeReporter) reportMadeUpdates(ctx context.Context, pending []clustermap.ImportChange) error {
	var report changeReport
	for _, change := range pending {
		if !change.IsUpdate {
			continue
		}
		switch isMade, err := r.waitForOutcome(ctx, change); {
		case err != nil:
			return err
		case isMade:
			report.Made = append(report.Made, change)
		}
	}
	return r.sendReport(ctx, report)
}

// endChanges reads which of the unknown changes were made, and sends report with them.
func (r *changeReporter) endChanges(ctx context.Context, report changeReport, unknown []clustermap.ImportChange) error {
	if r.stepID == 0 {
		return nil
	}
	for _, change := range unknown {
		switch isMade, err := r.waitForOutcome(ctx, change); {
		case err != nil:
			return err
		case isMade:
			report.Made = append(report.Made, change)
		default:
			report.Omitted = append(report.Omitted, change)
		}
	}
	return r.sendReport(ctx, report)
}

func (r *changeReporter) sendReport(ctx context.Context, report changeReport) error {
	report.Omitted = slices.DeleteFunc(report.Omitted, r.isUnresolved)
	if r.stepID == 0 || len(report.Begun)+len(report.Made)+len(report.Omitted) == 0 {
		return nil
	}
	report.passID, report.StepID = r.id, r.stepID
	_, err := rpc.CallJSON[struct{}](ctx, r.service.config.Transport, r.coordinator, rpc.ClassInteractive, methodReportChanges, report)
	if err != nil {
		return fmt.Errorf("%w: %w", errReportFailed, err)
	}
	return nil
}

// waitForOutcome repeats isChangeMade, and returns only errors that end the step.
func (r *changeReporter) waitForOutcome(ctx context.Context, change clustermap.ImportChange) (isMade bool, err error) {
	for backoff := (wait.Backoff{Min: minKeyRetryDelay, Max: nodeRetryDelay}); ; {
		if isMade, err = r.service.isChangeMade(ctx, r.id.Bucket, change); err == nil || isStepFatal(err) {
			return isMade, err
		}
		r.lastRefusal.Store(&refusal{time.Now(), err})
		if err := backoff.Sleep(ctx); err != nil {
			return false, err
		}
	}
}

// errReportFailed ends a step, so that a node which cannot dial the coordinator leaves its range to another.
var errReportFailed = errors.New("cannot report changes to the coordinator")

func isStepFatal(err error) bool {
	return errors.Is(err, catalog.ErrImportFenced) || errors.Is(err, catalog.ErrNoSuchBucket) || errors.Is(err, errReportFailed)
}

// isChangeMade reads the changed version. A corrupt record counts as unchanged, because no retry would read it.
func (s *Service) isChangeMade(ctx context.Context, bucket clustermap.BucketID, change clustermap.ImportChange) (bool, error) {
	sequence := record.Sequence{Epoch: change.Epoch, Position: change.Position}
	versions, err := s.config.Objects.ListHistory(ctx, catalog.Target{Bucket: bucket, Key: string(change.Key)},
		record.Sequence{Epoch: sequence.Epoch, Position: sequence.Position + 1}, 1)
	switch {
	case errors.Is(err, record.ErrCorrupt):
		return false, nil
	case err != nil:
		return false, err
	case len(versions) == 0 || versions[0].Sequence != sequence:
		return !change.IsUpdate, nil
	}
	return change.IsUpdate && versions[0].Revision != record.Sequence{Epoch: change.RevisionEpoch, Position: change.RevisionPosition}, nil
}
