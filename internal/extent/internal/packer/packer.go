package packer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/reader"
	"github.com/poolstore/poolstore/internal/extent/internal/tail"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/queuewait"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

var (
	// errPackerBehind refuses a body that has waited for maxAdmissionWait.
	errPackerBehind = fmt.Errorf("%w: %w: earlier bodies are not written yet", base.ErrUnavailable, base.ErrStagingFull)
	// errPackerFull refuses a body at once, because the member would have to keep it in memory.
	// Its sender reserves room and sends it again. The sender of an earlier release answers SlowDown.
	errPackerFull = fmt.Errorf("%w: %w", errPackerBehind, rpc.ErrOverloaded)
	// errPackerCutOff fails an append at a member that its gateway reaches, but that cannot reach the rest of its set.
	errPackerCutOff = rpc.NewError("extent.packer_cut_off", "the packing member cannot reach its set")
)

const (
	// MaxPackedBytes is the size limit of a body given to a Packer.
	MaxPackedBytes = 16 << 20
	// maxSmallBodyBytes is the largest body that is journaled as plain copies, in batches with others.
	maxSmallBodyBytes = 64 << 10
	// maxPendingBytes bounds the bodies that wait for their acknowledgement.
	maxPendingBytes = 256 << 20
	// maxSetPendingBytes leaves room for the other sets while one stalls.
	maxSetPendingBytes = maxPendingBytes / 2
	// maxWaitingBytes bounds the bodies that wait at a member for its set's pending ones. It absorbs a burst.
	maxWaitingBytes = 32 << 20
	// maxStagingBytes replaces the sum of both for the short bodies of a member with a journal. Until it is acknowledged, each takes
	// four times its size: in pieces at this member, and in requests and journal buffers at the others. It allows 1 GB/s at 64 ms.
	maxStagingBytes = 64 << 20
	// handlerBytes is the goroutine and the timers of each such body.
	handlerBytes = 16 << 10
	// appendOverheadBytes is charged to each pending append for its bookkeeping.
	appendOverheadBytes = 256
	// maxAdmissionWait is how long a body waits for earlier ones. It covers several writes of stripes, and leaves
	// time for the refusal to reach a client whose timeout is 30 s.
	maxAdmissionWait = 12 * time.Second
	// slowAppendTime is from when an append is logged. Bodies up to maxSmallBodyBytes are too many for that.
	slowAppendTime = 5 * time.Second
)

var packerQueue = queuewait.NewQueue("packer")

// Body is what a Packer appends.
type Body struct {
	Slot clustermap.Slot
	// Hint goes into the extent's record list, unless it is zero.
	Hint base.RecordHint
	Data []byte
	// WaitStart, if not zero, is since when a client has waited for the body. Long bodies are admitted in that order.
	WaitStart time.Time
	// StartDeadline, if not zero, is when a body that no member has admitted is refused with ErrStagingFull.
	StartDeadline time.Time
}

// Packer appends bodies to shared extents, one per slot group. A node has one.
type Packer struct {
	client   *members.Client
	reads    *reader.ReadClient
	sets     sync.Map // clustermap.SetID to *setState
	isStaged bool
	// These bound the bodies that wait, and the stripes that are assembled from the journals.
	appendMemory, urgentFlushMemory, backgroundFlushMemory *semaphore.Weighted
	cacheMemory                                            *semaphore.Weighted // of all bodyCaches

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	startTime  time.Time
	afterBatch atomic.Pointer[func(clustermap.SetID)]
	// grantCallbacks maps the int64 ID of each reservation that this node waits for to a func().
	grantCallbacks sync.Map

	// mutex is held for reading while a request is queued, so none is queued after Close.
	mutex      sync.RWMutex
	setPackers map[packerKey]*setPacker
	closing    chan struct{}
}

// packerKey keeps small bodies apart, so that they never wait for the stripes of large ones.
type packerKey struct {
	set     clustermap.SetID
	isSmall bool
}

type appendRequest struct {
	set         *setState
	slot        clustermap.Slot
	hint        base.RecordHint
	body        []byte
	done        func(record.Location, error) // nil for a block of the record list
	failovers   int
	arrivalTime time.Time
	refusalTime time.Time // when the journals first had no room for it
	isBodyOwned bool      // the extent may keep body after done has run
	// These are the times from arrivalTime until it had its memory, and its last offset.
	memoryWait, offsetWait time.Duration

	offset int64
	// The request is durable when its extent is flushed up to flushEnd, journaled up to journalEnd and staged up to stagedEnd.
	flushEnd, journalEnd, stagedEnd int64
}

// New returns a Packer. It starts a goroutine for each set that it writes to.
func New(client *members.Client, reads *reader.ReadClient) *Packer {
	p := &Packer{
		client: client, reads: reads, isStaged: client.Config.SSD != nil, startTime: time.Now(),
		appendMemory:          semaphore.NewWeighted(maxPendingBytes),
		cacheMemory:           semaphore.NewWeighted(maxCachedBodyBytes),
		urgentFlushMemory:     semaphore.NewWeighted(base.MaxStripeWriteBytes),
		backgroundFlushMemory: semaphore.NewWeighted(base.MaxStripeWriteBytes),
		setPackers:            map[packerKey]*setPacker{}, closing: make(chan struct{}),
	}
	p.ctx, p.cancel = context.WithCancel(client.Context)
	client.Config.Transport.HandleMessage(protocol.MethodRequestClose, p.handleRequestClose)
	client.Config.Transport.Handle(protocol.MethodAppendBody, p.handleAppendBody)
	client.Config.Transport.Handle(protocol.MethodReserveAppend, p.handleReserveAppend)
	client.Config.Transport.HandleMessage(protocol.MethodGrantAppend, p.handleGrantAppend)
	p.registerHandler(protocol.MethodLookUpTail, p.handleLookUpTail)
	p.registerHandler(protocol.MethodWriteStripes, p.handleWriteStripes)
	p.registerHandler(protocol.MethodPromoteStripes, handlePromoteStripes)
	return p
}

// registerHandler serves a method whose requests end as those to a drive do.
func (p *Packer) registerHandler(
	method rpc.Method,
	handle func(context.Context, *setState, *codec.Reader) ([]byte, error),
) {
	p.client.Config.Transport.Handle(method, func(ctx context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
		body, id, class, err := protocol.DecodeRequestSuffix(request)
		if err != nil {
			return nil, err
		}
		set, err := p.awaitSet(ctx, id)
		if err != nil {
			return nil, err
		}
		return handle(admission.WithClass(ctx, class), set, codec.NewReader(body))
	})
}

func getAppendCost(body []byte) int64 {
	return int64(min(len(body), MaxPackedBytes) + appendOverheadBytes)
}

// Append returns when body would survive the loss of any m drives of set. If ctx
// ends first, the Packer may still be reading body, which must then not be reused.
func (p *Packer) Append(ctx context.Context, set clustermap.SetID, body Body) (record.Location, error) {
	target, err := p.awaitSet(ctx, set)
	if err != nil {
		return nil, err
	}
	var location record.Location
	result := make(chan error, 1)
	request := &appendRequest{
		set: target, slot: body.Slot, hint: body.Hint, body: body.Data, arrivalTime: time.Now(),
		done: func(appended record.Location, err error) {
			location = appended
			result <- err
		},
	}
	if err := p.reserveMemory(ctx, target, getAppendCost(body.Data)); err != nil {
		request.logIfSlow(err)
		return nil, err
	}
	request.memoryWait = time.Since(request.arrivalTime)
	p.submitRequest(request)
	select {
	case err := <-result:
		return location, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// AppendAsync is Append without blocking: a full queue gives rpc.ErrOverloaded. The Packer
// keeps body, which must never change. done must not block, and may run before AppendAsync returns.
func (p *Packer) AppendAsync(set clustermap.SetID, body Body, done func(record.Location, error)) {
	target, err := p.findSet(set)
	if err == nil && !p.tryReserveMemory(target, getAppendCost(body.Data)) {
		err = fmt.Errorf("%w: %w: too many bytes are waiting to be packed", base.ErrUnavailable, rpc.ErrOverloaded)
	}
	if err != nil {
		done(nil, err)
		return
	}
	p.submitRequest(&appendRequest{
		set: target, slot: body.Slot, hint: body.Hint, body: body.Data, done: done, isBodyOwned: true, arrivalTime: time.Now(),
	})
}

func (p *Packer) reserveMemory(ctx context.Context, set *setState, cost int64) error {
	if p.tryReserveMemory(set, cost) {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, maxAdmissionWait, errPackerBehind)
	defer cancel()
	if set.pendingAppends.Acquire(ctx, cost) != nil {
		return context.Cause(ctx)
	}
	if p.appendMemory.Acquire(ctx, cost) != nil {
		set.pendingAppends.Release(cost)
		return context.Cause(ctx)
	}
	return nil
}

func (p *Packer) tryReserveMemory(set *setState, cost int64) bool {
	if !set.pendingAppends.TryAcquire(cost) {
		return false
	}
	if !p.appendMemory.TryAcquire(cost) {
		set.pendingAppends.Release(cost)
		return false
	}
	return true
}

// SetAfterBatch sets a function that runs after the callbacks of each batch of small bodies. It must not block.
func (p *Packer) SetAfterBatch(afterBatch func(clustermap.SetID)) { p.afterBatch.Store(&afterBatch) }

// Abandon stops appending to the extents of a location that the catalog rejected. Then append again.
func (p *Packer) Abandon(set clustermap.SetID, location record.Location) {
	target, err := p.findSet(set)
	if err != nil {
		return
	}
	for _, rejected := range location {
		if extent := target.FindCachedExtent(rejected.Extent); extent != nil {
			extent.IsRevoked.Store(true)
		}
	}
}

// Close writes the last stripes of the open extents. Repair does that for those that take too long.
func (p *Packer) Close() {
	p.mutex.Lock()
	if !base.IsDone(p.closing) {
		close(p.closing)
	}
	p.mutex.Unlock()
	defer p.cancel()
	defer time.AfterFunc(members.ShutdownTimeout, p.cancel).Stop()
	p.running.Wait()
}

func (p *Packer) submitRequest(request *appendRequest) {
	var err error
	if size := len(request.body); size > MaxPackedBytes {
		err = fmt.Errorf("body of %d bytes exceeds the packing limit of %d bytes", size, MaxPackedBytes)
	} else if size > 0 {
		if err = p.queueRequest(packerKey{request.set.ID, size <= maxSmallBodyBytes}, request); err == nil {
			return
		}
	}
	p.completeRequest(request, nil, err)
}

func (p *Packer) queueRequest(key packerKey, request *appendRequest) error {
	p.mutex.RLock()
	if target := p.setPackers[key]; target != nil && !base.IsDone(p.closing) {
		target.queueRequest(request)
		p.mutex.RUnlock()
		return nil
	}
	p.mutex.RUnlock()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if base.IsDone(p.closing) {
		return base.ErrShuttingDown
	}
	if p.setPackers[key] == nil {
		p.setPackers[key] = newSetPacker(p, request.set, key.isSmall)
		p.running.Go(p.setPackers[key].run)
	}
	p.setPackers[key].queueRequest(request)
	return nil
}

func (p *Packer) completeRequest(request *appendRequest, location record.Location, err error) {
	if request.done == nil {
		return
	}
	p.appendMemory.Release(getAppendCost(request.body))
	request.set.pendingAppends.Release(getAppendCost(request.body))
	if err == nil && len(request.body) > maxUnreservedBytes {
		request.set.appendWindow.recordAcknowledged(len(request.body))
	}
	request.logIfSlow(err)
	request.done(location, err)
}

func (r *appendRequest) logIfSlow(err error) {
	if total := time.Since(r.arrivalTime); total >= slowAppendTime && len(r.body) > maxSmallBodyBytes {
		r.set.Client.Config.Logger.Warn("slow append", "set", r.set.ID, "size", len(r.body), "until_memory", r.memoryWait,
			"until_offset", r.offsetWait, "total", total, "failovers", r.failovers, "journals_were_full", !r.refusalTime.IsZero(), "error", err)
	}
}

func (p *Packer) handleRequestClose(_ clustermap.NodeID, request []byte) {
	reader := codec.NewReader(request)
	setID, first, last := clustermap.SetID(reader.Uvarint()), protocol.ReadExtentID(reader), protocol.ReadExtentID(reader)
	if reader.Finish() == nil {
		p.CloseExtents(setID, first, last)
	}
}

// CloseExtents makes the Packer close its extents of a set with IDs from first to last, inclusive, within a second.
func (p *Packer) CloseExtents(setID clustermap.SetID, first, last record.ExtentID) {
	if set, err := p.findSet(setID); err == nil {
		set.RevokeExtents(first, last)
	}
}

func (p *Packer) handleLookUpTail(ctx context.Context, set *setState, reader *codec.Reader) ([]byte, error) {
	id, start, end := protocol.ReadExtentID(reader), reader.Size(), reader.Size()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	tailStart, source, local := int64(protocol.EndOfExtent), tail.Source{}, set.GetLocalMemberSet()
	if extent := set.FindCachedExtent(id); extent != nil && extent.JournalIndex != nil {
		tailStart = extent.TailStart.Load()
		start = max(start, tailStart)
		if end-start > members.MaxInteractiveBytes {
			local = 0 // The caller fetches a long span itself, and not from a leader.
		}
		source = extent.JournalIndex.SelectSource(start, end, local, set.GetAvoidedLeaders())
	}
	reply := source.AppendTo(codec.AppendUint64(nil, uint64(tailStart)))
	if source.Members == 0 || source.Members != local {
		return reply, nil
	}
	withSuffix := slices.Grow(reply, int(end-start))[:len(reply)+int(end-start)]
	span := record.Location{{Extent: id, Offset: start, Length: end - start}}
	// The caller would attribute an error to this member, although it may be about another. It reads the span itself.
	if errs := p.reads.ReadRanges(ctx, set.ID, span, withSuffix[len(reply):]); len(errs) > 0 {
		return reply, nil
	}
	return withSuffix, nil
}
