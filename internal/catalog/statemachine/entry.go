package statemachine

import (
	"encoding/binary"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// A replica applies a log entry exactly or stops, because skipping what another build applies
// would make the replicas diverge. So that no request can stop a set this way:
//
//   - Each operation decodes its whole payload before it reads or writes any state.
//   - The leader runs that decoder before it proposes, and refuses what fails.
//   - An entry has the format version that the set's log had reached when it was proposed. That
//     version only rises, through OpRaiseFormat, so every replica that got this far supports it.

// entryHandler decodes and applies the payload of one opcode. Context is *applyContext or *keyContext.
type entryHandler[Context any] struct {
	check func(payload []byte) error
	// apply returns an undecodableError if check would fail.
	apply func(context Context, payload []byte) ([]byte, error)
}

// undecodableError is the error of a payload that this build cannot apply exactly.
type undecodableError struct{ error }

func (e undecodableError) Unwrap() error { return e.error }

// newEntryHandler combines the two steps of an operation. decode must reject every unknown
// flag, field and trailing byte.
func newEntryHandler[Context, Request any](
	decode func([]byte) (Request, error), apply func(Context, Request) ([]byte, error),
) *entryHandler[Context] {
	return &entryHandler[Context]{
		check: func(payload []byte) error {
			_, err := decode(payload)
			return err
		},
		apply: func(context Context, payload []byte) ([]byte, error) {
			request, err := decode(payload)
			if err != nil {
				return nil, undecodableError{err}
			}
			return apply(context, request)
		},
	}
}

func decodeEmptyPayload(payload []byte) (struct{}, error) {
	return struct{}{}, codec.NewReader(payload).Finish()
}

// GetFormatVersion returns the format version that the locally applied log has reached.
func (s *Store) GetFormatVersion() clustermap.FormatVersion {
	return clustermap.FormatVersion(s.formatVersion.Load())
}

// checkPayload returns the reason not to propose a command or key write.
func (s *Store) checkPayload(op catalog.Opcode, payload []byte) (err error) {
	switch operation := getOperation(op); {
	case operation.isReplayOnly:
		return catalog.NewOpcodeError(op)
	case operation.minFormat > s.GetFormatVersion():
		return fmt.Errorf("%w: opcode %d needs format version %d, and set %d has version %d",
			catalog.ErrStaleSettings, op, operation.minFormat, s.set, s.GetFormatVersion())
	case operation.keyWrite != nil:
		err = operation.keyWrite.check(payload)
	case operation.command != nil:
		err = operation.command.check(payload)
	default:
		return catalog.NewOpcodeError(op)
	}
	if err != nil {
		return fmt.Errorf("%w: opcode %d: %w", catalog.ErrInvalidRequest, op, err)
	}
	return nil
}

// EncodeCommand validates a command and returns its log entry.
func (s *Store) EncodeCommand(op catalog.Opcode, payload []byte) ([]byte, error) {
	if getOperation(op).command == nil {
		return nil, catalog.NewOpcodeError(op)
	}
	if err := s.checkPayload(op, payload); err != nil {
		return nil, err
	}
	return s.finishEntry(append(EncodeCommandHeader(op, len(payload)), payload...)), nil
}

// EncodeKeyWrite returns the log entry of a write that has passed CheckAdmission. It may use
// buffer, which must be empty. now is the leader's clock, in Unix nanoseconds.
func (s *Store) EncodeKeyWrite(buffer []byte, q *KeyOperation, now int64) []byte {
	entry := appendKeyWrite(buffer, q.Op, now, &q.Header, q.Location, &q.sourceRecords)
	if len(entry) > maxSourcePageBytes {
		if reduced, err := s.omitDeletedVersions(q.sourceRecords); err == nil {
			reduced.abridgeCountedVersions(q)
			entry = appendKeyWrite(buffer, q.Op, now, &q.Header, q.Location, &reduced)
		}
	}
	return s.finishEntry(q.appendTrailer(entry))
}

// SetKeyWriteTime replaces the leader's clock in an entry of EncodeKeyWrite.
func SetKeyWriteTime(entry []byte, now int64) {
	const timeOffset = 2 // after the version and the opcode
	binary.BigEndian.PutUint64(entry[timeOffset:], uint64(now))
}

// EncodeCommandHeader returns the start of an entry at the base format version, with capacity for payloadBytes more.
func EncodeCommandHeader(op catalog.Opcode, payloadBytes int) []byte {
	return appendCommandHeader(make([]byte, 0, 2+payloadBytes), op)
}

func appendCommandHeader(dst []byte, op catalog.Opcode) []byte {
	return append(dst, byte(clustermap.BaseFormatVersion), byte(op))
}

// finishEntry gives an entry the set's format version.
func (s *Store) finishEntry(entry []byte) []byte {
	entry[0] = byte(s.GetFormatVersion())
	return entry
}

// readEntryHeader returns the operation of an entry and leaves r at its payload.
func readEntryHeader(r *codec.Reader, reached clustermap.FormatVersion) (operation, error) {
	version := readFormatVersion(r, "catalog command", reached)
	op := catalog.Opcode(r.Byte())
	found := getOperation(op)
	if r.Err() == nil && (found.command == nil && found.keyWrite == nil || found.minFormat > version) {
		return found, catalog.NewOpcodeError(op)
	}
	return found, r.Err()
}

// readFormatVersion reads a version byte and fails unless it is at most newest.
func readFormatVersion(r *codec.Reader, subject string, newest clustermap.FormatVersion) clustermap.FormatVersion {
	version := clustermap.FormatVersion(r.Byte())
	if version < clustermap.LegacyFormatVersion || version > newest {
		r.Failf("%s format version %d is not supported; expected at most version %d", subject, version, newest)
	}
	return version
}

func decodeRaiseFormat(payload []byte) (clustermap.FormatVersion, error) {
	r := codec.NewReader(payload)
	version := readFormatVersion(r, "cluster", clustermap.NewestFormatVersion)
	return version, r.Finish()
}

func applyRaiseFormat(a *applyContext, version clustermap.FormatVersion) ([]byte, error) {
	if a.formatVersion < clustermap.FormatVersion6 && version >= clustermap.FormatVersion6 {
		a.skipPositions(getSetOffset(a.store.set)) // A set without room for that is at a random position already.
	}
	a.formatVersion = max(a.formatVersion, version)
	return nil, nil
}
