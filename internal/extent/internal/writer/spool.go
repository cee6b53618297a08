package writer

import (
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
)

const (
	spoolDirectory = "spool"
	// maxSpoolFiles bounds the descriptors. With files of up to 100 MB it also bounds the space to that of a few
	// journals.
	maxSpoolFiles = 256
	// spoolDivisor lets the files take a tenth of the SSD's free space.
	spoolDivisor = 10
	// spoolPenalty is how long no file is handed out after an error.
	spoolPenalty = 10 * time.Second
	// spoolMetadataTimeout bounds the wait for a file's creation and closing, without which an upload can proceed.
	spoolMetadataTimeout = 2 * time.Second
	// spoolTransferTimeout bounds a read or write, whose failure fails the upload.
	spoolTransferTimeout = 20 * time.Second
)

// spool hands out temporary files on the SSD, which hold what a client sends until it is enough
// for a large write. A slow client then holds no memory and no open extent.
type spool struct {
	fs drive.FS // nil without an SSD

	mutex         sync.Mutex
	fileCount     int
	hungCount     int // of operations that have timed out and not returned
	reservedBytes int64
	retryTime     time.Time
	isPrepared    bool
}

// SpoolFile is a temporary file without a name. It is never synced, so it rarely leaves the page cache.
type SpoolFile struct {
	spool         *spool
	file          drive.File
	reservedBytes int64
	length        int64
	checksum      uint32
	readErr       error
}

// NewSpoolFile returns an empty file for up to size bytes, or nil if the node has no working SSD or too little room on it.
func (c *WriteClient) NewSpoolFile(size int64) *SpoolFile {
	s := &c.spool
	if !s.isWorking() {
		return nil
	}
	var created *SpoolFile
	closeLateFile := func() {
		if created != nil {
			created.Close()
		}
	}
	if s.runOperation(spoolMetadataTimeout, func() error { created = s.createFile(size); return nil }, closeLateFile) != nil {
		return nil
	}
	return created
}

func (s *spool) isWorking() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fs != nil && s.hungCount == 0 && !time.Now().Before(s.retryTime)
}

// runOperation returns after timeout at the latest, although a hung SSD blocks operation.
// It then calls cleanUp, which may be nil, when operation returns.
func (s *spool) runOperation(timeout time.Duration, operation func() error, cleanUp func()) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return s.recordFailure(err)
	case <-time.After(timeout):
	}
	s.addHungCount(1)
	go func() {
		_ = s.recordFailure(<-result) // The caller has had its error.
		s.addHungCount(-1)
		if cleanUp != nil {
			cleanUp()
		}
	}()
	return fmt.Errorf("%w: buffer a body in catalog-dir: no response within %v", base.ErrUnavailable, timeout)
}

func (s *spool) addHungCount(difference int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hungCount += difference
}

func (s *spool) createFile(size int64) *SpoolFile {
	usage, err := s.fs.GetUsage()
	if err != nil ||
		!s.tryReserve(size, (usage.AvailableBytes-format.GetReservedBytes(usage.TotalBytes))/spoolDivisor) {
		return nil
	}
	created := &SpoolFile{spool: s, reservedBytes: size}
	path := fmt.Sprintf("%s/%d", spoolDirectory, rand.Uint64())
	created.file, err = s.fs.Open(path, drive.Create)
	if err == nil {
		err = s.fs.Remove(path)
	}
	if s.recordFailure(err) != nil {
		created.Close()
		return nil
	}
	return created
}

func (s *spool) tryReserve(size, limit int64) bool {
	s.mutex.Lock()
	if s.fileCount >= maxSpoolFiles || s.reservedBytes+size > limit {
		s.mutex.Unlock()
		return false
	}
	needsDirectory := !s.isPrepared
	s.fileCount, s.reservedBytes = s.fileCount+1, s.reservedBytes+size
	s.mutex.Unlock()
	if needsDirectory && s.fs.MkdirAll(spoolDirectory) == nil { // Otherwise the Open fails.
		s.mutex.Lock()
		s.isPrepared = true
		s.mutex.Unlock()
	}
	return true
}

// RecordFailure makes the client's retry bypass the SSD.
func (s *spool) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retryTime, s.isPrepared = time.Now().Add(spoolPenalty), false
	return fmt.Errorf("%w: buffer a body in catalog-dir: %v", base.ErrUnavailable, err)
}

// Write implements io.Writer.
func (f *SpoolFile) Write(data []byte) (int, error) {
	offset := f.length
	if err := f.spool.runOperation(spoolTransferTimeout, func() error {
		_, err := f.file.WriteAt(data, offset)
		return err
	}, nil); err != nil {
		return 0, err
	}
	f.length, f.checksum = f.length+int64(len(data)), crc32.Update(f.checksum, format.Castagnoli, data)
	return len(data), nil
}

// Replay passes the file's bytes to visit, in parts that fill each of buffers in turn. It
// fails before the last part if the bytes differ from those that were written.
// After an error a read may still fill one of buffers, so the caller must not reuse them.
func (f *SpoolFile) Replay(visit func(data []byte) error, buffers ...[]byte) error {
	var checksum uint32
	var data []byte
	for index, offset := 0, int64(0); offset < f.length; index, offset = index+1, offset+int64(len(data)) {
		data = buffers[index%len(buffers)]
		data = data[:min(int64(len(data)), f.length-offset)]
		if err := f.readFull(data, offset); err != nil {
			return err
		}
		checksum = crc32.Update(checksum, format.Castagnoli, data)
		if offset+int64(len(data)) == f.length && checksum != f.checksum {
			return f.spool.recordFailure(drive.ErrCorrupt)
		}
		if err := visit(data); err != nil {
			return err
		}
	}
	return nil
}

// readFull keeps failing after an error, so that no repeated Replay shares a buffer with a late read.
func (f *SpoolFile) readFull(data []byte, offset int64) error {
	if f.readErr == nil {
		f.readErr = f.spool.runOperation(spoolTransferTimeout, func() error {
			_, err := io.ReadFull(io.NewSectionReader(f.file, offset, int64(len(data))), data)
			return err
		}, nil)
	}
	return f.readErr
}

// Close frees the file.
func (f *SpoolFile) Close() {
	if f.file != nil {
		_ = f.spool.runOperation(spoolMetadataTimeout, f.file.Close, nil) // Its bytes are no longer needed.
	}
	f.spool.mutex.Lock()
	defer f.spool.mutex.Unlock()
	f.spool.fileCount, f.spool.reservedBytes = f.spool.fileCount-1, f.spool.reservedBytes-f.reservedBytes
}
