package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// methodSetOperation carries the catalog's commands: handoffs, the steps of the walk and the extent table.
	methodSetOperation   = rpc.MethodBaseCatalog
	lateRequestsPerRound = 40
	finalLateRequests    = 300
)

type recordedRequest struct{ address, payload string }

// requestRecorder keeps the distinct set operations that nodes have sent. A node repeats
// one whose reply is missing, so the first attempt may arrive at any time after the second.
type requestRecorder struct {
	mutex    sync.Mutex
	seen     map[recordedRequest]bool
	requests []recordedRequest
}

func (r *requestRecorder) record(address string, method rpc.Method, payload []byte) {
	if method != methodSetOperation {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.seen == nil {
		r.seen = map[recordedRequest]bool{}
	}
	if request := (recordedRequest{address, string(payload)}); !r.seen[request] {
		r.seen[request], r.requests = true, append(r.requests, request)
	}
}

func (r *requestRecorder) drawRequests(random *rand.Rand, count int) (drawn []recordedRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, index := range random.Perm(len(r.requests))[:min(count, len(r.requests))] {
		drawn = append(drawn, r.requests[index])
	}
	return drawn
}

// sendLateRequests delivers up to count earlier set operations again, after runs have stopped, reversed or ended.
func (o *operator) sendLateRequests(count int) {
	random, sender := rand.New(rand.NewPCG(o.random.Uint64(), 0)), o.findNewestNode(0)
	if sender == nil {
		return
	}
	agent, requests := sender.GetAgent(), o.requests.drawRequests(random, count)
	o.logf("delivering %d late requests", len(requests))
	transport, err := rpc.NewTransport(rpc.Config{Network: o.network.NewHost("late-sender:7000")})
	require.NoError(o.test, err)
	transport.SetIdentity(agent.GetMap().ClusterID, agent.GetNodeID(), agent)
	ctx, cancel := context.WithTimeout(o.ctx, 100*time.Millisecond)
	defer cancel()
	var calls sync.WaitGroup
	for _, request := range requests {
		calls.Go(func() {
			// Nobody waits for the reply to a late request. The checks judge its effect.
			_, _ = transport.CallAddress(ctx, request.address, rpc.ClassInteractive, methodSetOperation, []byte(request.payload))
		})
	}
	calls.Wait()
	require.NoError(o.test, transport.Close())
}
