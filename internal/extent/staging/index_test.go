package staging

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/record"
)

func newIndexedJournal() *Journal {
	return &Journal{index: index{tails: map[record.ExtentID][]reference{}}}
}

func (j *Journal) indexPiece(id record.ExtentID, offset int64, stored *segment) {
	j.index.addEntries([]entry{{Piece: Piece{Header: Header{Extent: id, Offset: offset, Length: 100, DataPieces: 1}}}}, stored, 0)
}

func TestSumOfTailSpansFollowsEachChange(t *testing.T) {
	j, random, segments := newIndexedJournal(), rand.New(rand.NewPCG(1, 1)), [8]segment{}
	for step := range 5000 {
		id, offset, stored := record.ExtentID(1+random.IntN(6)), 100*random.Int64N(30), &segments[random.IntN(len(segments))]
		switch random.IntN(10) {
		case 0:
			j.index.releaseTail(id, offset)
		case 1:
			j.index.releaseSegment(stored)
		default:
			j.indexPiece(id, offset, stored)
		}
		expected, limit := int64(0), int64(1000+500*(step/1000))
		for _, references := range j.index.tails {
			expected += min(references[len(references)-1].getEnd()-references[0].offset, limit)
		}
		require.Equal(t, expected, j.SumTailSpans(limit), "step %d", step)
	}
}

// BenchmarkSumTailSpans adds a piece to one of the open extents of a set of 16 members, and takes the sum.
func BenchmarkSumTailSpans(b *testing.B) {
	const extentCount = 1000
	j, stored, count := newIndexedJournal(), &segment{}, int64(0)
	for ; b.Loop(); count++ {
		j.indexPiece(record.ExtentID(1+count%extentCount), count/extentCount%64*100, stored)
		j.SumTailSpans(1 << 20)
	}
}
