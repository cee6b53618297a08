package importer

import (
	"cmp"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/record"
)

// Some stores list markers or the null version apart from a key's other versions, and the clocks of others are
// skewed. A pass has to guess which is the case, and compareOrder repeats that guess. checkPositions does not: it
// accepts the stored position of such an entry only if the store's own listing and the times both confirm it.

// mayBeListedApart reports whether version is of a kind that some stores list out of order.
func mayBeListedApart(version *source.Version) bool {
	return version.IsMarker || version.ID == record.NullVersionID
}

// checkPositions records the noncurrent markers and null versions whose position is not proven.
// copies are in the bucket's order, oldest first. resolveKey has confirmed the last as the current version.
func (c *Comparison) checkPositions(job *keyJob, copies []versionPair, isFromKnownStore bool, mayListMarkersLast func() bool) {
	if len(copies) < 3 {
		return
	}
	listed := job.ListedVersions
	if listed == nil {
		listed = job.Versions
	}
	listedIndexes, lastOrdinaryIndex := make(map[string]int, len(listed)), -1
	for index := range listed {
		if listedIndexes[listed[index].ID] = index; !mayBeListedApart(&listed[index]) {
			lastOrdinaryIndex = index
		}
	}
	currentIndex := listedIndexes[copies[len(copies)-1].original.ID]
	firstVersionIndex := slices.IndexFunc(listed, func(version source.Version) bool { return !version.IsMarker })
	noncurrent := slices.DeleteFunc(slices.Clone(copies[:len(copies)-1]), func(pair versionPair) bool {
		return pair.original.IsUnlisted // --keys-file or an earlier listing has ordered it
	})
	indexes, times := make([]int, len(noncurrent)), make([]time.Time, len(noncurrent))
	ordinaryTimes := map[int64]bool{}
	for position, pair := range noncurrent {
		indexes[position], times[position] = listedIndexes[pair.original.ID], pair.original.ModTime
		if !mayBeListedApart(pair.original) {
			ordinaryTimes[times[position].UnixNano()] = true
		}
	}
	contradictsListing := findInversions(indexes, func(a, b int) int { return cmp.Compare(b, a) })
	contradictsTimes := findInversions(times, time.Time.Compare)
	for position, pair := range noncurrent {
		// Only behind the current entry and a version, and before an ordinary one, is an entry certain to be listed by its age.
		isListedByAge := isFromKnownStore || !job.IsOrderUnproven && indexes[position] < lastOrdinaryIndex &&
			currentIndex < indexes[position] && firstVersionIndex <= indexes[position]
		var cause string
		switch {
		case !mayBeListedApart(pair.original):
		case contradictsTimes[position]:
			cause = "its position among the noncurrent versions contradicts its time"
		case contradictsListing[position]:
			cause = "its position among the noncurrent versions follows its time, and contradicts the listing"
		case job.IsOrderUnproven && pair.original.IsMarker && len(ordinaryTimes) > 0:
			cause = "the source may list its markers apart from its versions, and refuses pages of one entry"
		case !isListedByAge && ordinaryTimes[times[position].UnixNano()]:
			cause = "it is listed apart from a noncurrent version that has the same time"
		case !isFromKnownStore && pair.original.IsMarker && indexes[position] > lastOrdinaryIndex && len(ordinaryTimes) > 0 && mayListMarkersLast():
			cause = "it is listed last, and the source has listed no marker before a version, so only its time confirms its position"
		}
		if cause != "" {
			c.addDifference(job.Key, pair.original.ID, DifferenceUnordered, cause)
		}
	}
}

// findInversions reports for each value whether a greater one precedes it, or a smaller one follows it.
func findInversions[Value any](values []Value, compare func(a, b Value) int) []bool {
	isInverted := make([]bool, len(values))
	for index, maxIndex := 1, 0; index < len(values); index++ {
		if isInverted[index] = compare(values[maxIndex], values[index]) > 0; !isInverted[index] {
			maxIndex = index
		}
	}
	for index, minIndex := len(values)-2, len(values)-1; index >= 0; index-- {
		if compare(values[index], values[minIndex]) > 0 {
			isInverted[index] = true
		} else {
			minIndex = index
		}
	}
	return isInverted
}
