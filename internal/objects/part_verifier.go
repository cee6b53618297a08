package objects

import (
	"bytes"
	"fmt"
	"hash"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier"
)

// partVerifier compares the whole parts in a range with the checksums of their upload. Those are the only
// ones for a range of a remote object without block checksums, and the aws CLI downloads in ranges of its parts' size.
type partVerifier struct {
	parts     []record.Part // the first one begins after skipBytes more bytes, or has begun
	skipBytes int64
	digest    hash.Hash
	readBytes int64 // of the first part
}

// newPartVerifier returns nil if a read from offset needs no partVerifier, or cannot have one.
func newPartVerifier(version *catalog.Version, offset int64) *partVerifier {
	if !version.IsTiered() || len(version.Location) > 0 || version.IsTransformed() || tier.HasBlockChecksums(version.Remote.Object) ||
		len(version.Parts) == 0 || version.Checksum.Algorithm == record.ChecksumNone {
		return nil
	}
	v := &partVerifier{parts: version.Parts, skipBytes: -offset, digest: checksum.New(version.Checksum.Algorithm)}
	for v.skipBytes < 0 && len(v.parts) > 0 {
		v.skipBytes, v.parts = v.skipBytes+v.parts[0].Size, v.parts[1:]
	}
	return v
}

// verifyNext takes the next bytes of the range. A nil partVerifier accepts all.
func (v *partVerifier) verifyNext(data []byte) error {
	if v == nil {
		return nil
	}
	skipped := min(v.skipBytes, int64(len(data)))
	for v.skipBytes, data = v.skipBytes-skipped, data[skipped:]; len(data) > 0 && len(v.parts) > 0; {
		part := &v.parts[0]
		count := min(part.Size-v.readBytes, int64(len(data)))
		v.digest.Write(data[:count])
		if v.readBytes, data = v.readBytes+count, data[count:]; v.readBytes < part.Size {
			break
		}
		if len(part.Checksum) > 0 && !bytes.Equal(v.digest.Sum(nil), part.Checksum) {
			return fmt.Errorf("%w: part %d", ErrCorruptBody, part.Number)
		}
		v.digest.Reset()
		v.parts, v.readBytes = v.parts[1:], 0
	}
	return nil
}
