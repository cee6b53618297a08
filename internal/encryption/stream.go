package encryption

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/minio/sio"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/record"
)

// A stream is a header and the segments of DARE 2.0, with AES-256-GCM. An empty body has no stored byte.
//
//	stream   01 key-ID(8) salt(16) segment...
//	segment  header(16) ciphertext(1 to 65,536) tag(16)
//
// A read takes the key's ID and the salt from the record. The stream's header repeats them, so that a tier's object can be decrypted without the catalog.
const (
	streamVersion        = 1
	streamHeaderBytes    = 1 + 8 + int64(len(record.Salt{}))
	segmentPlainBytes    = 64 << 10
	segmentOverheadBytes = 32
	segmentStoredBytes   = segmentPlainBytes + segmentOverheadBytes
)

// StreamOverheadBytes is what encryption adds to a body of up to 64 KiB.
const StreamOverheadBytes = 25 + segmentOverheadBytes

var cipherSuites = []byte{sio.AES_GCM}

// Key encrypts and decrypts bodies. The zero value stands for no encryption.
type Key struct {
	record.KeyReference
	Material string // from GenerateKeyMaterial
}

// GenerateKeyID returns a random ID, which is not zero.
func GenerateKeyID() record.KeyID {
	var id [8]byte
	_, _ = rand.Read(id[:]) // It never fails.
	return max(record.KeyID(binary.BigEndian.Uint64(id[:])), 1)
}

// GenerateKeyMaterial returns a text of 260 random bits.
func GenerateKeyMaterial() string { return rand.Text() + rand.Text() }

// GetStoredSize returns the length of the stream of plainSize bytes. A negative plainSize, which means unknown, is returned unchanged.
func (k *Key) GetStoredSize(plainSize int64) int64 {
	if k.ID == 0 || plainSize <= 0 {
		return plainSize
	}
	return streamHeaderBytes + plainSize + countSegments(plainSize)*segmentOverheadBytes
}

func countSegments(plainSize int64) int64 {
	return (plainSize + segmentPlainBytes - 1) / segmentPlainBytes
}

func (k *Key) deriveStreamConfig(salt record.Salt) (sio.Config, error) {
	streamKey, err := hkdf.Expand(sha256.New, []byte(k.Material), string(salt[:]), keyBytes)
	return sio.Config{MinVersion: sio.Version20, MaxVersion: sio.Version20, CipherSuites: cipherSuites, Key: streamKey}, err
}

// EncryptBody returns the bytes to store for plain, and sets the fields of version that depend on them.
func (k *Key) EncryptBody(version *record.Immutable, plain []byte) (stored []byte, err error) {
	stream := k.NewEncrypter(bytes.NewReader(plain))
	if stored = plain; k.ID != 0 {
		buffer := bytes.NewBuffer(make([]byte, 0, k.GetStoredSize(int64(len(plain)))+bytes.MinRead))
		_, err = buffer.ReadFrom(stream)
		stored = buffer.Bytes()
	}
	stream.DescribeBody(version, int64(len(stored)), checksum.ComputeCRC64(stored))
	return stored, err
}

// Encrypter reads plain bytes and returns the bytes to store. It returns io.EOF only after its source has.
type Encrypter struct {
	key      Key
	salt     record.Salt
	source   plainSource
	segments io.Reader // nil before the first Read
	// prefix is the unread part of prefixBytes: the stream's header and the byte which shows that the body is not empty.
	prefix      []byte
	prefixBytes [streamHeaderBytes + 1]byte
}

// NewEncrypter returns a stream with a new salt. With the zero Key, that passes the bytes of source on.
func (k *Key) NewEncrypter(source io.Reader) *Encrypter {
	return &Encrypter{key: *k, source: plainSource{reader: source}}
}

func (e *Encrypter) startStream() error {
	_, _ = rand.Read(e.salt[:]) // It never fails.
	config, err := e.key.deriveStreamConfig(e.salt)
	if err == nil {
		e.segments, err = sio.EncryptReader(&e.source, config)
	}
	if err == nil {
		_, err = io.ReadFull(e.segments, e.prefixBytes[streamHeaderBytes:])
	}
	if err == nil {
		header := append(binary.BigEndian.AppendUint64(append(e.prefixBytes[:0], streamVersion), uint64(e.key.ID)), e.salt[:]...)
		e.prefix = header[:len(e.prefixBytes)]
	}
	return err
}

// Read waits for at most one segment of a slow source.
func (e *Encrypter) Read(dst []byte) (int, error) {
	if e.key.ID == 0 {
		return e.source.reader.Read(dst)
	}
	if e.segments == nil {
		if err := e.startStream(); err != nil {
			return 0, err
		}
	}
	if count := copy(dst, e.prefix); len(e.prefix) > 0 {
		e.prefix = e.prefix[count:]
		return count, nil
	}
	count, err := e.segments.Read(dst[:min(len(dst), segmentStoredBytes)])
	if err == io.EOF {
		_, _ = e.segments.Read(nil) // Only this makes sio recycle its buffer in every case.
	}
	return count, err
}

// DescribeBody sets the fields of version that depend on the stream, which has been read to its end.
// storedSize and storedCRC are those of the bytes that Read has returned.
func (e *Encrypter) DescribeBody(version *record.Immutable, storedSize int64, storedCRC uint64) {
	if version.Size, version.BodyCRC, version.Transform = storedSize, storedCRC, (record.Transform{}); e.key.ID != 0 {
		version.Size = e.source.size
		version.Transform = record.Transform{Key: e.key.KeyReference, Salt: e.salt, StoredSize: storedSize, PlainCRC: e.source.crc}
	}
}

// GetPlainCRC returns the CRC64NVME of the plain bytes that have been read, given that of the stored ones.
func (e *Encrypter) GetPlainCRC(storedCRC uint64) uint64 {
	if e.key.ID == 0 {
		return storedCRC
	}
	return e.source.crc
}

// plainSource measures the plain bytes, and keeps sio from taking a failure for their end. That
// package ends a stream at a bare io.ErrUnexpectedEOF, and drops an error that comes with a full buffer.
type plainSource struct {
	reader io.Reader
	size   int64
	crc    uint64
	err    error
}

func (s *plainSource) Read(dst []byte) (count int, _ error) {
	if s.err == nil {
		count, s.err = s.reader.Read(dst)
		s.size, s.crc = s.size+int64(count), checksum.UpdateCRC64(s.crc, dst[:count])
		if s.err != nil && s.err != io.EOF {
			s.err = fmt.Errorf("%w", s.err)
		}
	}
	return count, s.err
}
