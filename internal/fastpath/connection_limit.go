package fastpath

import (
	"cmp"
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// defaultMaxConnections is listed in docs/limits.md.
const defaultMaxConnections = 8192

// evictionSampleSize idle connections are compared to choose the one to close.
const evictionSampleSize = 32

// connectionTable limits the number of open connections. At the limit, a new connection
// replaces one that waits for a request, so idle clients cannot exclude active ones.
type connectionTable struct {
	maxCount int
	mutex    sync.Mutex
	open     map[net.Conn]*activity
}

// activity holds the Unix nanoseconds since which a connection waits for a request, or 0 during one.
type activity struct{ idleSince atomic.Int64 }

func (a *activity) markIdle(now time.Time) { a.idleSince.Store(now.UnixNano()) }
func (a *activity) markActive()            { a.idleSince.Store(0) }

// addSocket returns nil if the table is full of connections with a request in progress.
func (t *connectionTable) addSocket(socket net.Conn) *activity {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.open) >= t.maxCount {
		evicted := t.findIdleSocketLocked()
		if evicted == nil {
			return nil
		}
		delete(t.open, evicted)
		if secure, isTLS := evicted.(*tls.Conn); isTLS {
			evicted = secure.NetConn() // sending the closing alert could block
		}
		_ = evicted.Close()
	}
	added := &activity{}
	added.markIdle(time.Now())
	t.open[socket] = added
	return added
}

// findIdleSocketLocked returns the longest idle socket of a random sample, or nil.
func (t *connectionTable) findIdleSocketLocked() (oldest net.Conn) {
	oldestTime, sampleSize := int64(math.MaxInt64), 0
	for socket, state := range t.open {
		idleSince := state.idleSince.Load()
		if idleSince == 0 {
			continue
		}
		if idleSince < oldestTime {
			oldest, oldestTime = socket, idleSince
		}
		if sampleSize++; sampleSize == evictionSampleSize {
			break
		}
	}
	return oldest
}

func (t *connectionTable) removeSocket(socket net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.open, socket)
}

// trackServer makes standard report on the connections that it receives. One is active only
// while the handler runs, not while net/http waits for a head or discards an unread body.
func (t *connectionTable) trackServer(standard *http.Server) {
	type activityKey struct{}
	standard.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return context.WithValue(ctx, activityKey{}, cmp.Or(t.open[unwrapSocket(socket)], &activity{}))
	}
	standard.ConnState = func(socket net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			t.removeSocket(unwrapSocket(socket))
		}
	}
	handler := standard.Handler
	standard.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		tracked := request.Context().Value(activityKey{}).(*activity)
		tracked.markActive()
		defer func() { tracked.markIdle(time.Now()) }()
		handler.ServeHTTP(writer, request)
	})
}

// unwrapSocket returns the connection that the listener accepted.
func unwrapSocket(socket net.Conn) net.Conn {
	if replay, isReplay := socket.(interface{ getSocket() net.Conn }); isReplay {
		return replay.getSocket()
	}
	return socket
}
