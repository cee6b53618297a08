package catalog

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// DeleteVersion adds a marker or permanently deletes a version.
func (c *Client) DeleteVersion(ctx context.Context, request *DeleteRequest) (WriteResult, error) {
	call := keyCall{op: opDeleteVersion, target: request.Target}
	call.payload = request.Conditions.appendTo(request.Version.appendTo(make([]byte, 0, 32)))
	call.payload = codec.AppendBool(call.payload, request.BypassGovernance)
	if request.Conditions.isEmpty() {
		if call.oldestEpoch = request.Version.Sequence.Epoch; request.Version.IsLatest() {
			call.oldestEpoch = readsNoVersion
		}
	}
	return decodeWriteResult(c.callKey(ctx, &call))
}

func evaluateDelete(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	selector, conditions, bypassGovernance := readSelector(r), readConditions(r), r.Bool()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	if selector.IsLatest() {
		if k.bucket.Versioning != clustermap.VersioningOff {
			result, err := k.insertVersion(&record.Record{Immutable: record.Immutable{Marker: true}}, &conditions)
			return result.encode(), err
		}
		selector.Null = true
	}
	if err := k.checkConditions(selector, &conditions); err != nil {
		return nil, err
	}
	result, err := k.deleteVersion(selector, bypassGovernance)
	return result.encode(), err
}

// deleteVersion permanently deletes the selected version, if it exists.
func (k *keyContext) deleteVersion(selector Selector, bypassGovernance bool) (WriteResult, error) {
	version, err := k.findVersion(selector)
	if version == nil {
		return WriteResult{Versioning: k.bucket.Versioning}, err
	}
	mutable, err := version.value.DecodeMutable()
	if err != nil {
		return WriteResult{}, err
	}
	if err := k.checkDeletable(&mutable, bypassGovernance); err != nil {
		return WriteResult{}, err
	}
	k.remove(version)
	if mutable.IsTiered() {
		k.insertPendingDelete(mutable.Remote)
	}
	return k.describeVersion(version), nil
}

// insertPendingDelete records that a remote object must be deleted. An operation may call it once.
func (k *keyContext) insertPendingDelete(remote record.Remote) {
	k.insert(&record.Record{
		Identity:  k.getIdentity(record.KindPendingDelete, k.sequence),
		Immutable: record.Immutable{ModTime: k.now},
		Mutable:   record.Mutable{Remote: remote},
	})
}
