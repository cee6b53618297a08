package protocol

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The methods of a drive, except MethodRequestClose and MethodAppendBody, which a Packer serves.
const (
	MethodWrite = rpc.MethodBaseExtent + iota
	MethodReadPieces
	MethodReadWindow
	MethodVerify
	MethodAppendTails
	MethodReleaseTail
	MethodProbe
	MethodFence
	MethodDelete
	MethodGetStatus
	MethodListShards
	MethodStoreCheckpoint
	MethodLoadCheckpoint
	MethodQueueWrite
	MethodRequestClose
	MethodRewrite
	MethodCommitRepair
	MethodAppendBody
	MethodClaimShard
)

// The methods of a Packer.
const (
	MethodLookUpTail = rpc.MethodBaseExtent + 128 + iota
	MethodWriteStripes
	MethodPromoteStripes
	MethodReserveAppend
	MethodGrantAppend
)

// MethodReportSlowMember is a message to the Clients on a set's nodes, from format version 5.
const MethodReportSlowMember = rpc.MethodBaseExtent + 192

// Further methods of a drive.
const (
	MethodWriteCells = rpc.MethodBaseExtent + 160 + iota
	MethodGetLoad
)

// Every request ends with the wire version, the set ID and the admission.Class. Parameters follow the
// data so that the frames of a write start at an aligned address in the receiver's buffer.
const (
	WireVersion        = 2
	RequestSuffixBytes = 6
	writeSuffixBytes   = 33
	cellsSuffixBytes   = 8
	TokenBytes         = 8
	WindowSuffixBytes  = 4
)

// EncodeRequestSuffix returns the last bytes of a request to the drive of set.
func EncodeRequestSuffix(set clustermap.SetID, class admission.Class) []byte {
	return append(codec.AppendUint32([]byte{WireVersion}, uint32(set)), byte(class))
}

// DecodeRequestSuffix is the inverse of EncodeRequestSuffix. It also returns what precedes the suffix.
func DecodeRequestSuffix(request []byte) (body []byte, set clustermap.SetID, class admission.Class, err error) {
	body, reader := SplitSuffix(request, RequestSuffixBytes)
	reader.ExpectVersion("extent request", WireVersion)
	set, class = clustermap.SetID(reader.Uint32()), admission.Class(reader.Byte())
	if class >= admission.ClassCount {
		reader.Failf("drive class %d is unknown", class)
	}
	return body, set, class, reader.Finish()
}

// SplitSuffix returns what precedes the last length bytes, and a Reader of those.
func SplitSuffix(request []byte, length int) ([]byte, *codec.Reader) {
	boundary := max(len(request)-length, 0)
	return request[:boundary], codec.NewReader(request[boundary:])
}

// EncodeIntegers encodes the requests and replies that consist of non-negative integers.
func EncodeIntegers(values ...int64) []byte {
	encoded := make([]byte, 0, 8*len(values))
	for _, value := range values {
		encoded = codec.AppendUvarint(encoded, value)
	}
	return encoded
}

// AppendExtentIDs appends a count and ids.
func AppendExtentIDs(dst []byte, ids []record.ExtentID) []byte {
	dst = codec.AppendUvarint(dst, len(ids))
	for _, id := range ids {
		dst = codec.AppendUvarint(dst, id)
	}
	return dst
}

// ReadExtentID reads one varint.
func ReadExtentID(reader *codec.Reader) record.ExtentID { return record.ExtentID(reader.Uvarint()) }

// ReadExtentIDs reads what AppendExtentIDs wrote.
func ReadExtentIDs(reader *codec.Reader) []record.ExtentID {
	ids := make([]record.ExtentID, reader.Count())
	for index := range ids {
		ids[index] = ReadExtentID(reader)
	}
	return ids
}

// WriteFlags modifies a WriteRequest.
type WriteFlags uint8

const (
	// WriteSync makes the file durable before the reply.
	WriteSync WriteFlags = 1 << iota
	// WriteFinal marks a writer's last append.
	WriteFinal
	// WriteBuffered keeps the frames in the page cache.
	WriteBuffered
	// WriteReserved may use half of the reserved space, because it leads to space being freed.
	WriteReserved
	// WriteQueued sends the request to the drive's writeQueue.
	WriteQueued
)

// WriteRequest carries frames of one shard.
type WriteRequest struct {
	Extent record.ExtentID
	Offset int64 // in the file
	// Length is the logical length of the extent up to the end of these frames.
	Length int64
	// AllocatedBytes, if not 0, is the size up to which the file is allocated first, so that later appends are
	// contiguous.
	AllocatedBytes int64
	Flags          WriteFlags
	Frames         []byte
}

// EncodeSuffix returns the parameters that follow the frames.
func (r WriteRequest) EncodeSuffix() []byte {
	suffix := codec.AppendUint64(make([]byte, 0, writeSuffixBytes), uint64(r.Extent))
	suffix = codec.AppendUint64(codec.AppendUint64(suffix, uint64(r.Offset)), uint64(r.Length))
	return append(codec.AppendUint64(suffix, uint64(r.AllocatedBytes)), byte(r.Flags))
}

// DecodeWriteRequest takes frames and their suffix. The result refers to encoded.
func DecodeWriteRequest(encoded []byte) (WriteRequest, error) {
	frames, reader := SplitSuffix(encoded, writeSuffixBytes)
	request := WriteRequest{
		record.ExtentID(reader.Uint64()), int64(reader.Uint64()), int64(reader.Uint64()), int64(reader.Uint64()),
		WriteFlags(reader.Byte()), frames,
	}
	if request.Offset < 0 || request.Offset%format.FrameBytes != 0 || len(frames)%format.FrameBytes != 0 {
		reader.Failf("write of %d bytes at offset %d is not aligned to frames", len(frames), request.Offset)
	}
	return request, reader.Finish()
}

// CellsRequest is a WriteRequest whose frames are whole cells, and are followed by CellCount more.
// The drive has each of those in its journal, as piece Shard of a fragment that is the whole stripe.
type CellsRequest struct {
	WriteRequest
	Layout           format.Layout // DataShards and CellBytes only
	Shard, CellCount int
}

// EncodeSuffix returns the parameters that follow the frames.
func (r CellsRequest) EncodeSuffix() []byte {
	suffix := codec.AppendUint32(r.WriteRequest.EncodeSuffix(), uint32(r.Layout.CellBytes))
	return append(codec.AppendUint16(suffix, uint16(r.CellCount)), byte(r.Layout.DataShards), byte(r.Shard))
}

// DecodeCellsRequest takes frames and their suffix. The result refers to encoded.
func DecodeCellsRequest(encoded []byte) (request CellsRequest, err error) {
	encoded, reader := SplitSuffix(encoded, cellsSuffixBytes)
	if request.WriteRequest, err = DecodeWriteRequest(encoded); err != nil {
		return request, err
	}
	request.Layout.CellBytes, request.CellCount = int(reader.Uint32()), int(reader.Uint16())
	request.Layout.DataShards, request.Shard = int(reader.Byte()), int(reader.Byte())
	cellBytes := int64(request.Layout.GetCellFrames()) * format.FrameBytes
	if cellBytes == 0 || request.Layout.CellBytes%format.PayloadBytes != 0 || request.Layout.DataShards < 2 ||
		(request.Offset+int64(len(request.Frames)))%cellBytes != 0 || int64(request.CellCount)*cellBytes > rpc.MaxPayloadBytes {
		reader.Failf("%d cells of layout %+v cannot follow %d bytes at offset %d",
			request.CellCount, request.Layout, len(request.Frames), request.Offset)
	}
	return request, reader.Finish()
}

// EndOfExtent is above every logical offset.
const EndOfExtent = staging.EndOfExtent

// IsBackground reports whether ctx has a admission.Class other than that of clients.
func IsBackground(ctx context.Context) bool { return admission.GetClass(ctx) != admission.ClassClient }

// JournalFill tells writers how urgently a member needs their tails written as stripes.
type JournalFill int32

// The values of JournalFill, from the least urgent.
const (
	JournalHasSpace JournalFill = iota
	// JournalHalfFull makes writers drain their longest tails, with the priority of clients.
	JournalHalfFull
	// JournalFull means that the journal refuses appends. Writers then close all of their extents.
	JournalFull
)

// The status of a piece in a reply.
const (
	PieceDamaged = iota
	PieceRead
	// PieceAbsent means that the shard file or its stripe ends before the piece does, so the journals may have it.
	PieceAbsent
)

// MaxReadRequestBytes bounds what one request reads from a drive.
const MaxReadRequestBytes = 8 << 20

// NewCounter returns a metric of the extent subsystem, which both sides of the protocol share.
func NewCounter(registerer prometheus.Registerer, name, help string) prometheus.Counter {
	return promauto.With(registerer).
		NewCounter(prometheus.CounterOpts{Namespace: "poolstore", Subsystem: "extent", Name: name, Help: help})
}
