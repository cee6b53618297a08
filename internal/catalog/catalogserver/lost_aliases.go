package catalogserver

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// maxRestoredAliases keeps one command to a few milliseconds of the applier's time.
const maxRestoredAliases = 256

// aliasPagesPerSave bounds the pages of ListMissingAliases that a new leader reads again.
const aliasPagesPerSave = 16

// restoreAliasesAfterLosses runs restoreAliases once after each loss of a set's changes, until ctx ends.
func (s *Set) restoreAliasesAfterLosses(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.StateChanged()
		var retry <-chan time.Time
		if loss, isFound := s.FindUncheckedLoss(); isFound {
			if err := s.restoreAliases(ctx, loss); err != nil && ctx.Err() == nil {
				s.logger.Warn("cannot restore the aliases of version IDs", "error", err)
				changed, retry = nil, time.After(maintenanceInterval)
			}
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// restoreAliases needs no barrier: this replica has applied the loss, and each later import brings its aliases.
// It is not throttled, because lookups of absent IDs get 503 until it ends.
func (s *Set) restoreAliases(ctx context.Context, loss catalog.LossID) error {
	propose := func(command catalog.RestoreAliasesCommand) error {
		_, err := proposeJSON[struct{}](ctx, s, catalog.OpRestoreAliases, command)
		return err
	}
	for after, pageCount := s.GetAliasScanCursor(loss), 1; ctx.Err() == nil; pageCount++ {
		missing, resume, err := s.ListMissingAliases(after)
		if err != nil {
			return err
		}
		for aliases := range slices.Chunk(missing, maxRestoredAliases) {
			if err := propose(catalog.RestoreAliasesCommand{Aliases: aliases}); err != nil {
				return err
			}
		}
		if after = resume; after == nil {
			return propose(catalog.RestoreAliasesCommand{CheckedAfter: loss})
		}
		if pageCount%aliasPagesPerSave == 0 && s.store.GetFormatVersion() >= clustermap.FormatVersion6 {
			if err := propose(catalog.RestoreAliasesCommand{Progress: &catalog.AliasScanProgress{Loss: loss, LastKey: after}}); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
