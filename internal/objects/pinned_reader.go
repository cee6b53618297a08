package objects

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// pinnedReader keeps its extents from being dropped until it is closed. It pins them at the set's leader
// each second, and leases them at every voter, which covers a pause of this node and a change of leader.
type pinnedReader struct {
	*extent.Reader
	body     *bodyReader
	ctx      context.Context // ends with Close
	cancel   context.CancelFunc
	firstPin *time.Timer
	size     int64
	// movedVersion is the leased copy of the version on another pool or in a tier, or nil.
	movedVersion atomic.Pointer[catalog.Version]

	mutex     sync.Mutex
	isClosed  bool
	state     readState
	set       clustermap.SetID // of lease
	lease     catalog.ReadLease
	leaseTime time.Time // when lease was last sent, or zero
}

func (r *bodyReader) openPinnedReader() *pinnedReader {
	version, location := r.version, r.version.Location.Slice(r.offset, r.end-r.offset)
	reader := &pinnedReader{
		Reader: r.service.extents.NewReader(r.ctx, version.BodySet, location), body: r, size: r.end - r.offset,
	}
	reader.ctx, reader.cancel = context.WithCancel(r.ctx)
	reader.setLocation(version.BodySet, location)
	if version.Kind != record.KindPart {
		reader.setState(readState{set: version.BodySet})
	}
	reader.firstPin = time.AfterFunc(catalog.PinInterval, func() { reader.pinUntilDone(version, location) })
	return reader
}

// WriteTo takes the lease before the first byte of a response, unless the first block is the whole of it.
func (r *pinnedReader) WriteTo(dst io.Writer) (int64, error) {
	isFirst := true
	return r.Reader.WriteTo(writerFunc(func(data []byte) (int, error) {
		if isFirst && int64(len(data)) < r.size {
			r.renewLease()
		}
		isFirst = false
		return dst.Write(data)
	}))
}

// pinUntilDone follows a version that moves off a draining pool, so that the read survives both its deletion and
// the pool's end. A version that is deleted before it moves has no other copy, and the operator is told.
func (r *pinnedReader) pinUntilDone(version *catalog.Version, location record.Location) {
	service := r.body.service
	var leasedRemote record.Remote
	for isReading := true; isReading; isReading = wait.Sleep(r.ctx, catalog.PinInterval) == nil {
		r.renewLease()
		_ = service.PinExtents(r.ctx, version.BodySet, listExtentIDs(location)) // if that matters, the read reports it
		if version.Kind == record.KindPart {
			continue
		}
		pool := service.view.GetMap().GetSetPool(version.BodySet)
		if pool == nil || pool.AcceptsSlots() {
			r.setState(readState{set: version.BodySet})
			continue
		}
		lookupCtx, cancel := context.WithTimeout(r.ctx, catalog.PinInterval)
		current, err := service.reloadVersion(lookupCtx, version)
		cancel()
		switch {
		case isVersionDeleted(err):
			r.setState(readState{deletedFromPool: pool.Name})
		case err != nil:
		case len(current.Location) == 0: // the read can continue from the tier
			if current.Remote != leasedRemote {
				leasedRemote = current.Remote
				service.leaseRemoteObject(r.ctx, current)
			}
			r.movedVersion.Store(current)
			r.setState(readState{})
		case current.BodySet != version.BodySet:
			version, location = current, current.Location
			r.movedVersion.Store(current)
			r.setLocation(version.BodySet, location)
			r.renewLease()
			_ = service.PinExtents(r.ctx, version.BodySet, listExtentIDs(location))
			r.setState(readState{set: version.BodySet})
		}
	}
}

func (r *pinnedReader) setState(state readState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isClosed && state != r.state {
		r.body.service.changeReadState(r.state, state)
		r.state = state
	}
}

// setLocation releases the lease, and prepares one for location.
func (r *pinnedReader) setLocation(set clustermap.SetID, location record.Location) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.leaseTime.IsZero() {
		r.lease.IsReleased = true
		r.body.service.SendReadLease(r.set, r.lease)
	}
	r.set, r.lease, r.leaseTime = set, catalog.ReadLease{ID: rand.Uint64(), Extents: listExtentIDs(location)}, time.Time{}
}

func (r *pinnedReader) renewLease() {
	r.mutex.Lock()
	if r.isClosed || time.Since(r.leaseTime) < catalog.ReadLeaseInterval {
		r.mutex.Unlock()
		return
	}
	r.leaseTime = time.Now()
	awaitReplies := r.body.service.SendReadLease(r.set, r.lease)
	r.mutex.Unlock()
	awaitReplies(r.ctx)
}

func listExtentIDs(location record.Location) []record.ExtentID {
	ids := make([]record.ExtentID, len(location))
	for index, span := range location {
		ids[index] = span.Extent
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (r *pinnedReader) Close() error {
	r.firstPin.Stop()
	r.cancel()
	r.mutex.Lock()
	r.isClosed = true
	r.body.service.changeReadState(r.state, readState{})
	r.state = readState{}
	r.mutex.Unlock()
	r.setLocation(0, nil)
	return r.Reader.Close()
}
