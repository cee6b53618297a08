package importer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// stepRequest asks a node to reconcile the first keys of a range or, if SplitCount is set,
// only to divide the range into at most that many.
type stepRequest struct {
	passID
	Keys         source.Range `json:"Keys"`
	SplitCount   int          `json:"SplitCount,omitempty"`
	MaxDeletions int64        `json:"MaxDeletions"`
	// DefersDeletions is set if the pass allows more than MaxDeletions, so that further ones are no failures.
	DefersDeletions bool `json:"DefersDeletions,omitempty"`
	// StepID is set unless SplitCount is. The step then reports its updates and deletions, and its reply's counts of them are ignored.
	StepID uint64 `json:"StepID,omitempty"`
	// PendingChanges are those that interrupted steps have left in Keys.
	PendingChanges []clustermap.ImportChange `json:"PendingChanges,omitempty"`
}

// deletionBudget is shared by the keys of one step.
type deletionBudget struct {
	remaining    atomic.Int64 // if negative, it counts the refused deletions
	defersExcess bool
}

// outcome is the account of some keys.
type outcome struct {
	Counts   clustermap.ImportCounts    `json:"Counts"`
	Failures []clustermap.ImportFailure `json:"Failures"`
}

type stepReply struct {
	outcome
	Remaining []source.Range `json:"Remaining"` // the part of the request's keys that the outcome does not cover
	// DeferredDeletions exceeded MaxDeletions. If there are any, Remaining is the whole range of the request.
	DeferredDeletions int64 `json:"DeferredDeletions,omitempty"`
}

func (s *Service) handleStep(
	ctx context.Context, from clustermap.NodeID, request stepRequest,
) (reply stepReply, err error) {
	w, err := s.acquireWorker(ctx, request.passID)
	if err != nil {
		return reply, err
	}
	defer s.releaseWorker(w)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if request.SplitCount > 0 {
		reply.Remaining, err = splitRange(ctx, w.source, request.Keys, request.SplitCount, true)
		return reply, err
	}
	page, err := w.listJobs(ctx, request.Keys)
	if err != nil {
		return reply, err
	}
	page.limitNewBytes()
	deletions := deletionBudget{defersExcess: request.DefersDeletions}
	deletions.remaining.Store(request.MaxDeletions)
	reply.Remaining = page.listRemaining(request.Keys)
	reporter := &changeReporter{worker: w, coordinator: from, stepID: request.StepID}
	if err := reporter.reportMadeUpdates(ctx, request.PendingChanges); err != nil {
		return reply, err
	}
	if reply.outcome, err = w.reconcileKeys(ctx, page.jobs, &deletions, reporter); err != nil {
		return reply, err
	}
	if excess := -deletions.remaining.Load(); excess > 0 && deletions.defersExcess {
		// The repeated step counts everything else again.
		changes := clustermap.ImportCounts{
			UpdatedVersions: reply.Counts.UpdatedVersions, DeletedVersions: reply.Counts.DeletedVersions,
		}
		reply = stepReply{outcome: outcome{Counts: changes}, Remaining: []source.Range{request.Keys}, DeferredDeletions: excess}
	}
	// Until its key is finished, the interrupted step of a paused node could still make a pending change.
	finished := slices.DeleteFunc(request.PendingChanges, func(change clustermap.ImportChange) bool {
		return slices.ContainsFunc(reply.Remaining, func(keys source.Range) bool { return keys.Contains(string(change.Key)) })
	})
	return reply, reporter.endStep(ctx, finished)
}

// limitNewBytes ends the page at the key with which it has maxStepBytes to copy.
func (p *jobPage) limitNewBytes() {
	var newBytes int64
	for index, job := range p.jobs {
		if !job.isStored {
			newBytes += job.CountBytes()
		}
		if newBytes >= maxStepBytes {
			p.jobs, p.end = p.jobs[:index+1], clustermap.KeyBound(job.Key)
			return
		}
	}
}

func (w *worker) reconcileKeys(
	ctx context.Context, jobs []*keyJob, deletions *deletionBudget, reporter *changeReporter,
) (total outcome, err error) {
	var mutex sync.Mutex
	failureBytes := 0
	err = runLimited(ctx, w.keySlots, jobs, func(ctx context.Context, job *keyJob) error {
		result, err := w.reconcileKey(ctx, job, deletions, reporter)
		mutex.Lock()
		defer mutex.Unlock()
		total.Counts.Add(result.Counts)
		for _, failure := range result.Failures {
			if failureBytes += measureFailure(failure); failureBytes <= maxFailureBytes {
				total.Failures = append(total.Failures, failure)
			}
		}
		return err
	})
	return total, err
}
