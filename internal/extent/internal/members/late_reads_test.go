package members

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoMemberIsAvoidedAfterOnePauseOrWhileSeveralAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var late lateReads
		for range 100 {
			late.recordLateRead(0)
		}
		for index := range 100 {
			require.False(t, late.isAvoided(0) || late.isAvoided(1))
			late.recordLateRead(uint8(index % 2))
			time.Sleep(10 * time.Millisecond)
		}
	})
}
