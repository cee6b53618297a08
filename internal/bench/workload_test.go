package bench

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDistributionsHaveTheStatedMeans(t *testing.T) {
	const sampleCount = 2_000_000
	random, small, archive := rand.New(rand.NewPCG(1, 2)), Small(), Archive()
	var versionCount, byteCount float64
	for range sampleCount {
		versionCount += float64(small.drawVersionCount(random))
		byteCount += float64(archive.StoredSizes.draw(random))
	}
	require.InEpsilon(t, 3, versionCount/sampleCount, 0.03)
	require.InEpsilon(t, 760e3, byteCount/sampleCount, 0.03)
}

func TestEveryRangeOfABodyAgreesWithTheWhole(t *testing.T) {
	whole := make([]byte, 40)
	fillBody(whole, 7, 0)
	for offset := range len(whole) {
		for end := offset; end <= len(whole); end++ {
			part := make([]byte, end-offset)
			fillBody(part, 7, int64(offset))
			require.Equal(t, whole[offset:end], part)
		}
	}
}
