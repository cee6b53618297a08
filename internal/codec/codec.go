// Package codec holds the primitives of the hand-written binary formats.
// Fixed-width integers are big-endian. Byte strings have a uvarint length prefix.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is matched by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Integer is any integer type that fits a uvarint.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

// AppendUvarint appends a non-negative integer.
func AppendUvarint[T Integer](dst []byte, value T) []byte {
	return binary.AppendUvarint(dst, uint64(value))
}

// AppendVarint appends a signed integer.
func AppendVarint(dst []byte, value int64) []byte { return binary.AppendVarint(dst, value) }

// AppendUint16 appends two bytes.
func AppendUint16(dst []byte, value uint16) []byte { return binary.BigEndian.AppendUint16(dst, value) }

// AppendUint32 appends four bytes.
func AppendUint32(dst []byte, value uint32) []byte { return binary.BigEndian.AppendUint32(dst, value) }

// AppendUint64 appends eight bytes.
func AppendUint64(dst []byte, value uint64) []byte { return binary.BigEndian.AppendUint64(dst, value) }

// AppendBool appends one byte.
func AppendBool(dst []byte, value bool) []byte {
	if value {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendBytes appends a length-prefixed byte string.
func AppendBytes(dst, value []byte) []byte { return append(AppendUvarint(dst, len(value)), value...) }

// AppendString appends a length-prefixed string.
func AppendString(dst []byte, value string) []byte {
	return append(AppendUvarint(dst, len(value)), value...)
}

// Reader decodes a buffer. After the first error every method returns a zero
// value, so callers check Err or Finish once. Returned slices alias the buffer.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Failf("%d trailing bytes", len(r.data))
	}
	return r.err
}

// Failf records an error unless one is already recorded.
func (r *Reader) Failf(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	r.data = nil
}

// ExpectVersion reads a format version byte and fails unless it equals expected.
func (r *Reader) ExpectVersion(formatName string, expected byte) {
	if version := r.Byte(); version != expected {
		r.Failf("%s format version %d is not supported; this build reads version %d", formatName, version, expected)
	}
}

// Raw reads length bytes.
func (r *Reader) Raw(length int) []byte {
	if length < 0 || length > len(r.data) {
		r.Failf("field of %d bytes exceeds the remaining %d bytes", length, len(r.data))
		return nil
	}
	value := r.data[:length:length]
	r.data = r.data[length:]
	return value
}

// Rest reads all remaining bytes.
func (r *Reader) Rest() []byte { return r.Raw(len(r.data)) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if value := r.Raw(1); value != nil {
		return value[0]
	}
	return 0
}

// Bool reads one byte, which must be 0 or 1.
func (r *Reader) Bool() bool { return ReadEnum(r, "boolean", byte(1)) != 0 }

// ReadEnum reads one byte and fails if it exceeds last.
func ReadEnum[T ~uint8](r *Reader, name string, last T) T {
	value := T(r.Byte())
	if value > last {
		r.Failf("%s %d is unknown", name, uint8(value))
		return 0
	}
	return value
}

// Uint16 reads two bytes.
func (r *Reader) Uint16() uint16 {
	if value := r.Raw(2); value != nil {
		return binary.BigEndian.Uint16(value)
	}
	return 0
}

// Uint32 reads four bytes.
func (r *Reader) Uint32() uint32 {
	if value := r.Raw(4); value != nil {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 {
	if value := r.Raw(8); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// Uvarint reads an unsigned integer.
func (r *Reader) Uvarint() uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.Failf("truncated or overlong varint")
		return 0
	}
	r.data = r.data[length:]
	return value
}

// Varint reads a signed integer.
func (r *Reader) Varint() int64 {
	zigzag := r.Uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Size reads a uvarint size or offset. It is below 2^62, so the sum of two cannot overflow.
func (r *Reader) Size() int64 {
	value := r.Uvarint()
	if value >= 1<<62 {
		r.Failf("size %d is out of range", value)
		return 0
	}
	return int64(value)
}

// Count reads the uvarint length of a list whose elements take at least one byte
// each. The result is safe to use as an allocation size.
func (r *Reader) Count() int {
	count := r.Uvarint()
	if count > uint64(len(r.data)) {
		r.Failf("count %d exceeds the remaining %d bytes", count, len(r.data))
		return 0
	}
	return int(count)
}

// Bytes reads a length-prefixed byte string.
func (r *Reader) Bytes() []byte {
	if data := r.data; len(data) > 0 && data[0] < 0x80 && int(data[0]) < len(data) { // most keys and records
		end := 1 + int(data[0])
		r.data = data[end:]
		return data[1:end:end]
	}
	return r.Raw(r.Count())
}

// String reads a length-prefixed string.
func (r *Reader) String() string { return string(r.Bytes()) }
