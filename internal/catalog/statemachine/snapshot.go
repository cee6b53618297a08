package statemachine

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
)

// A snapshot is every key of the database, in order, in chunks. The last chunk is empty.
//
//	version(1) length(4) xxh3(8) { key value }...
const (
	chunkHeaderBytes = 13
	// snapshotChunkBytes makes the header and the checksum negligible. maxChunkBytes adds room for any one value.
	snapshotChunkBytes = 256 << 10
	maxChunkBytes      = 64 << 20
	// restoredTableBytes is about the size of the tables that compactions write to the bottom level.
	restoredTableBytes = 64 << 20
)

// snapshot holds an iterator, not a pebble.Snapshot: the excise of a later Restore
// removes keys from open snapshots, but an iterator retains its tables.
type snapshot struct {
	iterator *pebble.Iterator
	store    *Store
}

// OpenSnapshot implements replica.StateMachine.
func (s *Store) OpenSnapshot() (replica.Snapshot, error) {
	iterator, err := s.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	s.openSnapshotCount.Add(1)
	return snapshot{iterator, s}, nil
}

// Close implements io.Closer.
func (s snapshot) Close() error {
	defer s.store.openSnapshotCount.Add(-1)
	return s.iterator.Close()
}

// WriteTo implements io.WriterTo.
func (s snapshot) WriteTo(stream io.Writer) (written int64, err error) {
	iterator, checker := s.iterator, reader{store: s.store}
	chunk := make([]byte, chunkHeaderBytes, 2*snapshotChunkBytes)
	for valid := iterator.First(); ; {
		for chunk = chunk[:chunkHeaderBytes]; valid && len(chunk) < snapshotChunkBytes; valid = iterator.Next() {
			chunk = codec.AppendBytes(codec.AppendBytes(chunk, iterator.Key()), iterator.Value())
			if iterator.Key()[0] < record.PartitionCount {
				checker.parseStored(iterator.Key(), iterator.Value()) // so that damage does not spread unreported
			}
		}
		if err := errors.Join(iterator.Error(), checker.err); err != nil {
			s.store.fail(err)
			return written, err
		}
		pairs := chunk[chunkHeaderBytes:]
		chunk[0] = byte(s.store.GetFormatVersion())
		binary.BigEndian.PutUint32(chunk[1:], uint32(len(pairs)))
		binary.BigEndian.PutUint64(chunk[5:], xxh3.Hash(pairs))
		count, err := stream.Write(chunk)
		written += int64(count)
		if err != nil || len(pairs) == 0 {
			return written, err
		}
	}
}

func readChunk(stream io.Reader) ([]byte, error) {
	header := make([]byte, chunkHeaderBytes)
	if _, err := io.ReadFull(stream, header); err != nil {
		return nil, err
	}
	fields := codec.NewReader(header)
	readFormatVersion(fields, "catalog snapshot", clustermap.NewestFormatVersion)
	length, checksum := fields.Uint32(), fields.Uint64()
	if length > maxChunkBytes {
		fields.Failf("snapshot chunk of %d bytes exceeds %d", length, maxChunkBytes)
	}
	if fields.Err() != nil {
		return nil, fields.Err()
	}
	pairs := make([]byte, length)
	if _, err := io.ReadFull(stream, pairs); err != nil {
		return nil, err
	}
	if xxh3.Hash(pairs) != checksum {
		return nil, fmt.Errorf("%w: snapshot chunk does not match its checksum", codec.ErrMalformed)
	}
	return pairs, nil
}

const restoreDirectoryName = "restore"

func (s *Store) getRestoreDirectory() string {
	return s.options.FS.PathJoin(s.directory, restoreDirectoryName)
}

// IsRestoreFailure reports whether err is from a table that Restore was writing beside the database.
func IsRestoreFailure(err error) bool {
	failure, hasPath := errors.AsType[*fs.PathError](err)
	return hasPath && filepath.Base(filepath.Dir(failure.Path)) == restoreDirectoryName
}

// Restore implements replica.StateMachine. It writes the stream to tables, and then
// replaces the whole key space with them in one manifest edit.
func (s *Store) Restore(stream io.Reader) (err error) {
	s.isAwaited.Store(true)
	defer s.isAwaited.Store(false)
	if err := s.options.FS.MkdirAll(s.getRestoreDirectory(), 0o700); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.options.FS.RemoveAll(s.getRestoreDirectory())) }()
	tables := tableWriter{store: s}
	if err := errors.Join(tables.copyChunks(bufio.NewReader(stream)), tables.finishTable()); err != nil {
		return fmt.Errorf("receive the snapshot of set %d: %w", s.set, err)
	}
	if _, err := s.flushMemTables(); err != nil {
		return err
	}
	defer s.results.clear() // The snapshot's request journal has the keys of another replica's batches.
	return s.changeState(func() error {
		allKeys := pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}
		if _, err := s.db.IngestAndExcise(context.Background(), tables.paths, nil, nil, allKeys); err != nil {
			return err
		}
		return errors.Join(s.load(), context.Cause(s.health))
	})
}

// tableWriter writes sorted pairs to a series of tables.
type tableWriter struct {
	store *Store
	table *sstable.Writer
	paths []string
}

func (w *tableWriter) copyChunks(stream io.Reader) error {
	for {
		chunk, err := readChunk(stream)
		if err != nil || len(chunk) == 0 {
			return err
		}
		if w.table == nil || w.table.Raw().EstimatedSize() >= restoredTableBytes {
			if err := w.startTable(); err != nil {
				return err
			}
		}
		for pairs := codec.NewReader(chunk); pairs.Len() > 0; {
			key, value := pairs.Bytes(), pairs.Bytes()
			if pairs.Err() != nil {
				return pairs.Err()
			}
			if err := w.table.Set(key, value); err != nil {
				return err
			}
		}
	}
}

func (w *tableWriter) startTable() error {
	if err := w.finishTable(); err != nil {
		return err
	}
	const bottomLevel = 6
	options := w.store.options
	path := options.FS.PathJoin(w.store.getRestoreDirectory(), fmt.Sprintf("%d.sst", len(w.paths)))
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.paths = append(w.paths, path)
	writerOptions := options.MakeWriterOptions(bottomLevel, w.store.db.TableFormat())
	writerOptions.DisableValueBlocks = true // as in flushed tables, so that Iterator.Value cannot fail
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), writerOptions)
	return nil
}

func (w *tableWriter) finishTable() error {
	table := w.table
	w.table = nil
	if table == nil {
		return nil
	}
	return table.Close()
}
