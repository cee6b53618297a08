package bench

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/bench/history"
)

const (
	minTrafficKeyCount = 16
	maxRangeLength     = 64 << 10
)

// errNoVersion skips an operation that needs a stored version when none suits it.
var errNoVersion = errors.New("no suitable stored version")

// TrafficOptions configure StartTraffic.
type TrafficOptions struct {
	// Rate is in operations per second. Operations are due at fixed times, and
	// latency counts from then, however late the operation is sent. With Rate 0,
	// each connection sends as fast as it can.
	Rate float64
	// Workload, if not nil, replaces the session's workload.
	Workload *Workload
	// IsBalanced sends each operation to the endpoint with the fewest in flight. Otherwise
	// the endpoint that was slowest in the last stall holds the most recently used connections.
	IsBalanced bool
	// IsBursty sends three times the rate for the first fifth of each second, and half the rate for the rest.
	IsBursty bool
}

// Traffic is a running workload.
type Traffic struct {
	run          *run
	workload     *Workload
	operations   []Operation
	thresholds   []float64 // cumulative weights of operations
	keyCount     uint32
	readContents sync.Map // the content IDs of the loaded versions that GetVersion has read
	cancel       context.CancelFunc
	group        sync.WaitGroup
	stop         func() *Result
}

// StartTraffic sends the workload's mix of operations until Stop is called or ctx ends.
func (s *Session) StartTraffic(ctx context.Context, options TrafficOptions) *Traffic {
	t := &Traffic{workload: &s.config.Workload}
	if options.Workload != nil {
		t.workload = options.Workload
	}
	err := t.setMix()
	if err == nil {
		t.run, err = s.beginRun()
	}
	if err != nil {
		t.stop = func() *Result { return &Result{Failure: err} }
		return t
	}
	t.keyCount = t.workload.KeyCount
	if t.keyCount == 0 {
		t.keyCount = max(t.run.keyCount+t.run.keyCount/4, minTrafficKeyCount)
	}
	s.getKey(t.keyCount - 1) // A key filter must not delay the requests.
	t.run.result.Start = time.Now()
	ctx, t.cancel = context.WithCancel(ctx)
	t.stop = sync.OnceValue(func() *Result {
		t.cancel()
		t.group.Wait()
		return t.run.finish()
	})
	t.startWorkers(ctx, options)
	return t
}

// Stop waits for the operations in flight and returns the result. It may be called again.
func (t *Traffic) Stop() *Result { return t.stop() }

func (t *Traffic) setMix() error {
	total := 0.0
	for _, operation := range slices.Sorted(maps.Keys(t.workload.Mix)) {
		if weight := t.workload.Mix[operation]; weight > 0 {
			total += weight
			t.operations, t.thresholds = append(t.operations, operation), append(t.thresholds, total)
		}
	}
	return t.workload.Mix.Validate()
}

func (t *Traffic) startWorkers(ctx context.Context, options TrafficOptions) {
	session, operations := t.run.session, &schedule{
		start:    t.run.result.Start,
		rate:     options.Rate,
		isBursty: options.IsBursty,
	}
	t.group.Go(func() { operations.runDispatcher(ctx) })
	for index := range session.config.Connections {
		t.group.Go(func() {
			w, scheduled := session.newWorker(index), &scheduledWorker{inbox: make(chan uint64, 1)}
			defer w.close()
			claimOperation := func() uint64 {
				if options.IsBalanced {
					return operations.claimOperation(scheduled, w.position%len(*session.endpoints.Load()))
				}
				return operations.claimOperation(scheduled, 0)
			}
			for sequence := claimOperation(); sequence != 0; sequence = claimOperation() {
				t.runOperation(w, sequence, operations.getDueTime(sequence))
			}
		})
	}
}

func (t *Traffic) runOperation(w *worker, sequence uint64, due time.Time) {
	t.run.seedWorker(w, sequence)
	index, _ := slices.BinarySearch(t.thresholds, w.random.Float64()*t.thresholds[len(t.thresholds)-1])
	operation, key := t.operations[index], w.getKey(t.workload.drawKeyIndex(w.random, t.keyCount))
	var units int64
	err := w.sendOperation(func() (err error) {
		units, err = t.sendOperation(w, operation, key)
		return err
	})
	if errors.Is(err, errNoVersion) {
		time.Sleep(time.Millisecond)
		return
	}
	name := t.workload.getResultName(operation, units)
	if name == GetVersion+SmallSizeClass && t.isFirstRead(&w.drawnVersion) {
		name = ColdGet
	}
	t.run.recordRequest(name, due, units, err)
	w.progress.Add(1)
}

// isFirstRead reports whether Load stored version and the traffic has not read it before, so that no cache holds it.
func (t *Traffic) isFirstRead(version *history.Version) bool {
	if !version.Flags.Has(history.Preloaded) {
		return false
	}
	_, wasRead := t.readContents.LoadOrStore(version.Content, nil)
	return !wasRead
}

// sendOperation returns the number of body bytes transferred, or of entries listed.
func (t *Traffic) sendOperation(w *worker, operation Operation, key history.Key) (int64, error) {
	switch operation {
	case Put, PutMultipart:
		version := w.drawVersion(key, t.workload, t.workload.TrafficSizes, operation == PutMultipart)
		return version.Size, w.writeVersion(version)
	case PutMarker:
		return 0, w.writeVersion(history.Version{Key: key, Flags: history.Marker})
	case Get:
		return w.recordRead(readRequest{method: http.MethodGet, Identity: history.Identity{Key: key}})
	case Head:
		return w.recordRead(readRequest{method: http.MethodHead, Identity: history.Identity{Key: key}})
	case List:
		page := w.beginListing(key)
		err := w.readPage(page)
		if err == nil {
			w.log.Append(&page.event)
		}
		return int64(len(page.event.Entries)), err
	default:
		return w.sendVersionOperation(operation, key)
	}
}

// sendVersionOperation runs an operation on a stored version. key is a copy's target.
func (w *worker) sendVersionOperation(operation Operation, key history.Key) (int64, error) {
	version, err := w.drawLiveVersion(operation)
	if err != nil {
		return 0, err
	}
	w.drawnVersion = version
	read := readRequest{method: http.MethodGet, Identity: version.Identify()}
	switch operation {
	case DeleteVersion:
		return 0, w.deleteVersion(&version)
	case Copy:
		return version.Size, w.copyVersion(&version, key)
	case PutTags:
		return 0, w.writeTags(&version)
	case GetTags:
		event, err := w.readTags(read.Identity)
		if err == nil {
			w.log.Append(&event)
		}
		return 0, err
	case GetRange:
		read.offset = w.random.Int64N(version.Size)
		read.end = min(read.offset+1+w.random.Int64N(maxRangeLength), version.Size)
	}
	return w.recordRead(read)
}

func (w *worker) drawLiveVersion(operation Operation) (history.Version, error) {
	excluded := history.Marker
	switch operation {
	case DeleteVersion:
		excluded = 0
	case Copy:
		excluded |= history.Multipart // Stores differ in the ETag that they give to such a copy.
	case PutTags:
		excluded |= history.Tiered // Its tag selects it for transition.
	}
	for range 8 {
		version, found := w.live.draw(w.random.Uint64(), operation == DeleteVersion)
		if found && !version.Flags.Has(excluded) {
			return version, nil
		}
	}
	return history.Version{}, errNoVersion
}

func (w *worker) recordRead(read readRequest) (int64, error) {
	event, err := w.readVersion(read)
	if err != nil {
		return 0, err
	}
	w.log.Append(&event)
	if read.method == http.MethodHead || read.end != 0 {
		return read.end - read.offset, nil
	}
	return event.Size, nil
}
