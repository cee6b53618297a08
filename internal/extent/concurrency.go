package extent

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// runConcurrently calls task for each index below count. A lone task runs on the caller's goroutine.
func runConcurrently(count, limit int, task func(index int)) {
	if count <= 1 {
		for index := range count {
			task(index)
		}
		return
	}
	var group errgroup.Group
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error { task(index); return nil })
	}
	_ = group.Wait() // No task returns an error.
}

// getFirstError returns the first element of errs that is not nil.
func getFirstError(errs []error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// isDone reports whether done is closed.
func isDone(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// Pace is called after each step of a long operation. It may block to slow the
// operation down, or fail to end it.
type Pace func(ctx context.Context) error
