package check

import (
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/bench/history"
)

// checkPresent checks a response that showed the version, and returns what is known about it.
func (c *checker) checkPresent(observed *history.Version, event *history.Event) *version {
	known := c.findVersion(observed)
	if known == nil || known.start > event.End {
		c.reportViolation(Unexpected, observed.Identify(), event, "no request accounts for this version (marker=%t size=%d)",
			observed.Flags.Has(history.Marker), observed.Size)
		return nil
	}
	if known.deleteEnd < event.Start {
		c.reportViolation(Resurrected, known.getIdentity(), event, "present after its delete %s",
			formatInterval(known.deleteStart, known.deleteEnd))
	}
	known.end = min(known.end, event.End)
	write := known.write
	if (observed.Flags ^ write.Flags).Has(history.Marker) || observed.Size != write.Size || observed.ETag != write.ETag {
		c.reportViolation(
			WrongAttributes,
			known.getIdentity(),
			event,
			"marker=%t size=%d ETag hash=%x, expected marker=%t size=%d ETag hash=%x",
			observed.Flags.Has(history.Marker),
			observed.Size,
			observed.ETag,
			write.Flags.Has(history.Marker),
			write.Size,
			write.ETag,
		)
	}
	return known
}

// checkAbsent checks a response that would have shown the version if it existed.
func (c *checker) checkAbsent(known *version, event *history.Event, requestName string) {
	switch {
	case known.end >= event.Start: // It may not have been created yet.
	case known.deleteStart > event.End:
		c.reportViolation(Lost, known.getIdentity(), event, "absent from a %s (marker=%t); written %s",
			requestName, known.write.Flags.Has(history.Marker), formatInterval(known.start, known.end))
	default:
		known.deleteEnd = min(known.deleteEnd, event.End)
	}
}

func (c *checker) checkRead(event *history.Event) {
	var known *version
	switch {
	case event.Outcome == history.OK:
		known = c.checkPresent(&event.Version, event)
		if known == nil {
			return
		}
		if !event.Flags.Has(history.Marker) {
			c.checkContent(known, event)
		}
	case event.Kind == history.ReadVersion:
		known = c.versions[event.Identify()]
		if known == nil {
			return // The listing that named it has been reported.
		}
		c.checkAbsent(known, event, "read")
	}
	if state := c.keys[event.Key]; state != nil {
		state.reads = append(state.reads, read{event, known})
	}
}

func (c *checker) checkContent(known *version, event *history.Event) {
	if event.Content != known.write.Content || event.Flags.Has(history.BadMetadata) {
		c.reportViolation(WrongMetadata, known.getIdentity(), event,
			"headers differ from those written (content %x, expected %x)", event.Content, known.write.Content)
	}
	if event.Flags.Has(history.BadBody) {
		c.reportViolation(WrongBody, known.getIdentity(), event, "the body differs from the one written, or from its ETag")
	}
	if (event.Flags ^ known.write.Flags).Has(history.Locked) {
		c.reportViolation(WrongLock, known.getIdentity(), event, "retention and legal hold: %t, expected the opposite",
			event.Flags.Has(history.Locked))
	}
	if known.modified != 0 && event.Modified/1000 != known.modified/1000 {
		c.reportViolation(WrongTime, known.getIdentity(), event, "Last-Modified is %d ms, but it was listed as %d ms",
			event.Modified, known.modified)
	}
}

// checkTags treats the tag of a version as a register.
func (c *checker) checkTags(event *history.Event) {
	known := c.versions[event.Identify()]
	if known == nil {
		return
	}
	var initial uint64
	if known.write.Flags.Has(history.Tagged) {
		initial = known.write.Content
	}
	written, writeEnd := event.Content == initial, int64(0)
	for _, write := range known.tagWrites {
		if write.Content == event.Content && write.Start <= event.End {
			written, writeEnd = true, write.End
			if write.Outcome == history.Unknown {
				writeEnd = never
			}
		}
	}
	overwritten := slices.ContainsFunc(known.tagWrites, func(write *history.Event) bool {
		return write.Outcome == history.OK && writeEnd < write.Start && write.End < event.Start
	})
	if !written || overwritten {
		c.reportViolation(WrongTags, known.getIdentity(), event, "tag %x: written=%t overwritten=%t", event.Content,
			written, overwritten)
	}
}

// assignRanks takes the order of concurrent writes from the final listing, so
// that every other response can be compared with it.
func (c *checker) assignRanks(final *history.Event) {
	for index := range final.Entries {
		entry := &final.Entries[index]
		if known := c.findVersion(entry); known != nil && known.rank == 0 {
			known.rank, known.modified = int64(len(final.Entries)-index), entry.Modified
			c.checkWriteTime(known, final)
		}
		if isFirst := index == 0 || final.Entries[index-1].Key != entry.Key; isFirst != entry.Flags.Has(history.Latest) {
			c.reportViolation(WrongOrder, entry.Identify(), final, "IsLatest is %t, expected %t", !isFirst, isFirst)
		}
	}
}

func (c *checker) checkWriteTime(known *version, final *history.Event) {
	modified, tolerance := known.modified*int64(time.Millisecond), int64(c.options.ClockTolerance)
	if modified+tolerance < known.start || modified-tolerance > min(known.end, final.End) {
		c.reportViolation(WrongTime, known.getIdentity(), final, "modified at %v, but written %s",
			time.UnixMilli(known.modified).UTC(), formatInterval(known.start, known.end))
	}
}

// checkListing does not assume that a listing is a snapshot: each version is
// checked by itself against the listing's interval.
func (c *checker) checkListing(event *history.Event) {
	var earliestEnd, lowestRank int64 // over the preceding entries of the same key
	for index := range event.Entries {
		entry := &event.Entries[index]
		if index == 0 || event.Entries[index-1].Key != entry.Key {
			earliestEnd, lowestRank = never, never
		}
		if entry.Key < event.Key || index > 0 && entry.Key < event.Entries[index-1].Key {
			c.reportViolation(WrongOrder, entry.Identify(), event, "key listed out of order")
		}
		known := c.checkPresent(entry, event)
		if known == nil {
			continue
		}
		if known.listedIn == event {
			c.reportViolation(Duplicate, known.getIdentity(), event, "listed twice")
			continue
		}
		known.listedIn = event
		if earliestEnd < known.start || lowestRank < known.rank {
			c.reportViolation(WrongOrder, known.getIdentity(), event, "listed after an older version")
		}
		earliestEnd = min(earliestEnd, known.end)
		if known.rank != 0 {
			lowestRank = known.rank
		}
		c.checkListedAttributes(known, entry, event)
	}
	first, _ := slices.BinarySearch(c.sortedKeys, event.Key)
	for _, key := range c.sortedKeys[first:] {
		if key > event.LastKey || key == event.LastKey && event.Flags.Has(history.Truncated) {
			break
		}
		for _, known := range c.keys[key].versions {
			if known.listedIn != event {
				c.checkAbsent(known, event, "listing")
			}
		}
	}
}

func (c *checker) checkListedAttributes(known *version, entry *history.Version, event *history.Event) {
	if known.modified == 0 {
		known.modified = entry.Modified
	}
	if entry.Modified != known.modified {
		c.reportViolation(WrongTime, known.getIdentity(), event, "listed as modified at %d ms and at %d ms",
			entry.Modified, known.modified)
	}
	switch tiered := entry.Flags.Has(history.Tiered); {
	case tiered && !known.write.Flags.Has(history.Tiered):
		c.reportViolation(WrongTier, known.getIdentity(), event, "in a tier, but no lifecycle rule selects it")
	case tiered:
		known.tieredBy = min(known.tieredBy, event.End)
	case known.tieredBy < event.Start:
		c.reportViolation(WrongTier, known.getIdentity(), event, "listed as STANDARD after its transition")
	}
}
