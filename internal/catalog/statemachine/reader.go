package statemachine

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
)

// reader reads one consistent state of a store: a view, or the batch being applied.
//
// Storage errors are sticky. After one, results are meaningless, the store is
// failed, and the error is returned by close or by Apply.
type reader struct {
	store   *Store
	state   *setState
	history *removalHistory
	err     error

	batch     *writeBatch      // set during Apply
	base      *pebble.Iterator // set in a view
	baseInUse bool

	// prefetch, if set, collects the point reads of a view or answers those of Apply.
	prefetch *prefetch
	writes   *writeTracker // set during Apply
}

// openView returns a reader of the locally applied state, for use by one goroutine.
// It is linearizable if a read barrier precedes it. The caller must check the
// error of close before it uses what it has read.
func (s *Store) openView() (*reader, error) {
	if s.health.Err() != nil || !s.readers.Enter() {
		return nil, catalog.ErrNoReplica
	}
	view := &reader{store: s}
	for {
		view.state = s.state.Load()
		if view.state.committed != nil {
			<-view.state.committed
			continue
		}
		var err error
		if view.base, err = s.db.NewIter(nil); err != nil {
			s.readers.Leave()
			return nil, err
		}
		view.history = s.history.Load()
		if s.state.Load() == view.state {
			return view, nil
		}
		view.check(view.base.Close())
	}
}

// readView runs read on a new view. A storage error replaces the error of read.
func (s *Store) readView(read func(view *reader) error) error {
	view, err := s.openView()
	if err != nil {
		return err
	}
	err = read(view)
	if closeErr := view.close(); closeErr != nil {
		return closeErr
	}
	return err
}

// close releases a view.
func (r *reader) close() error {
	r.check(r.base.Close())
	r.store.readers.Leave()
	if r.store.health.Err() != nil {
		return fmt.Errorf("%w: %w", catalog.ErrNoReplica, context.Cause(r.store.health))
	}
	return nil
}

// check records a storage error, which includes stored data that does not decode.
func (r *reader) check(err error) {
	if err != nil && r.err == nil {
		r.err = fmt.Errorf("catalog of set %d: %w", r.store.set, err)
		r.store.fail(r.err)
	}
}

// openIterator returns an unpositioned iterator over [lower, upper). It does not see
// later writes. Several may be open at once; each must be passed to closeIterator.
func (r *reader) openIterator(lower, upper []byte) *pebble.Iterator {
	if r.base != nil && !r.baseInUse {
		r.baseInUse = true
		r.base.SetBounds(lower, upper)
		return r.base
	}
	options := &pebble.IterOptions{LowerBound: lower, UpperBound: upper}
	var iterator *pebble.Iterator
	var err error
	if r.batch != nil {
		r.check(r.batch.indexSpan(lower, upper))
		iterator, err = r.batch.indexed.NewIter(options)
	} else {
		iterator, err = r.base.Clone(pebble.CloneOptions{IterOptions: options})
	}
	if err != nil {
		panic(fmt.Sprintf("catalog: reader is closed or its batch is not indexed: %v", err))
	}
	return iterator
}

func (r *reader) closeIterator(iterator *pebble.Iterator) {
	if iterator == r.base {
		r.baseInUse = false
		r.check(iterator.Error())
		return
	}
	r.check(iterator.Close())
}

// get returns the value of key, or nil. The value stays valid and must not be modified.
func (r *reader) get(key []byte) []byte {
	if r.prefetch != nil && r.batch != nil {
		if value, found := r.prefetch.findCurrentValue(key, r.writes); found && !isCorruptRecord(key, value) {
			return value
		}
	}
	value := r.getFromDatabase(key)
	if r.prefetch != nil && r.batch == nil {
		r.prefetch.addRead(key, value)
	}
	return value
}

func (r *reader) getFromDatabase(key []byte) (value []byte) {
	if r.batch != nil {
		r.check(r.batch.indexSpan(key, key))
		stored, closer, err := r.batch.indexed.Get(key)
		if err == nil {
			value, err = bytes.Clone(stored), closer.Close()
		}
		if err != pebble.ErrNotFound {
			r.check(err)
		}
		return value
	}
	iterator := r.openIterator(key, record.GetSuccessor(key))
	defer r.closeIterator(iterator)
	if iterator.SeekPrefixGE(key) {
		return bytes.Clone(iterator.Value())
	}
	return nil
}

// scan visits the keys in [lower, upper) until visit returns false. The arguments of
// visit are valid only during the call.
func (r *reader) scan(lower, upper []byte, visit func(key, value []byte) bool) {
	iterator := r.openIterator(lower, upper)
	defer r.closeIterator(iterator)
	for valid := iterator.First(); valid && visit(iterator.Key(), iterator.Value()); {
		valid = iterator.Next()
	}
}

// scanPrefix is scan for all keys whose first byte is prefix.
func (r *reader) scanPrefix(prefix byte, visit func(key, value []byte) bool) {
	r.scan([]byte{prefix}, []byte{prefix + 1}, visit)
}

// getStored returns this set's record or tombstone, or the zero Value.
func (r *reader) getStored(key record.Key) record.Value {
	data := r.get(key)
	if data == nil {
		return record.Value{}
	}
	return r.parseStored(key, data)
}

// getFirstStored returns this set's first record or tombstone that differs from last only in its sequence, or a nil key.
// last is the key of an alias or a fence with the zero sequence, which sorts last and which no record has.
// A prefetch has the result under that key, as the last bytes of the record's key and its value.
func (r *reader) getFirstStored(last record.Key) (key record.Key, value record.Value) {
	if r.prefetch != nil && r.batch != nil {
		data, found := r.prefetch.findCurrentValue(last, r.writes)
		if found && data == nil {
			return nil, value
		} else if found && len(data) > record.SequenceBytes {
			if key, data = append(last.Prefix(), data[:record.SequenceBytes]...), data[record.SequenceBytes:]; !isCorruptRecord(key, data) {
				return key, r.parseStored(key, data)
			}
		}
	}
	iterator := r.openIterator(last.Prefix(), last)
	defer r.closeIterator(iterator)
	var result []byte
	if key = nil; iterator.SeekPrefixGE(last.Prefix()) {
		stored := slices.Concat(iterator.Key(), iterator.Value())
		key, result = stored[:len(last):len(last)], stored[len(last.Prefix()):]
		value = r.parseStored(key, stored[len(last):])
	}
	if r.prefetch != nil && r.batch == nil {
		r.prefetch.addRead(last, result)
	}
	return key, value
}

// scanStored is scan for this set's records and tombstones.
func (r *reader) scanStored(lower, upper []byte, visit func(record.Key, record.Value) bool) {
	r.scan(lower, upper, func(key, data []byte) bool {
		value := r.parseStored(key, data)
		return r.err == nil && visit(key, value)
	})
}

// visitStored is scanStored for those of keys, which must be sorted, that exist.
func (r *reader) visitStored(keys []record.Key, visit func(record.Key, record.Value) bool) {
	if len(keys) == 0 {
		return
	}
	iterator := r.openIterator(keys[0], record.GetSuccessor(keys[len(keys)-1]))
	defer r.closeIterator(iterator)
	for _, key := range keys {
		if iterator.SeekPrefixGE(key) && bytes.Equal(iterator.Key(), key) {
			if value := r.parseStored(iterator.Key(), iterator.Value()); r.err != nil || !visit(key, value) {
				return
			}
		} else if iterator.Error() != nil { // the next seek would clear it
			return
		}
	}
}

// parseStored parses the value of key, and reports it for repair if it fails its digest.
func (r *reader) parseStored(key record.Key, data []byte) record.Value {
	value, err := record.ParseValue(data)
	if err != nil {
		r.check(fmt.Errorf("%w: %w", drive.ErrCorrupt, err))
	} else if !value.IsIntact() {
		r.store.reportCorruptRecord(key, value)
	}
	return value
}

// countSkippedKeys returns how many deleted or overwritten keys an iterator has
// stepped over since the last call.
func countSkippedKeys(iterator *pebble.Iterator) int {
	steps := iterator.Stats().ForwardStepCount
	iterator.ResetStats()
	return max(0, steps[pebble.InternalIterCall]-steps[pebble.InterfaceCall])
}
