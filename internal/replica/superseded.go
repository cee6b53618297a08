package replica

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A clone of a voter recovers from a quorum of the others, which then refuse its original. Another voter
// may still reach only the original. Every later election and recovery needs one of that quorum, so votes and
// reports name the superseded processes, and their receivers refuse them too. A candidate
// does so before it asks for the confirmation of its votes, and so never counts the original's.

// encodeVoteContext returns the Context of a MsgVoteResp. A candidate returns it unchanged in msgConfirmVote.
func (l *raftLoop) encodeVoteContext() []byte {
	encoded := slices.Clip(l.bootID)
	for _, process := range l.listSupersededVoters() {
		encoded = codec.AppendUint64(codec.AppendUvarint(encoded, process.Node), process.Incarnation)
	}
	return encoded
}

// decodeSupersededVoters reads what encodeVoteContext wrote. It returns nil for a malformed voteContext.
func decodeSupersededVoters(voteContext []byte) (processes []rpc.Process) {
	reader := codec.NewReader(voteContext)
	reader.Uint64() // the boot ID
	for reader.Err() == nil && reader.Len() > 0 {
		processes = append(processes, rpc.Process{Node: clustermap.NodeID(reader.Uvarint()), Incarnation: reader.Uint64()})
	}
	if reader.Err() != nil {
		return nil
	}
	return processes
}

func (l *raftLoop) listSupersededVoters() []rpc.Process {
	return l.group.host.transport.ListSupersededProcesses(getNodes(l.state.membership.Voters))
}
