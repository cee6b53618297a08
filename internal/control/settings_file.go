package control

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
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
//
// Once the appended records exceed the first ones, each change also writes a few pages of all entries to a successor,
// which replaces the file when it is complete. That at most doubles the bytes of changes, and delays none for long.
const (
	settingsFilePrefix = "settings-"
	recordHeaderBytes  = 12
	// minAppendedBytes spares small settings a rewrite in 63 of 64 changes.
	minAppendedBytes = 256 << 10
	// rewritePagesPerRecord lets a successor advance although a page may hold only the changes of its earlier ones.
	rewritePagesPerRecord = 2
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
	FirstLength int64             `json:"first_length"`
	Position    settings.Position `json:"version"` // complete, except in a Successor
	Successor   *settingsFile     `json:"successor,omitempty"`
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
	case committed == nil || !committed.isPresent(filesystem, directory) || !current.DescendsFrom(committed.Position.Version):
		next, err = createSettingsFile(filesystem, directory, committed, current, math.MaxInt)
	case committed.Position == current.GetPosition():
		next = committed
	default:
		var recordCount int
		if next, recordCount, err = committed.appendSettings(filesystem, directory, current, math.MaxInt); err == nil {
			next = next.advanceRewrite(filesystem, directory, current, rewritePagesPerRecord*recordCount)
		}
	}
	if err == nil {
		err = commit(next)
	}
	if err != nil {
		return err
	}
	numbers, _ := listSettingsFiles(filesystem, directory) // The next change removes what this one leaves.
	for _, number := range numbers {
		if next.findFile(number) == nil {
			_ = filesystem.Remove((&settingsFile{Number: number}).getName(directory))
		}
	}
	return nil
}

// findFile returns f or its successor, or nil if neither has number. f may be nil.
func (f *settingsFile) findFile(number uint64) *settingsFile {
	if f == nil || f.Number == number {
		return f
	}
	return f.Successor.findFile(number)
}

// advanceRewrite returns the successor of f if pageCount further pages complete it, and otherwise f.
// A successor that fails is given up, because f holds current.
func (f *settingsFile) advanceRewrite(filesystem drive.FS, directory string, current *settings.Settings, pageCount int) *settingsFile {
	var successor *settingsFile
	var err error
	switch {
	case f.Length < 2*f.FirstLength+minAppendedBytes || !f.hasRoomForRewrite(filesystem, current):
	case f.Successor != nil && f.Successor.isPresent(filesystem, directory):
		successor, _, err = f.Successor.appendSettings(filesystem, directory, current, pageCount)
	default:
		successor, err = createSettingsFile(filesystem, directory, f, current, pageCount)
	}
	next := *f
	switch {
	case err != nil || successor == nil:
		next.Successor = nil
	case successor.Position == current.GetPosition():
		successor.FirstLength = successor.Length
		return successor
	default:
		next.Successor = successor
	}
	return &next
}

// hasRoomForRewrite reports whether the rest of a successor, and at least its next pages, leave the reserve for the state file.
func (f *settingsFile) hasRoomForRewrite(filesystem drive.FS, current *settings.Settings) bool {
	neededBytes := int64(current.CountBytes())
	if f.Successor != nil {
		neededBytes = max(neededBytes-f.Successor.Length, min(neededBytes, replica.MaxProposalBytes))
	}
	usage, err := filesystem.GetUsage()
	return err != nil || usage.AvailableBytes+reservedRewriteBytes >= neededBytes
}

func (f *settingsFile) isPresent(filesystem drive.FS, directory string) bool {
	file, err := f.open(filesystem, directory)
	return err == nil && file.Close() == nil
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

// createSettingsFile uses no number that committed names, even if that file is missing. committed may be nil.
func createSettingsFile(
	filesystem drive.FS, directory string, committed *settingsFile, current *settings.Settings, maxPageCount int,
) (*settingsFile, error) {
	if err := filesystem.MkdirAll(directory); err != nil {
		return nil, err
	}
	numbers, err := listSettingsFiles(filesystem, directory)
	if err != nil {
		return nil, err
	}
	for named := committed; named != nil; named = named.Successor {
		numbers = append(numbers, named.Number)
	}
	empty := &settingsFile{Number: slices.Max(append(numbers, 0)) + 1}
	created, _, err := empty.appendSettings(filesystem, directory, current, maxPageCount)
	if err == nil {
		created.FirstLength, err = created.Length, filesystem.SyncDirectory(directory)
	}
	if err != nil {
		_ = filesystem.Remove(empty.getName(directory)) // It frees the space, if it can.
		return nil, err
	}
	return created, nil
}

// appendSettings writes up to maxCount records, over whatever follows the committed length. If the earlier records
// can no longer be continued, it writes all, so that a successor cannot restart for ever.
func (f *settingsFile) appendSettings(
	filesystem drive.FS, directory string, current *settings.Settings, maxCount int,
) (_ *settingsFile, recordCount int, err error) {
	file, err := filesystem.Open(f.getName(directory), drive.Create)
	if err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	next := *f
	for delta := range current.ListDeltas(f.Position) {
		if delta.ReplacesAll() && next.Length > 0 {
			maxCount = math.MaxInt
		}
		record := encodeRecord(delta)
		if _, err := file.WriteAt(record, next.Length); err != nil {
			return nil, 0, errors.Join(err, file.Truncate(f.Length)) // The state file may need the space.
		}
		next.Length, next.Position = next.Length+int64(len(record)), delta.Target
		if recordCount++; recordCount >= maxCount {
			break
		}
	}
	return &next, recordCount, file.Sync()
}

// reconcileRecord returns the size of a delta's record. An append never rewrites a block, which a power loss could tear.
func reconcileRecord(deltaBytes int) int64 {
	return (int64(deltaBytes) + recordHeaderBytes + drive.BlockSize - 1) / drive.BlockSize * drive.BlockSize
}

func encodeRecord(delta *settings.Delta) []byte {
	encoded := delta.Encode()
	record := make([]byte, reconcileRecord(len(encoded)))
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
	rest := make([]byte, reconcileRecord(deltaBytes)-recordHeaderBytes)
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
		offset += reconcileRecord(len(encoded))
	}
	return offset, nil
}

func (f *settingsFile) loadSettings(filesystem drive.FS, directory string) (loaded *settings.Settings, _ error) {
	_, err := f.readRecords(filesystem, directory, 0, f.Length, func(delta []byte) (err error) {
		loaded, err = loaded.ApplyEncoded(delta)
		return err
	})
	// An intact record at a wrong offset is damage too.
	if errors.Is(err, settings.ErrOtherBase) || err == nil && loaded.GetPosition() != f.Position {
		return nil, fmt.Errorf("%s does not lead to revision %d: %w", f.getName(directory), f.Position.Revision, drive.ErrCorrupt)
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
	first, err := readReference(filesystem)
	if err != nil || first == nil {
		return scrubCursor{}, err
	}
	f := first.findFile(cursor.number)
	if f == nil {
		f, cursor = first, scrubCursor{number: first.Number}
	} else if cursor.offset >= f.Length {
		f = cmp.Or(f.Successor, first)
		cursor = scrubCursor{number: f.Number}
	}
	cursor.offset, err = f.readRecords(filesystem, directory, cursor.offset, cursor.offset+settingsScrubBytes, func([]byte) error { return nil })
	if err != nil {
		if later, _ := readReference(filesystem); later != nil && later.findFile(f.Number) == nil {
			return scrubCursor{}, nil // A change has removed the file meanwhile.
		}
	}
	return cursor, err
}
