package extent

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	methodWrite = rpc.MethodBaseExtent + iota
	methodReadPieces
	methodReadWindow
	methodVerify
	methodAppendTails
	methodReleaseTail
	methodProbe
	methodFence
	methodDelete
	methodGetStatus
	methodListShards
	methodStoreCheckpoint
	methodLoadCheckpoint
	methodQueueWrite
	methodRequestClose
	methodRewrite
	methodCommitRepair
	methodAppendBody
	methodClaimShard
)

// Every request ends with the wire version, the set ID and the drive.Class. Parameters follow the
// data so that the frames of a write start at an aligned address in the receiver's buffer.
const (
	wireVersion        = 2
	requestSuffixBytes = 6
	writeSuffixBytes   = 33
	tokenBytes         = 8
	windowSuffixBytes  = 4
)

func encodeRequestSuffix(set clustermap.SetID, class drive.Class) []byte {
	return append(codec.AppendUint32([]byte{wireVersion}, uint32(set)), byte(class))
}

// splitSuffix returns what precedes the last length bytes, and a Reader of those.
func splitSuffix(request []byte, length int) ([]byte, *codec.Reader) {
	boundary := max(len(request)-length, 0)
	return request[:boundary], codec.NewReader(request[boundary:])
}

// encodeIntegers encodes the requests and replies that consist of non-negative integers.
func encodeIntegers(values ...int64) []byte {
	encoded := make([]byte, 0, 8*len(values))
	for _, value := range values {
		encoded = codec.AppendUvarint(encoded, value)
	}
	return encoded
}

func appendExtentIDs(dst []byte, ids []record.ExtentID) []byte {
	dst = codec.AppendUvarint(dst, len(ids))
	for _, id := range ids {
		dst = codec.AppendUvarint(dst, id)
	}
	return dst
}

func readExtentID(reader *codec.Reader) record.ExtentID { return record.ExtentID(reader.Uvarint()) }

func readExtentIDs(reader *codec.Reader) []record.ExtentID {
	ids := make([]record.ExtentID, reader.Count())
	for index := range ids {
		ids[index] = readExtentID(reader)
	}
	return ids
}

type writeFlags uint8

const (
	// writeSync makes the file durable before the reply.
	writeSync writeFlags = 1 << iota
	// writeFinal marks a writer's last append.
	writeFinal
	// writeBuffered keeps the frames in the page cache.
	writeBuffered
	// writeReserved may use half of the reserved space, because it leads to space being freed.
	writeReserved
	// writeQueued sends the request to the drive's writeQueue.
	writeQueued
)

type writeRequest struct {
	extent record.ExtentID
	offset int64 // in the file
	// length is the logical length of the extent up to the end of these frames.
	length int64
	// allocatedBytes, if not 0, is the size up to which the file is allocated first, so that later appends are contiguous.
	allocatedBytes int64
	flags          writeFlags
	frames         []byte
}

func (r writeRequest) encodeSuffix() []byte {
	suffix := codec.AppendUint64(make([]byte, 0, writeSuffixBytes), uint64(r.extent))
	suffix = codec.AppendUint64(codec.AppendUint64(suffix, uint64(r.offset)), uint64(r.length))
	return append(codec.AppendUint64(suffix, uint64(r.allocatedBytes)), byte(r.flags))
}

func decodeWriteRequest(encoded []byte) (writeRequest, error) {
	frames, reader := splitSuffix(encoded, writeSuffixBytes)
	request := writeRequest{
		record.ExtentID(reader.Uint64()), int64(reader.Uint64()), int64(reader.Uint64()), int64(reader.Uint64()),
		writeFlags(reader.Byte()), frames,
	}
	if request.offset < 0 || request.offset%frameBytes != 0 || len(frames)%frameBytes != 0 {
		reader.Failf("write of %d bytes at offset %d is not aligned to frames", len(frames), request.offset)
	}
	return request, reader.Finish()
}

// endOfExtent is above every logical offset.
const endOfExtent = staging.EndOfExtent
