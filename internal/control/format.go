package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/rpc"
)

func (r *nodeReporter) describeBuild() clusterhealth.Build {
	return clusterhealth.Build{Release: r.config.Release, Formats: clustermap.GetSupportedFormats()}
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
			"this release on any. The drives were not converted, so 0.1.0 can still use them", phrase.FormatList(names))
	}
	return nil
}

// encodeCommand returns a log entry that every voter which has applied s can decode.
func encodeCommand(s *controlstate.State, entry *controlstate.Command) ([]byte, error) {
	encoded, err := encodeMessage(entry)
	if err != nil {
		return nil, err
	}
	encoded[0] = byte(s.GetFormatVersion())
	_, err = decodeCommand(s, encoded)
	return encoded, err
}

// decodeCommand decodes the log entry that follows s.
func decodeCommand(s *controlstate.State, encoded []byte) (*controlstate.Command, error) {
	decoded := &controlstate.Command{}
	return decoded, decodeVersioned(encoded, s.GetFormatVersion(), decoded)
}

// applyEntry returns the state after a log entry, and the result of ApplyCommand.
// An error stops the replica: it could not apply the entry as other builds do.
func applyEntry(s *controlstate.State, encoded []byte) (next *controlstate.State, isApplied bool, err error) {
	decoded, err := decodeCommand(s, encoded)
	if err != nil {
		return nil, false, err
	}
	next, isApplied = s.ApplyCommand(decoded)
	return next, isApplied, checkFormatSupported(next.Map)
}

// chooseFirstFormat returns the format version of a new cluster.
func chooseFirstFormat(servers []clustermap.NodeSpec) clustermap.FormatVersion {
	ranges := []clustermap.FormatRange{clustermap.GetSupportedFormats()}
	for _, server := range servers {
		ranges = append(ranges, server.Formats)
	}
	return clustermap.FindCommonFormat(ranges)
}
