// Package wait holds the ways in which a goroutine pauses.
package wait

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the cause of ctx as soon as it ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
