package statemachine

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/poolstore/poolstore/internal/drive"
)

// metadataFile is a manifest or an OPTIONS file. Pebble writes new ones in each Open and reads
// them only in the next, so the store remembers their checksums for the scrub.
type metadataFile struct {
	vfs.File
	store   *Store
	name    string
	written fileChecksum
}

type fileChecksum struct {
	length int64
	crc    uint32
}

// isMetadataFile includes temporary files, because an OPTIONS file is written as one.
func isMetadataFile(baseName string) bool {
	return strings.HasPrefix(baseName, "MANIFEST-") || strings.HasSuffix(baseName, ".dbtmp")
}

func (f *metadataFile) Write(data []byte) (int, error) {
	f.written = fileChecksum{f.written.length + int64(len(data)), crc32.Update(f.written.crc, crc32.IEEETable, data)}
	count, err := f.File.Write(data)
	if err == nil {
		f.store.metadataChecksums.Store(f.name, f.written)
	}
	return count, err
}

// VerifyMetadataFiles compares the manifest and the OPTIONS file with what was written.
func (s *Store) VerifyMetadataFiles() (err error) {
	for name, expected := range s.metadataChecksums.Range {
		err = errors.Join(err, s.verifyMetadataFile(name.(string), expected.(fileChecksum)))
	}
	return err
}

func (s *Store) verifyMetadataFile(name string, expected fileChecksum) error {
	file, err := s.options.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) { // a newer file has replaced it
		s.metadataChecksums.Delete(name)
		return nil
	} else if err != nil {
		return err
	}
	actual := crc32.NewIEEE()
	_, err = io.Copy(actual, io.LimitReader(file, expected.length))
	if err == nil && actual.Sum32() != expected.crc {
		err = fmt.Errorf("%w: %s differs from the %d bytes that were written", drive.ErrCorrupt, name, expected.length)
	}
	return errors.Join(err, file.Close())
}
