package tier

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"time"
)

// NewHTTPClient returns a client for another S3 store, whose transfers fail when they stall.
// It trusts the PEM certificates in caCertificates or, if that is empty, those of the system.
func NewHTTPClient(transport http.RoundTripper, caCertificates string, idleConnectionCount int) *http.Client {
	if transport == nil {
		tlsConfig := &tls.Config{}
		if caCertificates != "" {
			tlsConfig.RootCAs = x509.NewCertPool()
			tlsConfig.RootCAs.AppendCertsFromPEM([]byte(caCertificates))
		}
		transport = &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         dialWithStallTimeout,
			MaxIdleConnsPerHost: idleConnectionCount,
			IdleConnTimeout:     stallTimeout / 2,
			DisableCompression:  true,
			TLSClientConfig:     tlsConfig,
		}
	}
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

func dialWithStallTimeout(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: dialTimeout, Control: limitUnsentBytes}).DialContext(ctx, network, address)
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
