package statemachine

import (
	"errors"
	"fmt"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/sdkattempt"
)

// KeyOperation is a request for a key operation, and what its evaluations have read so far.
// One goroutine at a time may use it.
type KeyOperation struct {
	Op       catalog.Opcode
	Header   catalog.KeyHeader
	Location record.Location // the request's body, in this set's extents
	Attempt  CheckedAttempt  // zero for a read
	Origin   catalog.Origin  // likewise

	sourceRecords         sourceRecords
	hasPassedDeletedRange bool
	growth                growth // of the last evaluation of a write
	// endedUpload is that of a keyContext after a read barrier, so it has ended for every later log entry too.
	endedUpload record.Sequence
}

// KeyOutcome is the result of evaluating or applying a key operation.
type KeyOutcome struct {
	Reply        []byte
	AttachedBody catalog.Body // that the server appends to Reply, if it can
	// Missing, if not nil, must be read from the sources before the operation is repeated. It had no effect.
	Missing *SourceQuery
}

// NewKeyOutcome returns the outcome of a key operation that has returned reply and err.
func NewKeyOutcome(reply []byte, err error) (KeyOutcome, error) {
	if missing, isMissing := errors.AsType[*missingSourceError](err); isMissing {
		return KeyOutcome{Missing: (*SourceQuery)(missing)}, nil
	}
	return KeyOutcome{Reply: reply}, err
}

// HasPassedDeletedRange reports whether an evaluation has stepped over many deleted versions.
func (q *KeyOperation) HasPassedDeletedRange() bool { return q.hasPassedDeletedRange }

// CheckAdmission returns the error with which the locally applied state would refuse the operation.
func (s *Store) CheckAdmission(q *KeyOperation) error {
	operation := getOperation(q.Op)
	state := s.state.Load()
	_, _, err := state.authorize(&q.Header, operation)
	_, bucketExists := state.settings.FindBucketSummary(q.Header.Bucket)
	switch {
	case err == nil && !bucketExists && q.Header.AccessKey != "": // ignoresBucket is for background work
		return catalog.ErrNoSuchBucket
	case err != nil || operation.keyWrite == nil:
		return err
	case !q.Header.ID.IsValidAt(s.position.Load(), maxRequestAge):
		return catalog.ErrRequestExpired
	case (q.hasTrailer() || q.Header.Grant != catalog.Grant{}) && s.GetFormatVersion() < clustermap.FormatVersion5:
		return fmt.Errorf("%w: set %d has not reached format version %d", catalog.ErrStaleSettings, s.set, clustermap.FormatVersion5)
	}
	return s.checkPayload(q.Op, q.Header.Payload)
}

// NeedsDryRun reports whether an operation should be evaluated before its barrier or its proposal.
// oldestEpoch is the epoch of the oldest record that it reads, or zero if that is unknown.
func (s *Store) NeedsDryRun(q *KeyOperation, oldestEpoch clustermap.Epoch) bool {
	state := s.state.Load()
	slot := state.Slots.GetState(q.Header.Slot)
	switch {
	case oldestEpoch == catalog.ReadsNoVersion:
		return state.settings.GetBucketSummary(q.Header.Bucket).Versioning != clustermap.VersioningEnabled
	case getOperation(q.Op).keyWrite != nil:
		return true
	}
	return len(slot.Sources) > 0 && oldestEpoch < slot.Epoch
}

// keyContextPool saves each evaluation its largest allocation. Its items are zero, except for an empty writeArena.
var keyContextPool = sync.Pool{New: func() any { return new(keyContext) }}

// Evaluate runs the operation on the locally applied state and discards its writes.
// isCurrent says that a read barrier has passed, and that the state holds all that the sources had removed.
func (s *Store) Evaluate(q *KeyOperation, now int64, isCurrent bool) (KeyOutcome, error) {
	operation := getOperation(q.Op)
	run := operation.keyRead
	if run == nil {
		run = operation.keyWrite.apply
	}
	k := keyContextPool.Get().(*keyContext)
	defer func() {
		*k = keyContext{writeArena: k.writeArena[:0]}
		keyContextPool.Put(k)
	}()
	k.Target, k.slot, k.now, k.location, k.formatVersion = q.Header.Target, q.Header.Slot, now, q.Location, s.GetFormatVersion()
	// Neither the deleted ranges nor the position may be newer than the view.
	abandonmentEpoch := s.GetAbandonmentEpoch()
	k.deletedRanges = s.readerDeletedRanges.get(k.getVersionPrefix(), abandonmentEpoch)
	position := s.position.Load()
	q.sourceRecords.deletedRanges, q.sourceRecords.prefetch = k.deletedRanges, prefetch{position: position}
	var reply []byte
	err := s.readView(func(view *reader) (err error) {
		if view.state.AbandonmentEpoch != abandonmentEpoch {
			k.deletedRanges, q.sourceRecords.deletedRanges = nil, nil
		}
		if operation.keyWrite != nil {
			view.prefetch = &q.sourceRecords.prefetch
		}
		if err = k.bind(view, &q.Header, operation, position+1, &q.sourceRecords); err == nil {
			reply, err = run(k, q.Header.Payload)
		}
		if operation.keyWrite != nil {
			q.growth = k.measureGrowth(q.Attempt.IsRetry(), err == nil)
		}
		return err
	})
	if slot := k.slotState; slot != nil && !q.sourceRecords.isValidFor(slot) {
		// Deleted ranges reach Apply only as part of valid source records, even if no source was read.
		q.sourceRecords = sourceRecords{
			epoch: slot.Epoch, sourceCount: len(slot.Sources), deletedRanges: q.sourceRecords.deletedRanges,
			prefetch: q.sourceRecords.prefetch,
		}
	}
	q.sourceRecords.hasPassedBarrier = q.sourceRecords.hasPassedBarrier || isCurrent
	if isCurrent {
		q.endedUpload = k.endedUpload
	}
	q.hasPassedDeletedRange = q.hasPassedDeletedRange || k.hasNewDeletedRange
	if k.hasNewDeletedRange && isCurrent {
		s.readerDeletedRanges.put(k.getVersionPrefix(), abandonmentEpoch, k.deletedRanges)
		q.sourceRecords.deletedRanges = k.deletedRanges
	}
	outcome, err := NewKeyOutcome(reply, err)
	outcome.AttachedBody = k.attachedBody
	return outcome, err
}

// appendTrailer ends a log entry with the fields of format version 5. It omits those at the end that are zero.
func (q *KeyOperation) appendTrailer(dst []byte) []byte {
	if !q.hasTrailer() {
		return dst
	}
	if dst = codec.AppendUvarint(q.Attempt.AppendTo(dst), q.Attempt.CheckedEpoch); q.Origin.IsZero() {
		return dst
	}
	return q.Origin.AppendTo(dst)
}

func (q *KeyOperation) hasTrailer() bool { return !q.Attempt.IsZero() || !q.Origin.IsZero() }

func readKeyWriteTrailer(r *codec.Reader, format clustermap.FormatVersion) (attempt CheckedAttempt, origin catalog.Origin) {
	if format < clustermap.FormatVersion5 || r.Len() == 0 {
		return attempt, origin
	}
	attempt = CheckedAttempt{sdkattempt.ReadAttempt(r), clustermap.Epoch(r.Uvarint())}
	endsWithZero := attempt.IsZero()
	if r.Len() > 0 {
		origin = catalog.ReadOrigin(r)
		endsWithZero = origin.IsZero()
	}
	if endsWithZero {
		r.Failf("key write ends with an empty attempt or origin")
	}
	return attempt, origin
}
