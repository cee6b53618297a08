// Package lifecycle applies the buckets' lifecycle rules and performs the tiering
// work that is queued in the catalog: remote deletes, restores and their expiry.
//
// Each set's leader finds work among the records that the set stores, owned or sealed.
// Scans of the rules and polls of the queued tasks only find jobs. Executors run them: one for
// the transitions from each source to each tier, for each tier's restores, their expiries and its remote deletes, and two for the jobs that contact no tier.
//
// # Why this is safe
//
// What a leader reads may be stale, its settings too. So every action is a conditional write at the key's owner, and two
// sets that act on one key do no harm. An action that the rules have selected names the version that it has seen, and the
// revision of the settings in which its rule and tier exist (guard.go). The owner refuses any other revision.
//
//   - A transition logs an intent with a new object name, uploads and verifies the body, and then commits. Only the commit gives
//     up the local body. It needs the intent, which an abandonment removes, so the two exclude each other.
//   - A restored copy, too, is freed only after its remote object has been verified (restored_copy.go).
//   - A remote object is deleted only for a task that a linearizable read has confirmed. The entry that queued the task has
//     removed the only pointer to the object, or has abandoned its intent, and no name is used twice.
//   - That deletion waits until the archive has the entry, so that a restore brings back no pointer, and until no read has a lease on the object.
//   - An expired intent is not abandoned while any set has lost log entries or does not answer, because its commit may be among them.
//
// An upload starts once the archive has its intent, so a restore leaks no object. One with an unknown outcome may
// create its object late, so its deletion is repeated after LateUploadWindow.
package lifecycle

import (
	"cmp"
	"context"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/internal/wait"
)

// Config configures a Service.
type Config struct {
	View             settings.View
	Objects          *objects.Service
	Reports          *catalogclient.ReportClient
	Tiers            *tier.Registry
	AuditLog         *audit.Log            // may be nil
	Faults           *fault.Registry       // may be nil
	DayLength        time.Duration         // as in objects.Config
	LateUploadWindow time.Duration         // zero selects defaultLateUploadWindow
	Now              func() time.Time      // may be nil
	Logger           *slog.Logger          // may be nil
	Registerer       prometheus.Registerer // may be nil
}

// Service performs the lifecycle work of the sets that a node leads.
type Service struct {
	config         Config
	actions        *prometheus.CounterVec
	scans          prometheus.Counter
	scannedRecords prometheus.Counter
	uploadLimiters sync.Map // of *uploadLimiter, by uploadLimiterKey

	corruptionReports *rate.Limiter
}

// New returns a Service.
func New(config Config) *Service {
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	metrics := promauto.With(config.Registerer)
	return &Service{
		config: config, corruptionReports: rate.NewLimiter(corruptionReportsPerSecond, corruptionReportBurst),
		actions: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "poolstore_lifecycle_actions_total", Help: "Lifecycle and tiering actions, by result.",
		}, []string{"action", "result"}),
		scans: metrics.NewCounter(prometheus.CounterOpts{
			Name: "poolstore_lifecycle_scans_total", Help: "Lifecycle scans of one set that ended without a failure.",
		}),
		scannedRecords: metrics.NewCounter(prometheus.CounterOpts{
			Name: "poolstore_lifecycle_scanned_records_total", Help: "Records that lifecycle scans have read.",
		}),
	}
}

// RunSet performs a set's lifecycle work until ctx ends.
func (s *Service) RunSet(ctx context.Context, set *catalogserver.Set) {
	var workers sync.WaitGroup
	workers.Go(func() { s.runTasks(ctx, set) })
	workers.Go(func() { s.runRemoteScrubs(ctx, set) })
	scanner := s.startScanner(ctx, set)
	scanner.runScans(ctx)
	scanner.workers.Wait()
	workers.Wait()
}

func (s *Service) getScanInterval() time.Duration {
	return cmp.Or(s.config.DayLength/scansPerDay, time.Hour)
}

// runScans scans all buckets at the start of a term, periodically, on an operator's
// request and after a failure. It scans one bucket when its rules change.
func (s *setScanner) runScans(ctx context.Context) {
	interval, set := s.getScanInterval(), s.set
	failures := s.newFailureReporter(set.ID(), "lifecycle scans")
	defer failures.recordResult(nil)
	var scanned *settings.Settings // nil if all buckets need a scan
	// A record that moves during a scan can be missed by both sets, so the owner scans again afterwards.
	overlapsMove, backoff := false, newRescanBackoff(interval)
	periodicTime, earliestRetryTime := time.Now().Add(interval), time.Time{}
	for {
		settingsChanged, stateChanged := s.config.View.Changed(), set.StateChanged()
		if overlapsMove && !set.HasSources() {
			scanned, overlapsMove = nil, false
		}
		// A node can learn settings before its set applies them, and the set's copy decides.
		settings := s.config.View.GetSettings()
		if (scanned == nil || settings.Revision != scanned.Revision) && set.GetSummary().SettingsRevision >= settings.Revision {
			buckets, isPeriodic, startTime, passStartTime := selectBuckets(settings, scanned), scanned == nil, s.config.Now(), time.Now()
			scanned, overlapsMove = settings, overlapsMove || len(buckets) > 0 && set.HasSources()
			duration, err := s.scanDueBuckets(ctx, buckets)
			failures.recordResult(err)
			retryDelay := backoff.recordScan(duration, err)
			if isPeriodic {
				earliestRetryTime = time.Now().Add(backoff.getMinDelay())
			}
			if err == nil {
				s.scans.Inc()
				s.finishPass(passStartTime, settings, buckets)
				if isPeriodic {
					periodicTime = time.Now().Add(s.computePeriodicDelay(interval, startTime, duration))
				}
			} else if ctx.Err() == nil {
				s.config.Logger.Warn("lifecycle scan failed", "set", set.ID(), "retry_in", retryDelay, "error", err)
				periodicTime = time.Now().Add(retryDelay)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-settingsChanged:
		case <-stateChanged:
		case <-s.retryRequested:
		case <-time.After(time.Until(s.selectScanTime(periodicTime, earliestRetryTime))):
			s.clearRetry()
			scanned, periodicTime = nil, time.Now().Add(interval)
		}
	}
}

// computePeriodicDelay returns the delay after a scan of all buckets. It exceeds interval
// for a large set, but not past the end of the day on which the scan started: actions with
// a number of days or a date become due only then.
func (s *Service) computePeriodicDelay(interval time.Duration, startTime time.Time, duration time.Duration) time.Duration {
	dayLength := scansPerDay * interval
	untilNextDay := startTime.Truncate(dayLength).Add(dayLength).Sub(s.config.Now())
	return max(interval, min(periodicIdleRatio*duration, untilNextDay))
}

// rescanBackoff spaces the scans that follow failures, so that an action which always
// fails does not keep a large set scanning.
type rescanBackoff struct {
	interval time.Duration // of the periodic scans
	delays   wait.Backoff
	// A rescan reads every bucket, even if the failed scan read only one or ended early.
	longestScan time.Duration
}

func newRescanBackoff(interval time.Duration) rescanBackoff {
	return rescanBackoff{interval: interval, delays: wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}}
}

// recordScan returns the delay before the rescan, or zero if the scan has succeeded.
func (b *rescanBackoff) recordScan(duration time.Duration, err error) time.Duration {
	b.longestScan = max(b.longestScan, duration)
	if err == nil {
		b.delays.Reset()
		return 0
	}
	return min(max(b.delays.NextDelay(), rescanIdleRatio*b.longestScan), b.interval)
}

// getMinDelay returns the least time between a scan of all buckets and the next one that retries an action.
func (b *rescanBackoff) getMinDelay() time.Duration {
	return min(max(minRetryDelay, rescanIdleRatio*b.longestScan), b.interval)
}

// selectBuckets returns the buckets that need a scan, given the settings of the last one, or nil.
func selectBuckets(current, scanned *settings.Settings) (buckets []*clustermap.Bucket) {
	if scanned != nil && scanned.GetLifecycle().ScanGeneration != current.GetLifecycle().ScanGeneration {
		scanned = nil
	}
	for _, bucket := range settings.Buckets.ListChanged(current, scanned) {
		if len(bucket.Lifecycle) > 0 && !bucket.IsImporting() && (scanned == nil || !hasSameRules(bucket, scanned)) {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

func hasSameRules(bucket *clustermap.Bucket, settings *settings.Settings) bool {
	other := settings.GetBucket(bucket.Name)
	return other == bucket || other != nil && other.ID == bucket.ID && !other.IsImporting() &&
		other.Versioning == bucket.Versioning && reflect.DeepEqual(other.Lifecycle, bucket.Lifecycle)
}
