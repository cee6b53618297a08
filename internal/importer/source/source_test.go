package source

import (
	"context"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// handlerTransport answers in memory, so that tests can use simulated time.
type handlerTransport http.HandlerFunc

func (handle handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	handle(recorder, request)
	return recorder.Result(), nil
}

func newTestClient(t *testing.T, handle http.HandlerFunc) *Client {
	store := clustermap.ImportSource{URLs: []string{"http://source.invalid"}, Bucket: "b", AccessKey: "access",
		SecretKey: "secret"}
	client, err := NewClient(Config{ImportSource: store, ConnectionCount: 1})
	require.NoError(t, err)
	client.httpClient.Transport = handlerTransport(handle)
	return client
}

// formatPage returns a listing of entries "KEY ID", which is truncated at nextMarker unless that is empty.
func formatPage(nextMarker string, entries ...string) string {
	page := fmt.Sprintf("<IsTruncated>%v</IsTruncated><EncodingType>url</EncodingType>", nextMarker != "")
	page += "<NextKeyMarker>k</NextKeyMarker><NextVersionIdMarker>" + nextMarker + "</NextVersionIdMarker>"
	for _, entry := range entries {
		key, id, _ := strings.Cut(entry, " ")
		id, isLatest := strings.CutSuffix(id, "*")
		page += fmt.Sprintf("<Version><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%v</IsLatest></Version>", key, id,
			isLatest)
	}
	return "<ListVersionsResult>" + page + "</ListVersionsResult>"
}

func TestHistorySpanningPagesHasEachVersionOnce(t *testing.T) {
	pages := map[string]string{
		"":     formatPage("gone", "k c*", "k gone"),
		"gone": formatPage("c", "k null*", "k c"), // the key restarts, with a newer version
		"c":    formatPage("b", "k b", "k null", "l+%2B x*"),
	}
	client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprint(writer, pages[request.URL.Query().Get("version-id-marker")])
	})
	page, err := client.ListKeys(t.Context(), Range{})
	require.NoError(t, err)
	require.False(t, page.IsLast)
	require.Equal(t, []History{{Key: "k", Versions: []Version{{ID: "null", IsLatest: true}, {ID: "c"}, {ID: "b"}}}}, page.Histories)

	pages[""] = formatPage("", "l+%2B x*", "m y*")
	page, err = client.ListKeys(t.Context(), Range{KeyRange: clustermap.KeyRange{Through: "l +"}})
	require.NoError(t, err)
	require.True(t, page.IsLast)
	require.Equal(t, []History{{Key: "l +", Versions: []Version{{ID: "x", IsLatest: true}}}}, page.Histories)
}

func TestInvalidListingIsNeverAnEmptyBucket(t *testing.T) {
	for _, page := range []string{
		"", "<html><body>Sign in</body></html>", "<ListBucketResult/>", formatPage("", "b 1", "a 1"),
		formatPage("", "a 1")[:90], formatPage("same"), formatPage("", "%zz 1"),
	} {
		synctest.Test(t, func(t *testing.T) {
			client := newTestClient(t,
				func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(writer, page) })
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := client.ListKeys(ctx, Range{})
			require.ErrorIs(t, err, context.DeadlineExceeded, page)
			require.Contains(t, client.DescribeProblem(), "listing", page)
		})
	}
}

func TestVersionFailsOnlyWhileTheSourceWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isUp atomic.Bool
		client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("versions") && isUp.Load() {
				_, _ = fmt.Fprint(writer, formatPage("", "k 1*"))
			} else {
				http.Error(writer, "<Error><Code>InternalError</Code><Message>key secret</Message></Error>",
					http.StatusInternalServerError)
			}
		})
		time.AfterFunc(time.Hour, func() { isUp.Store(true) })
		startTime := time.Now()
		_, err := client.OpenBody(t.Context(), "k", &Version{ID: "1"})
		require.ErrorIs(t, err, ErrUnreadable)
		require.ErrorContains(t, err, "InternalError key [redacted]")
		require.Greater(t, time.Since(startTime), time.Hour)
	})
}

func TestPartsAndETagsOfOtherStores(t *testing.T) {
	const body = "aaaabbbbcc"
	var digests []byte
	for _, part := range []string{"aaaa", "bbbb", "cc"} {
		digest := md5.Sum([]byte(part))
		digests = append(digests, digest[:]...)
	}
	multipartETag, otherETag := fmt.Sprintf("%x-3", md5.Sum(digests)), fmt.Sprintf("%x", md5.Sum(nil))
	parts := []record.Part{{Number: 1, Size: 4}, {Number: 2, Size: 4}, {Number: 3, Size: 2}}
	for name, test := range map[string]struct {
		etag, encryption            string
		revealsParts, hasOpaqueTags bool
		expectedParts               []record.Part
		isUnchecked, isMismatch     bool
	}{
		"parts by HEAD alone": {etag: multipartETag, revealsParts: true, expectedParts: parts},
		"hidden parts":        {etag: multipartETag, isUnchecked: true},
		"wrong multipart":     {etag: otherETag + "-3", revealsParts: true, isMismatch: true},
		"wrong MD5":           {etag: otherETag, isMismatch: true},
		"declared opaque":     {etag: otherETag, hasOpaqueTags: true, isUnchecked: true},
		"KMS":                 {etag: otherETag, encryption: "aws:kms", isUnchecked: true},
		"no MD5":              {etag: "0x8D4BCC2E4835CD0", isUnchecked: true},
	} {
		client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
			query := request.URL.Query()
			require.Equal(t, []string{"/b/a +//b", "i+d/="}, []string{request.URL.Path, query.Get("versionId")})
			number, _ := strconv.Atoi(query.Get("partNumber"))
			if query.Has("attributes") {
				writer.WriteHeader(http.StatusNotImplemented)
			} else if number > 0 && test.revealsParts {
				writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/10", 4*number-4, min(4*number, 10)-1))
			}
			writer.Header().Set("ETag", `"`+test.etag+`"`)
			writer.Header().Set("X-Amz-Server-Side-Encryption", test.encryption)
			_, _ = fmt.Fprint(writer, body)
		})
		client.config.HasOpaqueETags, client.config.AllowsEncrypted = test.hasOpaqueTags, true
		opened, err := client.OpenBody(t.Context(), "a +//b",
			&Version{ID: "i+d/=", ETag: test.etag, Size: int64(len(body))})
		require.NoError(t, err, name)
		content, err := opened.ReadAll()
		if test.isMismatch {
			require.ErrorIs(t, err, ErrDigestMismatch, name)
			continue
		}
		require.NoError(t, err, name)
		described, err := opened.Describe()
		require.NoError(t, err, name)
		require.Equal(t, []any{body, test.etag, test.expectedParts, test.isUnchecked},
			[]any{string(content), described.ETag(), described.Parts, described.External.IsUnchecked}, name)
	}
}
