package wait

import "sync/atomic"

// Gate counts the users of a resource so that it can be closed after the last one.
// Unlike a sync.WaitGroup, it may be entered concurrently with CloseAndWait.
type Gate struct {
	users   atomic.Int64 // plus gateClosed once CloseAndWait has begun
	drained chan struct{}
}

const gateClosed = 1 << 62

// NewGate returns an open gate.
func NewGate() *Gate { return &Gate{drained: make(chan struct{}, 1)} }

// Enter reports whether the gate is open. If it is, the caller must call Leave.
func (g *Gate) Enter() bool {
	if g.users.Add(1) >= gateClosed {
		g.Leave()
		return false
	}
	return true
}

// Leave ends a use that Enter admitted.
func (g *Gate) Leave() {
	if g.users.Add(-1) == gateClosed {
		select {
		case g.drained <- struct{}{}:
		default:
		}
	}
}

// CloseAndWait must be called once.
func (g *Gate) CloseAndWait() {
	if g.users.Add(gateClosed) != gateClosed {
		<-g.drained
	}
}
