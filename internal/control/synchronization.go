package control

import (
	"context"
	"sync"
	"time"
)

// broadcaster wakes every goroutine that waits for a change. The zero value is ready.
type broadcaster struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next notifyAll closes. Get it before
// reading the watched value, so that no change is missed.
func (b *broadcaster) getChannel() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

func (b *broadcaster) notifyAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}

// waitUntil reports whether condition became true before timeout and the end of ctx.
func (b *broadcaster) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		changed := b.getChannel()
		if condition() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// channelLock is a mutex that may be held across I/O. Unlike sync.Mutex, waiting
// for it lets simulated time advance.
type channelLock chan struct{}

func newChannelLock() channelLock { return make(channelLock, 1) }

func (l channelLock) lock() { l <- struct{}{} }

// lockBefore is lock, unless ctx ends first.
func (l channelLock) lockBefore(ctx context.Context) bool {
	select {
	case l <- struct{}{}:
		if ctx.Err() == nil {
			return true
		}
		l.unlock()
	case <-ctx.Done():
	}
	return false
}

func (l channelLock) unlock() { <-l }

// waitForSignal waits for signal, which may be nil, or timeout. It returns false if ctx has ended.
func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-signal:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// mapConcurrently calls function for every item at once and returns the results in order.
func mapConcurrently[Item, Result any](items []Item, function func(Item) (Result, error)) ([]Result, []error) {
	results, errs := make([]Result, len(items)), make([]error, len(items))
	var group sync.WaitGroup
	for index, item := range items {
		group.Go(func() { results[index], errs[index] = function(item) })
	}
	group.Wait()
	return results, errs
}
