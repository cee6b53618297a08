package s3api

import (
	"cmp"
	"net"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
)

// Limits bound the memory of the requests in progress at MaxRequests*unreservedBytes + MaxBufferBytes.
// A request past a limit waits briefly, then gets 503 SlowDown. Zero selects a default.
type Limits struct {
	MaxRequests    int
	MaxBufferBytes int64 // for bodies and listings
}

// admission enforces Limits. A request takes both its slot and its memory from the share of the
// party that it waits for, and a request that waits for a slot holds nothing.
type admission struct {
	slots, buffers *budget
	formCount      atomic.Int64 // forms whose fields are being read
}

// holdings are what one request has taken.
type holdings struct {
	share        shareKey
	slot, memory grant
}

func newAdmission(limits Limits) *admission {
	return &admission{
		slots:   newBudget(int64(cmp.Or(limits.MaxRequests, DefaultMaxRequests))),
		buffers: newBudget(cmp.Or(limits.MaxBufferBytes, DefaultMaxBufferBytes)),
	}
}

// admitRequest gives an authenticated request its slot. The caller must call releaseRequest.
func (a *admission) admitRequest(r *request) error {
	class := classMetadata
	if r.ContentLength < 0 || r.ContentLength > uploadBufferBytes {
		class = classLargeUpload
	} else if r.ContentLength > 0 {
		class = classSmallUpload
	}
	return a.enterShare(r, r.getClientShare(class))
}

func (r *request) getClientShare(class requestClass) shareKey {
	return shareKey{class, r.identity.Key.ID, r.getClientHost()}
}

func (r *request) getClientHost() string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return host
}

// enterShare exchanges what the request holds for a slot of the share key.
func (a *admission) enterShare(r *request, key shareKey) (err error) {
	if r.held.slot.share != nil && r.held.share == key {
		return nil
	}
	a.releaseRequest(r)
	r.held.share = key
	r.held.slot, err = a.slots.acquireGrant(r.Context(), key, 1, requestWaitTimeout)
	return err
}

// reserveMemory replaces the request's reservation with one of byteCount bytes, which lasts until the request ends.
func (a *admission) reserveMemory(r *request, byteCount int64) (err error) {
	a.buffers.releaseGrant(&r.held.memory)
	if byteCount > unreservedBytes {
		r.held.memory, err = a.buffers.acquireGrant(r.Context(), r.held.share, byteCount, bufferWaitTimeout)
	}
	return err
}

// reserveUpload reserves the memory to store a body of size bytes; a negative size is unknown.
func (a *admission) reserveUpload(r *request, size int64) error {
	if size < 0 {
		size = uploadBufferBytes
	}
	return a.reserveMemory(r, min(size, uploadBufferBytes))
}

// reserveRead moves the request to the share of the party that can delay a read
// of length bytes of version, and reserves that read's memory plus extraBytes.
func (a *admission) reserveRead(r *request, version *catalog.Version, length, extraBytes int64) error {
	key, bufferBytes := r.held.share, int64(streamBufferBytes)
	if version.IsTiered() && len(version.Location) == 0 {
		key, bufferBytes = shareKey{class: classTierRead, name: version.Remote.Tier}, tierBufferBytes
	} else if length > streamBufferBytes {
		key = r.getClientShare(classLargeDownload)
	}
	if err := a.enterShare(r, key); err != nil {
		return err
	}
	return a.reserveMemory(r, min(length, bufferBytes)+extraBytes)
}

// admitForm counts a form whose fields have not arrived. Unless it fails, the caller must call releaseForm.
func (a *admission) admitForm() error {
	if a.formCount.Add(1) > max(a.slots.capacity/requestsPerForm, 1) {
		a.releaseForm()
		return errSlowDown
	}
	return nil
}

func (a *admission) releaseForm() { a.formCount.Add(-1) }

func (a *admission) releaseRequest(r *request) {
	a.buffers.releaseGrant(&r.held.memory)
	a.slots.releaseGrant(&r.held.slot)
}
