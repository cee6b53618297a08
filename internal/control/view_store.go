package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/drive"
)

var errNotPersisted = errors.New("cannot store the cluster map on any drive")

// viewStore keeps a node's view on each of its drives. One durable copy suffices, so a drive
// that hangs or fails delays nothing for long. The zero value is ready.
//
// Each drive has at most one write in flight, so an old write never replaces a newer copy.
type viewStore struct {
	mutex   sync.Mutex
	version uint64 // of encoded
	encoded []byte
	copies  map[string]*viewCopy // by the drive's UUID
	changed broadcaster
	writers sync.WaitGroup
}

// viewCopy is the state of the file on one drive.
type viewCopy struct {
	isCurrent bool
	isWriting bool
	writeTime time.Time // when the write in flight began
	err       error     // of the last write
}

// storeView returns once a drive holds the view of version, which encode returns. It gives the
// other drives a moment too, but only the first time. Calls must not overlap.
func (s *viewStore) storeView(
	ctx context.Context, drives []LocalDrive, version uint64, encode func() ([]byte, error),
) error {
	if s.encoded == nil || version != s.version {
		encoded, err := encode()
		if err != nil {
			return err
		}
		s.replaceView(version, encoded)
	}
	isStored := func() bool { return s.countCopies(drives).current > 0 }
	isIdle := func() bool { return s.countCopies(drives).awaited == 0 }
	wasStored := isStored()
	s.startWrites(drives)
	if !wasStored {
		s.changed.waitUntil(ctx, firstCopyTimeout, func() bool { return isStored() || isIdle() })
		s.changed.waitUntil(ctx, otherCopiesTimeout, isIdle)
	}
	switch counts := s.countCopies(drives); {
	case counts.current > 0:
		return nil
	case counts.writing > 0:
		return fmt.Errorf("%w: no write has finished within %s", errNotPersisted, firstCopyTimeout)
	default:
		return fmt.Errorf("%w: %w", errNotPersisted, cmp.Or(counts.err, errors.New("every drive has failed")))
	}
}

func (s *viewStore) replaceView(version uint64, encoded []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.version, s.encoded = version, encoded
	for _, stored := range s.copies {
		stored.isCurrent = false
	}
}

// markDamaged makes the next storeView rewrite the copy of a drive.
func (s *viewStore) markDamaged(uuid string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored := s.copies[uuid]; stored != nil {
		stored.isCurrent = false
	}
}

type copyCounts struct {
	current, writing int
	awaited          int // of writing, those that are not overdue yet
	err              error
}

func (s *viewStore) countCopies(drives []LocalDrive) (counts copyCounts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, local := range drives {
		switch stored := s.copies[local.UUID]; {
		case stored == nil:
		case stored.isCurrent:
			counts.current++
		case stored.isWriting:
			counts.writing++
			if time.Since(stored.writeTime) < firstCopyTimeout {
				counts.awaited++
			}
		default:
			counts.err = stored.err
		}
	}
	return counts
}

func (s *viewStore) startWrites(drives []LocalDrive) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.copies == nil {
		s.copies = map[string]*viewCopy{}
	}
	for _, local := range drives {
		stored := cmp.Or(s.copies[local.UUID], &viewCopy{})
		s.copies[local.UUID] = stored
		if !stored.isCurrent && !stored.isWriting {
			stored.isWriting, stored.writeTime = true, time.Now()
			s.writers.Go(func() { s.writeCopy(local.FS, stored) })
		}
	}
}

// writeCopy writes until the drive has the newest view, or a write fails.
func (s *viewStore) writeCopy(filesystem drive.FS, stored *viewCopy) {
	defer s.changed.notifyAll()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for stored.isWriting {
		version, encoded := s.version, s.encoded
		s.mutex.Unlock()
		err := drive.WriteFile(filesystem, nodeStateFile, fileVersion, encoded)
		s.mutex.Lock()
		stored.err, stored.isCurrent = err, err == nil && version == s.version
		stored.isWriting = err == nil && !stored.isCurrent
	}
}
