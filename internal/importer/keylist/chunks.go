package keylist

import (
	"errors"
	"iter"
)

const (
	// chunkBytes is the estimated JSON size at which a chunk ends: about 1,000 versions, or one page of a pass.
	chunkBytes = 256 << 10
	// maxEscapeFactor is JSON's growth of a control character. With it, no chunk exceeds an admin request's 1 MiB.
	maxEscapeFactor = 6
	// overheadBytes bounds the JSON of an Entry or a Version without its strings.
	overheadBytes = 100
)

// Chunk is a section of a Stream. The versions of its last key may continue in the next chunk.
type Chunk []Entry

// SplitIntoChunks returns the same chunks for the same stream.
func SplitIntoChunks(stream Stream) iter.Seq2[Chunk, error] {
	return func(yield func(Chunk, error) bool) {
		var chunk Chunk
		byteCount := 0
		for entry, err := range stream {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, version := range entry.Versions {
				if len(chunk) == 0 || chunk[len(chunk)-1].Key != entry.Key {
					chunk, byteCount = append(chunk, Entry{Key: entry.Key}), byteCount+estimateBytes(entry.Key)
				}
				last := &chunk[len(chunk)-1]
				last.Versions, byteCount = append(last.Versions, version), byteCount+estimateBytes(version.ID)
				if byteCount >= chunkBytes {
					if !yield(chunk, nil) {
						return
					}
					chunk, byteCount = nil, 0
				}
			}
		}
		if len(chunk) > 0 {
			yield(chunk, nil)
		}
	}
}

// estimateBytes returns at least a third of the size of an Entry or a Version whose string is text.
func estimateBytes(text string) int { return overheadBytes + len(text)*maxEscapeFactor/3 }

// Validate returns an error unless the chunk has keys, in ascending order.
func (c Chunk) Validate() error {
	if len(c) == 0 {
		return errors.New("a chunk has no keys")
	}
	previousKey := ""
	for _, entry := range c {
		if err := checkOrder(previousKey, entry.Key); err != nil {
			return err
		}
		previousKey = entry.Key
	}
	return nil
}
