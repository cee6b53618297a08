package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/reserve"
)

func TestWritesRequestAMeasurementBeforeTheyUseUpTheSpareBytes(t *testing.T) {
	for name, test := range map[string]struct {
		space         reserve.Space
		expectedCount int
	}{
		"ample space":  {reserve.Space{AvailableBytes: 1 << 40}, 0},
		"little space": {reserve.Space{Level: reserve.LevelLow, AvailableBytes: 32 << 20}, 8},
		"full":         {reserve.Space{Level: reserve.LevelFull}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, requestCount := newOwnerStore(t), 0
			s.spaceWatch.getSpace = func() reserve.Space { return test.space }
			for range 64 {
				a := &s.applier
				a.beginBatch()
				a.set([]byte{unusedKeyPrefix}, make([]byte, 64<<10))
				require.NoError(t, a.commit(false))
				require.NoError(t, a.batch.close())
				select {
				case <-s.SpaceOutdated():
					requestCount++
				default:
				}
			}
			require.Equal(t, test.expectedCount, requestCount)
		})
	}
}
