package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/repair"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	setPollInterval = 500 * time.Millisecond
	// setCheckTimeout is how long a comparison waits for a new leader to list its drives.
	setCheckTimeout = 5 * time.Minute
	// drainStallTimeout outlasts the 4 minutes after which repair moves the tails that wait for a drive.
	drainStallTimeout = 6 * time.Minute
	// drainErrorTimeout outlasts an election and the restart of a node.
	drainErrorTimeout = time.Minute
)

// checkBody returns as bodyErr why the local body of version cannot be read. It reads only bodies in damaged extents.
func (r *keyReader) checkBody(ctx context.Context, version *catalog.Version) (bodyErr, err error) {
	if version.GetStoredSize() == 0 || version.IsTiered() {
		return nil, nil
	} else if len(version.Location) == 0 {
		return objects.ErrBodyLost, nil
	}
	damage, err := r.objects.GetExtentDamage(ctx, version.BodySet)
	for deadline := time.Now().Add(setCheckTimeout); err == nil && damage.IsChecking && r.awaitsChecks; {
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("set %d is still checking its drives after %s; see `poolstore scrub status`", version.BodySet, setCheckTimeout)
		} else if err = wait.Sleep(ctx, setPollInterval); err == nil {
			damage, err = r.objects.GetExtentDamage(ctx, version.BodySet)
		}
	}
	if err != nil || !damage.Affects(version.Location) {
		return nil, err
	}
	switch readErr := r.objects.CheckBodyDamaged(ctx, version); {
	case readErr == nil:
		return objects.ErrBodyLost, nil
	case errors.Is(readErr, objects.ErrBodyNotLost):
		return nil, nil
	default: // An absent member's journal may have it, which is no reason to rely on that.
		return readErr, ctx.Err()
	}
}

// waitUntilDrained returns once every set has its bodies on its hard disks, and its records in its archive.
func (s *Service) waitUntilDrained(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, set := range s.config.Agent.GetMap().ListLiveSets() {
		group.Go(func() error { return s.drainSet(ctx, set) })
	}
	return group.Wait()
}

func (s *Service) drainSet(ctx context.Context, set clustermap.SetID) error {
	progress, replyTime, progressTime := repair.DrainProgress{Set: set}, time.Now(), time.Now()
	for {
		switch next, err := s.config.PollDrain(ctx, progress); {
		case err != nil && time.Since(replyTime) >= drainErrorTimeout:
			return err
		case err != nil:
		case next.IsComplete:
			return nil
		case next.StagedExtentCount != progress.StagedExtentCount:
			progress, replyTime, progressTime = next, time.Now(), time.Now()
		case time.Since(progressTime) >= drainStallTimeout:
			return fmt.Errorf("set %d has not written its staged bodies and its archive to the hard disks for %s; `poolstore status` names the cause",
				set, drainStallTimeout)
		default:
			progress, replyTime = next, time.Now()
		}
		if err := wait.Sleep(ctx, setPollInterval); err != nil {
			return err
		}
	}
}
