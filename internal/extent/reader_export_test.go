package extent

func (b *BulkRead) GetFirstRange() int { return b.firstRange }
