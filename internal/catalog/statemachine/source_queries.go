package statemachine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// An operation that has read minPagesBeforeSkipping pages is probably passing versions that the owner has deleted.
const minPagesBeforeSkipping = 2

// sourceRequest is the payload of OpReadSource.
type sourceRequest struct {
	SourceQuery
	slot      clustermap.Slot
	sealEpoch clustermap.Epoch
	// deleted has versions in the range, in key order, for which the owner holds a tombstone. The source leaves them out,
	// as if it had removed them already, which it may do at any time.
	deleted []record.Sequence
}

// sourceReply is the outcome of a sourceRequest.
type sourceReply struct {
	page           sourcePage
	highestReceipt record.Sequence
	err            error
}

func (q *sourceRequest) encode() []byte {
	dst := codec.AppendUvarint(codec.AppendUint16(make([]byte, 0, 128), uint16(q.slot)), q.sealEpoch)
	dst = codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(dst, q.lower), q.upper), q.limit)
	dst = codec.AppendBool(dst, q.isNullLookup)
	for _, sequence := range q.deleted {
		dst = record.AppendSequence(dst, sequence)
	}
	return dst
}

func decodeSourceRequest(payload []byte) (sourceRequest, error) {
	r := codec.NewReader(payload)
	q := sourceRequest{slot: clustermap.Slot(r.Uint16()), sealEpoch: clustermap.Epoch(r.Uvarint())}
	q.SourceQuery = SourceQuery{lower: r.Bytes(), upper: r.Bytes(), limit: int(r.Size()), isNullLookup: r.Bool()}
	for r.Len() > 0 && r.Err() == nil {
		q.deleted = append(q.deleted, record.ReadSequence(r))
	}
	return q, r.Finish()
}

// mayOverlap reports whether the answer may depend on a database key in [lower, upper).
func (q *SourceQuery) mayOverlap(lower, upper []byte) bool {
	return q.isNullLookup || bytes.Compare(lower, q.upper) < 0 && bytes.Compare(q.lower, upper) < 0
}

func encodeSourceReply(page []byte, highestReceipt record.Sequence) []byte {
	return append(record.AppendSequence(make([]byte, 0, 16+len(page)), highestReceipt), page...)
}

func decodeSourceReply(data []byte, source clustermap.SetID) (reply sourceReply) {
	r := codec.NewReader(data)
	reply.highestReceipt = record.ReadSequence(r)
	reply.page = readSourcePage(r, source)
	reply.err = r.Finish()
	return reply
}

// FetchSourceRecords reads missing from all sources of the operation's slot at once, and keeps it for
// later evaluations. read sends an OpReadSource to a replica of source.
func (s *Store) FetchSourceRecords(
	q *KeyOperation, missing *SourceQuery, read func(source clustermap.SetID, query []byte) ([]byte, error),
) error {
	e, state := &q.sourceRecords, s.GetSlotState(q.Header.Slot)
	if state.Status != catalog.SlotOwned || len(state.Sources) == 0 {
		return nil // the next evaluation sees the new state
	}
	if !e.isValidFor(state) {
		*e = sourceRecords{epoch: state.Epoch, sourceCount: len(state.Sources)}
	}
	query := *missing
	// Pages grow geometrically, so a long scan takes few round trips.
	query.limit = min(max(1, query.limit)<<min(2*len(e.pages), 16), maxSourcePageRecords)
	var deleted []record.Sequence
	if len(e.pages) >= minPagesBeforeSkipping && !query.isNullLookup && s.GetFormatVersion() >= clustermap.FormatVersion5 {
		if err := s.readView(func(view *reader) error { deleted = view.listDeletedVersions(query.lower, query.upper); return nil }); err != nil {
			return err
		}
	}
	requests := make([]sourceRequest, 0, (1+len(query.further))*len(state.Sources))
	addRequests := func(query SourceQuery, deleted []record.Sequence) {
		for _, source := range state.Sources {
			requests = append(requests, sourceRequest{query, q.Header.Slot, source.SealEpoch, deleted})
		}
	}
	addRequests(query, deleted)
	for _, further := range query.further {
		addRequests(further, nil)
	}
	replies := make([]sourceReply, len(requests))
	fetchReply := func(index int) {
		source := state.Sources[index%len(state.Sources)].Set
		data, err := read(source, requests[index].encode())
		replies[index] = decodeSourceReply(data, source)
		if err = cmp.Or(err, replies[index].err); err != nil {
			replies[index].err = fmt.Errorf("read source set %d: %w", source, err)
		}
	}
	var others sync.WaitGroup
	for index := 1; index < len(replies); index++ {
		others.Go(func() { fetchReply(index) })
	}
	fetchReply(0)
	others.Wait()
	pages := make([]sourcePage, len(replies))
	for index, reply := range replies {
		if reply.err != nil {
			return reply.err
		}
		if reply.highestReceipt.Compare(e.highestReceipt) > 0 {
			e.highestReceipt = reply.highestReceipt
		}
		pages[index] = reply.page
	}
	e.hasPassedBarrier = false
	if query.isNullLookup {
		e.addNullPages(pages)
		return nil
	}
	for rangePages := range slices.Chunk(pages, len(state.Sources)) {
		e.pages = append(e.pages, combinePages(rangePages))
	}
	return nil
}

// listDeletedVersions returns the version tombstones among the first maxSourcePageRecords records in [lower, upper).
func (r *reader) listDeletedVersions(lower, upper []byte) (deleted []record.Sequence) {
	iterator := r.openIterator(lower, upper)
	defer r.closeIterator(iterator)
	for valid, count := iterator.SeekPrefixGE(lower), 0; valid && count < maxSourcePageRecords; valid, count = iterator.Next(), count+1 {
		key := record.Key(iterator.Key())
		if value := r.parseStored(key, iterator.Value()); key.Kind() == record.KindVersion && value.IsTombstone() && value.IsIntact() {
			deleted = append(deleted, key.Sequence())
		}
	}
	return deleted
}

// HasReachedReceipts reports whether every later view holds the records that the sources had removed
// when the operation read them.
func (s *Store) HasReachedReceipts(q *KeyOperation) bool {
	reached := record.Sequence{Epoch: q.sourceRecords.epoch, Position: s.GetPosition()}
	return catalog.HasReachedReceipt(reached, q.sourceRecords.highestReceipt)
}

func serveReadSource(s *Store, payload []byte) (reply []byte, err error) {
	request, err := decodeSourceRequest(payload)
	if err != nil {
		return nil, err
	}
	err = s.readView(func(view *reader) error {
		state, highestReceipt := view.state.Slots.GetState(request.slot), catalog.GetUnknownReceiptSequence()
		if state.Epoch < request.sealEpoch {
			return catalog.ErrReplicaBehind
		}
		if err := view.state.checkAliasesReadable(request.lower, s.set); err != nil {
			return err
		}
		// A source that has released or regained the slot no longer has its bound.
		if isStillSealed := state.Status == catalog.SlotSealed && request.sealEpoch == state.Epoch; isStillSealed {
			highestReceipt = view.history.findBounds(request.mayOverlap).FindHighestSequence(
				clustermap.SlotRange{First: request.slot, Last: request.slot})
		}
		lower, upper := request.lower, request.upper
		if request.isNullLookup {
			lower = record.AppendKeySequence(lower, view.getNullSequence(lower))
			upper = record.GetSuccessor(lower)
		}
		reply = encodeSourceReply(view.encodeSourcePage(lower, upper, request.limit, request.deleted), highestReceipt)
		return nil
	})
	return reply, err
}

func (r *reader) encodeSourcePage(lower, upper []byte, limit int, deleted []record.Sequence) []byte {
	iterator := r.openIterator(lower, upper)
	defer r.closeIterator(iterator)
	var entries []byte
	for valid := iterator.SeekPrefixGE(lower); valid; valid = iterator.Next() {
		if key := record.Key(iterator.Key()); len(deleted) > 0 && key.Kind() == record.KindVersion {
			// Keys sort by descending sequence.
			if _, isDeleted := slices.BinarySearchFunc(deleted, key.Sequence(), func(a, b record.Sequence) int { return b.Compare(a) }); isDeleted {
				continue
			}
		}
		entries = codec.AppendBytes(codec.AppendBytes(entries, iterator.Key()),
			r.parseStored(iterator.Key(), iterator.Value()).Bytes())
		limit--
		if limit <= 0 || len(entries) >= maxSourcePageBytes {
			upper = record.GetSuccessor(iterator.Key())
			break
		}
	}
	return appendSourcePage(nil, lower, upper, countSkippedKeys(iterator), entries)
}
