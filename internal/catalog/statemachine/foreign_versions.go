package statemachine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// An imported version has an ordinary sequence. If it also has a foreign ID, an alias record leads
// from the hash of that ID to the sequence. The alias is under the version's key and has the
// version's sequence, so it moves, and needs a tombstone, exactly when the version does. One entry
// creates both, and one entry deletes both.

func getImportOperation(op catalog.Opcode) operation {
	found := operation{isImport: true, minFormat: 2}
	switch op {
	case catalog.OpAppendForeign:
		found.keyWrite = newEntryHandler(decodeForeignAppend, evaluateForeignAppend)
	case catalog.OpChangeForeign:
		found.keyWrite = newEntryHandler(catalog.DecodeForeignChange, evaluateForeignChange)
	}
	return found
}

type foreignAppend struct {
	latest   record.Sequence
	versions []foreignVersion
}

type foreignVersion struct {
	replaced record.Sequence
	value    record.Value
	summary  record.Summary
}

func decodeForeignAppend(payload []byte) (request foreignAppend, err error) {
	r := codec.NewReader(payload)
	request.latest = record.ReadSequence(r)
	for nullCount := 0; r.Len() > 0; {
		version := foreignVersion{replaced: record.ReadSequence(r)}
		version.value, err = record.ParseNewValue(r.Bytes())
		if err != nil {
			return request, cmp.Or(r.Err(), err)
		}
		if version.summary = version.value.DecodeSummary(); version.value.IsNull() {
			nullCount++
		}
		foreign := &version.summary.Foreign
		if foreign.Pass == 0 || version.value.IsNull() != (foreign.ID == "") || nullCount > 1 {
			r.Failf("an imported version needs a pass, and either an ID or its key's only null flag")
		}
		request.versions = append(request.versions, version)
	}
	if count := len(request.versions); count == 0 || count > catalog.MaxForeignVersions {
		r.Failf("%d imported versions; expected 1 to %d", count, catalog.MaxForeignVersions)
	}
	return request, r.Err()
}

func evaluateForeignAppend(k *keyContext, request foreignAppend) ([]byte, error) {
	var bodyBytes int64
	for index := range request.versions {
		if err := k.checkImportPass(request.versions[index].summary.Foreign.Pass); err != nil {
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
		value = value.Stamp(k.slot, summary.ModTime, value.IsNull(), k.location.Slice(offset, value.StoredSize()))
		k.writes = append(k.writes, stagedWrite{key: k.encodeKey(record.KindVersion, sequence), value: value})
		if id := summary.Foreign.ID; id != "" { // an alias's key says everything, and a marker is the shortest value
			k.insert(&record.Record{Identity: k.getAliasIdentity(id, sequence), Immutable: record.Immutable{Marker: true}})
		}
		sequence.Position, offset = sequence.Position+1, offset+value.StoredSize()
	}
	k.extraPositions = len(request.versions) - 1
	return k.describeInsert(), nil
}

// removeReplaced deletes the older copies of versions, once each. No version is tiered during its import.
func (k *keyContext) removeReplaced(versions []foreignVersion) error {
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

func evaluateForeignChange(k *keyContext, change catalog.ForeignChange) ([]byte, error) {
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
	return nil
}

func (k *keyContext) getAliasIdentity(foreignID string, sequence record.Sequence) record.Identity {
	identity := k.getIdentity(record.KindAlias, sequence)
	identity.AliasHash = record.HashForeignID(foreignID)
	return identity
}

// removeAlias deletes the alias of an imported version that is being removed. It needs
// no source: the tombstone covers the alias wherever it is.
func (k *keyContext) removeAlias(version *mergedRecord) {
	foreignID := version.value.DecodeSummary().Foreign.ID
	if foreignID == "" {
		return
	}
	identity := k.getAliasIdentity(foreignID, version.key.Sequence())
	alias := mergedRecord{key: identity.AppendKey(nil)}
	alias.stored = k.reader.getStored(alias.key)
	if alias.stored.Exists() || k.mayBeOnSource(identity.Sequence) {
		k.remove(&alias)
	}
}

// findForeignVersion returns the live version with a foreign ID, or nil.
func (k *keyContext) findForeignVersion(foreignID string) (*mergedRecord, error) {
	identity := k.getAliasIdentity(foreignID, record.Sequence{})
	prefix := identity.AppendKeyPrefix(nil)
	var sequences []record.Sequence
	err := k.scanRecords(prefix, record.GetPrefixEnd(prefix), 2, func(alias *mergedRecord) bool {
		sequences = append(sequences, alias.key.Sequence())
		return true
	})
	if err != nil {
		return nil, err
	}
	for _, sequence := range sequences {
		version, err := k.getRecord(k.encodeKey(record.KindVersion, sequence))
		// A corrupt version may have lost its ID. It must give its error, not "not found".
		if err != nil || version != nil && (version.value.IsPlaceholder() || !version.value.IsIntact() ||
			version.value.DecodeSummary().Foreign.ID == foreignID) {
			return version, err
		}
	}
	return nil, nil
}
