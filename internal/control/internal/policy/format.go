package policy

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
)

// CheckServerFormats returns an error if a waiting server cannot be a member under m.
func CheckServerFormats(servers []clustermap.NodeSpec, m *clustermap.Map) error {
	for _, server := range servers {
		if err := server.Formats.Check("server "+server.Name, m.GetFormatVersion()); err != nil {
			return err
		}
	}
	return nil
}

// raiseFormatVersion selects the newest version that every member reports. The reports
// only choose it: a node that has been rolled back since then does not acknowledge the map.
func (c *mapCommand) raiseFormatVersion() error {
	change := c.change
	nodes := slices.DeleteFunc(c.Health.DescribeNodes(), func(node clusterhealth.NodeStatus) bool {
		return !change.Map.IsMember(node.ID)
	})
	active := change.Map.GetFormatVersion()
	var ranges []clustermap.FormatRange
	var unreachableNodes, outdatedNodes []string
	for _, node := range nodes {
		ranges = append(ranges, node.Formats)
		if node.State != clusterhealth.HealthUp {
			unreachableNodes = append(unreachableNodes, node.Name)
		} else if node.Formats.Newest <= active {
			outdatedNodes = append(outdatedNodes, node.Name)
		}
	}
	switch {
	case len(unreachableNodes) > 0:
		return fmt.Errorf("these nodes do not answer: %s; bring them back, or remove dead ones with "+
			"`poolstore node evict`, and try again", phrase.FormatList(unreachableNodes))
	case len(outdatedNodes) == len(nodes):
		change.Operation.Message = fmt.Sprintf("no node supports a newer format version than %d", active)
	case len(outdatedNodes) > 0:
		return fmt.Errorf("these nodes support no newer format version than %d: %s; "+
			"install the new release on them, and try again", active, phrase.FormatList(outdatedNodes))
	}
	change.Map.FormatVersion = clustermap.FindCommonFormat(ranges)
	change.Operation.Subject = fmt.Sprintf("format version %d", change.Map.FormatVersion)
	return nil
}
