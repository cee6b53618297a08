package record

import (
	"encoding/hex"
	"slices"

	"github.com/poolstore/poolstore/internal/codec"
)

// A body has plain bytes, which clients send and get, and stored bytes, which extents and tiers hold. They are the
// same unless the gateway has transformed them by encryption. Whatever only copies or verifies a body uses
// the stored size and BodyCRC, and so needs to know nothing about the transformation. Whatever a client sees or
// can state in a condition uses the plain size, MD5 and checksums.

// Transform describes a body whose stored bytes are not its plain bytes. The zero value means
// that they are. Any other value needs format version 5, and has a key. That of an upload has nothing else.
type Transform struct {
	Key KeyReference
	// Salt is that of the body's one stream. It is zero if each part is a stream.
	Salt       Salt
	StoredSize int64
	PlainCRC   uint64 // CRC64NVME of the plain bytes
}

// KeyID is the random ID of one generation of a named key. Zero means no key.
type KeyID uint64

// String returns the ID in 16 hexadecimal digits.
func (id KeyID) String() string {
	return hex.EncodeToString(codec.AppendUint64(make([]byte, 0, 8), uint64(id)))
}

// KeyReference names the key of an encrypted body. The zero value means that the body is plain.
type KeyReference struct {
	ID KeyID
	// KMSKeyID is the key's name or ARN as the client has given it. It is empty for SSE-S3, and in a part.
	KMSKeyID string
}

// Salt is the random value from which, with a key, the key of one encrypted stream is derived.
type Salt [16]byte

// HasEncryptedParts reports whether each of Parts is encrypted by itself. An import or a replica encrypts all as one stream.
func (i *Immutable) HasEncryptedParts() bool { return i.Transform.hasSaltInParts() }

func (t *Transform) hasSaltInParts() bool { return t.Key.ID != 0 && t.Salt == Salt{} }

// IsTransformed reports whether the stored bytes of the body are not its plain bytes.
func (i *Immutable) IsTransformed() bool { return i.Transform.Key.ID != 0 }

// RemoveTransform makes the record that of the same body without encryption.
func (i *Immutable) RemoveTransform() {
	if i.HasEncryptedParts() {
		i.Parts = slices.Clone(i.Parts)
		for index := range i.Parts {
			i.Parts[index].Salt = Salt{}
		}
	}
	i.BodyCRC, i.Transform = i.GetPlainCRC(), Transform{}
}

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
	sizes := codec.NewReader(v.getImmutableSection()[digestBytes+modTimeBytes:])
	sizes.Size()
	return sizes.Size()
}

// appendSizes puts the stored size first, so that StoredSize finds it at one position in every record.
func appendSizes(dst []byte, immutable *Immutable) []byte {
	dst = codec.AppendUvarint(dst, immutable.GetStoredSize())
	if transform := &immutable.Transform; immutable.IsTransformed() {
		dst = codec.AppendUint64(codec.AppendUvarint(dst, immutable.Size), transform.PlainCRC)
		dst = append(codec.AppendUint64(dst, uint64(transform.Key.ID)), transform.Salt[:]...)
		dst = codec.AppendString(dst, transform.Key.KMSKeyID)
	}
	return dst
}

func (v Value) readSizes(reader *codec.Reader) (plainSize int64, transform Transform) {
	storedSize := reader.Size()
	if !v.IsTransformed() {
		return storedSize, Transform{}
	}
	plainSize, transform.StoredSize, transform.PlainCRC = reader.Size(), storedSize, reader.Uint64()
	transform.Key.ID = KeyID(reader.Uint64())
	copy(transform.Salt[:], reader.Raw(len(transform.Salt)))
	if transform.Key.KMSKeyID = reader.String(); transform.Key.ID == 0 || v.IsMarker() {
		reader.Failf("a transformed record must have a key, and be no marker")
	}
	return plainSize, transform
}

func appendPart(dst []byte, part *Part, transform *Transform) []byte {
	dst = codec.AppendUvarint(codec.AppendUint16(dst, part.Number), part.Size)
	if transform.hasSaltInParts() {
		dst = append(dst, part.Salt[:]...)
	}
	return codec.AppendBytes(dst, part.Checksum)
}

// readPart returns a Part whose Checksum aliases the bytes of reader.
func readPart(reader *codec.Reader, transform *Transform) Part {
	part := Part{Number: reader.Uint16(), Size: reader.Size()}
	if transform.hasSaltInParts() {
		copy(part.Salt[:], reader.Raw(len(part.Salt)))
	}
	part.Checksum = reader.Bytes()
	return part
}
