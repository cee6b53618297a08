package bench

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/bench/latency"
)

const maxExampleCount = 20

// Result is what the clients of one Load or Traffic run experienced.
type Result struct {
	Start        time.Time `json:"start"`
	End          time.Time `json:"end"`
	LastResponse time.Time `json:"-"`
	RequestCount int64     `json:"request_count"`
	ErrorCount   int64     `json:"error_count"`
	// RefusalCount is the number of errors with a 4xx status, which no fault excuses.
	RefusalCount int64 `json:"refusal_count"`
	// SlowDownCount is the number of errors with the code SlowDown, under Config.BacksOffOnSlowDown.
	SlowDownCount int64 `json:"slow_down_count,omitempty"`
	// TieredCount is the number of versions that Load selected for transition.
	TieredCount   int64            `json:"-"`
	ErrorExamples []string         `json:"error_examples,omitempty"`
	Timeline      latency.Timeline `json:"timeline"`
	// Failure is set if the run could not start or its record is incomplete.
	Failure error `json:"-"`
}

// Err describes the failed requests, if there were any.
func (r *Result) Err() error {
	if r.ErrorCount == 0 {
		return r.Failure
	}
	return errors.Join(r.Failure, fmt.Errorf("%d of %d requests failed, including:\n  %s",
		r.ErrorCount, r.RequestCount, strings.Join(r.ErrorExamples, "\n  ")))
}

// Merge adds the result of another client.
func (r *Result) Merge(other *Result) {
	if r.Timeline == nil {
		r.Timeline, r.Start = latency.Timeline{}, other.Start
	}
	if other.Start.Before(r.Start) {
		r.Start = other.Start
	}
	if other.End.After(r.End) {
		r.End = other.End
	}
	r.RequestCount += other.RequestCount
	r.ErrorCount += other.ErrorCount
	r.RefusalCount += other.RefusalCount
	r.SlowDownCount += other.SlowDownCount
	r.ErrorExamples = appendExamples(r.ErrorExamples, other.ErrorExamples...)
	r.Timeline.Merge(other.Timeline)
}

func appendExamples(examples []string, more ...string) []string {
	return append(examples, more[:max(min(len(more), maxExampleCount-len(examples)), 0)]...)
}

// run is the state that the workers of one Load or Traffic share.
type run struct {
	session      *Session
	seed         uint64
	keyCount     uint32 // keys stored when the run began
	recorder     latency.Recorder
	tieredCount  atomic.Int64
	lastResponse atomic.Int64 // nanoseconds after result.Start

	mutex         sync.Mutex
	result        Result
	lastExampleAt time.Time
}

func (s *Session) beginRun() (*run, error) {
	if err := s.restoreLive(); err != nil {
		return nil, err
	}
	state, err := s.updateManifest(func(m *manifest) { m.RunCount++; m.ActiveRuns++ })
	seed := mixBits(mixBits(mixBits(s.config.Seed)+uint64(s.config.Shard)+1) + state.RunCount)
	return &run{session: s, seed: seed, keyCount: state.KeyCount, result: Result{Start: time.Now()}}, err
}

// seedWorker makes the worker's next choices depend on sequence, not on scheduling.
func (r *run) seedWorker(w *worker, sequence uint64) { w.source.Seed(r.seed, mixBits(sequence)) }

func (r *run) recordRequest(operation Operation, due time.Time, units int64, err error) {
	if err != nil {
		units = 0
	}
	r.lastResponse.Store(int64(time.Since(r.result.Start)))
	r.recorder.Record(string(operation), due, time.Since(due), units, err != nil)
	if err == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.ErrorCount++
	if isRefusal(err) {
		r.result.RefusalCount++
	} else if r.session.isFlowControl(err) {
		r.result.SlowDownCount++
	}
	// Examples are spaced in time, so that the first fault does not supply them all.
	spaced := time.Since(r.lastExampleAt) > time.Second && len(r.result.ErrorExamples) < maxExampleCount
	if spaced || isRefusal(err) && r.result.RefusalCount <= 5 {
		r.lastExampleAt = time.Now()
		r.result.ErrorExamples = append(r.result.ErrorExamples,
			fmt.Sprintf("%s %s: %q", due.UTC().Format("15:04:05.000"), operation, err))
	}
}

func (r *run) finish() *Result {
	r.result.End, r.result.LastResponse = time.Now(), r.result.Start.Add(time.Duration(r.lastResponse.Load()))
	r.result.Timeline, r.result.TieredCount = r.recorder.GetTimeline(), r.tieredCount.Load()
	r.result.RequestCount = r.result.Timeline.Summarize(nil).GetTotal().Count
	r.result.Failure = r.session.log.Flush()
	if r.result.Failure == nil {
		_, r.result.Failure = r.session.updateManifest(func(m *manifest) { m.ActiveRuns-- })
	}
	return &r.result
}
