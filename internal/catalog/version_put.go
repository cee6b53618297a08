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
	version, err := value.Decode()
	if err != nil {
		return nil, err
	}
	version.Location = k.location
	result, err := k.insertVersion(&version, &conditions)
	return result.encode(), err
}

// insertVersion makes version, which may be a marker, the key's latest if conditions
// hold. It sets the identity, ModTime and Null, applies the bucket's default
// retention, and deletes the previous null version if this one is null.
func (k *keyContext) insertVersion(version *record.Record, conditions *Conditions) (WriteResult, error) {
	if bodySize := version.Location.Size(); version.Tombstone || !version.IsTiered() && bodySize != version.Size {
		return WriteResult{}, fmt.Errorf("%w: version of %d bytes has a body of %d bytes", ErrInvalidRequest, version.Size, bodySize)
	}
	if err := k.checkConditions(Selector{}, conditions); err != nil {
		return WriteResult{}, err
	}
	version.Identity = k.getIdentity(record.KindVersion, k.sequence)
	version.ModTime, version.Null = k.now, k.bucket.Versioning != clustermap.VersioningEnabled
	if !version.Marker {
		if err := k.applyLockDefaults(&version.Mutable); err != nil {
			return WriteResult{}, err
		}
	}
	if version.Null {
		if _, err := k.deleteVersion(Selector{Null: true}, false); err != nil {
			return WriteResult{}, err
		}
	}
	k.insert(version)
	return WriteResult{k.sequence, version.Null, version.Marker, version.ModTime, k.bucket.Versioning}, nil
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
