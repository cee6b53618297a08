package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/settings"
)

// Settings with a digest are stored beside a state file, as a series of deltas that begins with all entries.
//
//	record  | length u32 | XXH3 of the delta u64 | delta | padding to a block |
//
// The state file names the file and its length, so replacing it commits both. Until then, no byte or
// file that the previous state file names is changed. So a crash leaves one of the two revisions intact.
const (
	settingsFilePrefix = "settings-"
	recordHeaderBytes  = 12
	// minAppendedBytes spares small settings a rewrite in 63 of 64 changes.
	minAppendedBytes = 256 << 10
	// reservedRewriteBytes is the size of the settings that the control files' reserve can take again on a full drive.
	reservedRewriteBytes = 1 << 20
	// settingsScrubBytes bounds the records that one scrub reads, beyond the first.
	settingsScrubBytes = 4 << 20
)

// settingsFile is a state file's reference to its settings.
type settingsFile struct {
	Number uint64 `json:"number"`
	Length int64  `json:"length"`
	// FirstLength is the Length before the first append.
	FirstLength int64            `json:"first_length"`
	Version     settings.Version `json:"version"`
}

func (f *settingsFile) getName(directory string) string {
	return path.Join(directory, fmt.Sprint(settingsFilePrefix, f.Number))
}

// storeSettings makes current durable in directory, and calls commit to replace the state file. committed
// is the reference in the present state file, or nil if that cannot be used. commit gets nil if current has no digest.
func storeSettings(
	filesystem drive.FS, directory string, committed *settingsFile, current *settings.Settings, commit func(*settingsFile) error,
) (err error) {
	var next *settingsFile
	switch {
	case current == nil || !current.HasDigest():
	case committed != nil && committed.canAppend(filesystem, directory, current):
		next, err = committed.appendSettings(filesystem, directory, current)
	default:
		next, err = createSettingsFile(filesystem, directory, current)
	}
	if err == nil {
		err = commit(next)
	}
	if err != nil || next != nil && committed != nil && next.Number == committed.Number {
		return err
	}
	numbers, _ := listSettingsFiles(filesystem, directory) // The next rewrite removes what this one leaves.
	for _, number := range numbers {
		if next == nil || number != next.Number {
			_ = filesystem.Remove((&settingsFile{Number: number}).getName(directory))
		}
	}
	return nil
}

// canAppend is false once the appended records exceed the first ones, so a rewrite adds at most as much again to each change.
func (f *settingsFile) canAppend(filesystem drive.FS, directory string, current *settings.Settings) bool {
	file, err := f.open(filesystem, directory)
	if err != nil || file.Close() != nil || !current.DescendsFrom(f.Version) {
		return false
	}
	if f.Version == current.Version || f.Length < 2*f.FirstLength+minAppendedBytes {
		return true
	}
	usage, err := filesystem.GetUsage()
	return err == nil && usage.AvailableBytes+reservedRewriteBytes < int64(current.CountBytes())
}

// open returns drive.ErrCorrupt if the file is missing or too short.
func (f *settingsFile) open(filesystem drive.FS, directory string) (drive.File, error) {
	file, err := filesystem.Open(f.getName(directory), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is missing: %w", f.getName(directory), drive.ErrCorrupt)
	} else if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err == nil && size < f.Length {
		err = fmt.Errorf("%s has %d of %d bytes: %w", f.getName(directory), size, f.Length, drive.ErrCorrupt)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func listSettingsFiles(filesystem drive.FS, directory string) (numbers []uint64, _ error) {
	names, err := filesystem.List(directory)
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, settingsFilePrefix)
		if number, err := strconv.ParseUint(suffix, 10, 64); hasPrefix && err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func createSettingsFile(filesystem drive.FS, directory string, current *settings.Settings) (*settingsFile, error) {
	if err := filesystem.MkdirAll(directory); err != nil {
		return nil, err
	}
	numbers, err := listSettingsFiles(filesystem, directory)
	if err != nil {
		return nil, err
	}
	empty := &settingsFile{Number: slices.Max(append(numbers, 0)) + 1}
	created, err := empty.appendSettings(filesystem, directory, current)
	if err == nil {
		created.FirstLength, err = created.Length, filesystem.SyncDirectory(directory)
	}
	if err != nil {
		_ = filesystem.Remove(empty.getName(directory)) // It frees the space, if it can.
		return nil, err
	}
	return created, nil
}

// appendSettings overwrites whatever follows the committed length.
func (f *settingsFile) appendSettings(filesystem drive.FS, directory string, current *settings.Settings) (_ *settingsFile, err error) {
	if f.Version == current.Version {
		return f, nil
	}
	file, err := filesystem.Open(f.getName(directory), drive.Create)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	next := *f
	for delta := range current.ListDeltas(settings.Position{Version: f.Version}) {
		record := encodeRecord(delta)
		if _, err := file.WriteAt(record, next.Length); err != nil {
			return nil, err
		}
		next.Length += int64(len(record))
	}
	next.Version = current.Version
	return &next, file.Sync()
}

// alignRecord returns the size of a delta's record. An append never rewrites a block, which a power loss could tear.
func alignRecord(deltaBytes int) int64 {
	return (int64(deltaBytes) + recordHeaderBytes + drive.BlockSize - 1) / drive.BlockSize * drive.BlockSize
}

func encodeRecord(delta *settings.Delta) []byte {
	encoded := delta.Encode()
	record := make([]byte, alignRecord(len(encoded)))
	binary.LittleEndian.PutUint32(record, uint32(len(encoded)))
	binary.LittleEndian.PutUint64(record[4:], xxh3.Hash(encoded))
	copy(record[recordHeaderBytes:], encoded)
	return record
}

// readRecord returns the delta of the next record. An incomplete record is drive.ErrCorrupt.
func readRecord(reader io.Reader) ([]byte, error) {
	header := make([]byte, recordHeaderBytes)
	_, err := io.ReadFull(reader, header)
	deltaBytes := min(int(binary.LittleEndian.Uint32(header)), replica.MaxProposalBytes) // Every delta fits into a log entry.
	rest := make([]byte, alignRecord(deltaBytes)-recordHeaderBytes)
	if err == nil {
		_, err = io.ReadFull(reader, rest)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		err == nil && xxh3.Hash(rest[:deltaBytes]) != binary.LittleEndian.Uint64(header[4:]) {
		return nil, drive.ErrCorrupt
	}
	return rest[:deltaBytes], err
}

// readRecords visits the deltas of the records that begin in [offset, end), and returns the offset after the last.
func (f *settingsFile) readRecords(
	filesystem drive.FS, directory string, offset, end int64, visit func(delta []byte) error,
) (int64, error) {
	file, err := f.open(filesystem, directory)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	for offset < min(end, f.Length) {
		encoded, err := readRecord(io.NewSectionReader(file, offset, f.Length-offset))
		if err != nil {
			return 0, fmt.Errorf("%s at offset %d: %w", f.getName(directory), offset, err)
		}
		if err := visit(encoded); err != nil {
			return 0, err
		}
		offset += alignRecord(len(encoded))
	}
	return offset, nil
}

func (f *settingsFile) loadSettings(filesystem drive.FS, directory string) (loaded *settings.Settings, _ error) {
	_, err := f.readRecords(filesystem, directory, 0, f.Length, func(delta []byte) (err error) {
		loaded, err = loaded.ApplyEncoded(delta)
		return err
	})
	// An intact record at a wrong offset is damage too.
	if errors.Is(err, settings.ErrOtherBase) || err == nil && loaded.GetPosition() != (settings.Position{Version: f.Version}) {
		return nil, fmt.Errorf("%s does not lead to revision %d: %w", f.getName(directory), f.Version.Revision, drive.ErrCorrupt)
	}
	return loaded, classifySettingsError(err)
}

// scrubCursor is the next record that the scrub of one state file's settings reads.
type scrubCursor struct {
	number uint64
	offset int64
}

// scrubStateFile verifies a state file, and a part of its settings from cursor on. readReference reads the state file.
func scrubStateFile(
	filesystem drive.FS, directory string, cursor scrubCursor, readReference func(drive.FS) (*settingsFile, error),
) (scrubCursor, error) {
	f, err := readReference(filesystem)
	if err != nil || f == nil {
		return scrubCursor{}, err
	}
	if cursor.number != f.Number || cursor.offset >= f.Length {
		cursor = scrubCursor{number: f.Number}
	}
	cursor.offset, err = f.readRecords(filesystem, directory, cursor.offset, cursor.offset+settingsScrubBytes, func([]byte) error { return nil })
	if err != nil {
		if later, _ := readReference(filesystem); later != nil && later.Number != f.Number {
			return scrubCursor{}, nil // A rewrite has removed the file meanwhile.
		}
	}
	return cursor, err
}
