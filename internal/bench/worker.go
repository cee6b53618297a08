package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/bench/history"
	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/wait"
)

// Retries back off exponentially, with jitter, as those of the AWS SDKs do.
const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// maxSlowDownDelay lets 100,000 connections offer as little as 7,000 requests a second.
	maxSlowDownDelay = 20 * time.Second
	// slowDownTimeoutFactor times the session's timeout is how long a store may answer SlowDown while no
	// worker of the session succeeds.
	slowDownTimeoutFactor = 4
)

// worker sends one request at a time on its own connection.
type worker struct {
	*Session
	position  int // selects the endpoint
	endpoints atomic.Pointer[[]s3client.Endpoint]
	busy      atomic.Bool
	conn      *s3client.Conn
	source    rand.PCG
	random    *rand.Rand
	// slowDownDelay precedes each attempt of retryOperation. SlowDown doubles it, and any other outcome halves it.
	slowDownDelay time.Duration

	// Reused between requests.
	request          s3client.Request
	body             bodyReader
	actual, expected []byte
	drawnVersion     history.Version // of the last operation on a stored version
}

func (s *Session) newWorker(index int) *worker {
	w := &worker{Session: s, position: s.config.Shard*s.config.Connections + index}
	w.random = rand.New(&w.source)
	w.reconnect()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.workers[w] = struct{}{}
	return w
}

func (w *worker) close() {
	w.conn.Close()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.workers, w)
}

func (w *worker) reconnect() {
	if w.conn != nil {
		w.conn.Close()
	}
	endpoints := w.Session.endpoints.Load()
	w.conn = s3client.NewConn((*endpoints)[w.position%len(*endpoints)], w.config.Credentials, w.config.Timeout)
	w.endpoints.Store(endpoints)
}

// sendOperation runs an operation. Like a load balancer, it moves to the next endpoint
// after a connection failure, and repeats the operation only if nothing was sent.
func (w *worker) sendOperation(operation func() error) error {
	w.busy.Store(true)
	defer w.busy.Store(false)
	if w.endpoints.Load() != w.Session.endpoints.Load() {
		w.reconnect()
	}
	for attempt := 1; ; attempt++ {
		err := operation()
		if err == nil || errors.Is(err, errNoVersion) || s3client.GetStatus(err) != 0 {
			return err
		}
		w.position++
		w.reconnect()
		if !errors.Is(err, s3client.ErrNotSent) || attempt >= len(*w.endpoints.Load()) {
			return err
		}
	}
}

// retryOperation repeats an idempotent operation until it succeeds, is refused, or has
// kept failing for the session's timeout. Measured traffic never uses it.
func (w *worker) retryOperation(ctx context.Context, operation func() error) error {
	var deadline time.Time
	for backoff := (wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}); ctx.Err() == nil; {
		err := w.sendUntilAdmitted(ctx, operation)
		if deadline.IsZero() {
			deadline = time.Now().Add(w.config.Timeout)
		}
		if err == nil || isRefusal(err) || w.isFlowControl(err) || errors.Is(err, errForeignKey) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(backoff.NextDelay())
	}
	return context.Cause(ctx)
}

// sendUntilAdmitted repeats an operation that gets SlowDown. The delay outlasts the
// operation, so that the workers together settle at the rate that the store admits.
func (w *worker) sendUntilAdmitted(ctx context.Context, operation func() error) error {
	progress, progressTime := w.GetProgress(), time.Now()
	for {
		if delay := w.slowDownDelay; delay >= minRetryDelay {
			if err := wait.Sleep(ctx, delay-rand.N(delay/2)); err != nil {
				return err
			}
		}
		err := w.sendOperation(operation)
		if !w.isFlowControl(err) {
			w.slowDownDelay /= 2
			return err
		}
		if current := w.GetProgress(); current != progress {
			progress, progressTime = current, time.Now()
		} else if time.Since(progressTime) > slowDownTimeoutFactor*w.config.Timeout {
			return err
		}
		w.slowDownDelay = wait.DoubleDelay(w.slowDownDelay, minRetryDelay, maxSlowDownDelay)
	}
}

// isFlowControl reports whether err is SlowDown, and Config.BacksOffOnSlowDown is set.
func (s *Session) isFlowControl(err error) bool {
	refusal, ok := errors.AsType[*s3client.StatusError](err)
	return ok && refusal.Code == "SlowDown" && s.config.BacksOffOnSlowDown
}

// isRefusal reports whether the server answered that it did not execute the request.
func isRefusal(err error) bool {
	status := s3client.GetStatus(err)
	return status >= 400 && status < 500 || status == http.StatusNotImplemented
}

// prepareRequest resets the worker's request. versionID may be empty.
func (w *worker) prepareRequest(method string, key history.Key, versionID string, query ...field) *s3client.Request {
	w.request = s3client.Request{
		Method: method, Bucket: w.config.Bucket, Key: w.formatKey(key),
		Query: append(w.request.Query[:0], query...), Headers: w.request.Headers[:0],
	}
	if versionID != "" {
		w.request.Query = append(w.request.Query, field{Name: "versionId", Value: versionID})
	}
	return &w.request
}

func (w *worker) beginEvent(kind history.Kind, version history.Version) history.Event {
	return history.Event{Kind: kind, Version: version, Outcome: history.OK, Start: w.readClock()}
}

// recordChange records a request that changes data, unless it certainly had no effect.
func (w *worker) recordChange(event *history.Event, err error) {
	event.End = w.readClock()
	if err != nil {
		if isRefusal(err) || errors.Is(err, s3client.ErrNotSent) {
			return
		}
		event.Outcome = history.Unknown
	}
	w.log.Append(event)
}

// recordIfAbsent records a 404 for a named version, which a concurrent delete
// can explain, and reports whether err was one.
func (w *worker) recordIfAbsent(version *history.Version, start int64, err error) bool {
	if !isNotFound(err) {
		return false
	}
	w.log.Append(&history.Event{
		Kind: history.ReadVersion, Outcome: history.NotFound, Start: start, End: w.readClock(),
		Version: history.Version{Key: version.Key, VersionID: version.VersionID},
	})
	return true
}

func isNotFound(err error) bool {
	refusal, ok := errors.AsType[*s3client.StatusError](err)
	return ok && refusal.Status == http.StatusNotFound && refusal.Code != "NoSuchBucket"
}
