package staging

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDataPiecesOfSeveralCodingsAreReadable(t *testing.T) {
	const offset, parityPieces = 1000, 2
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		body := make([]byte, 1+random.IntN(100))
		for index := range body {
			body[index] = byte(index + 1)
		}
		assembler, isExpected := Assembler{ParityPieces: parityPieces}, make([]bool, len(body))
		for _, dataPieces := range []int{5, 7} {
			buffers, err := EncodePieces(1, Fragments{{offset, body}}, dataPieces, parityPieces)
			require.NoError(t, err)
			for _, member := range random.Perm(len(buffers))[:random.IntN(len(buffers))] {
				pieces, err := DecodePieces(buffers[member])
				require.NoError(t, err)
				assembler.AddPieces(member, pieces)
				for index := range body {
					isExpected[index] = isExpected[index] || index/len(pieces[0].Data) == member
				}
			}
		}
		readable, end := assembler.GetReadable(), int64(offset)
		for _, fragment := range readable {
			require.GreaterOrEqual(t, fragment.Offset, end)
			end = fragment.GetEnd()
			require.Equal(t, body[fragment.Offset-offset:end-offset], fragment.Data)
		}
		for index := range int64(len(body)) {
			require.True(t, !isExpected[index] || readable.Covers(offset+index, offset+index+1))
		}
	}
}
