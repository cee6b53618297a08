package source

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"net/http"
	"strings"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/record"
)

// ErrDigestMismatch means that the bytes that were received differ from those that the source describes.
var ErrDigestMismatch = errors.New("the body does not match its ETag or checksum")

// bodyDigests recomputes a body's ETag and checksum, part by part.
type bodyDigests struct {
	layout
	expected    record.Checksum
	isEncrypted bool // with a key that makes the ETag something else than an MD5
	// dropsChecksum is set if the source's checksum is neither checked nor kept.
	dropsChecksum bool

	md5, checksum hash.Hash // of the current part; checksum is nil if there is none to recompute
	hashesParts   bool      // checksum starts anew with each part
	partIndex     int
	partBytes     int64
	partMD5s      []byte

	computed record.Immutable // set by verify
}

func newBodyDigests(header http.Header, parts layout) *bodyDigests {
	d := &bodyDigests{layout: parts, expected: parseChecksum(header), md5: md5.New()}
	d.isEncrypted = hasKMSEncryption(header) || header.Get("X-Amz-Server-Side-Encryption-Customer-Algorithm") != ""
	if d.expected.Composite && d.parts == nil { // it means nothing without its parts
		d.expected, d.dropsChecksum = record.Checksum{}, true
	}
	if algorithm := d.expected.Algorithm; algorithm != record.ChecksumNone {
		d.checksum = checksum.New(algorithm)
		d.hashesParts = d.parts != nil && (d.expected.Composite || checksum.SupportsFullObject(algorithm))
	}
	return d
}

func hasKMSEncryption(header http.Header) bool {
	return strings.HasPrefix(header.Get("X-Amz-Server-Side-Encryption"), "aws:kms")
}

func parseChecksum(header http.Header) record.Checksum {
	for algorithm := range checksum.All() {
		encoded, _, hasPartCount := strings.Cut(header.Get(checksum.GetHeader(algorithm)), "-")
		value, err := base64.StdEncoding.DecodeString(encoded)
		if err == nil && len(value) == checksum.GetSize(algorithm) {
			isComposite := hasPartCount || header.Get("X-Amz-Checksum-Type") == "COMPOSITE"
			return record.Checksum{Algorithm: algorithm, Composite: isComposite, Value: value}
		}
	}
	return record.Checksum{}
}

func (d *bodyDigests) write(data []byte) {
	for len(data) > 0 {
		length := len(data)
		if d.parts != nil {
			for d.partBytes == d.parts[d.partIndex].Size {
				d.finishPart()
			}
			length = int(min(int64(length), d.parts[d.partIndex].Size-d.partBytes))
		}
		d.md5.Write(data[:length])
		if d.checksum != nil {
			d.checksum.Write(data[:length])
		}
		data, d.partBytes = data[length:], d.partBytes+int64(length)
	}
}

func (d *bodyDigests) finishPart() {
	d.partMD5s = d.md5.Sum(d.partMD5s)
	d.md5.Reset()
	if d.hashesParts {
		d.parts[d.partIndex].Checksum = d.checksum.Sum(nil)
		d.checksum.Reset()
	}
	d.partIndex, d.partBytes = d.partIndex+1, 0
}

// verify compares the digests of the whole body with the source's. A matching checksum proves the body alone.
func (d *bodyDigests) verify(etag string, hasOpaqueETags bool) error {
	for d.partIndex < len(d.parts) {
		d.finishPart()
	}
	computed := &d.computed
	if computed.Parts = d.parts; d.parts != nil {
		computed.MD5 = md5.Sum(d.partMD5s)
	} else {
		d.md5.Sum(computed.MD5[:0])
	}
	if d.checksum != nil {
		computed.Checksum = record.Checksum{Algorithm: d.expected.Algorithm, Value: d.checksum.Sum(nil)}
		if d.hashesParts {
			computed.Checksum = checksum.CombineParts(d.expected.Algorithm, d.expected.Composite, d.parts)
		}
		if !bytes.Equal(computed.Checksum.Value, d.expected.Value) {
			return fmt.Errorf("%w: %w: its %s is %x, and the source states %x", ErrUnreadable, ErrDigestMismatch,
				checksum.GetName(d.expected.Algorithm), computed.Checksum.Value, d.expected.Value)
		}
		return nil
	}
	if strings.EqualFold(computed.ETag(), etag) {
		return nil
	}
	digest, _, _ := strings.Cut(etag, "-")
	decoded, err := hex.DecodeString(digest)
	hasMD5Form := err == nil && len(decoded) == md5.Size && CountParts(etag) == len(d.parts) &&
		(digest == etag) == (d.parts == nil)
	if hasMD5Form && !d.isEncrypted && !hasOpaqueETags {
		return fmt.Errorf("%w: %w: its ETag is %s, and the source states %s; "+
			"if the source's ETags are no MD5 digests, use --opaque-etags",
			ErrUnreadable, ErrDigestMismatch, computed.ETag(), etag)
	}
	computed.External.IsUnchecked = true
	return nil
}

// describe returns the immutable fields that follow from the body, after verify has succeeded.
func (d *bodyDigests) describe(version *Version) record.Immutable {
	described := d.computed
	if described.Size = version.Size; described.ETag() != version.ETag {
		described.External.OpaqueETag = version.ETag
	}
	// A store reports a CRC64NVME for a body whose client chose no checksum, and so will this one.
	if described.Checksum.Algorithm == record.ChecksumCRC64NVME && !version.HasChecksum && !d.hasPartCRC64s {
		described.Checksum = record.Checksum{}
		for index := range described.Parts {
			described.Parts[index].Checksum = nil
		}
	}
	return described
}
