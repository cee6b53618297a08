package catalog

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// PutVersion creates a version.
func (c *Client) PutVersion(ctx context.Context, request *PutRequest) (WriteResult, error) {
	version := record.Record{Immutable: request.Immutable, Mutable: request.Mutable}
	call := keyCall{op: opPutVersion, target: request.Target, body: request.Body}
	call.payload = version.AppendValue(request.Conditions.appendTo(make([]byte, 0, 192)))
	if request.Conditions.isEmpty() {
		call.oldestEpoch = readsNoVersion
	}
	return decodeWriteResult(c.callKey(ctx, &call))
}

func evaluatePut(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	conditions := readConditions(r)
	value, err := record.ParseValue(r.Rest())
	if err != nil {
		return nil, err
	}
	result, err := k.insertEncodedVersion(value, k.location, &conditions)
	return result.encode(), err
}

// insertVersion makes version, which may be a marker, the key's latest if conditions
// hold. It decides the identity, ModTime and Null, applies the bucket's default
// retention, and deletes the previous null version if this one is null.
func (k *keyContext) insertVersion(version *record.Record, conditions *Conditions) (WriteResult, error) {
	return k.insertEncodedVersion(version.Encode(), version.Location, conditions)
}

func (k *keyContext) insertEncodedVersion(value record.Value, location record.Location, conditions *Conditions) (WriteResult, error) {
	if bodySize := location.Size(); !value.IsLive() || !value.IsTiered() && bodySize != value.Size() {
		return WriteResult{}, fmt.Errorf("%w: version of %d bytes has a body of %d bytes", ErrInvalidRequest, value.Size(), bodySize)
	}
	if err := k.checkConditions(Selector{}, conditions); err != nil {
		return WriteResult{}, err
	}
	value, err := k.addDefaultRetention(value)
	if err != nil {
		return WriteResult{}, err
	}
	isNull := k.bucket.Versioning != clustermap.VersioningEnabled
	if isNull {
		if _, err := k.deleteVersion(Selector{Null: true}, false); err != nil {
			return WriteResult{}, err
		}
	}
	k.writes = append(k.writes, stagedWrite{key: k.encodeKey(record.KindVersion, k.sequence), value: value.Stamp(k.slot, k.now, isNull, location)})
	return WriteResult{k.sequence, isNull, value.IsMarker(), k.now, k.bucket.Versioning}, nil
}

// addDefaultRetention is applyLockDefaults for an encoded version. It also checks the value's digests.
func (k *keyContext) addDefaultRetention(value record.Value) (record.Value, error) {
	mutable, err := value.DecodeMutable()
	if err != nil || value.IsMarker() {
		return value, err
	}
	requestedMode := mutable.RetentionMode
	if err := k.applyLockDefaults(&mutable); err != nil || mutable.RetentionMode == requestedMode {
		return value, err
	}
	return value.WithMutable(&mutable), nil
}

// describeVersion returns the result of a write that changed or deleted version.
func (k *keyContext) describeVersion(version *mergedRecord) WriteResult {
	value := version.value
	return WriteResult{version.key.Sequence(), value.IsNull(), value.IsMarker(), value.DecodeSummary().ModTime, k.bucket.Versioning}
}

func (r WriteResult) encode() []byte { return r.appendTo(make([]byte, 0, 32)) }

func (r WriteResult) appendTo(dst []byte) []byte {
	dst = codec.AppendBool(codec.AppendBool(record.AppendSequence(dst, r.Sequence), r.Null), r.Marker)
	return append(codec.AppendUint64(dst, uint64(r.ModTime)), byte(r.Versioning))
}

func readWriteResult(r *codec.Reader) WriteResult {
	return WriteResult{record.ReadSequence(r), r.Bool(), r.Bool(), int64(r.Uint64()), clustermap.Versioning(r.Byte())}
}

func decodeWriteResult(reply []byte, err error) (WriteResult, error) {
	if err != nil {
		return WriteResult{}, err
	}
	r := codec.NewReader(reply)
	result := readWriteResult(r)
	return result, r.Finish()
}
