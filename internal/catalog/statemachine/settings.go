package statemachine

import (
	"cmp"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

func applySettingsDocument(a *applyContext, document settings.SetDocument) (struct{}, error) {
	if document.Revision <= a.state.settings.Revision {
		return struct{}{}, nil
	}
	next, err := document.BuildSettings()
	if err != nil {
		return struct{}{}, err
	}
	a.deleteSettings()
	a.updateState(func(state *setState) { state.settings = next })
	a.setJSON(encodeSettingsKey(nil), &document)
	return struct{}{}, nil
}

func decodeSettingsDelta(payload []byte) (*settings.Delta, error) {
	delta, err := settings.DecodeDelta(payload)
	if err != nil {
		return nil, err
	}
	return delta, delta.CheckSetDelta()
}

func applySettingsDelta(a *applyContext, delta *settings.Delta) ([]byte, error) {
	if delta.Target.Revision <= a.state.settings.Revision {
		return nil, nil
	}
	next, err := a.state.settings.ApplyDelta(delta)
	if err == nil && delta.ReplacesAll() { // No change deletes a key, so only another history can lack one.
		err = cmp.Or(a.checkRevocationsPreserved(next), a.state.settings.CheckKeysPreserved(next))
	}
	if err != nil {
		return nil, err
	}
	if a.dropSettingsPages(); delta.ReplacesAll() {
		a.deleteSettings()
	}
	for key, value := range delta.ListRecords() {
		if value == nil {
			a.delete(encodeSettingsKey(key))
		} else {
			a.set(encodeSettingsKey(key), value)
		}
	}
	for range settings.DeletionHolds.ListChanged(next, a.state.settings) { // A restored source may bring deleted versions back.
		a.deletedRanges.clear()
		a.store.readerDeletedRanges.clear()
	}
	if next.HasDiscarded(a.state.settings) {
		a.recordLoss(func(loss *clustermap.CatalogLoss) { loss.HasLostSettings = true })
	}
	a.updateState(func(state *setState) { state.settings = next })
	return nil, nil
}

// checkRevocationsPreserved returns ErrRevocationLost if next revives access keys or policies, which ListEncryptionKeys then names.
func (a *applyContext) checkRevocationsPreserved(next *settings.Settings) error {
	if a.formatVersion < clustermap.FormatVersion6 {
		return nil
	}
	lost := a.state.settings.FindLostAccess(next)
	if a.store.lostAccess.Store(&lost); len(lost.RevokedKeyIDs) > 0 {
		return fmt.Errorf("%w: %s", settings.ErrRevocationLost, lost.RevokedKeyIDs[0])
	} else if len(lost.AccessChanges) > 0 {
		return fmt.Errorf("%w: %s", settings.ErrRevocationLost, lost.AccessChanges[0].Subject)
	}
	return nil
}

// encodeSettingsKey returns the database key of a record of the settings. That of their document is the bare prefix.
func encodeSettingsKey(recordKey []byte) []byte { return append([]byte{prefixSettings}, recordKey...) }

// deleteSettings deletes the stored form of the present settings.
func (a *applyContext) deleteSettings() {
	if !a.state.settings.HasDigest() {
		a.delete(encodeSettingsKey(nil))
		return
	}
	for _, key := range a.state.settings.ListRecordKeys() {
		a.delete(encodeSettingsKey(key))
	}
}

func (r *reader) loadSettings() (loaded *settings.Settings) {
	var document settings.SetDocument
	var err error
	if r.getJSON(encodeSettingsKey(nil), &document); document.Revision > 0 {
		loaded, err = document.BuildSettings()
	} else {
		loaded, err = settings.LoadRecords(func(yield func(key, value []byte) bool) {
			r.scan(encodeSettingsKey([]byte{0}), []byte{prefixSettings + 1}, func(key, value []byte) bool { return yield(key[1:], value) })
		})
	}
	r.check(err)
	return loaded
}

// GetSettingsVersion returns the version of the locally applied settings.
func (s *Store) GetSettingsVersion() settings.Version { return s.state.Load().settings.Version }

// checkSettingsRevision returns ErrStaleSettings unless the set has at least the required revision.
func (s *setState) checkSettingsRevision(required uint64) error {
	if s.settings.Revision < required {
		return fmt.Errorf("%w: it has revision %d and needs %d", catalog.ErrStaleSettings, s.settings.Revision, required)
	}
	return nil
}

// FindLostAccess compares the locally applied settings with next.
func (s *Store) FindLostAccess(next *settings.Settings) settings.RecoverKeys {
	return s.state.Load().settings.FindLostAccess(next)
}

// ListEncryptionKeys returns the wrapped keys of the locally applied settings, and the lost changes for which it has last refused others.
func (s *Store) ListEncryptionKeys() settings.RecoverKeys {
	held := settings.RecoverKeys{Keys: s.state.Load().settings.ListWrappedKeys()}
	if lost := s.lostAccess.Load(); lost != nil {
		held.RevokedKeyIDs, held.AccessChanges = lost.RevokedKeyIDs, lost.AccessChanges
	}
	return held
}

func serveListEncryptionKeys(s *Store, _ struct{}) (settings.RecoverKeys, error) {
	return s.ListEncryptionKeys(), nil
}
