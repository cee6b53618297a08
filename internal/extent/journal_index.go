package extent

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/poolstore/poolstore/internal/codec"
)

// journalSpan names the members whose journals each have all bytes from the end of the previous run to end.
type journalSpan struct {
	end      int64
	journals MemberSet
}

// journalIndex is a Packer's knowledge of which journals have an extent's tail, parity aside. It saves
// requests and never affects safety: a reader that these members cannot serve asks all others.
type journalIndex struct {
	// isCoded means that the journals have data pieces, not plain copies.
	isCoded bool

	mutex sync.RWMutex
	runs  []journalSpan // in offset order
}

// stagedSource names the journals to ask first for a span. The zero value names none.
type stagedSource struct {
	members MemberSet
	// hasCopies means that they have plain copies, which need not be the primary ones.
	hasCopies bool
}

// sourcePart is the source of the bytes from the end of the previous part to end.
type sourcePart struct {
	end int64
	stagedSource
}

// appendRuns adds runs that follow the last one.
func (x *journalIndex) appendRuns(runs ...journalSpan) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, run := range runs {
		if last := len(x.runs) - 1; last >= 0 && x.runs[last].journals == run.journals {
			x.runs[last].end = run.end
		} else {
			x.runs = append(x.runs, run)
		}
	}
}

// countRunsBelow returns how many runs end at or below offset. The caller holds mutex.
func (x *journalIndex) countRunsBelow(offset int64) int {
	return sort.Search(len(x.runs), func(index int) bool { return x.runs[index].end > offset })
}

// discardBelow forgets the runs that end at or below end.
func (x *journalIndex) discardBelow(end int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = append([]journalSpan(nil), x.runs[x.countRunsBelow(end):]...)
}

// listRuns returns the runs that overlap a span.
func (x *journalIndex) listRuns(start, end int64) []journalSpan {
	if start >= end {
		return nil
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Clone(x.runs[x.countRunsBelow(start):min(x.countRunsBelow(end-1)+1, len(x.runs))])
}

// planSources divides a span into few parts, so that no byte is fetched twice. A part of plain copies has one
// member: local if it can, and otherwise one that is not among avoided.
func (x *journalIndex) planSources(start, end int64, local, avoided MemberSet) (parts []sourcePart) {
	for _, run := range x.listRuns(start, end) {
		candidates, last := run.journals, len(parts)-1
		if !x.isCoded {
			candidates = cmp.Or(candidates&local, candidates&^avoided, candidates)
		}
		switch {
		case last >= 0 && x.isCoded:
			parts[last].end, parts[last].members = run.end, parts[last].members|candidates
		case last >= 0 && parts[last].members&candidates != 0:
			parts[last].end, parts[last].members = run.end, parts[last].members&candidates
		default:
			parts = append(parts, sourcePart{run.end, stagedSource{candidates, !x.isCoded}})
		}
	}
	for index, part := range parts {
		if part.hasCopies {
			parts[index].members &= -part.members // the lowest one
		}
	}
	return parts
}

// selectSource returns the members of all parts of planSources.
func (x *journalIndex) selectSource(start, end int64, local, avoided MemberSet) stagedSource {
	source := stagedSource{hasCopies: !x.isCoded}
	for _, part := range x.planSources(start, end, local, avoided) {
		source.members |= part.members
	}
	return source
}

// appendTo appends the wire encoding of s.
func (s stagedSource) appendTo(dst []byte) []byte {
	return codec.AppendBool(codec.AppendUvarint(dst, s.members), s.hasCopies)
}

// readStagedSource is the inverse of appendTo.
func readStagedSource(reader *codec.Reader) stagedSource {
	return stagedSource{MemberSet(reader.Uvarint()), reader.Bool()}
}
