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
func (s *Service) transitionVersion(ctx context.Context, transition *catalog.Transition) error {
	intent, service := &transition.Intent, s.config.Objects
	client, err := s.config.Tiers.GetClient(intent.Remote.Tier)
	if err != nil {
		return err
	}
	version, err := service.GetVersion(ctx, &catalog.GetRequest{Target: intent.Target, Version: catalog.Selector{Sequence: intent.Version}, WithBody: true})
	if err != nil {
		return err
	}
	timeout := uploadBaseTimeout + time.Duration(version.Size/minUploadBytesPerSecond)*time.Second
	uploadCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	intent.Remote.Object = client.NewObjectName(s.config.View.GetMap().ClusterID, version.Size)
	intent.DueTime = s.config.Now().Add(timeout + intentGracePeriod).UnixNano()
	if err := service.BeginTransition(ctx, transition); err != nil {
		return err
	}
	err = client.Upload(uploadCtx, intent.Remote.Object, tier.Source{
		Size: version.Size, CRC: version.BodyCRC,
		Open: func(offset, length int64) (io.ReadCloser, error) {
			return service.OpenBody(uploadCtx, version, offset, length)
		},
	})
	if err != nil {
		return errors.Join(err, s.abandonUpload(ctx, intent))
	}
	if err = service.CommitTransition(ctx, transition); err == nil {
		return nil
	}
	// This is safe after a commit with an unknown outcome: the two exclude each other at apply.
	return errors.Join(err, service.AbandonTransition(ctx, intent, 0))
}
