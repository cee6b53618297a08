package catalog

import (
	"bytes"
	"errors"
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
