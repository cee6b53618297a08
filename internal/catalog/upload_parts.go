package catalog

import (
	"context"
	"fmt"
	"math"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// CreateUpload opens a multipart upload and returns its sequence. checksum has the
// Algorithm and Composite of the future version.
func (c *Client) CreateUpload(ctx context.Context, target Target, attributes Attributes, checksum record.Checksum) (record.Sequence, error) {
	upload := record.Record{Immutable: record.Immutable{Headers: attributes.Headers, Checksum: checksum}, Mutable: attributes.Mutable}
	result, err := decodeWriteResult(c.callKey(ctx, &keyCall{op: opCreateUpload, target: target, payload: upload.AppendValue(nil)}))
	return result.Sequence, err
}

func evaluateCreateUpload(k *keyContext, payload []byte) ([]byte, error) {
	upload, err := decodeRecord(payload)
	if err != nil {
		return nil, err
	}
	// A copy, because the default retention period starts when the upload is completed.
	if err := k.applyLockDefaults(new(upload.Mutable)); err != nil {
		return nil, err
	}
	upload.Identity, upload.ModTime = k.getIdentity(record.KindUpload, k.sequence), k.now
	k.insert(&upload)
	return k.describeInsert(), nil
}

// describeInsert returns the encoded result of a write that created a record other than a version.
func (k *keyContext) describeInsert() []byte {
	return WriteResult{Sequence: k.sequence, ModTime: k.now, Versioning: k.bucket.Versioning}.encode()
}

// PutPart stores request's immutable part and body as a part of an upload, replacing any with that number.
func (c *Client) PutPart(ctx context.Context, request *PutRequest, upload record.Sequence, number uint16) (WriteResult, error) {
	part := record.Record{Immutable: request.Immutable}
	payload := part.AppendValue(codec.AppendUint16(record.AppendSequence(nil, upload), number))
	return decodeWriteResult(c.callKey(ctx, &keyCall{op: opPutPart, target: request.Target, payload: payload, body: request.Body}))
}

func evaluatePutPart(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	identity := k.getIdentity(record.KindPart, k.sequence)
	identity.Upload, identity.PartNumber = record.ReadSequence(r), r.Uint16()
	part, err := decodeRecord(r.Rest())
	if err == nil {
		err = k.checkBodySize(part.Size)
	}
	if err == nil {
		_, err = k.requireUpload(identity.Upload)
	}
	if err != nil {
		return nil, err
	}
	if err := k.removePrefix(identity.AppendKeyPrefix(nil), 2); err != nil {
		return nil, err
	}
	part.Identity, part.ModTime, part.Location = identity, k.now, k.location
	k.insert(&part)
	return k.describeInsert(), nil
}

func (k *keyContext) checkBodySize(expected int64) error {
	if size := k.location.Size(); size != expected {
		return fmt.Errorf("%w: record of %d bytes has a body of %d bytes", ErrInvalidRequest, expected, size)
	}
	return nil
}

// PullPart gives the owner a verified copy of the body of a part that is on a source.
// It does nothing if the part has moved or was deleted meanwhile.
func (c *Client) PullPart(ctx context.Context, part *record.Identity, body Body) error {
	payload := record.AppendSequence(codec.AppendUint16(record.AppendSequence(nil, part.Upload), part.PartNumber), part.Sequence)
	_, err := c.callKey(ctx, &keyCall{op: opPullPart, target: Target{Bucket: part.Bucket, Key: part.Key}, payload: payload, body: body})
	return err
}

func evaluatePullPart(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	identity := k.getIdentity(record.KindPart, record.Sequence{})
	identity.Upload, identity.PartNumber, identity.Sequence = record.ReadSequence(r), r.Uint16(), record.ReadSequence(r)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	part, err := k.getRecord(identity.AppendKey(nil))
	if part == nil || k.hasLocalBody(part) {
		return nil, err
	}
	k.replaceMutable(part, &record.Mutable{}, k.location)
	return nil, k.checkBodySize(part.value.Size())
}

func (k *keyContext) hasLocalBody(merged *mergedRecord) bool {
	return !merged.value.NeedsBody() || merged.bodySet == k.reader.store.set
}

// ListParts returns an upload's record and a page of its parts.
func (c *Client) ListParts(ctx context.Context, request *ListPartsRequest) (page *PartsPage, err error) {
	page = &PartsPage{}
	if request.MaxParts > 0 && request.AfterPart < math.MaxUint16 {
		first := c.getIdentity(request.Target, record.KindPart, record.Sequence{})
		first.Upload, first.PartNumber = request.Upload, uint16(max(0, request.AfterPart)+1)
		upper := getPrefixEnd(record.AppendKeySequence(first.AppendObjectPrefix(nil), request.Upload))
		if page.Parts, err = c.readRecords(ctx, request.Target, first.AppendKeyPrefix(nil), upper, request.MaxParts+1); err != nil {
			return nil, err
		}
		if page.IsTruncated = len(page.Parts) > request.MaxParts; page.IsTruncated {
			page.Parts = page.Parts[:request.MaxParts]
		}
	}
	// An upload that is open after its parts were read was open while they were read.
	upload, err := c.readRecord(ctx, request.Target, record.KindUpload, request.Upload)
	if err != nil {
		return nil, err
	}
	if upload == nil {
		return nil, ErrNoSuchUpload
	}
	page.Upload = upload.Record
	return page, nil
}

// AbortUpload deletes an upload and its parts. It also works in a deleted bucket.
func (c *Client) AbortUpload(ctx context.Context, target Target, upload record.Sequence) error {
	_, err := c.callKey(ctx, &keyCall{op: opAbortUpload, target: target, payload: record.AppendSequence(nil, upload)})
	return err
}

func evaluateAbortUpload(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	sequence := record.ReadSequence(r)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	upload, err := k.requireUpload(sequence)
	if err != nil {
		return nil, err
	}
	k.remove(upload)
	return nil, k.removePrefix(k.encodePartsPrefix(sequence), maxSourcePageRecords)
}

func (k *keyContext) requireUpload(sequence record.Sequence) (*mergedRecord, error) {
	upload, err := k.getRecord(k.encodeKey(record.KindUpload, sequence))
	if upload == nil && err == nil {
		err = ErrNoSuchUpload
	}
	return upload, err
}

func (k *keyContext) encodePartsPrefix(upload record.Sequence) []byte {
	return record.AppendKeySequence(k.encodePrefix(record.KindPart), upload)
}

// removePrefix deletes all of the key's records whose database keys start with prefix.
func (k *keyContext) removePrefix(prefix []byte, expectedCount int) error {
	return k.scanRecords(prefix, getPrefixEnd(prefix), expectedCount, func(merged *mergedRecord) bool {
		k.remove(merged)
		return true
	})
}
