package policy

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
)

// ReplaceLockedLeaders gives each set whose leader lacks the root key to a voter that has it.
// Only the leader runs a set's transitions, remote deletes, events and replication, and those need wrapped secrets.
func ReplaceLockedLeaders(s *clusterhealth.Snapshot, next *clustermap.Map) (subjects []string) {
	isLocked := map[clustermap.SetID]bool{}
	for id, observation := range s.Sets {
		if report := s.Nodes[observation.Summary.Leader].Report; observation.Err == nil && report.LacksRootKey() {
			isLocked[id] = true
		}
	}
	if len(isLocked) == 0 {
		return nil
	}
	for _, set := range s.AssessSets() {
		var candidates []clustermap.Member
		for _, member := range set.Members {
			if report := s.Nodes[member.Node].Report; member.IsVoting() && member.State == clusterhealth.HealthUp && !report.LacksRootKey() {
				candidates = append(candidates, member.Member)
			}
		}
		if isLocked[set.ID] && next.RestrictPreferredLeader(set.ID, candidates) {
			subjects = append(subjects, fmt.Sprintf("set %d, whose leader lacks the root key", set.ID))
		}
	}
	return subjects
}
