package catalog

import "sync/atomic"

// gate counts the users of a resource so that it can be closed after the last one.
// Unlike a sync.WaitGroup, it may be entered concurrently with closeAndWait.
type gate struct {
	users   atomic.Int64 // plus gateClosed once closeAndWait has begun
	drained chan struct{}
}

const gateClosed = 1 << 62

func newGate() *gate { return &gate{drained: make(chan struct{}, 1)} }

// enter reports whether the gate is open. If it is, the caller must call leave.
func (g *gate) enter() bool {
	if g.users.Add(1) >= gateClosed {
		g.leave()
		return false
	}
	return true
}

func (g *gate) leave() {
	if g.users.Add(-1) == gateClosed {
		select {
		case g.drained <- struct{}{}:
		default:
		}
	}
}

// closeAndWait must be called once.
func (g *gate) closeAndWait() {
	if g.users.Add(gateClosed) != gateClosed {
		<-g.drained
	}
}
