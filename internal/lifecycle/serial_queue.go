package lifecycle

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/catalog"
)

// serialQueue runs one call at a time. While none runs, it holds nil, or the error with which all further calls fail.
type serialQueue chan error

func newSerialQueue() serialQueue {
	queue := make(serialQueue, 1)
	queue <- nil
	return queue
}

// serializeCalls wraps run. Once a call has found a set unavailable, the others fail without waiting for that timeout.
func (q serialQueue) serializeCalls(run func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		setErr := <-q
		defer func() { q <- setErr }()
		if setErr != nil {
			return setErr
		}
		err := run(ctx)
		if errors.Is(err, catalog.ErrUnavailable) || errors.Is(err, catalog.ErrOutcomeUnknown) {
			setErr = err
		}
		return err
	}
}
