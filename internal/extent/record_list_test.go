package extent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRecordList(f *testing.F) {
	var list recordList
	list.addHint(RecordHint{1, "key"})
	f.Add(list.finishBlock(0))
	f.Fuzz(func(t *testing.T, block []byte) {
		hints, err := appendDecodedHints(nil, append(block, make([]byte, listTrailerBytes)...))
		if err == nil {
			require.LessOrEqual(t, len(hints), len(block)+listTrailerBytes)
		}
	})
}
