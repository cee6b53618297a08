package s3api

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/socket"
)

// waiterContext is the context of a request, with its holdings as the catalog.SetWaiter.
type waiterContext struct {
	context.Context
	held *reservations
}

// Value implements context.Context.
func (c *waiterContext) Value(key any) any {
	if key == (catalog.SetWaiterKey{}) {
		return c.held
	}
	return c.Context.Value(key)
}

// Context hides the method of http.Request, whose context can be replaced only in a copy of the request.
func (r *request) Context() context.Context {
	if r.waiterContext.Context == nil {
		return r.Request.Context()
	}
	return &r.waiterContext
}

// attachWaiter lets the catalog client move the request to the budget of a set that it waits for.
// Afterwards, Context ignores any change of the context of r.Request.
func (a *admission) attachWaiter(r *request) {
	r.held.admission, r.held.ctx = a, r.Request.Context()
	r.waiterContext = waiterContext{r.held.ctx, &r.held}
}

func getSetShare(set clustermap.SetID) shareKey { return shareKey{class: classStalledSet, set: set} }

// ChargeSet implements catalog.SetWaiter. It may exceed the set's share, so that the requests
// which were in progress when the set stalled do not compete with later ones.
func (h *reservations) ChargeSet(set clustermap.SetID) {
	h.admission.releaseLookup(h)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.slot.share == nil {
		return
	}
	h.leaveBacklog()
	waitSlot := h.admission.waitSlots.takeFreeAmount(getSetShare(set), 1)
	if waitSlot.share == nil {
		return
	}
	h.waitSlot = waitSlot
	h.admission.slots.releaseGrant(&h.slot)
	if h.isUpload {
		h.admission.buffers.moveGrant(&h.memory, getSetShare(set))
	}
}

// leaveBacklog keeps a set that is down from counting as an overload. The caller holds the mutex
// and has found a slot, so the connection does not serve a later request yet.
func (h *reservations) leaveBacklog() { socket.SetCountsAsBacklog(h.ctx, false) }

// AdmitToSet implements catalog.SetWaiter. It refuses no request that holds memory: the
// buffers bound their number, and refusing the commit of a stored body would discard finished work.
func (h *reservations) AdmitToSet(set clustermap.SetID) bool {
	h.admission.releaseLookup(h)
	h.mutex.Lock()
	holdsSlot, holdsMemory, isRefused := h.slot.share != nil, h.memory.share != nil || h.record.share != nil, h.isRefused
	if holdsSlot {
		h.leaveBacklog()
	}
	if !holdsMemory {
		h.admission.slots.releaseGrant(&h.slot)
	}
	h.mutex.Unlock()
	if !holdsSlot {
		return !isRefused
	}
	if holdsMemory {
		h.ChargeSet(set)
		return true
	}
	waitSlot, err := h.admission.waitSlots.acquireGrant(h.ctx, getSetShare(set), 1, requestWaitTimeout)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A goroutine of the request can outlast it, or its move to another share.
	if h.isRefused = err != nil; h.isReleased || h.slot.share != nil || h.waitSlot.share != nil {
		h.admission.waitSlots.releaseGrant(&waitSlot)
	} else {
		h.waitSlot = waitSlot
	}
	return err == nil
}

// admitUpload reserves the memory to store a body of size bytes in the owner of target, plus extraBytes; a negative size is unknown.
// An upload waits for its set's members before it makes a catalog call, so the gateway watches that set itself.
// Unless admitUpload fails, the caller must call stopWatching.
func (h *Handler) admitUpload(r *request, target catalog.Target, size, extraBytes int64) (stopWatching func(), err error) {
	if size < 0 {
		size = uploadBufferBytes
	}
	_, owner := h.objects.GetOwner(target.Bucket, target.Key)
	if h.objects.IsSetStalled(owner) {
		if err := h.waitForOwner(r, target); err != nil {
			return nil, err
		}
	}
	if err := h.admission.reserveMemory(r, min(size, uploadBufferBytes)+extraBytes); err != nil {
		return nil, err
	}
	r.held.mutex.Lock()
	defer r.held.mutex.Unlock()
	r.held.isUpload = true
	r.held.watchTimer = time.AfterFunc(uploadWatchInterval, func() { h.checkUploadOwner(&r.held, owner) })
	return r.held.stopWatching, nil
}

// waitForOwner waits in the owner's budget, before the upload has taken any buffer.
func (h *Handler) waitForOwner(r *request, target catalog.Target) error {
	ctx, cancel := context.WithTimeout(r.Context(), stalledOwnerTimeout)
	defer cancel()
	if err := h.objects.CheckOwnerAnswers(ctx, target); err != nil {
		return fmt.Errorf("%w: %w", catalog.ErrUnavailable, err)
	}
	return nil
}

// checkUploadOwner probes the set only while a budget is under pressure, because most uploads are just long.
func (h *Handler) checkUploadOwner(held *reservations, owner clustermap.SetID) {
	if h.objects.IsSetStalled(owner) {
		held.ChargeSet(owner)
	} else if h.admission.slots.isUnderPressure() || h.admission.buffers.isUnderPressure() {
		h.objects.ProbeSet(owner)
	}
	held.mutex.Lock()
	defer held.mutex.Unlock()
	if held.watchTimer != nil && held.slot.share != nil {
		held.watchTimer.Reset(uploadWatchInterval)
	}
}

func (h *reservations) stopWatching() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.watchTimer.Stop()
	h.watchTimer = nil
}
