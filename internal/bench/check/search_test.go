package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/history"
)

// generateHistory runs operations on a correct store, widens their intervals, hides
// some outcomes, and in most histories then shifts an operation or reorders the listing.
func generateHistory(random *rand.Rand) (events []history.Event, final history.Event) {
	var list, acknowledged []history.Version
	spread := 1 + random.Int64N(5)
	for instant := range 6 + random.Int64N(7) {
		event := history.Event{
			Version: history.Version{Key: 1},
			Outcome: history.OK,
			Start:   20 + instant - random.Int64N(spread),
			End:     20 + instant + random.Int64N(spread),
		}
		choice, isUnknown := random.IntN(10), random.IntN(6) == 0
		takesEffect := !isUnknown || random.IntN(2) == 0
		switch {
		case choice < 3 || instant < 3 || len(acknowledged) == 0:
			event.Kind, event.VersionID, event.ETag = history.Write, fmt.Sprint(instant), uint64(1+instant)
			if random.IntN(3) == 0 {
				event.Flags = history.Marker
			}
			if takesEffect {
				list = append(list, event.Version)
			}
			if isUnknown {
				event.Outcome, event.VersionID = history.Unknown, ""
			} else {
				acknowledged = append(acknowledged, event.Version)
			}
		case choice < 6:
			event.Kind, event.Version = history.Delete, acknowledged[random.IntN(len(acknowledged))]
			list = slices.DeleteFunc(list, func(v history.Version) bool { return takesEffect && v == event.Version })
			if isUnknown {
				event.Outcome = history.Unknown
			}
		case choice == 6:
			event.Kind, event.Version = history.ReadVersion, acknowledged[random.IntN(len(acknowledged))]
			if !slices.Contains(list, event.Version) {
				event.Outcome = history.NotFound
			}
		case len(list) == 0 || list[len(list)-1].Flags.Has(history.Marker) && random.IntN(2) == 0:
			event.Kind, event.Outcome = history.ReadLatest, history.NotFound
		default:
			event.Kind, event.Version = history.ReadLatest, list[len(list)-1]
		}
		events = append(events, event)
	}
	for range random.IntN(3) {
		shifted, offset := &events[random.IntN(len(events))], random.Int64N(21)-10
		shifted.Start, shifted.End = shifted.Start+offset, shifted.End+offset
	}
	slices.Reverse(list)
	if len(list) > 1 && random.IntN(4) == 0 {
		index := random.IntN(len(list) - 1)
		list[index], list[index+1] = list[index+1], list[index]
	}
	if len(list) > 0 {
		list[0].Flags |= history.Latest
	}
	return events, history.Event{Kind: history.List, Outcome: history.OK, LastKey: 9, Start: 100, End: 101, Entries: list}
}

// applyEvent is the specification for hasOrder. A version's ETag identifies it.
func applyEvent(event *history.Event, list []history.Version) (next []history.Version, isPossible bool) {
	isSubject := func(v history.Version) bool { return v.ETag == event.ETag }
	switch {
	case event.Kind == history.Write:
		return append([]history.Version{event.Version}, list...), true
	case event.Kind == history.Delete:
		return slices.DeleteFunc(slices.Clone(list), isSubject), true
	case event.Kind == history.ReadVersion:
		return list, slices.ContainsFunc(list, isSubject) == (event.Outcome == history.OK)
	case event.Outcome == history.NotFound:
		return list, len(list) == 0 || list[0].Flags.Has(history.Marker)
	}
	return list, len(list) > 0 && isSubject(list[0])
}

// hasOrder tries every order that respects real time. It shares no code with the checker and prunes nothing.
func hasOrder(events []history.Event, final *history.Event) bool {
	visited := map[[2]uint64]bool{}
	var search func(applied uint64, list []history.Version) bool
	search = func(applied uint64, list []history.Version) bool {
		state, firstEnd := [2]uint64{applied}, int64(never)
		for _, v := range list {
			state[1] = state[1]<<4 | v.ETag
		}
		if visited[state] {
			return false
		}
		visited[state] = true
		for index := range events {
			if applied>>index&1 == 0 && events[index].Outcome != history.Unknown {
				firstEnd = min(firstEnd, events[index].End)
			}
		}
		for index := range events {
			// A client can name a version only after its write, which is the event at index ETag-1.
			precedesWrite := events[index].Kind == history.Delete && applied>>(events[index].ETag-1)&1 == 0
			if applied>>index&1 == 1 || events[index].Start > firstEnd || precedesWrite {
				continue
			}
			if next, isPossible := applyEvent(&events[index], list); isPossible && search(applied|1<<index, next) {
				return true
			}
		}
		return firstEnd == never &&
			slices.EqualFunc(list, final.Entries, func(a, b history.Version) bool { return a.ETag == b.ETag })
	}
	return search(0, nil)
}

func TestSearchesAgreeWithAnUnprunedSearch(t *testing.T) {
	var legalCount, searchedIllegalCount int
	for seed := range uint64(40_000) {
		events, final := generateHistory(rand.New(rand.NewPCG(seed, 0)))
		isLegal, options := hasOrder(events, &final), Options{ClockTolerance: time.Second, Linearizability: time.Hour}
		if seed%20 == 0 { // Porcupine starts a goroutine for each history, which is slow on a busy machine.
			require.Equal(t, isLegal, len(FindDiscrepancies(events, &final, options).Discrepancies) == 0, "seed %d", seed)
		}
		c := checkResponses(events, &final, options)
		if len(c.result.Discrepancies) > 0 {
			require.False(t, isLegal, "seed %d: %v", seed, c.result.Discrepancies)
			continue
		}
		expected, operations := porcupine.Illegal, c.keys[1].listOperations(&final)
		if isLegal {
			expected, legalCount = porcupine.Ok, legalCount+1
		} else {
			searchedIllegalCount++
		}
		require.Equal(t, expected, searchWithEagerReads(operations, time.Now().Add(time.Hour)),
			"pruned search, seed %d", seed)
	}
	t.Logf("%d legal histories, and %d illegal ones in which no single response is wrong", legalCount,
		searchedIllegalCount)
	require.Greater(t, min(legalCount, searchedIllegalCount), 1000)
}
