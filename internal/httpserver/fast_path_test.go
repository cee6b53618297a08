package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requestKind says how a Server must treat a sample request.
type requestKind int

const (
	kindFast     requestKind = iota
	kindStandard             // net/http serves it, and the fast path resumes
	kindUnframed             // net/http serves it and all later requests, or rejects it
)

type sampleRequest struct {
	kind requestKind
	text string
}

func formatRequest(methodAndTarget, headerLines, body string) string {
	if body != "" {
		headerLines += fmt.Sprintf("content-length: %d\r\n", len(body))
	}
	return methodAndTarget + " HTTP/1.1\r\nHost: node\r\n" + headerLines + "\r\n" + body
}

var sampleRequests = []sampleRequest{
	{kindFast, formatRequest("GET /a//b%2F%20c?x=1&y", "x-amz-meta-A:  b \t\r\nEmpty:\r\nConnection: Keep-Alive\r\n", "")},
	{kindFast, formatRequest("PUT /", "", "small")},
	{kindFast, formatRequest("PUT /", "", strings.Repeat(getRequest, 1000))},
	{kindFast, formatRequest("PUT /?unread&status=403", "", strings.Repeat(getRequest, 1000))},
	{kindFast, formatRequest("DELETE /?status=204&length=3&write=3", "", "")},
	{kindFast, formatRequest("GET /?status=304&length=3&type=a/b", "", "")},
	{kindFast, formatRequest("HEAD /?length=7&write=7", "", "")},
	{kindFast, formatRequest("HEAD /?status=404", "", "")},
	{kindFast, formatRequest("GET /?length=70000&write=70000&type=a/b", "", "")},
	{kindFast, formatRequest("GET /?write=70000", "", "")},
	{kindFast, formatRequest("GET /?write=5&flush", "", "")},
	{kindFast, formatRequest("GET /?length=9&write=5", "", "")},
	{kindFast, formatRequest("GET /?length=5&write=9&type=a/b", "", "")},
	{kindFast, formatRequest("GET /?length=9&write=5&flush&abort", "", "")},
	{kindFast, formatRequest("GET /?type=a%0D%0AInjected:+1", "", "")},
	{kindFast, formatRequest("GET /?connection=close", "", "")},
	{kindStandard, formatRequest("POST /", "", getRequest)},
	{kindStandard, formatRequest("PUT /", "Expect: 100-continue\r\n", getRequest)},
	{kindStandard, formatRequest("PUT /", "", strings.Repeat(getRequest, 3000))},
	{kindStandard, formatRequest("PUT /?unread", "", strings.Repeat(getRequest, 3000))},
	{kindUnframed, formatRequest("PUT /", "Transfer-Encoding: chunked\r\nContent-Length: 1\r\n", "") + "1\r\na\r\n0\r\n\r\n"},
	{kindUnframed, formatRequest("PUT /", "Content-Length: 2\r\n", "a")},
	{kindUnframed, formatRequest("PUT /", "Content-Length: +0\r\n", "")},
	{kindUnframed, formatRequest("PUT /", "Content-Length : 0\r\n", "")},
	{kindUnframed, formatRequest("GET /", "A: 1\r\na: 2\r\n", "")},
	{kindUnframed, formatRequest("GET /", "A: 1\r\n folded: 2\r\n", "")},
	{kindUnframed, formatRequest("GET /", "A: 1\nB: 2\r\n", "")},
	{kindUnframed, formatRequest("GET /", "Host: other\r\n", "")},
	{kindUnframed, formatRequest("GET /", "Connection: close\r\n", "")},
	{kindUnframed, formatRequest("GET /", "Long: "+strings.Repeat("a", 5000)+"\r\n", "")},
	{kindUnframed, formatRequest("GET /%zz", "", "")},
	{kindUnframed, formatRequest("OPTIONS /", "", "")},
	{kindUnframed, "GET / HTTP/1.0\r\n\r\n"},
	{kindUnframed, "GET / HTTP/1.1\r\n\r\n"},
}

// serveScriptedResponse answers as the query specifies, and describes the request in a header.
func serveScriptedResponse(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	var body []byte
	var err error
	if !query.Has("unread") {
		body, err = io.ReadAll(request.Body)
	}
	_, isFast := writer.(*fastResponse)
	writer.Header().Set("Is-Fast", strconv.FormatBool(isFast))
	writer.Header().Set("Request", fmt.Sprintln(request.Method, request.RequestURI, request.URL.Path, request.Proto, request.Host,
		request.Header, request.ContentLength, request.TLS != nil && request.TLS.HandshakeComplete, crc32.ChecksumIEEE(body), err))
	for parameter, name := range map[string]string{"length": "Content-Length", "type": "Content-Type", "connection": "Connection"} {
		if query.Has(parameter) {
			writer.Header().Set(name, query.Get(parameter))
		}
	}
	if status, err := strconv.Atoi(query.Get("status")); err == nil {
		writer.WriteHeader(status)
		writer.Header().Set("Too-Late", "1")
	}
	if byteCount, err := strconv.Atoi(query.Get("write")); err == nil {
		_, _ = io.WriteString(writer, strings.Repeat("x", byteCount))
	}
	if query.Has("flush") {
		_ = http.NewResponseController(writer).Flush()
	}
	if query.Has("abort") {
		panic(http.ErrAbortHandler)
	}
}

// readDescription returns all that a client can observe of the next final response.
func (c *testClient) readDescription(requestText string) (description string, isFast, isClosed bool) {
	method, _, _ := strings.Cut(requestText, " ")
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	require.NoError(c.t, err)
	if response.StatusCode == http.StatusContinue {
		return c.readDescription(requestText)
	}
	body, err := io.ReadAll(response.Body)
	isFast, isClosed = response.Header.Get("Is-Fast") == "true", response.Close || err != nil
	dateLength := len(response.Header.Get("Date"))
	response.Header.Del("Date")
	response.Header.Del("Is-Fast")
	if isClosed {
		c.requireClosed()
	}
	return fmt.Sprintln(response.Status, response.Header, dateLength, response.TransferEncoding, isClosed, string(body), err), isFast, isClosed
}

func dialServer(t *testing.T, address net.Addr, tlsConfig *tls.Config) *testClient {
	conn, err := net.Dial("tcp", address.String())
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	if tlsConfig != nil {
		conn = tls.Client(conn, tlsConfig)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return &testClient{conn, t, bufio.NewReader(conn)}
}

// startServerPair returns a function that connects to a Server and to net/http's own server.
func startServerPair(t *testing.T, isTLS bool) func() (tested, reference *testClient) {
	reference := httptest.NewUnstartedServer(http.HandlerFunc(serveScriptedResponse))
	var clientConfig *tls.Config
	if isTLS {
		reference.StartTLS()
		clientConfig = reference.Client().Transport.(*http.Transport).TLSClientConfig
		clientConfig.ServerName = "127.0.0.1"
	} else {
		reference.Start()
	}
	t.Cleanup(reference.Close)
	tested := startTLSServer(t, reference.TLS, 1000, serveScriptedResponse)
	return func() (*testClient, *testClient) {
		return dialServer(t, tested.listener.Addr(), clientConfig), dialServer(t, reference.Listener.Addr(), clientConfig)
	}
}

func TestFastPathAnswersAsNetHTTPDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, isTLS := range []bool{false, true} {
		connect := startServerPair(t, isTLS)
		for _, second := range sampleRequests {
			sequence := []sampleRequest{{kindStandard, getRequest}, second, {kindFast, getRequest}}
			for range 4 {
				sequence = append(sequence, sampleRequests[random.IntN(len(sampleRequests))])
			}
			tested, reference := connect()
			compareResponses(t, tested, reference, sequence)
		}
	}
}

func compareResponses(t *testing.T, tested, reference *testClient, sequence []sampleRequest) {
	isFramed := true
	for _, sample := range sequence {
		tested.writeText(sample.text)
		reference.writeText(sample.text)
		actual, isFast, _ := tested.readDescription(sample.text)
		expected, _, isClosed := reference.readDescription(sample.text)
		require.Equal(t, expected, actual, "%.80q", sample.text)
		require.Equal(t, isFramed && sample.kind == kindFast, isFast, "%.80q", sample.text)
		isFramed = isFramed && sample.kind != kindUnframed
		if isClosed {
			return
		}
	}
}

// The bodies look like requests, so a wrong boundary between the two parsers would produce an extra response.
func TestRequestBoundariesSurviveAnySegmentation(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	connect := startServerPair(t, true) // a read returns at most one TLS record, so each write is one segment
	for range 100 {
		tested, reference := connect()
		var texts []string
		var unsent string
		for index := range 8 {
			method := []string{"PUT", "POST"}[random.IntN(2)]
			text := formatRequest(fmt.Sprintf("%s /%d", method, index), "", strings.Repeat(getRequest, random.IntN(3)))
			texts, unsent = append(texts, text), unsent+text
			cut := len(unsent) - []int{0, 0, len(getRequest), random.IntN(len(unsent))}[random.IntN(4)]
			tested.writeText(unsent[:cut])
			if unsent = unsent[cut:]; random.IntN(4) > 0 {
				tested.writeText(unsent)
				unsent = ""
			}
		}
		tested.writeText(unsent)
		for _, text := range texts {
			reference.writeText(text)
			actual, _, _ := tested.readDescription(text)
			expected, _, _ := reference.readDescription(text)
			require.Equal(t, expected, actual)
		}
	}
}

// startFastRequest returns once the fast path has called handler for requestText.
func startFastRequest(t *testing.T, requestText string, handler http.HandlerFunc) (*Server, *testClient) {
	started := make(chan struct{})
	server := startServer(t, 1, func(writer http.ResponseWriter, request *http.Request) {
		if _, isFast := writer.(*fastResponse); isFast {
			close(started)
			handler(writer, request)
		}
	})
	client := sendText(t, server, getRequest)
	require.Equal(t, http.StatusOK, client.readStatus())
	client.writeText(requestText)
	<-started
	return server, client
}

func TestDisconnectAndCloseCancelAFastRequest(t *testing.T) {
	for _, isClosedByServer := range []bool{false, true} {
		cancelled := make(chan struct{})
		server, client := startFastRequest(t, getRequest, func(_ http.ResponseWriter, request *http.Request) {
			<-request.Context().Done()
			close(cancelled)
		})
		client.writeText("unread bytes, such as a TLS alert")
		if isClosedByServer {
			require.NoError(t, server.Close())
		} else {
			require.NoError(t, client.Close())
		}
		select {
		case <-cancelled:
		case <-time.After(testTimeout):
			t.Fatalf("the context was not cancelled with isClosedByServer=%t", isClosedByServer)
		}
	}
}

func TestShutdownWaitsForAFastRequest(t *testing.T) {
	release := make(chan struct{})
	server, client := startFastRequest(t, getRequest, func(http.ResponseWriter, *http.Request) { <-release })
	ctx, cancel := context.WithTimeout(t.Context(), 5*shutdownPollInterval)
	defer cancel()
	require.ErrorIs(t, server.Shutdown(ctx), context.DeadlineExceeded)
	close(release)
	description, _, isClosed := client.readDescription(getRequest)
	require.Contains(t, description, "200 OK")
	require.True(t, isClosed)
	require.NoError(t, server.Shutdown(t.Context()))
}

func TestDeadlinesEndAStalledFastRequest(t *testing.T) {
	failures := make(chan error, 2)
	startFastRequest(t, formatRequest("PUT /", "Content-Length: 9\r\n", ""), func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		_, _ = controller.SetReadDeadline(time.Now()), controller.SetWriteDeadline(time.Now())
		_, err := io.ReadAll(request.Body)
		failures <- err
		failures <- controller.Flush()
	})
	require.ErrorContains(t, <-failures, "timeout")
	require.ErrorContains(t, <-failures, "timeout")
}

func TestTruncatedBodyFailsOnTheFastPath(t *testing.T) {
	failure := make(chan error, 1)
	_, client := startFastRequest(t, formatRequest("PUT /", "Content-Length: 9\r\n", "")+"short", func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.ReadAll(request.Body)
		failure <- err
	})
	require.NoError(t, client.Close())
	require.ErrorIs(t, <-failure, io.ErrUnexpectedEOF)
}

func TestPlainRequestToATLSPortIsExplained(t *testing.T) {
	client := sendText(t, startTLSServer(t, &tls.Config{}, 1, serveScriptedResponse), getRequest)
	description, _, _ := client.readDescription(getRequest)
	require.Contains(t, description, "requires HTTPS")
}

func TestFastResponseFollowsAnUnreadBodyAndAnnouncesItsTruncation(t *testing.T) {
	text := formatRequest("PUT /", "Content-Length: 9\r\n", "")
	_, client := startFastRequest(t, text, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) })
	require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	description, _, isClosed := client.readDescription(text)
	require.Contains(t, description, "403")
	require.True(t, isClosed, "the response must have Connection: close")
}

func TestRefusedRequestThatWithholdsItsBodyIsEvicted(t *testing.T) {
	server, _ := startFastRequest(t, formatRequest("PUT /", "Content-Length: 9\r\n", ""), func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "access denied", http.StatusForbidden)
	})
	require.Equal(t, http.StatusOK, sendText(t, server, getRequest).readStatus(), "the limit is one connection")
}
