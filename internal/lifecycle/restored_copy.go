package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier"
)

func hasRestoredCopy(version *catalog.Version) bool {
	return version.IsRestored() && !version.IsBodyLost && len(version.Location) > 0
}

// expireRestoredCopy frees a restored copy on the same condition as a transition frees a body: the tier has just returned all of it.
func (s *Service) expireRestoredCopy(ctx context.Context, task *catalog.Task) error {
	version, err := s.config.Objects.GetVersion(ctx, &catalog.GetRequest{Target: task.Target, Version: catalog.Selector{Sequence: task.Version}})
	if err != nil && !isObsolete(err) {
		return err
	}
	if err != nil || !hasRestoredCopy(version) || time.UnixMilli(version.RestoreExpiry).UnixNano() != task.DueTime {
		return s.config.Objects.FinishTask(ctx, task)
	}
	client, err := s.getActiveClient(version.Remote.Tier)
	if err != nil {
		return err
	}
	if err = client.VerifyObject(ctx, version.Remote.Object, version.GetStoredSize(), version.BodyCRC); tier.IsDamaged(err) {
		err = s.repairRemoteObject(ctx, client, version, err)
	}
	if err != nil {
		return fmt.Errorf("the restored copy is kept: %w", err)
	}
	task.Remote = version.Remote
	return s.finishRemoteTask(ctx, task, client.IsActiveLocation)
}

// repairRemoteObject uploads a version's restored copy under the name of its remote object, which has failed with cause.
func (s *Service) repairRemoteObject(ctx context.Context, client *tier.Client, version *catalog.Version, cause error) error {
	if err := s.config.Objects.CheckBodyDamaged(ctx, version); err == nil {
		return fmt.Errorf("%w; the restored copy is damaged too", cause)
	} else if !errors.Is(err, objects.ErrBodyNotLost) {
		return err
	}
	s.config.Logger.Warn("a remote object is damaged, so its restored copy is uploaded", "bucket_id", version.Bucket, "key", version.Key, "cause", cause)
	err := client.ReplaceObject(ctx, version.Remote.Object, s.newUploadSource(ctx, version))
	// If the version has stopped naming the object, its remote delete may have preceded the upload. This queues another only then.
	return errors.Join(err, s.config.Objects.AbandonTransition(ctx, &catalog.Task{
		Target: catalog.Target{Bucket: version.Bucket, Key: version.Key}, Kind: record.KindIntent, Version: version.Sequence, Remote: version.Remote,
	}, 0))
}

func (s *Service) newUploadSource(ctx context.Context, version *catalog.Version) tier.Source {
	return tier.Source{Size: version.GetStoredSize(), CRC: version.BodyCRC, Open: func(offset, length int64) (io.ReadCloser, error) {
		return s.config.Objects.OpenStoredBody(ctx, version, offset, length)
	}}
}
