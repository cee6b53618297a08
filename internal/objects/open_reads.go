package objects

import (
	"maps"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
)

// readState is what the end of a decommission must know about one read. At most one field is not zero.
type readState struct {
	// set holds the body, and the read has not learned of its version's move or deletion.
	set clustermap.SetID
	// deletedFromPool is the draining or retired pool with the only copy of the read's deleted version.
	deletedFromPool string
}

// openReads counts the node's reads by their state. The zero value is empty.
type openReads struct {
	mutex  sync.Mutex
	counts map[readState]int
}

// changeReadState moves one read from previous to next. The zero state is not counted.
func (s *Service) changeReadState(previous, next readState) {
	reads := &s.openReads
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	if reads.counts == nil {
		reads.counts = map[readState]int{}
	}
	if next != (readState{}) {
		reads.counts[next]++
	}
	if next.deletedFromPool != "" {
		s.faults.SetReport(fault.Report{
			Kind: fault.PoolStillRead, Subject: next.deletedFromPool, IsAdvice: true,
			Cause:  "a GET is reading a version that has been deleted since it began",
			Remedy: "keep the pool's nodes running until this ends, or that GET fails; no stored version depends on it",
		})
	}
	if reads.counts[previous] > 1 {
		reads.counts[previous]--
		return
	}
	delete(reads.counts, previous)
	if previous.deletedFromPool != "" {
		s.faults.ClearReport(fault.PoolStillRead, previous.deletedFromPool)
	}
}

// ListReadSets returns the sets from which the node reads a version without knowing of its move or deletion.
// A read of a deleted version is in the node's faults before it leaves this list.
func (s *Service) ListReadSets() (sets []clustermap.SetID) {
	s.openReads.mutex.Lock()
	defer s.openReads.mutex.Unlock()
	for state := range maps.Keys(s.openReads.counts) {
		if state.set != 0 {
			sets = append(sets, state.set)
		}
	}
	slices.Sort(sets)
	return sets
}
