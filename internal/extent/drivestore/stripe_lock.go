package drivestore

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// stripeLock runs a drive's writes of staged stripes one at a time. Those of different classes, and all on a drive
// that is not known as a hard disk yet, would otherwise alternate in transfers of 1 MB, each with a seek.
type stripeLock struct {
	mutex         *semaphore.Weighted
	promotedCount atomic.Int32 // of the writes that wait and have the clients' class
}

// lockIfStaged returns the context in which request runs. A background write that a promoted one waits for is promoted too.
func (l *stripeLock) lockIfStaged(ctx context.Context, request protocol.WriteRequest) (_ context.Context, unlock func()) {
	class := admission.GetClass(ctx)
	if len(request.Frames) <= format.LargeCellFrames*format.FrameBytes || class != admission.ClassClient && class != admission.ClassStaging {
		return ctx, func() {}
	}
	if class == admission.ClassClient {
		l.promotedCount.Add(1)
		defer l.promotedCount.Add(-1)
	}
	_ = l.mutex.Acquire(context.WithoutCancel(ctx), 1) // The holder ends when the drive is detached.
	if l.promotedCount.Load() > 0 {
		ctx = admission.WithClass(ctx, admission.ClassClient)
	}
	return ctx, func() { l.mutex.Release(1) }
}
