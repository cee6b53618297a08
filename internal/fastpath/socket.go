package fastpath

import (
	"crypto/tls"
	"errors"
	"net"
	"time"
)

// deadlineTolerance is how far a socket's deadline may differ from the requested one.
// Within it, a busy connection makes no timer calls.
const deadlineTolerance = 500 * time.Millisecond

// lazySocket passes a deadline to its socket only when it has to read or write.
type lazySocket struct {
	net.Conn
	readDeadline, writeDeadline deadline
}

type deadline struct{ requested, applied time.Time }

// update reports whether the socket needs the requested deadline, and marks it as applied.
func (d *deadline) update() bool {
	if d.requested.Sub(d.applied).Abs() <= deadlineTolerance {
		return false
	}
	d.applied = d.requested
	return true
}

func (s *lazySocket) Read(buffer []byte) (int, error) {
	if s.readDeadline.update() {
		if err := s.SetReadDeadline(s.readDeadline.applied); err != nil {
			return 0, err
		}
	}
	return s.Conn.Read(buffer)
}

func (s *lazySocket) Write(data []byte) (int, error) {
	if s.writeDeadline.update() {
		if err := s.SetWriteDeadline(s.writeDeadline.applied); err != nil {
			return 0, err
		}
	}
	return s.Conn.Write(data)
}

// replayConn returns the bytes that the fast path has buffered before it reads from the socket.
type replayConn struct {
	net.Conn
	unread []byte
}

func (c *replayConn) getSocket() net.Conn { return c.Conn }

func (c *replayConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// CloseWrite lets net/http deliver an error response to a client that is still sending.
func (c *replayConn) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

type replayTLSConn struct {
	*replayConn
	secure *tls.Conn
}

// ConnectionState makes net/http set Request.TLS.
func (c replayTLSConn) ConnectionState() tls.ConnectionState { return c.secure.ConnectionState() }
