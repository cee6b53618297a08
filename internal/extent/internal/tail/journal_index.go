package tail

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
)

// JournalSpan names the members whose journals each have all bytes from the end of the previous run to end.
type JournalSpan struct {
	End      int64
	Journals base.MemberSet
}

// JournalIndex is a Packer's knowledge of which journals have an extent's tail, parity aside. It saves
// requests and never affects safety: a reader that these members cannot serve asks all others.
type JournalIndex struct {
	// IsCoded means that the journals have data pieces, not plain copies.
	IsCoded bool

	mutex sync.RWMutex
	runs  []JournalSpan // in offset order
}

// Source names the journals to ask first for a span. The zero value names none.
type Source struct {
	Members base.MemberSet
	// HasCopies means that they have plain copies, which need not be the primary ones.
	HasCopies bool
}

// SourcePart is the source of the bytes from the end of the previous part to end.
type SourcePart struct {
	End int64
	Source
}

// AppendRuns adds runs that follow the last one.
func (x *JournalIndex) AppendRuns(runs ...JournalSpan) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, run := range runs {
		if last := len(x.runs) - 1; last >= 0 && x.runs[last].Journals == run.Journals {
			x.runs[last].End = run.End
		} else {
			x.runs = append(x.runs, run)
		}
	}
}

// countRunsBelow returns how many runs end at or below offset. The caller holds mutex.
func (x *JournalIndex) countRunsBelow(offset int64) int {
	return sort.Search(len(x.runs), func(index int) bool { return x.runs[index].End > offset })
}

// DiscardBelow forgets the runs that end at or below end.
func (x *JournalIndex) DiscardBelow(end int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = append([]JournalSpan(nil), x.runs[x.countRunsBelow(end):]...)
}

// ListRuns returns the runs that overlap a span.
func (x *JournalIndex) ListRuns(start, end int64) []JournalSpan {
	if start >= end {
		return nil
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Clone(x.runs[x.countRunsBelow(start):min(x.countRunsBelow(end-1)+1, len(x.runs))])
}

// PlanSources divides a span into few parts, so that no byte is fetched twice. A part of plain copies has one
// member: local if it can, and otherwise one that is not among avoided.
func (x *JournalIndex) PlanSources(start, end int64, local, avoided base.MemberSet) (parts []SourcePart) {
	for _, run := range x.ListRuns(start, end) {
		candidates, last := run.Journals, len(parts)-1
		if !x.IsCoded {
			candidates = cmp.Or(candidates&local, candidates&^avoided, candidates)
		}
		switch {
		case last >= 0 && x.IsCoded:
			parts[last].End, parts[last].Members = run.End, parts[last].Members|candidates
		case last >= 0 && parts[last].Members&candidates != 0:
			parts[last].End, parts[last].Members = run.End, parts[last].Members&candidates
		default:
			parts = append(parts, SourcePart{run.End, Source{candidates, !x.IsCoded}})
		}
	}
	for index, part := range parts {
		if part.HasCopies {
			parts[index].Members &= -part.Members // the lowest one
		}
	}
	return parts
}

// SelectSource returns the members of all parts of PlanSources.
func (x *JournalIndex) SelectSource(start, end int64, local, avoided base.MemberSet) Source {
	source := Source{HasCopies: !x.IsCoded}
	for _, part := range x.PlanSources(start, end, local, avoided) {
		source.Members |= part.Members
	}
	return source
}

// AppendTo appends the wire encoding of s.
func (s Source) AppendTo(dst []byte) []byte {
	return codec.AppendBool(codec.AppendUvarint(dst, s.Members), s.HasCopies)
}

// ReadSource is the inverse of AppendTo.
func ReadSource(reader *codec.Reader) Source {
	return Source{base.MemberSet(reader.Uvarint()), reader.Bool()}
}
