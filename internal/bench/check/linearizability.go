package check

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/bench/history"
)

// maxSearchOperations bounds the memory of one search, which is quadratic.
const maxSearchOperations = 5000

const maxSearchSteps = 2_000_000

// versionList is the sequential specification's state: a key's versions, oldest first.
type versionList []*version

// transition applies one operation, and reports whether its recorded result is possible.
type transition func(versionList) (bool, versionList)

// checkLinearizability searches for one order of a key's writes, deletes and
// reads that respects real time and ends in the final listing.
func (c *checker) checkLinearizability(key history.Key, final *history.Event) {
	operations := c.keys[key].listOperations(final)
	switch searchOrder(operations, c.options.Linearizability) {
	case porcupine.Ok:
		c.result.LinearizableKeys++
	case porcupine.Unknown:
		c.result.UndecidedKeys++
	default:
		c.reportViolation(NotLinearizable, history.Identity{Key: key}, final,
			"no order explains the key's %d operations", len(operations))
	}
}

// listOperations returns the key's history. The Input of each operation is its transition.
// The Output of a read is that read, and the Output of a delete is its version.
//
// Writes with unknown outcomes that no response ever showed are left out: no
// client could delete them, so they never took effect. The same holds for
// unknown deletes of versions that are still listed.
func (state *keyState) listOperations(final *history.Event) []porcupine.Operation {
	var operations []porcupine.Operation
	add := func(start, end int64, step transition) {
		operations = append(operations, porcupine.Operation{Input: step, Call: start, Return: end})
	}
	listedCount, lowestRank := 0, int64(never)
	for _, known := range state.versions {
		add(known.start, known.end, func(list versionList) (bool, versionList) { return known.applyWrite(list, lowestRank) })
		if known.deleteEnd != never {
			add(known.deleteStart, known.deleteEnd, known.applyDelete)
			operations[len(operations)-1].Output = known
		}
		if known.rank != 0 {
			listedCount, lowestRank = listedCount+1, min(lowestRank, known.rank)
		}
	}
	for _, current := range state.reads {
		add(current.Start, current.End, current.apply)
		operations[len(operations)-1].Output = current
	}
	add(final.Start, final.End, func(list versionList) (bool, versionList) {
		return len(list) == listedCount && !slices.ContainsFunc(list, func(v *version) bool { return v.rank == 0 }), list
	})
	return operations
}

// searchOrder is bounded in steps too, because a timeout does not expire in simulated time.
func searchOrder(operations []porcupine.Operation, timeout time.Duration) porcupine.CheckResult {
	if len(operations) > maxSearchOperations {
		return porcupine.Unknown
	}
	var stepCount atomic.Int64
	verdict := porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return versionList(nil) },
		Step: func(list, step, _ any) (bool, any) {
			if stepCount.Add(1) > maxSearchSteps {
				return false, list
			}
			return step.(transition)(list.(versionList))
		},
		Equal: func(a, b any) bool {
			stepCount.Add(1)
			return slices.Equal(a.(versionList), b.(versionList))
		},
	}, operations, timeout)
	if verdict == porcupine.Unknown || verdict == porcupine.Illegal && stepCount.Load() > maxSearchSteps {
		return searchWithEagerReads(operations, time.Now().Add(timeout))
	}
	return verdict
}

// searchWithEagerReads branches on writes and deletes only, where porcupine also tries every
// subset of the concurrent reads. A read changes nothing, so applying it at once loses no order.
// It returns Ok only after it has applied every transition in a valid order, so its pruning can hide no violation.
func searchWithEagerReads(operations []porcupine.Operation, deadline time.Time) porcupine.CheckResult {
	type branch struct {
		index int
		next  versionList
	}
	operations = slices.SortedFunc(slices.Values(operations),
		func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	applied, visited, numbers := make([]byte, len(operations)), map[xxh3.Uint128]bool{}, map[*version]uint16{}
	isLimitReached := func() bool { return len(visited) > maxSearchSteps || time.Now().After(deadline) }
	var search func(list versionList, remainingCount int) bool
	search = func(list versionList, remainingCount int) bool {
		expected, isFeasible := findExpectedVersions(operations, applied, list)
		if !isFeasible {
			return false
		}
		for _, v := range list {
			numbers[v] = cmp.Or(numbers[v], uint16(len(numbers)+1))
		}
		key := slices.Clone(applied)
		for _, v := range sortInterchangeable(list, expected, numbers) {
			key = binary.BigEndian.AppendUint16(key, numbers[v])
		}
		hash := xxh3.Hash128(key)
		if remainingCount == 0 || isLimitReached() || visited[hash] {
			return remainingCount == 0
		}
		visited[hash] = true
		var branches []branch
		for index, firstReturn := 0, int64(math.MaxInt64); index < len(operations) && operations[index].Call <= firstReturn; index++ {
			if applied[index] != 0 {
				continue
			}
			firstReturn = min(firstReturn, operations[index].Return)
			if isPossible, next := operations[index].Input.(transition)(list); isPossible && len(next) == len(list) {
				branches = []branch{{index, next}}
				break
			} else if isPossible {
				branches = append(branches, branch{index, next})
			}
		}
		for _, b := range branches {
			applied[b.index] = 1
			if search(b.next, remainingCount-1) {
				return true
			}
			applied[b.index] = 0
		}
		return false
	}
	switch {
	case search(nil, len(operations)):
		return porcupine.Ok
	case isLimitReached():
		return porcupine.Unknown
	}
	return porcupine.Illegal
}

// findExpectedVersions returns the listed versions that remaining reads found to be the latest.
// The list is not feasible if a remaining read found a version that is already deleted, or
// found one to be the latest that lies below a version that cannot be deleted before that read ends.
func findExpectedVersions(
	operations []porcupine.Operation, applied []byte, list versionList,
) (expected map[*version]bool, isFeasible bool) {
	// uncoveredAt is when all versions above a version can have been deleted.
	uncoveredAt, latestDelete := make(map[*version]int64, len(list)), int64(math.MinInt64)
	for _, v := range slices.Backward(list) {
		uncoveredAt[v] = latestDelete
		latestDelete = max(latestDelete, v.deleteStart)
		if v.deleteEnd == never {
			latestDelete = never
		}
	}
	expected, isDeleted := map[*version]bool{}, map[*version]bool{}
	for index := range operations {
		if v, isDelete := operations[index].Output.(*version); isDelete && applied[index] != 0 {
			isDeleted[v] = true
		}
	}
	for index := range operations {
		r, isRead := operations[index].Output.(read)
		if !isRead || applied[index] != 0 || r.Outcome != history.OK {
			continue
		}
		earliest, isListed := uncoveredAt[r.version]
		isExpected := isListed && r.Kind == history.ReadLatest
		if isDeleted[r.version] || isExpected && earliest > r.End {
			return nil, false
		}
		if isExpected {
			expected[r.version] = true
		}
	}
	return expected, true
}

// sortInterchangeable sorts each run of neighbours whose order no remaining read can observe,
// so that the search visits one permutation of the run.
func sortInterchangeable(list versionList, expected map[*version]bool, numbers map[*version]uint16) versionList {
	list = slices.Clone(list)
	isMarker := func(v *version) bool { return v.write.Flags.Has(history.Marker) }
	for start, end := 0, 1; start < len(list); start, end = end, end+1 {
		for end < len(list) && !expected[list[start]] && !expected[list[end]] && isMarker(list[start]) == isMarker(list[end]) {
			end++
		}
		slices.SortFunc(list[start:end], func(a, b *version) int { return cmp.Compare(numbers[a], numbers[b]) })
	}
	return list
}

// applyWrite admits versions of the final listing only in that listing's order,
// without gaps. This checks the order, and keeps the search from trying every
// permutation of concurrent writes.
func (v *version) applyWrite(list versionList, lowestRank int64) (bool, versionList) {
	nextRank := lowestRank
	for _, previous := range slices.Backward(list) {
		if previous.rank != 0 {
			nextRank = previous.rank + 1
			break
		}
	}
	if v.rank != 0 && v.rank != nextRank {
		return false, list
	}
	return true, append(slices.Clip(list), v)
}

func (v *version) applyDelete(list versionList) (bool, versionList) {
	index := slices.Index(list, v)
	if index < 0 {
		return false, list
	}
	return true, slices.Concat(list[:index], list[index+1:])
}

func (r read) apply(list versionList) (bool, versionList) {
	switch {
	case r.Kind == history.ReadVersion:
		return slices.Contains(list, r.version) == (r.Outcome == history.OK), list
	case len(list) == 0:
		return r.version == nil, list
	case r.version == nil:
		return list[len(list)-1].write.Flags.Has(history.Marker), list
	default:
		return list[len(list)-1] == r.version, list
	}
}
