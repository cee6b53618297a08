package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/socket"
)

const (
	// maxFastBodyBytes bounds what the fast path discards if a handler leaves a body unread.
	// With a larger body, net/http's cost for each request is negligible.
	maxFastBodyBytes = 64 << 10
	// deadlineTolerance is how far a socket's deadline may differ from the requested one. Timeouts
	// are 30 s or more, and within the tolerance a busy connection makes no timer calls.
	deadlineTolerance = time.Second
)

// streamState says who interprets the next bytes of a fastConn.
type streamState uint8

const (
	betweenRequests streamState = iota // net/http has no buffered bytes, and waits for a request
	standardRequest                    // net/http serves one request, whose length is known
	standardOnly                       // request boundaries are unknown, so net/http serves all that follow
)

// fastConn is the plaintext connection that net/http reads. It serves the most common requests itself, inside
// the Read with which net/http waits for a request, and so avoids net/http's goroutine and timers for each.
//
// It serves a request that parseHead accepts and isFastRequest selects. Read returns the bytes of any other
// request unchanged, so the fast path never rejects one: net/http decides every unusual case.
type fastConn struct {
	net.Conn      // socket, or a *tls.Conn on it
	socket        *connection
	server        *Server
	remoteAddress string
	tlsState      *tls.ConnectionState

	state streamState
	// isReused is false until the first request has ended. net/http serves that one, because it
	// starts the request's timeouts before the Read. Those of later requests start after it.
	isReused bool
	// undeliveredBytes of the current request are yet to be returned to net/http, in state standardRequest.
	undeliveredBytes int64
	// earlyBytes holds the next request's first byte, if it arrived while net/http watched for a disconnect.
	earlyBytes                  []byte
	readDeadline, writeDeadline lazyDeadline
}

// requestBuffers are pooled, so that an idle connection has none, and a request finds them in the CPU's cache.
type requestBuffers struct {
	request      http.Request
	header       http.Header
	headerValues [16]string // an SDK sends about 12 fields; more are allocated
}

var requestPool = sync.Pool{New: func() any { return &requestBuffers{header: http.Header{}} }}

func (b *requestBuffers) resetRequest() *http.Request {
	clear(b.header)
	b.request = http.Request{Header: b.header}
	return &b.request
}

// fastListener adds TLS and the fast path to the connections of a Server's listener.
type fastListener struct {
	*listener
	server *Server
}

// Accept implements net.Listener.
func (l fastListener) Accept() (net.Conn, error) {
	socket, err := l.listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := &fastConn{Conn: socket, socket: socket.(*connection), server: l.server, remoteAddress: socket.RemoteAddr().String()}
	if l.config.TLS != nil {
		conn.Conn = tls.Server(socket, l.config.TLS)
		return secureConn{conn}, nil
	}
	return conn, nil
}

// Read implements net.Conn.
func (c *fastConn) Read(buffer []byte) (int, error) {
	if c.state == betweenRequests {
		return c.serveFastRequests(buffer)
	}
	if len(c.earlyBytes) > 0 { // net/http reads past the end of the request
		c.state = standardOnly
		return c.takeEarlyBytes(buffer), nil
	}
	count, err := c.Conn.Read(buffer)
	if c.state == standardRequest && c.undeliveredBytes == 0 && len(buffer) == 1 {
		c.earlyBytes = append(c.earlyBytes, buffer[:count]...)
		return 0, err
	}
	c.undeliveredBytes -= int64(count)
	return count, err
}

func (c *fastConn) takeEarlyBytes(buffer []byte) int {
	count := copy(buffer, c.earlyBytes)
	c.earlyBytes = c.earlyBytes[count:]
	return count
}

// finishStandardRequest is called when net/http has consumed a whole request and sent its response.
func (c *fastConn) finishStandardRequest() {
	if c.state == standardRequest && c.undeliveredBytes == 0 {
		c.state, c.isReused = betweenRequests, true
	} else {
		c.state = standardOnly
	}
	c.socket.expectHead()
}

// serveFastRequests returns when buffer holds the start of a request for net/http, or the connection must close.
func (c *fastConn) serveFastRequests(buffer []byte) (int, error) {
	// net/http has set the read deadline for the first request, and has no write deadline.
	c.state, c.readDeadline, c.writeDeadline = standardOnly, lazyDeadline{}, lazyDeadline{}
	for {
		earlyCount := c.takeEarlyBytes(buffer)
		count, err := c.readSocket(buffer[earlyCount:])
		count += earlyCount
		buffers := requestPool.Get().(*requestBuffers)
		request := buffers.resetRequest()
		headBytes := parseHead(buffer[:count], request, buffers.headerValues[:0])
		unreadBytes := int64(headBytes-count) + request.ContentLength
		isFramed := headBytes > 0 && unreadBytes >= 0 && err == nil
		if !isFramed || !c.isReused || !isFastRequest(request) {
			requestPool.Put(buffers)
			if isFramed {
				c.state, c.undeliveredBytes = standardRequest, unreadBytes
			}
			_ = c.SetWriteDeadline(time.Time{}) // the next read reports a closed socket
			return count, err
		}
		isReusable := c.serveFastRequest(buffers, buffer[headBytes:count])
		requestPool.Put(buffers)
		if !isReusable {
			return 0, io.EOF
		}
		c.socket.expectHead()
		c.readDeadline.requested = time.Now().Add(idleTimeout)
	}
}

func isFastRequest(request *http.Request) bool {
	// net/http tolerates an empty line after a POST.
	return request.Method != http.MethodPost && request.ContentLength <= maxFastBodyBytes && request.Header["Expect"] == nil
}

// serveFastRequest reports whether the connection can carry another request. net/http recovers a handler's panic.
func (c *fastConn) serveFastRequest(buffers *requestBuffers, bodyPrefix []byte) (isReusable bool) {
	ctx, cancel := context.WithCancel(socket.WithClientConn(context.Background(), c.socket))
	defer cancel()
	if !c.socket.request.beginRequest(cancel) {
		return false
	}
	c.socket.listener.scheduleDisconnectPoll()
	defer func() { isReusable = c.socket.request.endRequest() && isReusable }()
	c.readDeadline.requested, c.writeDeadline.requested = time.Now().Add(bodyTimeout), time.Time{}

	request := &buffers.request
	*request = *request.WithContext(ctx)
	request.RemoteAddr, request.TLS, request.Body = c.remoteAddress, c.tlsState, http.NoBody
	var body *fastBody
	if request.ContentLength > 0 {
		body = &fastBody{conn: c, prefix: bodyPrefix, remainingBytes: request.ContentLength}
		request.Body = body
		defer body.detach()
	}
	response := &fastResponse{conn: c, requestBody: body, isHead: request.Method == http.MethodHead}
	c.server.serveRequest(c.socket, response, request)
	// Closing a socket with unread data would reset it, and the client could lose the response.
	isComplete := response.finish()
	return (body == nil || body.discardRemainder()) && isComplete
}

// Close takes effect after the fast path's current request, because http.Server.Shutdown takes the connection for idle.
func (c *fastConn) Close() error {
	if isActive := c.socket.request.markClosing(); isActive {
		return nil
	}
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver an error response to a client that is still sending.
func (c *fastConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// lazyDeadline is passed to the socket only before a read or write.
type lazyDeadline struct{ requested, applied time.Time }

// takeUpdate reports whether the socket needs the requested deadline, and marks it as applied.
func (d *lazyDeadline) takeUpdate() bool {
	if d.requested.Sub(d.applied).Abs() <= deadlineTolerance {
		return false
	}
	d.applied = d.requested
	return true
}

func (c *fastConn) readSocket(buffer []byte) (int, error) {
	if c.readDeadline.takeUpdate() {
		_ = c.SetReadDeadline(c.readDeadline.applied) // Read reports a closed socket
	}
	return c.Conn.Read(buffer)
}

// socketWriter writes the fast path's responses.
type socketWriter struct{ conn *fastConn }

func (w socketWriter) Write(data []byte) (int, error) {
	if w.conn.writeDeadline.takeUpdate() {
		_ = w.conn.SetWriteDeadline(w.conn.writeDeadline.applied) // Write reports a closed socket
	}
	return w.conn.Write(data)
}
