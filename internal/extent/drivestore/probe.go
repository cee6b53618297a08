package drivestore

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// maxReadAge is how long one read may block before the drive counts as hung. A queue of
// maxActiveFiles random reads takes a hard disk under two seconds.
const maxReadAge = 5 * time.Second

// ageTracker knows the age of the oldest operation in progress.
type ageTracker struct {
	mutex      sync.Mutex
	startTimes list.List // oldest first
}

func (t *ageTracker) beginOperation() *list.Element {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.startTimes.PushBack(time.Now())
}

func (t *ageTracker) finishOperation(operation *list.Element) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTimes.Remove(operation)
}

func (t *ageTracker) getOldestAge() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if oldest := t.startTimes.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// handleProbe replies with the age of the oldest write in progress,
// the drive's size, whether it is full, its JournalFill, whether its SSD is full or failing, and whether its
// journal is filling.
func (s *store) handleProbe(context.Context, []byte) ([]byte, error) {
	if age := s.reads.getOldestAge(); age > maxReadAge {
		return nil, fmt.Errorf("%w: a read has not returned in %v", protocol.ErrNoDrive, age)
	}
	_ = s.space.refreshUsage() // A write reports the error.
	reply := codec.AppendBool(
		protocol.EncodeIntegers(int64(s.writes.getOldestAge()), s.space.getTotalBytes()),
		s.space.refusesBodies(),
	)
	reply = codec.AppendBool(append(reply, byte(s.journal.getFill())), s.journal.isSSDUnusable())
	return codec.AppendBool(reply, s.journal.isFilling()), nil
}

// handleGetLoad replies with the bytes that a background read would wait for, at the drive and
// then at the node's link, and with whether the drive may be a hard disk.
func (s *store) handleGetLoad(context.Context, []byte) ([]byte, error) {
	queuedBytes := s.queuedReadBytes.Load() + s.server.config.Transport.GetLink().CountQueuedBytes()
	return codec.AppendBool(protocol.EncodeIntegers(queuedBytes), s.scheduler.MayBeHardDisk()), nil
}
