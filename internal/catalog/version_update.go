package catalog

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// UpdateVersion changes a version's tags, retention or legal hold. A marker gives ErrDeleteMarker.
func (c *Client) UpdateVersion(ctx context.Context, request *UpdateRequest) (WriteResult, error) {
	payload := codec.AppendBool(request.Version.appendTo(nil), request.BypassGovernance)
	payload = appendOptional(payload, request.Tags, record.AppendPairs)
	payload = appendOptional(payload, request.Retention, func(dst []byte, retention Retention) []byte {
		return codec.AppendVarint(append(dst, byte(retention.Mode)), retention.RetainUntil)
	})
	payload = appendOptional(payload, request.LegalHold, codec.AppendBool)
	call := keyCall{op: opUpdateVersion, target: request.Target, payload: payload, oldestEpoch: request.Version.Sequence.Epoch}
	return decodeWriteResult(c.callKey(ctx, &call))
}

func decodeUpdate(payload []byte) (UpdateRequest, error) {
	r := codec.NewReader(payload)
	update := UpdateRequest{Version: readSelector(r), BypassGovernance: r.Bool()}
	if r.Bool() {
		update.Tags = new(record.ReadPairs(r))
	}
	if r.Bool() {
		update.Retention = &Retention{clustermap.RetentionMode(r.Byte()), r.Varint()}
	}
	if r.Bool() {
		update.LegalHold = new(r.Bool())
	}
	return update, r.Finish()
}

func evaluateUpdate(k *keyContext, payload []byte) ([]byte, error) {
	update, err := decodeUpdate(payload)
	if err != nil {
		return nil, err
	}
	if (update.Retention != nil || update.LegalHold != nil) && !k.bucket.ObjectLock.Enabled {
		return nil, ErrObjectLockDisabled
	}
	version, err := k.requireVersion(update.Version)
	if err != nil {
		return nil, err
	}
	if version.value.IsMarker() {
		return nil, ErrDeleteMarker
	}
	mutable, err := version.value.DecodeMutable()
	if err != nil {
		return nil, err
	}
	if update.Tags != nil {
		mutable.Tags = *update.Tags
	}
	if update.Retention != nil {
		if err := k.checkRetentionChange(&mutable, *update.Retention, update.BypassGovernance); err != nil {
			return nil, err
		}
		mutable.RetentionMode, mutable.RetainUntil = update.Retention.Mode, update.Retention.RetainUntil
	}
	if update.LegalHold != nil {
		mutable.LegalHold = *update.LegalHold
	}
	k.replaceMutable(version, &mutable, nil)
	return k.describeVersion(version).encode(), nil
}
