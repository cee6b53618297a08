package catalog

// FlushStore moves the records out of the memtable, so that reading them needs the disk.
func (s *Set) FlushStore() error { return s.store.db.Flush() }
