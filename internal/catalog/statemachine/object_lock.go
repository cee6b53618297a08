package statemachine

import (
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// applyLockDefaults gives a new version without a retention period the bucket's default.
func (k *keyContext) applyLockDefaults(mutable *record.Mutable) error {
	lock, hasRetention := k.bucket.ObjectLock, mutable.RetentionMode != clustermap.RetentionNone
	if !lock.Enabled && (hasRetention || mutable.LegalHold) {
		return catalog.ErrObjectLockDisabled
	}
	if lock.Enabled && !hasRetention && lock.DefaultMode != clustermap.RetentionNone {
		mutable.RetentionMode = lock.DefaultMode
		mutable.RetainUntil = time.Unix(0, k.now).UTC().AddDate(lock.DefaultYears, 0, lock.DefaultDays).UnixMilli()
	}
	return nil
}

func (k *keyContext) checkDeletable(mutable *record.Mutable, bypassGovernance bool) error {
	if mutable.LegalHold {
		return fmt.Errorf("%w: it has a legal hold", catalog.ErrObjectLocked)
	}
	return k.checkRetentionChange(mutable, catalog.Retention{}, bypassGovernance)
}

// checkRetentionChange allows an active retention period only to be extended in the
// same mode, unless its mode is governance and the request bypasses it.
func (k *keyContext) checkRetentionChange(
	mutable *record.Mutable, next catalog.Retention, bypassGovernance bool,
) error {
	switch {
	case mutable.RetentionMode == clustermap.RetentionNone,
		mutable.RetainUntil <= k.now/int64(time.Millisecond),
		mutable.RetentionMode == next.Mode && next.RetainUntil >= mutable.RetainUntil,
		mutable.RetentionMode == clustermap.RetentionGovernance && bypassGovernance:
		return nil
	}
	return fmt.Errorf("%w: it is retained until %s", catalog.ErrObjectLocked,
		time.UnixMilli(mutable.RetainUntil).UTC().Format(time.RFC3339))
}
