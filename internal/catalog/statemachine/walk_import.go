package statemachine

import (
	"bytes"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// maxStepsBeforeSeek steps cost less than one seek, and pass what clients have written between two moved records.
const maxStepsBeforeSeek = 8

// CheckImportFence returns ErrFenced if the locally applied state refuses any import under fence.
func (s *Store) CheckImportFence(fence catalog.Fence) error {
	return s.state.Load().checkTargetFence(fence, nil)
}

type importCommand struct {
	fence   catalog.Fence
	entries []catalog.WalkEntry
}

func decodeImport(payload []byte) (importCommand, error) {
	fence, entries, err := catalog.DecodeWalkRequest(payload)
	return importCommand{fence, entries}, err
}

// newCompressedImportHandler is newEntryHandler for a decoder whose result must be released.
func newCompressedImportHandler() *entryHandler[*applyContext] {
	handler := newEntryHandler(catalog.DecompressWalkRequest, func(a *applyContext, request *catalog.DecompressedRequest) ([]byte, error) {
		defer request.Release()
		return applyImport(a, importCommand{request.Fence, request.Entries})
	})
	handler.check = func(payload []byte) error {
		request, err := catalog.DecompressWalkRequest(payload)
		if err == nil {
			request.Release()
		}
		return err
	}
	return handler
}

// applyImport keeps no key or value of command, whose memory may be recycled afterwards.
func applyImport(a *applyContext, command importCommand) ([]byte, error) {
	fence, entries := command.fence, command.entries
	if err := a.state.checkTargetFence(fence, entries); err != nil {
		return nil, err
	}
	for i := range entries {
		a.ranges = entries[i].Value.AppendRanges(a.ranges[:0])
		if err := a.checkLocation(a.ranges); err != nil {
			return nil, err
		}
	}
	var received clustermap.VersionCounts
	a.isBulk = true
	a.joinStored(entries, func(entry *catalog.WalkEntry, stored record.Value) {
		// The entry is the first operand, so the location that was just verified replaces
		// that of an earlier attempt. After a conflict, the stored record stays, and its
		// receipt keeps the source's record from being removed.
		merged, err := record.Merge(entry.Value, stored)
		if counts := entry.Value.VersionCounts(entry.Key.Kind()); err == nil && merged.IsLive() &&
			(!stored.Exists() || a.getCounts(entry.Key, stored).Versions < counts.Versions) {
			received.Add(counts)
		}
		if err == nil && entry.Value.VersionCounts(entry.Key.Kind()).Versions > 0 && a.isUncounted(entry.Key, stored) {
			a.setUncounted(entry.Key, stored, false)
		}
		if err == nil && !bytes.Equal(merged.Bytes(), stored.Bytes()) {
			a.putRecord(entry.Key, stored, merged)
		}
		if merged.IsTombstone() {
			a.queueRemoteDelete(entry.Key, entry.Value, stored)
		}
	})
	a.restoreImportedAliases(entries)
	a.store.scheduler.recordImport()
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		if report.IsReceivedCounted {
			report.Received.Add(received)
		}
	})
	return nil, nil
}

// joinStored visits each entry with what the set stores under its key, or the zero
// Value. It seeks only where the set has many keys between two entries.
func (r *reader) joinStored(entries []catalog.WalkEntry, visit func(entry *catalog.WalkEntry, stored record.Value)) {
	if len(entries) == 0 {
		return
	}
	iterator := r.openIterator(entries[0].Key, record.GetSuccessor(entries[len(entries)-1].Key))
	defer r.closeIterator(iterator)
	valid := iterator.First()
	for i := range entries {
		entry := &entries[i]
		for stepCount := 0; valid && bytes.Compare(iterator.Key(), entry.Key) < 0; stepCount++ {
			if stepCount < maxStepsBeforeSeek {
				valid = iterator.Next()
			} else {
				valid = iterator.SeekGE(entry.Key)
			}
		}
		if valid && bytes.Equal(iterator.Key(), entry.Key) {
			visit(entry, r.parseStored(iterator.Key(), iterator.Value()))
			valid = iterator.Next()
		} else {
			visit(entry, record.Value{})
		}
	}
}
