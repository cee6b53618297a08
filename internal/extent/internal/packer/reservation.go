package packer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/queuewait"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// A gateway reserves room in a member's appendWindow before it sends a long body:
//
//	gateway                        member
//	MethodReserveAppend      ->    waits for room
//	                         <-    MethodGrantAppend
//	MethodAppendBody         ->    any other member's reservation is cancelled first
//	cancels the reservation  ->    frees the room
//
// It does so for short bodies too for a while after a member has refused one with errPackerFull.
// A lost connection frees the room too. A reservation only steers traffic: no append depends on one.

const (
	// maxUnreservedBytes is the longest body for which a further round trip would be noticeable.
	maxUnreservedBytes = 1 << 20
	// maxReservedMembers share the uploads to one key when those are more than the slot group's own members can store.
	maxReservedMembers = 4
	// The second member is asked after nextMemberDelay, and each further one after memberDelayFactor times as long
	// again. Only a sustained queue should open a further extent.
	nextMemberDelay   = windowTime / 2
	memberDelayFactor = 3
	// maxReservationTime is how long a paused gateway, or a lost grant, can keep room.
	maxReservationTime = 5 * windowTime
)

var reservationQueue = queuewait.NewQueue("append_reservation")

// reserveAtMember returns the first of candidates to have room for body. isFound is false if all fail, and
// the error is then errPackerFull if one of them has too many waiters.
// The caller must call release after the append, or after an error.
func (p *Packer) reserveAtMember(
	ctx context.Context, set *setState, candidates []uint8, body Body,
) (member uint8, isFound bool, release func(), err error) {
	defer reservationQueue.ObserveSince(time.Now())
	results := make(chan reservationResult, 2*len(candidates))
	cancels := map[uint8]context.CancelFunc{}
	release = func() {
		for _, cancel := range cancels {
			cancel()
		}
	}
	var deadline <-chan time.Time
	if !body.StartDeadline.IsZero() {
		deadline = time.After(time.Until(body.StartDeadline))
	}
	var refusal error
	waitStart := cmp.Or(body.WaitStart, time.Now())
	for failureCount, delay := 0, nextMemberDelay; failureCount < len(candidates); {
		var next <-chan time.Time
		if index := len(cancels); index < len(candidates) {
			cancels[candidates[index]] = p.startReservation(ctx, set, candidates[index], len(body.Data), waitStart, results)
			next, delay = time.After(delay), delay*memberDelayFactor
		}
		select {
		case result := <-results:
			if result.err == nil {
				granted := cancels[result.member]
				delete(cancels, result.member)
				release()
				return result.member, true, granted, nil
			}
			if failureCount++; errors.Is(result.err, rpc.ErrOverloaded) {
				refusal = errPackerFull
			}
		case <-next:
			set.StartProbe(candidates[len(cancels)-1]) // It may be paused, and would then delay every body.
		case <-deadline:
			return 0, false, release, errPackerBehind
		case <-ctx.Done():
			return 0, false, release, ctx.Err()
		}
	}
	return 0, false, release, refusal
}

type reservationResult struct {
	member uint8
	err    error
}

// startReservation sends up to two results: that of the grant, and that of the reservation's end.
func (p *Packer) startReservation(
	ctx context.Context, set *setState, member uint8, byteCount int, waitStart time.Time, results chan<- reservationResult,
) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	id := rand.Int64()
	p.grantCallbacks.Store(id, func() { results <- reservationResult{member: member} })
	go func() {
		defer p.grantCallbacks.Delete(id)
		request := protocol.EncodeIntegers(int64(set.ID), id, int64(byteCount), int64(max(time.Since(waitStart), 0)))
		_, err := callPacker(ctx, set.Set, member, rpc.ClassInteractive, protocol.MethodReserveAppend, request)
		results <- reservationResult{member, err}
	}()
	return cancel
}

func (p *Packer) handleReserveAppend(ctx context.Context, gateway clustermap.NodeID, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	setID, id, byteCount, waitTime := reader.Uvarint(), reader.Uvarint(), reader.Size(), time.Duration(reader.Size())
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if byteCount > MaxPackedBytes {
		return nil, fmt.Errorf("%w: reservation of %d bytes, more than %d", codec.ErrMalformed, byteCount, MaxPackedBytes)
	}
	set, err := p.awaitSet(ctx, clustermap.SetID(setID))
	if err != nil {
		return nil, err
	}
	release, err := set.appendWindow.acquire(ctx, max(byteCount, 2*handlerBytes), time.Now().Add(-waitTime))
	defer release()
	if err == nil {
		p.client.Config.Transport.Send(gateway, rpc.ClassInteractive, protocol.MethodGrantAppend, codec.AppendUvarint(nil, id))
		_ = wait.Sleep(ctx, maxReservationTime) // The gateway normally cancels it.
	}
	return nil, err
}

func (p *Packer) handleGrantAppend(_ clustermap.NodeID, message []byte) {
	if callback, isFound := p.grantCallbacks.LoadAndDelete(int64(codec.NewReader(message).Uvarint())); isFound {
		callback.(func())()
	}
}
