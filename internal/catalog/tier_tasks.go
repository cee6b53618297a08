package catalog

import (
	"bytes"
	"context"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// Task is a durable record of tiering work. It lives under its object key and moves
// with it, so neither a crash nor a decommission loses it. By Kind:
//
//   - KindIntent: a transition of Version to Remote has begun. At DueTime it is abandoned.
//     Without a Version it was abandoned before, and Remote is deleted once more.
//   - KindPendingDelete: Remote must be deleted. No version refers to it, or ever will.
//   - KindRestore: Version needs its local copy, or that copy expires at DueTime.
type Task struct {
	Target
	Kind     record.Kind
	Sequence record.Sequence
	Version  record.Sequence
	Remote   record.Remote
	DueTime  int64 // Unix nanoseconds
}

// ScanTasks visits the tasks that this replica stores, from the database key lower on,
// until visit returns false. It returns the key at which to resume, or nil. A task in
// a sealed slot may be finished already: see IsTaskPending.
func (s *Set) ScanTasks(lower []byte, visit func(*Task) bool) (resume []byte, err error) {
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
					resume = getSuccessor(key)
				}
				return resume == nil
			})
		}
		return nil
	})
	return resume, err
}

// decodeStoredTask returns nil for a tombstone, and for a corrupt record, on which it is not safe to act.
func decodeStoredTask(key record.Key, value record.Value) *Task {
	if !value.IsLive() {
		return nil
	}
	stored, err := record.Decode(key, value)
	if err != nil {
		return nil
	}
	return &Task{Target{Bucket: stored.Bucket, Key: stored.Key}, stored.Kind, stored.Sequence, stored.Origin, stored.Remote, stored.ModTime}
}

// IsTaskPending reports linearizably whether a task exists.
func (c *Client) IsTaskPending(ctx context.Context, task *Task) (bool, error) {
	stored, err := c.readRecord(ctx, task.Target, task.Kind, task.Sequence)
	return stored != nil, err
}

// FinishTask removes a pending delete whose object is deleted, or a restore that is
// due. It frees the restored copy unless a later request has changed its expiry. If the
// copy is not made yet, it cancels the restore, provided that the version is still at task.Remote.
func (c *Client) FinishTask(ctx context.Context, task *Task) error {
	_, err := c.callKey(ctx, &keyCall{op: opFinishTask, target: task.Target, payload: task.encode()})
	return err
}

func evaluateFinishTask(k *keyContext, payload []byte) ([]byte, error) {
	task, stored, err := k.findTask(codec.NewReader(payload))
	if stored == nil {
		return nil, err
	}
	if k.remove(stored); task.Kind == record.KindRestore {
		err = k.endRestore(&task)
	}
	return nil, err
}

func (t *Task) encode() []byte {
	dst := record.AppendSequence(record.AppendSequence([]byte{byte(t.Kind)}, t.Sequence), t.Version)
	return codec.AppendVarint(codec.AppendString(codec.AppendString(dst, t.Remote.Tier), t.Remote.Object), t.DueTime)
}

func readTask(r *codec.Reader) Task {
	return Task{
		Kind: record.Kind(r.Byte()), Sequence: record.ReadSequence(r), Version: record.ReadSequence(r),
		Remote: record.Remote{Tier: r.String(), Object: r.String()}, DueTime: r.Varint(),
	}
}

// findTask reads a task from a payload and returns its live record, or nil.
func (k *keyContext) findTask(r *codec.Reader) (task Task, stored *mergedRecord, err error) {
	if task = readTask(r); r.Err() != nil {
		return task, nil, r.Err()
	}
	stored, err = k.getRecord(k.encodeKey(task.Kind, task.Sequence))
	return task, stored, err
}

// insertTask stores a task with k.sequence. An operation may insert one of each kind.
func (k *keyContext) insertTask(task *Task) {
	k.insert(&record.Record{
		Identity:  k.getIdentity(task.Kind, k.sequence),
		Immutable: record.Immutable{ModTime: task.DueTime, Origin: task.Version},
		Mutable:   record.Mutable{Remote: task.Remote},
	})
}

// findMutable returns the selected version and its mutable part, or nil.
func (k *keyContext) findMutable(selector Selector) (*mergedRecord, record.Mutable, error) {
	version, err := k.findVersion(selector)
	if version == nil {
		return nil, record.Mutable{}, err
	}
	mutable, err := version.value.DecodeMutable()
	return version, mutable, err
}
