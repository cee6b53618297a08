package catalogclient

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAboutOneReadInTwentyIsHedged(t *testing.T) {
	const readCount = 20_000
	var estimator hedgeEstimator
	random := rand.New(rand.NewPCG(1, 2))
	for _, meanLatency := range []time.Duration{time.Millisecond, 5 * time.Millisecond} {
		hedgeCount := 0
		for range readCount {
			isHedged := time.Duration(random.ExpFloat64()*float64(meanLatency)) > estimator.getDelay()
			estimator.recordCall(isHedged)
			if isHedged {
				hedgeCount++
			}
		}
		require.InEpsilon(t, readCount/20, hedgeCount, 0.1)
	}
}
