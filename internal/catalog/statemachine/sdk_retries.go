package statemachine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/sdkattempt"
)

// A key write that is an SDK's retry is stored under its slot, and the earlier attempts of its call are refused from then on.
// Their number has no bound, so a handoff does not carry them. It names the sources that have some, and:
//
//   - the new owner's leader copies them in the background, and cannot drop a source before it has;
//   - until then, it asks those sources about each attempt that is old enough to have a retry there.
//     If a source has few recent retries, the handoff names their calls, and no other new call needs that source.
//
// A sealed slot gains no retry, so a source's answer holds for the slot's whole epoch.
const (
	prefixRetry = 0x50
	// horizonStep is how far setState.RetryHorizon is rounded up, so that the state rarely changes.
	horizonStep = int64(10 * time.Minute / time.Second)
	// maxPurgedRetries keeps a purge to about a millisecond.
	maxPurgedRetries = 1024
	// A seal names the calls of up to maxNamedRetries retries, in 6 KiB. It reads up to maxScannedRetries, in about 30 ms.
	maxNamedRetries   = 1024
	maxScannedRetries = 1 << 16
	// recentDuration, before setState.RetryHorizon, is at least 20 minutes before the last retry. No new signature is that old.
	recentDuration = int64(time.Hour / time.Second)
)

func getRetryOperation(op catalog.Opcode) operation {
	switch op {
	case catalog.OpReadRetries:
		return operation{replicaQuery: serveReadRetries}
	case catalog.OpMergeRetries:
		return operation{command: newEntryHandler(catalog.DecodeMergeRetries, applyMergeRetries), minFormat: clustermap.FormatVersion5}
	case catalog.OpPurgeRetries:
		return operation{command: newJSONCommand(applyPurgeRetries), minFormat: clustermap.FormatVersion5}
	}
	return operation{}
}

// CheckedAttempt is the attempt of a key write, as its log entry has it.
type CheckedAttempt struct {
	sdkattempt.Attempt
	// CheckedEpoch, unless zero, is the slot's epoch in which the leader has found no later attempt at the sources.
	CheckedEpoch clustermap.Epoch
}

// listUncheckedSources returns the sources of slot that may have a later attempt.
func (c *CheckedAttempt) listUncheckedSources(slot *catalog.SlotState) (sources []clustermap.Source) {
	if c.IsZero() || c.CheckedEpoch == slot.Epoch {
		return nil
	}
	for _, pending := range slot.RetrySources {
		if pending.MaySupersede(c.Attempt) {
			sources = append(sources, pending.Source)
		}
	}
	return sources
}

// ListUncheckedSources returns the sources that the leader must ask about the attempt of q, and the epoch for which that holds.
func (s *Store) ListUncheckedSources(q *KeyOperation) ([]clustermap.Source, clustermap.Epoch) {
	if q.Attempt.IsZero() {
		return nil, 0
	}
	slot := s.state.Load().Slots.GetState(q.Header.Slot)
	return q.Attempt.listUncheckedSources(slot), slot.Epoch
}

func encodeRetryKey(slot clustermap.Slot, call sdkattempt.CallID) []byte {
	return append(codec.AppendUint16(append(make([]byte, 0, 3+len(call)), prefixRetry), uint16(slot)), call[:]...)
}

func (r *reader) decodeRetry(value []byte) sdkattempt.Attempt {
	fields := codec.NewReader(value)
	retry := sdkattempt.ReadAttempt(fields)
	r.check(fields.Finish())
	return retry
}

// retryFilter spares the applier most lookups, each of which costs about as much as the rest of a put. It has, by
// a part of the call ID, an upper bound of the stored retries' horizons. It changes the cost of a command, never its result.
type retryFilter [1 << 16]int64

// getHorizonBound returns the filter's element for call. All start at the horizon of the state that was loaded.
func (a *applyContext) getHorizonBound(call sdkattempt.CallID) *int64 {
	if a.retries == nil {
		a.retries = new(retryFilter)
		for index := range a.retries {
			a.retries[index] = a.state.RetryHorizon
		}
	}
	return &a.retries[binary.BigEndian.Uint16(call[:])]
}

// findRetry returns the stored retry of attempt's call, or the zero value if there is none that can cover attempt.
func (a *applyContext) findRetry(slot clustermap.Slot, attempt sdkattempt.Attempt) sdkattempt.Attempt {
	if attempt.SigningTime <= *a.getHorizonBound(attempt.Call) {
		if value := a.getFromDatabase(encodeRetryKey(slot, attempt.Call)); value != nil {
			return a.decodeRetry(value)
		}
	}
	return sdkattempt.Attempt{}
}

// storeRetry replaces previous, the result of findRetry, unless that covers retry.
func (a *applyContext) storeRetry(slot clustermap.Slot, previous, retry sdkattempt.Attempt) {
	if previous.Covers(retry) {
		return
	}
	a.set(encodeRetryKey(slot, retry.Call), retry.AppendTo(nil))
	horizon, bound := retry.GetHorizon(), a.getHorizonBound(retry.Call)
	if *bound = max(*bound, horizon); horizon > a.state.RetryHorizon {
		a.updateState(func(state *setState) { state.RetryHorizon = horizon + horizonStep })
	}
}

// admitAttempt refuses a superseded write. It stores a retry even if its operation then fails,
// because the client has abandoned the earlier attempts either way.
func (a *applyContext) admitAttempt(k *keyContext, attempt *CheckedAttempt) error {
	if attempt.IsZero() {
		return nil
	}
	if a.formatVersion < clustermap.FormatVersion6 { // from then on, the leader's sdkattempt.ClientClock checks the age
		if err := attempt.CheckAge(time.Unix(0, k.now)); err != nil {
			return err
		}
	}
	if len(attempt.listUncheckedSources(k.slotState)) > 0 { // the slot has been acquired again since the leader's check
		return catalog.ErrRequestExpired
	}
	stored := a.findRetry(k.slot, attempt.Attempt)
	err := attempt.CheckAgainst(stored)
	if err == nil && attempt.IsRetry() {
		a.storeRetry(k.slot, stored, attempt.Attempt)
	}
	return err
}

// scanRetries ignores query.Limit.
func (r *reader) scanRetries(query catalog.RetryQuery, visit func(catalog.StoredRetry) bool) {
	upper := []byte{prefixRetry + 1}
	if query.Slots.Last < catalog.GetAllSlots().Last {
		upper = encodeRetryKey(query.Slots.Last+1, sdkattempt.CallID{})
	}
	r.scan(encodeRetryKey(query.Slots.First, query.FirstCall), upper, func(key, value []byte) bool {
		return visit(catalog.StoredRetry{Slot: clustermap.Slot(binary.BigEndian.Uint16(key[1:])), Attempt: r.decodeRetry(value)})
	})
}

func (r *reader) listRetries(query catalog.RetryQuery) (retries []catalog.StoredRetry) {
	r.scanRetries(query, func(retry catalog.StoredRetry) bool {
		retries = append(retries, retry)
		return len(retries) < query.Limit
	})
	return retries
}

func (r *reader) hasRetries(slots clustermap.SlotRange) bool {
	return r.state.RetryHorizon != 0 && len(r.listRetries(catalog.RetryQuery{Slots: slots, Limit: 1})) > 0
}

// HasRetries reports whether the locally applied state has a stored retry.
func (s *Store) HasRetries() (hasRetries bool, err error) {
	err = s.readView(func(view *reader) error {
		hasRetries = view.hasRetries(catalog.GetAllSlots())
		return nil
	})
	return hasRetries, err
}

// retryCounts is what one seal has read and named.
type retryCounts struct{ scanned, named int }

func (c *retryCounts) isWithinLimits() bool {
	return c.scanned <= maxScannedRetries && c.named <= maxNamedRetries
}

// listRetrySources returns catalog.Handoff.RetrySources for slots that self has sealed.
func (a *applyContext) listRetrySources(state *catalog.SlotState, self clustermap.Source, counts *retryCounts) []catalog.RetrySource {
	if !a.hasRetries(state.Slots) {
		return state.RetrySources
	}
	source := catalog.RetrySource{Source: self, Horizon: a.state.RetryHorizon}
	if a.formatVersion >= clustermap.FormatVersion6 {
		var calls strings.Builder
		since := source.Horizon - recentDuration
		a.scanRetries(catalog.RetryQuery{Slots: state.Slots}, func(retry catalog.StoredRetry) bool {
			if counts.scanned++; retry.GetHorizon() >= since {
				counts.named++
				calls.WriteString(catalog.GetCallPrefix(retry.Call))
			}
			return counts.isWithinLimits()
		})
		if counts.isWithinLimits() {
			source.RecentCalls, source.RecentSince = calls.String(), since
		}
	}
	return append([]catalog.RetrySource{source}, state.RetrySources...)
}

// omitRetrySource returns a copy of sources without those of set.
func omitRetrySource(sources []catalog.RetrySource, set clustermap.SetID) []catalog.RetrySource {
	return slices.DeleteFunc(slices.Clone(sources), func(pending catalog.RetrySource) bool { return pending.Source.Set == set })
}

func hasRetrySource(state *catalog.SlotState, source clustermap.Source) bool {
	return slices.ContainsFunc(state.RetrySources, func(pending catalog.RetrySource) bool { return pending.Source == source })
}

// checkRetriesCopied keeps the fence's source listed, and so its pool in service, until the owner has its retries.
func (s *setState) checkRetriesCopied(fence catalog.Fence) error {
	for _, state := range s.Slots.GetStates(fence.Slots) {
		if hasRetrySource(&state, fence.Source) {
			return fmt.Errorf("%w: set %d has not yet copied the stored retries of slots %v from set %d", catalog.ErrUnavailable,
				fence.Target, state.Slots, fence.Source.Set)
		}
	}
	return nil
}

func serveReadRetries(s *Store, payload []byte) (reply []byte, err error) {
	var query catalog.RetryQuery
	if err := codec.DecodeJSON(payload, &query); err != nil {
		return nil, fmt.Errorf("%w: %w", catalog.ErrInvalidRequest, err)
	}
	if err := catalog.ValidateSlotRange(query.Slots); err != nil {
		return nil, err
	}
	err = s.readView(func(view *reader) error {
		for _, state := range view.state.Slots.GetStates(query.Slots) {
			if state.Epoch < query.SealEpoch {
				return catalog.ErrReplicaBehind
			}
		}
		reply = catalog.AppendRetries(nil, view.listRetries(query))
		return nil
	})
	return reply, err
}

// applyMergeRetries needs no fence for the retries themselves: each is true wherever it is stored.
func applyMergeRetries(a *applyContext, command catalog.MergeRetriesCommand) ([]byte, error) {
	for _, retry := range command.Retries {
		a.storeRetry(retry.Slot, a.findRetry(retry.Slot, retry.Attempt), retry.Attempt)
	}
	if command.IsLast {
		a.updateSlots(command.Slots, func(state *catalog.SlotState) {
			if state.Status == catalog.SlotOwned && hasRetrySource(state, command.Source) {
				state.RetrySources = omitRetrySource(state.RetrySources, command.Source.Set)
			}
		})
	}
	return nil, nil
}

func applyPurgeRetries(a *applyContext, command catalog.PurgeRetriesCommand) (next []byte, err error) {
	visitedCount := 0
	a.scan(append([]byte{prefixRetry}, command.Cursor...), []byte{prefixRetry + 1}, func(key, value []byte) bool {
		if visitedCount++; visitedCount > maxPurgedRetries {
			next = bytes.Clone(key[1:])
		} else if a.decodeRetry(value).MayBeForgotten(time.Unix(command.Time, 0)) {
			a.delete(key)
		}
		return next == nil
	})
	return next, nil
}
