package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func decodeUpdate(payload []byte) (catalog.UpdateRequest, error) {
	r := codec.NewReader(payload)
	update := catalog.UpdateRequest{Version: catalog.ReadSelector(r), BypassGovernance: r.Bool()}
	if r.Bool() {
		update.Tags = new(record.ReadPairs(r))
	}
	if r.Bool() {
		update.Retention = &catalog.Retention{Mode: record.ReadRetentionMode(r), RetainUntil: r.Varint()}
	}
	if r.Bool() {
		update.LegalHold = new(r.Bool())
	}
	return update, r.Finish()
}

func evaluateUpdate(k *keyContext, update catalog.UpdateRequest) ([]byte, error) {
	if (update.Retention != nil || update.LegalHold != nil) && !k.bucket.ObjectLock.Enabled {
		return nil, catalog.ErrObjectLockDisabled
	}
	version, err := k.requireVersion(update.Version)
	if err != nil {
		return nil, err
	}
	if version.value.IsMarker() {
		return nil, catalog.ErrDeleteMarker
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
	return k.describeVersion(version).Encode(), nil
}
