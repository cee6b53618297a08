package statemachine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// An imported version has an ordinary sequence. If it also has an external ID, an alias record leads
// from the hash of that ID to the sequence. The alias is under the version's key and has the
// version's sequence, so it moves, and needs a tombstone, exactly when the version does. One entry
// creates both, and one entry deletes both. For the loss of one of them, see lost_aliases.go.

func getImportOperation(op catalog.Opcode) operation {
	found := operation{isImport: true, minFormat: 2}
	switch op {
	case catalog.OpAppendExternal:
		found.keyWrite = newEntryHandler(decodeExternalAppend, evaluateExternalAppend)
	case catalog.OpChangeExternal:
		found.keyWrite = newEntryHandler(catalog.DecodeExternalChange, evaluateExternalChange)
	}
	return found
}

type externalAppend struct {
	latest   record.Sequence
	versions []externalVersion
}

type externalVersion struct {
	replaced record.Sequence
	value    record.Value
	summary  record.Summary
}

func decodeExternalAppend(payload []byte) (request externalAppend, err error) {
	r := codec.NewReader(payload)
	request.latest = record.ReadSequence(r)
	for nullCount := 0; r.Len() > 0; {
		version := externalVersion{replaced: record.ReadSequence(r)}
		version.value, err = record.ParseNewValue(r.Bytes())
		if err != nil {
			return request, cmp.Or(r.Err(), err)
		}
		if version.summary = version.value.DecodeSummary(); version.value.IsNull() {
			nullCount++
		}
		external := &version.summary.External
		if external.Pass == 0 || version.value.IsNull() != (external.ID == "") || nullCount > 1 {
			r.Failf("an imported version needs a pass, and either an ID or its key's only null flag")
		}
		request.versions = append(request.versions, version)
	}
	if count := len(request.versions); count == 0 || count > catalog.MaxExternalVersions {
		r.Failf("%d imported versions; expected 1 to %d", count, catalog.MaxExternalVersions)
	}
	return request, r.Err()
}

func evaluateExternalAppend(k *keyContext, request externalAppend) ([]byte, error) {
	var bodyBytes int64
	for index := range request.versions {
		if err := k.checkImportPass(request.versions[index].summary.External.Pass); err != nil {
			return nil, err
		}
		bodyBytes += request.versions[index].value.StoredSize()
	}
	if err := k.checkBodySize(bodyBytes); err != nil {
		return nil, err
	}
	latest, err := k.findLatestVersion()
	if err != nil {
		return nil, err
	}
	if latest == nil && !request.latest.IsZero() || latest != nil && latest.key.Sequence() != request.latest {
		return nil, fmt.Errorf("%w: the key has another latest version", catalog.ErrPreconditionFailed)
	}
	if latest != nil {
		if err := k.removeReplaced(request.versions); err != nil {
			return nil, err
		}
	}
	sequence, offset := k.sequence, int64(0)
	for index := range request.versions {
		value, summary := request.versions[index].value, &request.versions[index].summary
		value = value.WithOwnerFields(k.slot, summary.ModTime, value.IsNull(), k.location.Slice(offset, value.StoredSize()))
		k.writes = append(k.writes, stagedWrite{key: k.encodeKey(record.KindVersion, sequence), value: value})
		if id := summary.External.ID; id != "" { // an alias's key says everything, and a marker is the shortest value
			k.insert(&record.Record{Identity: k.getAliasIdentity(id, sequence), Immutable: record.Immutable{Marker: true}})
		}
		sequence.Position, offset = sequence.Position+1, offset+value.StoredSize()
	}
	k.extraPositions = len(request.versions) - 1
	return k.describeInsert(), nil
}

// removeReplaced deletes the older copies of versions, once each. No version is tiered during its import.
func (k *keyContext) removeReplaced(versions []externalVersion) error {
	var removed []record.Sequence
	for index := range versions {
		selector := catalog.Selector{Sequence: versions[index].replaced}
		if versions[index].value.IsNull() { // a key never has two, whatever the request names
			selector = catalog.Selector{Null: true}
		}
		if selector.IsLatest() {
			continue
		}
		replaced, err := k.findVersion(selector)
		if err != nil {
			return err
		}
		if replaced != nil && !slices.Contains(removed, replaced.key.Sequence()) {
			k.remove(replaced)
			removed = append(removed, replaced.key.Sequence())
		}
	}
	return nil
}

func evaluateExternalChange(k *keyContext, change catalog.ExternalChange) ([]byte, error) {
	if err := k.checkImportPass(change.Pass); err != nil {
		return nil, err
	}
	version, err := k.getRecord(k.encodeKey(record.KindVersion, change.Version))
	switch {
	case err != nil:
		return nil, err
	case version == nil:
		return nil, fmt.Errorf("%w: the version does not exist", catalog.ErrPreconditionFailed)
	case change.Mutable == nil:
		k.remove(version)
	default:
		k.replaceMutable(version, change.Mutable, nil)
	}
	return nil, nil
}

func (k *keyContext) checkImportPass(pass uint32) error {
	if pass == 0 || pass != k.bucket.ImportPass {
		return fmt.Errorf("%w: pass %d", catalog.ErrImportFenced, pass)
	}
	// The control group may have lost the end of this import, after which its source may have been emptied.
	if state := k.reader.state; state.UnheldLoss.HasLostSettings || settings.DeletionHolds.Get(state.settings, "0") != nil {
		return fmt.Errorf("%w: the control group has lost changes, and imports wait for `poolstore set release-hold control`", catalog.ErrObjectLocked)
	}
	return nil
}

func (k *keyContext) getAliasIdentity(externalID string, sequence record.Sequence) record.Identity {
	identity := k.getIdentity(record.KindAlias, sequence)
	identity.AliasHash = record.HashExternalID(externalID)
	return identity
}

// removeAlias deletes the alias of an imported version that is being removed. It needs
// no source: the tombstone covers the alias wherever it is.
func (k *keyContext) removeAlias(version *mergedRecord) {
	externalID := version.value.DecodeSummary().External.ID
	if externalID == "" {
		return
	}
	identity := k.getAliasIdentity(externalID, version.key.Sequence())
	alias := mergedRecord{key: identity.AppendKey(nil)}
	alias.stored = k.reader.getStored(alias.key)
	if alias.stored.Exists() || k.mayBeOnSource(identity.Sequence) {
		k.remove(&alias)
	}
}

// findExternalVersion returns the live version with an external ID, or nil.
func (k *keyContext) findExternalVersion(externalID string) (*mergedRecord, error) {
	identity := k.getAliasIdentity(externalID, record.Sequence{})
	last := identity.AppendKey(nil)
	if len(k.slotState.Sources) == 0 { // a second alias with that hash is rare
		alias, err := k.findFirstRecord(last)
		if err != nil {
			return nil, err
		} else if alias == nil {
			return k.findVersionOfDeletedAlias(last, externalID)
		}
		if version, err := k.getAliasedVersion(alias.key.Sequence(), externalID); version != nil || err != nil {
			return version, err
		}
	}
	var sequences []record.Sequence
	err := k.scanRecords(last.Prefix(), record.GetPrefixEnd(last.Prefix()), 2, func(alias *mergedRecord) bool {
		sequences = append(sequences, alias.key.Sequence())
		return true
	})
	if err != nil {
		return nil, err
	}
	for _, sequence := range sequences {
		if version, err := k.getAliasedVersion(sequence, externalID); version != nil || err != nil {
			return version, err
		}
	}
	return k.findVersionOfDeletedAlias(last, externalID)
}

// getAliasedVersion returns the live version with sequence, unless it has another ID than externalID.
func (k *keyContext) getAliasedVersion(sequence record.Sequence, externalID string) (*mergedRecord, error) {
	version, err := k.getRecord(k.encodeKey(record.KindVersion, sequence))
	// A corrupt version may have lost its ID. It must give its error, not "not found".
	if version != nil && !version.value.IsPlaceholder() && version.value.IsIntact() && version.value.DecodeSummary().External.ID != externalID {
		return nil, nil
	}
	return version, err
}
