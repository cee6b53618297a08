package s3api

import (
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// recordHint has the size of the largest record that a bucket's requests have read lately, if that needed a reservation.
type recordHint struct{ largest atomic.Pointer[recordSize] }

type recordSize struct {
	byteCount int64
	readTime  time.Time
}

// getBytes returns zero without a recent large record.
func (h *recordHint) getBytes() int64 {
	largest := h.largest.Load()
	if largest == nil {
		return 0
	} else if time.Since(largest.readTime) > recordHintLifetime {
		h.largest.CompareAndSwap(largest, nil)
		return 0
	}
	return largest.byteCount
}

// recordSize may lose a concurrent update, which the next large record repeats.
func (h *recordHint) recordSize(byteCount int64) {
	if byteCount >= h.getBytes() {
		h.largest.Store(&recordSize{byteCount, time.Now()})
	}
}

// admitRecord returns the result of lookUp, and reserves the memory of a version with many parts until the request ends.
// Only a lookup shows that cost. So if the memory is not free, it drops the record, waits, and looks it up again.
//
// The reservation includes bodyBytes of buffers, because requests that held records and waited for buffers could block each other.
func (a *admission) admitRecord(
	r *request, bucket clustermap.BucketID, bodyBytes int64, lookUp func() (*catalog.Version, error),
) (*catalog.Version, error) {
	hint := &a.recordHints[bucket%recordHintCount]
	err := a.reserveLookup(r, hint.getBytes())
	if err != nil {
		return nil, err
	}
	version, err := lookUp()
	a.releaseLookup(&r.held)
	if err != nil {
		return nil, err
	}
	recordBytes := int64(len(version.Parts)*partBytes + len(version.Location)*rangeBytes)
	if recordBytes <= unreservedBytes || r.held.record.share != nil {
		return version, nil
	}
	hint.recordSize(recordBytes)
	// The estimate for buffers is generous enough to cover most records.
	key, byteCount := r.getClientShare(classLargeDownload), max(bodyBytes, recordBytes+bodyBytes-streamBufferBytes*3/4, recordBytes)
	memory, err := a.buffers.acquireGrant(r.Context(), key, byteCount, 0)
	if err != nil {
		version = nil
		if memory, err = a.buffers.acquireGrant(r.Context(), key, byteCount, bufferWaitTimeout); err != nil {
			return nil, err
		}
	}
	r.held.mutex.Lock()
	r.held.record, r.held.bodyBytes = memory, bodyBytes
	r.held.mutex.Unlock()
	if version == nil {
		return lookUp()
	}
	return version, nil
}

// reserveLookup bounds the replies that have arrived and are not yet charged. Their budget is
// apart from the buffers, so the lookups of small records never wait for slow downloads.
func (a *admission) reserveLookup(r *request, expectedBytes int64) error {
	if expectedBytes == 0 {
		return nil
	}
	lookup, err := a.lookups.acquireGrant(r.Context(), r.getClientShare(classMetadata), expectedBytes, workWaitTimeout)
	r.held.mutex.Lock()
	defer r.held.mutex.Unlock()
	r.held.lookup = lookup
	return err
}

func (a *admission) releaseLookup(held *reservations) {
	held.mutex.Lock()
	defer held.mutex.Unlock()
	a.lookups.releaseGrant(&held.lookup)
}
