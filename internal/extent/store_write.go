package extent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
)

// appendState is guarded by its extent's lock.
type appendState struct {
	size int64
	// allocatedBytes is the size up to which the file's space is claimed and allocated. It changes under store.mutex too.
	allocatedBytes int64
	isNameSynced   bool
}

func (s *store) handleWrite(ctx context.Context, encoded []byte) ([]byte, error) {
	request, err := decodeWriteRequest(encoded)
	if err != nil {
		return nil, err
	}
	defer s.lockExtent(request.extent)()
	state, err := s.admitAppend(request)
	if err != nil {
		return nil, err
	}
	err = s.runScheduledWrite(ctx, func(run *drive.Run) error { return s.appendFrames(run, request, state) })
	return nil, s.recordAppend(request, state, err)
}

// handleClaimShard checks that a shard's final size fits, and allocates it unless
// too much is held already. Appends within an allocation need no further space.
func (s *store) handleClaimShard(ctx context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	id, size := readExtentID(reader), reader.Size()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if err := s.claimSpace(0, false); err != nil {
		return nil, err
	}
	if err := s.space.checkAllocation(size); err != nil {
		return nil, err
	}
	defer s.lockExtent(id)()
	state, err := s.getAppendState(writeRequest{extent: id})
	if err != nil || !s.tryHoldSpace(state, size) {
		return nil, err
	}
	return nil, s.runScheduledWrite(ctx, func(*drive.Run) error {
		file, err := s.createFile(id, drive.Direct)
		if err != nil {
			return err
		}
		defer s.files.releaseFile(file)
		return file.Preallocate(0, size)
	})
}

// tryHoldSpace bounds the allocations of all uploads, because a client may announce a body and never send it.
func (s *store) tryHoldSpace(state *appendState, size int64) bool {
	const maxHeldBytes = 512 << 20 // the shards of 24 uploads of 256 MiB on 12+4
	limit := min(GetReservedBytes(s.space.getTotalBytes()), maxHeldBytes)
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
func (s *store) admitAppend(request writeRequest) (*appendState, error) {
	state, err := s.getAppendState(request)
	if err != nil || request.offset+int64(len(request.frames)) <= state.allocatedBytes {
		return state, err
	}
	return state, s.claimSpace(len(request.frames), request.flags&writeReserved != 0)
}

// recordAppend takes the result of appendFrames, and returns it.
func (s *store) recordAppend(request writeRequest, state *appendState, err error) error {
	if err != nil {
		state.size = -1 // A failed sync may have discarded earlier appends, so none may follow.
		return err
	}
	state.size += int64(len(request.frames))
	if request.flags&writeFinal != 0 {
		s.mutex.Lock()
		delete(s.appends, request.extent)
		delete(s.absent, request.extent)
		s.mutex.Unlock()
	}
	return nil
}

// getAppendState admits only the append that continues the file, so a file has no holes.
func (s *store) getAppendState(request writeRequest) (*appendState, error) {
	s.mutex.Lock()
	state := s.appends[request.extent]
	s.mutex.Unlock()
	if state == nil && request.offset == 0 {
		if _, err := s.getShardSize(request.extent); errors.Is(err, fs.ErrNotExist) {
			state = &appendState{}
			s.mutex.Lock()
			s.appends[request.extent] = state
			s.mutex.Unlock()
		} else if err != nil {
			return nil, s.runWrite(func() error { return err })
		}
	}
	if state == nil || state.size != request.offset {
		return nil, fmt.Errorf("%w: extent %d, offset %d", errFenced, request.extent, request.offset)
	}
	return state, nil
}

func (s *store) getShardSize(id record.ExtentID) (int64, error) {
	file, err := s.fs.Open(getShardPath(id), 0)
	if err != nil {
		return 0, err
	}
	size, err := file.Size()
	return size, errors.Join(err, file.Close())
}

func (s *store) createFile(id record.ExtentID, mode drive.OpenFlags) (*cachedFile, error) {
	directory := getShardDirectory(id)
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
		if file, err := s.files.acquireFile(id, mode|drive.Create); !errors.Is(err, fs.ErrNotExist) || attempt == maxAttempts {
			return file, err
		}
	}
}

func (s *store) appendFrames(run *drive.Run, request writeRequest, state *appendState) error {
	if err := s.writeFrames(run, request); err != nil || request.flags&writeSync == 0 {
		return err
	}
	if !state.isNameSynced {
		if err := s.syncName(request.extent, 0); err != nil {
			return err
		}
		state.isNameSynced = true
	}
	prefix := syncedPrefix{request.length, request.offset + int64(len(request.frames))}
	if request.flags&writeFinal == 0 {
		return s.synced.writePrefix(request.extent, prefix)
	}
	return s.synced.storePrefix(request.extent, prefix)
}

// syncName makes the name of a shard file durable. revision is 0, or a value that nameRevision
// took after the file was created: a sync of the directory that began later has covered the name.
func (s *store) syncName(id record.ExtentID, revision uint64) error {
	directory := getShardDirectory(id)
	if revision != 0 {
		s.nameSyncTurn <- struct{}{}
		defer func() { <-s.nameSyncTurn }()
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

// writeFrames writes to a shard file and, with writeSync, syncs its data but not its name.
func (s *store) writeFrames(run *drive.Run, request writeRequest) error {
	mode, frames := drive.Direct, request.frames
	if request.flags&writeBuffered != 0 {
		mode = 0
	} else if !drive.IsAligned(frames) {
		frames = drive.GetBuffer(len(frames))
		defer drive.ReleaseBuffer(frames)
		copy(frames, request.frames)
	}
	file, err := s.createFile(request.extent, mode)
	if err != nil {
		return err
	}
	defer s.files.releaseFile(file)
	if size := request.allocatedBytes - request.offset; size > 0 && s.space.hasAmpleRoom(size) {
		_ = file.Preallocate(request.offset, size) // The write reports any error that matters.
	}
	if len(frames) > 0 {
		if mode == drive.Direct {
			_, err = run.WriteAt(trackedFile{file, s}, frames, request.offset)
		} else {
			_, err = file.WriteAt(frames, request.offset)
		}
		if err != nil {
			return err
		}
		s.server.metrics.writtenBytes.Add(float64(len(frames)))
	}
	if request.flags&writeSync == 0 {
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
