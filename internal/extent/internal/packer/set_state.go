package packer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/wait"
)

// setState is what a Packer knows about one set, for both size classes.
type setState struct {
	*members.Set
	// pendingAppends is the set's share of the Packer's memory.
	pendingAppends *semaphore.Weighted
	appendWindow   appendWindow
	peers          []peerPacker // by member
	// receivedBytes is the memory of the bodies that this node holds as a member, pending or waiting.
	receivedBytes atomic.Int64
	// reservationEndTime is until when this node reserves room for short bodies too, because a member has refused one.
	reservationEndTime wait.AtomicTime
	// promotions maps the ID of each extent whose writer has delegated a write of stripes to this node to a
	// *context.CancelFunc, which promotes the last such write.
	promotions sync.Map
}

// peerPacker is this node's opinion of a member's Packer.
type peerPacker struct {
	// retryTime is until when it counts as behind.
	retryTime wait.AtomicTime
}

// FindSet returns the state of a set that is in this node's map.
func (p *Packer) findSet(id clustermap.SetID) (*setState, error) {
	if found, exists := p.sets.Load(id); exists {
		return found.(*setState), nil
	}
	set, err := p.client.FindSet(id)
	if err != nil {
		return nil, err
	}
	created, _ := p.sets.LoadOrStore(id, &setState{
		Set: set, pendingAppends: semaphore.NewWeighted(maxSetPendingBytes), peers: make([]peerPacker, set.CountMembers()),
	})
	return created.(*setState), nil
}

// AwaitSet is FindSet, but gives a stale map time to be refreshed.
func (p *Packer) awaitSet(ctx context.Context, id clustermap.SetID) (*setState, error) {
	if _, err := p.client.AwaitSet(ctx, id); err != nil {
		return nil, err
	}
	return p.findSet(id)
}

// watchAppend marks the member's Packer as behind for as long as an append is late. Call stop when it ends.
func (p *peerPacker) watchAppend() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(lateAppendTime, func() {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, members.WatchInterval) {
			p.markBehind()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

func (p *peerPacker) markBehind() {
	p.retryTime.Store(time.Now().Add(packerPenalty))
}

func (p *peerPacker) isBehind() bool { return time.Now().Before(p.retryTime.Load()) }
