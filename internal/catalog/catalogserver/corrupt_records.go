package catalogserver

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// copyComparisonPeriod spaces the attempts to read the other voters' copies of a corrupt record.
const copyComparisonPeriod = time.Second

// repairCorruptRecords handles the store's reports until the set is closed.
func (s *Set) repairCorruptRecords() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case report := <-s.store.GetCorruptReports():
			logger := s.logger.With("bucket", report.Key.Bucket(), "key", report.Key.ObjectKey(), "version",
				report.Key.Sequence().FormatID())
			logger.Error("record does not match its digest", "value", fmt.Sprintf("%x", report.Value.Bytes()))
			for err := s.repairCorruptRecord(report); err != nil; err = s.repairCorruptRecord(report) {
				logger.Debug("cannot repair the record yet", "error", err)
				if wait.Sleep(s.ctx, copyComparisonPeriod) != nil {
					return
				}
			}
		}
	}
}

// repairCorruptRecord overwrites a record only after every voter has answered with a corrupt copy.
// That includes a voter whose vote is moving away: its successor may have copied the damage.
func (s *Set) repairCorruptRecord(report statemachine.CorruptReport) (err error) {
	config := &s.server.config
	voters := catalog.GetVoters(config.View.GetMap(), s.ID())
	if len(voters) == 0 {
		return fmt.Errorf("the cluster map has no set %d", s.ID())
	}
	for _, voter := range slices.Compact(slices.Sorted(slices.Values(append(voters, s.group.GetStatus().Voters...)))) {
		other, readErr := config.Client.ReadCopy(s.ctx, s.ID(), voter, report.CopyQuery)
		isReplaced := other.IsPlaceholder() && !report.Value.IsPlaceholder()
		if readErr == nil && other.IsIntact() && !isReplaced {
			s.store.Fail(fmt.Errorf("%w: catalog of set %d, key %q: %w", drive.ErrCorrupt, s.ID(),
				report.Key.ObjectKey(), record.ErrCorrupt))
			return nil
		}
		err = errors.Join(err, readErr)
	}
	if err != nil {
		return err
	}
	slot, _ := config.Client.GetOwner(report.Key.Bucket(), report.Key.ObjectKey())
	settings := config.View.GetSettings()
	hasObjectLock := settings.GetBucketSummary(report.Key.Bucket()).ObjectLock.Enabled
	salvaged := record.SalvageMutable(report.Value, hasObjectLock, func(name string) bool {
		return settings.GetTier(name) != nil
	})
	command := catalog.PlaceholderCommand{
		Key: report.Key, Value: salvaged.Bytes(), Slot: slot, Now: config.Now().UnixNano(),
	}
	return config.Client.StorePlaceholder(s.ctx, s.ID(), command)
}
