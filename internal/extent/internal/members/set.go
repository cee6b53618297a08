package members

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// MaxInteractiveBytes is the largest transfer on the interactive connection.
	MaxInteractiveBytes = 128 << 10
)

// Set is a Client's state for one set. A member is an index into the set's members.
type Set struct {
	Client        *Client
	ID            clustermap.SetID
	ParityShards  int
	RequestSuffix []byte
	health        []memberHealth
	readLatency   [2]LatencyEstimate // by rpc.Class
	lateReads     lateReads
	hedges        hedgeBudget

	mutex      sync.RWMutex
	cached     map[record.ExtentID]*Extent
	leased     map[record.ExtentID]*Extent // the extents that this node is writing
	isRenewing bool

	// lateOpenCount is the number of extents whose opening has waited for the leader for over lateOpenTime.
	lateOpenCount atomic.Int32
	// memberReturnTime is when an unresponsive member last responded again.
	memberReturnTime wait.AtomicTime
}

func newSetClient(client *Client, set *clustermap.Set, pool *clustermap.Pool) *Set {
	return &Set{
		Client: client, ID: set.ID, ParityShards: pool.ParityShards,
		hedges:        hedgeBudget{cost: int64(readsPerHedgedRead * len(set.Members))},
		RequestSuffix: protocol.EncodeRequestSuffix(set.ID, admission.ClassClient),
		health:        make([]memberHealth, len(set.Members)),
		cached:        map[record.ExtentID]*Extent{},
		leased:        map[record.ExtentID]*Extent{},
	}
}

// GetNode returns the node of member, or 0 if it has left the cluster.
func (s *Set) GetNode(member uint8) clustermap.NodeID {
	clusterMap := s.Client.Config.View.GetMap()
	if set := clusterMap.GetSet(s.ID); set != nil {
		if node := clusterMap.GetNode(set.Members[member].Node); node != nil && !node.Evicted {
			return node.ID
		}
	}
	return 0
}

// IsEvicted reports whether the node of member has left the cluster, while the set has not.
func (s *Set) IsEvicted(member uint8) bool {
	clusterMap := s.Client.Config.View.GetMap()
	set := clusterMap.GetSet(s.ID)
	if set == nil {
		return false
	}
	node := clusterMap.GetNode(set.Members[member].Node)
	return node != nil && node.Evicted
}

// FindLocalMember returns the member that is on this node, or -1.
func (s *Set) FindLocalMember() int {
	set, self := s.Client.Config.View.GetMap().GetSet(s.ID), s.Client.Config.Transport.GetNodeID()
	if set == nil {
		return -1
	}
	return slices.IndexFunc(set.Members, func(member clustermap.Member) bool { return member.Node == self })
}

// GetLocalMemberSet returns the result of FindLocalMember as a set, which may be empty.
func (s *Set) GetLocalMemberSet() (members base.MemberSet) {
	if local := s.FindLocalMember(); local >= 0 {
		members.Add(local)
	}
	return members
}

// GetRequestSuffix returns the last bytes of a request in the class of ctx.
func (s *Set) GetRequestSuffix(ctx context.Context) []byte {
	if protocol.IsBackground(ctx) {
		return protocol.EncodeRequestSuffix(s.ID, admission.GetClass(ctx))
	}
	return s.RequestSuffix
}

// CallMember sends data and parameters to the drive of member, and notes an unreachable drive.
func (s *Set) CallMember(
	ctx context.Context,
	member uint8,
	class rpc.Class,
	method rpc.Method,
	data, parameters []byte,
) (reply []byte, err error) {
	node, suffix := s.GetNode(member), s.GetRequestSuffix(ctx)
	if node == 0 {
		err = fmt.Errorf("%w: its node has left the cluster", protocol.ErrNoDrive)
	} else if reply, err = s.Client.Config.Transport.Call(ctx, node, class, method, data, parameters, suffix); err == nil {
		s.health[member].replyCount.Add(1)
		return reply, nil
	}
	return nil, s.RecordFailure(member, err)
}

// CallUntilAdmitted is CallMember for a write, which it repeats while the member is overloaded.
func (s *Set) CallUntilAdmitted(
	ctx context.Context,
	member uint8,
	class rpc.Class,
	method rpc.Method,
	data, parameters []byte,
) error {
	for backoff := (wait.Backoff{Min: 5 * time.Millisecond, Max: 200 * time.Millisecond}); ; {
		_, err := s.CallMember(ctx, member, class, method, data, parameters)
		if !errors.Is(err, rpc.ErrOverloaded) || backoff.Sleep(ctx) != nil {
			return err
		}
	}
}

// RecordFailure updates the health of member from the error of a request, and returns that error with its name.
func (s *Set) RecordFailure(member uint8, err error) error {
	isUnreachable := errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrConnectionLost) ||
		errors.Is(err, protocol.ErrNoDrive)
	isTransient := errors.Is(err, rpc.ErrOverloaded) || errors.Is(err, context.Canceled) ||
		errors.Is(err, context.DeadlineExceeded)
	if isUnreachable && !isTransient {
		s.markDown(member, err, 0)
	}
	switch {
	case errors.Is(err, protocol.ErrNoStaging):
		s.health[member].suspendStaging()
	case errors.Is(err, base.ErrNoSpace):
		s.health[member].isFull.Store(true)
	case errors.Is(err, base.ErrStagingFull):
		s.health[member].journalFill.Store(int32(protocol.JournalFull))
	}
	return fmt.Errorf("member %d of set %d: %w", member, s.ID, err)
}

// ListMembers returns a new slice of all members, in order.
func (s *Set) ListMembers() []uint8 {
	members := make([]uint8, len(s.health))
	for index := range members {
		members[index] = uint8(index)
	}
	return members
}

// CountMembers returns the number of drives in the set.
func (s *Set) CountMembers() int { return len(s.health) }

// CountDataShards returns k of an extent that has every member.
func (s *Set) CountDataShards() int { return len(s.health) - s.ParityShards }

// RecordReply notes a successful reply of member to a request that was not sent by CallMember.
func (s *Set) RecordReply(member uint8) { s.health[member].replyCount.Add(1) }

// ChooseClass returns the connection for a transfer of size bytes.
func ChooseClass(size int) rpc.Class {
	if size > MaxInteractiveBytes {
		return rpc.ClassBulk
	}
	return rpc.ClassInteractive
}

// ApplyWorkClass puts each transfer of background work on the connections that admission paces.
func ApplyWorkClass(ctx context.Context, class rpc.Class) rpc.Class {
	if protocol.IsBackground(ctx) {
		return rpc.ClassBulk
	}
	return class
}
