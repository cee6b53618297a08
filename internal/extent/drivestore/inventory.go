package drivestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// maxReportedExtents bounds each list of a status. The rest follows in later ones, since a map's order is random.
const maxReportedExtents = 4096

func sampleKeys[Value any](extents map[record.ExtentID]Value) (ids []record.ExtentID) {
	for id := range extents {
		ids = append(ids, id)
		if len(ids) == maxReportedExtents {
			break
		}
	}
	return ids
}

// reportAbsence notes a read past the end of a shard file. That is normal for the
// tail of an open extent; repair checks the shard once the extent is closed.
func (s *store) reportAbsence(id record.ExtentID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.appends[id] == nil {
		s.absent[id] = struct{}{}
	}
}

// handleGetStatus takes the UUID of the drive that the sender's map names. A replaced drive stays attached
// for as long as its I/O stalls, and must not answer for its successor. Earlier releases send no UUID.
func (s *store) handleGetStatus(_ context.Context, expectedUUID []byte) ([]byte, error) {
	if len(expectedUUID) > 0 && s.uuid != "" && s.uuid != string(expectedUUID) {
		return nil, fmt.Errorf("%w: set %d has drive %s attached, expected %s", protocol.ErrNoDrive, s.set, s.uuid, expectedUUID)
	}
	unfinished := s.journal.listExtents()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unfinished = slices.AppendSeq(unfinished, maps.Keys(s.appends))
	reply := protocol.AppendExtentIDs(
		codec.AppendUint64(codec.AppendUint64(nil, s.incarnation), s.readCount.Swap(0)),
		unfinished,
	)
	reply = protocol.AppendExtentIDs(
		protocol.AppendExtentIDs(reply, sampleKeys(s.absent)),
		sampleKeys(s.inventory.damaged),
	)
	return codec.AppendBool(codec.AppendBool(reply, s.scheduler.IsHardDisk()), s.space.refusesBodies()), nil
}

// handleGetHighestID replies with the highest ID under which the drive holds a shard or a piece, or 0.
func (s *store) handleGetHighestID(context.Context, []byte) ([]byte, error) {
	pages, err := listNumberedNames[format.Page](s.fs, format.ShardsDirectory)
	var ids []record.ExtentID
	for index := len(pages) - 1; index >= 0 && len(ids) == 0 && err == nil; index-- {
		ids, err = listNumberedNames[record.ExtentID](s.fs, format.GetShardDirectory(pages[index].GetFirstID()))
	}
	if err != nil {
		return nil, err
	}
	return codec.AppendUvarint(nil, slices.Max(slices.Concat(ids, s.journal.listExtents(), []record.ExtentID{0}))), nil
}

// handleListShards replies with the ID and synced logical length of each shard file in a span of IDs.
func (s *store) handleListShards(ctx context.Context, request []byte) (reply []byte, err error) {
	reader := codec.NewReader(request)
	query := protocol.ShardQuery{
		First:      protocol.ReadExtentID(reader),
		Last:       protocol.ReadExtentID(reader),
		FirstSized: protocol.ReadExtentID(reader),
		Token:      int64(reader.Uvarint()),
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if query.Token != 0 {
		s.mutex.Lock()
		s.inventory.tokens[format.GetPage(query.First)] = query.Token
		s.mutex.Unlock()
	}
	var shortIDs []record.ExtentID
	err = s.runScheduled(ctx, func(run *drive.Run) (err error) {
		for page := format.GetPage(query.First); page <= format.GetPage(query.Last) && err == nil; page++ {
			reply, err = s.appendPageListing(run, reply, page, query, &shortIDs)
		}
		return err
	})
	for index := 0; index < len(shortIDs) && err == nil; index++ {
		err = s.reportTruncation(shortIDs[index])
	}
	return reply, err
}

// appendPageListing reads the page's directory and its table of prefixes.
// It appends the files that are shorter than their synced prefix to shortIDs.
func (s *store) appendPageListing(
	run *drive.Run,
	reply []byte,
	page format.Page,
	query protocol.ShardQuery,
	shortIDs *[]record.ExtentID,
) ([]byte, error) {
	ids, err := listNumberedNames[record.ExtentID](s.fs, format.GetShardDirectory(page.GetFirstID()))
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		if page.GetLastID() <= query.Last {
			s.removeDirectory(page.GetFirstID())
		}
		return reply, nil
	}
	table, err := s.readSyncTable(page) // Without it, no shard has a synced prefix.
	if err := filterInconclusive(err); err != nil {
		return nil, err
	}
	defer rpc.ReleaseBuffer(table)
	for _, id := range ids {
		if id < query.First || id > query.Last {
			continue
		}
		size, err := int64(math.MaxInt64), error(nil)
		if id >= query.FirstSized {
			if err := run.Yield(); err != nil {
				return nil, err
			}
			size, err = s.getShardSize(id)
		}
		if err := filterInconclusive(err); err != nil {
			return nil, err
		}
		// A damaged file is listed as empty, so that it is rebuilt or deleted.
		if !errors.Is(err, fs.ErrNotExist) {
			prefix := decodePrefix(id, table[min(getSlotOffset(id), int64(len(table))):])
			if size < prefix.fileBytes {
				*shortIDs = append(*shortIDs, id)
			}
			reply = codec.AppendUvarint(codec.AppendUvarint(reply, id), s.confirmPrefix(id, prefix, size).length)
		}
	}
	return reply, nil
}

// readSyncTable replaces the bad blocks of a page's table, because a read ends at the first of them.
func (s *store) readSyncTable(page format.Page) ([]byte, error) {
	path := getTablePath(page.GetFirstID())
	table, err := readFile(s.fs, path)
	if table == nil || !isDamageError(err) {
		return table, err
	}
	rpc.ReleaseBuffer(table)
	_ = s.runWrite(func() error { return s.synced.replaceBadBlocks(path) }) // runWrite reports a drive failure.
	return readFile(s.fs, path)
}

// reportTruncation records that a file is shorter than its synced prefix, because the next leader may list it
// without sizes. A fenced shard is exempt: the fence has compared its size, and may have truncated the file itself.
// It compares again under the extent's lock, because a repair may have ended since the listing read the table.
// The caller must be outside a scheduled run, for which the holder of that lock may be waiting.
func (s *store) reportTruncation(id record.ExtentID) error {
	defer s.lockExtent(id)()
	s.mutex.Lock()
	isFenced := s.repairs[id] != nil
	s.mutex.Unlock()
	size, sizeErr := s.getShardSize(id)
	prefix, prefixErr := s.synced.loadPrefix(id)
	if err := cmp.Or(filterInconclusive(sizeErr), filterInconclusive(prefixErr)); err != nil {
		return err
	}
	if !isFenced && size < prefix.fileBytes && !errors.Is(sizeErr, fs.ErrNotExist) {
		s.reportDamage(id)
	}
	return nil
}

// removeDirectory removes the directory of an extent and its table, unless the directory has a file.
// The filesystem proves that: it removes only an empty directory.
func (s *store) removeDirectory(id record.ExtentID) {
	s.mutex.Lock()
	delete(s.directories, format.GetShardDirectory(id))
	delete(s.syncedNames, format.GetShardDirectory(id))
	s.mutex.Unlock()
	if s.fs.Remove(format.GetShardDirectory(id)) == nil {
		s.synced.removeFile(getTablePath(id))
	}
}

// confirmPrefix returns prefix, or the empty prefix if the file's size or a read has contradicted it.
func (s *store) confirmPrefix(id record.ExtentID, prefix syncedPrefix, size int64) syncedPrefix {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.inventory.damaged[id] || size < prefix.fileBytes {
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
	return nil, s.runWrite(
		func() error { return drive.WriteFile(s.fs, format.CheckpointPath, format.Version, request) },
	)
}

func (s *store) handleLoadCheckpoint(context.Context, []byte) ([]byte, error) {
	return drive.ReadFile(s.fs, format.CheckpointPath, format.Version)
}
