package base

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// RunConcurrently calls task for each index below count. A lone task runs on the caller's goroutine.
func RunConcurrently(count, limit int, task func(index int)) {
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

// GetFirstError returns the first element of errs that is not nil.
func GetFirstError(errs []error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// IsDone reports whether done is closed.
func IsDone(done <-chan struct{}) bool {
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
