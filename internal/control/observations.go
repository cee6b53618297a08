package control

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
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

func (c contact) isDown() bool { return c.err != nil && !errors.Is(c.err, errNotContacted) }

// isAwaited reports whether a peer that is not known to be down has yet to answer a poll.
func (c contact) isAwaited(pollNumber uint64) bool {
	return c.pollNumber < pollNumber && !c.isDown()
}

// nodeObservation is what the leader last learned from a node.
type nodeObservation struct {
	contact
	report     nodeReport // from the last successful contact
	reportTime time.Time  // when that contact began
	// changeTime is when the leader last noticed a restart, a return or a change of the drives' states.
	// What a set said about the node's shards before then no longer holds.
	changeTime    time.Time
	location      nodeLocation // as the node last stated it, or zero
	voterStopTime time.Time    // since when the reports have IsVoterStopped, if the last one has
	// replicaStopTimes says since when each stopped catalog replica has been reported. It is replaced, never modified.
	replicaStopTimes map[clustermap.SetID]time.Time
}

// recordReport enters the result of a contact that began at startTime.
func (o *nodeObservation) recordReport(startTime, now time.Time, pollNumber uint64, report nodeReport, err error) {
	wasUp := o.err == nil
	if o.recordAttempt(startTime, pollNumber, err); err != nil {
		return
	}
	isSameDrive := func(a, b driveReport) bool { return a.UUID == b.UUID && a.Failed == b.Failed }
	if !wasUp || report.Incarnation != o.report.Incarnation ||
		!slices.EqualFunc(report.Drives, o.report.Drives, isSameDrive) {
		o.changeTime = now
	}
	if !report.IsVoterStopped || !o.report.IsVoterStopped {
		o.voterStopTime = now
	}
	stopTimes := map[clustermap.SetID]time.Time{}
	for _, found := range report.Faults {
		if set := clustermap.SetID(found.Set); found.Kind == fault.KindCatalogStopped {
			stopTimes[set] = cmp.Or(o.replicaStopTimes[set], now)
		}
	}
	o.report, o.reportTime, o.replicaStopTimes = report, startTime, stopTimes
}

func (o *nodeObservation) hasFault(kind fault.Kind, set clustermap.SetID) bool {
	return slices.ContainsFunc(o.report.Faults, func(found fault.Report) bool {
		return found.Kind == kind && found.Set == uint32(set)
	})
}

// findReplicaReport returns the node's last report on its replica of set, or nil if none was running.
func (o *nodeObservation) findReplicaReport(set clustermap.SetID) *replicaReport {
	index := slices.IndexFunc(o.report.Replicas, func(report replicaReport) bool { return report.Set == set })
	if index < 0 {
		return nil
	}
	return &o.report.Replicas[index]
}

// findDriveReport returns the node's last report on drive, or nil if the node did not list it or drive is nil.
func (o *nodeObservation) findDriveReport(drive *clustermap.Drive) *driveReport {
	index := slices.IndexFunc(o.report.Drives, func(report driveReport) bool {
		return drive != nil && report.UUID == drive.UUID
	})
	if index < 0 {
		return nil
	}
	return &o.report.Drives[index]
}

// findDrivePath returns where drive is mounted or, if the node does not have it, where it is missing.
// Mount points can be swapped, so that is not the map's path if another drive of the map is there now.
func (o *nodeObservation) findDrivePath(m *clustermap.Map, drive *clustermap.Drive) string {
	if report := o.findDriveReport(drive); report != nil {
		return report.Path
	}
	path := drive.Path
	for range o.report.Drives { // each step follows one drive from its former path to where it came from
		index := slices.IndexFunc(o.report.Drives, func(report driveReport) bool { return report.Path == path })
		if index < 0 {
			break
		}
		occupant := m.GetDriveByUUID(o.report.Drives[index].UUID)
		if occupant == nil {
			break
		}
		path = occupant.Path
	}
	return path
}

// setObservation is what the leader last learned from a set.
type setObservation struct {
	contact
	summary     clustermap.SetSummary // from the last successful contact
	summaryTime time.Time             // when that contact began
}

func (o *setObservation) recordSummary(startTime time.Time, summary clustermap.SetSummary, err error) {
	if o.recordAttempt(startTime, 0, err); err == nil {
		o.summary, o.summaryTime = summary, startTime
	}
}

// setCheck is what a set answered when it was last asked about its health.
type setCheck struct {
	startTime time.Time // of the last attempt
	quorumErr error     // of that attempt's linearizable read
	shardErr  error     // of that attempt's question about the shards

	summary     clustermap.SetSummary
	summaryTime time.Time // the start of the last attempt that read summary

	shards    ShardHealth
	members   []clustermap.Member // to which the indexes of shards refer
	shardTime time.Time           // the start of the last attempt that read shards
	inherited map[int]shardState  // of shards.UncheckedMembers; replaced, never modified
}

// recordShards enters an answer. It keeps what the previous leader said about the members that a new one has not checked.
func (c *setCheck) recordShards(startTime time.Time, members []clustermap.Member, shards ShardHealth) {
	inherited := map[int]shardState{}
	for _, index := range shards.UncheckedMembers {
		inherited[index] = c.getShardState(index, members[index])
	}
	c.shards, c.members, c.shardTime, c.inherited = shards, members, startTime, inherited
}

// shardState is what a set's leader has said about one member. It is zero if none has.
type shardState struct {
	isComplete bool
	time       time.Time
}

func (c *setCheck) getShardState(index int, member clustermap.Member) shardState {
	if c.members == nil || c.members[index] != member {
		return shardState{}
	}
	if state, isInherited := c.inherited[index]; isInherited {
		return state
	}
	return shardState{!slices.Contains(c.shards.IncompleteMembers, index), c.shardTime}
}
