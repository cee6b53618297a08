package tier

import (
	"context"
	"net"
	"net/http"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	// stallTimeout ends a transfer that makes no progress. A transfer has no overall
	// timeout, because an object may have any size.
	stallTimeout       = time.Minute
	maxIdleConnections = 64
)

func newHTTPClient(transport http.RoundTripper) *http.Client {
	if transport == nil {
		transport = &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         dialWithStallTimeout,
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     stallTimeout / 2,
			DisableCompression:  true,
		}
	}
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

func dialWithStallTimeout(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return stallTimeoutConn{connection}, nil
}

// stallTimeoutConn extends both deadlines on every call, so the read that awaits
// a response does not expire during a long upload.
type stallTimeoutConn struct{ net.Conn }

func (c stallTimeoutConn) Read(buffer []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c stallTimeoutConn) Write(data []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}
