package staging

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// CodedFragmentBytes bounds the fragments of SplitBody, and so what a range read fetches beyond its range.
	CodedFragmentBytes = 1 << 20
	// minPieceBytes is the size below which a further member's request, sync and padding cost more than its share
	// saves.
	minPieceBytes = 16 << 10
)

var codes sync.Map // [2]int{k, m} to reedsolomon.Encoder

// GetCode returns the shared Reed-Solomon code with the given numbers of shards.
func GetCode(dataShards, parityShards int) (reedsolomon.Encoder, error) {
	shape := [2]int{dataShards, parityShards}
	code, exists := codes.Load(shape)
	if !exists {
		created, err := reedsolomon.New(dataShards, parityShards, reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			return nil, fmt.Errorf("create a %d+%d code: %w", dataShards, parityShards, err)
		}
		code, _ = codes.LoadOrStore(shape, created)
	}
	return code.(reedsolomon.Encoder), nil
}

// SplitBody cuts the bytes at offset into fragments of about equal size.
func SplitBody(offset int64, data []byte) (fragments Fragments) {
	for count := (len(data) + CodedFragmentBytes - 1) / CodedFragmentBytes; count > 0; count-- {
		length := len(data) / count
		fragments, offset, data = append(
			fragments,
			Fragment{offset, data[:length]},
		), offset+int64(
			length,
		), data[length:]
	}
	return fragments
}

// ChooseDataPieces returns k for fragments of about fragmentBytes, at most limit.
func ChooseDataPieces(fragmentBytes, limit int) int {
	return max(1, min(limit, (fragmentBytes+minPieceBytes-1)/minPieceBytes))
}

// EncodePieces returns dataPieces+parityPieces pooled buffers. Each has one piece of every fragment, in wire encoding.
func EncodePieces(id record.ExtentID, fragments Fragments, dataPieces, parityPieces int) ([][]byte, error) {
	code, err := GetCode(dataPieces, parityPieces)
	if err != nil {
		return nil, err
	}
	size := 0
	for _, fragment := range fragments {
		size += MaxWireOverheadBytes + len(fragment.Data)/dataPieces + 1
	}
	buffers, pieces := make([][]byte, dataPieces+parityPieces), make([][]byte, dataPieces+parityPieces)
	for index := range buffers {
		buffers[index] = rpc.GetBuffer(size)[:0]
	}
	for _, fragment := range fragments {
		header := Header{Extent: id, Offset: fragment.Offset, Length: len(fragment.Data), DataPieces: uint8(dataPieces)}
		dataBytes := header.getDataBytes()
		for index := range buffers {
			header.Index = uint8(index)
			prefix := appendHeader(buffers[index], header)
			buffers[index] = prefix[:len(prefix)+dataBytes]
			pieces[index] = buffers[index][len(prefix):]
			if index < dataPieces || dataPieces == 1 {
				source := fragment.Data[min(index%dataPieces*dataBytes, header.Length):]
				clear(pieces[index][copy(pieces[index], source):])
			}
		}
		if dataPieces == 1 {
			continue
		}
		if err := code.Encode(pieces); err != nil {
			return nil, fmt.Errorf(
				"encode %d bytes at offset %d of extent %d: %w",
				header.Length,
				header.Offset,
				id,
				err,
			)
		}
	}
	return buffers, nil
}

// EncodeStripe is EncodePieces for one fragment that consists of the adjacent parts. dataPieces must divide its length.
func EncodeStripe(id record.ExtentID, parts Fragments, dataPieces, parityPieces int) ([][]byte, error) {
	code, err := GetCode(dataPieces, parityPieces)
	if err != nil {
		return nil, err
	}
	header := Header{Extent: id, Offset: parts[0].Offset, Length: int(parts.GetEnd() - parts[0].Offset), DataPieces: uint8(dataPieces)}
	dataBytes := header.getDataBytes()
	buffers, pieces := make([][]byte, dataPieces+parityPieces), make([][]byte, dataPieces+parityPieces)
	for index := range buffers {
		header.Index = uint8(index)
		prefix := appendHeader(rpc.GetBuffer(MaxWireOverheadBytes + dataBytes)[:0], header)
		buffers[index] = prefix[:len(prefix)+dataBytes]
		pieces[index] = buffers[index][len(prefix):]
		if index < dataPieces && !parts.ReadAt(pieces[index], header.Offset+int64(index*dataBytes)) {
			return nil, fmt.Errorf("the parts of %+v have a gap", header)
		}
	}
	return buffers, code.Encode(pieces)
}
