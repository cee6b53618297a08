package s3api

import (
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
)

// Limits bound the memory of the requests in progress at 2*MaxRequests*unreservedBytes + MaxBufferBytes.
// A request past a limit waits briefly, then gets 503 SlowDown. Zero selects a default.
type Limits struct {
	MaxRequests    int   // as many again may wait for sets that do not answer
	MaxBufferBytes int64 // for bodies and listings
}

// admission enforces Limits. A request takes both its slot and its memory from the share of the
// party that it waits for, and a request that waits for a slot holds nothing.
//
// A request that waits for a stalled set exchanges its slot for a wait slot in that set's share. So a set
// that is down takes no slots from the others, and no slots are set aside while all sets answer.
type admission struct {
	slots, waitSlots, buffers *budget
	lookups                   *budget                     // of the records that are being read
	recordHints               [recordHintCount]recordHint // by bucket ID
	batchEntries              *budget                     // of the DeleteObjects in progress
	formCount                 atomic.Int64                // forms whose fields are being read
}

// holdings are what one request has taken. They implement catalog.SetWaiter.
type reservations struct {
	share shareKey // belongs to the request's goroutine
	// These are constant after attachWaiter.
	admission *admission
	ctx       context.Context

	mutex sync.Mutex
	// At most one of slot and waitSlot is held.
	slot, waitSlot, memory          grant
	record                          grant       // the memory of a large record, which outlasts a change of share
	bodyBytes                       int64       // that record includes for the buffers of the version's body
	lookup                          grant       // ends with the lookup, or once that waits for a stalled set
	watchTimer                      *time.Timer // nil unless an upload is in progress
	isUpload, isRefused, isReleased bool
}

func newAdmission(limits Limits) *admission {
	slotCount := int64(cmp.Or(limits.MaxRequests, DefaultMaxRequests))
	return &admission{
		slots: newBudget(slotCount), waitSlots: newBudget(slotCount),
		buffers:      newBudget(cmp.Or(limits.MaxBufferBytes, DefaultMaxBufferBytes)),
		lookups:      newBudget(cmp.Or(limits.MaxBufferBytes, DefaultMaxBufferBytes) / 4),
		batchEntries: newBudget(slotCount * batchEntriesPerRequest),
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
	return shareKey{class: class, name: r.identity.GetName(), host: r.getClientHost()}
}

func (r *request) getClientHost() string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return host
}

// enterShare exchanges what the request holds for a slot of the share key.
func (a *admission) enterShare(r *request, key shareKey) error {
	r.held.mutex.Lock()
	isHeld := r.held.share == key && (r.held.slot.share != nil || r.held.waitSlot.share != nil)
	if !isHeld {
		a.releaseGrants(&r.held)
	}
	r.held.mutex.Unlock()
	if isHeld {
		return nil
	}
	r.held.share = key
	slot, err := a.slots.acquireGrant(r.Context(), key, 1, requestWaitTimeout)
	r.held.mutex.Lock()
	defer r.held.mutex.Unlock()
	a.waitSlots.releaseGrant(&r.held.waitSlot) // from a concurrent AdmitToSet
	r.held.slot = slot
	return err
}

// reserveMemory replaces the request's reservation with one of byteCount bytes, which lasts until the request ends.
func (a *admission) reserveMemory(r *request, byteCount int64) error {
	r.held.mutex.Lock()
	a.buffers.releaseGrant(&r.held.memory)
	coveredBytes := max(unreservedBytes, r.held.bodyBytes)
	r.held.mutex.Unlock()
	if byteCount <= coveredBytes {
		return nil
	}
	memory, err := a.buffers.acquireGrant(r.Context(), r.held.share, byteCount, bufferWaitTimeout)
	r.held.mutex.Lock()
	defer r.held.mutex.Unlock()
	r.held.memory = memory
	return err
}

// admitBatch waits until the node has room for entryCount deletes. Unless it fails, the caller must call release.
// If all batches advanced together, each would outlast its client.
func (a *admission) admitBatch(r *request, entryCount int) (release func(), err error) {
	var entries grant
	if entryCount > unreservedBatchEntries {
		entries, err = a.batchEntries.acquireGrant(r.Context(), r.getClientShare(classMetadata), int64(entryCount), workWaitTimeout)
	}
	return func() { a.batchEntries.releaseGrant(&entries) }, err
}

// reserveRead moves the request to the share of the party that can delay a read
// of length bytes of version, and reserves that read's memory.
func (a *admission) reserveRead(r *request, version *catalog.Version, length int64) error {
	memoryBytes, err := a.enterReadShare(r, version, length)
	if err != nil {
		return err
	}
	return a.reserveMemory(r, memoryBytes)
}

// enterReadShare is reserveRead, but only returns the memory to reserve.
func (a *admission) enterReadShare(r *request, version *catalog.Version, length int64) (memoryBytes int64, err error) {
	key, bufferBytes := r.held.share, int64(streamBufferBytes)
	if version.IsTiered() && len(version.Location) == 0 {
		key, bufferBytes = shareKey{class: classTierRead, name: version.Remote.Tier}, tierBufferBytes
	} else if length > streamBufferBytes {
		key = r.getClientShare(classLargeDownload)
	}
	return min(length, bufferBytes), a.enterShare(r, key)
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
	r.held.mutex.Lock()
	defer r.held.mutex.Unlock()
	r.held.isReleased = true
	a.buffers.releaseGrant(&r.held.record)
	a.releaseGrants(&r.held)
}

// releaseGrants needs the mutex of held.
func (a *admission) releaseGrants(held *reservations) {
	a.buffers.releaseGrant(&held.memory)
	a.slots.releaseGrant(&held.slot)
	a.waitSlots.releaseGrant(&held.waitSlot)
}
