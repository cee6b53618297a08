package extent

import (
	"math/bits"
	"sort"
	"sync"
)

// holderRun names the members whose journals each have all bytes from the end of the previous run to end.
type holderRun struct {
	end     int64
	holders MemberSet
}

// holderIndex is a Packer's knowledge of which journals have an extent's tail, parity aside. It saves
// requests and never affects safety: a reader that these members cannot serve asks all others.
type holderIndex struct {
	// isCoded means that the holders have data pieces, not plain copies.
	isCoded bool

	mutex sync.RWMutex
	runs  []holderRun // in offset order
}

// stagedSource names the journals to ask first for a span. The zero value names none.
type stagedSource struct {
	members MemberSet
	// hasCopies means that they have plain copies, which need not be the primary ones.
	hasCopies bool
}

func (x *holderIndex) appendRuns(runs ...holderRun) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, run := range runs {
		if last := len(x.runs) - 1; last >= 0 && x.runs[last].holders == run.holders {
			x.runs[last].end = run.end
		} else {
			x.runs = append(x.runs, run)
		}
	}
}

// countRunsBelow returns how many runs end at or below offset. The caller holds mutex.
func (x *holderIndex) countRunsBelow(offset int64) int {
	return sort.Search(len(x.runs), func(index int) bool { return x.runs[index].end > offset })
}

func (x *holderIndex) discardBelow(end int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = append([]holderRun(nil), x.runs[x.countRunsBelow(end):]...)
}

// visitRuns passes the holders of each run that overlaps a span to visit.
func (x *holderIndex) visitRuns(start, end int64, visit func(MemberSet)) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for index := x.countRunsBelow(start); index < len(x.runs) && start < end; index++ {
		visit(x.runs[index].holders)
		start = x.runs[index].end
	}
}

// selectSource returns few members that together have a span. Among copies it prefers those of preferred.
func (x *holderIndex) selectSource(start, end int64, preferred MemberSet) stagedSource {
	source := stagedSource{hasCopies: !x.isCoded}
	x.visitRuns(start, end, func(holders MemberSet) {
		if holders&source.members != 0 {
			return
		}
		if holders&preferred != 0 {
			holders &= preferred
		}
		source.members.Add(bits.TrailingZeros64(uint64(holders)))
	})
	return source
}
