package statemachine

import (
	"bytes"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
)

// A key write is applied at most once because a client sends each request ID once.
// After an unknown outcome, the client resolves the ID at the same set: the set
// first cancels the ID in its log, so that a delayed copy is rejected, and then
// looks for its result in the request journal. Only if there is none does the
// client send the write again, with a new ID, to whichever set owns the key by then.
const (
	// requestWindow is the number of commands for which an ID is valid and remembered.
	requestWindow = 1 << 19
	// maxRequestAge is the age at which a leader refuses a new request, which leaves
	// most of the window for resolving it.
	maxRequestAge = requestWindow / 4
	// requestPruneInterval makes pruning one rare range delete, for an eighth more space.
	requestPruneInterval = requestWindow / 8
)

func (a *applyContext) checkRequest(id catalog.RequestID) error {
	if _, isCancelled := a.cancelled[id.Nonce]; isCancelled || !id.IsValidAt(a.position, requestWindow) {
		return catalog.ErrRequestExpired
	}
	return nil
}

// recordResult remembers the reply of a successful write. A failed one had no effect.
func (a *applyContext) recordResult(id catalog.RequestID, reply []byte) {
	a.requests = codec.AppendBytes(codec.AppendUint64(a.requests, id.Nonce), reply)
}

func (a *applyContext) writeRequestJournal() {
	if len(a.requests) > 0 {
		a.set(encodeNumberedKey(prefixRequestJournal, a.position), a.requests)
		a.requests = a.requests[:0]
	}
}

func (a *applyContext) pruneRequests() {
	if a.position > requestWindow {
		a.deleteRange([]byte{prefixRequestJournal}, encodeNumberedKey(prefixRequestJournal, a.position-requestWindow))
	}
	for nonce, lastPosition := range a.cancelled {
		if lastPosition < a.position {
			delete(a.cancelled, nonce)
			a.delete(encodeNumberedKey(prefixCancelledRequest, nonce))
		}
	}
}

func decodeRequestID(payload []byte) (catalog.RequestID, error) {
	r := codec.NewReader(payload)
	id := catalog.ReadRequestID(r)
	return id, r.Finish()
}

func applyCancelRequest(a *applyContext, id catalog.RequestID) ([]byte, error) {
	a.cancelled[id.Nonce] = id.Position + requestWindow
	a.set(encodeNumberedKey(prefixCancelledRequest, id.Nonce), codec.AppendUvarint(nil, id.Position+requestWindow))
	return nil, nil
}

func loadCancelledRequests(r *reader) map[uint64]uint64 {
	cancelled := map[uint64]uint64{}
	r.scanPrefix(prefixCancelledRequest, func(key, value []byte) bool {
		fields := codec.NewReader(value)
		cancelled[decodeKeyNumber(key)] = fields.Uvarint()
		r.check(fields.Finish())
		return true
	})
	return cancelled
}

// ResolveRequest encodes whether a cancelled request was applied and, if so, its reply.
func (s *Store) ResolveRequest(id catalog.RequestID) ([]byte, error) {
	reply, isApplied, err := s.findResult(id)
	if err != nil {
		return nil, err
	}
	// The published position can trail a pruning by one batch; the margin covers that.
	if !isApplied && !id.IsValidAt(s.position.Load(), requestWindow-requestPruneInterval) {
		return nil, fmt.Errorf("%w: set %d no longer remembers requests sent at position %d",
			catalog.ErrOutcomeUnknown, s.set, id.Position)
	}
	return append(codec.AppendBool(nil, isApplied), reply...), nil
}

// resultIndex caches the request journal for positions in [first, end). It exists
// only after a failover, when thousands of requests are resolved at once.
type resultIndex struct {
	lock       chan struct{} // held across disk reads
	replies    map[uint64][]byte
	first, end uint64
}

func newResultIndex() resultIndex { return resultIndex{lock: make(chan struct{}, 1)} }

func (i *resultIndex) clear() {
	i.lock <- struct{}{}
	i.replies = nil
	<-i.lock
}

func (s *Store) findResult(id catalog.RequestID) (reply []byte, found bool, err error) {
	index := &s.results
	index.lock <- struct{}{}
	defer func() { <-index.lock }()
	end := s.position.Load() + 1
	if index.replies == nil {
		index.replies, index.first, index.end = map[uint64][]byte{}, end, end
	}
	if id.Position < index.first || end > index.end {
		err = s.readView(func(view *reader) error {
			index.loadJournal(view, id.Position, index.first)
			index.loadJournal(view, index.end, end)
			index.first, index.end = min(index.first, id.Position), end
			return nil
		})
	}
	reply, found = index.replies[id.Nonce]
	if err != nil {
		index.replies = nil
	}
	return reply, found, err
}

func (i *resultIndex) loadJournal(view *reader, first, end uint64) {
	if first >= end {
		return
	}
	view.scan(encodeNumberedKey(prefixRequestJournal, first), encodeNumberedKey(prefixRequestJournal, end),
		func(_, value []byte) bool {
			fields := codec.NewReader(bytes.Clone(value))
			for fields.Len() > 0 {
				nonce := fields.Uint64()
				i.replies[nonce] = fields.Bytes()
			}
			view.check(fields.Err())
			return true
		})
}

// ClearResultIndex frees the memory that resolving requests has used.
func (s *Store) ClearResultIndex() { s.results.clear() }
