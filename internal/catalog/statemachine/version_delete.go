package statemachine

import (
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func decodeDelete(payload []byte) (catalog.DeleteRequest, error) {
	r := codec.NewReader(payload)
	request := catalog.DeleteRequest{
		Version: catalog.ReadSelector(r), Conditions: catalog.ReadConditions(r), BypassGovernance: r.Bool(),
	}
	return request, r.Finish()
}

func evaluateDelete(k *keyContext, request catalog.DeleteRequest) ([]byte, error) {
	selector, conditions := request.Version, request.Conditions
	if selector.IsLatest() {
		if k.bucket.Versioning != clustermap.VersioningOff {
			result, err := k.insertVersion(&record.Record{Immutable: record.Immutable{Marker: true}}, &conditions)
			k.emitDeleteEvent(result, true)
			return result.Encode(), err
		}
		selector.Null = true
	}
	if err := k.checkConditions(selector, &conditions); err != nil {
		return nil, err
	}
	result, err := k.deleteVersion(selector, request.BypassGovernance)
	// The event of a replaced null version would follow its successor's, with the same ID.
	if k.origin.EventType != clustermap.EventPut || k.formatVersion < clustermap.FormatVersion6 {
		k.emitDeleteEvent(result, false)
	}
	return result.Encode(), err
}

// deleteVersion permanently deletes the selected version, if it exists.
func (k *keyContext) deleteVersion(selector catalog.Selector, bypassGovernance bool) (catalog.WriteResult, error) {
	version, err := k.findVersion(selector)
	if version == nil {
		return catalog.WriteResult{Versioning: k.bucket.Versioning}, err
	}
	if selector.Null {
		if err := k.deleteOrphanedNullVersions(version, bypassGovernance); err != nil {
			return catalog.WriteResult{}, err
		}
	}
	return k.deleteRecord(version, bypassGovernance)
}

func (k *keyContext) deleteRecord(version *mergedRecord, bypassGovernance bool) (catalog.WriteResult, error) {
	if (k.grant.IsAppendOnly || k.reader.state.settings.IsAppendOnlyKey(k.AccessKey)) && !version.value.IsMarker() {
		return catalog.WriteResult{}, catalog.ErrAppendOnly
	}
	mutable, err := version.value.DecodeMutable()
	if err != nil {
		return catalog.WriteResult{}, err
	}
	if err := k.checkDeletable(&mutable, bypassGovernance); err != nil {
		return catalog.WriteResult{}, err
	}
	if k.bucket.ObjectLock.Enabled && !version.value.IsMarker() {
		if err := k.checkNoDeletionHold(); err != nil {
			return catalog.WriteResult{}, err
		}
	}
	if err := k.checkExpirable(version); err != nil {
		return catalog.WriteResult{}, err
	}
	k.remove(version)
	if mutable.IsTiered() {
		k.insertPendingDelete(version.key.Sequence(), mutable.Remote)
	}
	return k.describeVersion(version), nil
}

// insertPendingDelete records that a remote object of version must be deleted. Each call after an operation's first takes another position.
func (k *keyContext) insertPendingDelete(version record.Sequence, remote record.Remote) {
	sequence := k.sequence
	isInserted := func(write stagedWrite) bool {
		return write.key.Kind() == record.KindPendingDelete && write.value.IsLive()
	}
	if slices.ContainsFunc(k.writes, isInserted) {
		k.extraPositions++
		sequence.Position += uint64(k.extraPositions)
	}
	k.insert(&record.Record{
		Identity:  k.getIdentity(record.KindPendingDelete, sequence),
		Immutable: newPendingDeleteFields(k.formatVersion, k.now, version),
		Mutable:   record.Mutable{Remote: remote},
	})
}
