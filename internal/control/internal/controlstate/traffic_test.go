package controlstate

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

func newTrafficUpdate(monthNumber, rowCount int) *TrafficUpdate {
	update := &TrafficUpdate{Month: fmt.Sprintf("%d-%02d", 2027+monthNumber/12, 1+monthNumber%12)}
	update.Batch.Sequence = uint64(1 + monthNumber)
	for index := range rowCount {
		update.Batch.Rows = append(update.Batch.Rows, clustermap.TrafficRow{Bucket: fmt.Sprint(index), Principal: "studio", Traffic: clustermap.Traffic{Requests: 1}})
	}
	return update
}

func TestTrafficLedgerDropsItsOldestMonths(t *testing.T) {
	for rowCount, expectedMonthCount := range map[int]int{1: maxTrafficMonths, maxNamedRows: 4, 3 * maxNamedRows: 1} {
		var ledger TrafficLedger
		for monthNumber := range maxTrafficMonths + 2 {
			ledger = ledger.applyUpdate(newTrafficUpdate(monthNumber, rowCount))
		}
		require.Len(t, ledger.Months, expectedMonthCount)
		require.Equal(t, min(rowCount, 2*maxNamedRows+1), ledger.Months["2028-03"].countRows())
	}
}

// FuzzTrafficUpdate checks that an update leaves the published state as it was, and has no second effect.
func FuzzTrafficUpdate(f *testing.F) {
	seed, _ := json.Marshal(newTrafficUpdate(0, 3))
	f.Add([]byte(string(seed[:len(seed)-2]) + `,"node":2}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var update TrafficUpdate
		if codec.DecodeJSON(data, &update) != nil {
			return
		}
		published := TrafficLedger{}.applyUpdate(newTrafficUpdate(0, 2))
		next := published.applyUpdate(&update)
		require.Equal(t, TrafficLedger{}.applyUpdate(newTrafficUpdate(0, 2)), published)
		require.Equal(t, next, next.applyUpdate(&update))
	})
}
