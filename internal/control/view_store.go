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
	version uint64 // that write stores
	write   viewWriter
	copies  map[string]*viewCopy // by the drive's UUID
	changed broadcaster
	writers sync.WaitGroup
}

// viewWriter stores one view on a drive. It must not rely on the drive's present copy if isDamaged.
type viewWriter func(filesystem drive.FS, isDamaged bool) error

// viewCopy is the state of the file on one drive.
type viewCopy struct {
	isCurrent bool
	isDamaged bool
	isWriting bool
	writeTime time.Time // when the write in flight began
	err       error     // of the last write
}

// storeView returns once a drive holds the view of version, which write stores. It gives the
// other drives a moment too, but only the first time. Calls must not overlap.
func (s *viewStore) storeView(
	ctx context.Context, drives []LocalDrive, version uint64, write viewWriter,
) error {
	if s.write == nil || version != s.version {
		s.replaceView(version, write)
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

func (s *viewStore) replaceView(version uint64, write viewWriter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.version, s.write = version, write
	for _, stored := range s.copies {
		stored.isCurrent = false
	}
}

// markDamaged makes the next storeView rewrite the copy of a drive.
func (s *viewStore) markDamaged(uuid string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored := s.getCopy(uuid)
	stored.isCurrent, stored.isDamaged = false, true
}

// getCopy needs the mutex.
func (s *viewStore) getCopy(uuid string) *viewCopy {
	if s.copies == nil {
		s.copies = map[string]*viewCopy{}
	}
	s.copies[uuid] = cmp.Or(s.copies[uuid], &viewCopy{})
	return s.copies[uuid]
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
	for _, local := range drives {
		if stored := s.getCopy(local.UUID); !stored.isCurrent && !stored.isWriting {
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
		version, write, wasDamaged := s.version, s.write, stored.isDamaged
		stored.isDamaged = false
		s.mutex.Unlock()
		err := write(filesystem, wasDamaged)
		s.mutex.Lock()
		stored.isDamaged = stored.isDamaged || wasDamaged && err != nil
		stored.err, stored.isCurrent = err, err == nil && version == s.version && !stored.isDamaged
		stored.isWriting = err == nil && !stored.isCurrent
	}
}
