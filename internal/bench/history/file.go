package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/poolstore/poolstore/internal/codec"
)

const (
	blockMagic      = "PBH1" // the last byte is the format version
	blockHeaderSize = 12
	flushThreshold  = 32 << 10
)

// Log is a history in a directory. It is safe for concurrent use.
type Log struct {
	directory  string
	partitions [PartitionCount]partitionBuffer
}

type partitionBuffer struct {
	mutex sync.Mutex
	block []byte // empty, or space for the header followed by events
	err   error  // the first write failure; the partition is incomplete after it
}

// Open creates or continues the history in directory.
func Open(directory string) (*Log, error) {
	return &Log{directory: directory}, os.MkdirAll(directory, 0o755)
}

func (l *Log) getPath(partition int) string {
	return filepath.Join(l.directory, fmt.Sprintf("%02x.events", partition))
}

// Append buffers an event. Flush and Read report a failure to write it.
func (l *Log) Append(event *Event) {
	partition := event.Key.GetPartition()
	buffer := &l.partitions[partition]
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	if len(buffer.block) == 0 {
		buffer.block = append(buffer.block, make([]byte, blockHeaderSize)...)
	}
	buffer.block = appendEvent(buffer.block, event)
	// Thresholds differ so that evenly filled partitions are not all written at once.
	if len(buffer.block) >= flushThreshold+partition*flushThreshold/PartitionCount {
		buffer.writeBlock(l.getPath(partition))
	}
}

func (b *partitionBuffer) writeBlock(path string) {
	block := b.block
	b.block = block[:0]
	if cap(block) > 8*flushThreshold {
		b.block = nil
	}
	if len(block) == 0 || b.err != nil {
		return
	}
	copy(block, blockMagic)
	binary.LittleEndian.PutUint32(block[4:], uint32(len(block)-blockHeaderSize))
	binary.LittleEndian.PutUint32(block[8:], crc32.ChecksumIEEE(block[blockHeaderSize:]))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err == nil {
		_, err = file.Write(block)
		err = errors.Join(err, file.Close())
	}
	b.err = err
}

func (l *Log) flushPartition(partition int) error {
	buffer := &l.partitions[partition]
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	buffer.writeBlock(l.getPath(partition))
	return buffer.err
}

// Flush writes all buffered events.
func (l *Log) Flush() error {
	for partition := range PartitionCount {
		if err := l.flushPartition(partition); err != nil {
			return fmt.Errorf("write history: %w", err)
		}
	}
	return nil
}

// Read returns the events of one partition in the order of their Append calls.
func (l *Log) Read(partition int) ([]Event, error) {
	if err := l.flushPartition(partition); err != nil {
		return nil, fmt.Errorf("write history: %w", err)
	}
	buffer := &l.partitions[partition]
	buffer.mutex.Lock()
	data, err := os.ReadFile(l.getPath(partition))
	buffer.mutex.Unlock()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	events, err := decodeBlocks(data)
	if err != nil {
		return nil, fmt.Errorf("history file %s: %w", l.getPath(partition), err)
	}
	return events, nil
}

func decodeBlocks(data []byte) ([]Event, error) {
	var events []Event
	for len(data) > 0 {
		if len(data) < blockHeaderSize || !bytes.HasPrefix(data, []byte(blockMagic)) {
			return nil, fmt.Errorf("unknown block format %q, expected %q", data[:min(4, len(data))], blockMagic)
		}
		end := blockHeaderSize + int(binary.LittleEndian.Uint32(data[4:]))
		if end > len(data) || crc32.ChecksumIEEE(data[blockHeaderSize:end]) != binary.LittleEndian.Uint32(data[8:]) {
			return nil, fmt.Errorf("truncated or corrupt block %d bytes before the end", len(data))
		}
		reader := codec.NewReader(data[blockHeaderSize:end])
		for reader.Len() > 0 && reader.Err() == nil {
			events = append(events, readEvent(reader))
		}
		if err := reader.Err(); err != nil {
			return nil, err
		}
		data = data[end:]
	}
	return events, nil
}
