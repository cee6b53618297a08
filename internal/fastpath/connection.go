package fastpath

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"
)

type connection struct {
	server   *Server
	activity *activity
	socket   lazySocket
	reader   *bufio.Reader
	parser   requestParser
	body     requestBody
	response response
	// isClaimed is set by the request loop while it serves, or by the drain to close an idle connection.
	isClaimed atomic.Bool
}

func newConnection(server *Server, socket net.Conn, tracked *activity) *connection {
	c := &connection{server: server, activity: tracked, socket: lazySocket{Conn: socket}}
	c.reader = bufio.NewReader(&c.socket)
	c.response = response{connection: c, writer: bufio.NewWriter(&c.socket), header: http.Header{}}
	return c
}

func (c *connection) run() {
	if !c.serveRequests() || !c.server.handOff(acceptResult{conn: c.detachSocket()}) {
		c.server.table.removeSocket(c.socket.Conn)
		c.closeSocket()
	}
}

// closeSocket ignores the error because every response has been flushed or has failed.
func (c *connection) closeSocket() { _ = c.socket.Close() }

// serveRequests returns true if net/http must serve the next request, and false if the connection is finished.
func (c *connection) serveRequests() (needsHandoff bool) {
	ctx, cancel := context.WithCancel(c.server.closed)
	defer cancel()
	c.parser.request = *c.parser.request.WithContext(ctx)
	defer context.AfterFunc(c.server.closed, c.closeSocket)()
	defer context.AfterFunc(c.server.draining, func() {
		if c.isClaimed.CompareAndSwap(false, true) {
			c.closeSocket()
		}
	})()
	for timeout := c.server.standard.ReadHeaderTimeout; c.server.draining.Err() == nil; timeout = c.server.standard.IdleTimeout {
		now := time.Now()
		c.activity.markIdle(now)
		c.socket.readDeadline.requested = now.Add(timeout)
		if _, err := c.reader.Peek(1); err != nil {
			// net/http reports a failed TLS handshake to the client and in the log.
			secure, isTLS := c.socket.Conn.(*tls.Conn)
			return isTLS && !secure.ConnectionState().HandshakeComplete
		}
		if !c.isClaimed.CompareAndSwap(false, true) {
			return false
		}
		request, headBytes := c.parser.parseHead(c.peekBuffered())
		if request == nil || !c.server.isEligible(request) {
			return true
		}
		if _, err := c.reader.Discard(headBytes); err != nil || !c.serveRequest(request) {
			return false
		}
		c.isClaimed.Store(false)
	}
	return false
}

func (c *connection) peekBuffered() []byte {
	buffered, _ := c.reader.Peek(c.reader.Buffered()) // cannot fail
	return buffered
}

// serveRequest reports whether the connection can carry another request.
func (c *connection) serveRequest(request *http.Request) (isReusable bool) {
	if request.RemoteAddr == "" {
		request.RemoteAddr = c.socket.RemoteAddr().String()
		if secure, isTLS := c.socket.Conn.(*tls.Conn); isTLS {
			request.TLS = new(secure.ConnectionState())
		}
	}
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
			c.server.standard.ErrorLog.Printf("http: panic serving %s: %v\n%s", request.RemoteAddr, cause, debug.Stack())
		}
	}()
	c.body = requestBody{io.LimitedReader{R: c.reader, N: request.ContentLength}}
	request.Body = &c.body
	c.response.reset(request.Method)
	c.activity.markActive()
	c.server.handler.ServeHTTP(&c.response, request)
	isReusable = c.response.finish()
	if c.body.limited.N > 0 {
		c.activity.markIdle(time.Now())
	}
	// Closing a socket with unread data would reset it, and the client could lose the response.
	_, err := c.reader.Discard(int(c.body.limited.N))
	return isReusable && err == nil
}

// detachSocket returns the connection as it was before the current request was read.
func (c *connection) detachSocket() net.Conn {
	// net/http clears the write deadline only after its first response. It also reports a closed socket.
	_ = c.socket.SetWriteDeadline(time.Time{})
	replay := &replayConn{c.socket.Conn, c.peekBuffered()}
	if secure, isTLS := c.socket.Conn.(*tls.Conn); len(replay.unread) == 0 {
		return c.socket.Conn
	} else if isTLS {
		return replayTLSConn{replay, secure}
	}
	return replay
}

type requestBody struct{ limited io.LimitedReader }

func (b *requestBody) Read(buffer []byte) (int, error) {
	count, err := b.limited.Read(buffer)
	if err == io.EOF && b.limited.N > 0 {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

func (*requestBody) Close() error { return nil }
