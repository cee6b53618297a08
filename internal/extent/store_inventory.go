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
)

// reportAbsence notes a read past the end of a shard file. That is normal for the
// tail of an open extent; repair checks the file's size once the extent is closed.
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

// handleListShards replies with the ID and size of each shard file in a span of IDs.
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
		for _, id := range ids {
			if id < first || id > last {
				continue
			}
			// An unreadable file is listed as empty, so that it is rebuilt or deleted.
			if size, err := s.getShardSize(id); !errors.Is(err, fs.ErrNotExist) {
				reply = codec.AppendUvarint(codec.AppendUvarint(reply, id), size)
			}
		}
	}
	return reply, nil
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
