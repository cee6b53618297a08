package statemachine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

type putRequest struct {
	conditions catalog.Conditions
	value      record.Value
}

func decodePut(payload []byte) (put putRequest, err error) {
	r := codec.NewReader(payload)
	put.conditions = catalog.ReadConditions(r)
	put.value, err = record.ParseNewValue(r.Rest())
	if put.value.IsImported() {
		r.Failf("only an import creates a version with an external ID")
	}
	return put, cmp.Or(r.Err(), err)
}

func evaluatePut(k *keyContext, put putRequest) ([]byte, error) {
	result, err := k.insertEncodedVersion(put.value, k.location, &put.conditions)
	if err == nil {
		k.emitWriteEvent(getPutEventType(&k.origin))
	}
	return result.Encode(), err
}

// insertVersion makes version, which may be a marker, the key's latest if conditions
// hold. It decides the identity, ModTime and Null, applies the bucket's default
// retention, and deletes the previous null version if this one is null.
func (k *keyContext) insertVersion(
	version *record.Record, conditions *catalog.Conditions,
) (catalog.WriteResult, error) {
	return k.insertEncodedVersion(version.Encode(), version.Location, conditions)
}

func (k *keyContext) insertEncodedVersion(
	value record.Value, location record.Location, conditions *catalog.Conditions,
) (catalog.WriteResult, error) {
	if bodySize := location.Size(); !value.IsLive() || !value.IsTiered() && bodySize != value.StoredSize() {
		return catalog.WriteResult{}, fmt.Errorf("%w: version of %d stored bytes has a body of %d bytes",
			catalog.ErrInvalidRequest, value.StoredSize(), bodySize)
	}
	if err := k.checkConditions(catalog.Selector{}, conditions); err != nil {
		return catalog.WriteResult{}, err
	}
	value, err := k.addDefaultRetention(value)
	if err != nil {
		return catalog.WriteResult{}, err
	}
	isNull := k.bucket.Versioning != clustermap.VersioningEnabled
	if isNull {
		if _, err := k.deleteVersion(catalog.Selector{Null: true}, false); err != nil {
			return catalog.WriteResult{}, err
		}
	}
	identity, keyStart := k.getIdentity(record.KindVersion, k.sequence), len(k.writeArena)
	k.writeArena = identity.AppendKey(k.writeArena)
	write := stagedWrite{key: slices.Clip(k.writeArena[keyStart:])}
	k.writeArena, write.value = value.AppendWithOwnerFields(k.writeArena, k.slot, k.now, isNull, location)
	k.writes = append(k.writes, write)
	return catalog.WriteResult{
		Sequence: k.sequence, Null: isNull, Marker: value.IsMarker(), ModTime: k.now, Versioning: k.bucket.Versioning,
	}, nil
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
func (k *keyContext) describeVersion(version *mergedRecord) catalog.WriteResult {
	return describeRecord(version.key, version.value, k.bucket.Versioning)
}

func describeRecord(key record.Key, value record.Value, versioning clustermap.Versioning) catalog.WriteResult {
	summary := value.DecodeSummary()
	return catalog.WriteResult{
		Sequence: key.Sequence(), Null: value.IsNull(), Marker: value.IsMarker(), ModTime: summary.ModTime,
		Versioning: versioning, ExternalID: summary.External.ID,
	}
}
