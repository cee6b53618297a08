// Package checksum implements the S3 checksum algorithms and the combination of
// part checksums into the checksum of a multipart object.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"hash"
	"hash/crc32"
	"iter"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/record"
)

type definition struct {
	name       string
	header     string
	size       int
	newHash    func() hash.Hash
	polynomial *polynomial // nil unless the algorithm is a CRC
}

var definitions = [...]definition{
	record.ChecksumCRC32:     {"CRC32", "X-Amz-Checksum-Crc32", 4, func() hash.Hash { return crc32.NewIEEE() }, ieee},
	record.ChecksumCRC32C:    {"CRC32C", "X-Amz-Checksum-Crc32c", 4, newCRC32C, castagnoli},
	record.ChecksumCRC64NVME: {"CRC64NVME", "X-Amz-Checksum-Crc64nvme", 8, func() hash.Hash { return crc64nvme.New() }, nvme},
	record.ChecksumSHA1:      {"SHA1", "X-Amz-Checksum-Sha1", sha1.Size, sha1.New, nil},
	record.ChecksumSHA256:    {"SHA256", "X-Amz-Checksum-Sha256", sha256.Size, sha256.New, nil},
	record.ChecksumSHA512:    {"SHA512", "X-Amz-Checksum-Sha512", sha512.Size, sha512.New, nil},
	record.ChecksumMD5:       {"MD5", "X-Amz-Checksum-Md5", md5.Size, md5.New, nil},
	record.ChecksumXXHash64:  {"XXHASH64", "X-Amz-Checksum-Xxhash64", 8, func() hash.Hash { return xxhash.New() }, nil},
	record.ChecksumXXHash3:   {"XXHASH3", "X-Amz-Checksum-Xxhash3", 8, func() hash.Hash { return xxh3.New() }, nil},
	record.ChecksumXXHash128: {"XXHASH128", "X-Amz-Checksum-Xxhash128", 16, func() hash.Hash { return xxh3.New128() }, nil},
}

func newCRC32C() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

// All iterates over every algorithm except record.ChecksumNone.
func All() iter.Seq[record.ChecksumAlgorithm] {
	return func(yield func(record.ChecksumAlgorithm) bool) {
		for algorithm := record.ChecksumCRC32; int(algorithm) < len(definitions); algorithm++ {
			if !yield(algorithm) {
				return
			}
		}
	}
}

// ParseName returns the algorithm with an S3 name such as "CRC32C", in any letter case.
func ParseName(name string) (record.ChecksumAlgorithm, bool) {
	for algorithm := range All() {
		if strings.EqualFold(name, definitions[algorithm].name) {
			return algorithm, true
		}
	}
	return record.ChecksumNone, false
}

// GetName returns the S3 name of algorithm, or "" for record.ChecksumNone.
func GetName(algorithm record.ChecksumAlgorithm) string { return definitions[algorithm].name }

// GetHeader returns the canonical name of the HTTP header that carries a value of algorithm.
func GetHeader(algorithm record.ChecksumAlgorithm) string { return definitions[algorithm].header }

// GetSize returns the length in bytes of a binary value of algorithm.
func GetSize(algorithm record.ChecksumAlgorithm) int { return definitions[algorithm].size }

// New returns a hash whose Sum is the binary S3 value. algorithm must not be record.ChecksumNone.
func New(algorithm record.ChecksumAlgorithm) hash.Hash { return definitions[algorithm].newHash() }

// Compute returns the binary checksum of data.
func Compute(algorithm record.ChecksumAlgorithm, data []byte) []byte {
	digest := New(algorithm)
	digest.Write(data)
	return digest.Sum(nil)
}

// SupportsFullObject reports whether part checksums combine into the checksum of the whole body.
func SupportsFullObject(algorithm record.ChecksumAlgorithm) bool {
	return definitions[algorithm].polynomial != nil
}

// SupportsComposite reports whether S3 allows a checksum of part checksums for algorithm.
// Where it does, that type is the default of a multipart upload.
func SupportsComposite(algorithm record.ChecksumAlgorithm) bool {
	return algorithm != record.ChecksumNone && algorithm != record.ChecksumCRC64NVME
}

// CombineParts returns the checksum of the multipart object that consists of parts.
// Unless composite is set, algorithm must satisfy SupportsFullObject.
func CombineParts(algorithm record.ChecksumAlgorithm, composite bool, parts []record.Part) record.Checksum {
	if algorithm == record.ChecksumNone {
		return record.Checksum{}
	}
	if composite {
		digest := New(algorithm)
		for _, part := range parts {
			digest.Write(part.Checksum)
		}
		return record.Checksum{Algorithm: algorithm, Composite: true, Value: digest.Sum(nil)}
	}
	var total uint64
	for _, part := range parts {
		var partCRC uint64
		for _, octet := range part.Checksum {
			partCRC = partCRC<<8 | uint64(octet)
		}
		total = definitions[algorithm].polynomial.combine(total, partCRC, part.Size)
	}
	value := make([]byte, GetSize(algorithm))
	for index := range value {
		value[len(value)-1-index] = byte(total >> (8 * index))
	}
	return record.Checksum{Algorithm: algorithm, Value: value}
}
