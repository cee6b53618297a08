// Package check decides whether a recorded history is one that a correct
// versioned store could have produced. It does no I/O.
//
// Every operation takes effect at one instant between its Start and its End;
// an operation with an unknown outcome has no End. The checks report only what
// is impossible for every choice of those instants, so a correct store never
// fails them, whatever faults it suffered. They take O(n log n) time, also on
// a key with millions of operations. Options.Linearizability adds an exhaustive
// search per key.
package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/bench/history"
)

// Kind classifies a discrepancy.
type Kind string

// The kinds of discrepancy.
const (
	Lost            Kind = "lost"             // an acknowledged version or marker was absent
	Resurrected     Kind = "resurrected"      // a version was present after its acknowledged delete
	Unexpected      Kind = "unexpected"       // no request accounts for a version
	Duplicate       Kind = "duplicate"        // a version ID was issued or listed twice
	WrongOrder      Kind = "order"            // versions or keys were listed out of order
	WrongTime       Kind = "time"             // a modification time changed, or is not that of the write
	WrongAttributes Kind = "attributes"       // marker status, size or ETag differ
	WrongMetadata   Kind = "metadata"         // user metadata or headers differ
	WrongBody       Kind = "body"             // the body differs
	WrongTags       Kind = "tags"             // tags are not those of the latest acknowledged change
	WrongLock       Kind = "lock"             // a lock was missing, or did not prevent a delete
	WrongTier       Kind = "tier"             // a storage class changed without a lifecycle rule
	StaleRead       Kind = "stale-read"       // a read did not return the latest acknowledged version
	NotLinearizable Kind = "not-linearizable" // no sequential order explains a key's operations
)

// Discrepancy is one observation that a correct store could not have produced.
type Discrepancy struct {
	Kind      Kind
	Key       history.Key
	VersionID string
	Detail    string
}

// Options configure FindDiscrepancies.
type Options struct {
	// ClockTolerance bounds the difference between the client's and the servers' clocks.
	ClockTolerance time.Duration
	// Linearizability is the timeout of the exhaustive search on one key; 0 skips the search.
	Linearizability time.Duration
}

// Result is the verdict on one partition.
type Result struct {
	Discrepancies []Discrepancy
	// LinearizableKeys and UndecidedKeys count the searches that succeeded, and that
	// timed out or had too many operations to start.
	LinearizableKeys, UndecidedKeys int64
}

const never = math.MaxInt64

// version is what is known about one version. Observations narrow its intervals.
type version struct {
	write                  *history.Event
	id                     string
	start, end             int64 // its creation took effect in this interval
	deleteStart, deleteEnd int64 // its deletion, if any, took effect in this interval
	rank                   int64 // position in the final listing, higher is newer; 0 if not listed
	modified               int64 // as first listed
	tieredBy               int64 // end of the first listing that showed it in a tier
	listedIn               *history.Event
	tagWrites              []*history.Event
}

type keyState struct {
	versions      []*version
	unknownWrites []*history.Event // by Start
	matchedCounts map[uint64]int   // by ETag: unknown writes that have been observed
	reads         []read
}

// read is a GET or HEAD and the version that it named or returned, if any.
type read struct {
	*history.Event
	version *version
}

type checker struct {
	options    Options
	keys       map[history.Key]*keyState
	sortedKeys []history.Key
	versions   map[history.Identity]*version
	result     Result
}

// FindDiscrepancies checks the events of one partition, and the final listing of
// that partition, which must have begun after the last write or delete returned.
func FindDiscrepancies(events []history.Event, final *history.Event, options Options) Result {
	c := checkResponses(events, final, options)
	for _, key := range c.sortedKeys {
		c.checkFreshness(c.keys[key])
		if options.Linearizability > 0 {
			c.checkLinearizability(key, final)
		}
	}
	return c.result
}

// checkResponses checks each response by itself, and collects what is known about each key.
func checkResponses(events []history.Event, final *history.Event, options Options) *checker {
	c := &checker{
		options:  options,
		keys:     map[history.Key]*keyState{},
		versions: make(map[history.Identity]*version, len(final.Entries)),
	}
	for index := range events {
		if events[index].Kind == history.Write {
			c.addWrite(&events[index])
		}
	}
	for index := range events {
		c.addChange(&events[index])
	}
	c.sortedKeys = slices.Sorted(maps.Keys(c.keys))
	c.assignRanks(final)
	for index := range events {
		switch event := &events[index]; event.Kind {
		case history.ReadLatest, history.ReadVersion:
			c.checkRead(event)
		case history.ReadTags:
			c.checkTags(event)
		case history.List:
			c.checkListing(event)
		}
	}
	c.checkListing(final)
	return c
}

func (c *checker) reportViolation(
	kind Kind, subject history.Identity, event *history.Event, format string, arguments ...any,
) {
	detail := fmt.Sprintf(format, arguments...) + "; request " + formatInterval(event.Start, event.End)
	c.result.Discrepancies = append(c.result.Discrepancies, Discrepancy{kind, subject.Key, subject.VersionID, detail})
}

func formatInterval(start, end int64) string {
	text := time.Unix(0, start).UTC().Format("15:04:05.000000")
	if end == never {
		return text + " with unknown outcome"
	}
	return fmt.Sprintf("%s+%v", text, time.Duration(end-start).Round(time.Microsecond))
}

func (v *version) getIdentity() history.Identity {
	return history.Identity{Key: v.write.Key, VersionID: v.id}
}

func (c *checker) addWrite(write *history.Event) {
	state := c.keys[write.Key]
	if state == nil {
		state = &keyState{}
		c.keys[write.Key] = state
	}
	switch {
	case write.Outcome == history.Unknown:
		index := len(state.unknownWrites)
		for index > 0 && state.unknownWrites[index-1].Start > write.Start {
			index--
		}
		state.unknownWrites = slices.Insert(state.unknownWrites, index, write)
	case c.versions[write.Identify()] != nil:
		c.reportViolation(Duplicate, write.Identify(), write, "two writes returned this version ID")
	default:
		c.addVersion(write, write.VersionID, write.End)
	}
}

func (c *checker) addVersion(write *history.Event, id string, end int64) *version {
	added := &version{
		write:       write,
		id:          id,
		start:       write.Start,
		end:         end,
		deleteStart: never,
		deleteEnd:   never,
		tieredBy:    never,
	}
	state := c.keys[write.Key]
	state.versions = append(state.versions, added)
	c.versions[added.getIdentity()] = added
	return added
}

// addChange attaches a delete or a tag change to its version.
func (c *checker) addChange(event *history.Event) {
	if event.Kind != history.Delete && event.Kind != history.WriteTags {
		return
	}
	switch target := c.versions[event.Identify()]; {
	case target == nil:
		c.reportViolation(Unexpected, event.Identify(), event, "the history has a change of this version but not its write")
	case event.Kind == history.WriteTags:
		target.tagWrites = append(target.tagWrites, event)
	case target.write.Flags.Has(history.Locked):
		if event.Outcome == history.OK {
			c.reportViolation(WrongLock, target.getIdentity(), event, "a delete of a locked version succeeded")
		}
	default:
		target.deleteStart = min(target.deleteStart, event.Start)
		if event.Outcome == history.OK {
			target.deleteEnd = min(target.deleteEnd, event.End)
		}
	}
}

// findVersion returns the version that a response described, or nil if no
// request can have created it. An ID that no client received is matched to a
// write with unknown outcome by ETag (markers have none); each such write
// accounts for at most one version. Writes with equal ETags cannot be told
// apart, so each of their versions gets the weakest bound, the earliest Start.
func (c *checker) findVersion(observed *history.Version) *version {
	state := c.keys[observed.Key]
	if known := c.versions[observed.Identify()]; known != nil || state == nil {
		return known
	}
	var candidates []*history.Event
	for _, write := range state.unknownWrites {
		if write.ETag == observed.ETag {
			candidates = append(candidates, write)
		}
	}
	if state.matchedCounts[observed.ETag] >= len(candidates) {
		return nil
	}
	if state.matchedCounts == nil {
		state.matchedCounts = map[uint64]int{}
	}
	state.matchedCounts[observed.ETag]++
	return c.addVersion(candidates[0], observed.VersionID, never)
}
