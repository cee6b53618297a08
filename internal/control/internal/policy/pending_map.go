package policy

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
)

// DecidePendingOutcome activates the pending map if every required node has acknowledged it, and aborts it otherwise.
func DecidePendingOutcome(s *clusterhealth.Snapshot) controlstate.Command {
	err := CheckAcknowledgements(s, s.ListRequiredNodes(), func(observation clusterhealth.NodeObservation) bool {
		return observation.HasAcknowledged(s.Pending)
	})
	if err != nil {
		return controlstate.Command{Abort: true, Operation: s.Pending.Operation.Refuse(err)}
	}
	return controlstate.Command{Activate: true}
}

// CheckAcknowledgements returns the refusal that names those of required for which hasAcknowledged is false, or nil.
func CheckAcknowledgements(
	s *clusterhealth.Snapshot, required []clustermap.Node, hasAcknowledged func(clusterhealth.NodeObservation) bool,
) error {
	var missing []string
	for _, node := range required {
		switch observation := s.Nodes[node.ID]; {
		case hasAcknowledged(observation):
		case observation.Err == nil && observation.Report.Problem != "":
			missing = append(missing, fmt.Sprintf("%s (%s)", node.Name, observation.Report.Problem))
		default:
			missing = append(missing, node.Name)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d nodes did not acknowledge the new state within %s: %s; nothing was changed. "+
		"Bring them back, or remove dead ones with `poolstore node evict`, and try again",
		len(missing), len(required), AcknowledgementTimeout, phrase.FormatList(missing))
}
