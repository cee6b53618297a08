package s3client

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const sampleListing = `<?xml version="1.0"?><ListVersionsResult xmlns="x"><IsTruncated>true</IsTruncated>
<NextKeyMarker>a&amp;b</NextKeyMarker><NextVersionIdMarker>v1</NextVersionIdMarker>
<DeleteMarker><Key>a&amp;b</Key><VersionId>v2</VersionId><IsLatest>true</IsLatest></DeleteMarker>
<Version><Key>a&amp;b</Key><VersionId>v1</VersionId><ETag>&#34;abc&#34;</ETag><Size>3</Size><LastModified>1970-01-01T00:00:01.500Z</LastModified></Version>
</ListVersionsResult>`

func TestSignatureEqualsThatOfTheAWSSDK(t *testing.T) {
	subject := signer{credentials: Credentials{AccessKey: "access", SecretKey: "secret"}}
	for _, now := range []time.Time{time.Unix(1e9, 0), time.Unix(1e9+1, 0), time.Unix(2e9, 0)} {
		head := subject.appendSignedHead(nil, &Request{
			Method: http.MethodGet,
			Bucket: "bucket",
			Key:    "a b/ü+.txt",
			Query: []Field{
				{"tagging", ""},
				{"versionId", "x/y z"},
			},
			Headers: []Field{{"x-amz-meta-a", "1"}, {"content-type", "video/mp4"}},
		}, "127.0.0.1:9000", now)
		request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(head)))
		require.NoError(t, err)
		actual := request.Header.Get("Authorization")
		require.NoError(t, v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }).SignHTTP(
			t.Context(), aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}, request,
			getPayloadHash(&Request{}), "s3", "us-east-1", now))
		require.Equal(t, request.Header.Get("Authorization"), actual)
	}
}

func connectTo(t *testing.T, handler http.HandlerFunc) (*Conn, *httptest.Server) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	endpoint, err := ParseEndpoint(server.URL)
	require.NoError(t, err)
	conn := NewConn(endpoint, Credentials{AccessKey: "access", SecretKey: "secret"}, time.Minute)
	t.Cleanup(conn.Close)
	return conn, server
}

func TestPlainAndChunkedResponsesShareOneConnection(t *testing.T) {
	conn, _ := connectTo(t, func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		writer.Header().Set("X-Client", request.RemoteAddr)
		_, err = writer.Write(body)
		assert.NoError(t, err)
	})
	clients := map[string]bool{}
	for _, size := range []int{0, 1 << 20, 10, 5000, 1} {
		body := strings.Repeat("x", size)
		echo, err := conn.Exchange(Request{Method: http.MethodPut, Bucket: "bucket"}, body)
		require.NoError(t, err)
		require.Equal(t, body, string(echo))
		clients[string(conn.response.GetHeader("x-client"))] = true
	}
	require.Len(t, clients, 1)
}

func TestFailuresAreClassified(t *testing.T) {
	conn, server := connectTo(t, func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/refused":
			writer.WriteHeader(http.StatusServiceUnavailable)
		case "/truncated":
			writer.Header().Set("Content-Length", "1000")
		}
		_, err := io.WriteString(writer, "<Error><Code>SlowDown</Code></Error>")
		assert.NoError(t, err)
	})
	get := func(bucket string) error {
		_, err := conn.Exchange(Request{Method: http.MethodGet, Bucket: bucket}, "")
		return err
	}
	require.Equal(t, &StatusError{Status: 503, Code: "SlowDown"}, get("refused"))
	require.Equal(t, &StatusError{Status: 200, Code: "SlowDown"}, get("late"))
	err := get("truncated")
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.NotErrorIs(t, err, ErrNotSent)
	server.Close()
	require.ErrorIs(t, get("closed"), ErrNotSent)
}

func TestParseListing(t *testing.T) {
	var entries []ListEntry
	next, err := parseListing([]byte(sampleListing), ListCursor{Prefix: "a"},
		func(entry *ListEntry) { entries = append(entries, *entry) })
	require.NoError(t, err)
	require.Equal(t, ListCursor{Prefix: "a", KeyMarker: "a&b", VersionIDMarker: "v1"}, next)
	require.Equal(t, []ListEntry{
		{Key: []byte("a&b"), VersionID: []byte("v2"), IsLatest: true, IsMarker: true},
		{Key: []byte("a&b"), VersionID: []byte("v1"), ETag: []byte("abc"), Size: 3, LastModified: time.UnixMilli(1500).UTC()},
	}, entries)

	_, err = parseListing([]byte(sampleListing), next, func(*ListEntry) {})
	require.ErrorContains(t, err, "does not advance")
	_, err = parseListing([]byte(sampleListing[:200]), ListCursor{}, func(*ListEntry) {})
	require.ErrorContains(t, err, "malformed listing")
}

func TestParseEndpoint(t *testing.T) {
	for text, expected := range map[string]Endpoint{
		" host:9000\r": {Address: "host:9000"}, "HTTPS://host/": {Address: "host:443", TLS: true}, "http://[::1]:1": {Address: "[::1]:1"},
	} {
		actual, err := ParseEndpoint(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, text := range []string{"", "ftp://host", "http://host/bucket", "host:port"} {
		_, err := ParseEndpoint(text)
		require.Error(t, err, text)
	}
}

func FuzzParseListing(f *testing.F) {
	f.Add([]byte(sampleListing))
	f.Fuzz(func(t *testing.T, document []byte) {
		if next, err := parseListing(document, ListCursor{}, func(*ListEntry) {}); err == nil {
			require.True(t, next.Done || next.KeyMarker != "", "a listing must end or advance")
		}
	})
}
