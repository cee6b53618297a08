package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/rpc"
)

// setDrives reads and writes the blocks of one set. A member is an index into the set's members.
type setDrives struct {
	service                  *Service
	set                      clustermap.SetID
	dataShards, parityShards int
	replicaCount             atomic.Uint64 // of all calls of writeReplicas

	mutex        sync.Mutex
	failureTimes [clustermap.MaxSetSize]time.Time // by member
}

func (s *Service) getDrives(set clustermap.SetID) (*setDrives, error) {
	pool := s.config.View.GetMap().GetSetPool(set)
	if pool == nil {
		return nil, fmt.Errorf("set %d does not exist", set)
	}
	drives, _ := s.drives.LoadOrStore(set, &setDrives{service: s, set: set, dataShards: pool.DataShards, parityShards: pool.ParityShards})
	return drives.(*setDrives), nil
}

func (d *setDrives) getAllMembers() (members extent.MemberSet) {
	for member := range d.dataShards + d.parityShards {
		members.Add(member)
	}
	return members
}

// getBlockBytes keeps a piece within four times pieceBytes, also in the narrowest block.
func (d *setDrives) getBlockBytes() int {
	return pieceBytes * min(d.dataShards, maxBlockPieces, 4*max(d.dataShards-d.parityShards, 1))
}

func (d *setDrives) callMember(ctx context.Context, member int, timeout time.Duration, method rpc.Method, parts ...[]byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	set := d.service.config.View.GetMap().GetSet(d.set)
	if set == nil {
		return nil, fmt.Errorf("set %d does not exist", d.set)
	}
	class := rpc.ClassBulk
	if timeout < transferTimeout {
		class = rpc.ClassInteractive
	}
	header := codec.AppendUvarint([]byte{requestVersion, byte(admission.GetClass(ctx))}, d.set)
	return d.service.config.Transport.Call(ctx, set.Members[member].Node, class, method, append([][]byte{header}, parts...)...)
}

// runOnMembers runs step for all members at once. It returns those for which it has failed, and one of the errors,
// errNoSpace if there is one.
func runOnMembers(members extent.MemberSet, step func(member int) error) (failed extent.MemberSet, err error) {
	var errs [clustermap.MaxSetSize]error
	var steps sync.WaitGroup
	for _, member := range members.ListMembers() {
		steps.Go(func() { errs[member] = step(member) })
	}
	steps.Wait()
	for member, memberErr := range errs {
		if memberErr != nil {
			failed.Add(member)
			if err == nil || errors.Is(memberErr, errNoSpace) {
				err = fmt.Errorf("drive %d of the set: %w", member, memberErr)
			}
		}
	}
	return failed, err
}

// runWithoutStragglers is runOnMembers, but cancels the slowest steps once requiredCount others have succeeded.
func runWithoutStragglers(
	ctx context.Context, members extent.MemberSet, requiredCount int, step func(ctx context.Context, member int) error,
) (failed extent.MemberSet, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var timer *time.Timer
	startTime := time.Now()
	failed, err = runOnMembers(members, func(member int) error {
		if err := step(ctx, member); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if requiredCount--; requiredCount == 0 {
			timer = time.AfterFunc(stragglerDelay+stragglerFactor*time.Since(startTime), cancel)
		}
		return nil
	})
	if timer != nil {
		timer.Stop()
	}
	return failed, err
}

// listPieces fails unless all but m drives answer. Every block that counts is then readable.
func (d *setDrives) listPieces(ctx context.Context) (listing, error) {
	return d.listPiecesOf(ctx, d.dataShards)
}

// listAllPieces also waits for slow drives. If others were emptied, they may hold the only copies of a block.
func (d *setDrives) listAllPieces(ctx context.Context) (listing, error) {
	return d.listPiecesOf(ctx, d.dataShards+d.parityShards)
}

func (d *setDrives) listPiecesOf(ctx context.Context, awaitedCount int) (listing, error) {
	var mutex sync.Mutex
	found := listing{storingMembers: map[block]extent.MemberSet{}}
	_, err := runWithoutStragglers(ctx, d.getAllMembers(), awaitedCount, func(ctx context.Context, member int) error {
		reply, err := d.callMember(ctx, member, listTimeout, methodList)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		found.answering.Add(member)
		for reader := codec.NewReader(reply); reader.Len() > 0 && reader.Err() == nil; {
			b, namedMember, err := parsePieceName(reader.String())
			if err == nil && namedMember == member && b.set == uint64(d.set) && b.getMembers()&^d.getAllMembers() == 0 {
				found.storingMembers[b] |= extent.NewMemberSet([]int{member})
			}
		}
		return nil
	})
	if count := found.answering.CountMembers(); count < d.dataShards {
		return found, fmt.Errorf("only %d drives of set %d answer, and its archive needs %d: %w", count, d.set, d.dataShards, err)
	}
	return found, ctx.Err()
}

// driveState is zero for a member that does not answer.
type driveState struct {
	revision   uint64 // as in pieceStore
	isHardDisk bool
	roomBytes  int64 // for checkpoints
}

func (d *setDrives) pollDrives(ctx context.Context) []driveState {
	states := make([]driveState, d.dataShards+d.parityShards)
	_, _ = runOnMembers(d.getAllMembers(), func(member int) error {
		reply, err := d.callMember(ctx, member, probeTimeout, methodGetState)
		reader := codec.NewReader(reply)
		states[member] = driveState{reader.Uint64(), reader.Bool(), reader.Size()}
		return err
	})
	return states
}

// selectWritableMembers leaves out the members that have failed recently, unless the block needs them.
func (d *setDrives) selectWritableMembers() extent.MemberSet {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	members := d.getAllMembers()
	for _, member := range members.ListMembers() {
		if failureTime := d.failureTimes[member]; !failureTime.IsZero() && time.Since(failureTime) < avoidanceDuration {
			members.Remove(member)
		}
	}
	if members.CountMembers() < max(d.dataShards, d.parityShards+1) {
		return d.getAllMembers()
	}
	return members
}

// writeBlock stores payload under the description b. While drives fail, it has fewer data shards and the same parity.
// With at most m drives left, each gets a copy, which survives as many further failures as the set's bodies do.
func (d *setDrives) writeBlock(ctx context.Context, b block, payload []byte) error {
	b.set, b.size, b.checksum = uint64(d.set), uint64(len(payload)), xxh3.Hash(payload)
	if b.isLog() && len(payload) <= maxReplicatedBytes && d.writeReplicas(ctx, b, payload) == nil {
		return nil
	}
	for members := d.selectWritableMembers(); ; {
		b.members, b.dataShards = uint64(members), uint64(max(members.CountMembers()-d.parityShards, 1))
		failed, err := d.writePieces(ctx, b, payload, members, d.dataShards)
		if err == nil || ctx.Err() != nil || failed == 0 {
			return cmp.Or(ctx.Err(), err)
		}
		d.recordFailures(failed)
		if members &^= failed; members.CountMembers() < d.dataShards {
			return fmt.Errorf("only %d drives of set %d take a block, and its archive needs %d: %w", members.CountMembers(), d.set, d.dataShards, err)
		}
	}
}

// writeReplicas copies a small block to the next m+1 drives in turn, which spares the others its seeks.
func (d *setDrives) writeReplicas(ctx context.Context, b block, payload []byte) error {
	writable, copyCount := d.selectWritableMembers().ListMembers(), d.parityShards+1
	first := int(d.replicaCount.Add(uint64(copyCount)) % uint64(len(writable)))
	members := extent.NewMemberSet(slices.Concat(writable[first:], writable[:first])[:copyCount])
	b.members, b.dataShards = uint64(members), 1
	failed, err := d.writePieces(ctx, b, payload, members, 1)
	if ctx.Err() == nil {
		d.recordFailures(failed)
	}
	return err
}

func (d *setDrives) recordFailures(members extent.MemberSet) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, member := range members.ListMembers() {
		d.failureTimes[member] = time.Now()
	}
}

// writePieces gives up on slow members once requiredCount others have their pieces.
func (d *setDrives) writePieces(
	ctx context.Context, b block, payload []byte, members extent.MemberSet, requiredCount int,
) (failed extent.MemberSet, err error) {
	pieces, err := b.encodePieces(payload)
	if err != nil {
		return 0, err
	}
	return runWithoutStragglers(ctx, members, requiredCount, func(ctx context.Context, member int) error {
		piece := pieces[slices.Index(b.getMembers().ListMembers(), member)]
		_, err := d.callMember(ctx, member, transferTimeout, methodWrite, codec.AppendString(nil, b.getPieceName(member)), piece)
		if err == nil {
			d.service.writtenBytes.Add(float64(len(piece)))
		}
		return err
	})
}

// readBlock asks as few of storingMembers as it needs, those with data shards first.
func (d *setDrives) readBlock(ctx context.Context, b block, storingMembers extent.MemberSet) ([]byte, error) {
	members := b.getMembers().ListMembers()
	pieces, cause := make([][]byte, len(members)), error(nil)
	for missingCount := int(b.dataShards); missingCount > 0; {
		if storingMembers.CountMembers() < missingCount {
			return nil, errors.Join(fmt.Errorf("%w: %s", errUnreadable, b.getPieceName(members[0])), cause, ctx.Err())
		}
		asked := extent.NewMemberSet(storingMembers.ListMembers()[:missingCount])
		var failed extent.MemberSet
		failed, cause = runOnMembers(asked, func(member int) error {
			name := b.getPieceName(member)
			piece, err := d.callMember(ctx, member, transferTimeout, methodRead, codec.AppendString(nil, name))
			if err != nil || len(piece) != b.getPieceBytes() || !isPieceIntact(name, piece) {
				return cmp.Or(err, errNoPiece)
			}
			pieces[slices.Index(members, member)] = piece
			return nil
		})
		storingMembers, missingCount = storingMembers&^asked, failed.CountMembers()
	}
	return b.decodePieces(pieces)
}

// deleteBlocks ignores the drives that fail. The next checkpoint deletes their pieces.
func (d *setDrives) deleteBlocks(ctx context.Context, stored listing, isObsolete func(block) bool) {
	var requests [clustermap.MaxSetSize][][]byte
	var members extent.MemberSet
	for _, b := range slices.DeleteFunc(stored.listBlocks(), func(b block) bool { return !isObsolete(b) }) {
		members |= stored.storingMembers[b]
		for _, member := range stored.storingMembers[b].ListMembers() {
			last := len(requests[member]) - 1
			if last < 0 || len(requests[member][last]) >= maxDeleteRequestBytes {
				requests[member], last = append(requests[member], nil), last+1
			}
			requests[member][last] = codec.AppendString(requests[member][last], b.getPieceName(member))
		}
	}
	if _, err := runOnMembers(members, func(member int) error {
		for _, request := range requests[member] {
			if _, err := d.callMember(ctx, member, logTimeout, methodDelete, request); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		d.service.config.Logger.Info("cannot delete obsolete pieces of the archive", "set", d.set, "error", err)
	}
}
