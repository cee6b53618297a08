package statemachine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// completedSearchDepth is how many of a key's newest versions are searched for
// the result of an earlier attempt to complete an upload.
const completedSearchDepth = 64

func encodeCompleted(version *record.Record, result catalog.WriteResult) []byte {
	return result.AppendTo(catalog.AppendChecksum(codec.AppendUvarint(codec.AppendString(nil, version.ETag()),
		version.Size), version.Checksum))
}

func evaluateCompleteUpload(k *keyContext, request *catalog.CompleteRequest) ([]byte, error) {
	upload, err := k.requireUpload(request.Upload)
	if errors.Is(err, catalog.ErrNoSuchUpload) {
		return k.findCompletedVersion(request)
	}
	if err != nil {
		return nil, err
	}
	version, err := upload.value.Decode()
	if err != nil {
		return nil, err
	}
	if len(version.Headers) > 0 && version.Headers[0].Name == record.RequestedEncryptionHeader {
		version.Headers = version.Headers[1:]
	}
	k.remove(upload)
	parts, areLocal, err := k.takeParts(request)
	if err == nil {
		err = assembleVersion(&version, parts, request)
	}
	if err != nil {
		return nil, err
	}
	if !areLocal {
		return nil, catalog.ErrPartNotLocal
	}
	if err := k.checkExtentsChecked(version.Location); err != nil {
		return nil, err
	}
	result, err := k.insertVersion(&version, &request.Conditions)
	if err == nil {
		k.emitWriteEvent(clustermap.EventCompleteUpload)
	}
	return encodeCompleted(&version, result), err
}

// takeParts removes all parts of an upload and returns those that request lists.
func (k *keyContext) takeParts(request *catalog.CompleteRequest) (parts []record.Record, areLocal bool, err error) {
	var stored []*mergedRecord
	prefix := k.encodePartsPrefix(request.Upload)
	err = k.scanRecords(prefix, record.GetPrefixEnd(prefix), len(request.Parts)+1, func(part *mergedRecord) bool {
		stored = append(stored, part)
		return true
	})
	if err != nil {
		return nil, false, err
	}
	areLocal = true
	for _, merged := range stored {
		k.remove(merged)
		part, err := record.Decode(merged.key, merged.value)
		if err != nil {
			return nil, false, err
		}
		if len(parts) < len(request.Parts) && part.PartNumber == request.Parts[len(parts)].Number {
			parts, areLocal = append(parts, part), areLocal && k.hasLocalBody(merged)
		}
	}
	if len(parts) < len(request.Parts) {
		return nil, false, fmt.Errorf("%w: part %d was not uploaded", catalog.ErrInvalidPart,
			request.Parts[len(parts)].Number)
	}
	return parts, areLocal, checkListedParts(parts, request.Parts)
}

func checkListedParts(parts []record.Record, listed []catalog.CompletedPart) error {
	if len(parts) == 0 {
		return fmt.Errorf("%w: the request lists no part", catalog.ErrInvalidPart)
	}
	for index, expected := range listed {
		part := &parts[index]
		if expected.ETag != string(part.MD5[:]) {
			return fmt.Errorf("%w: part %d has ETag %s", catalog.ErrInvalidPart, part.PartNumber, part.ETag())
		}
		if len(expected.Checksum.Value) > 0 &&
			!bytes.Equal(expected.Checksum.Value, getPartChecksum(part, expected.Checksum.Algorithm)) {
			return fmt.Errorf("%w: part %d has another checksum", catalog.ErrInvalidPart, part.PartNumber)
		}
	}
	for _, part := range parts[:len(parts)-1] {
		if part.Size < catalog.MinPartBytes {
			return fmt.Errorf("%w: part %d has %d bytes", catalog.ErrPartTooSmall, part.PartNumber, part.Size)
		}
	}
	return nil
}

// getPartChecksum returns a part's checksum with the given algorithm, or nil.
func getPartChecksum(part *record.Record, algorithm record.ChecksumAlgorithm) []byte {
	switch algorithm {
	case part.Checksum.Algorithm:
		return part.Checksum.Value
	case record.ChecksumCRC64NVME:
		return codec.AppendUint64(nil, part.GetPlainCRC())
	}
	return nil
}

// appendPartBody extends the sizes and CRCs of version by those of part, which has the same key.
func appendPartBody(version, part *record.Immutable) {
	if transform := &version.Transform; version.IsTransformed() {
		transform.StoredSize += part.Transform.StoredSize
		transform.PlainCRC = checksum.CombineCRC64(transform.PlainCRC, part.Transform.PlainCRC, part.Size)
	}
	version.BodyCRC = checksum.CombineCRC64(version.BodyCRC, part.BodyCRC, part.GetStoredSize())
	version.Size += part.Size
}

// assembleVersion turns the record of an upload into that of its version.
func assembleVersion(version *record.Record, parts []record.Record, request *catalog.CompleteRequest) error {
	algorithm, isComposite := version.Checksum.Algorithm, version.Checksum.Composite
	if algorithm == record.ChecksumNone {
		algorithm, isComposite = request.Checksum.Algorithm, request.Checksum.Composite
	}
	for index := range parts {
		part := &parts[index]
		if actual, expected := part.Transform.Key.ID, version.Transform.Key.ID; actual != expected {
			return fmt.Errorf("%w: part %d has encryption key %s, and its upload %s", catalog.ErrInvalidPart, part.PartNumber, actual, expected)
		}
		partChecksum := getPartChecksum(part, algorithm)
		if partChecksum == nil && algorithm != record.ChecksumNone {
			return fmt.Errorf("%w: part %d has no %s checksum", catalog.ErrInvalidPart, part.PartNumber,
				checksum.GetName(algorithm))
		}
		version.Parts = append(version.Parts, record.Part{
			Number: part.PartNumber, Size: part.Size, Checksum: partChecksum, Salt: part.Transform.Salt,
		})
		version.Location = append(version.Location, part.Location...)
		appendPartBody(&version.Immutable, &part.Immutable)
	}
	version.MD5, version.Origin = request.ComputeMD5(), request.Upload
	version.Checksum = checksum.CombineParts(algorithm, isComposite ||
		!checksum.SupportsFullObject(algorithm), version.Parts)
	return request.CheckResult(version.Size, version.Checksum)
}

// findCompletedVersion answers a client that repeats its request after losing the reply.
// The gateway compares the size and the checksum in the reply with the request's, at every format version.
func (k *keyContext) findCompletedVersion(request *catalog.CompleteRequest) (reply []byte, err error) {
	remaining, expectedMD5 := completedSearchDepth, request.ComputeMD5()
	var partsErr error
	k.endedUpload = request.Upload
	err = k.scanRecords(k.getVersionPrefix(), k.encodeKey(record.KindVersion, request.Upload), 1,
		func(merged *mergedRecord) bool {
			if version, err := merged.value.Decode(); err == nil && version.Origin == request.Upload &&
				version.MD5 == expectedMD5 {
				reply = encodeCompleted(&version, k.describeVersion(merged))
				if k.formatVersion >= clustermap.FormatVersion4 {
					partsErr = checkCompletedParts(&version, request.Parts)
				}
			}
			remaining--
			return reply == nil && remaining > 0
		})
	if reply == nil && err == nil {
		err = catalog.ErrNoSuchUpload
	}
	return reply, cmp.Or(err, partsErr)
}

// checkCompletedParts compares listed with the parts of version, which keeps the checksums of its own algorithm only.
func checkCompletedParts(version *record.Record, listed []catalog.CompletedPart) error {
	if !slices.EqualFunc(version.Parts, listed, func(part record.Part, expected catalog.CompletedPart) bool {
		isComparable := len(expected.Checksum.Value) > 0 && expected.Checksum.Algorithm == version.Checksum.Algorithm
		return part.Number == expected.Number && (!isComparable || bytes.Equal(part.Checksum, expected.Checksum.Value))
	}) {
		return fmt.Errorf("%w: the upload was completed with other part numbers or checksums", catalog.ErrInvalidPart)
	}
	return nil
}
