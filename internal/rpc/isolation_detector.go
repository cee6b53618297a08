package rpc

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// minSilentTicks exceeds monitorInterval, in which a live peer answers even while its handlers wait.
	minSilentTicks = 6
	// maxUnusedTicks bridges the delays between the dials of a silent peer.
	maxUnusedTicks = 8
	// maxIsolationCount bounds the periods that are kept. A request that spans more has a long sum anyway.
	maxIsolationCount = 16
)

// isolationDetector records the periods in which the node is cut off: more members of a set than its parity, or most control
// voters, send nothing while it waits for them. So it does not matter in which step a request meets a partition.
type isolationDetector struct {
	periods atomic.Pointer[[]isolationPeriod] // oldest first

	// These belong to the monitor, which counts ticks so that a pause is no isolation.
	tick        int
	silentPeers map[string]peerSilence // by address
}

type isolationPeriod struct {
	startTime, endTime time.Time
	addresses          []string // of the silent peers, sorted
	processSequence    uint64   // processTable.sequence when the period was detected
}

// peerSilence has the first and the last tick in which a peer owed an answer.
type peerSilence struct{ firstTick, lastTick int }

// recordTick runs in each silenceInterval, before checkSilence.
func (d *isolationDetector) recordTick(t *Transport) {
	if d.tick++; d.silentPeers == nil {
		d.silentPeers = map[string]peerSilence{}
	}
	for client := range t.iterateClients {
		if client.isAwaitingPeer() && client.readCount.Load() == client.silenceReadCount {
			silence, isKnown := d.silentPeers[client.destination.address]
			if !isKnown {
				silence.firstTick = d.tick
			}
			d.silentPeers[client.destination.address] = peerSilence{silence.firstTick, d.tick}
		}
	}
	if len(d.silentPeers) == 0 {
		return
	}
	for client := range t.iterateClients {
		if client.readCount.Load() != client.silenceReadCount {
			delete(d.silentPeers, client.destination.address)
		}
	}
	var addresses []string
	for address, silence := range d.silentPeers {
		if d.tick-silence.lastTick > maxUnusedTicks {
			delete(d.silentPeers, address)
		} else if silence.lastTick == d.tick && d.tick-silence.firstTick >= minSilentTicks {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	if sequence := t.processes.sequence.Load(); len(addresses) > 0 && t.isCutOff(addresses, sequence) {
		d.extendPeriod(addresses, sequence)
	}
}

// isCutOff reports whether the sorted addresses of silent peers are too many, without those that have restarted after sequence.
func (t *Transport) isCutOff(addresses []string, sequence uint64) bool {
	current := t.identity.Load().getMap()
	if current == nil {
		return false
	}
	countSilent := func(members []clustermap.Member) (count int) {
		for _, member := range members {
			if node := current.GetNode(member.Node); node != nil && !node.Evicted {
				if _, isSilent := slices.BinarySearch(addresses, node.Address); isSilent && !t.processes.hasRestarted(node.ID, sequence) {
					count++
				}
			}
		}
		return count
	}
	return countSilent(current.ControlVoters) > len(current.ControlVoters)/2 || slices.ContainsFunc(current.Sets, func(set clustermap.Set) bool {
		pool := current.GetPool(set.Pool)
		return pool != nil && pool.State != clustermap.PoolRetired && countSilent(set.Members) > pool.ParityShards
	})
}

// extendPeriod records that the node is cut off from the tick before its last minSilentTicks until the next one.
func (d *isolationDetector) extendPeriod(addresses []string, sequence uint64) {
	var periods []isolationPeriod
	if known := d.periods.Load(); known != nil {
		periods = slices.Clone(*known)
	}
	now := time.Now()
	period := isolationPeriod{now.Add(-(minSilentTicks + 1) * silenceInterval), now.Add(silenceInterval), addresses, sequence}
	if last := len(periods) - 1; last >= 0 && !periods[last].endTime.Before(period.startTime) {
		period.startTime, period.processSequence = periods[last].startTime, periods[last].processSequence
		period.addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(addresses, periods[last].addresses))))
		periods = periods[:last]
	}
	periods = append(periods[max(0, len(periods)+1-maxIsolationCount):], period)
	d.periods.Store(&periods)
}

// getIsolationSince omits the first minSilentTicks, in which a silence can be an election or a slow answer. It also omits
// the silence of peers that have restarted since, which has delayed the writes of all gateways alike.
func (t *Transport) getIsolationSince(startTime time.Time) time.Duration {
	const minDuration = minSilentTicks * silenceInterval
	periods, total := t.isolation.periods.Load(), time.Duration(0)
	if periods == nil || time.Since(startTime) <= minDuration {
		return 0
	}
	for _, period := range *periods {
		if period.endTime.After(startTime) && t.isCutOff(period.addresses, period.processSequence) {
			total += min(period.endTime.Sub(period.startTime), period.endTime.Sub(startTime))
		}
	}
	return max(0, total-minDuration)
}

// isAwaitingPeer reports whether a live peer would send a frame within a monitorInterval.
func (c *clientConn) isAwaitingPeer() bool {
	if failure := c.failure.Load(); failure != nil {
		return failure.dialFailed
	}
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	return len(c.pending) > 0 || c.wroteLast.Load() || c.settledTime.Load() == nil
}

// GetOutageSince returns for how long after startTime the node was paused, or cut off from a set or the control group.
func (t *Transport) GetOutageSince(startTime time.Time) time.Duration {
	return t.getPauseSince(startTime) + t.getIsolationSince(startTime)
}
