package statemachine

import (
	"bytes"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// ScanTasks visits the tasks that this replica stores, from the database key lower on,
// until visit returns false. It returns the key at which to resume, or nil. A task in
// a sealed slot may be finished already: see IsTaskPending.
func (s LocalReader) ScanTasks(lower []byte, visit func(*catalog.Task) bool) (resume []byte, err error) {
	err = s.store.readView(func(view *reader) error {
		for partition := byte(0); partition < record.PartitionCount && resume == nil; partition++ {
			start, end := []byte{partition, byte(record.KindIntent)}, []byte{partition, byte(record.KindRestore) + 1}
			if bytes.Compare(lower, end) >= 0 {
				continue
			}
			if bytes.Compare(lower, start) > 0 {
				start = lower
			}
			view.scanStored(start, end, func(key record.Key, value record.Value) bool {
				if task := decodeStoredTask(key, value); task != nil && !visit(task) {
					resume = record.GetSuccessor(key)
				}
				return resume == nil
			})
		}
		return nil
	})
	return resume, err
}

// decodeStoredTask returns nil for a tombstone, and for a corrupt record, on which it is not safe to act.
func decodeStoredTask(key record.Key, value record.Value) *catalog.Task {
	if !value.IsLive() {
		return nil
	}
	stored, err := record.Decode(key, value)
	if err != nil {
		return nil
	}
	return &catalog.Task{
		Target: catalog.Target{Bucket: stored.Bucket, Key: stored.Key}, Kind: stored.Kind, Sequence: stored.Sequence,
		Version: stored.Origin, Remote: stored.Remote, DueTime: stored.ModTime,
	}
}

func decodeTask(payload []byte) (catalog.Task, error) {
	r := codec.NewReader(payload)
	task := catalog.ReadTask(r)
	return task, r.Finish()
}

func evaluateFinishTask(k *keyContext, task catalog.Task) ([]byte, error) {
	stored, err := k.findTask(&task)
	if stored == nil {
		return nil, err
	}
	k.remove(stored)
	if task.Kind == record.KindRestore {
		err = k.endRestore(&task)
	}
	return nil, err
}

// findTask returns the live record of a task, or nil.
func (k *keyContext) findTask(task *catalog.Task) (*mergedRecord, error) {
	return k.getRecord(k.encodeKey(task.Kind, task.Sequence))
}

// insertTask stores a task with k.sequence. An operation may insert one of each kind.
func (k *keyContext) insertTask(task *catalog.Task) { k.insert(k.newTaskRecord(task)) }

func (k *keyContext) newTaskRecord(task *catalog.Task) *record.Record {
	return &record.Record{
		Identity:  k.getIdentity(task.Kind, k.sequence),
		Immutable: record.Immutable{ModTime: task.DueTime, Origin: task.Version},
		Mutable:   record.Mutable{Remote: task.Remote},
	}
}

// findMutable returns the selected version and its mutable part, or nil.
func (k *keyContext) findMutable(selector catalog.Selector) (*mergedRecord, record.Mutable, error) {
	version, err := k.findVersion(selector)
	if version == nil {
		return nil, record.Mutable{}, err
	}
	mutable, err := version.value.DecodeMutable()
	return version, mutable, err
}
