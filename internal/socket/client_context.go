package socket

import (
	"context"
	"errors"
	"time"
)

// ErrClientDisconnected means that the client has closed the connection on which it sent a request.
var ErrClientDisconnected = errors.New("the client has closed its connection")

// ClientConn is the connection on which a request has arrived.
type ClientConn interface {
	// IsDisconnected asks the kernel, without blocking.
	IsDisconnected() bool
}

type clientConnKey struct{}

// WithClientConn returns a context for the requests of conn.
func WithClientConn(ctx context.Context, conn ClientConn) context.Context {
	return context.WithValue(ctx, clientConnKey{}, conn)
}

// CheckClient fails if ctx belongs to a client's request that nobody waits for. Call it before each attempt to
// commit: the client may have repeated the request elsewhere, and this one would then undo its later writes.
// The cancellation of ctx is not enough, because after a pause of the process it races with the request.
func CheckClient(ctx context.Context) error {
	conn, isClientRequest := ctx.Value(clientConnKey{}).(ClientConn)
	if !isClientRequest {
		return nil
	}
	if conn.IsDisconnected() {
		return ErrClientDisconnected
	}
	return ctx.Err()
}

// SetReadIdleTimeout makes each arrival of bytes on the connection of ctx set its read deadline to timeout from then.
// A timeout of zero ends that, and leaves the deadline as it is. A ClientConn supports it with a method of this name.
func SetReadIdleTimeout(ctx context.Context, timeout time.Duration) {
	if conn, isSupported := ctx.Value(clientConnKey{}).(interface{ SetReadIdleTimeout(time.Duration) }); isSupported {
		conn.SetReadIdleTimeout(timeout)
	}
}

// SetCountsAsBacklog says whether the time of the current request on the connection of ctx shows how busy the
// cluster is. It does not by default. A ClientConn supports it with a method of this name.
func SetCountsAsBacklog(ctx context.Context, isCounted bool) {
	if conn, isSupported := ctx.Value(clientConnKey{}).(interface{ SetCountsAsBacklog(bool) }); isSupported {
		conn.SetCountsAsBacklog(isCounted)
	}
}
