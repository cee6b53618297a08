package catalogserver

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/queuewait"
)

// stage is a step of a key operation on the leader.
type stage uint8

const (
	stageAppendBody stage = iota
	stageDryRun
	stageReadSource
	stageCommit
	stageBarrier
	stageEvaluate
	stageReadBody
	stageCount
)

var stageNames = [stageCount]string{"append_body", "dry_run", "read_source", "commit", "barrier", "evaluate",
	"read_body"}

// stageSampleDivisor keeps the clock and the histograms under 0.1% of a request's CPU time.
const stageSampleDivisor = 8

type stageMetrics [stageCount]prometheus.ObserverFunc

func newStageMetrics(registerer prometheus.Registerer) (observers stageMetrics) {
	histograms := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "poolstore_catalog_stage_seconds",
		Help:    "Duration of each step of a key operation on the leader, for one operation in 8.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 13),
	}, []string{"stage"})
	for index, name := range stageNames {
		histogram, queue := histograms.WithLabelValues(name), queuewait.NewQueue("leader_"+name)
		observers[index] = func(seconds float64) {
			histogram.Observe(seconds)
			queue.Observe(time.Duration(seconds * float64(time.Second)))
		}
	}
	return observers
}

// endStage records the time since the request's last stage, if the request is sampled.
func (q *keyRequest) endStage(ended stage) {
	if !q.stageStartTime.IsZero() {
		now := time.Now()
		q.set.server.stageSeconds[ended].Observe(now.Sub(q.stageStartTime).Seconds())
		if ended == stageCommit {
			q.set.load.recordCommit(now, now.Sub(q.stageStartTime))
		}
		q.stageStartTime = now
	}
}

// registerDatabaseMetrics exports sums over the node's replicas, and the largest of their level counts.
func (s *Server) registerDatabaseMetrics() {
	add := func(a, b float64) float64 { return a + b }
	register := func(name, help string, combine func(a, b float64) float64,
		getValue func(statemachine.Statistics) int64) {
		options := prometheus.GaugeOpts{Namespace: "poolstore", Subsystem: "catalog", Name: name, Help: help}
		promauto.With(s.config.Registerer).NewGaugeFunc(options, func() (result float64) {
			s.mu.RLock() // a listed replica is not closed
			defer s.mu.RUnlock()
			for _, set := range s.sets {
				result = combine(result, float64(getValue(set.store.GetStatistics())))
			}
			return result
		})
	}
	register("table_bytes", "Size of the tables of the node's catalog replicas.", add,
		func(s statemachine.Statistics) int64 { return s.TableBytes })
	register("written_bytes", "Bytes that flushes and compactions have written since the replicas were opened.", add,
		func(s statemachine.Statistics) int64 { return s.WrittenBytes })
	register("levels", "Most levels and sublevels in which a replica looks a key up.", math.Max,
		func(s statemachine.Statistics) int64 { return s.LevelCount })
	register("cache_misses", "Blocks read from files since the node started.", math.Max,
		func(s statemachine.Statistics) int64 { return s.CacheMissCount })
}
