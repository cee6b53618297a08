package reader

func (b *BulkRead) GetFirstRange() int { return b.firstRange }
