package bench_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
)

// loadFromOverloadedStore loads 20 versions, with a timeout of 1 s, into a store that answers SlowDown for overloadTime.
func loadFromOverloadedStore(t *testing.T, overloadTime time.Duration, backsOff bool) (*bench.Result, error) {
	getFirstRequestTime := sync.OnceValue(time.Now)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("x-amz-version-id", "1")
		if time.Since(getFirstRequestTime()) < overloadTime {
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	session, err := bench.Open(bench.Config{
		Endpoints: []string{server.URL}, Credentials: bench.Credentials{AccessKey: "access", SecretKey: "secret"},
		Bucket: "bucket", Directory: t.TempDir(), Workload: bench.Small(), Seed: 1, Connections: 20, Timeout: time.Second,
		BacksOffOnSlowDown: backsOff,
	})
	require.NoError(t, err)
	return session.Load(t.Context(), 20)
}

func TestLoadBacksOffOnSlowDownBeyondItsTimeout(t *testing.T) {
	t.Parallel()
	result, err := loadFromOverloadedStore(t, 2500*time.Millisecond, true)
	require.NoError(t, err)
	require.NoError(t, (&report.Document{Load: result}).Err())
	require.EqualValues(t, 20, result.RequestCount-result.SlowDownCount)
	require.Positive(t, result.SlowDownCount)
	require.LessOrEqual(t, result.SlowDownCount, int64(20*6), "six doubling delays exceed 2.5 s")
}

func TestLoadFailsIfTheStoreAdmitsNothing(t *testing.T) {
	t.Parallel()
	_, err := loadFromOverloadedStore(t, time.Hour, true)
	require.ErrorContains(t, err, "SlowDown")
}

func TestSlowDownInvalidatesTheLoadOfAFaultTest(t *testing.T) {
	t.Parallel()
	result, _ := loadFromOverloadedStore(t, 2500*time.Millisecond, false)
	require.ErrorContains(t, (&report.Document{Load: result}).Err(), "SlowDown")
}
