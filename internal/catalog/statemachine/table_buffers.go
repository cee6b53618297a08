package statemachine

import (
	"bufio"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble writes a table in calls of 4 KiB, and a compaction reads each block by itself. Those system calls took a third
// of the CPU time of flushes and compactions. See journal/table-costs.md.
const (
	tableWriteBytes = 128 << 10
	tableReadBytes  = 64 << 10
)

// bufferedOutputFile is the table of a flush or a compaction. Close discards what no Sync or SyncData has written.
type bufferedOutputFile struct {
	vfs.File
	writer *bufio.Writer
}

func newBufferedOutputFile(file vfs.File) bufferedOutputFile {
	return bufferedOutputFile{file, bufio.NewWriterSize(file, tableWriteBytes)}
}

func (f bufferedOutputFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f bufferedOutputFile) Sync() error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f bufferedOutputFile) SyncData() error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	return f.File.SyncData()
}

// SyncTo keeps the buffer, so that writes stay aligned. It therefore promises no durability.
func (f bufferedOutputFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

// bufferedInputFile is a table that one goroutine reads at ascending offsets.
type bufferedInputFile struct {
	vfs.File
	buffer       []byte
	bufferOffset int64
}

func (f *bufferedInputFile) ReadAt(destination []byte, offset int64) (int, error) {
	if len(destination) > tableReadBytes {
		return f.File.ReadAt(destination, offset)
	}
	if offset < f.bufferOffset || offset+int64(len(destination)) > f.bufferOffset+int64(len(f.buffer)) {
		if f.buffer == nil {
			f.buffer = make([]byte, tableReadBytes)
		}
		count, err := f.File.ReadAt(f.buffer[:tableReadBytes], offset)
		if err != nil && !errors.Is(err, io.EOF) {
			f.buffer = f.buffer[:0]
			return 0, err
		}
		f.buffer, f.bufferOffset = f.buffer[:count], offset
	}
	if count := copy(destination, f.buffer[offset-f.bufferOffset:]); count < len(destination) {
		return count, io.EOF
	}
	return len(destination), nil
}
