package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/bench/check"
	"github.com/poolstore/poolstore/internal/bench/history"
)

// parallelPartitions bounds the memory of an audit to 1/16 of the shard's record.
const parallelPartitions = 16

// AuditOptions configure Audit. The zero value reads back every version.
type AuditOptions struct {
	// SampleShare is the share of the versions stored by Load whose metadata and
	// body are read back; 0 means all. Versions written by traffic always are.
	SampleShare float64
	// Linearizability adds an exhaustive search for a valid order on each key.
	Linearizability bool
	// ClockTolerance bounds the difference from the servers' clocks; default 2 s.
	ClockTolerance time.Duration
}

// Report is the result of an audit.
type Report struct {
	VersionCount  int64 `json:"version_count"` // listed, markers included
	MarkerCount   int64 `json:"marker_count"`
	TieredCount   int64 `json:"tiered_count"`
	ByteCount     int64 `json:"byte_count"`
	ReadBackCount int64 `json:"read_back_count"`
	EventCount    int64 `json:"event_count"`   // recorded operations that were checked
	UnknownCount  int64 `json:"unknown_count"` // of those, with an unknown outcome

	LinearizableKeys int64 `json:"linearizable_keys,omitempty"`
	UndecidedKeys    int64 `json:"undecided_keys,omitempty"`

	Discrepancies map[check.Kind]int64 `json:"discrepancies"`
	Examples      []string             `json:"examples,omitempty"`
}

// Err describes the discrepancies, if there are any.
func (r *Report) Err() error {
	if len(r.Discrepancies) == 0 {
		return nil
	}
	return fmt.Errorf("the audit found discrepancies %v, including:\n  %s", r.Discrepancies,
		strings.Join(r.Examples, "\n  "))
}

func (r *Report) String() string {
	var total int64
	for _, count := range r.Discrepancies {
		total += count
	}
	return fmt.Sprintf(
		"%d discrepancies in %d versions (%d markers, %d tiered, %d read back) and %d recorded operations "+
			"(%d with unknown outcome)",
		total, r.VersionCount, r.MarkerCount, r.TieredCount, r.ReadBackCount, r.EventCount, r.UnknownCount)
}

// Merge adds the report of another partition or shard.
func (r *Report) Merge(other *Report) {
	r.VersionCount += other.VersionCount
	r.MarkerCount += other.MarkerCount
	r.TieredCount += other.TieredCount
	r.ByteCount += other.ByteCount
	r.ReadBackCount += other.ReadBackCount
	r.EventCount += other.EventCount
	r.UnknownCount += other.UnknownCount
	r.LinearizableKeys += other.LinearizableKeys
	r.UndecidedKeys += other.UndecidedKeys
	r.Examples = appendExamples(r.Examples, other.Examples...)
	if r.Discrepancies == nil {
		r.Discrepancies = map[check.Kind]int64{}
	}
	for kind, count := range other.Discrepancies {
		r.Discrepancies[kind] += count
	}
}

// Snapshot lists every version and adds the listing to the record. A later
// audit then requires exactly the same times and order, where it could
// otherwise only compare them with the intervals of the writes.
func (s *Session) Snapshot(ctx context.Context) error {
	_, err := s.scanPartitions(ctx, func(_ context.Context, _ []*worker, listed *history.Event, _ *Report) error {
		s.log.Append(listed)
		return nil
	})
	if err != nil {
		return err
	}
	return s.log.Flush()
}

// CountVersions lists every version and returns the counts, without checking anything.
func (s *Session) CountVersions(ctx context.Context) (*Report, error) {
	return s.scanPartitions(ctx, func(context.Context, []*worker, *history.Event, *Report) error { return nil })
}

// Audit lists every version, reads versions back, and checks those responses
// and all recorded ones against the recorded writes and deletes. The session's
// traffic must have stopped. An error means that the audit could not finish;
// Report.Err has the verdict.
func (s *Session) Audit(ctx context.Context, options AuditOptions) (*Report, error) {
	checkOptions := check.Options{ClockTolerance: cmp.Or(options.ClockTolerance, 2*time.Second)}
	if options.Linearizability {
		checkOptions.Linearizability = 2 * time.Second
	}
	return s.scanPartitions(ctx, func(ctx context.Context, workers []*worker, final *history.Event, report *Report) error {
		events, err := s.log.Read(final.Key.GetPartition())
		if err != nil {
			return err
		}
		report.EventCount = int64(len(events))
		for index := range events {
			if events[index].Outcome == history.Unknown {
				report.UnknownCount++
			}
		}
		responses, err := readBack(ctx, workers, s.selectReads(events, final, cmp.Or(options.SampleShare, 1), report))
		if err != nil {
			return err
		}
		result := check.FindDiscrepancies(append(events, responses...), final, checkOptions)
		report.LinearizableKeys, report.UndecidedKeys = result.LinearizableKeys, result.UndecidedKeys
		for _, found := range result.Discrepancies {
			report.Discrepancies[found.Kind]++
			if report.Discrepancies[found.Kind] <= 2 {
				report.Examples = append(report.Examples,
					fmt.Sprintf("%s: %s version %q: %s", found.Kind, s.formatKey(found.Key), found.VersionID, found.Detail))
			}
		}
		return nil
	})
}

// partitionVisitor gets a partition's complete listing and its counts.
type partitionVisitor func(ctx context.Context, workers []*worker, listed *history.Event, report *Report) error

func (s *Session) scanPartitions(ctx context.Context, visit partitionVisitor) (*Report, error) {
	var total Report
	var mutex sync.Mutex
	var nextPartition atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	scannerCount := min(parallelPartitions, s.config.Connections)
	for scanner := range scannerCount {
		group.Go(func() error {
			workers := make([]*worker, s.config.Connections/scannerCount)
			for index := range workers {
				workers[index] = s.newWorker(index*scannerCount + scanner)
				defer workers[index].close()
			}
			for partition := int(nextPartition.Add(1) - 1); partition < history.PartitionCount; partition = int(nextPartition.Add(1) - 1) {
				report, err := scanPartition(ctx, workers, partition, visit)
				if err != nil {
					return fmt.Errorf("prefix %s: %w", s.getPartitionPrefix(partition), err)
				}
				s.progress.Add(report.VersionCount)
				mutex.Lock()
				total.Merge(report)
				mutex.Unlock()
			}
			return nil
		})
	}
	return &total, group.Wait()
}

func scanPartition(ctx context.Context, workers []*worker, partition int, visit partitionVisitor) (*Report, error) {
	first, _ := history.GetKeyRange(partition)
	listed := workers[0].beginListing(first)
	for !listed.cursor.Done {
		if err := workers[0].retryOperation(ctx, func() error { return workers[0].readPage(listed) }); err != nil {
			return nil, fmt.Errorf("list versions: %w", err)
		}
	}
	report := &Report{VersionCount: int64(len(listed.event.Entries)), Discrepancies: map[check.Kind]int64{}}
	for _, entry := range listed.event.Entries {
		report.ByteCount += entry.Size
		if entry.Flags.Has(history.Marker) {
			report.MarkerCount++
		} else if entry.Flags.Has(history.Tiered) {
			report.TieredCount++
		}
	}
	return report, visit(ctx, workers, &listed.event, report)
}

// auditRead is a GET or HEAD, or with no method a read of the tags.
type auditRead = readRequest

func (s *Session) selectReads(
	events []history.Event, final *history.Event, sampleShare float64, report *Report,
) []auditRead {
	preloaded := collectIdentities(events, func(event *history.Event) bool { return event.Flags.Has(history.Preloaded) })
	tagged := collectIdentities(events, func(event *history.Event) bool {
		return event.Kind == history.WriteTags || event.Flags.Has(history.Tagged)
	})
	random := rand.New(rand.NewPCG(s.config.Seed, uint64(final.Key)))
	var reads []auditRead
	for _, entry := range final.Entries {
		identity := entry.Identify()
		if random.Float64() >= sampleShare && preloaded[identity] {
			continue
		}
		if entry.Flags.Has(history.Latest) {
			reads = append(reads, auditRead{method: http.MethodHead, Identity: history.Identity{Key: entry.Key}})
		}
		if !entry.Flags.Has(history.Marker) {
			reads = append(reads, auditRead{method: http.MethodGet, Identity: identity, verifyETag: true})
			report.ReadBackCount++
		}
		if tagged[identity] {
			reads = append(reads, auditRead{Identity: identity})
		}
	}
	return reads
}

func readBack(ctx context.Context, workers []*worker, reads []auditRead) ([]history.Event, error) {
	responses := make([]history.Event, len(reads))
	var nextIndex atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range workers {
		group.Go(func() error {
			for index := nextIndex.Add(1) - 1; index < int64(len(reads)); index = nextIndex.Add(1) - 1 {
				read := reads[index]
				err := w.retryOperation(ctx, func() (err error) {
					if read.method == "" {
						responses[index], err = w.readTags(read.Identity)
					} else {
						responses[index], err = w.readVersion(read)
					}
					return err
				})
				if err != nil {
					return fmt.Errorf("read %s version %q: %w", w.formatKey(read.Key), read.VersionID, err)
				}
			}
			return nil
		})
	}
	return responses, group.Wait()
}

// ReadStoredKeys reads the latest version of each key that Load stored, once,
// and fails unless each is intact.
func (s *Session) ReadStoredKeys(ctx context.Context) error {
	workers := make([]*worker, s.config.Connections)
	for index := range workers {
		workers[index] = s.newWorker(index)
		defer workers[index].close()
	}
	reads := make([]auditRead, s.manifest.KeyCount)
	for index := range reads {
		reads[index] = auditRead{method: http.MethodGet, Identity: history.Identity{Key: s.getKey(uint32(index))}}
	}
	responses, err := readBack(ctx, workers, reads)
	for _, response := range responses {
		if response.Outcome == history.NotFound || response.Flags.Has(history.BadBody|history.BadMetadata) {
			return fmt.Errorf("key %s is absent or differs from what was written", s.formatKey(response.Key))
		}
	}
	return err
}
