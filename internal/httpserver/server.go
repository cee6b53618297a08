// Package httpserver is net/http's server with limits on what clients can hold before a handler
// runs: connections, and the memory of request heads. A fast path serves small requests in
// plain syntax under the same limits. See journal/s3-http-layer.md and journal/request-cost.md.
package httpserver

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/socket"
	"github.com/poolstore/poolstore/internal/wait"
)

// These limits are listed in docs/limits.md.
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

// shutdownPollInterval adds no noticeable time to a restart.
const shutdownPollInterval = 10 * time.Millisecond

// Config configures a Server.
type Config struct {
	// Handler must not use a request or its Header map after it has returned. Their strings stay valid.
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

	isShuttingDown atomic.Bool
}

type connectionKey struct{}

// New returns a Server that owns tcpListener, but does not yet accept from it.
func New(tcpListener *net.TCPListener, config Config) *Server {
	s := &Server{config: config, listener: newListener(tcpListener, config)}
	s.standard = http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			s.serveRequest(request.Context().Value(connectionKey{}).(*connection), writer, request)
		}),
		ReadHeaderTimeout: headTimeout,
		ReadTimeout:       bodyTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeadBytes,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			accepted := unwrapConnection(conn).socket
			return socket.WithClientConn(context.WithValue(ctx, connectionKey{}, accepted), accepted)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				unwrapConnection(conn).finishStandardRequest()
			}
		},
	}
	return s
}

func unwrapConnection(conn net.Conn) *fastConn {
	if secure, isTLS := conn.(secureConn); isTLS {
		return secure.fastConn
	}
	return conn.(*fastConn)
}

// Serve is like http.Server.Serve.
func (s *Server) Serve() error { return s.standard.Serve(fastListener{s.listener, s}) }

// Shutdown is like http.Server.Shutdown.
func (s *Server) Shutdown(ctx context.Context) error {
	s.isShuttingDown.Store(true)
	err := s.standard.Shutdown(ctx)
	// net/http does not wait for the requests of the fast path.
	for err == nil && len(s.listener.listConnections()) > 0 {
		err = wait.Sleep(ctx, shutdownPollInterval)
	}
	return err
}

// Close is like http.Server.Close.
func (s *Server) Close() error {
	err := s.standard.Close()
	for _, conn := range s.listener.listConnections() {
		_ = conn.Close() // its request may have ended meanwhile
	}
	return err
}

// serveRequest is the handler of both net/http and the fast path.
func (s *Server) serveRequest(conn *connection, writer http.ResponseWriter, request *http.Request) {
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
