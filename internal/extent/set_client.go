package extent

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
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// maxInteractiveBytes is the largest transfer on the interactive connection.
	maxInteractiveBytes = 128 << 10
)

// setClient is a Client's state for one set. A member is an index into the set's members.
type setClient struct {
	client        *memberClient
	id            clustermap.SetID
	parityShards  int
	requestSuffix []byte
	health        []memberHealth
	readLatency   [2]latencyEstimate // by rpc.Class
	lateReads     lateReads
	hedges        hedgeBudget

	mutex      sync.RWMutex
	cached     map[record.ExtentID]*extentHandle
	leased     map[record.ExtentID]*extentHandle // the extents that this node is writing
	isRenewing bool

	// lateOpenCount is the number of extents whose opening has waited for the leader for over lateOpenTime.
	lateOpenCount atomic.Int32
	// memberReturnTime is when an unresponsive member last responded again, in Unix nanoseconds.
	memberReturnTime atomic.Int64
}

func newSetClient(client *memberClient, set *clustermap.Set, pool *clustermap.Pool) *setClient {
	return &setClient{
		client: client, id: set.ID, parityShards: pool.ParityShards,
		hedges:        hedgeBudget{cost: int64(readsPerHedgedRead * len(set.Members))},
		requestSuffix: protocol.EncodeRequestSuffix(set.ID, admission.ClassClient),
		health:        make([]memberHealth, len(set.Members)),
		cached:        map[record.ExtentID]*extentHandle{},
		leased:        map[record.ExtentID]*extentHandle{},
	}
}

// getNode returns the node of member, or 0 if it has left the cluster.
func (s *setClient) getNode(member uint8) clustermap.NodeID {
	clusterMap := s.client.config.View.GetMap()
	if set := clusterMap.GetSet(s.id); set != nil {
		if node := clusterMap.GetNode(set.Members[member].Node); node != nil && !node.Evicted {
			return node.ID
		}
	}
	return 0
}

// findLocalMember returns the member that is on this node, or -1.
func (s *setClient) findLocalMember() int {
	set, self := s.client.config.View.GetMap().GetSet(s.id), s.client.config.Transport.GetNodeID()
	if set == nil {
		return -1
	}
	return slices.IndexFunc(set.Members, func(member clustermap.Member) bool { return member.Node == self })
}

// getLocalMemberSet returns the result of findLocalMember as a set, which may be empty.
func (s *setClient) getLocalMemberSet() (members MemberSet) {
	if local := s.findLocalMember(); local >= 0 {
		members.Add(local)
	}
	return members
}

// getRequestSuffix returns the last bytes of a request in the class of ctx.
func (s *setClient) getRequestSuffix(ctx context.Context) []byte {
	if protocol.IsBackground(ctx) {
		return protocol.EncodeRequestSuffix(s.id, admission.GetClass(ctx))
	}
	return s.requestSuffix
}

// callMember sends data and parameters to the drive of member, and notes an unreachable drive.
func (s *setClient) callMember(
	ctx context.Context,
	member uint8,
	class rpc.Class,
	method rpc.Method,
	data, parameters []byte,
) (reply []byte, err error) {
	node, suffix := s.getNode(member), s.getRequestSuffix(ctx)
	if node == 0 {
		err = fmt.Errorf("%w: its node has left the cluster", protocol.ErrNoDrive)
	} else if reply, err = s.client.config.Transport.Call(ctx, node, class, method, data, parameters, suffix); err == nil {
		s.health[member].replyCount.Add(1)
		return reply, nil
	}
	return nil, s.recordFailure(member, err)
}

// callUntilAdmitted is callMember for a write, which it repeats while the member is overloaded.
func (s *setClient) callUntilAdmitted(
	ctx context.Context,
	member uint8,
	class rpc.Class,
	method rpc.Method,
	data, parameters []byte,
) error {
	for backoff := (wait.Backoff{Min: 5 * time.Millisecond, Max: 200 * time.Millisecond}); ; {
		_, err := s.callMember(ctx, member, class, method, data, parameters)
		if !errors.Is(err, rpc.ErrOverloaded) || backoff.Sleep(ctx) != nil {
			return err
		}
	}
}

// recordFailure updates the health of member from the error of a request, and returns that error with its name.
func (s *setClient) recordFailure(member uint8, err error) error {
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
	case errors.Is(err, ErrNoSpace):
		s.health[member].isFull.Store(true)
	case errors.Is(err, ErrStagingFull):
		s.health[member].journalFill.Store(int32(protocol.JournalFull))
	}
	return fmt.Errorf("member %d of set %d: %w", member, s.id, err)
}

// listMembers returns a new slice of all members, in order.
func (s *setClient) listMembers() []uint8 {
	members := make([]uint8, len(s.health))
	for index := range members {
		members[index] = uint8(index)
	}
	return members
}

// countMembers returns the number of drives in the set.
func (s *setClient) countMembers() int { return len(s.health) }

// countDataShards returns k of an extent that has every member.
func (s *setClient) countDataShards() int { return len(s.health) - s.parityShards }

// recordReply notes a successful reply of member to a request that was not sent by callMember.
func (s *setClient) recordReply(member uint8) { s.health[member].replyCount.Add(1) }

// chooseClass returns the connection for a transfer of size bytes.
func chooseClass(size int) rpc.Class {
	if size > maxInteractiveBytes {
		return rpc.ClassBulk
	}
	return rpc.ClassInteractive
}

// applyWorkClass puts each transfer of background work on the connections that admission paces.
func applyWorkClass(ctx context.Context, class rpc.Class) rpc.Class {
	if protocol.IsBackground(ctx) {
		return rpc.ClassBulk
	}
	return class
}
