// Package fastpath serves the most common HTTP/1.1 requests with less CPU than net/http,
// and leaves all others to it. See journal/s3-http-layer.md for the measurements.
//
// A connection stays on the fast path while each of its requests is a GET, HEAD, PUT or
// DELETE in plain syntax, whose head arrives in one read and whose body is small and of known
// length. At the first other request, the connection goes to the http.Server with that request
// unread. So this package never rejects a request: net/http decides every unusual case.
package fastpath

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
)

// Server is an http.Server with a fast path.
type Server struct {
	standard   *http.Server
	isEligible func(*http.Request) bool
	handoffs   chan acceptResult
	handler    http.Handler
	table      connectionTable

	// draining ends idle connections, and closed ends all.
	draining, closed     context.Context
	startDrain, closeAll context.CancelFunc
	mutex                sync.Mutex // orders new connections before the start of the drain
	connections          sync.WaitGroup
}

type acceptResult struct {
	conn net.Conn
	err  error
}

// NewServer returns a Server that uses the Handler, ReadHeaderTimeout, IdleTimeout and ErrorLog
// of standard, all of which must be set, and replaces its connection hooks.
// isEligible must be false for a request whose handler
// flushes, hijacks, or waits without a timeout: on the fast path, a client that disconnects
// makes reads and writes fail, and the request's context ends only with the connection.
// The handler must neither modify the request nor use it after it returns.
func NewServer(standard *http.Server, isEligible func(*http.Request) bool) *Server {
	s := &Server{standard: standard, isEligible: isEligible, handoffs: make(chan acceptResult)}
	s.table = connectionTable{maxCount: defaultMaxConnections, open: map[net.Conn]*activity{}}
	s.handler = standard.Handler
	s.table.trackServer(standard)
	s.closed, s.closeAll = context.WithCancel(context.Background())
	s.draining, s.startDrain = context.WithCancel(s.closed)
	return s
}

// Serve is like http.Server.Serve. It may be called once.
func (s *Server) Serve(listener net.Listener) error {
	defer s.startDrain()
	go s.acceptConnections(listener)
	return s.standard.Serve(handoffListener{listener, s})
}

func (s *Server) acceptConnections(listener net.Listener) {
	for s.draining.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			// net/http decides whether to back off or to stop.
			s.handOff(acceptResult{err: err})
			continue
		}
		s.mutex.Lock()
		if tracked := s.table.addSocket(socket); tracked != nil && s.draining.Err() == nil {
			s.connections.Go(newConnection(s, socket, tracked).run)
		} else {
			_ = socket.Close()
		}
		s.mutex.Unlock()
	}
}

// handOff reports whether the http.Server received result.
func (s *Server) handOff(result acceptResult) bool {
	select {
	case s.handoffs <- result:
		return true
	case <-s.draining.Done():
		return false
	}
}

// Shutdown is like http.Server.Shutdown.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	s.startDrain()
	s.mutex.Unlock()
	drained := make(chan struct{})
	go func() {
		s.connections.Wait()
		close(drained)
	}()
	err := s.standard.Shutdown(ctx)
	select {
	case <-drained:
		return err
	case <-ctx.Done():
		return errors.Join(err, ctx.Err())
	}
}

// Close is like http.Server.Close.
func (s *Server) Close() error {
	s.closeAll()
	return s.standard.Close()
}

// handoffListener gives the http.Server the connections that leave the fast path.
type handoffListener struct {
	net.Listener
	server *Server
}

func (l handoffListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.server.handoffs:
		return result.conn, result.err
	case <-l.server.draining.Done():
		return nil, http.ErrServerClosed
	}
}
