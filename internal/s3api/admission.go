package s3api

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// unreservedBytes is the memory that every admitted request may use without a reservation.
	// Small requests therefore never wait behind large ones.
	unreservedBytes = 64 << 10
	// streamBufferBytes estimates the memory of one streamed body, whatever its size. Its
	// larger buffers come from the fixed budgets of packages objects and extent, while those last.
	streamBufferBytes = 1 << 20
	// uploadBufferBytes is the same for an upload, which holds two stripes with their parity.
	uploadBufferBytes = 2 << 20
	// listEntryBytes estimates the memory of one entry of a listing.
	listEntryBytes = 2 << 10
)

// admission bounds the memory of the requests in progress at
// maxRequests*unreservedBytes + maxBufferBytes.
type admission struct {
	requests       chan struct{} // holds an element for each request in progress
	maxBufferBytes int64
	formCount      atomic.Int64 // forms whose fields are being read
	buffers        *semaphore.Weighted
}

func newAdmission(maxRequests int, maxBufferBytes int64) *admission {
	maxBufferBytes = cmp.Or(maxBufferBytes, defaultMaxBufferBytes)
	return &admission{
		requests:       make(chan struct{}, cmp.Or(maxRequests, defaultMaxRequests)),
		maxBufferBytes: maxBufferBytes,
		buffers:        semaphore.NewWeighted(maxBufferBytes),
	}
}

// admitRequest counts a request. Unless it fails, the caller must call releaseRequest.
// Waiting requests are admitted in order, or else busy connections would starve the others.
func (a *admission) admitRequest() error {
	select {
	case a.requests <- struct{}{}:
		return nil
	default:
	}
	select {
	case a.requests <- struct{}{}:
		return nil
	case <-time.After(requestWaitTimeout):
		return errSlowDown
	}
}

// reserveMemory reserves byteCount bytes until the request ends.
func (a *admission) reserveMemory(r *request, byteCount int64) error {
	if byteCount <= unreservedBytes {
		return nil
	}
	byteCount = min(byteCount, a.maxBufferBytes-r.reservedBytes)
	if !a.buffers.TryAcquire(byteCount) {
		ctx, cancel := context.WithTimeout(r.Context(), bufferWaitTimeout)
		defer cancel()
		if a.buffers.Acquire(ctx, byteCount) != nil {
			return errSlowDown
		}
	}
	r.reservedBytes += byteCount
	return nil
}

// reserveStream reserves up to bufferBytes to transfer a body of size bytes; a negative size is unknown.
func (a *admission) reserveStream(r *request, size, bufferBytes int64) error {
	if size < 0 {
		size = bufferBytes
	}
	return a.reserveMemory(r, min(size, bufferBytes))
}

func (a *admission) releaseMemory(r *request) {
	if r.reservedBytes > 0 {
		a.buffers.Release(r.reservedBytes)
		r.reservedBytes = 0
	}
}

func (a *admission) releaseRequest(r *request) {
	a.releaseMemory(r)
	<-a.requests
}
