package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// A version and its alias move in different batches, and so do their tombstones. A set that loses changes can therefore
// leave a version in another set without its alias, or with an alias that is still deleted. After each such loss:
//
//   - Every set scans the versions that it stores, in sealed slots too, and adds each alias that it lacks.
//     Until it has, it cannot tell that an ID does not exist.
//   - An import adds the alias of each version, which may come from a set that has not scanned it.
//   - The tombstone of an alias still leads to its version, and its purge restores the alias if that is live.
//
// None of that costs anything in a cluster that has never had a loss.

// aliasScanLength bounds the versions that one view reads.
const aliasScanLength = 4096

var errAliasesUnchecked = errors.New("the index of version IDs is being checked after the loss of a set's changes")

// hasHadLoss reports whether any set of the cluster has ever lost changes.
func (s *setState) hasHadLoss() bool {
	return s.settings.GetTombstoneLossRevision() != 0 || s.UnheldLoss.HasLostEntries
}

func (s *setState) getLastLoss() catalog.LossID {
	return catalog.LossID{SettingsRevision: s.settings.GetTombstoneLossRevision(), AbandonmentEpoch: s.AbandonmentEpoch}
}

func (s *setState) hasUncheckedLoss() bool {
	return s.settings.GetTombstoneLossRevision() != 0 && s.AliasesCheckedAfter != s.getLastLoss()
}

// mayLackAliases also holds while the set's sources may not know of its loss.
func (s *setState) mayLackAliases() bool { return s.hasUncheckedLoss() || s.UnheldLoss.HasLostEntries }

// FindUncheckedLoss returns the last loss, unless the set has restored its aliases since.
func (s LocalReader) FindUncheckedLoss() (_ catalog.LossID, isFound bool) {
	state := s.store.state.Load()
	return state.getLastLoss(), state.hasUncheckedLoss()
}

// GetAliasScanCursor returns the key after which the scan that follows loss resumes, or nil.
func (s LocalReader) GetAliasScanCursor(loss catalog.LossID) record.Key {
	if progress := s.store.state.Load().AliasScan; progress != nil && progress.Loss == loss {
		return progress.LastKey
	}
	return nil
}

// encodeAliasKey returns the key of a version's alias, or nil if the record is no version that has one.
func encodeAliasKey(key record.Key, value record.Value) record.Key {
	if key.Kind() != record.KindVersion || !value.IsLive() || !value.IsImported() || !value.IsIntact() {
		return nil
	}
	externalID := value.DecodeSummary().External.ID
	if externalID == "" {
		return nil
	}
	identity := key.DecodeIdentity(value.Slot())
	identity.Kind, identity.AliasHash = record.KindAlias, record.HashExternalID(externalID)
	return identity.AppendKey(nil)
}

// ListMissingAliases returns the keys of the aliases that this replica lacks for its versions after the key after (nil for all).
// It reads a bounded number of versions, and returns the key after which to resume, or nil.
func (s LocalReader) ListMissingAliases(after record.Key) (missing []record.Key, resume record.Key, err error) {
	err = s.store.readView(func(view *reader) error {
		iterator := view.openIterator(nil, []byte{record.PartitionCount})
		defer view.closeIterator(iterator)
		var aliases []record.Key
		for valid, visitedCount := iterator.SeekGE(record.GetSuccessor(after)), 0; valid && resume == nil; {
			key := record.Key(iterator.Key())
			if bucket := view.state.settings.GetBucketSummary(key.Bucket()); key.Kind() != record.KindVersion || bucket.SequenceBase == 0 && !bucket.IsMirror {
				valid = iterator.SeekGE(record.GetPrefixEnd(key[:record.BucketPrefixBytes]))
				continue
			}
			if alias := encodeAliasKey(key, view.parseStored(key, iterator.Value())); alias != nil {
				aliases = append(aliases, alias)
			}
			if visitedCount++; visitedCount == aliasScanLength {
				resume = bytes.Clone(key)
			}
			valid = iterator.Next()
		}
		slices.SortFunc(aliases, func(a, b record.Key) int { return bytes.Compare(a, b) })
		isStored := make(map[string]bool, len(aliases))
		view.visitStored(aliases, func(key record.Key, _ record.Value) bool { isStored[string(key)] = true; return true })
		missing = slices.DeleteFunc(aliases, func(alias record.Key) bool { return isStored[string(alias)] })
		return nil
	})
	return missing, resume, err
}

func applyRestoreAliases(a *applyContext, command catalog.RestoreAliasesCommand) (struct{}, error) {
	for _, key := range command.Aliases {
		if key.Validate() != nil || key.Kind() != record.KindAlias {
			return struct{}{}, fmt.Errorf("%w: %x is not the key of an alias", catalog.ErrInvalidRequest, []byte(key))
		}
	}
	for _, key := range command.Aliases {
		a.restoreAlias(key)
	}
	if command.CheckedAfter != (catalog.LossID{}) {
		a.updateState(func(state *setState) { state.AliasesCheckedAfter, state.AliasScan = command.CheckedAfter, nil })
	} else if command.Progress != nil {
		a.updateState(func(state *setState) { state.AliasScan = command.Progress })
	}
	return struct{}{}, nil
}

// restoreAlias stores the alias with key, if the set has its version, and neither the alias nor its tombstone.
func (a *applyContext) restoreAlias(key record.Key) {
	versionKey := record.AppendKeySequence(bytes.Clone(key.ObjectPrefix()), key.Sequence())
	versionKey[1] = byte(record.KindVersion)
	if version := a.getStored(versionKey); version.IsLive() && a.state.Slots.GetState(version.Slot()).Status != catalog.SlotAbsent && !a.getStored(key).Exists() {
		a.putRecord(key, record.Value{}, newAliasValue(key.DecodeIdentity(version.Slot())))
	}
}

func newAliasValue(identity record.Identity) record.Value {
	return (&record.Record{Identity: identity, Immutable: record.Immutable{Marker: true}}).Encode()
}

// restoreImportedAliases follows the import of entries.
func (a *applyContext) restoreImportedAliases(entries []catalog.WalkEntry) {
	if a.isBulk = false; !a.state.hasHadLoss() {
		return
	}
	for _, entry := range entries {
		if alias := encodeAliasKey(entry.Key, entry.Value); alias != nil {
			a.restoreAlias(alias)
		}
	}
}

// findVersionOfDeletedAlias ends the search for externalID, after no live alias has led to it.
// last is as in getFirstStored, and the source records must cover its prefix.
func (k *keyContext) findVersionOfDeletedAlias(last record.Key, externalID string) (*mergedRecord, error) {
	state, prefix := k.reader.state, last.Prefix()
	if !state.hasHadLoss() {
		return nil, nil
	}
	var sequences []record.Sequence
	if first, _ := k.reader.getFirstStored(last); first != nil { // unlike the scan, that is prefetched
		k.reader.scan(prefix, last, func(key, _ []byte) bool {
			sequences = append(sequences, record.Key(key).Sequence())
			return true
		})
	}
	for _, page := range k.sourceRecords.pages {
		for _, entry := range page.entries[page.findEntry(prefix):page.findEntry(last)] {
			sequences = append(sequences, entry.key.Sequence())
		}
	}
	for _, sequence := range sequences {
		if version, err := k.getAliasedVersion(sequence, externalID); version != nil || err != nil {
			return version, err
		}
	}
	if state.mayLackAliases() {
		return nil, fmt.Errorf("%w: set %d: %w", catalog.ErrUnavailable, k.reader.store.set, errAliasesUnchecked)
	}
	return nil, nil
}

// checkAliasesReadable refuses a source read of the range at lower, if that has aliases and may lack one.
func (s *setState) checkAliasesReadable(lower []byte, set clustermap.SetID) error {
	if len(lower) > record.BucketPrefixBytes && record.Key(lower).Kind() == record.KindAlias && s.mayLackAliases() {
		return fmt.Errorf("%w: set %d: %w", catalog.ErrReplicaBehind, set, errAliasesUnchecked)
	}
	return nil
}
