package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/tier"
)

// defaultLateUploadWindow is how long an upload without a reply may still create its object,
// however long its node is paused: a tier refuses a signature that is 15 minutes old, and
// closes a connection that stalls. The rest allows for clock skew.
const defaultLateUploadWindow = time.Hour

// abandonUpload abandons an intent whose upload has an unknown outcome.
func (s *Service) abandonUpload(ctx context.Context, intent *catalog.Task) error {
	var repeatTime int64
	if !intent.Version.IsZero() {
		repeatTime = s.config.Now().Add(cmp.Or(s.config.LateUploadWindow, defaultLateUploadWindow)).UnixNano()
	}
	return s.config.Objects.AbandonTransition(ctx, intent, repeatTime)
}

var (
	errOwnerChanged = errors.New("the key has changed its owner during the transition")
	// errIntentAbandoned is a failure, unlike other refusals of a commit: the transition may still be due.
	errIntentAbandoned = errors.New("the transition's intent timed out before the commit")
)

// transitionJob moves the body of one version to a tier. Its methods run one at a time.
type transitionJob struct {
	*Service
	catalog.Transition
	set      *catalogserver.Set // whose leader runs the job
	decision decision
	uploads  *uploadLimiter
	writes   serialQueue

	// logIntent sets these. logTime is zero unless the intent is logged, and nothing is uploaded for it.
	logTime      time.Time
	timeout      time.Duration
	archiveDelay time.Duration
	owner        clustermap.SetID
	client       *tier.Client
	version      *catalog.Version
}

// run logs an intent, uploads and verifies the body, and commits the remote pointer.
// Only that commit gives up the local body, after the tier has confirmed its copy.
func (j *transitionJob) run(ctx context.Context) error {
	if j.logTime.IsZero() || time.Since(j.logTime) > maxIntentAge || j.checkIntent() != nil {
		j.discardIntent(ctx)
		if err := j.logIntent(ctx, true); err != nil {
			return err
		}
	}
	if err := j.waitUntilIntentIsArchived(ctx); err != nil {
		j.discardIntent(ctx)
		return err
	}
	return j.uploadAndCommit(ctx)
}

// prepare logs the intent before run, so that one block of the archive covers many waiting jobs. Those hold no body.
func (j *transitionJob) prepare(ctx context.Context) error { return j.logIntent(ctx, false) }

func (j *transitionJob) logIntent(ctx context.Context, withBody bool) (err error) {
	// The rules may have changed, and the tier may have been removed, while the job was queued.
	if err := j.decision.checkSettings(j.config.View.GetSettings()); err != nil {
		return err
	}
	intent, service := &j.Intent, j.config.Objects
	if j.client, err = j.getActiveClient(intent.Remote.Tier); err != nil {
		return err
	}
	j.version, err = service.GetVersion(ctx, &catalog.GetRequest{
		Target: intent.Target, Version: catalog.Selector{Sequence: intent.Version}, WithBody: withBody,
	})
	if err != nil {
		return err
	}
	if j.version.IsTiered() && !hasRestoredCopy(j.version) { // A failed upload would cost an intent and two remote deletes.
		if err := service.CheckRemoteObject(ctx, j.version); err != nil {
			return &tier.SourceError{Cause: err}
		}
	}
	intent.Remote.Object = j.newObjectName()
	return j.writes.runCall(func() error {
		startTime := time.Now()
		j.timeout, j.owner = j.uploads.getTimeout(j.version.GetStoredSize()), j.getOwner()
		j.archiveDelay = j.uploads.getArchiveDelay()
		intent.DueTime = j.config.Now().Add(j.archiveDelay + j.timeout + intentGracePeriod).UnixNano()
		err := j.writeGuarded(ctx, j.getTierDecision(), func(guard catalog.Guard) error { return service.BeginTransition(ctx, &j.Transition, guard) })
		if err == nil {
			j.logTime = startTime
		}
		return err
	})
}

// newObjectName selects block checksums unless a read of any range of the body is verified without them.
func (j *transitionJob) newObjectName() string {
	clusterMap, size := j.config.View.GetMap(), j.version.GetStoredSize()
	if clusterMap.GetFormatVersion() < clustermap.FormatVersion6 || j.version.IsTransformed() || size <= tier.BlockBytes {
		return j.client.NewObjectName(clusterMap.ClusterID, size)
	}
	return j.client.NewChecksummedObjectName(clusterMap.ClusterID, size)
}

func (j *transitionJob) getOwner() clustermap.SetID {
	_, owner := j.config.Objects.GetOwner(j.Intent.Bucket, j.Intent.Key)
	return owner
}

// getTierDecision adds to decision that the tier is still the one of client.
func (j *transitionJob) getTierDecision() decision {
	d := j.decision
	d.tier, d.isSameTier = j.Intent.Remote.Tier, j.client.IsActiveLocation
	return d
}

// checkIntent fails if the settings have changed since logIntent, or if another set than owner may have logged the intent.
func (j *transitionJob) checkIntent() error {
	if j.getOwner() != j.owner {
		return errOwnerChanged
	}
	d := j.getTierDecision()
	return d.checkSettings(j.config.View.GetSettings())
}

// discardIntent removes an intent for which nothing was uploaded, if there is one.
func (j *transitionJob) discardIntent(ctx context.Context) {
	if !j.logTime.IsZero() {
		j.logTime = time.Time{}
		_ = j.config.Objects.FinishTask(ctx, &j.Intent) // Otherwise it is abandoned at its DueTime.
	}
}

// getDeadline returns when the upload must have ended.
func (j *transitionJob) getDeadline() time.Time {
	return j.logTime.Add(maxIntentAge + j.archiveDelay + j.timeout)
}

// waitUntilIntentIsArchived must precede the upload. After a restore that lost the intent, no record would name the remote object.
func (j *transitionJob) waitUntilIntentIsArchived(ctx context.Context) (err error) {
	if j.getOwner() != j.owner {
		return errOwnerChanged
	}
	ctx, cancel := context.WithDeadline(ctx, j.getDeadline().Add(-j.timeout/2))
	defer cancel()
	// The sequences of an imported or mirrored bucket are offset by a multiple of ImportSequenceSpan.
	if position := j.Intent.Sequence.Position % clustermap.ImportSequenceSpan; j.owner == j.set.ID() {
		err = j.set.WaitUntilPositionArchived(ctx, position)
	} else {
		err = j.config.Reports.WaitUntilPositionArchived(ctx, j.owner, position)
	}
	j.uploads.recordArchiveWait(time.Since(j.logTime))
	if err != nil {
		return fmt.Errorf("wait until set %d has archived the intent: %w", j.owner, err)
	}
	return nil
}

func (j *transitionJob) uploadAndCommit(ctx context.Context) error {
	intent, service, client, version := &j.Intent, j.config.Objects, j.client, j.version
	startTime, timeout := time.Now(), min(j.timeout, time.Until(j.getDeadline()))
	j.logTime = time.Time{} // From here on, only a commit or an abandonment may end the intent.
	uploadCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := client.Upload(uploadCtx, intent.Remote.Object, j.newUploadSource(uploadCtx, version))
	if !isSourceError(err) {
		j.uploads.recordUpload(version.GetStoredSize(), startTime, timeout, err)
	}
	if err != nil {
		return errors.Join(err, j.abandonUpload(ctx, intent))
	}
	err = j.writes.runCall(func() error {
		return j.writeGuarded(ctx, j.getTierDecision(), func(guard catalog.Guard) error { return service.CommitTransition(ctx, &j.Transition, guard) })
	})
	if err == nil {
		return nil
	}
	if errors.Is(err, catalog.ErrPreconditionFailed) && !errors.Is(err, errTierPaused) {
		if isPending, readErr := service.IsTaskPending(ctx, intent); !isPending {
			err = cmp.Or(readErr, errIntentAbandoned)
		}
	}
	// This is safe after a commit with an unknown outcome: the two exclude each other at apply.
	abandonErr := service.AbandonTransition(ctx, intent, 0)
	if abandonErr == nil && (errors.Is(err, errTierChanged) || errors.Is(err, errTierPaused) || errors.Is(err, catalog.ErrSettingsChanged)) {
		abandonErr = j.deleteAbandonedUpload(uploadCtx, client, intent)
	}
	return errors.Join(err, abandonErr)
}

// deleteAbandonedUpload deletes the object of an abandoned intent through the client that has uploaded it, because
// the queued delete may go to another URL. No commit can follow the abandonment, so the read that precedes it is final.
func (s *Service) deleteAbandonedUpload(ctx context.Context, client *tier.Client, intent *catalog.Task) error {
	version, err := s.config.Objects.GetVersion(ctx, &catalog.GetRequest{Target: intent.Target, Version: catalog.Selector{Sequence: intent.Version}})
	if err != nil || version.Remote == intent.Remote {
		return err
	}
	return client.Delete(ctx, intent.Remote.Object)
}
