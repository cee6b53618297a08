package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// Releases up to format version 3 could apply log entries twice. Every command advances the position, so such a
// replica's position exceeds the others' at every later log index, as does that of a replica which has restored
// its snapshot. No healthy replica's can differ, because version IDs are made from it.
//
// So the voters compare their positions, and a replica serves only once enough of them have matched it:
//
//	format of its log   must match it                after a difference
//	up to 3             all voters                   none serves until an operator chooses one
//	4                   a quorum                     the same, because a majority may have diverged alike under version 3
//	from 5              a quorum                     one that differs from a quorum stops, and the quorum goes on
//
// Version 4 waits only briefly for an absent voter, because a rolling upgrade always has one. A set that serves nothing raises no format.

const (
	// followerComparisonInterval applies while all voters agree. The leader notices sooner that one has diverged.
	followerComparisonInterval = time.Minute
	// Any other comparison is repeated after these delays, which restart when the role, leader or membership changes.
	minComparisonDelay = 20 * time.Millisecond
	maxComparisonDelay = 5 * time.Second
	// absentVoterDelay lets voters that start together at format version 4 all be compared before any of them serves.
	absentVoterDelay = 2 * time.Second
	// comparisonTimeout is how long a voter whose reads hang delays the comparison with the others.
	comparisonTimeout = 2 * time.Second
)

// DivergenceMessage is logged when a comparison first finds a voter at another position.
const DivergenceMessage = "catalog replicas have applied different numbers of commands from one log"

// ErrDiverged stops a replica that differs from a quorum of the other voters. Its owner must replace it, and keep its files.
var ErrDiverged = errors.New("the catalog replica has applied another number of commands than a quorum of the voters")

// voterComparison is what a replica knows about the other voters. A published value is immutable.
type voterComparison struct {
	generation, loadCount uint64 // of the local state that was compared
	// offsets has each other voter's position minus the local one. That of a voter which no longer answers stays.
	offsets map[clustermap.NodeID]int64
	// isMatched means that enough voters have matched this state once. A later change of the voters does not end it.
	isMatched  bool
	quorumTime time.Time           // when a quorum first matched this state
	isDisputed bool                // a difference keeps the replica from serving
	awaited    []clustermap.NodeID // the voters without an offset, while all must match
	replaced   chan struct{}       // closed when the next value is published
}

// countVotersAt returns how many of offsets equal offset.
func countVotersAt(offsets map[clustermap.NodeID]int64, offset int64) (count int) {
	for _, other := range offsets {
		if other == offset {
			count++
		}
	}
	return count
}

// assessOffsets applies the table above to c, for a replica that is one of voterCount voters. It waits for each of required.
func (c *voterComparison) assessOffsets(voterCount int, format clustermap.FormatVersion, required []clustermap.NodeID) {
	equalCount := countVotersAt(c.offsets, 0)
	hasQuorum := equalCount+1 > voterCount/2
	c.isDisputed = equalCount < len(c.offsets) && (format < clustermap.FormatVersion5 || !hasQuorum)
	if !c.isMatched {
		c.awaited = slices.DeleteFunc(required, func(voter clustermap.NodeID) bool {
			_, isCompared := c.offsets[voter]
			return isCompared
		})
	}
	if hasQuorum && c.quorumTime.IsZero() {
		c.quorumTime = time.Now()
	}
	isEarly := format == clustermap.FormatVersion4 && len(c.offsets)+1 < voterCount && time.Since(c.quorumTime) < absentVoterDelay
	c.isMatched = c.isMatched || hasQuorum && len(c.awaited) == 0 && !isEarly
}

// checkUndisputed keeps a snapshot from replacing what may be the only intact catalog.
func (s *Set) checkUndisputed() error {
	if s.comparison.Load().isDisputed {
		return fmt.Errorf("%w: the replicas of set %d have diverged", catalog.ErrNoReplica, s.ID())
	}
	return nil
}

// needsEveryVoter reports whether the removal of a voter could end a dispute, or a wait, without an operator, and then delete its catalog.
func (s *Set) needsEveryVoter() bool {
	c := s.comparison.Load()
	return c.isDisputed || len(c.awaited) > 0
}

// checkVotersMatch returns an error unless the replica may answer from its state, or change it as the leader.
func (s *Set) checkVotersMatch() error {
	if c := s.comparison.Load(); !c.isDisputed && (!c.isMatched || c.loadCount != s.store.GetLoadCount()) {
		return fmt.Errorf("%w: the replica of set %d has not been compared with the other voters yet", catalog.ErrNoReplica, s.ID())
	}
	return s.checkUndisputed()
}

// ListUncomparedVoters returns the voters for which the set waits because its log is from before format version 4.
func (s *Set) ListUncomparedVoters() []clustermap.NodeID { return s.comparison.Load().awaited }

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
	index := slices.Index(status.Voters, s.node)
	if index >= 0 {
		others = slices.Concat(status.Voters[:index], status.Voters[index+1:])
	}
	next := &voterComparison{generation: status.Generation, loadCount: s.store.GetLoadCount(), replaced: make(chan struct{})}
	next.offsets = s.measureOffsets(others)
	if next.loadCount != s.store.GetLoadCount() {
		return false
	}
	format := s.store.GetFormatVersion()
	for _, offset := range next.offsets {
		if offset != 0 && format >= clustermap.FormatVersion5 && countVotersAt(next.offsets, offset) > len(status.Voters)/2 {
			s.group.Fail(fmt.Errorf("%w: their position minus its own is %d", ErrDiverged, offset))
		}
	}
	isComplete = len(next.offsets) == len(others)
	previous := s.comparison.Load()
	next.inheritResults(previous, others)
	for _, voter := range others {
		if offset := next.offsets[voter]; offset != 0 && offset != previous.offsets[voter] {
			s.logger.Error(DivergenceMessage, "voter", voter, "voter_minus_local", offset)
		}
	}
	if index >= 0 {
		// An eviction has given that replica up, and the leader is about to remove it.
		m := s.server.config.View.GetMap()
		required := slices.DeleteFunc(slices.Clone(others), func(voter clustermap.NodeID) bool { return rpc.IsFenced(m, voter) })
		// A new set's log starts at an old format too, and an override has given up the absent voters.
		if format >= clustermap.FormatVersion4 || s.store.GetPosition() == 0 || s.override.isPending() {
			required = nil
		}
		next.assessOffsets(len(status.Voters), format, required)
	}
	s.comparison.Store(next)
	close(previous.replaced)
	return isComplete
}

// inheritResults copies from previous what still holds for the local state.
func (c *voterComparison) inheritResults(previous *voterComparison, others []clustermap.NodeID) {
	if previous.loadCount != c.loadCount {
		return
	}
	c.isMatched, c.quorumTime = previous.isMatched, previous.quorumTime
	for voter, offset := range previous.offsets {
		if _, isMeasured := c.offsets[voter]; !isMeasured && previous.generation == c.generation && slices.Contains(others, voter) {
			c.offsets[voter] = offset
		}
	}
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
	ctx, cancel := context.WithTimeout(s.ctx, comparisonTimeout)
	defer cancel()
	err = s.group.CompareWithVoter(ctx, voter, func() error {
		progress, err := s.server.config.Client.ReadRawCopy(ctx, s.ID(), voter, statemachine.NewProgressQuery())
		if err != nil {
			return err
		}
		if err := s.group.ReadBarrier(ctx); err != nil { // applies all that the voter had applied
			return err
		}
		offset, err = s.store.ComputePositionOffset(progress)
		return err
	})
	return offset, err
}

// waitForMatch returns once the success of checkVotersMatch equals expected, or ctx has ended.
func (s *Set) waitForMatch(ctx context.Context, expected bool) error {
	for current := s.comparison.Load(); ctx.Err() == nil && (s.checkVotersMatch() == nil) != expected; current = s.comparison.Load() {
		select {
		case <-current.replaced:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// leadWhileVotersMatch runs lead during those parts of a term in which the replica may serve.
func (s *Set) leadWhileVotersMatch(termCtx context.Context, runServices func(context.Context, *Set)) {
	for s.waitForMatch(termCtx, true) == nil {
		ctx, cancel := context.WithCancel(termCtx)
		var leader sync.WaitGroup
		leader.Go(func() { s.lead(ctx, runServices) })
		_ = s.waitForMatch(termCtx, false) // The loop's condition handles the end of the term.
		cancel()
		leader.Wait()
	}
}
