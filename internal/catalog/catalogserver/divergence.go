package catalogserver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/wait"
)

// Releases up to format version 3 could apply log entries twice. Every command advances the position, so such a
// replica's position exceeds the others' at every later log index, as does that of a replica which has restored
// its snapshot. No healthy replica's can differ, because version IDs are made from it.

const (
	// followerComparisonInterval applies while all voters agree. The leader notices sooner that one has diverged.
	followerComparisonInterval = time.Minute
	// Any other comparison is repeated after these delays, which restart when the role, leader or membership changes.
	minComparisonDelay = 20 * time.Millisecond
	maxComparisonDelay = 5 * time.Second
)

// DivergenceMessage is logged when a comparison first finds a voter at another position.
const DivergenceMessage = "catalog replicas have applied different numbers of commands from one log"

// voterComparison is what a replica knows about the other voters. A published value is immutable.
type voterComparison struct {
	generation, loadCount uint64 // of the local state that was compared
	// offsets has each other voter's position minus the local one. That of a voter which no longer answers stays.
	offsets  map[clustermap.NodeID]int64
	replaced chan struct{} // closed when the next value is published
}

// assessIntegrity finds the local replica diverged if it has applied more commands than another voter. A majority
// with one position is exempt: it has probably led, and the others then lack the writes that it acknowledged.
func (c *voterComparison) assessIntegrity(voterCount int) replica.Integrity {
	equalCount, isAhead := 1, false
	for _, offset := range c.offsets {
		if isAhead = isAhead || offset < 0; offset == 0 {
			equalCount++
		}
	}
	switch {
	case isAhead && equalCount <= voterCount/2:
		return replica.IntegrityDiverged
	case len(c.offsets) == 0 && voterCount != 1:
		return replica.IntegrityUnknown
	}
	return replica.IntegrityAccepted
}

// ListDivergedVoters returns the voters, this one included, that have applied more commands than another from the same log.
func (s *Set) ListDivergedVoters() []clustermap.NodeID {
	offsets := map[clustermap.NodeID]int64{s.node: 0}
	maps.Copy(offsets, s.comparison.Load().offsets)
	lowest := slices.Min(slices.Collect(maps.Values(offsets)))
	maps.DeleteFunc(offsets, func(_ clustermap.NodeID, offset int64) bool { return offset == lowest })
	return slices.Sorted(maps.Keys(offsets))
}

// watchDivergence compares the replica with the other voters until the set is closed.
func (s *Set) watchDivergence() {
	backoff := wait.Backoff{Min: minComparisonDelay, Max: maxComparisonDelay}
	for s.ctx.Err() == nil {
		groupChanged, delay := s.group.Changed(), followerComparisonInterval
		if isComplete := s.compareVoters(); !isComplete || s.group.IsLeader() || len(s.ListDivergedVoters()) > 0 {
			delay = backoff.NextDelay()
		}
		select {
		case <-groupChanged:
			backoff.Reset()
		case <-time.After(delay):
		case <-s.ctx.Done():
		}
	}
}

// compareVoters publishes a new comparison, and reports whether it has measured the offset of every other voter.
func (s *Set) compareVoters() (isComplete bool) {
	status := s.group.GetStatus()
	var others []clustermap.NodeID
	if index := slices.Index(status.Voters, s.node); index >= 0 {
		others = slices.Concat(status.Voters[:index], status.Voters[index+1:])
	}
	next := &voterComparison{generation: status.Generation, loadCount: s.store.GetLoadCount(), replaced: make(chan struct{})}
	next.offsets = s.measureOffsets(others)
	if next.loadCount != s.store.GetLoadCount() {
		return false
	}
	isComplete = len(next.offsets) == len(others)
	previous := s.comparison.Load()
	if previous.generation == next.generation && previous.loadCount == next.loadCount {
		for voter, offset := range previous.offsets {
			if _, isMeasured := next.offsets[voter]; !isMeasured && slices.Contains(others, voter) {
				next.offsets[voter] = offset
			}
		}
	}
	for _, voter := range others {
		if offset := next.offsets[voter]; offset != 0 && offset != previous.offsets[voter] {
			s.logger.Error(DivergenceMessage, "voter", voter, "voter_minus_local", offset)
		}
	}
	s.group.SetIntegrity(next.assessIntegrity(len(status.Voters)))
	s.comparison.Store(next)
	close(previous.replaced)
	return isComplete
}

// measureOffsets omits the voters that cannot be compared now.
func (s *Set) measureOffsets(voters []clustermap.NodeID) map[clustermap.NodeID]int64 {
	offsets := map[clustermap.NodeID]int64{}
	if len(voters) == 0 || s.group.ReadBarrier(s.ctx) != nil {
		return offsets
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, voter := range voters {
		calls.Go(func() {
			offset, err := s.measureOffset(voter)
			if err != nil {
				s.logger.Debug("cannot compare the catalog replica", "voter", voter, "error", err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			offsets[voter] = offset
		})
	}
	calls.Wait()
	return offsets
}

func (s *Set) measureOffset(voter clustermap.NodeID) (offset int64, err error) {
	err = s.group.CompareWithVoter(s.ctx, voter, func() error {
		progress, err := s.server.config.Client.ReadRawCopy(s.ctx, s.ID(), voter, statemachine.NewProgressQuery())
		if err != nil {
			return err
		}
		if err := s.group.ReadBarrier(s.ctx); err != nil { // applies all that the voter had applied
			return err
		}
		offset, err = s.store.ComputePositionOffset(progress)
		return err
	})
	return offset, err
}

// waitForDivergence returns once Group.HasDiverged equals expected, or ctx has ended.
func (s *Set) waitForDivergence(ctx context.Context, expected bool) error {
	for current := s.comparison.Load(); ctx.Err() == nil && s.group.HasDiverged() != expected; current = s.comparison.Load() {
		select {
		case <-current.replaced:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// leadUnlessDiverged runs lead during those parts of a term in which the replica does not count as diverged.
func (s *Set) leadUnlessDiverged(termCtx context.Context, runServices func(context.Context, *Set)) {
	for s.waitForDivergence(termCtx, false) == nil {
		ctx, cancel := context.WithCancel(termCtx)
		var leader sync.WaitGroup
		leader.Go(func() { s.lead(ctx, runServices) })
		_ = s.waitForDivergence(termCtx, true) // The loop's condition handles the end of the term.
		cancel()
		leader.Wait()
	}
}
