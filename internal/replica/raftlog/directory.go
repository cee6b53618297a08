package raftlog

import (
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/poolstore/poolstore/internal/drive"
)

const segmentSuffix = ".raft"

// segmentDirectory holds the segments of one log, numbered from 1.
type segmentDirectory struct {
	fs   drive.FS
	name string
}

func (d segmentDirectory) getPath(segment uint64) string {
	return path.Join(d.name, fmt.Sprintf("%016x%s", segment, segmentSuffix))
}

func (d segmentDirectory) listSegments() ([]uint64, error) {
	names, err := d.fs.List(d.name)
	var segments []uint64
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if segment, parseErr := strconv.ParseUint(digits, 16, 64); isSegment && parseErr == nil {
			segments = append(segments, segment)
		}
	}
	slices.Sort(segments)
	return segments, err
}

// readRange reads up to length bytes at an aligned offset. A negative length reads the whole file.
func (d segmentDirectory) readRange(segment uint64, offset int64, length int) (data []byte, err error) {
	file, err := d.fs.Open(d.getPath(segment), drive.Direct)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if length < 0 {
		size, err := file.Size()
		if err != nil || size == 0 {
			return nil, err
		}
		length = int(size)
	}
	data = drive.AllocateAligned(drive.AlignUp(length))
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:min(count, length)], err
}
