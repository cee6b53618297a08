package statemachine

import (
	"cmp"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func decodeNewRecord(data []byte) (record.Record, error) {
	value, err := record.ParseNewValue(data)
	if err != nil {
		return record.Record{}, err
	}
	return value.Decode()
}

func evaluateCreateUpload(k *keyContext, upload record.Record) ([]byte, error) {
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
	return catalog.WriteResult{Sequence: k.sequence, ModTime: k.now, Versioning: k.bucket.Versioning}.Encode()
}

func decodePutPart(payload []byte) (record.Record, error) {
	r := codec.NewReader(payload)
	upload, number := record.ReadSequence(r), r.Uint16()
	part, err := decodeNewRecord(r.Rest())
	part.Upload, part.PartNumber = upload, number
	return part, cmp.Or(r.Err(), err)
}

func evaluatePutPart(k *keyContext, part record.Record) ([]byte, error) {
	identity := k.getIdentity(record.KindPart, k.sequence)
	identity.Upload, identity.PartNumber = part.Upload, part.PartNumber
	err := k.checkBodySize(part.GetStoredSize())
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
		return fmt.Errorf("%w: record of %d stored bytes has a body of %d bytes", catalog.ErrInvalidRequest, expected, size)
	}
	return nil
}

func decodePullPart(payload []byte) (record.Identity, error) {
	r := codec.NewReader(payload)
	part := record.Identity{Upload: record.ReadSequence(r), PartNumber: r.Uint16(), Sequence: record.ReadSequence(r)}
	return part, r.Finish()
}

func evaluatePullPart(k *keyContext, pulled record.Identity) ([]byte, error) {
	identity := k.getIdentity(record.KindPart, pulled.Sequence)
	identity.Upload, identity.PartNumber = pulled.Upload, pulled.PartNumber
	part, err := k.getRecord(identity.AppendKey(nil))
	if part == nil || k.hasLocalBody(part) {
		return nil, err
	}
	k.replaceMutable(part, &record.Mutable{}, k.location)
	return nil, k.checkBodySize(part.value.StoredSize())
}

func (k *keyContext) hasLocalBody(merged *mergedRecord) bool {
	return !merged.value.NeedsBody() || merged.bodySet == k.reader.store.set
}

func decodeSequence(payload []byte) (record.Sequence, error) {
	r := codec.NewReader(payload)
	sequence := record.ReadSequence(r)
	return sequence, r.Finish()
}

func evaluateAbortUpload(k *keyContext, sequence record.Sequence) ([]byte, error) {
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
		err = catalog.ErrNoSuchUpload
	}
	return upload, err
}

func (k *keyContext) encodePartsPrefix(upload record.Sequence) []byte {
	return record.AppendKeySequence(k.encodePrefix(record.KindPart), upload)
}

// removePrefix deletes all of the key's records whose database keys start with prefix.
func (k *keyContext) removePrefix(prefix []byte, expectedCount int) error {
	return k.scanRecords(prefix, record.GetPrefixEnd(prefix), expectedCount, func(merged *mergedRecord) bool {
		k.remove(merged)
		return true
	})
}
