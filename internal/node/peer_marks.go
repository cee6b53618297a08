package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// The control group's commit marks stand still while it is down, and are restored with the pool that has its
// votes. So from format version 4, the voters of clustermap.Map.ListWitnessSets keep a set's mark too.

// The peer marks are a small file on the drive, with a JSON object of clustermap.CommitMark by set ID.
const (
	peerMarksName = "peers.mark"
	// peerMarkTimeout covers a dial and a TLS handshake. It is what a silent witness adds to a cold start.
	peerMarkTimeout = time.Second
)

const methodGetPeerMark = rpc.MethodBaseNode

type peerMarks map[clustermap.SetID]clustermap.CommitMark

// peerMarkFile keeps the commit marks of the sets for which the drive's set is a witness.
type peerMarkFile struct {
	local  *localDrive
	opened *drive.Drive
	set    clustermap.SetID
	marks  atomic.Pointer[peerMarks] // never modified in place
}

func (d *localDrive) loadPeerMarks(opened *drive.Drive, set clustermap.SetID) (*peerMarkFile, error) {
	var marks peerMarks
	if err := readPeerFile(opened, peerMarksName, &marks); err != nil {
		return nil, err
	}
	file := &peerMarkFile{local: d, opened: opened, set: set}
	file.marks.Store(&marks)
	return file, nil
}

// updateMarks advances and stores the marks until ctx ends.
func (f *peerMarkFile) updateMarks(ctx context.Context) {
	for stored := *f.marks.Load(); wait.Sleep(ctx, commitMarkInterval) == nil; {
		if marks := f.advanceMarks(ctx); !maps.Equal(marks, stored) && f.local.writePeerFile(f.opened, peerMarksName, marks) {
			stored = marks
		}
	}
}

// advanceMarks also drops the marks of sets that have left the map. A member without a vote asks no set.
func (f *peerMarkFile) advanceMarks(ctx context.Context) peerMarks {
	n, previous := f.local.node, *f.marks.Load()
	m := n.agent.GetMap()
	sets := m.ListWitnessedSets(f.set)
	summaries := make([]clustermap.SetSummary, len(sets))
	if slices.Contains(catalog.GetVoters(m, f.set), n.agent.GetNodeID()) {
		ctx, cancel := context.WithTimeout(ctx, peerMarkTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for index, set := range sets {
			// The zero summary of a failed call advances no mark.
			calls.Go(func() { summaries[index], _ = n.services.Load().Catalog.GetSummary(ctx, set) })
		}
		calls.Wait()
	}
	marks := peerMarks{}
	for index, set := range sets {
		mark := previous[set]
		mark.AdvanceToSummary(summaries[index])
		if mark.Generation != 0 {
			marks[set] = mark
		}
	}
	f.marks.Store(&marks)
	return marks
}

type peerMarkRequest struct {
	Witness clustermap.SetID `json:"Witness"`
	Set     clustermap.SetID `json:"Set"`
}

type peerMarkReply struct {
	Mark     clustermap.CommitMark `json:"Mark"`
	IsLeader bool                  `json:"IsLeader"` // of the witness
}

func (n *Node) handleGetPeerMark(_ context.Context, _ clustermap.NodeID, request peerMarkRequest) (peerMarkReply, error) {
	for _, local := range n.drives {
		if file, set := local.peerMarks.Load(), local.replica.Load(); file != nil && file.set == request.Witness {
			return peerMarkReply{Mark: (*file.marks.Load())[request.Set], IsLeader: set != nil && set.Group().IsLeader()}, nil
		}
	}
	return peerMarkReply{}, fmt.Errorf("%w: set %d", catalog.ErrNoReplica, request.Witness)
}

// fetchPeerMarks asks the witnesses of set for its marks. A witness has answered if its leader or most of its voters have.
// It waits for the other voters too, because those that answer first may have an outdated mark, or none.
func (n *Node) fetchPeerMarks(ctx context.Context, set clustermap.SetID) (marks []clustermap.CommitMark, silentWitnesses []clustermap.SetID) {
	ctx, cancel := context.WithTimeout(ctx, peerMarkTimeout)
	defer cancel()
	m := n.agent.GetMap()
	witnesses := m.ListWitnessSets(set)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	answered := map[clustermap.SetID]bool{}
	for _, witness := range witnesses {
		voters, replyCount := catalog.GetVoters(m, witness), 0
		for _, voter := range voters {
			calls.Go(func() {
				reply, err := rpc.CallJSON[peerMarkReply](ctx, n.transport, voter, rpc.ClassInteractive, methodGetPeerMark,
					peerMarkRequest{Witness: witness, Set: set})
				if err != nil {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				marks = append(marks, reply.Mark)
				if replyCount++; reply.IsLeader || replyCount > len(voters)/2 {
					answered[witness] = true
				}
			})
		}
	}
	calls.Wait()
	return marks, slices.DeleteFunc(witnesses, func(witness clustermap.SetID) bool { return answered[witness] })
}
