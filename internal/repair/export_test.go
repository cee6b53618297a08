package repair

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// hookedView calls onGetMap before each GetMap.
type hookedView struct {
	clustermap.View
	onGetMap func()
}

func (v hookedView) GetMap() *clustermap.Map {
	v.onGetMap()
	return v.View.GetMap()
}

// PollDrainWithInterleavedPoll runs the first poll of a drain of set, which the node must lead, on a worker without background loops.
// After that poll has collected its reports, and before it judges them, it calls beforePoll and polls the drives again, as runPolls may.
// It returns the result of the drain's poll, and the number of members that the interleaved poll has found online.
func (s *Service) PollDrainWithInterleavedPoll(ctx context.Context, set clustermap.SetID, beforePoll func()) (_ DrainProgress, onlineCount int, _ error) {
	found, isLeader := s.workers.Load(set)
	if !isLeader {
		return DrainProgress{}, 0, errNotLeader
	}
	running := found.(*setWorker)
	worker := newSetWorker(&Service{config: s.config, metrics: s.metrics}, running.set, running.drives)
	worker.service.config.View = hookedView{s.config.View, func() {
		beforePoll()
		worker.pollDrives(ctx, pollInterval)
		onlineCount = len(worker.members) - worker.getOfflineMembers().CountMembers()
	}}
	progress, err := worker.pollDrain(ctx, 0)
	return progress, onlineCount, err
}
