package drivestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
)

// appendState is guarded by its extent's lock.
type appendState struct {
	size int64
	// allocatedBytes is the size up to which the file's space is claimed and allocated. It changes under store.mutex
	// too.
	allocatedBytes int64
	isNameSynced   bool
}

func (s *store) handleWrite(ctx context.Context, encoded []byte) ([]byte, error) {
	request, err := protocol.DecodeWriteRequest(encoded)
	if err != nil {
		return nil, err
	}
	return nil, s.appendToShard(ctx, request)
}

func (s *store) appendToShard(ctx context.Context, request protocol.WriteRequest) error {
	defer s.lockExtent(request.Extent)()
	state, err := s.admitAppend(request)
	if err != nil {
		return err
	}
	ctx, unlock := s.stripeLock.lockIfStaged(ctx, request)
	defer unlock()
	err = s.runScheduledWrite(ctx, func(run *drive.Run) error { return s.appendFrames(run, request, state) })
	return s.recordAppend(request, state, err)
}

// handleClaimShard checks that a shard's final size fits, and allocates it unless
// too much is held already. Appends within an allocation need no further space.
func (s *store) handleClaimShard(ctx context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	id, size := protocol.ReadExtentID(reader), reader.Size()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if err := s.claimSpace(0, false); err != nil {
		return nil, err
	}
	if err := s.space.checkAllocation(size); err != nil {
		return nil, err
	}
	if !s.scheduler.IsHardDisk() && s.space.hasSpareBytes(size) {
		return nil, nil // Neither contiguity nor room is at stake.
	}
	defer s.lockExtent(id)()
	state, err := s.getAppendState(protocol.WriteRequest{Extent: id})
	if err != nil || !s.tryHoldSpace(state, size) {
		return nil, err
	}
	return nil, s.runScheduledWrite(ctx, func(*drive.Run) error {
		file, err := s.createFile(id, drive.Direct)
		if err != nil {
			return err
		}
		defer s.files.releaseFile(file)
		if err := file.Preallocate(0, size); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		return nil
	})
}

// tryHoldSpace bounds the allocations of all uploads, because a client may announce a body and never send it.
func (s *store) tryHoldSpace(state *appendState, size int64) bool {
	const maxHeldBytes = 512 << 20 // the shards of 24 uploads of 256 MiB on 12+4
	limit := min(format.GetReservedBytes(s.space.getTotalBytes()), maxHeldBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, other := range s.appends {
		limit -= other.allocatedBytes
	}
	if size > limit || s.space.claimBytes(size, false) != nil {
		return false
	}
	state.allocatedBytes = size
	return true
}

// admitAppend returns the state of the shard that request continues, if the drive has room for it.
func (s *store) admitAppend(request protocol.WriteRequest) (*appendState, error) {
	state, err := s.getAppendState(request)
	if err != nil || request.Offset+int64(len(request.Frames)) <= state.allocatedBytes {
		return state, err
	}
	return state, s.claimSpace(len(request.Frames), request.Flags&protocol.WriteReserved != 0)
}

// recordAppend takes the result of appendFrames, and returns it.
func (s *store) recordAppend(request protocol.WriteRequest, state *appendState, err error) error {
	if err != nil {
		state.size = -1 // A failed sync may have discarded earlier appends, so none may follow.
		return err
	}
	state.size += int64(len(request.Frames))
	if request.Flags&protocol.WriteFinal != 0 {
		s.mutex.Lock()
		delete(s.appends, request.Extent)
		delete(s.absent, request.Extent)
		s.mutex.Unlock()
	}
	return nil
}

// getAppendState admits only the append that continues the file, so a file has no holes. It refuses
// a file that exists from before, so a writer with a reused extent ID overwrites nothing. It also refuses to
// create a file that a repair has fenced, because that repair's token vouches for an unchanged shard.
func (s *store) getAppendState(request protocol.WriteRequest) (*appendState, error) {
	s.mutex.Lock()
	state, isFenced := s.appends[request.Extent], s.repairs[request.Extent] != nil
	s.mutex.Unlock()
	if state == nil && request.Offset == 0 && !isFenced {
		if _, err := s.getShardSize(request.Extent); errors.Is(err, fs.ErrNotExist) {
			state = &appendState{}
			s.mutex.Lock()
			s.appends[request.Extent] = state
			s.mutex.Unlock()
		} else if err != nil {
			return nil, s.runWrite(func() error { return err })
		}
	}
	if state == nil || state.size != request.Offset {
		return nil, fmt.Errorf("%w: extent %d, offset %d", protocol.ErrFenced, request.Extent, request.Offset)
	}
	return state, nil
}

// isAppending reports whether a writer has created the shard since the drive was attached, and may continue it.
func (s *store) isAppending(id record.ExtentID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.appends[id] != nil
}

func (s *store) getShardSize(id record.ExtentID) (int64, error) {
	file, err := s.fs.Open(format.GetShardPath(id), 0)
	if err != nil {
		return 0, err
	}
	size, err := file.Size()
	return size, errors.Join(err, file.Close())
}

func (s *store) createFile(id record.ExtentID, mode drive.OpenFlags) (*cachedFile, error) {
	directory := format.GetShardDirectory(id)
	s.mutex.Lock()
	exists := s.directories[directory]
	s.mutex.Unlock()
	// An inventory may remove the directory while it is empty, even just after its creation.
	const maxAttempts = 4
	for attempt := 1; ; attempt++ {
		if !exists || attempt > 1 {
			if err := s.fs.MkdirAll(directory); err != nil {
				return nil, err
			}
			s.mutex.Lock()
			s.directories[directory] = true
			s.mutex.Unlock()
		}
		if file, err := s.files.acquireFile(
			id,
			mode|drive.Create,
		); !errors.Is(err, fs.ErrNotExist) ||
			attempt == maxAttempts {
			return file, err
		}
	}
}

func (s *store) appendFrames(run *drive.Run, request protocol.WriteRequest, state *appendState) error {
	if err := s.writeFrames(run, request); err != nil || request.Flags&protocol.WriteSync == 0 {
		return err
	}
	if !state.isNameSynced {
		if err := s.syncName(request.Extent, 0); err != nil {
			return err
		}
		state.isNameSynced = true
	}
	prefix := syncedPrefix{request.Length, request.Offset + int64(len(request.Frames))}
	if request.Flags&protocol.WriteFinal == 0 {
		return s.synced.writePrefix(request.Extent, prefix)
	}
	return s.synced.storePrefix(request.Extent, prefix)
}

// syncName makes the name of a shard file durable. revision is 0, or a value that nameRevision
// took after the file was created: a sync of the directory that began later has covered the name.
func (s *store) syncName(id record.ExtentID, revision uint64) error {
	directory := format.GetShardDirectory(id)
	if revision != 0 {
		s.nameSyncLock <- struct{}{}
		defer func() { <-s.nameSyncLock }()
	}
	s.mutex.Lock()
	isSynced := revision != 0 && s.syncedNames[directory] > revision
	s.mutex.Unlock()
	if isSynced {
		return nil
	}
	revision = s.nameRevision.Add(1)
	if err := s.fs.SyncDirectory(directory); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.syncedNames[directory] = max(s.syncedNames[directory], revision)
	return nil
}

// writeFrames writes to a shard file and, with WriteSync, syncs its data but not its name.
func (s *store) writeFrames(run *drive.Run, request protocol.WriteRequest) error {
	mode, frames := drive.Direct, request.Frames
	if request.Flags&protocol.WriteBuffered != 0 {
		mode = 0
	} else if !drive.IsAligned(frames) {
		frames = drive.GetBuffer(len(frames))
		defer drive.ReleaseBuffer(frames)
		copy(frames, request.Frames)
	}
	file, err := s.createFile(request.Extent, mode)
	if err != nil {
		return err
	}
	defer s.files.releaseFile(file)
	if size := request.AllocatedBytes - request.Offset; size > 0 && s.space.hasSpareBytes(size) {
		_ = file.Preallocate(request.Offset, size) // The write reports any error that matters.
	}
	if len(frames) > 0 {
		if mode == drive.Direct {
			_, err = run.WriteAt(trackedFile{file, s}, frames, request.Offset)
		} else {
			_, err = file.WriteAt(frames, request.Offset)
		}
		if err != nil {
			return err
		}
		s.server.metrics.writtenBytes.Add(float64(len(frames)))
	}
	if request.Flags&protocol.WriteSync == 0 {
		return nil
	}
	s.server.metrics.syncs.Inc()
	return run.Sync(trackedFile{file, s})
}

// forgetExtent discards what is in memory about a shard. The caller holds its lock.
func (s *store) forgetExtent(id record.ExtentID) {
	s.mutex.Lock()
	delete(s.appends, id)
	delete(s.repairs, id)
	s.inventory.forgetDamage(id)
	delete(s.absent, id)
	s.mutex.Unlock()
	s.clientWrites.forgetExtent(id)
	s.backgroundWrites.forgetExtent(id)
	s.files.invalidateExtent(id)
}
