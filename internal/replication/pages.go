package replication

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

// A history can only be read downwards and applied upwards, so the pages of a transfer wait on a stack, with the oldest on top.

// page is a range of a key's versions that one read returns. Its bounds are sequences at the primary.
type page struct {
	from, oldest record.Sequence // a zero from is the latest version
	limit        int
	// selected, unless it is nil, ends the page with the oldest of these versions that the read reaches. It is sorted newest first.
	selected []record.Sequence
	// isResync sends the versions down to oldest, even if the replica has the page's anchor.
	isResync bool
	// isAnchorPage means that the page has versions that are sent only because the replica lacks the anchor of a newer one.
	isAnchorPage bool
	// followsMissing means that the replica has lacked the anchor, and so needs every body of the page.
	followsMissing bool
	attemptCount   int
}

// pageRead is one read of a page.
type pageRead struct {
	position record.Sequence
	readTime int64
	versions []catalog.Version // oldest first
	anchor   *catalog.Version  // the one before them, or nil if the key has none
	// unreadableErr names a corrupt record among versions.
	unreadableErr error
}

// versionRange has the sequences above anchor, up to newest.
type versionRange struct{ anchor, newest record.Sequence }

func (r versionRange) isEmpty() bool { return r.newest.Compare(r.anchor) <= 0 }

func (r versionRange) contains(version record.Sequence) bool {
	return version.Compare(r.anchor) > 0 && version.Compare(r.newest) <= 0
}

// merge returns the union of r and other if neither is empty and no sequence lies between them, and otherwise other.
func (r versionRange) merge(other versionRange) (_ versionRange, isAdjacent bool) {
	if r.isEmpty() || other.isEmpty() || other.anchor.Compare(r.newest) > 0 || r.anchor.Compare(other.newest) > 0 {
		return other, false
	}
	return versionRange{
		slices.MinFunc([]record.Sequence{r.anchor, other.anchor}, record.Sequence.Compare),
		slices.MaxFunc([]record.Sequence{r.newest, other.newest}, record.Sequence.Compare),
	}, true
}

// deliveredRangeID names the range of a key in which the replica has acknowledged every version, within one term and link.
// That acknowledgement also finishes the records of their creations, whenever the outbox gets to them.
// No later creation falls into the range: its sequence is that of its own log entry, which is above that of every version that a read has seen.
type deliveredRangeID struct {
	keyWorkerID
	link uint64
}

func (s *Service) getDeliveredRange(id deliveredRangeID) versionRange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.delivered[id]
}

func (s *Service) setDeliveredRange(id deliveredRangeID, delivered versionRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.delivered[id]; !exists && len(s.delivered) >= maxDeliveredRanges {
		clear(s.delivered)
	}
	s.delivered[id] = delivered
}

// sendPages sends newest, and before it each older version down to one that the replica has.
func (t *keyTransfer) sendPages(newest page) (err error) {
	for stack := []page{newest}; len(stack) > 0 && err == nil; {
		stack, err = t.sendTopPage(stack)
	}
	return err
}

// sendTopPage removes the last page of stack once it is applied, or adds the pages that must precede it.
func (t *keyTransfer) sendTopPage(stack []page) ([]page, error) {
	top := &stack[len(stack)-1]
	read, err := t.readPage(top)
	if err != nil {
		return stack, err
	}
	older := page{limit: min(pageGrowth*top.limit, catalog.MaxMirroredVersions)}
	if read.anchor != nil {
		older.from = read.anchor.Sequence
	}
	if read.anchor != nil && top.isResync && read.anchor.Sequence.Compare(top.oldest) >= 0 {
		// The next read of top has every version above the older page, also those that are written meanwhile.
		// The replica may hold any of them already, below those that the older page has moved up.
		older.isResync, older.oldest, top.oldest, top.limit = true, top.oldest, getSuccessor(read.anchor.Sequence), older.limit
		return append(stack, older), nil
	}
	err = t.sendPage(read, false, top.followsMissing)
	isAnchorMissing := errors.Is(err, catalog.ErrAnchorMissing) && read.anchor != nil
	switch top.attemptCount++; {
	case err == nil:
		t.recordSentPage(top, read)
		if top.limit == catalog.MaxMirroredVersions && len(stack) > 1 {
			t.worker.isLongTransfer.Store(true)
		}
		return stack[:len(stack)-1], nil
	case top.attemptCount == maxPageAttempts:
		return stack, err
	case isAnchorMissing:
		if top.selected != nil && !top.isAnchorPage {
			if err := t.addPendingCreations(top, read); err != nil || top.isAnchorPage {
				return stack, err
			}
		}
		older.isAnchorPage, top.followsMissing = true, true
		missing, err := t.findMissingPages(older)
		return append(stack, missing...), err
	case matchesAny(err, catalog.ErrAnchorMissing, catalog.ErrStaleMessage, objects.ErrDeletedDuringRead):
		return stack, nil
	}
	return stack, err
}

// addPendingCreations extends a page whose anchor is missing by the older versions that still have a record in the outbox,
// and makes it an anchor page. It leaves the page as it is if there are none, or too many for one message.
func (t *keyTransfer) addPendingCreations(p *page, read *pageRead) error {
	pending, err := t.config.Catalog.ReadPending(t.ctx, t.source)
	older := slices.DeleteFunc(pending.CreatedVersions, func(version record.Sequence) bool {
		return version.Compare(read.anchor.Sequence) > 0 || version.Compare(t.known.newest) <= 0
	})
	if limit := len(read.versions) + len(older); err == nil && len(older) > 0 && !pending.IsTruncated && limit <= catalog.MaxMirroredVersions {
		p.selected, p.limit, p.isAnchorPage = older, limit, true
		for index := 0; index < len(older) && len(t.created) > 0; index++ {
			t.created[older[index]] = true
		}
	}
	return err
}

func (t *keyTransfer) recordSentPage(sent *page, read *pageRead) {
	covered := versionRange{newest: sent.from}
	if read.anchor != nil {
		covered.anchor = read.anchor.Sequence
	}
	if count := len(read.versions); sent.from.IsZero() && count > 0 {
		covered.newest = read.versions[count-1].Sequence
	}
	if !covered.isEmpty() {
		t.sent, _ = t.sent.merge(covered)
	}
	t.hasSentOlder = t.hasSentOlder || sent.isAnchorPage
}

// findMissingPages returns next and the pages below it, newest first, down to one whose anchor the replica has.
// It probes many anchors in each round trip, so a transfer that is interrupted soon continues where it was.
func (t *keyTransfer) findMissingPages(next page) (missing []page, _ error) {
	for probeCount := pageGrowth / 2; ; probeCount = min(pageGrowth*probeCount, maxRequestMessages) {
		probe, anchors := catalog.MirrorVersions{Link: t.link}, []string(nil)
		firstIndex, isEnd := len(missing), false
		for len(anchors) < probeCount && !isEnd {
			read, err := t.readPage(&next)
			if err != nil {
				return nil, err
			}
			probe.Position, probe.ReadTime, missing = read.position, read.readTime, append(missing, next)
			if isEnd = read.anchor == nil; !isEnd {
				anchors = append(anchors, read.anchor.VersionID())
				next.from, next.limit = read.anchor.Sequence, min(pageGrowth*next.limit, catalog.MaxMirroredVersions)
			}
		}
		for index, err := range t.probeAnchors(probe, anchors) {
			if err == nil || errors.Is(err, catalog.ErrStaleMessage) { // after the latter, the page's own message asks again
				return missing[:firstIndex+index+1], nil
			} else if !errors.Is(err, catalog.ErrAnchorMissing) {
				return nil, err
			}
			missing[firstIndex+index].followsMissing = true
		}
		if isEnd {
			return missing, nil
		}
	}
}

// probeAnchors sends probe, which has no versions, with each of anchors.
func (t *keyTransfer) probeAnchors(probe catalog.MirrorVersions, anchors []string) []error {
	errs := make([]error, len(anchors))
	var probes sync.WaitGroup
	for index, anchor := range anchors {
		m := t.header
		probe.Anchor = anchor
		m.payload = probe.Encode()
		probes.Go(func() { _, errs[index] = t.site.exchangeMessage(t.ctx, &m) })
	}
	probes.Wait()
	return errs
}

func (t *keyTransfer) readPage(p *page) (*pageRead, error) {
	read := &pageRead{readTime: t.config.Now().UnixNano()}
	history, err := t.config.Catalog.ReadHistory(t.ctx, &catalog.HistoryRequest{Target: t.source, From: p.from, Limit: p.limit + 1, WithBody: t.created[p.from]})
	if err != nil {
		return nil, err
	}
	oldest := p.oldest
	for _, version := range p.selected {
		if !oldest.IsZero() && !history.IsEnd && version.Compare(history.Versions[len(history.Versions)-1].Sequence) <= 0 {
			break
		}
		oldest = version
	}
	count := slices.IndexFunc(history.Versions, func(version catalog.Version) bool { return version.Sequence.Compare(oldest) < 0 })
	if count < 0 && history.IsEnd {
		count = len(history.Versions)
	} else if count < 0 {
		count = len(history.Versions) - 1
	}
	if count < len(history.Versions) {
		read.anchor = &history.Versions[count]
	}
	if len(history.Placeholders) > 0 && history.Placeholders[0] < count {
		read.unreadableErr = fmt.Errorf("version %s: %w; delete it, so that the newer ones can be replicated",
			history.Versions[history.Placeholders[0]].VersionID(), record.ErrCorrupt)
	}
	read.position, read.versions = history.Position, history.Versions[:count]
	slices.Reverse(read.versions)
	return read, nil
}
