// Package s3client is a minimal S3 client for load generation.
//
// It speaks HTTP/1.1 on one persistent connection, starts no goroutine and
// never retries, so one call is one request on the wire. It shares no code
// with the server, whose answers it is used to check.
package s3client

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	dialTimeout = 3 * time.Second
	// maxIdleTime is below the idle timeout of common servers, so that a
	// request is not written to a connection that the server is closing.
	maxIdleTime     = 15 * time.Second
	readBufferSize  = 8 << 10
	writeChunkSize  = 256 << 10
	deadlineQuantum = 250 * time.Millisecond
)

// ErrNotSent wraps a failure that occurred before any byte of the request was sent.
var ErrNotSent = errors.New("request not sent")

// Credentials are a SigV4 identity. An empty Region means us-east-1.
type Credentials struct {
	AccessKey    string
	SecretKey    string
	Region       string
	SessionToken string // of temporary credentials
}

// Endpoint is the address of one S3 server.
type Endpoint struct {
	Address string // host:port
	TLS     bool
	// Dial, if not nil, replaces TCP and TLS.
	Dial func(network, address string) (net.Conn, error)
}

// ParseEndpoint accepts "host:port", "http://host[:port]" and "https://host[:port]".
func ParseEndpoint(text string) (Endpoint, error) {
	location := strings.TrimSpace(text)
	if !strings.Contains(location, "://") {
		location = "http://" + location
	}
	parsed, err := url.Parse(location)
	if err != nil {
		return Endpoint{}, fmt.Errorf("endpoint %q: %w", text, err)
	}
	port, known := map[string]string{"http": "80", "https": "443"}[parsed.Scheme]
	if !known || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/") != "" {
		return Endpoint{}, fmt.Errorf("endpoint %q: expected HOST:PORT or an http(s) URL without a path", text)
	}
	if parsed.Port() != "" {
		port = parsed.Port()
	}
	return Endpoint{Address: net.JoinHostPort(parsed.Hostname(), port), TLS: parsed.Scheme == "https"}, nil
}

// Field is one query parameter or header.
type Field struct{ Name, Value string }

// Request is one path-style S3 request.
type Request struct {
	Method     string
	Bucket     string
	Key        string
	Query      []Field // sorted by name
	Headers    []Field // lower-case names, in any order
	Body       io.Reader
	BodyLength int64
}

// Conn is one connection, dialled on first use and again after a failure.
// It is not safe for concurrent use.
type Conn struct {
	endpoint Endpoint
	signer   signer
	socket   deadlineConn
	reader   *bufio.Reader
	buffer   []byte
	response Response
}

// NewConn returns a connection whose requests fail after making no progress for timeout.
func NewConn(endpoint Endpoint, credentials Credentials, timeout time.Duration) *Conn {
	return &Conn{endpoint: endpoint, signer: signer{credentials: credentials}, socket: deadlineConn{timeout: timeout}}
}

// Close closes the socket. The Conn remains usable.
func (c *Conn) Close() {
	if c.socket.Conn != nil {
		_ = c.socket.Close() // Nothing is buffered, so the error carries no information.
		c.socket.Conn = nil
	}
}

// Do sends the request. The response is valid until the next call. A status
// of 300 or above is returned as a *StatusError together with the response.
func (c *Conn) Do(request *Request) (*Response, error) {
	now := time.Now()
	if err := c.prepareSocket(now); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	err := c.writeRequest(request, now)
	if err == nil {
		err = c.response.readHead(c.reader, request.Method)
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("%s to %s: %w", request.Method, c.endpoint.Address, err)
	}
	if c.response.Status >= 300 {
		return &c.response, c.response.readError()
	}
	return &c.response, nil
}

// prepareSocket discards the rest of the previous response, or dials.
func (c *Conn) prepareSocket(now time.Time) error {
	if c.socket.Conn != nil && now.Sub(c.socket.extendedAt) < maxIdleTime && c.response.discardBody() {
		return nil
	}
	c.Close()
	dialer := &net.Dialer{Timeout: dialTimeout}
	dial := dialer.Dial
	if c.endpoint.Dial != nil {
		dial = c.endpoint.Dial
	} else if c.endpoint.TLS {
		dial = (&tls.Dialer{NetDialer: dialer}).Dial
	}
	socket, err := dial("tcp", c.endpoint.Address)
	if err != nil {
		return err
	}
	c.socket = deadlineConn{Conn: socket, timeout: c.socket.timeout}
	c.reader = bufio.NewReaderSize(&c.socket, readBufferSize)
	return nil
}

// writeRequest sends the head and the first chunk of the body in one system call.
func (c *Conn) writeRequest(request *Request, now time.Time) error {
	c.buffer = c.signer.appendSignedHead(c.buffer[:0], request, c.endpoint.Address, now)
	for remaining := request.BodyLength; ; c.buffer = c.buffer[:0] {
		if length := int(min(remaining, writeChunkSize)); length > 0 {
			offset := len(c.buffer)
			c.buffer = slices.Grow(c.buffer, length)[:offset+length]
			if _, err := io.ReadFull(request.Body, c.buffer[offset:]); err != nil {
				return fmt.Errorf("read request body: %w", err)
			}
			remaining -= int64(length)
		}
		if _, err := c.socket.Write(c.buffer); err != nil || remaining == 0 {
			return err
		}
	}
}

// deadlineConn turns socket deadlines into an inactivity timeout.
type deadlineConn struct {
	net.Conn
	timeout    time.Duration
	extendedAt time.Time
}

func (c *deadlineConn) extendDeadline() error {
	if time.Since(c.extendedAt) < deadlineQuantum {
		return nil
	}
	c.extendedAt = time.Now()
	return c.SetDeadline(c.extendedAt.Add(c.timeout + deadlineQuantum))
}

func (c *deadlineConn) Read(buffer []byte) (int, error) {
	if err := c.extendDeadline(); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c *deadlineConn) Write(buffer []byte) (int, error) {
	if err := c.extendDeadline(); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}
