// Package outbox delivers the records that changes have committed with, at least once and in no order.
//
// Each set's leader delivers what its set stores, owned or sealed, with one runner for each target.
//
// # Why none is lost
//
//   - A record is written by the log entry of its change, and the walk moves it like any other.
//   - It is removed only at its slot's owner, after its target has acknowledged it, or once the settings have dropped it:
//     by an operator's command, or because its bucket has left the link to a second site (Sender.IsDropped).
//   - A runner keeps nothing that it needs: whatever it forgets is still stored, and a survey finds it whenever
//     the set's count exceeds what the runner holds.
//
// A record is delivered again if a leader fails between the acknowledgement and the removal,
// or if the walk imports it while its source is delivering it.
package outbox

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

// Limits is a target's budget in one set.
type Limits struct {
	BatchSize   int // records in one call of Send
	Concurrency int // calls in progress
	// IsAtomic means that one record can fail a whole batch.
	IsAtomic bool
	// RecordCost is the argument of catalogserver.Set.AdmitBacklog for each record.
	RecordCost int64
}

// RecordError marks an error of Sender.Send whose cause is a record of the batch, so that the target may accept others.
type RecordError struct{ Err error }

func (e RecordError) Error() string { return e.Err.Error() }
func (e RecordError) Unwrap() error { return e.Err }

// Sender delivers one kind of record.
type Sender interface {
	// GetLimits returns a positive budget, also for a target that does not exist.
	GetLimits(target string) Limits
	// IsDropped reports whether an operator has discarded the record.
	IsDropped(stored *catalog.OutboxRecord) bool
	// Send returns nil only if the target has acknowledged all records of the batch. Any error but a RecordError delays the next batch.
	Send(ctx context.Context, batch *Batch) error
}

// Config configures a Service.
type Config struct {
	View       settings.View
	Catalog    *catalogclient.OutboxClient
	Senders    map[record.Kind]Sender
	Faults     *fault.Registry       // may be nil
	Now        func() time.Time      // the clock of the records' times; may be nil
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}

// Service delivers the outboxes of the sets that a node leads.
type Service struct {
	config  Config
	metrics *metrics

	mutex sync.Mutex
	sets  []*setOutbox
}

// destination names the queues that share a runner: those of all buckets for one target.
type destination struct {
	kind   record.Kind
	target string
}

func (d destination) getLabel() string {
	return catalog.OutboxQueue{Kind: d.kind, Target: d.target}.GetLabel()
}

// setOutbox holds the runners of one set for one term.
type setOutbox struct {
	*Service
	set     *catalogserver.Set
	ctx     context.Context
	workers sync.WaitGroup

	runnerMutex sync.Mutex
	runners     map[destination]*runner
}

// New returns a Service.
func New(config Config) *Service {
	if config.Now == nil {
		config.Now = time.Now
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{config: config}
	s.metrics = newMetrics(config.Registerer, s)
	return s
}

// RunSet delivers a set's outbox until ctx ends.
func (s *Service) RunSet(ctx context.Context, set *catalogserver.Set) {
	o := &setOutbox{Service: s, set: set, ctx: ctx, runners: map[destination]*runner{}}
	defer o.waitForWorkers()
	defer set.SubscribeOutbox(o.receiveRecords)()
	o.startStoredRunners()
	defer set.SetBacklogObserver(o.listBacklogs)()
	defer s.registerSet(o)()
	for wait.Sleep(ctx, reportInterval) == nil {
		o.startStoredRunners()
		if backlogs := o.listBacklogs(); slices.ContainsFunc(backlogs, isReportable) {
			s.reportFaults()
		}
	}
}

func (s *Service) registerSet(o *setOutbox) (unregister func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sets = append(s.sets, o)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sets = slices.DeleteFunc(s.sets, func(other *setOutbox) bool { return other == o })
	}
}

func (s *Service) listSets() []*setOutbox {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.sets)
}

// waitForWorkers must follow the end of o.ctx.
func (o *setOutbox) waitForWorkers() {
	o.listRunners() // a getRunner that has found the context alive has returned
	o.workers.Wait()
}

// receiveRecords runs on the set's applying goroutine.
func (o *setOutbox) receiveRecords(records []catalog.OutboxRecord) {
	for len(records) > 0 {
		kind, target, count := records[0].Key.Kind(), string(records[0].Key.OutboxTarget()), 1
		for count < len(records) && records[count].Key.Kind() == kind && string(records[count].Key.OutboxTarget()) == target {
			count++
		}
		o.getRunner(destination{kind, target}).bufferRecords(records[:count])
		records = records[count:]
	}
}

// startStoredRunners starts a runner for each target of which the set stores a record.
func (o *setOutbox) startStoredRunners() {
	for queue := range o.set.CountOutboxRecords() {
		o.getRunner(destination{queue.Kind, queue.Target})
	}
}

func (o *setOutbox) getRunner(id destination) *runner {
	o.runnerMutex.Lock()
	defer o.runnerMutex.Unlock()
	r := o.runners[id]
	if r == nil {
		r = newRunner(o, id)
		if o.runners[id] = r; o.ctx.Err() == nil {
			o.workers.Go(r.dispatchBatches)
			o.workers.Go(r.finishDelivered)
			o.workers.Go(r.surveyPeriodically)
		}
	}
	return r
}

func (o *setOutbox) listRunners() []*runner {
	o.runnerMutex.Lock()
	defer o.runnerMutex.Unlock()
	return slices.Collect(maps.Values(o.runners))
}

func (o *setOutbox) listBacklogs() (backlogs []catalog.Backlog) {
	for _, r := range o.listRunners() {
		backlogs = append(backlogs, r.listBacklogs()...)
	}
	slices.SortFunc(backlogs, func(a, b catalog.Backlog) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Target, b.Target), cmp.Compare(a.Bucket, b.Bucket))
	})
	return backlogs
}
