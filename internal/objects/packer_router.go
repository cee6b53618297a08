package objects

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	methodAppend  = rpc.MethodBaseObjects + iota // version set slot body -> location
	methodAbandon                                // version set location
	methodPing
)

const (
	wireVersion = 1
	// A member that is slow to append is pinged. Only one that does not answer is
	// bypassed: repeating slow appends would double the load of a busy set.
	pingInterval   = 200 * time.Millisecond
	pingTimeout    = 300 * time.Millisecond
	bypassDuration = 5 * time.Second
)

// packerRouter appends medium bodies through the Packer of a member of the set, so
// that the number of open extents does not grow with the number of gateways.
type packerRouter struct {
	transport *rpc.Transport
	view      clustermap.View
	local     *extent.Packer

	mutex       sync.Mutex
	bypassUntil map[clustermap.NodeID]time.Time
}

func newPackerRouter(config Config) *packerRouter {
	r := &packerRouter{transport: config.Transport, view: config.View, local: config.Packer, bypassUntil: map[clustermap.NodeID]time.Time{}}
	r.transport.Handle(methodAppend, r.serveAppend)
	r.transport.Handle(methodAbandon, r.serveAbandon)
	r.transport.HandleAsync(methodPing, func(_ clustermap.NodeID, _ []byte, respond func([]byte, error)) { respond(nil, nil) })
	return r
}

// appendBody returns the durable location of data and the node whose Packer wrote it.
func (r *packerRouter) appendBody(ctx context.Context, set clustermap.SetID, slot clustermap.Slot, data []byte) (record.Location, clustermap.NodeID, error) {
	self := r.transport.GetNodeID()
	if node := r.selectNode(set, slot); node != self {
		location, err := r.appendRemotely(ctx, node, set, slot, data)
		if err == nil || ctx.Err() != nil {
			return location, node, err
		}
		r.mutex.Lock()
		r.bypassUntil[node] = time.Now().Add(bypassDuration)
		r.mutex.Unlock()
	}
	location, err := r.local.Append(ctx, set, slot, data)
	return location, self, err
}

func (r *packerRouter) selectNode(id clustermap.SetID, slot clustermap.Slot) clustermap.NodeID {
	self, clusterMap := r.transport.GetNodeID(), r.view.GetMap()
	set := clusterMap.GetSet(id)
	if set == nil || slices.ContainsFunc(set.Members, func(member clustermap.Member) bool { return member.Node == self }) {
		return self
	}
	slots := extent.GetSlotGroup(clusterMap, id, slot)
	group := int(slots.First) / slots.Len()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for offset := range set.Members {
		if node := set.Members[(group+offset)%len(set.Members)].Node; time.Now().After(r.bypassUntil[node]) {
			return node
		}
	}
	return self
}

func (r *packerRouter) appendRemotely(ctx context.Context, node clustermap.NodeID, set clustermap.SetID, slot clustermap.Slot, data []byte) (record.Location, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	monitor := time.AfterFunc(pingInterval, func() {
		r.pingUntilFailure(ctx, node)
		cancel()
	})
	defer monitor.Stop()
	reply, err := r.transport.Call(ctx, node, rpc.ClassBulk, methodAppend, codec.AppendUint16(encodeHeader(set), uint16(slot)), data)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(reply)
	location := record.ReadLocation(reader)
	return location, reader.Finish()
}

func (r *packerRouter) pingUntilFailure(ctx context.Context, node clustermap.NodeID) {
	for {
		pingCtx, cancel := context.WithTimeout(ctx, pingTimeout)
		_, err := r.transport.Call(pingCtx, node, rpc.ClassInteractive, methodPing)
		cancel()
		if err != nil || wait.Sleep(ctx, pingInterval) != nil {
			return
		}
	}
}

// abandonLocation tells node to stop appending to an extent that the catalog has closed.
func (r *packerRouter) abandonLocation(ctx context.Context, node clustermap.NodeID, set clustermap.SetID, location record.Location) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	// After a failure, the next append is rejected too, which repeats this call.
	_, _ = r.transport.Call(ctx, node, rpc.ClassInteractive, methodAbandon, record.AppendLocation(encodeHeader(set), location))
}

func (r *packerRouter) serveAppend(ctx context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	set, slot, data := readHeader(reader), clustermap.Slot(reader.Uint16()), reader.Rest()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	location, err := r.local.Append(ctx, set, slot, data)
	if err != nil {
		return nil, err
	}
	rpc.ReleaseBuffer(request)
	return record.AppendLocation(nil, location), nil
}

func (r *packerRouter) serveAbandon(_ context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	set, location := readHeader(reader), record.ReadLocation(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	r.local.Abandon(set, location)
	return nil, nil
}

func encodeHeader(set clustermap.SetID) []byte { return codec.AppendUvarint([]byte{wireVersion}, set) }

func readHeader(reader *codec.Reader) clustermap.SetID {
	reader.ExpectVersion("packer request", wireVersion)
	return clustermap.SetID(reader.Uvarint())
}
