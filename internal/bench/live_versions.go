package bench

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/bench/history"
)

const (
	liveChunkSize = 1 << 12
	maxLiveCount  = 1 << 20
)

// liveVersions is a reservoir sample of the versions that were acknowledged and
// that no client has tried to delete. Requests that name a version draw from it.
// It grows in chunks, because copying it would stall every request.
type liveVersions struct {
	mutex        sync.Mutex
	chunks       []*[liveChunkSize]history.Version
	count        uint64
	offeredCount uint64
}

func (l *liveVersions) getSlot(index uint64) *history.Version {
	if index/liveChunkSize == uint64(len(l.chunks)) {
		l.chunks = append(l.chunks, new([liveChunkSize]history.Version))
	}
	return &l.chunks[index/liveChunkSize][index%liveChunkSize]
}

func (l *liveVersions) add(version *history.Version) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.offeredCount++
	if l.count < maxLiveCount {
		*l.getSlot(l.count) = *version
		l.count++
	} else if index := mixBits(l.offeredCount) % l.offeredCount; index < maxLiveCount {
		*l.getSlot(index) = *version
	}
}

// draw returns the version that choice selects, and removes it if asked to.
func (l *liveVersions) draw(choice uint64, remove bool) (history.Version, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count == 0 {
		return history.Version{}, false
	}
	slot := l.getSlot(choice % l.count)
	version := *slot
	if remove {
		l.count--
		*slot = *l.getSlot(l.count)
	}
	return version, true
}

func (l *liveVersions) restore(log *history.Log) error {
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for partition := range history.PartitionCount {
		group.Go(func() error {
			events, err := log.Read(partition)
			deleted := collectIdentities(events, func(event *history.Event) bool { return event.Kind == history.Delete })
			for index := range events {
				if event := &events[index]; event.Kind == history.Write && event.Outcome == history.OK &&
					!deleted[event.Identify()] {
					l.add(&event.Version)
				}
			}
			return err
		})
	}
	return group.Wait()
}

func collectIdentities(events []history.Event, include func(*history.Event) bool) map[history.Identity]bool {
	identities := map[history.Identity]bool{}
	for index := range events {
		if include(&events[index]) {
			identities[events[index].Identify()] = true
		}
	}
	return identities
}
