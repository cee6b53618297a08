package catalogclient

import (
	"context"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// CommitUpload atomically replaces an upload and all its parts by a version that
// points to the listed parts' bytes. It fails with ErrPartNotLocal while one of them
// is on a source. Repeating a successful request returns the same version.
func (c *ObjectClient) CommitUpload(
	ctx context.Context, request *catalog.CompleteRequest,
) (result catalog.PutResult, err error) {
	for index := 1; index < len(request.Parts); index++ {
		if previous, number := request.Parts[index-1].Number, request.Parts[index].Number; number <= previous {
			return result, fmt.Errorf("%w: part %d follows part %d", catalog.ErrInvalidPartOrder, number, previous)
		}
	}
	reply, err := c.callKey(ctx, &keyCall{
		op: catalog.OpCompleteUpload, target: request.Target, payload: request.Encode(),
	})
	if err != nil {
		return result, err
	}
	r := codec.NewReader(reply)
	result.ETag, result.Size, result.Checksum = r.String(), r.Size(), catalog.ReadChecksum(r)
	result.WriteResult, err = catalog.DecodeWriteResult(r.Rest(), r.Err())
	if err != nil {
		return result, err
	}
	// The owner has made this check unless the request is a repetition, which has no effect.
	return result, request.CheckResult(result.Size, result.Checksum)
}

// CreateUpload opens a multipart upload and returns its sequence. checksum has the
// Algorithm and Composite of the future version.
func (c *ObjectClient) CreateUpload(
	ctx context.Context, target catalog.Target, attributes catalog.Attributes, checksum record.Checksum,
) (record.Sequence, error) {
	upload := record.Record{
		Immutable: record.Immutable{Headers: attributes.Headers, Checksum: checksum}, Mutable: attributes.Mutable,
	}
	upload.Transform.Key = attributes.EncryptionKey
	if err := c.checkStorable(&upload.Immutable); err != nil {
		return record.Sequence{}, err
	}
	result, err := catalog.DecodeWriteResult(c.callKey(ctx, &keyCall{
		op: catalog.OpCreateUpload, target: target, payload: upload.AppendValue(nil), commutes: true,
	}))
	return result.Sequence, err
}

// PutPart stores request's immutable part and body as a part of an upload, replacing any with that number.
func (c *ObjectClient) PutPart(
	ctx context.Context, request *catalog.PutRequest, upload record.Sequence, number uint16,
) (catalog.WriteResult, error) {
	if err := c.checkStorable(&request.Immutable); err != nil {
		return catalog.WriteResult{}, err
	}
	part := record.Record{Immutable: request.Immutable}
	name := codec.AppendUint16(record.AppendSequence(nil, upload), number)
	return catalog.DecodeWriteResult(c.callKey(ctx, &keyCall{
		op: catalog.OpPutPart, target: request.Target, scope: xxh3.Hash(name), payload: part.AppendValue(name), body: request.Body,
	}))
}

// PullPart gives the owner a verified copy of the body of a part that is on a source.
// It does nothing if the part has moved or was deleted meanwhile.
func (c *ObjectClient) PullPart(ctx context.Context, part *record.Identity, body catalog.Body) error {
	payload := record.AppendSequence(codec.AppendUint16(record.AppendSequence(nil, part.Upload), part.PartNumber),
		part.Sequence)
	_, err := c.callKey(ctx, &keyCall{
		op: catalog.OpPullPart, target: catalog.Target{Bucket: part.Bucket, Key: part.Key}, payload: payload,
		body: body, commutes: true,
	})
	return err
}

// DropLostPart deletes a part whose body bodySet has lost, unless its owner has a copy. It may be repeated.
func (c *ObjectClient) DropLostPart(ctx context.Context, part *record.Identity, bodySet clustermap.SetID) error {
	payload := record.AppendSequence(codec.AppendUint16(record.AppendSequence(nil, part.Upload), part.PartNumber), part.Sequence)
	_, err := c.callKey(ctx, &keyCall{
		op: catalog.OpDropLostPart, target: catalog.Target{Bucket: part.Bucket, Key: part.Key}, payload: codec.AppendUint32(payload, uint32(bodySet)),
		commutes: true,
	})
	return err
}

// ListParts returns an upload's record and a page of its parts.
func (c *ObjectClient) ListParts(
	ctx context.Context, request *catalog.ListPartsRequest,
) (page *catalog.PartsPage, err error) {
	page = &catalog.PartsPage{}
	if request.MaxParts > 0 && request.AfterPart < math.MaxUint16 {
		first := c.getIdentity(request.Target, record.KindPart, record.Sequence{})
		first.Upload, first.PartNumber = request.Upload, uint16(max(0, request.AfterPart)+1)
		upper := record.GetPrefixEnd(record.AppendKeySequence(first.AppendObjectPrefix(nil), request.Upload))
		if page.Parts, err = c.readRecords(ctx, request.Target, first.AppendKeyPrefix(nil), upper,
			request.MaxParts+1); err != nil {
			return nil, err
		}
		page.IsTruncated = len(page.Parts) > request.MaxParts
		if page.IsTruncated {
			page.Parts = page.Parts[:request.MaxParts]
		}
	}
	// An upload that is open after its parts were read was open while they were read.
	upload, err := c.readRecord(ctx, request.Target, record.KindUpload, request.Upload)
	if err != nil {
		return nil, err
	}
	if upload == nil {
		return nil, catalog.ErrNoSuchUpload
	}
	page.Upload = upload.Record
	return page, nil
}

// AbortUpload deletes an upload and its parts. It also works in a deleted bucket.
func (c *ObjectClient) AbortUpload(ctx context.Context, target catalog.Target, upload record.Sequence) error {
	_, err := c.callKey(ctx, &keyCall{
		op: catalog.OpAbortUpload, target: target, payload: record.AppendSequence(nil, upload), commutes: true,
	})
	return err
}
