package objects

// OccupySharedDeleteSlots gives the service the state that it has while other batches of deletes use every shared slot.
func (s *Service) OccupySharedDeleteSlots() {
	for range sharedDeleteSlots {
		s.deleteSlots <- struct{}{}
	}
}
