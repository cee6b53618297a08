package packer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/queuewait"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// membersPerGroup is how many members a body is sent to without a reservation. Each further one would have an open extent for the group.
	membersPerGroup = 2
	// A Packer is behind once an append has taken lateAppendTime, which is longer than a write of stripes delays it.
	lateAppendTime = 2 * time.Second
	// packerPenalty is how long it then counts as behind. Its queue drains meanwhile.
	packerPenalty = 3 * time.Second
	// After cutOffCheckDelay, a member checks whether an append is waiting for nodes that it cannot reach.
	cutOffCheckDelay = time.Second
)

var memberAppendQueue = queuewait.NewQueue("member_append_body")

// AppendAtMember is Append through the Packer of a member of set, so that the
// number of open extents does not grow with the number of gateways.
func (p *Packer) AppendAtMember(
	ctx context.Context,
	id clustermap.SetID,
	body Body,
) (location record.Location, err error) {
	set, err := p.awaitSet(ctx, id)
	if err != nil {
		return nil, err
	}
	defer memberAppendQueue.ObserveSince(time.Now())
	for isReserving := p.isStaged && len(body.Data) > maxUnreservedBytes || time.Now().Before(set.reservationEndTime.Load()); ; isReserving = true {
		location, err = p.attemptAppend(ctx, set, body, isReserving)
		if !errors.Is(err, base.ErrStagingFull) || !errors.Is(err, rpc.ErrOverloaded) {
			return location, err
		}
		set.reservationEndTime.Store(time.Now().Add(packerPenalty))
		if body.StartDeadline.IsZero() {
			body.StartDeadline = time.Now().Add(maxAdmissionWait)
		}
		// Unreserved bodies have taken the room, or the member has granted none. A repetition at once would only load its link.
		if time.Now().After(body.StartDeadline) || isReserving && wait.Sleep(ctx, windowTime/2) != nil {
			return nil, errPackerBehind
		}
	}
}

// attemptAppend returns errPackerFull if a member has no memory for body.
func (p *Packer) attemptAppend(ctx context.Context, set *setState, body Body, isReserving bool) (location record.Location, err error) {
	var member uint8
	var isFound bool
	if isReserving {
		var release func()
		member, isFound, release, err = p.reserveAtMember(ctx, set, p.listCandidates(set, body, maxReservedMembers), body)
		defer release()
		if err != nil {
			return nil, err
		}
	}
	// An extent of this node is the last resort, because every gateway would open one.
	for attempt := range membersPerGroup {
		if attempt > 0 || !isFound {
			member, isFound = p.selectMember(set, body)
		}
		if !isFound {
			break
		}
		stopWatching := set.peers[member].watchAppend()
		if int(member) == set.FindLocalMember() {
			location, err = p.appendUnlessFull(ctx, set, body)
			stopWatching()
			return location, err
		}
		// A member that is only slow keeps the append: repeating it would double the load of a busy set.
		err = set.RunOnMember(ctx, member, members.OperationTimeout, func(ctx context.Context) (err error) {
			location, err = p.appendRemotely(ctx, set, member, body)
			return err
		})
		stopWatching()
		if err == nil || ctx.Err() != nil || protocol.MatchesAny(err, base.ErrStagingFull, base.ErrNoSpace) {
			return location, err
		}
		if !protocol.MatchesAny(err, rpc.ErrNotSent, rpc.ErrConnectionLost, context.Canceled, errPackerCutOff) {
			break // The member is reachable, so another would probably fail in the same way.
		}
		set.peers[member].markBehind()
	}
	return p.Append(ctx, set.ID, body)
}

// listCandidates gives each slot group up to count responsive members, by preference, whose nodes lead no set.
// Short tails in memory cost little, so without staging such a member packs the large bodies that it receives itself.
//
// With one member, the connections of a bulk upload would all end up waiting for the slowest one.
func (p *Packer) listCandidates(set *setState, body Body, count int) (candidates []uint8) {
	local, leaders := set.FindLocalMember(), set.GetAvoidedLeaders()
	if local >= 0 && !p.isStaged && len(body.Data) > maxSmallBodyBytes && !leaders.Contains(local) {
		return nil
	}
	slots, members := base.GetSlotGroup(p.client.Config.View.GetMap(), set.ID, body.Slot), set.ListMembers()
	group := int(slots.First) / slots.Len()
	// A change of leaders moves only the groups of the old and the new leader, and spreads them over the other members.
	members = base.RotateMembers(members, group)
	members = slices.Concat(members[:1], base.RotateMembers(members[1:], len(members)/2+group/len(members)))
	for _, member := range base.MoveMembersLast(members, leaders) {
		if set.IsUnresponsive(member) {
			set.StartProbe(member)
		} else if candidates = append(candidates, member); len(candidates) == count {
			break
		}
	}
	return candidates
}

// selectMember returns the first candidate whose Packer is not behind and whose node is not slow, or else the first that is not behind.
func (p *Packer) selectMember(set *setState, body Body) (member uint8, isFound bool) {
	candidates := p.listCandidates(set, body, membersPerGroup)
	if len(candidates) == 0 {
		return 0, false
	}
	isOnTime := func(candidate uint8) bool { return !set.peers[candidate].isBehind() }
	index := slices.IndexFunc(candidates, func(candidate uint8) bool { return isOnTime(candidate) && !set.IsOnSlowNode(candidate) })
	if index < 0 {
		index = max(slices.IndexFunc(candidates, isOnTime), 0)
	}
	return candidates[index], true
}

func (p *Packer) appendRemotely(ctx context.Context, set *setState, member uint8, body Body) (record.Location, error) {
	header := codec.AppendUint16(codec.AppendUvarint([]byte{protocol.WireVersion}, set.ID), uint16(body.Slot))
	header = codec.AppendString(codec.AppendUvarint(header, body.Hint.Bucket), body.Hint.Key)
	reply, err := callPacker(ctx, set.Set, member, chooseBodyClass(len(body.Data)), protocol.MethodAppendBody, header, body.Data)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(reply)
	location := record.ReadLocation(reader)
	return location, reader.Finish()
}

// callPacker differs from CallMember in that an error may be about another member, so only a probe judges this one.
func callPacker(
	ctx context.Context, set *members.Set,
	member uint8,
	class rpc.Class,
	method rpc.Method,
	parts ...[]byte,
) ([]byte, error) {
	reply, err := set.Client.Config.Transport.Call(ctx, set.GetNode(member), class, method, parts...)
	if err != nil {
		if method != protocol.MethodReserveAppend || ctx.Err() == nil {
			set.StartProbe(member)
		}
		return nil, err
	}
	set.RecordReply(member)
	return reply, nil
}

// chooseBodyClass keeps a body of up to 1 MiB from waiting behind a write of stripes, which is eight times as long.
func chooseBodyClass(size int) rpc.Class {
	if size > 1<<20 {
		return rpc.ClassBulk
	}
	return rpc.ClassInteractive
}

func (p *Packer) handleAppendBody(ctx context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	reader.ExpectVersion("append request", protocol.WireVersion)
	set, slot := clustermap.SetID(reader.Uvarint()), clustermap.Slot(reader.Uint16())
	body := Body{Slot: slot, Hint: base.RecordHint{Bucket: clustermap.BucketID(reader.Uvarint()), Key: string(reader.Bytes())}, Data: reader.Rest()}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	location, err := p.appendUnlessCutOff(ctx, set, body)
	if err != nil {
		return nil, err
	}
	rpc.ReleaseBuffer(request)
	return record.AppendLocation(nil, location), nil
}

// appendUnlessCutOff is Append for another node's body. If only this node's outgoing connections fail,
// that node's probes succeed, and it would wait for all of this node's retries.
func (p *Packer) appendUnlessCutOff(ctx context.Context, id clustermap.SetID, body Body) (record.Location, error) {
	set, err := p.awaitSet(ctx, id)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(cutOffCheckDelay, func() {
		for set.ProbeMembers(); wait.Sleep(ctx, members.WatchInterval) == nil; set.ProbeMembers() {
			if set.IsCutOff() {
				cancel(errPackerCutOff)
			}
		}
	}).Stop()
	location, err := p.appendUnlessFull(ctx, set, body)
	if err != nil && (errors.Is(context.Cause(ctx), errPackerCutOff) || errors.Is(err, base.ErrUnavailable) && set.IsCutOff()) {
		return nil, errPackerCutOff
	}
	return location, err
}

// appendUnlessFull is Append at a member, which returns errPackerFull at once if it holds too many bodies.
func (p *Packer) appendUnlessFull(ctx context.Context, set *setState, body Body) (record.Location, error) {
	limitBytes := int64(maxSetPendingBytes + maxWaitingBytes)
	if p.isStaged {
		limitBytes = maxStagingBytes
	}
	if len(body.Data) > maxUnreservedBytes { // Short bodies cannot take the room that long ones have reserved.
		limitBytes += set.appendWindow.getUsedBytes()
	}
	cost := int64(len(body.Data) + handlerBytes)
	defer set.receivedBytes.Add(-cost)
	if set.receivedBytes.Add(cost) > limitBytes {
		return nil, errPackerFull
	}
	return p.Append(ctx, set.ID, body)
}

// AbandonAtMembers is Abandon for a result of AppendAtMember. If a request is lost, the next append is rejected too.
func (p *Packer) AbandonAtMembers(id clustermap.SetID, location record.Location) {
	p.Abandon(id, location)
	if set, err := p.findSet(id); err == nil {
		for _, rejected := range location {
			// The connection is that of the next append, which therefore cannot pass the request.
			set.RequestClose(chooseBodyClass(int(location.Size())), rejected.Extent, rejected.Extent)
		}
	}
}
