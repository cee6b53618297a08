package statemachine

import (
	"cmp"
	"fmt"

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
	latest, replaced record.Sequence
	value            record.Value
	summary          record.Summary
}

func decodeForeignAppend(payload []byte) (request foreignAppend, err error) {
	r := codec.NewReader(payload)
	request.latest, request.replaced = record.ReadSequence(r), record.ReadSequence(r)
	request.value, err = record.ParseNewValue(r.Rest())
	if err != nil {
		return request, cmp.Or(r.Err(), err)
	}
	request.summary = request.value.DecodeSummary()
	if foreign := request.summary.Foreign; foreign.Pass == 0 || request.value.IsNull() != (foreign.ID == "") {
		r.Failf("an imported version needs a pass, and either an ID or the null flag")
	}
	return request, r.Err()
}

func evaluateForeignAppend(k *keyContext, request foreignAppend) ([]byte, error) {
	value, foreign := request.value, request.summary.Foreign
	if err := cmp.Or(k.checkImportPass(foreign.Pass), k.checkBodySize(value.Size())); err != nil {
		return nil, err
	}
	latest, err := k.findLatestVersion()
	if err != nil {
		return nil, err
	}
	if latest == nil && !request.latest.IsZero() || latest != nil && latest.key.Sequence() != request.latest {
		return nil, fmt.Errorf("%w: the key has another latest version", catalog.ErrPreconditionFailed)
	}
	// A key never has two null versions, whatever the request names.
	replaced := catalog.Selector{Sequence: request.replaced}
	if value.IsNull() {
		replaced = catalog.Selector{Null: true}
	}
	if latest != nil && !replaced.IsLatest() {
		if err := k.removeForeign(replaced); err != nil {
			return nil, err
		}
	}
	stamped := value.Stamp(k.slot, request.summary.ModTime, value.IsNull(), k.location)
	k.writes = append(k.writes, stagedWrite{key: k.encodeKey(record.KindVersion, k.sequence), value: stamped})
	if foreign.ID != "" {
		// The key says everything. A marker is the shortest live value.
		k.insert(&record.Record{
			Identity: k.getAliasIdentity(foreign.ID, k.sequence), Immutable: record.Immutable{Marker: true},
		})
	}
	return k.describeInsert(), nil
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

// removeForeign deletes the selected version, if it exists. No version is tiered during its import.
func (k *keyContext) removeForeign(selector catalog.Selector) error {
	version, err := k.findVersion(selector)
	if version != nil {
		k.remove(version)
	}
	return err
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
