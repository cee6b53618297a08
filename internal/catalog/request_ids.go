package catalog

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"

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
	maxRequestAge        = requestWindow / 4
	requestPruneInterval = requestWindow / 8
)

type requestID struct {
	nonce uint64
	// position is a position that the set had reached before the request was sent.
	position uint64
}

func (id requestID) appendTo(dst []byte) []byte {
	return codec.AppendUvarint(codec.AppendUint64(dst, id.nonce), id.position)
}

func readRequestID(r *codec.Reader) requestID { return requestID{r.Uint64(), r.Uvarint()} }

// isValidAt reports whether the ID is at most maxAge commands old at position.
func (id requestID) isValidAt(position, maxAge uint64) bool {
	return id.position <= position && position-id.position <= maxAge
}

func (a *applyContext) checkRequest(id requestID) error {
	if _, isCancelled := a.cancelled[id.nonce]; isCancelled || !id.isValidAt(a.position, requestWindow) {
		return errRequestExpired
	}
	return nil
}

// recordResult remembers the reply of a successful write. A failed one had no effect.
func (a *applyContext) recordResult(id requestID, reply []byte) {
	a.requests = codec.AppendBytes(codec.AppendUint64(a.requests, id.nonce), reply)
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

func applyCancelRequest(a *applyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	id := readRequestID(r)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	a.cancelled[id.nonce] = id.position + requestWindow
	a.set(encodeNumberedKey(prefixCancelledRequest, id.nonce), codec.AppendUvarint(nil, id.position+requestWindow))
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

// serveResolveRequest replies with whether the request was applied and, if so, its reply.
func serveResolveRequest(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
	if _, err := s.propose(ctx, opCancelRequest, payload); err != nil {
		return nil, err
	}
	id := readRequestID(codec.NewReader(payload))
	reply, isApplied, err := s.store.findResult(id)
	if err != nil {
		return nil, err
	}
	// The published position can trail a pruning by one batch; the margin covers that.
	if !isApplied && !id.isValidAt(s.store.position.Load(), requestWindow-requestPruneInterval) {
		return nil, fmt.Errorf("%w: set %d no longer remembers requests sent at position %d", ErrOutcomeUnknown, s.ID(), id.position)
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

func (s *store) findResult(id requestID) (reply []byte, found bool, err error) {
	index := &s.results
	index.lock <- struct{}{}
	defer func() { <-index.lock }()
	end := s.position.Load() + 1
	if index.replies == nil {
		index.replies, index.first, index.end = map[uint64][]byte{}, end, end
	}
	if id.position < index.first || end > index.end {
		err = s.readView(func(view *reader) error {
			index.loadJournal(view, id.position, index.first)
			index.loadJournal(view, index.end, end)
			index.first, index.end = min(index.first, id.position), end
			return nil
		})
	}
	reply, found = index.replies[id.nonce]
	if err != nil {
		index.replies = nil
	}
	return reply, found, err
}

func (i *resultIndex) loadJournal(view *reader, first, end uint64) {
	if first >= end {
		return
	}
	view.scan(encodeNumberedKey(prefixRequestJournal, first), encodeNumberedKey(prefixRequestJournal, end), func(_, value []byte) bool {
		fields := codec.NewReader(bytes.Clone(value))
		for fields.Len() > 0 {
			nonce := fields.Uint64()
			i.replies[nonce] = fields.Bytes()
		}
		view.check(fields.Err())
		return true
	})
}

// nonceFilter recognizes a write that the network has just delivered twice.
type nonceFilter [4096]atomic.Uint64

func (f *nonceFilter) checkDuplicate(id requestID) bool {
	return f[id.nonce%uint64(len(f))].Swap(id.nonce) == id.nonce
}
