package drivestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
)

// A repair fences a shard, rewrites frames at any offsets, and commits. The drive itself
// decides whether the shard is then complete, so no interruption or error of the node
// that runs the repair can make a file with a hole count as present.

// repairState belongs to the repair that fenced a shard last. It is guarded by the
// extent's lock. It is not persistent, so a repair ends when the drive restarts or is replaced.
type repairState struct {
	token int64
	// validBytes is the prefix of the file that was synced before the fence or has been rewritten since.
	validBytes int64
	// isPrefixTrusted lets a commit that only repeats the recorded prefix succeed without a read.
	isPrefixTrusted bool
	// nameRevision is store.nameRevision after the first rewrite, or 0.
	nameRevision uint64
}

// handleFence ends the appends to a closed extent's shard, and earlier repairs. It cuts off
// what the writer wrote past maxSize. Frames from maxValidBytes on must pass a check before the next commit.
// It replies with the synced logical length, the file's size and the start of the journaled tail.
func (s *store) handleFence(ctx context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	id, token, maxSize, maxValidBytes := protocol.ReadExtentID(
		reader,
	), int64(
		reader.Uvarint(),
	), reader.Size(), reader.Size()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	defer s.lockExtent(id)()
	// A file or prefix that is damaged counts as empty.
	var size int64
	var sizeErr error
	var recorded syncedPrefix
	err := s.runScheduled(ctx, func(*drive.Run) error {
		var prefixErr error
		size, sizeErr = s.getShardSize(id)
		recorded, prefixErr = s.synced.loadPrefix(id)
		return cmp.Or(filterInconclusive(sizeErr), filterInconclusive(prefixErr))
	})
	if err != nil {
		return nil, err
	}
	prefix := s.confirmPrefix(id, recorded, size)
	if prefix != recorded {
		if err := s.runWrite(func() error { return s.clearPrefixAbove(id, 0) }); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	hasExcessBlocks := s.appends[id] != nil && s.appends[id].allocatedBytes > size
	s.mutex.Unlock()
	s.forgetExtent(id)
	s.journal.retainTail(id)
	// No record can reference a stripe past maxSize: the catalog has closed the extent below it, and
	// refuses longer locations. A size that the device could not tell is not zero.
	if (size > maxSize || hasExcessBlocks) && maxSize > 0 && sizeErr == nil {
		if err := s.runWrite(func() error { return s.truncateShard(id, min(size, maxSize)) }); err != nil {
			return nil, err
		}
	}
	if maxSize > 0 {
		s.mutex.Lock()
		s.repairs[id] = &repairState{
			token:           token,
			validBytes:      min(prefix.fileBytes, maxValidBytes),
			isPrefixTrusted: maxValidBytes > 0,
		}
		s.mutex.Unlock()
	}
	return protocol.EncodeIntegers(prefix.length, size, s.journal.getTailStart(id)), nil
}

func (s *store) truncateShard(id record.ExtentID, size int64) error {
	file, err := s.createFile(id, drive.Direct)
	if err != nil {
		return err
	}
	defer s.files.releaseFile(file)
	return file.Truncate(size)
}

// runRepairStep runs step under the extent's lock, if token is that of the last fence.
// The repair ends if step fails, because a failed sync may have discarded its earlier writes.
func (s *store) runRepairStep(id record.ExtentID, token int64, isFinal bool, step func(*repairState) error) error {
	defer s.lockExtent(id)()
	s.mutex.Lock()
	state := s.repairs[id]
	s.mutex.Unlock()
	if state == nil || state.token != token {
		return fmt.Errorf(
			"%w: the drive has restarted, or another repair has taken over extent %d",
			protocol.ErrFenced,
			id,
		)
	}
	err := step(state)
	if err != nil || isFinal {
		s.mutex.Lock()
		delete(s.repairs, id)
		if err == nil {
			delete(s.absent, id) // A read may have preceded the repair's writes. The shard is now verified as complete.
		}
		s.mutex.Unlock()
	}
	return err
}

// handleRewrite takes a write request that is followed by the repair's token.
// The token shows that nothing has changed the shard since that repair began to compare it.
// With WriteSync the file's name is synced too, after which no restart admits a writer.
func (s *store) handleRewrite(ctx context.Context, encoded []byte) ([]byte, error) {
	encoded, suffix := protocol.SplitSuffix(encoded, protocol.TokenBytes)
	token := int64(suffix.Uint64())
	request, err := protocol.DecodeWriteRequest(encoded)
	if err := cmp.Or(suffix.Finish(), err); err != nil {
		return nil, err
	}
	if err := s.claimSpace(len(request.Frames), true); err != nil {
		return nil, err
	}
	return nil, s.runRepairStep(request.Extent, token, false, func(state *repairState) error {
		if request.Offset <= state.validBytes {
			state.validBytes = max(state.validBytes, request.Offset+int64(len(request.Frames)))
		}
		return s.runScheduledWrite(ctx, func(run *drive.Run) error {
			if err := s.clearPrefixAbove(request.Extent, request.Offset); err != nil {
				return err
			}
			err := s.writeFrames(run, request)
			if state.nameRevision == 0 {
				state.nameRevision = s.nameRevision.Add(1)
			}
			if err != nil || request.Flags&protocol.WriteSync == 0 {
				return err
			}
			return s.syncName(request.Extent, state.nameRevision)
		})
	})
}

// handleCommitRepair syncs a shard and records its prefix. It fails with
// ErrVerificationFailed if a frame is missing, corrupt or of another stripe version.
func (s *store) handleCommitRepair(ctx context.Context, encoded []byte) ([]byte, error) {
	request, err := protocol.DecodeCommitRequest(encoded)
	if err != nil || request.Length == 0 {
		return nil, err
	}
	id, prefix := request.Extent, syncedPrefix{
		request.Length,
		request.Layout.GetShardBytes(request.Shard, request.Length),
	}
	return nil, s.runRepairStep(id, request.Token, request.IsFinal, func(state *repairState) error {
		recorded, _ := s.synced.loadPrefix(id) // A rewrite within it would have cleared it.
		if recorded == prefix && state.isPrefixTrusted {
			return nil
		}
		invalidErr := s.checkFrames(ctx, request, state.validBytes/format.FrameBytes)
		if invalidErr != nil && !errors.Is(invalidErr, protocol.ErrVerificationFailed) {
			return invalidErr
		}
		if recorded == prefix && invalidErr == nil {
			return nil
		}
		state.validBytes = max(state.validBytes, prefix.fileBytes)
		return cmp.Or(s.runScheduledWrite(ctx, func(run *drive.Run) error {
			// The stripes that could be rebuilt are synced even if others could not.
			if err := s.syncShard(run, id, state); err != nil {
				return err
			}
			if invalidErr != nil {
				return s.clearPrefixAbove(id, 0)
			}
			return s.raisePrefix(id, prefix, request.IsFinal)
		}), invalidErr)
	})
}

// syncShard creates a shard's file if it has none, and makes it durable. Concurrent repairs share the
// directory sync. If that came last they would all end at once, and the drive would idle while the next ones read.
func (s *store) syncShard(run *drive.Run, id record.ExtentID, state *repairState) error {
	if err := s.writeFrames(run, protocol.WriteRequest{Extent: id}); err != nil {
		return err
	}
	if err := s.syncName(id, state.nameRevision); err != nil {
		return err
	}
	return s.writeFrames(run, protocol.WriteRequest{Extent: id, Flags: protocol.WriteSync})
}

// raisePrefix stores prefix, unless it marks the progress of a check within a longer one.
func (s *store) raisePrefix(id record.ExtentID, prefix syncedPrefix, isFinal bool) error {
	if recorded, _ := s.synced.loadPrefix(id); !isFinal && recorded.length > prefix.length {
		return nil
	}
	return s.synced.storePrefix(id, prefix)
}

// checkFrames reads the frames of a commit, from firstFrame on, past the page cache.
func (s *store) checkFrames(ctx context.Context, request protocol.CommitRequest, firstFrame int64) error {
	layout, shard := &request.Layout, format.ShardID{Set: s.set, Extent: request.Extent, Shard: request.Shard}
	for endFrame := layout.CountFrames(request.Shard, request.Length); firstFrame < endFrame; firstFrame += protocol.ScrubFrames {
		count := int(min(endFrame-firstFrame, protocol.ScrubFrames))
		var frames []byte
		err := s.runScheduled(ctx, func(run *drive.Run) (err error) {
			frames, err = s.readFrames(run, request.Extent, firstFrame, count, drive.Direct)
			return err
		})
		if err != nil {
			return err
		}
		for index := range count {
			frameIndex := firstFrame + int64(index)
			fill := min(
				request.Length-frameIndex/int64(layout.GetCellFrames())*layout.GetStripeBytes(),
				layout.GetStripeBytes(),
			)
			if shard.CheckFrame(frames[min(index*format.FrameBytes, len(frames)):], frameIndex) != int(fill) {
				return fmt.Errorf(
					"%w: frame %d of shard %d of extent %d",
					protocol.ErrVerificationFailed,
					frameIndex,
					request.Shard,
					request.Extent,
				)
			}
		}
		drive.ReleaseBuffer(frames)
	}
	return nil
}
