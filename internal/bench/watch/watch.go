// Package watch samples one machine's resources and the metrics of the nodes on it.
package watch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/queuewait"
	"github.com/poolstore/poolstore/internal/wait"
)

// Config describes what Run samples.
type Config struct {
	Endpoints   []string // host:port or URL of each node on this machine
	Credentials bench.Credentials
	DiskPath    string // a path on the disk to sample; may be empty
	Interval    time.Duration
}

// Run samples at each multiple of the interval until ctx ends. A node has no sample for an interval
// in which it did not answer or restarted. Run fails only if it has no sample at all.
func Run(ctx context.Context, config Config) (samples []report.NodeSample, err error) {
	client := &http.Client{Timeout: config.Interval, Transport: &http.Transport{DisableCompression: true}}
	defer client.CloseIdleConnections()
	previous := map[string]report.NodeSample{}
	lastErr := fmt.Errorf("stopped within two intervals of %v", config.Interval)
	for wait.Sleep(ctx, time.Until(time.Now().Truncate(config.Interval).Add(config.Interval))) == nil {
		now, machineCounters := time.Now(), readMachineCounters(config.DiskPath)
		for _, endpoint := range config.Endpoints {
			totals := report.NodeSample{
				Interval: report.Interval{Name: endpoint, End: now},
				Counters: maps.Clone(machineCounters), Gauges: map[string]float64{}, Queues: map[string]report.Waits{},
			}
			if err := scrapeNode(client, config.Credentials, &totals); err != nil {
				lastErr = err
				delete(previous, endpoint)
				continue
			}
			if before, found := previous[endpoint]; found &&
				totals.Counters[report.ProcessCPUSeconds] >= before.Counters[report.ProcessCPUSeconds] {
				samples = append(samples, totals.Subtract(before))
			}
			previous[endpoint] = totals
		}
	}
	if len(samples) == 0 {
		return nil, fmt.Errorf("no sample of any node: %w", lastErr)
	}
	return samples, nil
}

// scrapeNode adds the metrics of the node at totals.Name to totals.
func scrapeNode(client *http.Client, credentials bench.Credentials, totals *report.NodeSample) error {
	location := strings.TrimSuffix(totals.Name, "/") + "/_poolstore/metrics"
	if !strings.Contains(location, "://") {
		location = "http://" + location
	}
	request, err := http.NewRequest(http.MethodGet, location, nil)
	if err != nil {
		return err
	}
	request.SetBasicAuth(credentials.AccessKey, credentials.SecretKey)
	request.Header.Set("Accept", string(expfmt.NewFormat(expfmt.TypeProtoDelim)))
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", location, response.Status)
	}
	for decoder := expfmt.NewDecoder(response.Body, expfmt.ResponseFormat(response.Header)); ; {
		var family dto.MetricFamily
		if err := decoder.Decode(&family); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("GET %s: %w", location, err)
		}
		addFamily(totals, &family)
	}
}

func addFamily(totals *report.NodeSample, family *dto.MetricFamily) {
	for _, metric := range family.GetMetric() {
		var labelValues []string
		for _, label := range metric.GetLabel() {
			labelValues = append(labelValues, label.GetValue())
		}
		switch name, labels := family.GetName(), strings.Join(labelValues, ","); {
		case name == queuewait.MetricName:
			totals.Queues[labels] = convertHistogram(metric.GetHistogram())
		case name == "process_resident_memory_bytes":
			totals.MemoryBytes = metric.GetGauge().GetValue()
		case strings.HasPrefix(name, "poolstore_") && isFiniteAndPositive(metric.GetGauge().GetValue()):
			totals.Gauges[name+"{"+labels+"}"] = metric.GetGauge().GetValue()
		case family.GetType() == dto.MetricType_COUNTER:
			totals.Counters[name] += metric.GetCounter().GetValue()
			if labels != "" {
				totals.Counters[name+"{"+labels+"}"] = metric.GetCounter().GetValue()
			}
		}
	}
}

func isFiniteAndPositive(value float64) bool { return value > 0 && !math.IsInf(value, 1) }

func convertHistogram(histogram *dto.Histogram) report.Waits {
	waits := report.Waits{Seconds: histogram.GetSampleSum(), Counts: map[int64]float64{}}
	var counted uint64
	var bound float64
	for _, bucket := range histogram.GetBucket() {
		bound = bucket.GetUpperBound() * 1e6
		waits.Counts[int64(bound)], counted = float64(bucket.GetCumulativeCount()-counted), bucket.GetCumulativeCount()
	}
	waits.Counts[int64(bound*queuewait.BucketFactor)] = float64(histogram.GetSampleCount() - counted)
	return waits
}
