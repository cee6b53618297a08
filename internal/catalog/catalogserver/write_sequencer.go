package catalogserver

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/sdkattempt"
)

// A client that gives up a write may send it again and then write the key anew, while the first request is still on its
// way. So a write follows another write of its key in the log only if its gateway has found the client connected after that
// other write began. There are two proofs of that, and neither uses a clock:
//
//   - The gateway reads the request's position before it checks the client. That covers every write up to the position.
//   - Otherwise the write joins its key's queue, and the gateway checks the client again and confirms it. That covers
//     every write that was proposed or queued before. Writes leave the queue in order, so no other one precedes it.
//
// The leader has not seen the writes of earlier terms and earlier owners. So the start of a term and an Acquire each count
// as a write of every key, and drop the queued writes. models/latewrite searches this protocol.
//
// A proxy or the network can hide the close. So each write also passes the term's sdkattempt.History when it is proposed.
const (
	// writeMarkCount marks take 1 MiB. Keys that share a mark cause each other needless confirmations.
	writeMarkCount = 1 << 16
	// maxBlockedDuration is how long a confirmed write waits for the confirmations of earlier ones. They are then dropped.
	maxBlockedDuration = 250 * time.Millisecond
	// If a confirmation arrives after that, its gateway has twice as long as it has needed for slowGatewayLifetime, up to
	// maxConfirmationDelay. A slow gateway could otherwise never write a busy key. The lifetime covers a request's retries.
	maxConfirmationDelay = 2 * time.Second
	slowGatewayLifetime  = 10 * time.Second
	// confirmationTimeout frees the memory of an unconfirmed write that blocks no other.
	confirmationTimeout = 10 * time.Second
)

// writeSequencer proposes the key writes of one replica.
type writeSequencer struct {
	set     *Set
	mutex   sync.Mutex // held while an entry is pushed, so that the log has the order of the decisions
	current *termWrites
}

// termWrites is what a leader knows about the writes of its term.
type termWrites struct {
	term        uint64
	seed        maphash.Seed
	allKeys     writeMark
	marks       [writeMarkCount]writeMark // by key hash
	queues      map[uint64][]*queuedWrite // by key hash; none is empty
	unconfirmed map[uint64]*queuedWrite   // by ticket
	history     *sdkattempt.History
	clock       sdkattempt.ClientClock

	slowGateways   map[clustermap.NodeID]slowGateway // by keyRequest.from
	droppedTickets map[uint64]droppedTicket          // for confirmationTimeout
}

// slowGateway is a gateway, or its relay, that has confirmed a dropped write.
type slowGateway struct {
	expiry            time.Time
	confirmationDelay time.Duration
}

// droppedTicket remains of a write that was dropped for lack of a confirmation.
type droppedTicket struct {
	gateway   clustermap.NodeID
	queueTime time.Time
}

// writeMark summarizes the proposed writes of some keys.
type writeMark struct {
	position      uint64 // at or after that of each applied one
	inFlightCount int
}

type queuedWrite struct {
	request         *keyRequest
	entry           []byte
	done            func(result any, err error)
	keyHash, ticket uint64
	isConfirmed     bool
	timer           *time.Timer
	// An unconfirmed write is not dropped before confirmationDeadline, which is zero unless its gateway is slow.
	queueTime, confirmationDeadline time.Time
}

func (m *writeMark) isCoveredBy(position uint64) bool {
	return m.inFlightCount == 0 && m.position <= position
}

func (t *termWrites) getMark(keyHash uint64) *writeMark { return &t.marks[keyHash%writeMarkCount] }

// enterTerm returns the writes of the term in which the replica leads, or nil. The caller holds the mutex.
func (s *writeSequencer) enterTerm() *termWrites {
	term := s.set.group.GetLeaderTerm()
	if s.current != nil && s.current.term != term {
		s.dropQueuedWrites(replica.ErrNotLeader)
	}
	if term == 0 {
		return nil
	}
	if s.current == nil || s.current.term != term {
		s.current = &termWrites{
			term: term, seed: maphash.MakeSeed(), allKeys: writeMark{position: s.set.store.GetPosition()},
			queues: map[uint64][]*queuedWrite{}, unconfirmed: map[uint64]*queuedWrite{},
			history:      sdkattempt.NewHistory(s.set.server.config.Now()),
			slowGateways: map[clustermap.NodeID]slowGateway{}, droppedTickets: map[uint64]droppedTicket{},
		}
	}
	return s.current
}

// submitWrite proposes or queues a copy of entry, the log entry of q. Unless it fails, done is called once, on another goroutine.
func (s *writeSequencer) submitWrite(q *keyRequest, entry []byte, done func(result any, err error)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.enterTerm()
	if t == nil {
		return replica.ErrNotLeader
	}
	keyHash, position := maphash.String(t.seed, q.Header.Key)+uint64(q.Header.Bucket), q.Header.ID.Position
	mark := t.getMark(keyHash)
	switch {
	case mark.isCoveredBy(position) && t.allKeys.isCoveredBy(position) && t.queues[keyHash] == nil:
		return s.proposeWrite(q, keyHash, entry, done)
	case q.requestVersion >= catalog.RequestVersionWithConfirmation:
		s.queueWrite(&queuedWrite{request: q, entry: bytes.Clone(entry), done: done, keyHash: keyHash, ticket: rand.Uint64()})
		return nil
	case s.set.store.GetFormatVersion() >= clustermap.FormatVersion5: // the request was sent before the upgrade
		return catalog.ErrRequestExpired
	}
	return s.proposeEntry(mark, entry, done) // a gateway cannot confirm at format version 4
}

// proposeWrite is proposeEntry for q, unless that has come too late. The caller holds the mutex.
func (s *writeSequencer) proposeWrite(q *keyRequest, keyHash uint64, entry []byte, done func(result any, err error)) error {
	t, now := s.current, s.set.server.config.Now()
	if err := s.set.checkSlotKept(q.Header.Slot); err != nil { // again, because the body or the queue can take long
		return err
	}
	if err := t.clock.ObserveAttempt(q.Attempt.Attempt, &q.write, now); err != nil {
		return err
	}
	if err := t.history.Admit(keyHash, &q.write, q.storedChange, now); err != nil {
		return err
	}
	return s.proposeEntry(t.getMark(keyHash), entry, done)
}

// getConfirmedTime returns the leader's time as far as the clients of its term confirm it.
func (s *writeSequencer) getConfirmedTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t := s.enterTerm(); t != nil {
		return t.clock.GetConfirmedTime(s.set.server.config.Now())
	}
	return time.Unix(0, 0)
}

// proposeEntry counts entry in mark until it is applied. The caller holds the mutex.
func (s *writeSequencer) proposeEntry(mark *writeMark, entry []byte, done func(result any, err error)) error {
	err := s.set.group.ProposeInTerm(s.current.term, entry, func(result any, err error) {
		s.mutex.Lock()
		mark.inFlightCount--
		mark.position = s.set.store.GetPosition()
		s.mutex.Unlock()
		done(result, err)
	})
	if err == nil {
		mark.inFlightCount++
	}
	return err
}

func (s *writeSequencer) queueWrite(w *queuedWrite) {
	t := s.current
	t.queues[w.keyHash], t.unconfirmed[w.ticket] = append(t.queues[w.keyHash], w), w
	w.queueTime = time.Now()
	if gateway := t.slowGateways[w.request.from]; w.queueTime.Before(gateway.expiry) {
		w.confirmationDeadline = w.queueTime.Add(gateway.confirmationDelay)
	}
	w.timer = time.AfterFunc(confirmationTimeout, func() { s.handleTimeout(w) })
	w.request.requestConfirmation(w.ticket)
}

// confirmWrite makes respond receive the result of the write with ticket. It returns false if no such write waits.
func (s *writeSequencer) confirmWrite(ticket uint64, respond func([]byte, error)) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.enterTerm()
	if t == nil {
		return false
	}
	w := t.unconfirmed[ticket]
	if w == nil {
		t.recordLateConfirmation(ticket)
		return false
	}
	delete(t.unconfirmed, ticket)
	w.request.respond, w.isConfirmed = respond, true
	if t.queues[w.keyHash][0] != w {
		w.timer.Reset(maxBlockedDuration)
	}
	s.advanceQueue(w.keyHash, 0)
	return true
}

// handleTimeout ends the wait of w and of the writes before it, up to one whose slow gateway still has time.
func (s *writeSequencer) handleTimeout(w *queuedWrite) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t, now := s.enterTerm(), time.Now()
	if t == nil {
		return
	}
	overdue := t.queues[w.keyHash][:slices.Index(t.queues[w.keyHash], w)+1]
	for index, earlier := range overdue {
		if earlier.isConfirmed {
			continue
		}
		if now.Before(earlier.confirmationDeadline) {
			w.timer.Reset(earlier.confirmationDeadline.Sub(now))
			overdue = overdue[:index]
			break
		}
		s.keepDroppedTicket(earlier)
	}
	s.advanceQueue(w.keyHash, len(overdue))
}

// keepDroppedTicket lets a late confirmation tell a slow gateway from one that has failed, or whose client has left. The caller holds the mutex.
func (s *writeSequencer) keepDroppedTicket(w *queuedWrite) {
	tickets, ticket := s.current.droppedTickets, w.ticket
	tickets[ticket] = droppedTicket{w.request.from, w.queueTime}
	time.AfterFunc(confirmationTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(tickets, ticket)
	})
}

func (t *termWrites) recordLateConfirmation(ticket uint64) {
	if dropped, isFound := t.droppedTickets[ticket]; isFound {
		t.slowGateways[dropped.gateway] = slowGateway{
			time.Now().Add(slowGatewayLifetime), min(2*time.Since(dropped.queueTime), maxConfirmationDelay),
		}
	}
}

// advanceQueue proposes the confirmed writes at the head of a key's queue. It drops the unconfirmed ones among the first overdueCount.
func (s *writeSequencer) advanceQueue(keyHash uint64, overdueCount int) {
	t := s.current
	queue := t.queues[keyHash]
	for ; len(queue) > 0 && (queue[0].isConfirmed || overdueCount > 0); overdueCount-- {
		w := queue[0]
		queue[0], queue = nil, queue[1:]
		err := catalog.ErrRequestExpired
		if w.isConfirmed {
			statemachine.SetKeyWriteTime(w.entry, s.set.server.config.Now().UnixNano())
			err = s.proposeWrite(w.request, keyHash, w.entry, w.done)
		}
		if w.timer.Stop(); err != nil {
			s.dropWrite(w, err)
		}
	}
	if t.queues[keyHash] = queue; len(queue) == 0 {
		delete(t.queues, keyHash)
	}
}

func (s *writeSequencer) dropWrite(w *queuedWrite, cause error) {
	s.set.server.droppedWrites.Inc()
	w.timer.Stop()
	delete(s.current.unconfirmed, w.ticket)
	go w.done(nil, cause)
}

func (s *writeSequencer) dropQueuedWrites(cause error) {
	for _, queue := range s.current.queues {
		for _, w := range queue {
			s.dropWrite(w, cause)
		}
	}
	clear(s.current.queues)
}

// proposeAcquire is replica.Group.Propose for the entry of an OpAcquire.
func (s *writeSequencer) proposeAcquire(ctx context.Context, entry []byte) (any, error) {
	var result any
	applied := make(chan error, 1)
	err := s.submitAcquire(entry, func(appliedResult any, err error) {
		result = appliedResult
		applied <- err
	})
	if err != nil {
		return nil, err
	}
	select {
	case err := <-applied:
		return result, err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", replica.ErrOutcomeUnknown, ctx.Err())
	}
}

func (s *writeSequencer) submitAcquire(entry []byte, done func(result any, err error)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.enterTerm()
	if t == nil {
		return replica.ErrNotLeader
	}
	s.dropQueuedWrites(catalog.ErrRequestExpired)
	t.history.MarkIncomplete(s.set.server.config.Now())
	return s.proposeEntry(&t.allKeys, entry, done)
}

// updateTerm starts the history of a new leader, or drops the queued writes of a replica that has stopped.
func (s *writeSequencer) updateTerm() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.enterTerm()
}
