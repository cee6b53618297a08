package wait

import (
	"context"
	"sync"
)

// SharedCall runs one call at a time for any number of callers. Unlike with singleflight, a caller gets
// the result of a call that began after it arrived, so a shared read is linearizable. The zero value is ready.
type SharedCall[T any] struct {
	mutex     sync.Mutex
	isRunning bool
	next      *sharedResult[T]
}

type sharedResult[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// Do returns the result of call, or the cause of ctx if that ends first. All callers must pass
// equivalent functions. call outlives a caller that gives up, so it needs its own timeout.
func (s *SharedCall[T]) Do(ctx context.Context, call func() (T, error)) (value T, err error) {
	s.mutex.Lock()
	if s.next == nil {
		s.next = &sharedResult[T]{done: make(chan struct{})}
	}
	result := s.next
	if !s.isRunning {
		s.isRunning = true
		go s.runCalls(call)
	}
	s.mutex.Unlock()
	select {
	case <-result.done:
		return result.value, result.err
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

func (s *SharedCall[T]) runCalls(call func() (T, error)) {
	for result := s.takeNext(); result != nil; result = s.takeNext() {
		result.value, result.err = call()
		close(result.done)
	}
}

func (s *SharedCall[T]) takeNext() *sharedResult[T] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := s.next
	s.next, s.isRunning = nil, result != nil
	return result
}
