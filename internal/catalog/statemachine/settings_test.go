package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func replaceKey(base *settings.Settings, format clustermap.FormatVersion, deletedID, addedID string) *settings.Settings {
	return settingstest.Update(base, format, func(change *settings.Change) {
		settings.Keys.Delete(change, deletedID)
		change.PutKey(clustermap.AccessKey{ID: addedID})
	})
}

func (s *testStore) applySettings(current *settings.Settings, held settings.Version) error {
	op, payload, err := catalog.EncodeSettings(current, held)
	require.NoError(s.t, err)
	entry, err := s.EncodeCommand(op, payload)
	if err != nil {
		return err
	}
	return s.applyAll(entry)[0].err
}

// requireSettings checks the store's memory, and its database through a snapshot.
func (s *testStore) requireSettings(expected *settings.Settings) {
	opened, err := s.OpenSnapshot()
	require.NoError(s.t, err)
	var stream bytes.Buffer
	_, err = opened.WriteTo(&stream)
	require.NoError(s.t, err)
	require.NoError(s.t, opened.Close())
	restored := openTestStore(s.t, drivetest.NewFS())
	require.NoError(s.t, restored.Restore(&stream))
	for _, store := range []*testStore{s, restored} {
		require.Equal(s.t, expected.Version, store.GetSettingsVersion())
		require.Equal(s.t, expected.BuildSetDocument(), store.state.Load().settings.BuildSetDocument())
	}
}

func TestSetAppliesADeltaOnlyToItsBase(t *testing.T) {
	s := openTestStore(t, drivetest.NewFS())
	document := replaceKey(nil, clustermap.FormatVersion4, "", "document")
	require.NoError(t, s.applySettings(document, settings.Version{}))
	s.requireSettings(document)

	common := replaceKey(document, clustermap.FormatVersion5, "document", "common")
	require.ErrorIs(t, s.applySettings(common, document.Version), catalog.ErrStaleSettings)
	require.NoError(t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion5)}).err)
	require.NoError(t, s.applySettings(common, document.Version))
	s.requireSettings(common)

	lost, kept := replaceKey(common, clustermap.FormatVersion5, "common", "lost"), replaceKey(common, clustermap.FormatVersion5, "", "kept")
	next := replaceKey(kept, clustermap.FormatVersion5, "", "next")
	require.NoError(t, s.applySettings(lost, common.Version))
	require.ErrorIs(t, s.applySettings(next, kept.Version), settings.ErrOtherBase)
	require.ErrorIs(t, s.applySettings(next, common.Version), settings.ErrOtherBase)
	require.NoError(t, s.applySettings(common, settings.Version{}), "a late delta has no effect")
	s.requireSettings(lost)
	require.NoError(t, s.applySettings(next, lost.Version))
	s.requireSettings(next)

	// A control group that is restored from a view of format version 4 sends documents again.
	restored := document.SkipRevisions(10)
	require.NoError(t, s.applySettings(restored, next.Version))
	s.requireSettings(restored)
	last := replaceKey(restored, clustermap.FormatVersion5, "", "last")
	require.NoError(t, s.applySettings(last, restored.Version))
	s.requireSettings(last)

	_, err := s.EncodeCommand(catalog.OpApplySettingsDelta, last.BuildDelta().Encode())
	require.ErrorIs(t, err, catalog.ErrInvalidRequest, "the delta has a key's secret")
}

// listPages returns the payloads of one transfer of current to a set that holds nothing.
func listPages(t testing.TB, current *settings.Settings) (pages [][]byte) {
	deltas, transfer := current.BuildSetDelta(settings.Version{}).SplitIntoPages(), rand.Uint64()
	for index, delta := range deltas {
		pages = append(pages, catalog.SettingsPage{Transfer: transfer, Index: uint64(index), IsLast: index == len(deltas)-1, Delta: delta}.Encode())
	}
	require.Len(t, pages, 3)
	return pages
}

func addLongKeys(base *settings.Settings) *settings.Settings {
	return settingstest.Update(base, clustermap.FormatVersion6, func(change *settings.Change) {
		for index := range 3 {
			change.PutKey(clustermap.AccessKey{ID: fmt.Sprint(index, strings.Repeat("k", 600<<10))})
		}
	})
}

func TestSetAppliesOnlyAllPagesOfOneTransfer(t *testing.T) {
	s := openTestStore(t, drivetest.NewFS())
	require.NoError(t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion6)}).err)
	first := replaceKey(nil, clustermap.FormatVersion6, "", "revoked")
	require.NoError(t, s.applySettings(first, settings.Version{}))
	next := addLongKeys(replaceKey(first, clustermap.FormatVersion6, "revoked", "0"))
	interrupted, pages := listPages(t, next), listPages(t, next)
	applyPage := func(page []byte) error { return s.applyCurrent(catalog.OpApplySettingsPage, page).err }

	require.ErrorIs(t, applyPage(pages[2]), settings.ErrOtherBase)
	require.NoError(t, errors.Join(applyPage(interrupted[0]), applyPage(interrupted[1]), applyPage(pages[0])))
	require.ErrorIs(t, applyPage(interrupted[1]), settings.ErrOtherBase)
	require.ErrorIs(t, applyPage(interrupted[2]), settings.ErrOtherBase)
	require.ErrorIs(t, applyPage(pages[2]), settings.ErrOtherBase)
	require.NoError(t, errors.Join(applyPage(pages[1]), applyPage(pages[1])))
	s.requireSettings(first)

	s = s.restart()
	require.NoError(t, errors.Join(applyPage(pages[2]), applyPage(interrupted[0])))
	s.requireSettings(next)
	require.NoError(t, s.readView(func(view *reader) error {
		require.Nil(t, view.get(encodeNumberedKey(prefixSettingsPage, 0)))
		return nil
	}))
}

func FuzzDecodeSettingsPage(f *testing.F) {
	delta := replaceKey(nil, clustermap.FormatVersion6, "", "key").BuildSetDelta(settings.Version{})
	f.Add(catalog.SettingsPage{Transfer: 1, Index: 2, IsLast: true, Delta: delta}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if page, err := catalog.DecodeSettingsPage(data); err == nil {
			decoded, err := catalog.DecodeSettingsPage(page.Encode())
			require.NoError(t, err)
			require.Equal(t, page.Encode(), decoded.Encode())
		}
	})
}
