package base

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRecordList(f *testing.F) {
	var list RecordList
	list.AddHint(RecordHint{1, "key"})
	f.Add(list.FinishBlock(0))
	f.Fuzz(func(t *testing.T, block []byte) {
		hints, err := appendDecodedHints(nil, append(block, make([]byte, ListTrailerBytes)...))
		if err == nil {
			require.LessOrEqual(t, len(hints), len(block)+ListTrailerBytes)
		}
	})
}
