package lifecycle

import (
	"errors"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
)

// serialQueue runs one call at a time. While none runs, it holds the last call that found a set unavailable.
// A nil serialQueue runs every call at once.
type serialQueue chan failedCall

type failedCall struct {
	err     error
	endTime time.Time
}

func newSerialQueue() serialQueue {
	queue := make(serialQueue, 1)
	queue <- failedCall{}
	return queue
}

// runCall runs call. For minRetryDelay after a call has found a set unavailable, the others fail without waiting for that timeout.
func (q serialQueue) runCall(call func() error) error {
	if q == nil {
		return call()
	}
	failed := <-q
	defer func() { q <- failed }()
	if time.Since(failed.endTime) < minRetryDelay {
		return failed.err
	}
	err := call()
	if errors.Is(err, catalog.ErrUnavailable) || errors.Is(err, catalog.ErrOutcomeUnknown) {
		failed = failedCall{err, time.Now()}
	}
	return err
}
