package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// statusTimeout is how long a status waits for a node or a set. It covers an election.
	statusTimeout = 1500 * time.Millisecond
	// returnTimeout is how long a status waits for a peer that was down: a dial and a round trip.
	returnTimeout = 100 * time.Millisecond
)

var errNotContacted = errors.New("no reply yet")

// contact is the result of the last completed attempt to reach a node or a set.
type contact struct {
	startTime  time.Time
	pollNumber uint64    // at startTime
	downSince  time.Time // the start of the first of the failed attempts
	err        error
}

func (c *contact) recordAttempt(startTime time.Time, pollNumber uint64, err error) {
	if c.err == nil {
		c.downSince = startTime
	}
	c.startTime, c.pollNumber, c.err = startTime, pollNumber, err
}

func newContact() contact { return contact{downSince: time.Now(), err: errNotContacted} }

func (c *contact) isDown() bool { return c.err != nil && !errors.Is(c.err, errNotContacted) }

// isAwaited reports whether a peer that is not known to be down has yet to answer a poll.
func (c *contact) isAwaited(pollNumber uint64) bool {
	return c.pollNumber < pollNumber && !c.isDown()
}

// requestNodePoll starts a poll of every node and returns its number. A large
// cluster reuses a poll that is younger than maxAge.
func (c *coordinator) requestNodePoll(maxAge time.Duration) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.nodes) <= largeClusterNodeCount || time.Since(c.nodePollTime) > maxAge {
		c.nodePollNumber, c.nodePollTime = c.nodePollNumber+1, time.Now()
		c.nodeWakeup.notifyAll()
	}
	return c.nodePollNumber
}

// pollNodes polls every node, waits briefly for the answers, and returns the poll's number.
func (c *coordinator) pollNodes(ctx context.Context) uint64 {
	nodes := c.getState().Map.ListMemberNodes()
	pollNumber := c.requestNodePoll(time.Duration(len(nodes)) * 2 * time.Millisecond)
	waitForAll := func(timeout time.Duration, isAwaited func(contact) bool) {
		c.observed.waitUntil(ctx, timeout, func() bool {
			return !slices.ContainsFunc(nodes, func(node clustermap.Node) bool { return isAwaited(c.getNodeObservation(node.ID).contact) })
		})
	}
	waitForAll(returnTimeout, func(node contact) bool { return node.pollNumber < pollNumber })
	waitForAll(statusTimeout, func(node contact) bool { return node.isAwaited(pollNumber) })
	return pollNumber
}
