package throttle

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/poolstore/poolstore/internal/knownissue"
)

func TestKnownIssueMoveHasNoShareOfAnOverloadIfItsLeaderKeepsRestarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaderCount, leaderLifetime = 10, 12 * time.Second
		violation := fmt.Errorf("none of %d leaders has run a step in its %v", leaderCount, leaderLifetime)
		for range leaderCount {
			ctx, cancel := context.WithTimeout(t.Context(), leaderLifetime)
			budget := yieldBudget{minRunShare: 0.15}
			if budget.yieldWhile(ctx, func() bool { return true }) == nil {
				violation = nil
			}
			cancel()
		}
		knownissue.ExpectFailure(t, "bug-move-yields-anew-after-each-restart.md", violation)
	})
}
