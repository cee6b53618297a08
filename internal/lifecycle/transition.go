package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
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

// transitionVersion logs an intent, uploads and verifies the body, and commits the remote pointer.
// Only that commit gives up the local body, after the tier has confirmed its copy.
func (s *Service) transitionVersion(
	ctx context.Context, d decision, uploads *uploadLimiter, writes serialQueue, transition *catalog.Transition,
) error {
	// The rules may have changed, and the tier may have been removed, while the job was queued.
	if err := d.checkSettings(s.config.View.GetSettings()); err != nil {
		return err
	}
	intent, service := &transition.Intent, s.config.Objects
	client, err := s.config.Tiers.GetClient(intent.Remote.Tier)
	if err != nil {
		return err
	}
	version, err := service.GetVersion(ctx, &catalog.GetRequest{Target: intent.Target, Version: catalog.Selector{Sequence: intent.Version}, WithBody: true})
	if err != nil {
		return err
	}
	intent.Remote.Object = client.NewObjectName(s.config.View.GetMap().ClusterID, version.GetStoredSize())
	d.tier, d.isSameTier = intent.Remote.Tier, client.HasLocation
	var startTime time.Time
	var timeout time.Duration
	err = writes.runCall(func() error {
		startTime, timeout = time.Now(), uploads.getTimeout(version.GetStoredSize())
		intent.DueTime = s.config.Now().Add(timeout + intentGracePeriod).UnixNano()
		return s.writeGuarded(ctx, d, func(guard catalog.Guard) error { return service.BeginTransition(ctx, transition, guard) })
	})
	if err != nil {
		return err
	}
	uploadCtx, cancel := context.WithDeadline(ctx, startTime.Add(timeout))
	defer cancel()
	err = client.Upload(uploadCtx, intent.Remote.Object, tier.Source{
		Size: version.GetStoredSize(), CRC: version.BodyCRC,
		Open: func(offset, length int64) (io.ReadCloser, error) {
			return service.OpenStoredBody(uploadCtx, version, offset, length)
		},
	})
	uploads.recordUpload(version.GetStoredSize(), startTime, timeout, err)
	if err != nil {
		return errors.Join(err, s.abandonUpload(ctx, intent))
	}
	err = writes.runCall(func() error {
		return s.writeGuarded(ctx, d, func(guard catalog.Guard) error { return service.CommitTransition(ctx, transition, guard) })
	})
	if err == nil {
		return nil
	}
	// This is safe after a commit with an unknown outcome: the two exclude each other at apply.
	abandonErr := service.AbandonTransition(ctx, intent, 0)
	if abandonErr == nil && (errors.Is(err, errTierChanged) || errors.Is(err, catalog.ErrSettingsChanged)) {
		abandonErr = s.deleteAbandonedUpload(uploadCtx, client, intent)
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
