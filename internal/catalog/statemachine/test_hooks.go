package statemachine

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// TestHooks reaches into a store for the tests of the packages above it.
type TestHooks struct{ store *Store }

// GetTestHooks must be called only by tests.
func (s *Store) GetTestHooks() TestHooks { return TestHooks{s} }

// GetTestHooks must be called only by tests.
func (r LocalReader) GetTestHooks() TestHooks { return r.store.GetTestHooks() }

// GetSettings returns the locally applied settings.
func (s TestHooks) GetSettings() *settings.Settings { return s.store.state.Load().settings }

// FlushWithAppliedIndex stores the state of an idle replica under an earlier index. After a
// crash, the replica applies the entries that follow index for a second time.
func (s TestHooks) FlushWithAppliedIndex(index uint64) error {
	return s.flushWithProgress(func(stored *progress) { stored.appliedIndex = index })
}

// FlushAsEarlierRelease stores the state of an idle replica as if its log were at version, and it had applied extraCount more commands.
func (s TestHooks) FlushAsEarlierRelease(version clustermap.FormatVersion, extraCount uint64) error {
	return s.flushWithProgress(func(stored *progress) { stored.formatVersion, stored.position = version, stored.position+extraCount })
}

func (s TestHooks) flushWithProgress(change func(*progress)) error {
	return s.store.readView(func(view *reader) error {
		stored, err := decodeProgress(view.get([]byte{prefixProgress}))
		change(&stored)
		return errors.Join(err, s.store.db.Set([]byte{prefixProgress}, stored.encode(), pebble.NoSync), s.FlushStore())
	})
}

// SetFormatVersion changes what GetFormatVersion returns until the next entry is applied.
func (s TestHooks) SetFormatVersion(version clustermap.FormatVersion) {
	s.store.formatVersion.Store(uint32(version))
}

// FlushStore moves the records out of the memtable, so that reading them needs the disk.
func (s TestHooks) FlushStore() error { return s.store.db.Flush() }

// FindFirstReadError scans all records and returns the error that Apply would report for them.
func (s TestHooks) FindFirstReadError() (first error) {
	_ = s.store.readView(func(view *reader) error { // its result is the store's error, not the reader's
		view.scanStored([]byte{0}, []byte{64}, func(record.Key, record.Value) bool { return true })
		first = view.err
		return nil
	})
	return first
}

// FlipRecordBits damages every record of this replica at offsets, as faulty memory would.
// It writes past the applier, so the replica must have no record in outboxChanges.recent.
func (s TestHooks) FlipRecordBits(offsets ...int) (err error) {
	scanErr := s.store.GetLocalReader().ScanRecords(catalog.GetAllSlots(), nil,
		func(key record.Key, value record.Value) bool {
			data := bytes.Clone(value.Bytes())
			for _, offset := range offsets {
				data[offset] ^= 1
			}
			err = s.store.db.Set(key, data, pebble.NoSync)
			return err == nil
		})
	return errors.Join(err, scanErr)
}

// CountDeletedRangeKeys returns the number of keys for which reads and dry runs remember deleted ranges.
func (s TestHooks) CountDeletedRangeKeys() int {
	s.store.readerDeletedRanges.mu.RLock()
	defer s.store.readerDeletedRanges.mu.RUnlock()
	return len(s.store.readerDeletedRanges.lists)
}

// CountSavedCopies returns the number of locally applied keys that belong to a catalog.SavedCopy.
func (s TestHooks) CountSavedCopies() (count int, err error) {
	err = s.store.readView(func(view *reader) error {
		view.scan([]byte{prefixCopyLocation}, []byte{prefixCopyBodies + 1}, func(_, _ []byte) bool { count++; return true })
		return nil
	})
	return count, err
}
