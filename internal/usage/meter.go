package usage

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// A killed node loses the traffic of one flush interval. That is minFlushInterval, or
	// flushIntervalPerNode for each node, which keeps the control log at about three entries a second.
	minFlushInterval, flushIntervalPerNode = 30 * time.Second, 300 * time.Millisecond
	flushTimeout, retiredFlushTimeout      = 5 * time.Second, time.Second
	// Beyond maxPendingRows, new principals share one row for each bucket. A batch then has at most about 3 MB.
	maxPendingRows = 10000
	// maxSeries bounds the pairs of a bucket and a principal in a node's metrics. A pair that is idle for seriesLifetime is dropped.
	maxSeries, seriesLifetime = 1000, 24 * time.Hour
	maxConcurrentFlushes      = 64
)

// MeterConfig configures a Meter.
type MeterConfig struct {
	Transport *rpc.Transport
	View      clustermap.View
	// RecordTraffic logs a batch in the control group.
	RecordTraffic func(context.Context, clustermap.TrafficBatch) error
}

// Meter counts a node's S3 traffic, for its metrics and for the control group's monthly totals. A nil Meter counts nothing.
type Meter struct {
	config  MeterConfig
	flushes wait.SharedCall[struct{}]
	// batch belongs to sendBatches. Its rows are sent again until they are acknowledged.
	batch                              clustermap.TrafficBatch
	requests, receivedBytes, sentBytes *prometheus.Desc

	mutex   sync.Mutex
	pending map[rowKey]*clustermap.Traffic
	series  map[rowKey]*series
}

type rowKey struct{ bucket, principal string }

// cloneStrings keeps a map from retaining a request's buffer.
func (k rowKey) cloneStrings() rowKey {
	return rowKey{strings.Clone(k.bucket), strings.Clone(k.principal)}
}

type series struct {
	clustermap.Traffic
	// lastRequests is Requests at changeTime, when a flush last saw it change.
	lastRequests int64
	changeTime   time.Time
}

// NewMeter returns a Meter, and registers its handler. The caller must call RunFlushes.
func NewMeter(config MeterConfig) *Meter {
	describe := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc("poolstore_bucket_"+name+"_total", help, []string{"bucket", "principal"}, nil)
	}
	m := &Meter{config: config, pending: map[rowKey]*clustermap.Traffic{}, series: map[rowKey]*series{},
		requests:      describe("requests", "Authorized S3 requests to this node."),
		receivedBytes: describe("received_bytes", "Bytes of their bodies."), sentBytes: describe("sent_bytes", "Bytes of their responses' bodies.")}
	m.batch.Process = rand.Uint64()
	rpc.HandleJSON(config.Transport, methodFlushTraffic, func(ctx context.Context, _ clustermap.NodeID, _ struct{}) (struct{}, error) {
		return struct{}{}, m.Flush(ctx)
	})
	return m
}

// CountRequest counts one request to an existing bucket.
func (m *Meter) CountRequest(bucket, principal string, receivedBytes, sentBytes int64) {
	if m == nil {
		return
	}
	key, added := rowKey{bucket, principal}, clustermap.Traffic{Requests: 1, ReceivedBytes: receivedBytes, SentBytes: sentBytes}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	pending := findRow(m.pending, maxPendingRows, key, rowKey{bucket, clustermap.OtherTraffic})
	*pending = pending.Add(added)
	total := findRow(m.series, maxSeries, key, rowKey{clustermap.OtherTraffic, clustermap.OtherTraffic})
	total.Traffic = total.Add(added)
}

// findRow returns the row of key, or that of overflowKey if key is new and rows has reached limit.
func findRow[Row any](rows map[rowKey]*Row, limit int, key, overflowKey rowKey) *Row {
	row := rows[key]
	if row == nil && len(rows) >= limit {
		row, key = rows[overflowKey], overflowKey
	}
	if row == nil {
		row = new(Row)
		rows[key.cloneStrings()] = row
	}
	return row
}

// RunFlushes flushes periodically until ctx ends.
func (m *Meter) RunFlushes(ctx context.Context) {
	for wait.Sleep(ctx, max(minFlushInterval, time.Duration(len(m.config.View.GetMap().Nodes))*flushIntervalPerNode)) == nil {
		_ = m.Flush(ctx) // The next one sends the same rows.
	}
}

// Flush returns nil once the control group has logged all that was counted before the call.
func (m *Meter) Flush(ctx context.Context) error {
	_, err := m.flushes.Do(ctx, func() (struct{}, error) { return struct{}{}, m.sendBatches() })
	return err
}

func (m *Meter) sendBatches() error {
	m.dropIdleSeries()
	if err := m.sendBatch(); err != nil {
		return err
	}
	m.mutex.Lock()
	pending := m.pending
	m.pending = map[rowKey]*clustermap.Traffic{}
	m.mutex.Unlock()
	for key, traffic := range pending {
		m.batch.Rows = append(m.batch.Rows, clustermap.TrafficRow{Bucket: key.bucket, Principal: key.principal, Traffic: *traffic})
	}
	m.batch.Sequence++
	return m.sendBatch()
}

func (m *Meter) sendBatch() error {
	if len(m.batch.Rows) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	err := m.config.RecordTraffic(ctx, m.batch)
	if err == nil {
		m.batch.Rows = nil
	}
	return err
}

func (m *Meter) dropIdleSeries() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, total := range m.series {
		if total.Requests != total.lastRequests {
			total.lastRequests, total.changeTime = total.Requests, time.Now()
		} else if time.Since(total.changeTime) > seriesLifetime {
			delete(m.series, key)
		}
	}
}

// FlushCluster is Flush on every gateway. It returns the names of those that have failed, except in retired pools, whose nodes may be off.
func (m *Meter) FlushCluster(ctx context.Context) (failedNodes []string) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	clusterMap := m.config.View.GetMap()
	if clusterMap.GetFormatVersion() < clustermap.FormatVersion5 {
		return nil
	}
	nodes := clusterMap.ListGatewayNodes()
	failedNodes = make([]string, len(nodes))
	var group errgroup.Group
	group.SetLimit(maxConcurrentFlushes)
	for index, node := range nodes {
		group.Go(func() error {
			timeout := flushTimeout
			if !clusterMap.IsMember(node.ID) {
				timeout = retiredFlushTimeout
			}
			callContext, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			_, err := rpc.CallJSON[struct{}](callContext, m.config.Transport, node.ID, rpc.ClassInteractive, methodFlushTraffic, struct{}{})
			if err != nil && clusterMap.IsMember(node.ID) {
				failedNodes[index] = node.Name
			}
			return nil
		})
	}
	_ = group.Wait() // errors are in failedNodes
	return slices.DeleteFunc(failedNodes, func(name string) bool { return name == "" })
}

// Describe implements prometheus.Collector.
func (m *Meter) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- m.requests
	descriptions <- m.receivedBytes
	descriptions <- m.sentBytes
}

// Collect implements prometheus.Collector.
func (m *Meter) Collect(metrics chan<- prometheus.Metric) {
	totals := map[rowKey]clustermap.Traffic{}
	m.mutex.Lock()
	for key, total := range m.series {
		totals[key] = total.Traffic
	}
	m.mutex.Unlock()
	for key, total := range totals {
		emitCounter := func(description *prometheus.Desc, value int64) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), key.bucket, key.principal)
		}
		emitCounter(m.requests, total.Requests)
		emitCounter(m.receivedBytes, total.ReceivedBytes)
		emitCounter(m.sentBytes, total.SentBytes)
	}
}
