package replica

import (
	"sync"
	"time"
)

// queue passes items to one consumer without blocking the producers, who bound its size.
type queue[T any] struct {
	mutex sync.Mutex
	items []T
	ready chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	q.mutex.Unlock()
	q.wakeConsumer()
}

// pushDelayed wakes the consumer within delay, unless something else does so first.
func (q *queue[T]) pushDelayed(item T, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
	if len(q.items) == 1 {
		time.AfterFunc(delay, q.wakeConsumer)
	}
}

func (q *queue[T]) wakeConsumer() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

func (q *queue[T]) popAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}
