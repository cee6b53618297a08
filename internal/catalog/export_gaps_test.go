package catalog

// CountGapKeys returns the number of keys for which reads and dry runs remember gaps.
func (s *Set) CountGapKeys() int {
	s.store.readerGaps.mu.RLock()
	defer s.store.readerGaps.mu.RUnlock()
	return len(s.store.readerGaps.lists)
}
