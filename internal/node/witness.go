package node

import (
	"context"
	"fmt"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
	"github.com/poolstore/poolstore/internal/rpc"
)

// setWitness is the replica.Witness of one catalog replica.
type setWitness struct {
	node *Node
	set  clustermap.SetID
	file *commitMarkFile
}

func (w setWitness) GetDriveMarks() recovery.DriveMarks {
	return recovery.DriveMarks{Stored: w.file.getMark(), Mirrored: w.file.mirrored}
}

func (w setWitness) PollWitnesses(ctx context.Context) (poll recovery.WitnessPoll) {
	m := w.node.agent.GetMap()
	witnesses := m.ListWitnessSets(w.set)
	poll.Sets = make([]recovery.WitnessSet, len(witnesses))
	var calls sync.WaitGroup
	for index, witness := range witnesses {
		calls.Go(func() { poll.Sets[index] = w.pollWitnessSet(ctx, m, witness) })
	}
	if reply, err := w.node.agent.GetWitnessedMark(ctx, w.set); err == nil {
		poll.Control = &reply
	}
	calls.Wait()
	return poll
}

// pollWitnessSet waits for every voter of witness, because those that answer first may have an outdated mark.
func (w setWitness) pollWitnessSet(ctx context.Context, m *clustermap.Map, witness clustermap.SetID) recovery.WitnessSet {
	ctx, cancel := context.WithTimeout(ctx, peerMarkTimeout)
	defer cancel()
	voters := catalog.GetVoters(m, witness)
	result := recovery.WitnessSet{Name: fmt.Sprintf("set %d of %s", witness, m.GetSetPool(witness).Name), VoterCount: len(voters)}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, voter := range voters {
		calls.Go(func() {
			reply, err := rpc.CallJSON[recovery.WitnessReply](ctx, w.node.transport, voter, rpc.ClassInteractive, methodGetPeerMark,
				peerMarkRequest{Witness: witness, Set: w.set})
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				result.Replies = append(result.Replies, reply)
			}
		})
	}
	calls.Wait()
	return result
}
