package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const (
	// fileCount makes a rotation discard an eighth of the history.
	fileCount = 8
	// MinBytes gives each file room for the longest line, in which escapes multiply eight fields by six.
	MinBytes = 512 << 10
	// syncInterval is what a power loss can lose. More syncs would compete with the catalog's on a shared SSD.
	syncInterval = time.Second
	fileMode     = 0o640

	_ = uint(MinBytes/fileCount - (8*6+1)*maxFieldBytes)
)

var newline = []byte("\n")

// rotatingFile is PATH and its predecessors PATH.1 to PATH.7. It opens PATH for each batch, so
// it needs no recovery after an error, and another program may rename or remove any of the files.
type rotatingFile struct {
	path         string
	maxFileBytes int64
	// unsyncedSince is the time of the first write after the last sync, or zero.
	unsyncedSince time.Time
}

func (f *rotatingFile) openFile() (*os.File, error) {
	return os.OpenFile(f.path, os.O_RDWR|os.O_CREATE|os.O_APPEND, fileMode)
}

// prepareFile creates the file, and ends a line that a crash has cut short.
func (f *rotatingFile) prepareFile() error {
	if err := os.MkdirAll(filepath.Dir(f.path), 0o750); err != nil {
		return err
	}
	if info, err := os.Lstat(f.path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file, so it cannot be rotated", f.path)
	}
	file, err := f.openFile()
	if err != nil {
		return err
	}
	var last [1]byte
	size, _ := file.Seek(0, io.SeekEnd)
	if count, _ := file.ReadAt(last[:], size-1); count == 1 && last[0] != '\n' {
		_, _ = file.Write(newline) // a full disk must not keep the node from starting
	}
	return file.Close()
}

// appendLines returns the bytes that it has written, which are whole lines.
func (f *rotatingFile) appendLines(lines []byte) (written int, err error) {
	for written < len(lines) && err == nil {
		var count int
		count, err = f.fillFile(lines[written:])
		written += count
		if count == 0 && err == nil {
			err = f.rotateFiles()
		}
	}
	return written, err
}

// fillFile appends as many of the lines as fit into the current file.
func (f *rotatingFile) fillFile(lines []byte) (written int, err error) {
	file, err := f.openFile()
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	lines = trimPartialLine(lines[:min(int64(len(lines)), max(f.maxFileBytes-size, 0))])
	if f.unsyncedSince.IsZero() {
		f.unsyncedSince = time.Now()
	}
	if written, err = file.Write(lines); err != nil {
		written = len(trimPartialLine(lines[:written]))
		err = errors.Join(err, file.Truncate(size+int64(written)))
	}
	return written, err
}

func trimPartialLine(data []byte) []byte { return data[:bytes.LastIndexByte(data, '\n')+1] }

func (f *rotatingFile) rotateFiles() error {
	f.syncIfDue(true)
	for index := fileCount - 1; index > 1; index-- {
		err := os.Rename(fmt.Sprint(f.path, ".", index-1), fmt.Sprint(f.path, ".", index))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.Rename(f.path, f.path+".1")
}

// syncIfDue ignores errors: nothing can rewrite the lines, and the next write reports a failed disk.
func (f *rotatingFile) syncIfDue(isForced bool) {
	if f.unsyncedSince.IsZero() || !isForced && time.Since(f.unsyncedSince) < syncInterval {
		return
	}
	f.unsyncedSince = time.Time{}
	if file, err := f.openFile(); err == nil {
		_, _ = file.Sync(), file.Close()
	}
}
