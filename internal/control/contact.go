package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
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

// refreshObservations polls every node and set and waits briefly for their answers.
// It returns the poll numbers that a working node and set must have answered.
func (c *coordinator) refreshObservations(ctx context.Context) (nodePollNumber, setPollNumber uint64) {
	const pollTimeout, recoveryTimeout = 1500 * time.Millisecond, 100 * time.Millisecond
	m := c.getState().Map
	nodes, sets := m.ListMemberNodes(), m.ListLiveSets()
	nodePollNumber = c.requestNodePoll(time.Duration(len(nodes)) * 2 * time.Millisecond)
	c.mutex.Lock()
	c.setPollNumber++
	setPollNumber = c.setPollNumber
	c.mutex.Unlock()
	c.setWakeup.notifyAll()
	waitForAll := func(timeout time.Duration, isAwaited func(*contact, uint64) bool) {
		c.observed.waitUntil(ctx, timeout, func() bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return !slices.ContainsFunc(nodes, func(node clustermap.Node) bool {
				observation := c.nodes[node.ID]
				return isAwaited(&observation.contact, nodePollNumber)
			}) && !slices.ContainsFunc(sets, func(set clustermap.SetID) bool {
				observation := c.setObservations[set]
				return isAwaited(&observation.contact, setPollNumber)
			})
		})
	}
	waitForAll(recoveryTimeout, func(peer *contact, pollNumber uint64) bool { return peer.pollNumber < pollNumber })
	waitForAll(pollTimeout, (*contact).isAwaited)
	return nodePollNumber, setPollNumber
}
