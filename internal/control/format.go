package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/rpc"
)

// Build describes the binary of a node. It is zero until the node has answered the leader.
type Build struct {
	Release string                 `json:"version"`
	Formats clustermap.FormatRange `json:"format_versions"`
}

func (r *nodeReporter) describeBuild() Build {
	return Build{Release: r.config.Release, Formats: clustermap.GetSupportedFormats()}
}

// checkFormatSupported returns an error if this build must not act under m, which may be nil.
func checkFormatSupported(m *clustermap.Map) error {
	if m == nil {
		return nil
	}
	if err := clustermap.GetSupportedFormats().Check("this binary", m.GetFormatVersion()); err != nil {
		return fmt.Errorf("%w: %w", drive.ErrUnknownVersion, err)
	}
	return nil
}

// CheckPeerProtocols returns an error if a node of the stored map runs release 0.1.0, which
// cannot talk to this one. It writes nothing, and must be called before Start.
func (a *Agent) CheckPeerProtocols() error {
	stored, err := a.loadPublication()
	if err != nil || stored == nil {
		return err
	}
	view, err := a.view.Load().deriveFromPublication(stored)
	if err != nil {
		return fmt.Errorf("load %s: %w", nodeStateFile, err)
	}
	ctx, cancel := context.WithTimeout(a.ctx, refreshTimeout)
	defer cancel()
	nodes := view.active.value.ListMemberNodes()
	_, errs := mapConcurrently(nodes, func(node clustermap.Node) (probeReply, error) {
		return callNode[probeReply](ctx, a.config.Transport, node.Address, methodProbeLeader, struct{}{})
	})
	var names []string
	for index, err := range errs {
		if errors.Is(err, rpc.ErrProtocolVersion) {
			names = append(names, nodes[index].Name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("these nodes still run release 0.1.0: %s; stop every node of the cluster before you start "+
			"this release on any. The drives were not converted, so 0.1.0 can still use them", formatList(names))
	}
	return nil
}

// getFormatVersion returns the version that the control log has reached.
func (s *state) getFormatVersion() clustermap.FormatVersion {
	if s.Map == nil {
		return clustermap.BaseFormatVersion
	}
	return s.Map.GetFormatVersion()
}

// encodeCommand returns a log entry that every voter which has applied s can decode.
func (s *state) encodeCommand(entry *command) ([]byte, error) {
	encoded, err := encodeMessage(entry)
	if err != nil {
		return nil, err
	}
	encoded[0] = byte(s.getFormatVersion())
	_, err = s.decodeCommand(encoded)
	return encoded, err
}

// decodeCommand decodes the log entry that follows s.
func (s *state) decodeCommand(encoded []byte) (*command, error) {
	decoded := &command{}
	return decoded, decodeVersioned(encoded, s.getFormatVersion(), decoded)
}

// applyEntry returns the state after a log entry, and the result of applyCommand.
// An error stops the replica: it could not apply the entry as other builds do.
func (s *state) applyEntry(encoded []byte) (next *state, isApplied bool, err error) {
	decoded, err := s.decodeCommand(encoded)
	if err != nil {
		return nil, false, err
	}
	next, isApplied = s.applyCommand(decoded)
	return next, isApplied, checkFormatSupported(next.Map)
}

// checkServerFormats returns an error if a waiting server cannot be a member under m.
func checkServerFormats(servers []clustermap.NodeSpec, m *clustermap.Map) error {
	for _, server := range servers {
		if err := server.Formats.Check("server "+server.Name, m.GetFormatVersion()); err != nil {
			return err
		}
	}
	return nil
}

// chooseFirstFormat returns the format version of a new cluster.
func chooseFirstFormat(servers []clustermap.NodeSpec) clustermap.FormatVersion {
	ranges := []clustermap.FormatRange{clustermap.GetSupportedFormats()}
	for _, server := range servers {
		ranges = append(ranges, server.Formats)
	}
	return clustermap.FindCommonFormat(ranges)
}

// raiseFormatVersion selects the newest version that every member reports. The reports
// only choose it: a node that has been rolled back since then does not acknowledge the map.
func (c *mapCommand) raiseFormatVersion() error {
	change := c.change
	nodes := slices.DeleteFunc(c.health.describeNodes(), func(node NodeStatus) bool {
		return !change.Map.IsMember(node.ID)
	})
	active := change.Map.GetFormatVersion()
	var ranges []clustermap.FormatRange
	var silentNodes, outdatedNodes []string
	for _, node := range nodes {
		ranges = append(ranges, node.Formats)
		if node.State != HealthUp {
			silentNodes = append(silentNodes, node.Name)
		} else if node.Formats.Newest <= active {
			outdatedNodes = append(outdatedNodes, node.Name)
		}
	}
	switch {
	case len(silentNodes) > 0:
		return fmt.Errorf("these nodes do not answer: %s; bring them back, or remove dead ones with "+
			"`poolstore node evict`, and try again", formatList(silentNodes))
	case len(outdatedNodes) == len(nodes):
		change.Operation.Message = fmt.Sprintf("no node supports a newer format version than %d", active)
	case len(outdatedNodes) > 0:
		return fmt.Errorf("these nodes support no newer format version than %d: %s; "+
			"install the new release on them, and try again", active, formatList(outdatedNodes))
	}
	change.Map.FormatVersion = clustermap.FindCommonFormat(ranges)
	change.Operation.Subject = fmt.Sprintf("format version %d", change.Map.FormatVersion)
	return nil
}
