package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

type updateRequest struct {
	catalog.UpdateRequest
	isLegalHoldReleased bool
}

func decodeUpdate(payload []byte) (update updateRequest, err error) {
	r := codec.NewReader(payload)
	update.UpdateRequest = catalog.UpdateRequest{Version: catalog.ReadSelector(r), BypassGovernance: r.Bool()}
	if r.Bool() {
		update.Tags = new(record.ReadPairs(r))
	}
	if r.Bool() {
		update.Retention = &catalog.Retention{Mode: record.ReadRetentionMode(r), RetainUntil: r.Varint()}
	}
	if r.Bool() {
		update.LegalHold = new(r.Bool())
	}
	update.isLegalHoldReleased = r.Len() > 0 && r.Bool() // the entries of 0.1.0 lack it
	return update, r.Finish()
}

func evaluateUpdate(k *keyContext, update updateRequest) ([]byte, error) {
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
	if allowed := k.grant.Version; !allowed.Sequence.IsZero() && !allowed.Matches(version.key.Sequence(), mutable.Revision) {
		return nil, catalog.ErrSourceChanged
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
		mutable.LegalHold, mutable.IsLegalHoldReleased = *update.LegalHold, update.isLegalHoldReleased
	}
	k.replaceMutable(version, &mutable, nil)
	k.emitWriteEvent(update.getEventType(&k.origin))
	return k.describeVersion(version).Encode(), nil
}
