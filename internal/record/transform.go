package record

import "github.com/poolstore/poolstore/internal/codec"

// A body has plain bytes, which clients send and get, and stored bytes, which extents and tiers hold. They are the
// same unless the gateway has transformed them, as encryption does. Whatever only copies or verifies a body uses
// the stored size and BodyCRC, and so needs to know nothing about the transformation. Whatever a client sees or
// can state in a condition uses the plain size, MD5 and checksums.

// Transform describes a body whose stored bytes are not its plain bytes. The zero value means
// that they are. Any other value needs format version 5, and has a positive StoredSize.
type Transform struct {
	StoredSize int64
	PlainCRC   uint64 // CRC64NVME of the plain bytes
}

// IsTransformed reports whether the stored bytes of the body are not its plain bytes.
func (i *Immutable) IsTransformed() bool { return i.Transform != Transform{} }

// GetStoredSize returns the length of the body in extents or a tier.
func (i *Immutable) GetStoredSize() int64 {
	if i.IsTransformed() {
		return i.Transform.StoredSize
	}
	return i.Size
}

// GetPlainCRC returns the CRC64NVME of the plain bytes.
func (i *Immutable) GetPlainCRC() uint64 {
	if i.IsTransformed() {
		return i.Transform.PlainCRC
	}
	return i.BodyCRC
}

// IsTransformed reports whether the stored bytes of the body are not its plain bytes.
func (v Value) IsTransformed() bool { return v.hasFlag(flagTransformed) }

// StoredSize returns the length of the body in extents or a tier.
func (v Value) StoredSize() int64 {
	size, _ := decodeUvarint(v.getImmutableSection(), digestBytes+modTimeBytes)
	return int64(size)
}

// PlainSize returns the size of the body that clients see.
func (v Value) PlainSize() int64 {
	if !v.IsLive() || !v.IsTransformed() {
		return v.StoredSize()
	}
	size, _ := v.readSizes(codec.NewReader(v.getImmutableSection()[digestBytes+modTimeBytes:]))
	return size
}

// appendSizes puts the stored size first, so that StoredSize finds it at one position in every record.
func appendSizes(dst []byte, immutable *Immutable) []byte {
	dst = codec.AppendUvarint(dst, immutable.GetStoredSize())
	if immutable.IsTransformed() {
		dst = codec.AppendUint64(codec.AppendUvarint(dst, immutable.Size), immutable.Transform.PlainCRC)
	}
	return dst
}

func (v Value) readSizes(reader *codec.Reader) (plainSize int64, transform Transform) {
	storedSize := reader.Size()
	if !v.IsTransformed() {
		return storedSize, Transform{}
	}
	if storedSize == 0 || v.IsMarker() {
		reader.Failf("a transformed record must have stored bytes")
	}
	return reader.Size(), Transform{storedSize, reader.Uint64()}
}

func appendPart(dst []byte, part Part, isTransformed bool) []byte {
	dst = codec.AppendUvarint(codec.AppendUint16(dst, part.Number), part.Size)
	if isTransformed {
		dst = codec.AppendUvarint(dst, part.StoredSize)
	}
	return codec.AppendBytes(dst, part.Checksum)
}

// readPart returns a Part whose Checksum aliases v.
func (v Value) readPart(reader *codec.Reader) Part {
	part := Part{Number: reader.Uint16(), Size: reader.Size()}
	if v.IsTransformed() {
		part.StoredSize = reader.Size()
	}
	part.Checksum = reader.Bytes()
	return part
}
