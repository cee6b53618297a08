package bench_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/check"
	"github.com/poolstore/poolstore/test/harness"
)

func TestMain(m *testing.M) { harness.RunMain(m) }

// tampering edits a response's headers, and returns its new body.
type tampering func(response *http.Response, body []byte) []byte

func startTamperingProxy(t *testing.T, address string, tamper tampering) string {
	transport := &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}
	server := httptest.NewServer(&httputil.ReverseProxy{
		Transport: transport,
		Rewrite:   func(request *httputil.ProxyRequest) { request.Out.URL.Scheme, request.Out.URL.Host = "http", address },
		ModifyResponse: func(response *http.Response) error {
			body, err := io.ReadAll(response.Body)
			body = tamper(response, body)
			if len(body) > 0 {
				response.Header.Set("Content-Length", strconv.Itoa(len(body)))
			}
			response.Body = io.NopCloser(bytes.NewReader(body))
			return err
		},
	})
	t.Cleanup(transport.CloseIdleConnections)
	t.Cleanup(server.Close)
	return server.URL
}

func replaceInListings(pattern, replacement string) tampering {
	expression := regexp.MustCompile(pattern)
	return func(response *http.Response, body []byte) []byte {
		if !response.Request.URL.Query().Has("versions") {
			return body
		}
		return expression.ReplaceAll(body, []byte(replacement))
	}
}

func dropHeader(name string) tampering {
	return func(response *http.Response, body []byte) []byte {
		response.Header.Del(name)
		return body
	}
}

func TestAuditPassesARealClusterAndFailsTamperedResponses(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Mixed(), 300)
	loadedCount := session.GetProgress()
	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 500})
	require.Eventually(t, func() bool { return session.GetProgress() > loadedCount+500 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, traffic.Stop().Err())
	require.Positive(t, cluster.RequireCleanAudit(session).MarkerCount)

	for expected, tamper := range map[check.Kind]tampering{
		check.Lost:            replaceInListings(`<DeleteMarker>.*?</DeleteMarker>`, ""),
		check.Duplicate:       replaceInListings(`<Version>.*?</Version>`, "$0$0"),
		check.WrongOrder:      replaceInListings(`(<Version>.*?</Version>)(<Version>.*?</Version>)`, "$2$1"),
		check.WrongTime:       replaceInListings(`<LastModified>20`, "<LastModified>21"),
		check.WrongAttributes: replaceInListings(`<Size>`, "<Size>1"),
		check.WrongTier:       replaceInListings(`STANDARD`, "COLD"),
		check.WrongMetadata:   dropHeader("X-Amz-Meta-Origin"),
		check.WrongLock:       dropHeader("X-Amz-Object-Lock-Legal-Hold"),
		check.WrongTags: func(_ *http.Response, body []byte) []byte {
			return bytes.ReplaceAll(body, []byte("<Key>revision<"), []byte("<Key>other<"))
		},
		check.WrongBody: func(response *http.Response, body []byte) []byte {
			if response.Header.Get("ETag") != "" && len(body) > 0 {
				body[len(body)-1] ^= 1
			}
			return body
		},
	} {
		t.Run(string(expected), func(t *testing.T) {
			require.NoError(t, session.SetEndpoints([]string{startTamperingProxy(t, cluster.Nodes[0].Endpoint, tamper)}))
			report, err := session.Audit(t.Context(), bench.AuditOptions{})
			require.NoError(t, err)
			require.Positive(t, report.Discrepancies[expected])
			require.Error(t, report.Err())
		})
	}
}

func newStubConfig(t *testing.T, handler http.HandlerFunc) bench.Config {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return bench.Config{
		Endpoints: []string{server.URL}, Credentials: bench.Credentials{AccessKey: "access", SecretKey: "secret"},
		Directory: t.TempDir(), Connections: 1, Workload: bench.Workload{Name: "heads", Mix: bench.Mix{bench.Head: 1}},
	}
}

func TestLatencyCountsFromTheIntendedSendTime(t *testing.T) {
	var requestCount atomic.Int64
	session, err := bench.Open(newStubConfig(t, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			time.Sleep(time.Second)
		}
		writer.WriteHeader(http.StatusNotFound)
	}))
	require.NoError(t, err)
	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 100})
	require.Eventually(t, func() bool { return requestCount.Load() > 100 }, time.Minute, time.Millisecond)
	total := traffic.Stop().Timeline.Summarize(nil).GetTotal()
	// One response was slow, but the 50 requests due in the next half second waited for it too.
	require.GreaterOrEqual(t, total.GetQuantile(1-45/float64(total.Count)), 500*time.Millisecond)
}

func TestUnusableRecordIsRefused(t *testing.T) {
	config := newStubConfig(t, http.NotFound)
	session, err := bench.Open(config)
	require.NoError(t, err)
	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 1})
	_, err = bench.Open(config)
	require.ErrorContains(t, err, "incomplete")
	require.NoError(t, traffic.Stop().Err())
	_, err = bench.Open(config)
	require.NoError(t, err)
	config.Shard = 1
	_, err = bench.Open(config)
	require.ErrorContains(t, err, "belongs to")
}
