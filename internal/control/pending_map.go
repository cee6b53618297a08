package control

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// listRequiredNodes returns the nodes that are members both before and after the pending map.
// Joining servers receive only an activated map, so an abort leaves them waiting, unchanged.
func (s *state) listRequiredNodes() []clustermap.Node {
	return slices.DeleteFunc(s.Map.ListMemberNodes(), func(node clustermap.Node) bool {
		return !s.Pending.Map.IsMember(node.ID)
	})
}

func (c *mapChange) isAcknowledgedBy(observation nodeObservation) bool {
	return observation.report.Stamp.PendingEpoch == c.Map.Epoch && observation.report.Problem == ""
}

// decidePendingOutcome activates the pending map if every required node has acknowledged it, and aborts it otherwise.
func (s *clusterSnapshot) decidePendingOutcome() command {
	required := s.listRequiredNodes()
	var missing []string
	for _, node := range required {
		switch observation := s.nodes[node.ID]; {
		case s.Pending.isAcknowledgedBy(observation):
		case observation.err == nil && observation.report.Problem != "":
			missing = append(missing, fmt.Sprintf("%s (%s)", node.Name, observation.report.Problem))
		default:
			missing = append(missing, node.Name)
		}
	}
	if len(missing) == 0 {
		return command{Activate: true}
	}
	reason := fmt.Errorf("%d of %d nodes did not acknowledge the new state within %s: %s; nothing was changed. "+
		"Bring them back, or remove dead ones with `poolstore node evict`, and try again",
		len(missing), len(required), acknowledgementTimeout, formatList(missing))
	return command{Abort: true, Operation: s.Pending.Operation.refuse(reason)}
}
