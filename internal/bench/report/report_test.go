package report_test

import (
	"encoding/xml"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/latency"
	"github.com/poolstore/poolstore/internal/bench/report"
)

func getTime(second int64) time.Time { return time.Unix(1000+second, 0) }

// newClientDocument has 10 ms requests, 20 ms from second 10 on, and failures in second 15.
func newClientDocument() *report.Document {
	var recorder latency.Recorder
	for index := range int64(20 * 100) {
		second := index / 100
		duration := time.Duration(1+second/10) * 10 * time.Millisecond
		if second == 15 {
			duration = time.Second
		}
		recorder.Record("put", getTime(second), duration, 0, second == 15)
	}
	return &report.Document{
		Traffic: &bench.Result{
			Start:        getTime(0),
			End:          getTime(20),
			RequestCount: 2000,
			ErrorCount:   100,
			Timeline:     recorder.GetTimeline(),
		},
	}
}

func TestMergedFilesGiveRatesAndLatencyOutsideFaults(t *testing.T) {
	var merged report.Document
	for name, document := range map[string]*report.Document{
		"a.json": newClientDocument(), "b.json.gz": newClientDocument(),
		"phase.json": {Phases: []report.Phase{{
			Interval: report.Interval{Name: "rebalance", Start: getTime(10), End: getTime(20)},
			Samples:  []report.Progress{{Time: getTime(20), Versions: 5000, Bytes: 5e7}},
		}}},
	} {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, document.Save(path))
		loaded, err := report.Load(path)
		require.NoError(t, err)
		merged.Merge(loaded)
	}
	require.ErrorContains(t, merged.Err(), "200 of 4000 requests failed")

	merged.Faults = []report.Interval{{Name: "<power & loss>", Start: getTime(15), End: getTime(15)}}
	require.NoError(t, merged.Err())
	require.Contains(t, merged.String(), "500 versions/s, 5.0 MB/s, worst p99 ratio 2.00 (put)\n")

	image, err := merged.Plot()
	require.NoError(t, err)
	var parsed struct {
		Labels []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal([]byte(image), &parsed))
	require.Subset(t, parsed.Labels, []string{"rebalance", "<power & loss>"})
}
