package s3api

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	checksumTypeComposite  = "COMPOSITE"
	checksumTypeFullObject = "FULL_OBJECT"
)

// findChecksumHeader returns the algorithm and text of the only x-amz-checksum-ALGORITHM header, if any.
func findChecksumHeader(header http.Header) (found record.ChecksumAlgorithm, text string, err error) {
	for algorithm := range checksum.All() {
		for _, value := range header[checksum.GetHeader(algorithm)] {
			if found != record.ChecksumNone || value == "" {
				return 0, "", errInvalidRequest.withMessage("A request may have one x-amz-checksum-* value, which must not be empty.")
			}
			found, text = algorithm, value
		}
	}
	return found, text, nil
}

// removePlaceholderChecksum drops the CRC32 of an empty body, which aws-sdk-js v3 by default adds to a presigned upload
// before the body exists. A checksum from the caller has another value or algorithm, or no x-amz-sdk-checksum-algorithm.
// The exception, an empty file's CRC32 together with ChecksumAlgorithm, gives the same URL as the default.
func (r *request) removePlaceholderChecksum() {
	const algorithm, value = "x-amz-sdk-checksum-algorithm", "x-amz-checksum-crc32"
	if r.identity.Presigned && (r.route.operation == operationPutObject || r.route.operation == operationUploadPart) &&
		slices.Equal(r.query[algorithm], []string{"CRC32"}) && slices.Equal(r.query[value], []string{"AAAAAA=="}) {
		delete(r.query, algorithm)
		delete(r.query, value)
	}
}

func parseAlgorithmHeader(header http.Header) (record.ChecksumAlgorithm, error) {
	for _, name := range [...]string{"X-Amz-Checksum-Algorithm", "X-Amz-Sdk-Checksum-Algorithm"} {
		if values := header[name]; len(values) > 0 && values[0] != "" {
			algorithm, found := checksum.ParseName(values[0])
			if !found {
				return 0, errInvalidRequest.withMessage("The checksum algorithm %q is not supported.", values[0])
			}
			return algorithm, nil
		}
	}
	return record.ChecksumNone, nil
}

// parseChecksum is the inverse of formatChecksum.
func parseChecksum(algorithm record.ChecksumAlgorithm, text string) (record.Checksum, error) {
	encoded, _, composite := strings.Cut(text, "-")
	value, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(value) != checksum.GetSize(algorithm) {
		return record.Checksum{}, errBadDigest.withMessage("%q is not a %s checksum.", text, checksum.GetName(algorithm))
	}
	return record.Checksum{Algorithm: algorithm, Composite: composite, Value: value}, nil
}

func formatChecksum(value record.Checksum, partCount int) string {
	text := base64.StdEncoding.EncodeToString(value.Value)
	if value.Composite {
		return text + "-" + strconv.Itoa(partCount)
	}
	return text
}

// formatChecksumType returns "" if there is no checksum.
func formatChecksumType(value record.Checksum) string {
	switch {
	case value.Algorithm == record.ChecksumNone:
		return ""
	case value.Composite:
		return checksumTypeComposite
	}
	return checksumTypeFullObject
}

// getVersionChecksum returns the client's checksum or, as on AWS, a CRC64NVME if it chose none.
func getVersionChecksum(version *record.Immutable) record.Checksum {
	if version.Checksum.Algorithm != record.ChecksumNone {
		return version.Checksum
	}
	return record.Checksum{Algorithm: record.ChecksumCRC64NVME, Value: binary.BigEndian.AppendUint64(nil, version.GetPlainCRC())}
}

func (r *request) setChecksumHeaders(value record.Checksum, partCount int) {
	if value.Algorithm != record.ChecksumNone {
		r.setHeader(checksum.GetHeader(value.Algorithm), formatChecksum(value, partCount))
		r.setHeader("X-Amz-Checksum-Type", formatChecksumType(value))
	}
}

// newChecksumElement returns an element such as <ChecksumCRC32>, or nil if there is no checksum.
func newChecksumElement(value record.Checksum, partCount int) *elementXML {
	if value.Algorithm == record.ChecksumNone || len(value.Value) == 0 {
		return nil
	}
	return &elementXML{xml.Name{Local: "Checksum" + checksum.GetName(value.Algorithm)}, formatChecksum(value, partCount)}
}
