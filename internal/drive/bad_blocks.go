package drive

import (
	"errors"
	"io"
)

// ReadPastBadBlocks repeats a read that has failed with a device error, one block at a time, because one bad
// sector fails a whole transfer. count is how much of destination that read has filled. It returns the end of the last
// readable block. Unreadable ones before it are filled with 0xff, which passes no checksum.
//
// read returns io.EOF at the end of the file. Any error for which isBadBlock is false ends the attempt. A failure can take
// seconds, so each consecutive one doubles the distance to the next block that is tried.
func ReadPastBadBlocks(
	destination []byte,
	count int,
	read func(block []byte, position int) (int, error),
	isBadBlock func(error) bool,
) (end int, err error) {
	end = count
	for position, skippedBytes := int(AlignDown(int64(count))), BlockSize; position < len(destination); {
		length, err := read(destination[position:min(position+BlockSize, len(destination))], position)
		if length > 0 {
			for ; end < position; end++ {
				destination[end] = 0xff
			}
			end = position + length
		}
		switch {
		case err == nil:
			position, skippedBytes = position+BlockSize, BlockSize
		case errors.Is(err, io.EOF):
			return end, nil
		case isBadBlock(err):
			position, skippedBytes = position+skippedBytes, 2*skippedBytes
		default:
			return end, err
		}
	}
	return end, nil
}
