package extent

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strconv"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// reportAbsence notes a read past the end of a shard file. That is normal for the
// tail of an open extent; repair checks the shard once the extent is closed.
func (s *store) reportAbsence(id record.ExtentID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.appends[id] == nil && len(s.absent) < maxDamageReports {
		s.absent[id] = struct{}{}
	}
}

func (s *store) handleGetStatus(context.Context, []byte) ([]byte, error) {
	unfinished := s.journal.index.listExtents()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unfinished = slices.AppendSeq(slices.AppendSeq(unfinished, maps.Keys(s.appends)), maps.Keys(s.absent))
	reply := appendExtentIDs(codec.AppendUint64(codec.AppendUint64(nil, s.incarnation), s.readCount.Swap(0)), unfinished)
	return appendExtentIDs(reply, slices.Collect(maps.Keys(s.damaged))), nil
}

// handleListShards replies with the ID and synced logical length of each shard file in a span of IDs.
func (s *store) handleListShards(_ context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	first, last := readExtentID(reader), readExtentID(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	directories, err := listNumberedNames[record.ExtentID](s.fs, shardsDirectory)
	if err != nil {
		return nil, err
	}
	var reply []byte
	for _, directory := range directories {
		if directory < first/extentsPerDirectory || directory > last/extentsPerDirectory {
			continue
		}
		ids, err := listNumberedNames[record.ExtentID](s.fs, getShardDirectory(directory*extentsPerDirectory))
		if err != nil {
			return nil, err
		}
		if len(ids) == 0 && directory < last/extentsPerDirectory {
			s.removeDirectory(directory * extentsPerDirectory)
			continue
		}
		table, err := readFile(s.fs, getTablePath(directory*extentsPerDirectory)) // Without it, no shard has a synced prefix.
		if err := filterInconclusive(err); err != nil {
			return nil, err
		}
		for _, id := range ids {
			if id < first || id > last {
				continue
			}
			size, err := s.getShardSize(id)
			if err := filterInconclusive(err); err != nil {
				return nil, err
			}
			// A damaged file is listed as empty, so that it is rebuilt or deleted.
			if !errors.Is(err, fs.ErrNotExist) {
				prefix := decodePrefix(id, table[min(getSlotOffset(id), int64(len(table))):])
				reply = codec.AppendUvarint(codec.AppendUvarint(reply, id), s.confirmPrefix(id, prefix, size).length)
			}
		}
		rpc.ReleaseBuffer(table)
	}
	return reply, nil
}

// removeDirectory removes the directory of an extent and its table, unless the directory has a file.
func (s *store) removeDirectory(id record.ExtentID) {
	s.mutex.Lock()
	delete(s.directories, getShardDirectory(id))
	delete(s.syncedNames, getShardDirectory(id))
	s.mutex.Unlock()
	if s.fs.Remove(getShardDirectory(id)) == nil {
		s.synced.removeFile(getTablePath(id))
	}
}

// confirmPrefix returns prefix, or the empty prefix if the file's size or a read has contradicted it.
func (s *store) confirmPrefix(id record.ExtentID, prefix syncedPrefix, size int64) syncedPrefix {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isDamaged := s.damaged[id]; isDamaged || size < prefix.fileBytes {
		return syncedPrefix{}
	}
	return prefix
}

// listNumberedNames returns the names in directory that are decimal numbers, sorted.
func listNumberedNames[T ~uint64](driveFS drive.FS, directory string) ([]T, error) {
	names, err := driveFS.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var numbers []T
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			numbers = append(numbers, T(number))
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

func (s *store) handleStoreCheckpoint(_ context.Context, request []byte) ([]byte, error) {
	defer s.lockExtent(0)() // No extent has this ID.
	return nil, s.runWrite(func() error { return drive.WriteFile(s.fs, checkpointPath, formatVersion, request) })
}

func (s *store) handleLoadCheckpoint(context.Context, []byte) ([]byte, error) {
	return drive.ReadFile(s.fs, checkpointPath, formatVersion)
}
