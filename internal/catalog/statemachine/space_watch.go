package statemachine

import "github.com/poolstore/poolstore/internal/reserve"

const (
	// A committed byte takes space in the log, in a table and in the reserve, and replicas may share a filesystem.
	spareBytesDivisor = 64
	// minMeasuredBytes bounds the measurements for each written byte.
	minMeasuredBytes = 128 << 10
)

// spaceWatch requests a measurement of the space before writes can have used up the spare bytes of the last one.
type spaceWatch struct {
	getSpace       func() reserve.Space // may be nil
	outdated       chan struct{}
	requestedBytes int64 // committedBytes at the last request
}

// recordCommit takes the total that the store has committed. Only the applying goroutine calls it.
func (w *spaceWatch) recordCommit(committedBytes int64) {
	byteCount := committedBytes - w.requestedBytes
	if byteCount < minMeasuredBytes || w.getSpace == nil {
		return
	}
	if space := w.getSpace(); space.Level < reserve.LevelFull && byteCount >= space.AvailableBytes/spareBytesDivisor {
		w.requestedBytes = committedBytes
		select {
		case w.outdated <- struct{}{}:
		default:
		}
	}
}

// SpaceOutdated returns a channel that gets a value when the space of the store's filesystem should be measured again.
func (s *Store) SpaceOutdated() <-chan struct{} { return s.spaceWatch.outdated }
