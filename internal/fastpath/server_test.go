package fastpath

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testTimeout = time.Minute

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// startServer serves every path except /standard on the fast path.
func startServer(t *testing.T, listener net.Listener, timeout time.Duration, handler http.HandlerFunc) *Server {
	server := NewServer(&http.Server{Handler: handler, ReadHeaderTimeout: timeout, IdleTimeout: timeout, ErrorLog: log.New(io.Discard, "", 0)},
		func(request *http.Request) bool { return request.URL.Path != "/standard" })
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.ErrorIs(t, <-served, http.ErrServerClosed)
	})
	return server
}

func sendText(t *testing.T, listener net.Listener, text string) *bufio.Reader {
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, conn.Close()) })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout/2)))
	_, err = io.WriteString(conn, text)
	require.NoError(t, err)
	return bufio.NewReader(conn)
}

func formatRequest(method, target, body string) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", method, target, len(body), body)
}

// describeResponse returns the status, the header Server, the body and the error that ended it.
func describeResponse(t *testing.T, reader *bufio.Reader, method string) string {
	received, err := http.ReadResponse(reader, &http.Request{Method: method})
	require.NoError(t, err)
	require.Empty(t, received.Header.Get("Injected"))
	body, err := io.ReadAll(received.Body)
	return fmt.Sprintf("%d %s %q %v", received.StatusCode, received.Header.Get("Server"), body, err)
}

// echoRequest returns the request's body. Query parameters set the status and the declared length.
func echoRequest(writer http.ResponseWriter, request *http.Request) {
	_, isFast := writer.(*response)
	writer.Header().Set("Server", fmt.Sprintf("fast=%t,tls=%t", isFast, request.TLS != nil))
	writer.Header().Set("Unsafe", "a\r\nInjected: b")
	query := request.URL.Query()
	writer.Header()["Content-Length"] = query["length"]
	if status, err := strconv.Atoi(query.Get("status")); err == nil {
		writer.WriteHeader(status)
	} else if _, err := io.Copy(writer, request.Body); err != nil || query.Has("panic") {
		panic("handler failed")
	}
}

func TestPipelinedRequestsSurviveTheHandoff(t *testing.T) {
	listener := listen(t)
	startServer(t, listener, testTimeout, echoRequest)
	large := strings.Repeat("x", 10000)
	steps := []struct{ method, target, body, expected string }{
		{"PUT", "/?length=3", "abc", `200 fast=true,tls=false "abc" <nil>`},
		{"PUT", "/?status=403", "GET /unread HTTP/1.1\r\nHost: a\r\n\r\n", `403 fast=true,tls=false "" <nil>`},
		{"HEAD", "/?length=3", "abc", `200 fast=true,tls=false "" <nil>`},
		{"DELETE", "/?status=204", "", `204 fast=true,tls=false "" <nil>`},
		{"PUT", "/standard?status=200", large, `200 fast=false,tls=false "" <nil>`},
		{"PUT", "/", "def", `200 fast=false,tls=false "def" <nil>`},
	}
	var text string
	for _, step := range steps {
		text += formatRequest(step.method, step.target, step.body)
	}
	reader := sendText(t, listener, text)
	for _, step := range steps {
		require.Equal(t, step.expected, describeResponse(t, reader, step.method))
	}
}

func TestResponseWithoutItsLengthClosesTheConnection(t *testing.T) {
	listener := listen(t)
	startServer(t, listener, testTimeout, echoRequest)
	for target, expected := range map[string]string{
		"/":          `200 fast=true,tls=false "abc" <nil>`,
		"/?length=9": `200 fast=true,tls=false "abc" unexpected EOF`,
	} {
		require.Equal(t, expected, describeResponse(t, sendText(t, listener, formatRequest("PUT", target, "abc")), "PUT"))
	}
	requireClosed(t, sendText(t, listener, formatRequest("PUT", "/?panic", "abc")))
}

func requireClosed(t *testing.T, reader *bufio.Reader) {
	_, err := reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}

func TestDeadlinesEndStalledConnections(t *testing.T) {
	listener := listen(t)
	startServer(t, listener, time.Millisecond, echoRequest)
	requireClosed(t, sendText(t, listener, ""))

	listener = listen(t)
	startServer(t, listener, testTimeout, func(writer http.ResponseWriter, request *http.Request) {
		if http.NewResponseController(writer).SetReadDeadline(time.Now()) == nil {
			echoRequest(writer, request)
		}
	})
	requireClosed(t, sendText(t, listener, strings.TrimSuffix(formatRequest("PUT", "/", "abc"), "c")))
}

func TestShutdownWaitsForActiveRequests(t *testing.T) {
	listener, started, released := listen(t), make(chan struct{}), make(chan struct{})
	server := startServer(t, listener, testTimeout, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/slow" {
			close(started)
			<-released
		}
		echoRequest(writer, request)
	})
	idle, active := sendText(t, listener, formatRequest("GET", "/", "")), sendText(t, listener, formatRequest("PUT", "/slow?length=1", "a"))
	describeResponse(t, idle, "GET")
	<-started
	stopped := make(chan error, 1)
	go func() { stopped <- server.Shutdown(t.Context()) }()
	requireClosed(t, idle)
	require.Empty(t, stopped)
	close(released)
	require.Equal(t, `200 fast=true,tls=false "a" <nil>`, describeResponse(t, active, "PUT"))
	require.NoError(t, <-stopped)
}

func TestBothPathsReportTLS(t *testing.T) {
	template, listener := httptest.NewTLSServer(nil), listen(t)
	template.Close()
	startServer(t, tls.NewListener(listener, template.TLS), testTimeout, echoRequest)
	for index, path := range []string{"/", "/standard"} {
		received, err := template.Client().Get("https://" + listener.Addr().String() + path)
		require.NoError(t, err)
		require.NoError(t, received.Body.Close())
		require.Equal(t, fmt.Sprintf("fast=%t,tls=true", index == 0), received.Header.Get("Server"))
	}
	require.Contains(t, describeResponse(t, sendText(t, listener, formatRequest("GET", "/", "")), "GET"), "HTTP request to an HTTPS server")
}

func TestHandoffClearsTheWriteDeadlineOfThePreviousResponse(t *testing.T) {
	listener, deadline := listen(t), make(chan time.Time, 1)
	startServer(t, listener, testTimeout, func(writer http.ResponseWriter, request *http.Request) {
		if expiry := time.Now().Add(time.Second); request.URL.Path == "/standard" {
			time.Sleep(time.Until(<-deadline) + 10*time.Millisecond)
		} else if http.NewResponseController(writer).SetWriteDeadline(expiry) == nil {
			deadline <- expiry
		}
		echoRequest(writer, request)
	})
	reader := sendText(t, listener, formatRequest("GET", "/?status=200", "")+formatRequest("GET", "/standard?status=200", ""))
	require.Equal(t, `200 fast=true,tls=false "" <nil>`, describeResponse(t, reader, "GET"))
	require.Equal(t, `200 fast=false,tls=false "" <nil>`, describeResponse(t, reader, "GET"))
}
