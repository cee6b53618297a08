package bench

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/bench/history"
	"github.com/poolstore/poolstore/internal/bench/s3client"
)

// Bodies and metadata are functions of a 64-bit content ID. The record stores
// only that ID, and a reader can check any range of any version.

const (
	contentHeader = "x-amz-meta-content"
	retainUntil   = "2099-01-01T00:00:00"
)

type field = s3client.Field

// mixBits is the SplitMix64 output function, a bijection.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// newContent returns a content ID with the given random bits. Its two highest bits are 01 if its body is zeros.
func newContent(randomBits uint64, hasZeroBody bool) uint64 {
	if hasZeroBody {
		return randomBits>>2 | 1<<62
	}
	return randomBits | 1<<63
}

// fillBody writes the bytes of the body at offset. They are incompressible, or else zeros.
func fillBody(buffer []byte, content uint64, offset int64) {
	if content>>62 == 1 {
		clear(buffer)
		return
	}
	const increment = 0x9e3779b97f4a7c15
	state := content + uint64(offset/8)*increment
	for skip := offset % 8; len(buffer) > 0; state, skip = state+increment, 0 {
		for ; skip == 0 && len(buffer) >= 8; state, buffer = state+increment, buffer[8:] {
			binary.LittleEndian.PutUint64(buffer, mixBits(state))
		}
		var word [8]byte
		binary.LittleEndian.PutUint64(word[:], mixBits(state))
		buffer = buffer[copy(buffer, word[skip:]):]
	}
}

// bodyReader reads the range [offset, end) of a body.
type bodyReader struct {
	content     uint64
	offset, end int64
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.offset >= r.end {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), r.end-r.offset)]
	fillBody(buffer, r.content, r.offset)
	r.offset += int64(len(buffer))
	return len(buffer), nil
}

func computeMD5(content uint64, offset, end int64) []byte {
	digest := md5.New()
	buffer := make([]byte, min(end-offset, 32<<10))
	for ; offset < end; offset += int64(len(buffer)) {
		buffer = buffer[:min(int64(len(buffer)), end-offset)]
		fillBody(buffer, content, offset)
		digest.Write(buffer)
	}
	return digest.Sum(nil)
}

// computeETag returns the hash of the ETag that S3 defines for the version.
func computeETag(version *history.Version, partSize int64) uint64 {
	switch {
	case version.Flags.Has(history.Marker):
		return 0
	case !version.Flags.Has(history.Multipart):
		return hashETag(hex.AppendEncode(nil, computeMD5(version.Content, 0, version.Size)))
	}
	var digests []byte
	for offset := int64(0); offset < version.Size; offset += partSize {
		digests = append(digests, computeMD5(version.Content, offset, min(offset+partSize, version.Size))...)
	}
	return hashETag(fmt.Appendf(nil, "%x-%d", md5.Sum(digests), len(digests)/md5.Size))
}

func hashETag(etag []byte) uint64 { return xxh3.Hash(s3client.TrimETag(etag)) }

// getDerivedHeaders returns the headers, besides the content ID, that a version carries.
func getDerivedHeaders(content uint64) [2]field {
	types := [...]string{"video/mp4", "application/mxf", "image/jpeg", "application/octet-stream"}
	origins := [...]string{"camera a", "Edit-Suite", "scan=4k;hdr", "0"}
	return [...]field{
		{Name: "content-type", Value: types[content%4]},
		{Name: "x-amz-meta-origin", Value: origins[content/4%4]},
	}
}

// appendVersionHeaders appends the headers that create the version.
func appendVersionHeaders(headers []field, version *history.Version) []field {
	content, derived := strconv.FormatUint(version.Content, 16), getDerivedHeaders(version.Content)
	headers = append(append(headers, derived[:]...), field{Name: contentHeader, Value: content})
	switch {
	case version.Flags.Has(history.Tiered):
		headers = append(headers, field{Name: "x-amz-tagging", Value: "tier=cold"})
	case version.Flags.Has(history.Tagged):
		headers = append(headers, field{Name: "x-amz-tagging", Value: "revision=" + content})
	}
	if version.Flags.Has(history.Locked) {
		headers = append(headers,
			field{Name: "x-amz-object-lock-mode", Value: "GOVERNANCE"},
			field{Name: "x-amz-object-lock-retain-until-date", Value: retainUntil + "Z"},
			field{Name: "x-amz-object-lock-legal-hold", Value: "ON"})
	}
	return headers
}

// formatKey returns "SHARD/PARTITION/REST", such as "003/9e/3779b1".
func (s *Session) formatKey(key history.Key) string {
	var raw [4]byte
	var digits [8]byte
	binary.BigEndian.PutUint32(raw[:], uint32(key))
	hex.Encode(digits[:], raw[:])
	return s.prefix + string(digits[:2]) + "/" + string(digits[2:])
}

func (s *Session) parseKey(name []byte) (history.Key, bool) {
	start := len(s.prefix)
	if len(name) != start+9 || string(name[:start]) != s.prefix || name[start+2] != '/' {
		return 0, false
	}
	var raw [4]byte
	_, partitionErr := hex.Decode(raw[:1], name[start:start+2])
	_, restErr := hex.Decode(raw[1:], name[start+3:])
	return history.Key(binary.BigEndian.Uint32(raw[:])), partitionErr == nil && restErr == nil
}

func (s *Session) getPartitionPrefix(partition int) string {
	return fmt.Sprintf("%s%02x/", s.prefix, partition)
}
