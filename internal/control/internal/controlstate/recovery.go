package controlstate

import (
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// maxUnseenChanges is how far a restoration advances every counter, so that none of its
// values is reused that only an unreachable node or a set has seen.
const maxUnseenChanges = 10000

// skipPeriod is the number of seconds, about 12 days, after which the skip of a restoration returns to zero. Epochs and
// bucket IDs have 32 bits, which suffice for 4,000 of the largest skips.
const skipPeriod = 1 << 20

const lostMessage = "its outcome was lost with the control group's log; `poolstore status` shows the current state"

// Restoration replaces the map and the settings of a state that has lost changes.
type Restoration struct {
	StateVersion StateVersion       `json:"Stamp"`
	Map          *clustermap.Map    `json:"Map"`
	Settings     *settings.Settings `json:"Settings"` // nil in the log if they are State.IncomingSettings
	Time         time.Time          `json:"Time"`
	// Skip advances every counter beyond maxUnseenChanges. It needs format version 6, from which it is never zero.
	Skip uint32 `json:"Skip,omitempty"`
}

// RebuiltHandoffs logs the handoffs that were derived from the sets after a Restoration.
type RebuiltHandoffs struct {
	Handoffs []Handoff `json:"Handoffs"`
}

// BuildRestoration returns the entry that applies r. If r.Settings have a digest, their pages must precede it.
// pending is the undecided map that came with r.Map, or nil.
//
// An earlier restoration may have continued from the same copy, and no set need answer yet. So r.Skip grows by an
// amount that depends on r.Time, which keeps the numbers of both histories apart, and normally puts the later one ahead.
func (s *State) BuildRestoration(r Restoration, pending *clustermap.Map) Command {
	entry, others := Command{Restore: &r}, []*clustermap.Map{s.Map, pending}
	if s.Pending != nil {
		others = append(others, s.Pending.Map)
		if operation := s.Pending.Operation; s.Pending.Map.Epoch != r.Map.Epoch {
			// The lost entries may have activated it. This replaces the refusal that applyRestoration records.
			operation.State, operation.Message = OperationPending, lostMessage
			entry.Operation = &operation
		}
	}
	if r.Settings.HasDigest() {
		r.Settings = nil
	}
	if r.Map.GetFormatVersion() >= clustermap.FormatVersion6 {
		r.Skip += 1 + uint32(r.Time.Unix())%skipPeriod
	}
	// Every node stores an operator's change before it is activated, so pending has the IDs that a lost one assigned.
	r.Map = r.Map.Derive(r.Map.Epoch)
	ids := &r.Map.LastIDs
	for _, other := range others {
		if other != nil {
			last := other.LastIDs
			*ids = clustermap.LastIDs{Pool: max(ids.Pool, last.Pool), Node: max(ids.Node, last.Node),
				Set: max(ids.Set, last.Set), Drive: max(ids.Drive, last.Drive), Run: max(ids.Run, last.Run)}
		}
	}
	// Drives are adopted without acknowledgements, and a set may know a run that a rolled-back node does not.
	ids.Drive, ids.Run = ids.Drive+clustermap.DriveID(r.countSkipped()), ids.Run+clustermap.RunID(r.countSkipped())
	return entry
}

func (r *Restoration) countSkipped() uint64 { return maxUnseenChanges + uint64(r.Skip) }

func (s *State) applyRestoration(r *Restoration) {
	if s.Pending != nil {
		operation := s.Pending.Operation
		if operation.State = OperationApplied; s.Pending.Map.Epoch != r.Map.Epoch {
			operation.State, operation.Message = OperationRefused, lostMessage
		}
		s.recordOperation(operation)
	}
	s.LastBucketID += clustermap.BucketID(r.StateVersion.Version - s.Version + r.countSkipped()) // a change creates at most one bucket
	s.Version = r.StateVersion.Version + r.countSkipped()
	s.LastEpoch = max(s.LastEpoch, r.StateVersion.MapEpoch, r.StateVersion.PendingEpoch) + clustermap.Epoch(r.countSkipped())
	s.Map, s.Settings = r.Map.Derive(s.LastEpoch), r.Settings.ContinueAfterLoss(1+r.countSkipped(), r.Map.GetFormatVersion())
	s.Pending, s.Handoffs, s.AreHandoffsLost = nil, nil, true
	s.IsRestorationUnconfirmed = r.Skip != 0

	active, last := s.Map.Run, s.GetLastRun()
	if active != nil && last != nil && last.ID == active.ID {
		return
	}
	if last != nil && last.State.IsActive() {
		s.updateLastRun(func(run *RunRecord) {
			run.State, run.Message, run.EndTime, run.EndedBy = RunStopped, lostMessage, r.Time, ClusterActor
		})
	}
	if active != nil {
		s.appendRun(NewRunRecord(s.Map, ClusterActor))
	}
}
