package extent

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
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
)

// spool hands out temporary files on the SSD, which hold what a client sends until it is enough
// for a large write. A slow client then holds no memory and no open extent.
type spool struct {
	fs drive.FS // nil without an SSD

	mutex         sync.Mutex
	fileCount     int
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
}

// NewSpoolFile returns an empty file for up to size bytes, or nil if the node has no SSD or too little room on it.
func (c *Client) NewSpoolFile(size int64) *SpoolFile {
	s := &c.spool
	if s.fs == nil {
		return nil
	}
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
	if s.fileCount >= maxSpoolFiles || s.reservedBytes+size > limit || time.Now().Before(s.retryTime) {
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

// recordFailure makes the client's retry bypass the SSD.
func (s *spool) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retryTime, s.isPrepared = time.Now().Add(spoolPenalty), false
	return fmt.Errorf("%w: buffer a body in catalog-dir: %v", ErrUnavailable, err)
}

// Write implements io.Writer.
func (f *SpoolFile) Write(data []byte) (int, error) {
	count, err := f.file.WriteAt(data, f.length)
	f.length, f.checksum = f.length+int64(count), crc32.Update(f.checksum, format.Castagnoli, data[:count])
	return count, f.spool.recordFailure(err)
}

// Replay passes the file's bytes to visit, in parts that fill each of buffers in turn. It
// fails before the last part if the bytes differ from those that were written.
func (f *SpoolFile) Replay(visit func(data []byte) error, buffers ...[]byte) error {
	var checksum uint32
	var data []byte
	for index, offset := 0, int64(0); offset < f.length; index, offset = index+1, offset+int64(len(data)) {
		data = buffers[index%len(buffers)]
		data = data[:min(int64(len(data)), f.length-offset)]
		_, err := io.ReadFull(io.NewSectionReader(f.file, offset, int64(len(data))), data)
		checksum = crc32.Update(checksum, format.Castagnoli, data)
		if offset+int64(len(data)) == f.length && checksum != f.checksum {
			err = cmp.Or(err, drive.ErrCorrupt)
		}
		if err != nil {
			return f.spool.recordFailure(err)
		}
		if err := visit(data); err != nil {
			return err
		}
	}
	return nil
}

// Close frees the file.
func (f *SpoolFile) Close() {
	if f.file != nil {
		_ = f.file.Close() // Its bytes are no longer needed.
	}
	f.spool.mutex.Lock()
	defer f.spool.mutex.Unlock()
	f.spool.fileCount, f.spool.reservedBytes = f.spool.fileCount-1, f.spool.reservedBytes-f.reservedBytes
}
