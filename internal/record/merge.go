package record

import (
	"bytes"
	"errors"
	"fmt"
)

// ErrConflict means that two intact records with one identity are not equivalent.
var ErrConflict = errors.New("records conflict")

// Merge combines a set's own record with another set's record of the same identity.
// Either may be the zero Value. A tombstone wins; otherwise the higher revision's
// mutable part wins and decides whether a body should exist. A copy that fails
// its own digest loses, and so does a placeholder.
//
// If a body should exist, the result has local's location, or else incoming's. A
// caller that stores the result must first remove or replace incoming's location.
// Apart from the location, Merge is commutative, associative and idempotent.
func Merge(local, incoming Value) (Value, error) {
	switch {
	case local.IsTombstone():
		return local, nil
	case incoming.IsTombstone():
		return incoming, nil
	}
	hasLocal, hasIncoming := local.Exists() && local.IsIntact(), incoming.Exists() && incoming.IsIntact()
	switch {
	case hasLocal && hasIncoming && local.IsPlaceholder() == incoming.IsPlaceholder():
		return mergeIntact(local, incoming)
	case hasLocal && (!hasIncoming || incoming.IsPlaceholder()):
		return local, nil
	case hasIncoming:
		return incoming, nil
	case local.Exists() || incoming.Exists():
		return Value{}, ErrCorrupt
	}
	return Value{}, nil
}

func mergeIntact(local, incoming Value) (Value, error) {
	if !bytes.Equal(local.data[:local.immutableEnd], incoming.data[:incoming.immutableEnd]) {
		return Value{}, fmt.Errorf("%w: the immutable parts differ", ErrConflict)
	}
	order := local.Revision().Compare(incoming.Revision())
	if order == 0 && !bytes.Equal(local.getMutableSection(), incoming.getMutableSection()) {
		return Value{}, fmt.Errorf("%w: the mutable parts differ at revision %v", ErrConflict, local.Revision())
	}
	merged, bodyRecord := local.WithoutLocation(), local
	if order < 0 {
		merged = incoming.WithoutLocation()
	}
	if !local.HasLocation() {
		bodyRecord = incoming
	}
	if merged.NeedsBody() {
		merged.data = append(merged.data, bodyRecord.data[bodyRecord.locationStart:]...)
	}
	return merged, nil
}
