package catalogserver

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// maxRestoredAliases keeps one command to a few milliseconds of the applier's time.
const maxRestoredAliases = 256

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
func (s *Set) restoreAliases(ctx context.Context, loss catalog.LossID) error {
	for after := (record.Key{}); after != nil; {
		missing, resume, err := s.ListMissingAliases(after)
		if err != nil {
			return err
		}
		for aliases := range slices.Chunk(missing, maxRestoredAliases) {
			if _, err := proposeJSON[struct{}](ctx, s, catalog.OpRestoreAliases, catalog.RestoreAliasesCommand{Aliases: aliases}); err != nil {
				return err
			}
		}
		if after = resume; ctx.Err() != nil {
			return ctx.Err()
		}
	}
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpRestoreAliases, catalog.RestoreAliasesCommand{CheckedAfter: loss})
	return err
}
