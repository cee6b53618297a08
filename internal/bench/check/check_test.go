package check_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/check"
	"github.com/poolstore/poolstore/internal/bench/history"
)

type version = history.Version

var (
	first  = version{Key: 1, VersionID: "first", Content: 1, ETag: 11, Size: 100, Modified: 10}
	second = version{Key: 1, VersionID: "second", Content: 2, ETag: 22, Size: 200, Modified: 30}
	marker = version{Key: 1, VersionID: "marker", Flags: history.Marker, Modified: 30}
)

// newEvent takes times in milliseconds.
func newEvent(kind history.Kind, subject version, start, end int64) history.Event {
	return history.Event{Kind: kind, Outcome: history.OK, Version: subject, Start: start * 1e6, End: end * 1e6}
}

func newListing(start, end int64, entries ...version) history.Event {
	event := newEvent(history.List, version{}, start, end)
	event.LastKey, event.Entries = 9, slices.Clone(entries)
	if len(entries) > 0 {
		event.Entries[0].Flags |= history.Latest
	}
	return event
}

func withOutcome(event history.Event, outcome history.Outcome) history.Event {
	event.Outcome = outcome
	if event.Kind == history.Write || event.Kind == history.ReadLatest {
		event.VersionID = ""
	}
	return event
}

func withChange(subject version, change func(*version)) version {
	change(&subject)
	return subject
}

func withFlags(subject version, flags history.Flags) version {
	subject.Flags |= flags
	return subject
}

func findKinds(events []history.Event, final history.Event, searchTimeout time.Duration) []check.Kind {
	var kinds []check.Kind
	for _, found := range check.FindDiscrepancies(events, &final, check.Options{ClockTolerance: time.Second, Linearizability: searchTimeout}).Discrepancies {
		kinds = append(kinds, found.Kind)
	}
	slices.Sort(kinds)
	return slices.Compact(kinds)
}

func TestEachDiscrepancyIsFound(t *testing.T) {
	type events = []history.Event
	writeFirst, writeSecond, writeMarker := newEvent(history.Write, first, 10, 20), newEvent(
		history.Write,
		second,
		30,
		40,
	), newEvent(history.Write, marker, 30, 40)
	concurrentSecond := newEvent(history.Write, second, 15, 40)
	deleteFirst := newEvent(history.Delete, first, 50, 60)
	read := func(subject version) history.Event { return newEvent(history.ReadLatest, subject, 70, 80) }
	writeLocked := newEvent(history.Write, withFlags(first, history.Locked), 10, 20)
	tiered := withFlags(first, history.Tiered)
	tag := func(value uint64) version { return withChange(first, func(v *version) { v.Content = value }) }
	modifiedAt := func(time int64) version { return withChange(first, func(v *version) { v.Modified = time }) }

	for name, test := range map[string]struct {
		events   events
		final    []version
		expected check.Kind
	}{
		"lost version":     {events{writeFirst, writeSecond}, []version{second}, check.Lost},
		"lost lone marker": {events{writeMarker}, nil, check.Lost},
		"briefly unreadable": {events{writeFirst, withOutcome(newEvent(history.ReadVersion, first, 70, 80), history.NotFound)},
			[]version{first}, check.Lost},
		"briefly unlisted":         {events{writeFirst, newListing(70, 80)}, []version{first}, check.Lost},
		"unknown write seen, lost": {events{withOutcome(writeFirst, history.Unknown), read(first)}, nil, check.Lost},
		"resurrected":              {events{writeFirst, deleteFirst}, []version{first}, check.Resurrected},
		"briefly resurrected":      {events{writeFirst, deleteFirst, read(first)}, nil, check.Resurrected},
		"unknown delete seen, back": {events{writeFirst, withOutcome(deleteFirst, history.Unknown), newListing(70, 80)},
			[]version{first}, check.Resurrected},
		"never written": {events{writeFirst}, []version{second, first}, check.Unexpected},
		"one request, two versions": {events{withOutcome(writeFirst, history.Unknown)},
			[]version{withChange(first, func(v *version) { v.VersionID = "again" }), first}, check.Unexpected},
		"listed twice":    {events{writeFirst}, []version{first, first}, check.Duplicate},
		"ID issued twice": {events{writeFirst, writeFirst}, []version{first}, check.Duplicate},
		"reordered":       {events{writeFirst, writeSecond}, []version{first, second}, check.WrongOrder},
		"concurrent writes swapped": {events{writeFirst, concurrentSecond, newListing(70, 80, first, second)},
			[]version{second, first}, check.WrongOrder},
		"time of the move": {events{writeFirst}, []version{modifiedAt(5000)}, check.WrongTime},
		"time changed by 1 ms": {events{writeFirst, newListing(70, 80, first)},
			[]version{modifiedAt(11)}, check.WrongTime},
		"size": {events{writeFirst},
			[]version{withChange(first, func(v *version) { v.Size++ })}, check.WrongAttributes},
		"ETag": {events{writeFirst},
			[]version{withChange(first, func(v *version) { v.ETag++ })}, check.WrongAttributes},
		"marker became an object": {events{writeMarker},
			[]version{withChange(marker, func(v *version) { v.Flags = 0 })}, check.WrongAttributes},
		"another version's content": {events{writeFirst, read(tag(2))}, []version{first}, check.WrongMetadata},
		"headers": {events{writeFirst, read(withFlags(first, history.BadMetadata))},
			[]version{first}, check.WrongMetadata},
		"body": {events{writeFirst, read(withFlags(first, history.BadBody))},
			[]version{first}, check.WrongBody},
		"tag change lost": {events{writeFirst, newEvent(history.WriteTags, tag(7), 30, 40), newEvent(history.ReadTags, tag(0), 70, 80)},
			[]version{first}, check.WrongTags},
		"lock lost":         {events{writeLocked, read(first)}, []version{first}, check.WrongLock},
		"lock not enforced": {events{writeLocked, deleteFirst}, []version{first}, check.WrongLock},
		"tier lost": {events{newEvent(history.Write, tiered, 10, 20), newListing(70, 80, tiered)},
			[]version{first}, check.WrongTier},
		"stale read": {events{writeFirst, writeSecond, read(first)},
			[]version{second, first}, check.StaleRead},
		"stale among concurrent": {events{writeFirst, concurrentSecond, read(first)},
			[]version{second, first}, check.StaleRead},
		"read past a marker": {events{writeFirst, writeMarker, read(first), newEvent(history.Delete, marker, 90, 95)},
			[]version{first}, check.StaleRead},
		"existing key not found": {events{writeFirst, withOutcome(read(first), history.NotFound)},
			[]version{first}, check.StaleRead},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, []check.Kind{test.expected}, findKinds(test.events, newListing(100, 110, test.final...), 0))
		})
	}
}

// Each read is possible by itself, so only the search can see the contradiction.
func TestSearchFindsReadsThatDisagreeOnOrder(t *testing.T) {
	events := []history.Event{
		newEvent(history.Write, first, 10, 40), newEvent(history.Write, second, 10, 40),
		newEvent(history.ReadLatest, first, 50, 55), newEvent(history.ReadLatest, second, 60, 65),
		newEvent(history.Delete, first, 70, 80), newEvent(history.Delete, second, 70, 80),
	}
	require.Empty(t, findKinds(events, newListing(100, 110), 0))
	require.Equal(t, []check.Kind{check.NotLinearizable}, findKinds(events, newListing(100, 110), time.Minute))
}

// simulateCorrectStore applies random operations one at a time, and records each
// with an interval that contains its instant, or with an unknown outcome.
func simulateCorrectStore(random *rand.Rand) (events []history.Event, newestFirst []version) {
	var acknowledged []version
	for now := int64(100); now < 700; now += 10 {
		start, end := now-random.Int64N(30), now+random.Int64N(30)
		isUnknown, isDropped := random.IntN(6) == 0, random.IntN(2) == 0
		var event history.Event
		switch choice := random.IntN(10); {
		case choice < 4 || len(acknowledged) == 0:
			created := version{Key: 1, VersionID: fmt.Sprint(now), Modified: now, Flags: history.Marker}
			if choice > 0 {
				created.Flags, created.Content, created.ETag, created.Size = 0, uint64(now), uint64(now), now
			}
			event = newEvent(history.Write, created, start, end)
			if !isUnknown {
				acknowledged = append(acknowledged, created)
			}
			if !isUnknown || !isDropped {
				newestFirst = slices.Insert(newestFirst, 0, created)
			}
		case choice < 6:
			deleted := acknowledged[random.IntN(len(acknowledged))]
			event = newEvent(history.Delete, deleted, start, end)
			if !isUnknown || !isDropped {
				newestFirst = slices.DeleteFunc(newestFirst, func(v version) bool { return v == deleted })
			}
		case choice < 7:
			event = newListing(start, end, newestFirst...)
		case len(newestFirst) == 0:
			event = withOutcome(newEvent(history.ReadLatest, version{Key: 1}, start, end), history.NotFound)
		default:
			event = newEvent(history.ReadLatest, newestFirst[0], start, end)
		}
		if isUnknown && (event.Kind == history.Write || event.Kind == history.Delete) {
			event = withOutcome(event, history.Unknown)
			event.End = event.Start // The client gave up before the request took effect.
		}
		events = append(events, event)
	}
	slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.End, b.End) })
	return events, newestFirst
}

func TestCorrectStoreHasNoDiscrepancy(t *testing.T) {
	for seed := range uint64(500) {
		events, stored := simulateCorrectStore(rand.New(rand.NewPCG(seed, 0)))
		final := newListing(1000, 1010, stored...)
		result := check.FindDiscrepancies(events, &final, check.Options{Linearizability: time.Minute})
		require.Equal(t, check.Result{LinearizableKeys: 1}, result, "seed %d", seed)
	}
}
