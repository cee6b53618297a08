package queuewait

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestCollectorExportsQueuesAndScheduler(t *testing.T) {
	waits.Reset()
	NewQueue("shared").Observe(time.Second)
	NewQueue("shared").Observe(2 * time.Second)
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(Collector{})
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Len(t, families, 1)
	series := families[0].GetMetric()
	require.Len(t, series, 2)
	require.Equal(t, schedulerQueue, series[0].GetLabel()[0].GetValue())
	require.Len(t, series[0].GetHistogram().GetBucket(), len(bucketBounds))
	require.EqualValues(t, 2, series[1].GetHistogram().GetSampleCount())
	require.InDelta(t, 3, series[1].GetHistogram().GetSampleSum(), 1e-9)
}
