package httpserver

import (
	"crypto/tls"
	"errors"
	"io"
	"time"
)

// secureConn is a fastConn on a *tls.Conn. net/http performs the handshake only of a bare *tls.Conn.
type secureConn struct{ *fastConn }

// ConnectionState performs the handshake, and closes the connection if that fails.
// net/http calls it once, on the connection's goroutine, before the first Read.
func (c secureConn) ConnectionState() tls.ConnectionState {
	secure := c.Conn.(*tls.Conn)
	// The handshake and later reads report a closed socket.
	_ = c.SetDeadline(time.Now().Add(headTimeout))
	if err := secure.Handshake(); err != nil {
		// Conn is set only if the client's first bytes are not TLS.
		if header, isHeaderError := errors.AsType[tls.RecordHeaderError](err); isHeaderError && header.Conn != nil {
			_, _ = io.WriteString(header.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port requires HTTPS.\n")
		}
		c.server.config.Logger.Warn("TLS handshake failed", "client", c.remoteAddress, "error", err)
		_ = c.socket.Close()
	}
	_ = c.SetDeadline(time.Time{})
	c.tlsState = new(secure.ConnectionState())
	return *c.tlsState
}
