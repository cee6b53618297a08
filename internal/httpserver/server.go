// Package httpserver is net/http's server with limits on what clients can hold before a handler
// runs: connections, and the memory of request heads. See journal/s3-http-layer.md.
package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/socket"
)

// These limits are listed in docs/reference/limits.md and docs/internals/resource-limits.md.
const (
	// maxHeadBytes is twice the limit of AWS, and fits the largest metadata with a long key and copy source.
	// net/http adds 4 KiB to it, and does not count up to 4 KiB that it has read while the connection was idle.
	maxHeadBytes = 16 << 10
	// maxHeaderCount bounds a parsed head, in which the shortest field still takes about 100 bytes.
	maxHeaderCount = 512
	// headTimeout covers a TLS handshake and a request head on a lossy link.
	headTimeout = 30 * time.Second
	// bodyTimeout is for bodies that no handler reads. S3 transfers extend it.
	bodyTimeout = time.Minute
	// idleTimeout exceeds that of common clients and proxies, so they close first and no request races the close.
	idleTimeout = 5 * time.Minute
)

// Config configures a Server.
type Config struct {
	Handler http.Handler
	TLS     *tls.Config // nil selects plain HTTP
	// MaxConnections is the number of descriptors that clients may hold.
	MaxConnections int
	// LimitRemedy tells the operator what to do when MaxConnections has been reached.
	LimitRemedy string
	Faults      *fault.Registry       // may be nil
	Registerer  prometheus.Registerer // may be nil
	Logger      *slog.Logger
}

// Server serves HTTP/1.1 on one listener.
type Server struct {
	standard http.Server
	config   Config
	listener *listener
}

type connectionKey struct{}

// New returns a Server that owns tcpListener, but does not yet accept from it.
func New(tcpListener *net.TCPListener, config Config) *Server {
	s := &Server{config: config, listener: newListener(tcpListener, config)}
	s.standard = http.Server{
		Handler:           http.HandlerFunc(s.serveRequest),
		ReadHeaderTimeout: headTimeout,
		ReadTimeout:       bodyTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeadBytes,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			accepted := unwrapConnection(conn)
			return socket.WithClientConn(context.WithValue(ctx, connectionKey{}, accepted), accepted)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				unwrapConnection(conn).expectHead()
			}
		},
	}
	return s
}

func unwrapConnection(conn net.Conn) *connection {
	if secure, isTLS := conn.(*tls.Conn); isTLS {
		conn = secure.NetConn()
	}
	return conn.(*connection)
}

// Serve is like http.Server.Serve.
func (s *Server) Serve() error {
	if s.config.TLS != nil {
		return s.standard.Serve(tls.NewListener(s.listener, s.config.TLS))
	}
	return s.standard.Serve(s.listener)
}

// Shutdown is like http.Server.Shutdown.
func (s *Server) Shutdown(ctx context.Context) error { return s.standard.Shutdown(ctx) }

// Close is like http.Server.Close.
func (s *Server) Close() error { return s.standard.Close() }

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	conn := request.Context().Value(connectionKey{}).(*connection)
	// A connection counts as idle while a body that the handler did not read is discarded.
	conn.markActive()
	defer conn.markIdle()
	// net/http omits this response for an empty body. botocore then misparses the connection's next one.
	if request.ContentLength == 0 && request.ProtoAtLeast(1, 1) &&
		strings.EqualFold(request.Header.Get("Expect"), "100-continue") {
		writer.WriteHeader(http.StatusContinue)
	}
	if s.listener.takeRotation() {
		writer.Header().Set("Connection", "close")
	}
	if len(request.Header) > maxHeaderCount {
		http.Error(writer, "the request has too many header fields", http.StatusRequestHeaderFieldsTooLarge)
		return
	}
	removeImpliedCacheControl(request.Header)
	s.config.Handler.ServeHTTP(writer, request)
}

// ReadAsHead reads body, the small body of a request that nobody has authenticated yet. Meanwhile
// its connection can be evicted and is charged for its bytes, like one whose head is incomplete.
func ReadAsHead(request *http.Request, body io.Reader) ([]byte, error) {
	if conn, isServed := request.Context().Value(connectionKey{}).(*connection); isServed {
		conn.markIdle()
		conn.resetHead(maxHeadBytes) // The parsed head stays in memory.
		defer conn.markActive()
	}
	return io.ReadAll(body)
}
