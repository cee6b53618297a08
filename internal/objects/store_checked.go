package objects

import (
	"context"
	"io"

	"github.com/poolstore/poolstore/internal/catalog"
)

// StoreChecked stores size bytes of source as Put does, and calls commit with their location if their CRC64NVME is expectedCRC.
// commit may be repeated.
func (s *Service) StoreChecked(
	ctx context.Context, target catalog.Target, source io.Reader, size int64, expectedCRC uint64, commit func(catalog.Body) error,
) error {
	return s.storeBody(ctx, target, source, size, func(body storedBody) error {
		if err := checkCRC(body.crc, expectedCRC); err != nil {
			return err
		}
		return commit(body.Body)
	})
}
