package objects

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
)

const (
	// maxUploadWait bounds the sum of an upload's waits in the server, so that a client with a timeout of 30 s gets
	// SlowDown instead. Each queue has a timeout of its own too, but a body passes several, and some repeatedly.
	maxUploadWait = 24 * time.Second
	// maxStartWait is the part of it until a body's first append is admitted. With one timeout for both, overload
	// would cancel every body midway.
	maxStartWait = 16 * time.Second
	// The sum restarts after each progressBytes of the body. Socket buffers hold less, so the client has seen progress.
	progressBytes = 16 << 20
	// minTimeoutCheckInterval bounds the checks of an upload that waits for its client just before its timeout.
	minTimeoutCheckInterval = 100 * time.Millisecond
	// slowUploadWait is the sum from which an upload is logged.
	slowUploadWait = 10 * time.Second
)

var errUploadTimeout = fmt.Errorf("%w: the body was not stored within %v", catalog.ErrOverloaded, maxUploadWait)

type uploadStage int

const (
	stageAdmission uploadStage = iota // before Put
	stageReceive                      // the only one that waits for the client
	stageBufferWait
	stageStore
	stageCommit
	stageCount
)

var stageNames = [stageCount]string{"admission", "receive", "buffer_wait", "store", "commit"}

// uploadTimer attributes an upload's time to stages, and cancels its context after maxUploadWait.
// It is not safe for concurrent use. A nil uploadTimer does nothing.
type uploadTimer struct {
	source io.Reader
	cancel context.CancelCauseFunc
	// mutex orders checkTimeout with the changes of timer, stage, stageStart and waitTime.
	mutex sync.Mutex
	// timer fires no later than the timeout, which only moves later. So a change of stage does not reset it.
	timer *time.Timer // nil after the upload

	stage      uploadStage
	stageStart time.Time
	stageTimes [stageCount]time.Duration
	// waitTime and byteCount are sums since the last restart.
	waitTime, longestWait time.Duration
	byteCount             int
}

type uploadTimerKey struct{}

// startUploadTimer returns a context that has the timer, which reads from source. The caller must call stop.
func startUploadTimer(ctx context.Context, source io.Reader, arrivalTime time.Time) (_ context.Context, _ *uploadTimer, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	t := &uploadTimer{source: source, stageStart: arrivalTime, cancel: cancel}
	t.enterStage(stageStore)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer = time.AfterFunc(maxUploadWait-t.waitTime, t.checkTimeout)
	return context.WithValue(ctx, uploadTimerKey{}, t), t, func() {
		t.enterStage(stageReceive)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.timer.Stop()
		t.timer = nil
		cancel(nil)
	}
}

func (t *uploadTimer) checkTimeout() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remaining := maxUploadWait - t.waitTime
	if t.stage != stageReceive {
		remaining -= time.Since(t.stageStart)
	}
	if remaining <= 0 {
		t.cancel(errUploadTimeout)
	} else if t.timer != nil {
		t.timer.Reset(max(remaining, minTimeoutCheckInterval))
	}
}

func getUploadTimer(ctx context.Context) *uploadTimer {
	t, _ := ctx.Value(uploadTimerKey{}).(*uploadTimer)
	return t
}

func (t *uploadTimer) enterStage(stage uploadStage) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	elapsed := now.Sub(t.stageStart)
	t.stageTimes[t.stage] += elapsed
	if t.stage != stageReceive {
		t.waitTime += elapsed
		t.longestWait = max(t.longestWait, t.waitTime)
	}
	t.stage, t.stageStart = stage, now
}

// getWaitStart returns the time at which the sum would have been zero if the upload had only waited.
func (t *uploadTimer) getWaitStart() time.Time {
	if t == nil {
		return time.Now()
	}
	return t.stageStart.Add(-t.waitTime)
}

// recordProgress takes the number of bytes that have been passed on to a file or an extent.
func (t *uploadTimer) recordProgress(byteCount int) {
	if t == nil {
		return
	}
	if t.byteCount += byteCount; t.byteCount >= progressBytes {
		t.enterStage(t.stage)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.waitTime, t.byteCount = 0, 0
	}
}

// Read implements io.Reader.
func (t *uploadTimer) Read(destination []byte) (int, error) {
	defer t.enterStage(t.stage)
	t.enterStage(stageReceive)
	return t.source.Read(destination)
}

// logIfSlow follows the end of the upload, whose result is err.
func (t *uploadTimer) logIfSlow(logger *slog.Logger, request *PutRequest, err error) {
	if t.longestWait < slowUploadWait {
		return
	}
	attributes := []any{"key", request.Key, "part", request.PartNumber, "size", request.Size}
	for stage, name := range stageNames {
		attributes = append(attributes, name, t.stageTimes[stage].Round(time.Millisecond))
	}
	logger.Warn("slow upload", append(attributes, "error", err)...)
}
