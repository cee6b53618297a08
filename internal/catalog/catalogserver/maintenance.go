package catalogserver

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// purgeInterval spaces the purge commands, so that they take about a tenth of the applier's time.
const purgeInterval = 10 * time.Millisecond

// purgeAbsentSlots removes, for at most duration, the records that an override has brought back and a reset has discarded.
func (s *Set) purgeAbsentSlots(ctx context.Context, duration time.Duration) error {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		slot, isFound := s.findDiscardedSlot()
		if !isFound {
			break
		}
		command := catalog.PurgeAbsentCommand{Slot: slot}
		if previous := s.purgeCursor.Load(); previous != nil && previous.Slot == slot {
			command = *previous
		}
		var err error
		if command.Cursor, err = proposeJSON[[]byte](ctx, s, catalog.OpPurgeAbsent, command); err != nil {
			return err
		}
		s.purgeCursor.Store(&command)
		if err := wait.Sleep(ctx, purgeInterval); err != nil {
			return err
		}
	}
	return nil
}

// findDiscardedSlot returns the first slot of the first partition that has a record in an absent slot.
func (s *Set) findDiscardedSlot() (slot clustermap.Slot, isFound bool) {
	for _, state := range s.GetSlotStates() {
		if state.Status != catalog.SlotAbsent || s.CountRecords(state.Slots) <= 0 {
			continue
		}
		for slot := int(state.Slots.First); slot <= int(state.Slots.Last); slot++ {
			if single := clustermap.Slot(slot); s.CountRecords(clustermap.SlotRange{First: single, Last: single}) > 0 {
				return record.GetPartition(single).Slots().First, true
			}
		}
	}
	return 0, false
}

// checkFormatRaised returns an error until the replica has applied the entry of raiseFormatVersion, in a new set's
// log as in that of an earlier release. Whatever follows this check needs no form of an older version.
// On ErrNoReplica a client tries the other replicas, and then this one again.
func (s *Set) checkFormatRaised() error {
	if version := s.store.GetFormatVersion(); version < clustermap.OldestActiveFormatVersion {
		return fmt.Errorf("%w: the log of set %d has not been raised from format version %d yet", catalog.ErrNoReplica, s.ID(), version)
	}
	return nil
}

// raiseFormatVersion follows the map. A map is active only after every node has acknowledged
// that it supports the map's version, so any copy of it suffices.
func (s *Set) raiseFormatVersion(ctx context.Context) error {
	active := s.server.config.View.GetMap()
	if active == nil || active.GetFormatVersion() <= s.store.GetFormatVersion() {
		return nil
	}
	_, err := s.propose(ctx, catalog.OpRaiseFormat, []byte{byte(active.GetFormatVersion())})
	return err
}
