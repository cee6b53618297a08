package admission

import (
	"sync/atomic"
	"time"
)

// A node has clients for one to two times clientInterval after the last one.
const clientInterval = time.Second

// nodeState is what the Gates of one node share.
type nodeState struct {
	// hasNewClient is set by a client, and cleared after each clientInterval while hasClients is set.
	hasNewClient, hasClients atomic.Bool
	isMoveUnlimited          atomic.Bool
	lastFloor                atomic.Pointer[floorEvent]
	pressureMeter            atomic.Pointer[func() float64]
	usageMeters
}

// floorEvent is a step in which the delay asked for less than a resource's floor.
type floorEvent struct {
	resourceName string
	time         time.Time
}

// RecordClient notes that a client uses the node. It is cheap enough for every request.
func (n *nodeState) RecordClient() {
	if !n.hasNewClient.Load() {
		n.hasNewClient.Store(true)
	}
	if !n.hasClients.Load() && n.hasClients.CompareAndSwap(false, true) {
		time.AfterFunc(clientInterval, n.expireClients)
	}
}

func (n *nodeState) expireClients() {
	if n.hasNewClient.Swap(false) {
		time.AfterFunc(clientInterval, n.expireClients)
	} else {
		n.hasClients.Store(false)
	}
}

// HasClients reports whether a client has used the node in the last second or two.
func (n *nodeState) HasClients() bool { return n.hasClients.Load() }

// SetMoveUnlimited exempts ClassMove from admission, or ends that.
func (n *nodeState) SetMoveUnlimited(isUnlimited bool) { n.isMoveUnlimited.Store(isUnlimited) }

// IsLimited reports whether work of class has to yield to clients.
func (n *nodeState) IsLimited(class Class) bool {
	return class != ClassClient && n.HasClients() && (class != ClassMove || !n.isMoveUnlimited.Load())
}

// GetResourceAtFloor returns the name of a resource whose floor has just admitted more work than its delay
// would, so that clients may notice the work. It returns "" if there is none.
func (n *nodeState) GetResourceAtFloor() string {
	if event := n.lastFloor.Load(); event != nil && time.Since(event.time) < 2*stepInterval {
		return event.resourceName
	}
	return ""
}
