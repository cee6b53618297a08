package source

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestThrottledHeadRequestNeverFailsItsVersion(t *testing.T) {
	for code, status := range map[string]int{
		"SlowDown": 503, "ThrottlingException": 400, "RequestLimitExceeded": 403, "InvalidAccessKeyId": 403, "ExpiredToken": 400,
	} {
		failsListings := code == "InvalidAccessKeyId" || code == "ExpiredToken"
		synctest.Test(t, func(t *testing.T) {
			recoveryTime := time.Now().Add(time.Hour)
			client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has("versions") && !failsListings {
					_, _ = fmt.Fprint(writer, formatPage("", "k 1*"))
				} else if time.Now().Before(recoveryTime) {
					if writer.WriteHeader(status); request.Method == http.MethodGet {
						_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
					}
				}
			})
			_, err := client.ExplainUnchecked(t.Context(), "k", "1", false)
			require.NoError(t, err, code)
		})
	}
}

func TestLocksWithoutHeadersAreRequested(t *testing.T) {
	client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		for subresource, document := range map[string]string{
			"retention":  "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>1970-01-01T00:00:01Z</RetainUntilDate></Retention>",
			"legal-hold": "<LegalHold><Status>ON</Status></LegalHold>", "tagging": "<Tagging/>",
		} {
			if request.URL.Query().Has(subresource) {
				_, _ = fmt.Fprint(writer, document)
			}
		}
	})
	client.config.HasObjectLock = true
	attributes, err := client.ReadAttributes(t.Context(), "k", "1", &Attributes{})
	require.NoError(t, err)
	require.Equal(t, Attributes{LegalHold: true, RetentionMode: clustermap.RetentionCompliance, RetainUntil: 1000},
		attributes)
}

func TestPartsOfAStoreThatAnswersAttributesWithTheBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount = 10 * maxPartRequests
		var bodyCount atomic.Int64
		client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("ETag", `"etag"`)
			if number, err := strconv.Atoi(request.URL.Query().Get("partNumber")); err == nil {
				time.Sleep(time.Second)
				writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%[1]d/%d", number-1, partCount))
				return
			}
			bodyCount.Add(1)
			_, _ = writer.Write(make([]byte, partCount))
		})
		client.connections = make(chan struct{}, maxPartRequests)
		client.config.ObjectAttributes = client.detectObjectAttributes(t.Context(), "k", "1")
		for range 2 {
			startTime := time.Now()
			found, err := client.readLayout(t.Context(), "k", &Version{ETag: fmt.Sprint("etag-", partCount), Size: partCount})
			require.NoError(t, err)
			require.Len(t, found.parts, partCount)
			require.Equal(t, 10*time.Second, time.Since(startTime))
		}
		require.EqualValues(t, 1, bodyCount.Load())
	})
}

// truncatingTransport loses the connection before the body of its first response.
type truncatingTransport struct {
	http.RoundTripper
	hasTruncated atomic.Bool
}

func (t *truncatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if !t.hasTruncated.Swap(true) {
		response.Body = io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))
	}
	return response, err
}

func writeNoSuchVersion(writer http.ResponseWriter, _ *http.Request) {
	writer.WriteHeader(http.StatusNotFound)
	_, _ = fmt.Fprint(writer, "<Error><Code>NoSuchVersion</Code></Error>")
}

func TestTruncatedErrorDocumentIsRequestedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newTestClient(t, writeNoSuchVersion)
		client.httpClient.Transport = &truncatingTransport{RoundTripper: client.httpClient.Transport}
		version, err := client.FindVersion(t.Context(), "k", "1")
		require.NoError(t, err)
		require.Nil(t, version)
	})
}

func TestImportingBucketAmongTheSourceURLsAnswersNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Host == "target.invalid" {
				writer.Header().Set(clustermap.ImportIDHeader, "id")
				writeNoSuchVersion(writer, request)
				return
			}
			writer.WriteHeader(http.StatusMethodNotAllowed) // the version is a marker
		})
		client.config.TargetImportID = "id"
		addURL(t, client, "target.invalid")
		for range client.addresses {
			version, err := client.FindVersion(t.Context(), "k", "1")
			require.NoError(t, err)
			require.NotNil(t, version)
		}
	})
}

func TestVersionWithoutAReadQuorumFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recoveryTime := time.Now().Add(2 * versionFailureTimeout)
		client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("versions") {
				_, _ = fmt.Fprint(writer, formatPage("", "k 1*"))
			} else if time.Now().Before(recoveryTime) {
				if writer.WriteHeader(http.StatusServiceUnavailable); request.Method == http.MethodGet {
					_, _ = fmt.Fprint(writer, "<Error><Code>SlowDownRead</Code></Error>")
				}
			}
		})
		_, err := client.ExplainUnchecked(t.Context(), "k", "1", false)
		require.ErrorIs(t, err, ErrUnreadable)
	})
}
