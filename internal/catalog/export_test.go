package catalog

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/record"
)

// FlushStore moves the records out of the memtable, so that reading them needs the disk.
func (s *Set) FlushStore() error { return s.store.db.Flush() }

// RestoreOwnSnapshot replaces the tables of an idle replica by those that Restore writes.
func (s *Set) RestoreOwnSnapshot() error {
	snapshot, err := s.store.OpenSnapshot()
	if err != nil {
		return err
	}
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	return errors.Join(err, snapshot.Close(), s.store.Restore(&stream))
}

// FindFirstReadError scans all records and returns the error that Apply would report for them.
func (s *Set) FindFirstReadError() (first error) {
	_ = s.store.readView(func(view *reader) error { // its result is the store's error, not the reader's
		view.scanStored([]byte{0}, []byte{64}, func(record.Key, record.Value) bool { return true })
		first = view.err
		return nil
	})
	return first
}

// FlipRecordBits damages every record of this replica at offset, as faulty memory would.
func (s *Set) FlipRecordBits(offset int) (err error) {
	scanErr := s.ScanRecords(getAllSlots(), nil, func(key record.Key, value record.Value) bool {
		data := bytes.Clone(value.Bytes())
		data[offset] ^= 1
		err = s.store.db.Set(key, data, pebble.NoSync)
		return err == nil
	})
	return errors.Join(err, scanErr)
}

// DropSource is the first of the two steps of ReleaseSlots.
func (c *Client) DropSource(ctx context.Context, fence Fence) error {
	_, err := callSetJSON[struct{}](ctx, c, fence.Target, opDropSource, fence)
	return err
}
