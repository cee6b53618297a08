package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
)

const (
	// handshakeTimeout allows for two lost SYN packets, which TCP repeats after 1 and 3 s.
	handshakeTimeout = 5 * time.Second
	// redialDelay is the time for which a failed dial fails further calls.
	redialDelay = 50 * time.Millisecond
	// After a dial that took slowDialDuration to fail, calls do not wait for the
	// next dial. That failure is forgotten after failureLifetime.
	slowDialDuration = time.Second
	failureLifetime  = 2 * time.Second

	// The monitor counts ticks, not time, so a process that resumes from a pause
	// does not declare its peers dead.
	monitorInterval    = time.Second
	maxUnansweredTicks = 5
	maxIdleTicks       = 120

	// maxIdleWorkers keeps the grown stacks of a burst of handlers, at a few megabytes.
	maxIdleWorkers = 256
	methodCount    = 16 << 8
)

// Config configures a Transport.
type Config struct {
	// Network is a *SecureNetwork in production.
	Network       Network
	ListenAddress string
	// Address is the host:port at which peers reach this node. It defaults to the listener's.
	Address string
	Faults  *fault.Registry // gets the failed links; may be nil
	Link    LinkConfig
	// StartWindow paces the handshakes, of which a new control leader has three with every node. It may be nil.
	StartWindow *admission.StartWindow
	DriveCount  int // raises the memory of the requests in progress
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Transport is one node's endpoint. All methods are safe for concurrent use.
type Transport struct {
	network     Network
	listener    net.Listener
	address     string
	logger      *slog.Logger
	metrics     *metrics
	link        Link
	fanIn       fanIn
	stalls      stallDetector
	losses      lossDetector
	faults      *fault.Registry
	startWindow *admission.StartWindow

	isolation isolationDetector
	loadHint  atomic.Uint32 // the bits that updateLoadHint has chosen for all replies

	startTime      time.Time
	incarnation    uint64 // random, and never zero
	processes      processTable
	duplicateError atomic.Pointer[error]
	isEvicted      atomic.Bool

	identity    atomic.Pointer[identity]
	handlers    [methodCount]atomic.Pointer[registration]
	activeBytes atomic.Int64
	activeLimit int64
	// replyQueues maps a clustermap.NodeID to its *ReplyQueue, and queuedReplyBytes is their sum.
	replyQueues      sync.Map
	queuedReplyBytes atomic.Int64
	tasks            chan func()
	idleWorkers      atomic.Int32

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex   sync.Mutex // orders new clients and workers against SetIdentity and Close
	clients sync.Map   // destination to *clientConn
	servers sync.Map   // keys are *serverConn

	responseConns   sync.Map     // messageOrigin to *serverConn
	linkChecks      sync.Map     // an address to its *linkCheck
	failedLinkCount atomic.Int32 // of those with a relay
	// firstSearchSlots and repeatedSearchSlots are semaphores for the searches for relays.
	firstSearchSlots, repeatedSearchSlots chan struct{}
}

type messageOrigin struct {
	node   clustermap.NodeID
	method Method
}

// registration has exactly one handler.
type registration struct {
	blocking    Handler
	async       AsyncHandler
	message     MessageHandler
	isRelayable bool // the node asks for relays if it gets many such requests
	ownsReplies bool // the transport owns each reply of async
}

// NewTransport starts listening. Handlers may be registered at any time; until
// then, calls to their methods fail with ErrNotSent.
func NewTransport(config Config) (*Transport, error) {
	listener, err := config.Network.Listen(config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for node-to-node traffic: %w", err)
	}
	t := &Transport{
		startWindow: config.StartWindow,
		network:     config.Network,
		listener:    listener,
		address:     cmp.Or(config.Address, listener.Addr().String()),
		logger:      cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		metrics:     newMetrics(config.Registerer),
		faults:      config.Faults,
		tasks:       make(chan func()),
	}
	t.firstSearchSlots, t.repeatedSearchSlots = make(chan struct{}, firstSearchSlotCount), make(chan struct{}, repeatedSearchSlotCount)
	t.activeLimit = min(baseActiveBytes+int64(max(config.DriveCount, 1))*driveActiveBytes, maxActiveBytes)
	t.startTime, t.incarnation = time.Now(), rand.Uint64()|1
	t.link.initialize(t, config.Link)
	registerLinkMetrics(config.Registerer, &t.link)
	t.HandleAsync(methodProbe, t.link.handleProbe)
	t.HandleAsync(methodRelay, t.handleRelay)
	t.identity.Store(&identity{})
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.monitorConnections)
	return t, nil
}

// GetAddress returns the address at which peers reach this node.
func (t *Transport) GetAddress() string { return t.address }

// Close fails all calls, cancels the handlers' contexts and waits for the handlers.
func (t *Transport) Close() error {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	err := t.listener.Close()
	for client := range t.iterateClients {
		_ = client.closeWithCause(errClosed)
	}
	t.goroutines.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// Handle registers a handler that may block. Its context is cancelled when the
// caller stops waiting, the connection is lost or the handler returns.
func (t *Transport) Handle(method Method, handler Handler) {
	t.handlers[method].Store(&registration{blocking: handler})
}

// HandleAsync registers a handler that does not block. The reply is copied before
// respond returns, so the handler may then reuse it.
func (t *Transport) HandleAsync(method Method, handler AsyncHandler) {
	t.handlers[method].Store(&registration{async: handler})
}

// HandlePooled is HandleAsync for a handler whose respond takes ownership of the reply, and passes it
// to ReleaseBuffer or to a caller on this node. A large reply then waits for its link without a copy.
func (t *Transport) HandlePooled(method Method, handler AsyncHandler) {
	t.handlers[method].Store(&registration{async: handler, ownsReplies: true})
}

// HandleMessage registers the receiver of a one-way message.
func (t *Transport) HandleMessage(method Method, handler MessageHandler) {
	t.handlers[method].Store(&registration{message: handler})
}

func (t *Transport) getHandler(method Method) registration {
	if method < methodCount {
		if registered := t.handlers[method].Load(); registered != nil {
			return *registered
		}
	}
	return registration{}
}

func (t *Transport) getRequestHandler(method Method) (registration, error) {
	handler := t.getHandler(method)
	if handler.blocking == nil && handler.async == nil {
		return handler, fmt.Errorf("%w for method %#x", ErrUnknownMethod, method)
	}
	return handler, nil
}

// runTask runs task on another goroutine. Workers are reused because growing a
// new goroutine's stack costs more than a small request.
func (t *Transport) runTask(task func()) {
	select {
	case t.tasks <- task:
		return
	default:
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		go task() // Close may have returned; the task still owes its caller a result
		return
	}
	t.goroutines.Go(func() { t.runWorker(task) })
}

func (t *Transport) runWorker(task func()) {
	defer t.idleWorkers.Add(-1)
	for {
		task()
		if t.idleWorkers.Add(1) > maxIdleWorkers {
			return
		}
		select {
		case task = <-t.tasks:
			t.idleWorkers.Add(-1)
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *Transport) acceptConnections() {
	handshakes := newPendingHandshakes()
	for {
		conn, err := t.listener.Accept()
		switch {
		case err == nil:
			endHandshake := handshakes.addConn(conn)
			t.goroutines.Go(func() { t.serveConn(conn, endHandshake) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			t.logger.Warn("cannot accept a node-to-node connection", "error", err)
			time.Sleep(monitorInterval)
		}
	}
}

func (t *Transport) iterateClients(yield func(*clientConn) bool) {
	t.clients.Range(func(_, client any) bool { return yield(client.(*clientConn)) })
}

func (t *Transport) monitorConnections() {
	ticker := time.NewTicker(silenceInterval)
	defer ticker.Stop()
	for elapsed := silenceInterval; ; elapsed += silenceInterval {
		select {
		case <-ticker.C:
		case <-t.ctx.Done():
			return
		}
		t.stalls.recordTick()
		t.isolation.recordTick(t)
		for client := range t.iterateClients {
			client.checkSilence()
		}
		if elapsed%monitorInterval != 0 {
			continue
		}
		for client := range t.iterateClients {
			if failure := client.failure.Load(); failure == nil {
				client.checkLiveness()
				client.sampleLosses(&t.losses, client.destination.node)
			} else if time.Since(failure.time) > failureLifetime {
				t.clients.CompareAndDelete(client.destination, client)
			}
		}
		callerCount := 0
		for key := range t.servers.Range {
			server := key.(*serverConn)
			server.sampleLosses(&t.losses, server.admittedNode)
			if server.checkLiveness(); server.hasRelayable.Swap(false) {
				callerCount++
			}
		}
		t.updateFanIn(callerCount)
		t.losses.finishTick()
	}
}
