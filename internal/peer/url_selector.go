package peer

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// A URL that has been silent for probeInterval is probed, and after maxSilence it gets no further requests.
	probeInterval     = time.Second
	maxSilence        = 3 * probeInterval
	probePollInterval = 5 * time.Millisecond
	// At most probeBurst probes that have started in the last probeHedgeDelay are in progress, however many URLs there are.
	probeBurst      = 4
	probeHedgeDelay = 200 * time.Millisecond
	// probeTimeout covers a few lost packets. It is also how long a request waits for a URL that answers nothing.
	probeTimeout = 10 * time.Second
)

// ErrSilentURL is the cause with which WatchRequest ends a request.
var ErrSilentURL = errors.New("the URL has stopped answering, while another answers")

// URLSelector spreads requests over those URLs of one service that have just answered. It is safe for concurrent use.
type URLSelector struct {
	ctx   context.Context
	probe func(ctx context.Context, index int)

	mutex     sync.Mutex
	urls      []urlState
	lastIndex int
}

type urlState struct {
	answerTime, probeTime time.Time // of the last answer, and of the start of the last probe
	isProbing             bool
}

// NewURLSelector returns a selector of indexes below urlCount, whose probes end with ctx.
// probe sends a request that changes nothing. Like every request, it reports its result with RecordAnswer or RecordFailure.
func NewURLSelector(ctx context.Context, urlCount int, probe func(ctx context.Context, index int)) *URLSelector {
	return &URLSelector{ctx: ctx, probe: probe, urls: make([]urlState, urlCount)}
}

// RecordAnswer reports that the service itself has answered at a URL, even with a refusal.
func (s *URLSelector) RecordAnswer(index int) { s.setAnswerTime(index, time.Now()) }

// RecordFailure makes a URL wait for its next answer.
func (s *URLSelector) RecordFailure(index int) { s.setAnswerTime(index, time.Time{}) }

func (s *URLSelector) setAnswerTime(index int, answerTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.urls[index].answerTime = answerTime
}

// SelectURL returns the index of the next URL that answers or, if none does within maxSilence, that of the next.
func (s *URLSelector) SelectURL(ctx context.Context) int {
	if len(s.urls) == 1 {
		return 0
	}
	for deadline := time.Now().Add(maxSilence); ; {
		s.mutex.Lock()
		index, isAnswering, isProbing := s.findAnsweringURL()
		isDecided := isAnswering || !isProbing || time.Now().After(deadline) || ctx.Err() != nil
		if isDecided {
			s.lastIndex = index
		}
		s.mutex.Unlock()
		if isDecided {
			return index
		}
		_ = wait.Sleep(ctx, probePollInterval) // The loop checks ctx.
	}
}

// findAnsweringURL also starts the probes that are due. The caller holds the mutex.
func (s *URLSelector) findAnsweringURL() (selected int, isAnswering, isProbing bool) {
	now, recentProbeCount := time.Now(), 0
	for _, state := range s.urls {
		if state.isProbing && now.Sub(state.probeTime) < probeHedgeDelay {
			recentProbeCount++
		}
	}
	selected = (s.lastIndex + 1) % len(s.urls)
	for offset := range s.urls {
		index := (s.lastIndex + 1 + offset) % len(s.urls)
		if !isAnswering && now.Sub(s.urls[index].answerTime) < maxSilence {
			selected, isAnswering = index, true
		}
		if recentProbeCount < probeBurst && s.startProbeIfDue(index, now) {
			recentProbeCount++
		}
		isProbing = isProbing || s.urls[index].isProbing
	}
	return selected, isAnswering, isProbing
}

// startProbeIfDue reports whether it has started a probe. The caller holds the mutex.
func (s *URLSelector) startProbeIfDue(index int, now time.Time) bool {
	state := &s.urls[index]
	if state.isProbing || min(now.Sub(state.answerTime), now.Sub(state.probeTime)) < probeInterval {
		return false
	}
	state.isProbing, state.probeTime = true, now
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
		defer cancel()
		s.probe(ctx, index)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		state.isProbing = false
	}()
	return true
}

// WatchRequest returns the context of a request that may be repeated. It ends with ErrSilentURL once the URL at index has answered nothing,
// not even a probe, for probeTimeout while another answers. So neither a slow request nor a slow link ends it. The caller must call stop.
func (s *URLSelector) WatchRequest(ctx context.Context, index int) (_ context.Context, stop func()) {
	if len(s.urls) == 1 {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	startTime := time.Now()
	timer := time.AfterFunc(probeInterval, func() {
		for err := ctx.Err(); err == nil; err = wait.Sleep(ctx, probeInterval) {
			if s.isSilentAlone(index, startTime) {
				cancel(ErrSilentURL)
			}
		}
	})
	return ctx, func() { timer.Stop(); cancel(nil) }
}

func (s *URLSelector) isSilentAlone(index int, startTime time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.startProbeIfDue(index, now)
	silence := min(now.Sub(s.urls[index].answerTime), now.Sub(startTime))
	if silence < maxSilence {
		return false
	}
	_, isOtherAnswering, _ := s.findAnsweringURL()
	return isOtherAnswering && silence >= probeTimeout
}
