package replication

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
)

// jobTable runs the copies that the other site requests. They continue after their request, because a large body takes longer than a request may.
type jobTable[ID comparable] struct {
	mutex sync.Mutex
	jobs  map[ID]*job
}

type job struct {
	done chan struct{}
	err  error
}

// runJob starts run unless a job with id is running, and reports whether the job has ended within jobWait.
func (t *jobTable[ID]) runJob(ctx context.Context, s *Service, id ID, run func(context.Context) error) (isDone bool, _ error) {
	t.mutex.Lock()
	running, isRunning := t.jobs[id]
	if !isRunning {
		if t.jobs == nil {
			t.jobs = map[ID]*job{}
		}
		running = &job{done: make(chan struct{})}
		t.jobs[id] = running
	}
	t.mutex.Unlock()
	if !isRunning {
		s.startTask(func() {
			defer close(running.done)
			running.err = run(admission.WithClass(s.ctx, admission.ClassReplication))
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.jobs, id)
		})
	}
	select {
	case <-running.done:
		return true, running.err
	case <-time.After(jobWait):
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// waitForJob repeats a request until the other site's job has ended. It keeps to one URL, because each node runs its own job.
func (c *siteClient) waitForJob(ctx context.Context, route string, request any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.tryURLs(ctx, func(index int) error {
		for isDone := false; !isDone; {
			reply, err := c.postToURL(ctx, index, route, body)
			if err == nil {
				err = json.Unmarshal(reply, &isDone)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
