package statemachine

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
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
	a.updateState(func(state *setState) { state.settings = next })
	a.setJSON([]byte{prefixSettings}, &document)
	return struct{}{}, nil
}

func (r *reader) loadSettings() *settings.Settings {
	var document settings.SetDocument
	r.getJSON([]byte{prefixSettings}, &document)
	loaded, err := document.BuildSettings()
	r.check(err)
	return loaded
}

// checkSettingsRevision returns ErrStaleSettings unless the set has at least the required revision.
func (s *setState) checkSettingsRevision(required uint64) error {
	if s.settings.Revision < required {
		return fmt.Errorf("%w: it has revision %d and needs %d", catalog.ErrStaleSettings, s.settings.Revision, required)
	}
	return nil
}
