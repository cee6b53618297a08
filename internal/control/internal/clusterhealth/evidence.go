package clusterhealth

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Evidence is what the nodes and sets have proven on request, just before a verdict that nodes or drives can be given up.
// Periodic reports cannot replace it: they are seconds to hours old, and show only the links of the control leader.
// The zero value rejects nothing.
type Evidence struct {
	// doubts says why each of its members must not count as a survivor.
	doubts map[clustermap.Member]string
	// comparedMembers has the members of the sets that were asked to compare their drives.
	comparedMembers map[clustermap.Member]bool
}

// ProbeRequest asks a node to verify its drives, and its direct links to Peers.
type ProbeRequest struct {
	Peers []clustermap.NodeID `json:"Peers"`
}

// ProbeReply answers a ProbeRequest.
type ProbeReply struct {
	IsStopping bool `json:"IsStopping"`
	// UnreachablePeers did not answer on a connection that the node has opened.
	UnreachablePeers []clustermap.NodeID `json:"UnreachablePeers"`
	// VerifiedDrives has the UUIDs of the drives that have just been found working, and neither swapped nor rolled back.
	VerifiedDrives []string `json:"VerifiedDrives"`
}

// ShardComparison is the result of a set's comparison of its drives with its extent table.
type ShardComparison struct {
	IsDone             bool
	UnconfirmedMembers []int
}

// PlanProbes returns the request for each node that a verdict on sets, or on the control group, can depend on.
func PlanProbes(m *clustermap.Map, sets []clustermap.SetID) map[clustermap.NodeID]ProbeRequest {
	requests := map[clustermap.NodeID]ProbeRequest{}
	addGroup := func(members, voters []clustermap.Member) {
		for _, member := range members {
			request := requests[member.Node]
			for _, voter := range voters {
				if slices.Contains(voters, member) && voter.Node != member.Node {
					request.Peers = AppendNew(request.Peers, voter.Node)
				}
			}
			if node := m.GetNode(member.Node); node != nil && !node.Evicted {
				requests[member.Node] = request
			}
		}
	}
	addGroup(m.ControlVoters, m.ControlVoters)
	for _, set := range sets {
		addGroup(m.GetSet(set).Members, m.GetVoters(set))
	}
	return requests
}

// NewEvidence takes the replies to PlanProbes that have arrived, and a comparison for each of its sets.
// The links to leavingNodes do not matter.
func NewEvidence(
	m *clustermap.Map, replies map[clustermap.NodeID]ProbeReply, comparisons map[clustermap.SetID]ShardComparison,
	leavingNodes []clustermap.NodeID,
) Evidence {
	e := Evidence{doubts: map[clustermap.Member]string{}, comparedMembers: map[clustermap.Member]bool{}}
	members := slices.Clone(m.ControlVoters)
	for id, comparison := range comparisons {
		for index, member := range m.GetSet(id).Members {
			e.comparedMembers[member] = true
			if members = append(members, member); !comparison.IsDone {
				e.doubts[member] = fmt.Sprintf("set %d has not finished comparing its drives, so try again in a few seconds", id)
			} else if slices.Contains(comparison.UnconfirmedMembers, index) {
				e.doubts[member] = fmt.Sprintf("the drive of %s has not confirmed that it holds all it should in set %d", getNodeName(m, member.Node), id)
			}
		}
	}
	for _, member := range members {
		reply, hasReplied := replies[member.Node]
		name, drive := getNodeName(m, member.Node), m.GetDrive(member.Drive)
		peerIndex := slices.IndexFunc(reply.UnreachablePeers, func(peer clustermap.NodeID) bool {
			peerReply, isUp := replies[peer]
			return isUp && !peerReply.IsStopping && !slices.Contains(leavingNodes, peer)
		})
		switch {
		case !hasReplied:
			e.doubts[member] = name + " does not answer"
		case reply.IsStopping:
			e.doubts[member] = name + " is shutting down"
		case drive == nil || !slices.Contains(reply.VerifiedDrives, drive.UUID):
			e.doubts[member] = "a drive of " + name + " has failed, is slow or was rolled back"
		case peerIndex >= 0:
			e.doubts[member] = name + " cannot open a connection to " + getNodeName(m, reply.UnreachablePeers[peerIndex])
		}
	}
	return e
}

func getNodeName(m *clustermap.Map, id clustermap.NodeID) string {
	if node := m.GetNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprint("node ", id)
}

// Confirms reports whether the evidence lets member count as a survivor.
func (e Evidence) Confirms(member clustermap.Member) bool { return e.doubts[member] == "" }

// CheckCovers returns an error if a set of m has a member that isLost, and one that the evidence has not examined.
func (e Evidence) CheckCovers(m *clustermap.Map, isLost func(clustermap.Member) bool) error {
	for _, id := range m.ListLiveSets() {
		members := m.GetSet(id).Members
		if e.comparedMembers != nil && slices.ContainsFunc(members, isLost) &&
			slices.ContainsFunc(members, func(member clustermap.Member) bool { return !e.comparedMembers[member] }) {
			return fmt.Errorf("the drives of set %d have changed since they were compared; try again", id)
		}
	}
	return nil
}

// ExplainRefusal adds the doubts about the members that match to refusal, which may be nil.
func (e Evidence) ExplainRefusal(refusal error, matches func(clustermap.Member) bool) error {
	reasons := map[string]bool{}
	for member, reason := range e.doubts {
		if matches(member) {
			reasons[reason] = true
		}
	}
	if refusal == nil || len(reasons) == 0 {
		return refusal
	}
	return errors.New(refusal.Error() + " (" + strings.Join(slices.Sorted(maps.Keys(reasons)), "; ") + ")")
}
