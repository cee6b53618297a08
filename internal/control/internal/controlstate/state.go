package controlstate

import (
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// Retention limits of the replicated state. The oldest entries are dropped first. From format version 6,
// appendOperation and appendRun keep those beyond the limit on which a report or a pending change depends.
const (
	maxOperations = 2000
	maxRuns       = 500
)

// State is the control group's replicated state. A published value is immutable:
// applying a command copies whatever it changes.
type State struct {
	// Coordinator is the token of the only coordinator whose commands are applied.
	// The coordinator computes every transition from the state that it has read, so
	// a command of a deposed one must have no effect.
	Coordinator string `json:"Coordinator"`
	// Version increases whenever Map, Pending or Settings changes.
	Version      uint64              `json:"Version"`
	Map          *clustermap.Map     `json:"Map"`
	Pending      *MapChange          `json:"Pending"`   // logged, and neither activated nor aborted
	LastEpoch    clustermap.Epoch    `json:"LastEpoch"` // includes aborted epochs, which are never reused
	Handoffs     []Handoff           `json:"Handoffs"`  // unfinished
	Settings     *settings.Settings  `json:"Settings"`
	LastBucketID clustermap.BucketID `json:"LastBucketID"`
	Operations   []Operation         `json:"Operations"` // operator commands and automatic changes
	// BucketOperations only deduplicates retries. It is separate so that S3
	// traffic cannot push operator commands out of the history.
	BucketOperations []Operation   `json:"BucketOperations"`
	BucketRetries    BucketRetries `json:"BucketRetries,omitzero"`
	Runs             []RunRecord   `json:"Runs"`
	// IncomingSettings has the pages that precede a Restoration.
	IncomingSettings *settings.Settings `json:"IncomingSettings,omitempty"`
	// AreHandoffsLost is set from a restoration until Handoffs is rebuilt from the sets.
	AreHandoffsLost bool `json:"AreHandoffsLost,omitempty"`
	// IsRestorationUnconfirmed is set from a restoration until no set is known to be ahead of it. It needs format version 6.
	IsRestorationUnconfirmed bool `json:"IsRestorationUnconfirmed,omitempty"`
	// WitnessedCommits is a log index that each set is known to have committed.
	WitnessedCommits map[clustermap.SetID]uint64 `json:"WitnessedCommits"`
	// WitnessedHistories has the CommitMark.HistoryID of each such index, from format version 4 on.
	WitnessedHistories map[clustermap.SetID]uint64 `json:"WitnessedHistories,omitempty"`
	// WitnessedPositions has the CommitMark.Position of each such index, from format version 4 on.
	WitnessedPositions map[clustermap.SetID]uint64 `json:"WitnessedPositions,omitempty"`
	// WitnessedGenerations has the generation of each such index, from format version 3 on.
	WitnessedGenerations map[clustermap.SetID]uint64                       `json:"WitnessedGenerations,omitempty"`
	Imports              map[clustermap.BucketID]clustermap.ImportProgress `json:"Imports,omitempty"`
	// SetStatistics lets a new leader show the last known figures of a set that does not answer.
	SetStatistics map[clustermap.SetID]SetStatistics `json:"SetFigures,omitempty"`

	Traffic TrafficLedger `json:"Traffic,omitzero"`
}

// MapChange is a new map with everything that its activation records, so that a
// new leader can decide a change that its predecessor logged.
type MapChange struct {
	Map       *clustermap.Map `json:"Map"`
	Operation Operation       `json:"Operation"`
	Run       *RunRecord      `json:"Run,omitempty"` // the run that starts
	RunEnd    *RunEnd         `json:"RunEnd,omitempty"`
}

// Command is one log entry. Every field that is set is applied, atomically.
type Command struct {
	Coordinator string                                     `json:"Coordinator"`
	TakeOver    bool                                       `json:"TakeOver,omitempty"`
	Restore     *Restoration                               `json:"Restore,omitempty"`
	Rebuilt     *RebuiltHandoffs                           `json:"Rebuilt,omitempty"`
	Propose     *MapChange                                 `json:"Propose,omitempty"`
	Activate    bool                                       `json:"Activate,omitempty"`
	Abort       bool                                       `json:"Abort,omitempty"`
	Sealed      *SealOutcome                               `json:"Sealed,omitempty"`
	Acquired    *AcquireOutcome                            `json:"Acquired,omitempty"`
	Settings    *settings.Settings                         `json:"Settings,omitempty"`
	Operation   *Operation                                 `json:"Operation,omitempty"`
	Progress    map[clustermap.SetID]clustermap.WalkReport `json:"Progress,omitempty"`
	Measurement *RunMeasurement                            `json:"Measurement,omitempty"`
	Import      *ImportUpdate                              `json:"Import,omitempty"`
	Commits     map[clustermap.SetID]uint64                `json:"Commits,omitempty"`
	Histories   map[clustermap.SetID]uint64                `json:"Histories,omitempty"`
	Positions   map[clustermap.SetID]uint64                `json:"Positions,omitempty"`
	Generations map[clustermap.SetID]uint64                `json:"Generations,omitempty"`
	Statistics  map[clustermap.SetID]SetStatistics         `json:"Figures,omitempty"`

	Traffic *TrafficUpdate `json:"Traffic,omitempty"` // needs format version 5

	// LostBodies are added to the last run. They need format version 5.
	LostBodies []LostBody `json:"LostBodies,omitempty"`

	// In the log, SettingsDelta replaces Settings that have a digest. It needs format version 5.
	SettingsDelta []byte `json:"SettingsDelta,omitempty"`
	// SettingsPage is a delta of State.IncomingSettings. It needs format version 5.
	SettingsPage     []byte             `json:"SettingsPage,omitempty"`
	incomingSettings *settings.Settings // the result of SettingsPage
}

// ApplyCommand returns the state after c, and false if c's coordinator is deposed.
func (s *State) ApplyCommand(c *Command) (*State, bool) {
	if !c.TakeOver && c.Coordinator != s.Coordinator {
		return s, false
	}
	next := *s
	next.Coordinator = c.Coordinator
	if c.TakeOver || c.Restore != nil || c.incomingSettings != nil {
		next.IncomingSettings = c.incomingSettings
	}
	if c.Restore != nil {
		next.applyRestoration(c.Restore)
	}
	if c.Rebuilt != nil {
		next.Handoffs, next.AreHandoffsLost, next.IsRestorationUnconfirmed = c.Rebuilt.Handoffs, false, false
	}
	if c.Propose != nil {
		next.Pending, next.LastEpoch = c.Propose, c.Propose.Map.Epoch
		next.recordOperation(c.Propose.Operation)
	}
	if c.Activate {
		next.activatePending()
	}
	if c.Abort {
		next.Pending = nil
	}
	if c.Settings != nil {
		next.Settings = c.Settings
		for _, bucket := range settings.Buckets.ListChanged(c.Settings, s.Settings) {
			next.LastBucketID = max(next.LastBucketID, bucket.ID)
		}
	}
	if next.Map != s.Map || next.Pending != s.Pending || next.Settings != s.Settings {
		next.Version++
	}
	if c.Sealed != nil {
		next.Handoffs = c.Sealed.applyTo(next.Handoffs)
	}
	if c.Acquired != nil {
		next.Handoffs = c.Acquired.applyTo(next.Handoffs)
	}
	if c.Operation != nil {
		next.recordOperation(*c.Operation)
	}
	if c.Progress != nil {
		next.updateLastRun(func(run *RunRecord) {
			moved, highest := run.Total.Moved, &run.RolledBackMoved
			run.mergeReports(c.Progress)
			if s.GetLoggedFormatVersion() >= clustermap.FormatVersion4 && (run.Total.Moved.Versions < moved.Versions || run.Total.Moved.Bytes < moved.Bytes) {
				highest.Versions, highest.Bytes = max(highest.Versions, moved.Versions), max(highest.Bytes, moved.Bytes)
			}
			if s.GetLoggedFormatVersion() < clustermap.FormatVersion3 {
				run.advanceVersionProgress(len(next.Map.ListLiveSets()))
			}
		})
	}
	if c.Measurement != nil {
		next.updateLastRun(func(run *RunRecord) { run.applyMeasurement(c.Measurement) })
	}
	if c.LostBodies != nil {
		next.updateLastRun(func(run *RunRecord) { run.LostBodies = run.LostBodies.addVersions(c.LostBodies) })
	}
	if c.Import != nil {
		next.applyImportUpdate(c.Import)
	}
	if c.Commits != nil {
		next.WitnessedCommits, next.WitnessedGenerations = maps.Clone(c.Commits), maps.Clone(c.Generations)
		next.WitnessedHistories, next.WitnessedPositions = maps.Clone(c.Histories), maps.Clone(c.Positions)
	}
	if c.Traffic != nil {
		next.Traffic = s.Traffic.applyUpdate(c.Traffic)
	}
	if c.Statistics != nil {
		next.SetStatistics = maps.Clone(c.Statistics)
	}
	return &next, true
}

// GetWitnessedMark returns the latest position that set is known to have committed.
func (s *State) GetWitnessedMark(set clustermap.SetID) clustermap.CommitMark {
	return clustermap.CommitMark{Generation: s.WitnessedGenerations[set], Index: s.WitnessedCommits[set],
		HistoryID: s.WitnessedHistories[set], Position: s.WitnessedPositions[set]}
}

func (s *State) activatePending() {
	change := s.Pending
	s.Handoffs = slices.Concat(s.Handoffs, listHandoffs(s.Map, change.Map))
	if change.Operation.Kind == KindPoolRemove && s.GetLoggedFormatVersion() >= clustermap.FormatVersion4 {
		s.recordPoolMachines()
	}
	s.Map, s.Pending = change.Map, nil
	if end := change.RunEnd; end != nil {
		s.updateLastRun(func(run *RunRecord) {
			run.State, run.Message, run.EndTime, run.EndedBy = end.State, end.Message, change.Operation.Time, change.Operation.Actor
		})
	}
	if change.Operation.Kind.IsAbandonment() {
		s.recordAbandonments()
	}
	if change.Run != nil {
		s.updateLastRun(func(run *RunRecord) { run.Reports = nil })
		s.appendRun(*change.Run)
		s.dropOldestIntervals()
	}
	operation := change.Operation
	operation.State = OperationApplied
	s.recordOperation(operation)
}

// recordPoolMachines adds to each run the nodes of its pool that were replaced or have moved since its start.
func (s *State) recordPoolMachines() {
	s.Runs = slices.Clone(s.Runs)
	for index := range s.Runs {
		run := &s.Runs[index]
		for _, machine := range ListPoolMachines(s.Map, run.ListPools()...) {
			if !slices.Contains(run.PoolMachines, machine) {
				run.PoolMachines = append(slices.Clip(run.PoolMachines), machine)
			}
		}
	}
}

func (s *State) updateLastRun(update func(*RunRecord)) {
	if len(s.Runs) > 0 {
		s.Runs = slices.Clone(s.Runs)
		update(&s.Runs[len(s.Runs)-1])
	}
}

// GetLastRun returns the active or last run, or nil.
func (s *State) GetLastRun() *RunRecord {
	if len(s.Runs) == 0 {
		return nil
	}
	return &s.Runs[len(s.Runs)-1]
}

func (s *State) recordOperation(operation Operation) {
	list := &s.Operations
	if operation.Kind.IsBucketChange() {
		list = &s.BucketOperations
		s.BucketRetries.recordAttempt(operation.Attempt, operation.Time)
	}
	others := slices.DeleteFunc(slices.Clone(*list), func(other Operation) bool { return other.ID == operation.ID })
	// Any access key can sign out without limit, which must not displace the commands of operators.
	if len(others) >= maxOperations && s.Map != nil && s.Map.GetFormatVersion() >= clustermap.FormatVersion6 {
		if index := slices.IndexFunc(others, func(other Operation) bool { return other.Kind == KindSessionEnd && !other.IsUnconfirmed() }); index >= 0 {
			others = slices.Delete(others, index, index+1)
		}
	}
	*list = s.appendOperation(others, operation)
}

// appendOperation may modify list.
func (s *State) appendOperation(list []Operation, operation Operation) []Operation {
	if len(list) < maxOperations || operation.Kind.IsBucketChange() || s.GetLoggedFormatVersion() < clustermap.FormatVersion6 {
		return appendBounded(list, operation, maxOperations) // CanRecordBucketChange protects a pending change of a bucket.
	}
	oldCount := len(list) + 1 - maxOperations
	needed := slices.DeleteFunc(list[:oldCount], func(old Operation) bool {
		return !old.IsUnconfirmed() && (!old.isSetOverride() || len(s.Runs) == 0 || old.Time.Before(s.Runs[0].StartTime))
	})
	return slices.Concat(needed, list[oldCount:], []Operation{operation})
}

func (s *State) appendRun(run RunRecord) {
	recent := appendBounded(s.Runs, run, maxRuns)
	old := s.Runs[:len(s.Runs)+1-len(recent)]
	// The report of a pool sums all of its runs.
	first := slices.IndexFunc(old, func(old RunRecord) bool { return slices.ContainsFunc(recent, old.sharesPool) })
	if s.Runs = recent; first >= 0 && s.GetLoggedFormatVersion() >= clustermap.FormatVersion6 {
		s.Runs = slices.Concat(old[first:], recent)
	}
}

// FindOperation looks a command up by its ID.
func (s *State) FindOperation(id string) (Operation, bool) {
	for _, list := range [][]Operation{s.Operations, s.BucketOperations} {
		if index := slices.IndexFunc(list, func(operation Operation) bool { return operation.ID == id }); index >= 0 {
			return list[index], true
		}
	}
	return Operation{}, false
}

// ListPendingChanges returns the changes of the settings that some set may not have applied yet.
func (s *State) ListPendingChanges() (pending []Operation) {
	for _, list := range [][]Operation{s.Operations, s.BucketOperations} {
		for _, operation := range list {
			if operation.IsUnconfirmed() {
				pending = append(pending, operation)
			}
		}
	}
	return pending
}

// FindPendingChanges returns those of ListPendingChanges whose subject has the type of kind's, and is subject unless that is empty.
func (s *State) FindPendingChanges(kind OperationKind, subject string) []Operation {
	return slices.DeleteFunc(s.ListPendingChanges(), func(operation Operation) bool {
		return operation.Kind.getSubjectType() != kind.getSubjectType() || subject != "" && operation.Subject != subject
	})
}

// CanRecordBucketChange reports whether another bucket change would displace no pending one.
func (s *State) CanRecordBucketChange() bool {
	return len(s.BucketOperations) < maxOperations || !s.BucketOperations[0].IsUnconfirmed()
}

// appendBounded returns a new slice of the last limit items of list and item.
func appendBounded[T any](list []T, item T, limit int) []T {
	return slices.Concat(list[max(0, len(list)+1-limit):], []T{item})
}

// GetFormatVersion returns the active version, which selects what the control leader writes.
func (s *State) GetFormatVersion() clustermap.FormatVersion {
	return max(s.GetLoggedFormatVersion(), clustermap.OldestActiveFormatVersion)
}

// GetLoggedFormatVersion returns the version that the control log has reached, which selects how an entry is applied.
// In the log of an earlier release, it can be below the active version until the next map change.
func (s *State) GetLoggedFormatVersion() clustermap.FormatVersion {
	if s.Map == nil {
		return clustermap.BaseFormatVersion
	}
	return s.Map.GetRecordedFormatVersion()
}

// ListRequiredNodes returns the nodes that are members both before and after the pending map.
// Joining servers receive only an activated map, so an abort leaves them waiting, unchanged.
func (s *State) ListRequiredNodes() []clustermap.Node {
	return slices.DeleteFunc(s.Map.ListMemberNodes(), func(node clustermap.Node) bool {
		return !s.Pending.Map.IsMember(node.ID)
	})
}

// StateVersion identifies what a node holds. Epochs and revisions are never reused, so
// equal numbers mean equal content.
type StateVersion struct {
	Version          uint64           `json:"Version"`
	MapEpoch         clustermap.Epoch `json:"MapEpoch"`
	PendingEpoch     clustermap.Epoch `json:"PendingEpoch"` // zero if no map is undecided
	SettingsRevision uint64           `json:"SettingsRevision"`
	SettingsDigest   uint64           `json:"SettingsDigest,omitempty"`
	// IncomingSettings is the progress of a transfer in pages, in a node's statement of what it holds.
	IncomingSettings settings.Position `json:"IncomingSettings,omitzero"`
}

// SetStatistics are the measured figures of a set that the control group logs.
type SetStatistics struct {
	Stored         clustermap.VersionCounts `json:"Stored"`
	Sealed         clustermap.VersionCounts `json:"Sealed"`
	AvailableBytes int64                    `json:"AvailableBytes"`
	Time           time.Time                `json:"Time"` // by the clock of the leader that measured them
}
