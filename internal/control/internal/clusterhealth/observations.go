package clusterhealth

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/fault"
)

// ErrNotContacted is Contact.Err before the first attempt has ended.
var ErrNotContacted = errors.New("no reply yet")

// Contact is the result of the last completed attempt to reach a node or a set.
type Contact struct {
	StartTime  time.Time
	PollNumber uint64    // at StartTime
	DownSince  time.Time // the start of the first of the failed attempts
	Err        error
}

func (c *Contact) recordAttempt(startTime time.Time, pollNumber uint64, err error) {
	if c.Err == nil {
		c.DownSince = startTime
	}
	c.StartTime, c.PollNumber, c.Err = startTime, pollNumber, err
}

// NewContact returns the state of a peer that has not been asked yet.
func NewContact() Contact { return Contact{DownSince: time.Now(), Err: ErrNotContacted} }

// IsDown reports whether the last attempt has failed. It is false before the first one.
func (c Contact) IsDown() bool { return c.Err != nil && !errors.Is(c.Err, ErrNotContacted) }

// IsAwaited reports whether a peer that is not known to be down has yet to answer a poll.
func (c Contact) IsAwaited(pollNumber uint64) bool {
	return c.PollNumber < pollNumber && !c.IsDown()
}

// NodeObservation is what the leader last learned from a node.
type NodeObservation struct {
	Contact
	Report     NodeReport // from the last successful contact
	reportTime time.Time  // when that contact began
	// ChangeTime is when the leader last noticed a restart, a return or a change of the drives' states.
	// What a set said about the node's shards before then no longer holds.
	ChangeTime    time.Time
	Location      NodeLocation // as the node last stated it, or zero
	VoterStopTime time.Time    // since when the reports have IsVoterStopped, if the last one has
	// ReplicaStopTimes says since when each stopped catalog replica has been reported. It is replaced, never modified.
	ReplicaStopTimes map[clustermap.SetID]time.Time
	RelayedSince     time.Time // since when the node has answered only through a relay, or zero
}

// IsRelayed reports whether the node has answered only through a relay, or cannot dial the leader. It cannot vote in the control group then.
func (o NodeObservation) IsRelayed() bool { return !o.RelayedSince.IsZero() }

// RecordRoute enters whether the contact that began at startTime has succeeded through a relay.
func (o *NodeObservation) RecordRoute(startTime time.Time, isRelayed bool) {
	if !isRelayed {
		o.RelayedSince = time.Time{}
	} else if !o.IsRelayed() {
		o.RelayedSince = startTime
	}
}

// RecordReport enters the result of a contact that began at StartTime.
func (o *NodeObservation) RecordReport(startTime, now time.Time, pollNumber uint64, report NodeReport, err error) {
	wasUp := o.Err == nil
	if o.recordAttempt(startTime, pollNumber, err); err != nil {
		return
	}
	isSameDrive := func(a, b DriveReport) bool { return a.UUID == b.UUID && a.Failed == b.Failed }
	if !wasUp || report.Incarnation != o.Report.Incarnation ||
		!slices.EqualFunc(report.Drives, o.Report.Drives, isSameDrive) {
		o.ChangeTime = now
	}
	if !report.IsVoterStopped || !o.Report.IsVoterStopped {
		o.VoterStopTime = now
	}
	stopTimes := map[clustermap.SetID]time.Time{}
	for _, found := range report.Faults {
		if set := clustermap.SetID(found.Set); found.Kind == fault.KindCatalogStopped {
			stopTimes[set] = cmp.Or(o.ReplicaStopTimes[set], now)
		}
	}
	o.Report, o.reportTime, o.ReplicaStopTimes = report, startTime, stopTimes
}

// HasAcknowledged reports whether the node has stored the pending map of change.
func (o *NodeObservation) HasAcknowledged(change *controlstate.MapChange) bool {
	return o.Report.StateVersion.PendingEpoch == change.Map.Epoch && o.Report.Problem == ""
}

// HasFault reports whether the last report has a fault of kind for set.
func (o *NodeObservation) HasFault(kind fault.Kind, set clustermap.SetID) bool {
	return slices.ContainsFunc(o.Report.Faults, func(found fault.Report) bool {
		return found.Kind == kind && found.Set == uint32(set)
	})
}

// findReplicaReport returns the node's last report on its replica of set, or nil if none was running.
func (o *NodeObservation) findReplicaReport(set clustermap.SetID) *ReplicaReport {
	index := slices.IndexFunc(o.Report.Replicas, func(report ReplicaReport) bool { return report.Set == set })
	if index < 0 {
		return nil
	}
	return &o.Report.Replicas[index]
}

// FindDriveReport returns the node's last report on drive, or nil if the node did not list it or drive is nil.
func (o *NodeObservation) FindDriveReport(drive *clustermap.Drive) *DriveReport {
	index := slices.IndexFunc(o.Report.Drives, func(report DriveReport) bool {
		return drive != nil && report.UUID == drive.UUID
	})
	if index < 0 {
		return nil
	}
	return &o.Report.Drives[index]
}

// FindDrivePath returns the path that `drive list` shows for drive.
func (s *Snapshot) FindDrivePath(drive *clustermap.Drive) string {
	observation := s.Nodes[drive.Node]
	return observation.findDrivePath(s.Map, drive)
}

// findDrivePath returns where drive is mounted or, if the node does not have it, where it is missing.
// Mount points can be swapped, so that is not the map's path if another drive of the map is there now.
func (o *NodeObservation) findDrivePath(m *clustermap.Map, drive *clustermap.Drive) string {
	if report := o.FindDriveReport(drive); report != nil {
		return report.Path
	}
	path := drive.Path
	for range o.Report.Drives { // each step follows one drive from its former path to where it came from
		index := slices.IndexFunc(o.Report.Drives, func(report DriveReport) bool { return report.Path == path })
		if index < 0 {
			break
		}
		occupant := m.GetDriveByUUID(o.Report.Drives[index].UUID)
		if occupant == nil {
			break
		}
		path = occupant.Path
	}
	return path
}

// SetObservation is what the leader last learned from a set.
type SetObservation struct {
	Contact
	Summary     clustermap.SetSummary // from the last successful contact
	summaryTime time.Time             // when that contact began
}

// RecordSummary enters the result of a contact that began at startTime.
func (o *SetObservation) RecordSummary(startTime time.Time, summary clustermap.SetSummary, err error) {
	if o.recordAttempt(startTime, 0, err); err == nil {
		o.Summary, o.summaryTime = summary, startTime
	}
}

// SetCheck is what a set answered when it was last asked about its health.
type SetCheck struct {
	StartTime time.Time // of the last attempt
	QuorumErr error     // of that attempt's linearizable read
	ShardErr  error     // of that attempt's question about the shards

	Summary     clustermap.SetSummary
	SummaryTime time.Time // the start of the last attempt that read summary

	shards    ShardHealth
	Members   []clustermap.Member // to which the indexes of shards refer
	ShardTime time.Time           // the start of the last attempt that read shards
	inherited map[int]shardState  // of shards.UncheckedMembers; replaced, never modified
}

// RecordShards enters an answer. It keeps what the previous leader said about the members that a new one has not checked.
func (c *SetCheck) RecordShards(startTime time.Time, members []clustermap.Member, shards ShardHealth) {
	for index, drive := range shards.Drives {
		if drive != members[index].Drive {
			shards.IncompleteMembers = append(slices.Clip(shards.IncompleteMembers), index)
		}
	}
	inherited := map[int]shardState{}
	for _, index := range shards.UncheckedMembers {
		inherited[index] = c.getShardState(index, members[index])
	}
	c.shards, c.Members, c.ShardTime, c.inherited = shards, members, startTime, inherited
}

// CountUnsalvagedExtents returns how many unrecoverable extents may hold the only copy of a readable body.
func (c *SetCheck) CountUnsalvagedExtents() int { return c.shards.UnsalvagedExtentCount }

// shardState is what a set's leader has said about one member. It is zero if none has.
type shardState struct {
	isComplete bool
	time       time.Time
}

func (c *SetCheck) getShardState(index int, member clustermap.Member) shardState {
	if c.Members == nil || c.Members[index] != member {
		return shardState{}
	}
	if state, isInherited := c.inherited[index]; isInherited {
		return state
	}
	return shardState{!slices.Contains(c.shards.IncompleteMembers, index), c.ShardTime}
}

// ShardHealth is what a set's leader knows about the shards on its members.
type ShardHealth struct {
	IncompleteMembers        []int // the indexes of the members that may still lack shards
	UncheckedMembers         []int // those of IncompleteMembers that a new leader has merely not checked yet
	UnrecoverableExtentCount int
	UnsalvagedExtentCount    int // those of them that may hold the only copy of a readable body
	// Drives has the drive that the leader means by each index. Earlier releases leave it empty.
	Drives []clustermap.DriveID
}
