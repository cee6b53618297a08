package statemachine

func serveCountTierRecords(s *Store, tier string) (recordCount int64, err error) {
	err = s.readView(func(view *reader) error {
		recordCount = view.getTierCount(tier)
		return nil
	})
	return recordCount, err
}

// tierChange is a batch's change of the number of records, of any kind, that name a tier.
type tierChange struct {
	tier  string
	delta int64
}

func (a *applyContext) countTierRecord(tier []byte, sign int64) {
	for index := range a.tierChanges {
		if a.tierChanges[index].tier == string(tier) {
			a.tierChanges[index].delta += sign
			return
		}
	}
	a.tierChanges = append(a.tierChanges, tierChange{string(tier), sign})
}

func (a *applyContext) writeTierCounts() {
	for _, change := range a.tierChanges {
		if recordCount := a.getTierCount(change.tier) + change.delta; recordCount == 0 {
			a.delete(encodeTierCountKey(change.tier))
		} else {
			a.setJSON(encodeTierCountKey(change.tier), recordCount)
		}
	}
	a.tierChanges = a.tierChanges[:0]
}

func (r *reader) getTierCount(tier string) (recordCount int64) {
	r.getJSON(encodeTierCountKey(tier), &recordCount)
	return recordCount
}

func encodeTierCountKey(tier string) []byte { return append([]byte{prefixTierCount}, tier...) }
