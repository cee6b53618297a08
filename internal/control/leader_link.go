package control

import (
	"context"
	"sync"
)

// minFailedDialCount keeps a leader that has only restarted from counting as unreachable.
const minFailedDialCount = 2

// leaderLink finds out whether this node can open a connection to the control leader, whose polls test only the other direction.
type leaderLink struct {
	mutex        sync.Mutex
	address      string
	failureCount int // of the consecutive probes of address
	isProbing    bool
}

// isLeaderUnreachable reports the result of the earlier probes. It starts another if the node
// should vote and does not, or the last one has failed. So a node that works costs nothing.
func (r *nodeReporter) isLeaderUnreachable(isVoteMissing bool) bool {
	link, address := &r.leaderLink, r.agent.leaderAddress.Load()
	if address == nil {
		return false
	}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if link.address != *address {
		link.address, link.failureCount = *address, min(link.failureCount, 1)
	}
	if !link.isProbing && (isVoteMissing || link.failureCount > 0) {
		link.isProbing = true
		go func() {
			ctx, cancel := context.WithTimeout(r.ctx, peerProbeTimeout)
			defer cancel()
			_, err := callNode[probeReply](ctx, r.config.Transport, *address, methodProbeLeader, struct{}{})
			link.mutex.Lock()
			defer link.mutex.Unlock()
			if link.isProbing = false; err == nil {
				link.failureCount = 0
			} else {
				link.failureCount++
			}
		}()
	}
	return link.failureCount >= minFailedDialCount
}
