package catalogserver

import (
	"errors"
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// maxBatchedBodyBytes is the size above which a body's transfer costs more than its own request.
const maxBatchedBodyBytes = 4 << 10

// bodyRead is an evaluated read whose reply waits for its body.
type bodyRead struct {
	request  *keyRequest
	reply    []byte
	location record.Location
}

// bodyReadQueue collects the reads that passed one read barrier, so that each drive
// gets one request for all their bodies. A read waits only for its own drive.
type bodyReadQueue struct {
	mu      sync.Mutex
	byGroup map[extent.ReadGroup][]bodyRead
}

// queueBodyRead must be followed by startBodyReads, as a read barrier's callback is.
func (s *Set) queueBodyRead(bodySet clustermap.SetID, read bodyRead) {
	if read.location.Size() > maxBatchedBodyBytes {
		go s.readBodies(bodySet, []bodyRead{read})
		return
	}
	queue, group := &s.bodyReads, s.server.config.Bodies.GetReadGroup(bodySet, read.location[0])
	queue.mu.Lock()
	defer queue.mu.Unlock()
	if queue.byGroup == nil {
		queue.byGroup = map[extent.ReadGroup][]bodyRead{}
	}
	queue.byGroup[group] = append(queue.byGroup[group], read)
}

func (s *Set) startBodyReads() {
	s.bodyReads.mu.Lock()
	defer s.bodyReads.mu.Unlock()
	for group, reads := range s.bodyReads.byGroup {
		go s.readBodies(group.Set, reads)
	}
	clear(s.bodyReads.byGroup)
}

// readBodies finishes reads. A reply goes out without its body if that cannot be
// read; the gateway then reads the location itself and handles the error.
func (s *Set) readBodies(bodySet clustermap.SetID, reads []bodyRead) {
	ranges := make(record.Location, 0, len(reads))
	for _, read := range reads {
		ranges = append(ranges, read.location...)
	}
	bodies := rpc.GetBuffer(int(ranges.Size()))
	defer rpc.ReleaseBuffer(bodies)
	errs := s.server.config.Bodies.ReadRanges(s.ctx, bodySet, ranges, bodies)
	// finish appends up to 16 bytes and copies the reply, so one buffer serves all.
	buffer := rpc.GetBuffer(len(reads[0].reply) + int(reads[0].location.Size()) + 16)
	defer rpc.ReleaseBuffer(buffer)
	for _, read := range reads {
		size, rangeCount := read.location.Size(), min(len(read.location), len(errs))
		buffer = append(buffer[:0], read.reply...)
		if errors.Join(errs[:rangeCount]...) == nil {
			buffer = append(buffer, bodies[:size]...)
		}
		read.request.endStage(stageReadBody)
		read.request.finish(buffer, nil)
		bodies, errs = bodies[size:], errs[rangeCount:]
	}
}
