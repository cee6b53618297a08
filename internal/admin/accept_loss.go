package admin

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/objects"
)

const (
	routeAcceptLoss = "accept-loss"
	// MaxAcceptedVersions bounds one request, whose versions go into one entry of the control log and of the audit log.
	MaxAcceptedVersions = 100
	// maxConcurrentBodyChecks keeps the reads of damaged bodies, each of which asks every drive, from crowding out clients.
	maxConcurrentBodyChecks = 8
)

// VersionName identifies a version as S3 clients do.
type VersionName struct {
	Bucket    string `json:"bucket"`
	Key       string `json:"key"`
	VersionID string `json:"version_id"`
}

// AcceptLossRequest names versions of the failure list.
type AcceptLossRequest struct {
	Versions []VersionName `json:"versions"`
	IsDryRun bool          `json:"dry_run,omitempty"`
}

// LossOutcome is the outcome for one version of an AcceptLossRequest.
type LossOutcome struct {
	VersionName
	Size int64 `json:"size"`
	// IsLost means that the body is given up or, in a dry run, would be. Otherwise Reason says why not.
	IsLost bool   `json:"lost"`
	Reason string `json:"reason,omitempty"`
	// NeedsAction is set if the version would still fail in the next run.
	NeedsAction bool `json:"needs_action,omitempty"`

	isRepeated bool
}

// AcceptLoss gives up the body of each version that a new read proves to be damaged, and that is still on a source.
func (c *Client) AcceptLoss(ctx context.Context, request AcceptLossRequest) ([]LossOutcome, error) {
	if request.IsDryRun {
		return queryRoute[[]LossOutcome](ctx, c, routeAcceptLoss, request)
	}
	return callRoute[[]LossOutcome](ctx, c, c.signer, routeAcceptLoss, request)
}

func (h *Handler) acceptLoss(ctx context.Context, actor string, request AcceptLossRequest) ([]LossOutcome, error) {
	if err := h.config.Agent.GetMap().RequireFormatVersion5("accepting the loss of a body"); err != nil {
		return nil, err
	}
	if len(request.Versions) > MaxAcceptedVersions {
		return nil, &Error{Code: CodeInvalidRequest,
			Message: fmt.Sprintf("the request has %d versions, and the limit is %d", len(request.Versions), MaxAcceptedVersions)}
	}
	if !request.IsDryRun {
		if err := h.checkWalksFinished(ctx); err != nil {
			return nil, err
		}
	}
	outcomes := make([]LossOutcome, len(request.Versions))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentBodyChecks)
	for index, name := range request.Versions {
		checks.Go(func() error {
			outcome := &outcomes[index]
			outcome.VersionName = name
			if err := h.giveUpBody(ctx, actor, outcome, request.IsDryRun); err != nil {
				outcome.Reason = err.Error()
				outcome.NeedsAction = !errors.Is(err, objects.ErrBodyNotLost) && !errors.Is(err, catalog.ErrNoSuchVersion)
			}
			return nil
		})
	}
	_ = checks.Wait() // Each error is in its outcome.
	entry := control.Request{ID: control.NewOperationID(), Kind: control.KindAcceptLoss, Actor: actor}
	for _, outcome := range outcomes {
		if outcome.IsLost {
			entry.LostBodies = append(entry.LostBodies, control.LostBody{Bucket: outcome.Bucket, Key: outcome.Key,
				VersionID: outcome.VersionID, Size: outcome.Size, IsRepeated: outcome.isRepeated})
		}
	}
	if request.IsDryRun || len(entry.LostBodies) == 0 {
		return outcomes, nil
	}
	entry.Name = fmt.Sprint(len(entry.LostBodies), " versions")
	_, err := h.config.Agent.Execute(ctx, entry)
	return outcomes, err
}

// checkWalksFinished requires that the last run has ended by itself. It has then brought each intact copy to its owner,
// whereas a read tries the copies of only two sets.
func (h *Handler) checkWalksFinished(ctx context.Context) error {
	runs, err := h.config.Agent.ListRuns(ctx, control.RunQuery{Limit: 1})
	if err != nil || len(runs) == 1 && runs[0].State == control.RunFailed && !runs[0].IsActive() {
		return err
	}
	return errors.New("a loss can be accepted only after a run has moved everything else and failed, because another source " +
		"may still have an intact copy; let the run end, or start it again")
}

// giveUpBody sets outcome.IsLost, or returns why it does not.
func (h *Handler) giveUpBody(ctx context.Context, actor string, outcome *LossOutcome, isDryRun bool) error {
	service, bucket := h.config.GetDataServices().Objects, h.config.Agent.GetSettings().GetBucket(outcome.Bucket)
	if bucket == nil {
		return fmt.Errorf("bucket %q does not exist", outcome.Bucket)
	}
	selector, isValid := catalog.ParseBucketSelector(bucket, outcome.VersionID)
	if !isValid || selector.IsLatest() {
		return fmt.Errorf("version ID %q is invalid", outcome.VersionID)
	}
	selector.IsNotNull = !selector.Sequence.IsZero() // a scan can have stored the version again, at another sequence
	target := catalog.Target{Bucket: bucket.ID, Key: outcome.Key, AccessKey: actor}
	version, err := service.GetVersion(ctx, &catalog.GetRequest{Target: target, Version: selector})
	if err != nil {
		return err
	}
	if outcome.Size = version.Size; version.IsBodyLost {
		outcome.IsLost, outcome.isRepeated = true, true
		return nil
	}
	if len(version.Location) == 0 {
		return fmt.Errorf("it has no local body that could be damaged: %w", objects.ErrBodyNotLost)
	}
	if err := service.CheckBodyDamaged(ctx, version); err != nil {
		return err
	}
	if !isDryRun {
		err = service.MarkBodyLost(ctx, target, version.Sequence)
	}
	outcome.IsLost = err == nil
	return err
}
