package replica

import (
	"context"

	"github.com/poolstore/poolstore/internal/replica/raftlog"
)

// ScrubLog replays the log's files, and stops the replica if a restart would find less than it
// has in memory. It then recovers alone, instead of together with others after a power loss.
// ScrubLog returns an error only if ctx ends or the replica stops.
func (g *Group) ScrubLog(ctx context.Context) error {
	var last position
	var savedID uint64
	scrub, err := queryLoop(ctx, g, func(l *raftLoop, reply func(*raftlog.Scrub)) {
		last = l.storage.GetLast()
		if l.recovery.isIdentitySaved {
			savedID = l.state.ID
		}
		l.runWhenDurable(func() { reply(l.storage.StartScrub()) })
	})
	if err != nil {
		return err
	}
	damage := scrub.Replay()
	if damage == nil {
		damage, err = queryLoop(ctx, g, func(l *raftLoop, reply func(error)) { reply(l.storage.FinishScrub(scrub, last, savedID)) })
	}
	if damage != nil {
		g.Fail(damage)
		return g.Err()
	}
	return err
}
