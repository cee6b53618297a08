package statemachine

func applyStartArchive(a *applyContext, _ struct{}) ([]byte, error) {
	a.updateState(func(state *setState) { state.HasArchive, state.IsArchiveSuspended = true, false })
	return nil, nil
}

func applySuspendArchive(a *applyContext, _ struct{}) ([]byte, error) {
	a.updateState(func(state *setState) { state.HasArchive, state.IsArchiveSuspended = false, true })
	return nil, nil
}

// IsArchiveSuspended reports whether the set has had an archive, and has none now.
func (s LocalReader) IsArchiveSuspended() bool { return s.store.state.Load().IsArchiveSuspended }

// HasArchive reports whether the locally applied log has started an archive.
func (s LocalReader) HasArchive() bool { return s.store.state.Load().HasArchive }

// Progress identifies an applied state.
type Progress struct{ Index, Position, SettingsRevision uint64 }

// ReadProgress returns the progress of a state that is at least as new as every earlier read.
func (s *Store) ReadProgress() (current Progress, err error) {
	err = s.readView(func(view *reader) error {
		stored, err := decodeProgress(view.get([]byte{prefixProgress}))
		current = Progress{stored.appliedIndex, stored.position, view.state.settings.Revision}
		return err
	})
	return current, err
}
