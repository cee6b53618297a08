package replica

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/poolstore/poolstore/internal/replica/snapshot"
)

func (g *Group) serveOpenSnapshot(ctx context.Context, request snapshot.OpenRequest) ([]byte, error) {
	if check := g.config.CheckSnapshotSource; check != nil {
		if err := check(); err != nil {
			return nil, err
		}
	}
	if g.GetLeader() != g.config.Node { // a new leader may need this follower to commit its first entry
		return nil, ErrNotLeader
	}
	result := make(chan snapshot.Header, 1)
	g.applier.tasks.push(applyTask{exclusive: func() error {
		source, err := g.config.StateMachine.OpenSnapshot()
		if err != nil {
			return fmt.Errorf("open a snapshot: %w", err)
		}
		header := snapshot.Header{
			Session: g.startSnapshotSession(request.ReplicaID, source), Position: g.applier.applied, Membership: g.applier.membership,
		}
		g.events.push(func() {
			if l := g.loop; l.leadership != nil {
				l.followers.getFollower(request.ReplicaID).snapshotIndex = header.Position.Index
			}
		})
		result <- header
		return nil
	}})
	header, err := receiveResult(ctx, g, result)
	if err != nil {
		return nil, err
	}
	return json.Marshal(header)
}

func (g *Group) startSnapshotSession(replicaID uint64, source Snapshot) uint64 {
	session := g.snapshots.OpenSession(g.ctx, replicaID)
	g.goroutines.Go(func() {
		defer g.KeepLeadership()()
		if err := session.Serve(source); err != nil {
			g.Fail(fmt.Errorf("read a snapshot: %w", err))
		}
	})
	return session.ID
}

func (g *Group) serveReadSnapshot(ctx context.Context, request snapshot.ReadRequest) ([]byte, error) {
	return g.snapshots.ReadChunk(ctx, request)
}
