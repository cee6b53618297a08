package tier

import (
	"context"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// pausableTier answers no request while it is paused.
type pausableTier struct {
	*tiertest.Store
	isPaused     atomic.Bool
	waitingCount atomic.Int32
}

func (p *pausableTier) RoundTrip(request *http.Request) (*http.Response, error) {
	if !p.isPaused.Load() {
		return p.Store.RoundTrip(request)
	}
	p.waitingCount.Add(1)
	defer p.waitingCount.Add(-1)
	<-request.Context().Done()
	return nil, request.Context().Err()
}

type oneTierView struct{ settings.View }

func (oneTierView) GetMap() *clustermap.Map { return &clustermap.Map{ClusterID: "cluster"} }

func (oneTierView) GetSettings() *settings.Settings {
	return settingstest.Build(func(change *settings.Change) { change.PutTier(*tiertest.NewConfig("COLD")) })
}

func startRegistry(t *testing.T, isProber bool) (*Client, *pausableTier, *fault.Registry) {
	remote, faults, view := &pausableTier{Store: tiertest.NewStore()}, &fault.Registry{}, oneTierView{}
	registry := NewRegistry(Config{View: view, Transport: remote, Faults: faults, IsProber: func() bool { return isProber }})
	t.Cleanup(registry.Close)
	client, err := registry.GetClient("COLD")
	require.NoError(t, err)
	require.NoError(t, client.Upload(t.Context(), "object", newBytesSource(generateBytes(10))))
	return client, remote, faults
}

func TestPausedTierHoldsFewReadsAndIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, remote, faults := startRegistry(t, false)
		remote.isPaused.Store(true)
		startTime := time.Now()
		require.ErrorContains(t, client.CheckObject(t.Context(), "object", 10), "no response")
		require.Equal(t, responseTimeout, time.Since(startTime))

		var readers sync.WaitGroup
		for range 300 {
			readers.Go(func() { _ = client.CheckObject(t.Context(), "object", 10) })
		}
		synctest.Wait()
		require.EqualValues(t, maxTrialRequests, remote.waitingCount.Load())
		readers.Wait()
		time.Sleep(responseTimeout + recoveryProbeInterval)
		require.Len(t, faults.ListReports(), 1)
		require.Contains(t, faults.ListReports()[0].Cause, "no response")

		remote.isPaused.Store(false)
		time.Sleep(responseTimeout + 2*recoveryProbeInterval)
		require.Empty(t, faults.ListReports())
		require.False(t, client.IsUnresponsive())
	})
}

func TestProberFindsAnOutageWithoutClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, remote, faults := startRegistry(t, true)
		time.Sleep(probeInterval)
		require.Empty(t, faults.ListReports())
		remote.IsDown.Store(true)
		time.Sleep(probeInterval + recoveryProbeInterval)
		require.Equal(t, fault.KindTierUnavailable, faults.ListReports()[0].Kind)
	})
}

func TestPermanentErrorsAreClassified(t *testing.T) {
	client, store := newTestClient()
	require.NoError(t, client.Upload(t.Context(), "object", newBytesSource(generateBytes(10))))
	require.NoError(t, client.CheckObject(t.Context(), "object", 10))
	require.ErrorIs(t, client.CheckObject(t.Context(), "missing", 10), ErrObjectLost)
	require.NoError(t, client.checkAccess(t.Context(), nil))

	store.DeniesListing.Store(true)
	require.ErrorIs(t, client.CheckObject(t.Context(), "missing", 10), ErrAccessDenied)
	require.ErrorContains(t, client.checkAccess(t.Context(), nil), "s3:ListBucket")
	store.ArchivesObjects.Store(true)
	require.ErrorIs(t, client.CheckObject(t.Context(), "object", 10), ErrObjectArchived)
	store.IsDown.Store(true)
	require.False(t, IsPermanent(client.CheckObject(t.Context(), "object", 10)))
}

func TestFailedPartIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, store := newTestClient()
		store.PartFailureCount.Store(3)
		data := generateBytes(3 * testPartBytes)
		require.NoError(t, client.Upload(t.Context(), "object", newBytesSource(data)))
		require.Equal(t, data, store.GetObjects()["cold/object"])

		store.PartFailureCount.Store(1000)
		require.ErrorContains(t, client.Upload(t.Context(), "other", newBytesSource(data)), "SlowDown")
	})
}

func TestPrivateCAStorageClassAndSignedHeaders(t *testing.T) {
	store := tiertest.NewStore()
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isClassMissing := request.Method == http.MethodPut && !request.URL.Query().Has("partNumber") && request.Header.Get("X-Amz-Storage-Class") != "GLACIER_IR"
		response, err := store.RoundTrip(request)
		if err != nil || isClassMissing || strings.Contains(request.Header.Get("Authorization"), "accept-encoding") {
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		writer.Header().Set("Content-Range", response.Header.Get("Content-Range"))
		writer.WriteHeader(response.StatusCode)
		_, _ = io.Copy(writer, response.Body) // the client reports a short body
	}))
	defer server.Close()
	config := *tiertest.NewConfig("COLD")
	config.Endpoint, config.StorageClass = server.URL, "GLACIER_IR"
	require.ErrorContains(t, newClient(config, nil).Upload(t.Context(), "object", newBytesSource(nil)), "certificate")

	config.CACertificates = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	require.NoError(t, Check(t.Context(), config, nil))
}

// stalledBodyTransport sends a response's headers, and no byte of its body.
type stalledBodyTransport struct{}

func (stalledBodyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	return &http.Response{StatusCode: http.StatusPartialContent, Header: http.Header{}, Body: body}, nil
}

func TestReadTimesOutIfItsTierStallsAfterTheHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := newClient(*tiertest.NewConfig("COLD"), stalledBodyTransport{}).Open(t.Context(), "object", 0, 1)
		require.ErrorIs(t, err, ErrUnresponsive)
	})
}
