package tier

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const testPartBytes = 1000

func newTestClient() (*Client, *tiertest.Store) {
	store := tiertest.NewStore()
	client := newClient(*tiertest.NewConfig("COLD"), store)
	client.partBytes = testPartBytes
	return client, store
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
	return data
}

func TestUploadReadDelete(t *testing.T) {
	for _, size := range []int{0, 1, testPartBytes, testPartBytes + 1, 5 * testPartBytes} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			client, store := newTestClient()
			data, object := generateBytes(size), client.NewObjectName("cluster", int64(size))
			require.NoError(t, client.Upload(t.Context(), object, newBytesSource(data)))
			require.Equal(t, []string{"cold/" + object}, store.ListKeys())

			body, err := client.Open(t.Context(), object, int64(size/3), int64(size/2))
			require.NoError(t, err)
			actual, err := io.ReadAll(body)
			require.NoError(t, err)
			require.NoError(t, body.Close())
			require.Equal(t, data[size/3:][:size/2], actual)

			require.NoError(t, client.Delete(t.Context(), object))
			require.Empty(t, store.ListKeys())
			require.NoError(t, client.Delete(t.Context(), object), "Delete is idempotent")
		})
	}
}

func TestUploadDetectsCorruption(t *testing.T) {
	client, store := newTestClient()
	store.CorruptsWrites.Store(true)
	require.ErrorContains(t, client.Upload(t.Context(), "object", newBytesSource(generateBytes(10))), "read back 10 bytes with CRC")
}

func TestDeleteAbortsUnfinishedUpload(t *testing.T) {
	client, store := newTestClient()
	store.RefusesCompletion.Store(true)
	object := client.NewObjectName("cluster", 2*testPartBytes)
	require.ErrorContains(t, client.Upload(t.Context(), object, newBytesSource(generateBytes(2*testPartBytes))), "InvalidPart")
	require.Len(t, store.ListKeys(), 1)
	require.NoError(t, client.Delete(t.Context(), object))
	require.Empty(t, store.ListKeys())
}

func TestErrorsOmitCredentials(t *testing.T) {
	client, store := newTestClient()
	store.IsDown.Store(true)
	err := client.Delete(t.Context(), "object")
	require.ErrorContains(t, err, "Credential=[redacted]")
	require.NotContains(t, err.Error(), client.config.AccessKey)
}

// suspendedBucket holds the version IDs of one key. Like MinIO, it does not report the null marker that a delete adds.
type suspendedBucket map[string]bool

func (b suspendedBucket) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder, query := httptest.NewRecorder(), request.URL.Query()
	switch {
	case query.Has("versionId"):
		delete(b, query.Get("versionId"))
	case request.Method == http.MethodDelete:
		b["null"] = true
	case request.Method == http.MethodHead:
		recorder.Header().Set("X-Amz-Delete-Marker", strconv.FormatBool(b["null"]))
		recorder.WriteHeader(http.StatusNotFound)
	default:
		document := ""
		for id := range b {
			document += fmt.Sprintf("<Version><Key>%s</Key><VersionId>%s</VersionId></Version>", query.Get("prefix"), id)
		}
		recorder.Body.WriteString("<Result>" + document + "</Result>")
	}
	return recorder.Result(), nil
}

func TestDeleteRemovesTheVersionsBelowAnUnreportedMarker(t *testing.T) {
	bucket := suspendedBucket{"version-1": true}
	require.NoError(t, newClient(*tiertest.NewConfig("COLD"), bucket).Delete(t.Context(), "object"))
	require.Empty(t, bucket)
}

// markerlessBucket answers a delete without a version ID by making the version noncurrent, and adds no marker.
type markerlessBucket struct{ suspendedBucket }

func (b markerlessBucket) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Query().Has("versioning") {
		recorder := httptest.NewRecorder()
		recorder.Body.WriteString("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		return recorder.Result(), nil
	}
	defer delete(b.suspendedBucket, "null")
	return b.suspendedBucket.RoundTrip(request)
}

func TestDeleteRemovesTheVersionsOfAStoreWithoutMarkers(t *testing.T) {
	bucket := markerlessBucket{suspendedBucket{"first": true}}
	require.NoError(t, newClient(*tiertest.NewConfig("COLD"), bucket).Delete(t.Context(), "object"))
	require.Empty(t, bucket.suspendedBucket)
}

// headFailingStore answers each HEAD with status.
type headFailingStore struct {
	*tiertest.Store
	status int
}

func (s headFailingStore) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodHead {
		return &http.Response{StatusCode: s.status, Header: http.Header{}, Body: http.NoBody}, nil
	}
	return s.Store.RoundTrip(request)
}

func TestDeleteIsRepeatedOnlyAfterATransientFailureOfItsHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for status, isTransient := range map[int]bool{403: false, 405: false, 501: false, 408: true, 429: true, 500: true, 503: true} {
			err := newClient(*tiertest.NewConfig("COLD"), headFailingStore{tiertest.NewStore(), status}).Delete(t.Context(), "object")
			require.Equal(t, isTransient, err != nil, "status %d: %v", status, err)
		}
	})
}

// repeatingStore adds a marker for each delete, and answers 100 listings with the same truncated page.
type repeatingStore struct {
	markers      string
	listingCount int
}

func (s *repeatingStore) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("X-Amz-Delete-Marker", "true")
	if request.Method == http.MethodGet {
		s.listingCount++
		recorder.Body.WriteString("<Result><IsTruncated>" + strconv.FormatBool(s.listingCount < 100) + "</IsTruncated>" + s.markers + "</Result>")
	}
	return recorder.Result(), nil
}

func TestDeleteFailsIfAListingOfTheTierDoesNotAdvance(t *testing.T) {
	for _, object := range []string{"object", "object" + multipartSuffix} {
		for _, markers := range []string{"", "<NextKeyMarker>key</NextKeyMarker>"} {
			store := &repeatingStore{markers: markers}
			err := newClient(*tiertest.NewConfig("COLD"), store).Delete(t.Context(), object)
			require.LessOrEqual(t, store.listingCount, 2)
			require.ErrorContains(t, err, "does not advance")
		}
	}
}
