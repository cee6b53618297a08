package extent

import "github.com/poolstore/poolstore/internal/clustermap"

// getAvoidedLeaders returns the members whose nodes lead a set, and so should transfer no bodies. It returns
// none if they are more than half of the set, because the other members would then be the bottleneck.
func (s *setClient) getAvoidedLeaders() (leaders MemberSet) {
	clusterMap := s.client.config.View.GetMap()
	if cached := s.leaders.Load(); cached != nil && cached.clusterMap == clusterMap {
		return cached.members
	}
	if set := clusterMap.GetSet(s.id); set != nil {
		for _, other := range clusterMap.Sets {
			leader := clusterMap.GetPreferredLeader(other.ID).Node
			for index, member := range set.Members {
				if member.Node == leader {
					leaders.Add(index)
				}
			}
		}
	}
	if 2*leaders.CountMembers() > len(s.health) {
		leaders = 0
	}
	s.leaders.Store(&cachedLeaders{clusterMap, leaders})
	return leaders
}

type cachedLeaders struct {
	clusterMap *clustermap.Map
	members    MemberSet
}
