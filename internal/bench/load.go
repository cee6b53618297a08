package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/bench/history"
	"github.com/poolstore/poolstore/internal/bench/s3client"
)

// maxTaskLength splits the versions of a key among workers, so that one long
// history does not delay the end of a load.
const maxTaskLength = 8

// loadTask is consecutive versions of one key.
type loadTask struct {
	key             history.Key
	sequence, count int64
}

// Load stores versionCount versions and markers on new keys, as fast as the
// connections allow. A failed write is counted in the result and replaced by
// another. Load fails if a write is refused, or fails for the session's timeout.
func (s *Session) Load(ctx context.Context, versionCount int64) (*Result, error) {
	r, err := s.beginRun()
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	tasks := make(chan loadTask, s.config.Connections)
	for index := range min(s.config.Connections, cmp.Or(s.config.LoadConnections, math.MaxInt)) {
		group.Go(func() error {
			w := s.newWorker(index)
			defer w.close()
			for task := range tasks {
				if err := r.storeVersions(ctx, w, task); err != nil {
					return fmt.Errorf("store key %s: %w", s.formatKey(task.key), err)
				}
			}
			return nil
		})
	}
	keyCount := r.keyCount
	group.Go(func() error {
		defer close(tasks)
		random := rand.New(rand.NewPCG(r.seed, 0))
		for sequence := int64(0); sequence < versionCount; keyCount++ {
			for end := min(sequence+s.config.Workload.drawVersionCount(random), versionCount); sequence < end; {
				task := loadTask{s.getKey(keyCount), sequence, min(end-sequence, maxTaskLength)}
				select {
				case tasks <- task:
					sequence += task.count
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
		return nil
	})
	err = group.Wait()
	_, manifestErr := s.updateManifest(func(m *manifest) { m.KeyCount = keyCount })
	result := r.finish()
	return result, errors.Join(err, manifestErr, result.Failure)
}

func (r *run) storeVersions(ctx context.Context, w *worker, task loadTask) error {
	workload := &w.config.Workload
	r.seedWorker(w, uint64(task.sequence)+1)
	for range task.count {
		err := w.retryOperation(ctx, func() error {
			start, operation, version := time.Now(), PutMarker, history.Version{Key: task.key, Flags: history.Marker}
			if w.random.Float64() >= workload.MarkerShare {
				operation, version = Put, w.drawVersion(task.key, workload, workload.StoredSizes,
					w.random.Float64() < workload.MultipartShare)
			}
			version.Flags |= history.Preloaded
			err := w.writeVersion(version)
			if err != nil {
				err = fmt.Errorf("%s of %d bytes, after %v: %w", operation, version.Size, time.Since(start).Round(time.Millisecond), err)
			}
			if !errors.Is(err, s3client.ErrNotSent) {
				r.recordRequest(operation, start, version.Size, err)
			}
			if err == nil && version.Flags.Has(history.Tiered) {
				r.tieredCount.Add(1)
			}
			return err
		})
		if err != nil {
			return err
		}
		w.progress.Add(1)
	}
	return nil
}
