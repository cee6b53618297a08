package catalog

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// completedSearchDepth is how many of a key's newest versions are searched for
// the result of an earlier attempt to complete an upload.
const completedSearchDepth = 64

// CommitUpload atomically replaces an upload and all its parts by a version that
// points to the listed parts' bytes. It fails with ErrPartNotLocal while one of them
// is on a source. Repeating a successful request returns the same version.
func (c *Client) CommitUpload(ctx context.Context, request *CompleteRequest) (result PutResult, err error) {
	for index := 1; index < len(request.Parts); index++ {
		if previous, number := request.Parts[index-1].Number, request.Parts[index].Number; number <= previous {
			return result, fmt.Errorf("%w: part %d follows part %d", ErrInvalidPartOrder, number, previous)
		}
	}
	reply, err := c.callKey(ctx, &keyCall{op: opCompleteUpload, target: request.Target, payload: request.encode()})
	if err != nil {
		return result, err
	}
	r := codec.NewReader(reply)
	result.ETag, result.Size, result.Checksum = r.String(), r.Size(), readChecksum(r)
	result.WriteResult, err = decodeWriteResult(r.Rest(), r.Err())
	return result, err
}

func encodeCompleted(version *record.Record, result WriteResult) []byte {
	return result.appendTo(appendChecksum(codec.AppendUvarint(codec.AppendString(nil, version.ETag()), version.Size), version.Checksum))
}

func (r *CompleteRequest) encode() []byte {
	dst := appendChecksum(r.Conditions.appendTo(record.AppendSequence(nil, r.Upload)), r.Checksum)
	dst = codec.AppendUvarint(appendOptional(dst, r.Size, codec.AppendVarint), len(r.Parts))
	for _, part := range r.Parts {
		digest, err := hex.DecodeString(strings.Trim(part.ETag, " \t\r\n\""))
		if err != nil {
			digest = nil // matches no part
		}
		dst = appendChecksum(codec.AppendBytes(codec.AppendUint16(dst, part.Number), digest), part.Checksum)
	}
	return dst
}

// decodeCompleteRequest returns a request whose ETags are binary MD5 digests.
func decodeCompleteRequest(payload []byte) (*CompleteRequest, error) {
	r := codec.NewReader(payload)
	request := &CompleteRequest{Upload: record.ReadSequence(r), Conditions: readConditions(r), Checksum: readChecksum(r)}
	if r.Bool() {
		request.Size = new(r.Varint())
	}
	for range r.Count() {
		request.Parts = append(request.Parts, CompletedPart{r.Uint16(), r.String(), readChecksum(r)})
	}
	return request, r.Finish()
}

func appendChecksum(dst []byte, value record.Checksum) []byte {
	return codec.AppendBytes(codec.AppendBool(append(dst, byte(value.Algorithm)), value.Composite), value.Value)
}

func readChecksum(r *codec.Reader) record.Checksum {
	return record.Checksum{Algorithm: record.ChecksumAlgorithm(r.Byte()), Composite: r.Bool(), Value: append([]byte(nil), r.Bytes()...)}
}

func evaluateCompleteUpload(k *keyContext, payload []byte) ([]byte, error) {
	request, err := decodeCompleteRequest(payload)
	if err != nil {
		return nil, err
	}
	upload, err := k.requireUpload(request.Upload)
	if errors.Is(err, ErrNoSuchUpload) {
		return k.findCompletedVersion(request)
	}
	if err != nil {
		return nil, err
	}
	version, err := upload.value.Decode()
	if err != nil {
		return nil, err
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
		return nil, ErrPartNotLocal
	}
	result, err := k.insertVersion(&version, &request.Conditions)
	return encodeCompleted(&version, result), err
}

// takeParts removes all parts of an upload and returns those that request lists.
func (k *keyContext) takeParts(request *CompleteRequest) (parts []record.Record, areLocal bool, err error) {
	var stored []*mergedRecord
	prefix := k.encodePartsPrefix(request.Upload)
	err = k.scanRecords(prefix, getPrefixEnd(prefix), len(request.Parts)+1, func(part *mergedRecord) bool {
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
		return nil, false, fmt.Errorf("%w: part %d was not uploaded", ErrInvalidPart, request.Parts[len(parts)].Number)
	}
	return parts, areLocal, checkListedParts(parts, request.Parts)
}

func checkListedParts(parts []record.Record, listed []CompletedPart) error {
	if len(parts) == 0 {
		return fmt.Errorf("%w: the request lists no part", ErrInvalidPart)
	}
	for index, expected := range listed {
		part := &parts[index]
		if expected.ETag != string(part.MD5[:]) {
			return fmt.Errorf("%w: part %d has ETag %s", ErrInvalidPart, part.PartNumber, part.ETag())
		}
		if len(expected.Checksum.Value) > 0 && !bytes.Equal(expected.Checksum.Value, getPartChecksum(part, expected.Checksum.Algorithm)) {
			return fmt.Errorf("%w: part %d has another checksum", ErrInvalidPart, part.PartNumber)
		}
	}
	for _, part := range parts[:len(parts)-1] {
		if part.Size < MinPartBytes {
			return fmt.Errorf("%w: part %d has %d bytes", ErrPartTooSmall, part.PartNumber, part.Size)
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
		return codec.AppendUint64(nil, part.BodyCRC)
	}
	return nil
}

// assembleVersion turns the record of an upload into that of its version.
func assembleVersion(version *record.Record, parts []record.Record, request *CompleteRequest) error {
	algorithm, isComposite := version.Checksum.Algorithm, version.Checksum.Composite
	if algorithm == record.ChecksumNone {
		algorithm, isComposite = request.Checksum.Algorithm, request.Checksum.Composite
	}
	for index := range parts {
		part := &parts[index]
		partChecksum := getPartChecksum(part, algorithm)
		if partChecksum == nil && algorithm != record.ChecksumNone {
			return fmt.Errorf("%w: part %d has no %s checksum", ErrInvalidPart, part.PartNumber, checksum.GetName(algorithm))
		}
		version.Parts = append(version.Parts, record.Part{Number: part.PartNumber, Size: part.Size, Checksum: partChecksum})
		version.Location = append(version.Location, part.Location...)
		version.BodyCRC = checksum.CombineCRC64(version.BodyCRC, part.BodyCRC, part.Size)
		version.Size += part.Size
	}
	version.MD5, version.Origin = request.computeMD5(), request.Upload
	version.Checksum = checksum.CombineParts(algorithm, isComposite || !checksum.SupportsFullObject(algorithm), version.Parts)
	if request.Size != nil && *request.Size != version.Size {
		return fmt.Errorf("%w: %d bytes, expected %d", ErrSizeMismatch, *request.Size, version.Size)
	}
	if expected := request.Checksum; len(expected.Value) > 0 && (expected.Algorithm != algorithm || !bytes.Equal(expected.Value, version.Checksum.Value)) {
		return ErrChecksumMismatch
	}
	return nil
}

// computeMD5 returns the digest of a decoded request's part digests.
func (r *CompleteRequest) computeMD5() [md5.Size]byte {
	digests := make([]byte, 0, md5.Size*len(r.Parts))
	for _, part := range r.Parts {
		digests = append(digests, part.ETag...)
	}
	return md5.Sum(digests)
}

// findCompletedVersion answers a client that repeats its request after losing the reply.
func (k *keyContext) findCompletedVersion(request *CompleteRequest) (reply []byte, err error) {
	remaining, expectedMD5 := completedSearchDepth, request.computeMD5()
	err = k.scanRecords(k.getVersionPrefix(), k.encodeKey(record.KindVersion, request.Upload), 1, func(merged *mergedRecord) bool {
		if version, err := merged.value.Decode(); err == nil && version.Origin == request.Upload && version.MD5 == expectedMD5 {
			reply = encodeCompleted(&version, k.describeVersion(merged))
		}
		remaining--
		return reply == nil && remaining > 0
	})
	if reply == nil && err == nil {
		err = ErrNoSuchUpload
	}
	return reply, err
}
