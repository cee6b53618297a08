package objects

import (
	"context"
	"errors"
	"io"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/rpc"
)

// StoreVerified stores size bytes of source as Put does, reads them back, and only then calls commit with
// their location and CRC. So no crash can leave a record whose body was not read back. commit may be repeated.
func (s *Service) StoreVerified(
	ctx context.Context, target catalog.Target, source io.Reader, size int64,
	commit func(body catalog.Body, crc uint64) error,
) error {
	verifyAndCommit := func(body storedBody) error {
		if err := s.verifyStored(ctx, body); err != nil {
			return err
		}
		return commit(body.Body, body.crc)
	}
	return s.storeBody(ctx, target, source, size, func(body storedBody) error {
		if data := body.Data; len(data) > 0 { // it would be stored only together with its record
			body.Data = nil
			return s.packAndCommit(ctx, target, s.newBufferAppender(ctx, data), body,
				verifyAndCommit)
		}
		return verifyAndCommit(body)
	})
}

// verifyStored checks an extent of its own as a move does, data and parity, and a shared one by reading the body.
func (s *Service) verifyStored(ctx context.Context, body storedBody) error {
	if body.writer != nil {
		return body.writer.Verify()
	}
	const stepBytes = 4 << 20 // bounds the memory of a body that was not buffered
	var crc uint64
	for offset := int64(0); offset < body.size; offset += stepBytes {
		buffer := rpc.GetBuffer(int(min(stepBytes, body.size-offset)))
		ranges := body.Location.Slice(offset, int64(len(buffer)))
		if err := errors.Join(s.extents.ReadRanges(ctx, body.Set, ranges, buffer)...); err != nil {
			return err
		}
		crc = checksum.UpdateCRC64(crc, buffer)
		rpc.ReleaseBuffer(buffer)
	}
	return checkCRC(crc, body.crc)
}
