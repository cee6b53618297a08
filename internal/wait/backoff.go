package wait

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff yields the delays between the attempts of one operation. The limit of the delay starts at
// Min and doubles up to Max. Each delay lies in the upper half of its limit, chosen at random,
// so that nodes which failed together do not retry together.
type Backoff struct {
	Min, Max time.Duration
	limit    time.Duration
}

// DoubleDelay is the step of a Backoff, for a caller that stores only the previous delay. That is zero at first.
func DoubleDelay(previous, minDelay, maxDelay time.Duration) time.Duration {
	return min(max(2*previous, minDelay), maxDelay)
}

// NextDelay returns the delay before the next attempt.
func (b *Backoff) NextDelay() time.Duration {
	b.limit = DoubleDelay(b.limit, b.Min, b.Max)
	return b.limit - rand.N(b.limit/2+1)
}

// Sleep waits for NextDelay. It returns the cause of ctx if that ends first.
func (b *Backoff) Sleep(ctx context.Context) error { return Sleep(ctx, b.NextDelay()) }

// SleepUnless is Sleep that also ends, without an error, when interrupt is closed.
func (b *Backoff) SleepUnless(ctx context.Context, interrupt <-chan struct{}) error {
	select {
	case <-time.After(b.NextDelay()):
	case <-interrupt:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

// Reset makes the next delay start from Min again. Call it after progress.
func (b *Backoff) Reset() { b.limit = 0 }
