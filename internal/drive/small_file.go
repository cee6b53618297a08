package drive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/zeebo/xxh3"
)

// A small file is | magic "PSTF" | version u32 | payload | XXH3 of all that u64 |.
const (
	smallFileMagic         = "PSTF"
	smallFileHeaderBytes   = 8
	smallFileChecksumBytes = 8
)

var (
	// ErrCorrupt means that a small file fails its checksum.
	ErrCorrupt = errors.New("file is corrupt")
	// ErrUnknownVersion means that another release of poolstore wrote a small file.
	ErrUnknownVersion = errors.New("unsupported format version")
)

// WriteFile atomically and durably replaces a small file, creating its directory
// if necessary. Calls for one name must not run concurrently.
func WriteFile(filesystem FS, name string, version uint32, payload []byte) error {
	content := append(binary.LittleEndian.AppendUint32([]byte(smallFileMagic), version), payload...)
	content = binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))
	directory, temporaryName := path.Dir(name), name+".tmp"
	if directory != "." {
		if err := filesystem.MkdirAll(directory); err != nil {
			return err
		}
	}
	file, err := filesystem.Open(temporaryName, Create)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err := errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := filesystem.Rename(temporaryName, name); err != nil {
		return err
	}
	return filesystem.SyncDirectory(directory)
}

// ReadFile returns the payload that WriteFile stored with the same version.
func ReadFile(filesystem FS, name string, version uint32) ([]byte, error) {
	file, err := filesystem.Open(name, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, size), content); err != nil {
		return nil, err
	}
	end := len(content) - smallFileChecksumBytes
	if end < smallFileHeaderBytes || string(content[:4]) != smallFileMagic ||
		xxh3.Hash(content[:end]) != binary.LittleEndian.Uint64(content[end:]) {
		return nil, fmt.Errorf("%s: %w", name, ErrCorrupt)
	}
	if found := binary.LittleEndian.Uint32(content[4:]); found != version {
		return nil, fmt.Errorf("%s: %w %d; this release reads version %d", name, ErrUnknownVersion, found, version)
	}
	return content[smallFileHeaderBytes:end], nil
}
