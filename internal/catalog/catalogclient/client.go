package catalogclient

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/listing"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// retryDuration is how long a request is retried after its first failure.
	retryDuration = 10 * time.Second
	// corruptRetryDuration covers the comparison of the copies and the election that follows.
	corruptRetryDuration = 3 * time.Second
	// The delay grows from one round trip to a small part of an election.
	minRetryDelay = time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
	positionBytes = 8
	revisionBytes = 8
)

// ClientConfig configures a Client.
type ClientConfig struct {
	Transport  *rpc.Transport
	View       settings.View
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}

// Client is every narrow client of one node. Only the code that wires a node holds it:
// each service gets the narrow client of its job, and cannot reach the other operations.
type Client struct {
	*router
	*ObjectClient
	*ControlClient
	*WalkClient
	*ExtentClient
	*PeerClient
	*ReportClient
}

// ObjectClient reads, writes and lists versions, uploads and tiering tasks.
type ObjectClient struct {
	*router
	*listing.Lister
}

// ControlClient hands slots off, applies epochs and settings, and reads the sets' reports.
type ControlClient struct{ *router }

// WalkClient runs the steps that move records from a source to their owner.
type WalkClient struct{ *router }

// ExtentClient reads and changes the sets' extent tables.
type ExtentClient struct{ *router }

// PeerClient makes the calls of one catalog replica to another.
type PeerClient struct{ *router }

// router routes requests to catalog leaders and retries them through failovers and
// handoffs. After 10 seconds of failures, it returns ErrUnavailable or ErrOutcomeUnknown.
type router struct {
	transport *rpc.Transport
	view      settings.View
	logger    *slog.Logger
	routes    sync.Map // of *route by clustermap.SetID
	leaders   clustermap.LeaderCache

	slowDialSearches *rate.Limiter // see listAskableVoters

	reportedRevision atomic.Uint64 // the highest settings revision in any set's reply

	keyHedge, listHedge hedgeEstimator // for the sealed reads of one key, and of a page
	majorityHedge       hedgeEstimator

	retries          prometheus.Counter
	resolvedRequests prometheus.Counter
	repeatedReads    prometheus.Counter
	hedgedReads      prometheus.Counter
	refusedCalls     prometheus.Counter
}

// NewClient returns a Client. Its background work ends when the transport is closed.
func NewClient(config ClientConfig) *Client {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	r := &router{
		transport: config.Transport,
		view:      config.View,
		logger:    config.Logger,

		slowDialSearches: rate.NewLimiter(slowDialSearchRate, slowDialSearchBurst),
		retries: catalog.NewCounter(config.Registerer, "retries_total",
			"Catalog requests sent again after a transient failure."),
		resolvedRequests: catalog.NewCounter(config.Registerer, "resolved_requests_total",
			"Writes whose outcome was looked up after a lost reply."),
		repeatedReads: catalog.NewCounter(config.Registerer, "repeated_reads_total",
			"Reads sent again because a reachable leader had not answered for seconds."),
		hedgedReads: catalog.NewCounter(config.Registerer, "hedged_reads_total",
			"Times that a read of sealed records has exceeded its hedge delay."),
		refusedCalls: catalog.NewCounter(config.Registerer, "refused_calls_total",
			"Key operations not sent because their set's queueing time was too long."),
	}
	objects := &ObjectClient{router: r}
	objects.Lister = listing.NewLister(listing.Config{
		View: config.View, QuerySet: r.retryRefusedPage, GetVersion: objects.GetVersion, Registerer: config.Registerer,
	})
	return &Client{r, objects, &ControlClient{r}, &WalkClient{r}, &ExtentClient{r}, &PeerClient{r}, &ReportClient{r}}
}

func (c *router) queryListPage(
	ctx context.Context, set clustermap.SetID, op catalog.Opcode, query []byte,
) (reply []byte, err error) {
	defer func() { c.offerSettings(ctx, set, err) }()
	if op == catalog.OpListWithMajority {
		return c.getRoute(set).callAnyFollower(ctx, &c.majorityHedge, catalog.AppendRequestHeader(nil, op, set), query)
	}
	if op == catalog.OpListSealed {
		return c.readSealed(ctx, set, &c.listHedge, op, query)
	}
	startTime := time.Now()
	reply, err = c.callSet(ctx, set, rpc.ClassInteractive, op, query)
	if err == nil {
		c.listHedge.recordOwnerCall(time.Since(startTime))
	}
	return reply, err
}

// GetOwner returns a key's slot and its owner according to the node's map.
func (c *router) GetOwner(bucket clustermap.BucketID, key string) (clustermap.Slot, clustermap.SetID) {
	clusterMap := c.view.GetMap()
	slot := clusterMap.HashSlot(bucket, key)
	return slot, clusterMap.GetAssignment(slot).Owner
}

// GetReportedSettingsRevision returns the highest settings revision that a set has reported to this node. It
// covers every bucket change that was acknowledged before a successful key operation began.
func (c *ObjectClient) GetReportedSettingsRevision() uint64 { return c.reportedRevision.Load() }

func (c *router) recordSettingsRevision(revision uint64) {
	for known := c.reportedRevision.Load(); known < revision; known = c.reportedRevision.Load() {
		c.reportedRevision.CompareAndSwap(known, revision)
	}
}

func matchesAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// isOutcomeUnknown reports whether the failed request may have been applied, or may still be.
func isOutcomeUnknown(err error) bool {
	return matchesAny(err, replica.ErrOutcomeUnknown, rpc.ErrConnectionLost, errLeaderReplaced)
}

// isTransient reports whether the same request may succeed at the same set soon.
func isTransient(err error) bool {
	return isOutcomeUnknown(err) || matchesAny(err, replica.ErrNotLeader, replica.ErrOverloaded, rpc.ErrNotSent,
		catalog.ErrNoReplica, catalog.ErrReplicaBehind, catalog.ErrTooFewVoters)
}

// retryState paces the retries of one request.
type retryState struct {
	deadline time.Time
	delays   wait.Backoff
	// viewChanged, if not nil, ends a delay early, because the request may have another destination.
	viewChanged <-chan struct{}
	source      clustermap.SetID // the unavailable source that the last attempt has named, or zero
	mustFinish  bool             // no budget may refuse the request
}

// waitForRetry returns nil when it is time to retry a request that failed with cause.
// The first retry is immediate.
func (c *router) waitForRetry(ctx context.Context, b *retryState, set clustermap.SetID, cause error) error {
	if c.transport.IsEvicted() {
		return fmt.Errorf("%w: set %d: %v", catalog.ErrUnavailable, set, rpc.ErrEvicted)
	}
	c.retries.Inc()
	if b.deadline.IsZero() {
		b.deadline = time.Now().Add(retryDuration)
		return nil
	}
	if b.delays.Min, b.delays.Max = minRetryDelay, maxRetryDelay; b.source != 0 {
		b.delays.Min, b.delays.Max = minSourceRetryDelay, maxSourceRetryDelay
	}
	if time.Now().After(b.deadline) {
		c.logger.Debug("catalog request failed", "set", set, "error", cause)
		return fmt.Errorf("%w: set %d: %v", catalog.ErrUnavailable, set, cause)
	}
	if err := b.delays.SleepUnless(ctx, b.viewChanged); err != nil {
		return fmt.Errorf("%w: set %d: %v: %w", catalog.ErrUnavailable, set, cause, err)
	}
	return nil
}

func (c *router) retryTransient(
	ctx context.Context, set clustermap.SetID, b retryState, call func() ([]byte, error),
) ([]byte, error) {
	for {
		if err := c.admitAttempt(ctx, &b, c.getRoute(set)); err != nil {
			return nil, err
		}
		reply, err := call()
		if err == nil || !isTransient(err) {
			return reply, err
		}
		if err := c.waitForRetry(ctx, &b, set, err); err != nil {
			return nil, err
		}
	}
}

// callSet runs a command or a query on a set's leader. It retries after an unknown
// outcome too, so a command must be idempotent.
func (c *router) callSet(
	ctx context.Context, set clustermap.SetID, class rpc.Class, op catalog.Opcode, payload []byte,
) ([]byte, error) {
	// A refusal would leave the outcome of a write unknown.
	return c.retryTransient(ctx, set, retryState{mustFinish: op == catalog.OpResolveRequest}, func() ([]byte, error) {
		return c.getRoute(set).callLeader(ctx, leaderCall{class, catalog.MethodSetOperation, op == catalog.OpList ||
			op == catalog.OpListSealed}, catalog.AppendRequestHeader(nil, op, set), payload)
	})
}

func callSetJSON[Reply any](
	ctx context.Context, c *router, set clustermap.SetID, op catalog.Opcode, request any,
) (Reply, error) {
	return catalog.ExchangeJSON[Reply](request, func(payload []byte) ([]byte, error) {
		return c.callSet(ctx, set, rpc.ClassInteractive, op, payload)
	})
}

// keyCall is a request for a key operation.
type keyCall struct {
	op      catalog.Opcode
	target  catalog.Target
	payload []byte
	body    catalog.Body // reaches the operation as keyContext.location
	// oldestEpoch is the epoch of the oldest record that the operation reads, or zero if
	// it is unknown. It lets the owner skip a dry run; a wrong value costs only time.
	oldestEpoch clustermap.Epoch
	// commutes is set for a write that can undo no other, and so may be overtaken.
	commutes bool
	// scope, unless zero, is a hash of the part of the key's records that a write is confined to.
	scope uint64

	write sdkattempt.Write // set by callKey

	// These are set for each attempt.
	grant            catalog.Grant
	settingsRevision uint64
}

// authorizeAttempt decides call again. lastErr is that of its previous attempt, or nil.
func (c *router) authorizeAttempt(ctx context.Context, call *keyCall, lastErr error) (err error) {
	if call.settingsRevision = c.view.GetSettings().Revision; call.target.Authorizer != nil {
		call.grant, call.settingsRevision, err = call.target.Authorizer.Authorize(ctx, errors.Is(lastErr, settings.ErrAuthorizationOutdated))
	}
	return err
}

// callKey runs a key operation at the key's owner. A write is applied at most once.
func (c *router) callKey(ctx context.Context, call *keyCall) ([]byte, error) {
	if len(call.body.Data) > catalog.MaxSmallBodyBytes {
		return nil, fmt.Errorf("%w: Body.Data has %d bytes, more than %d", catalog.ErrInvalidRequest,
			len(call.body.Data), catalog.MaxSmallBodyBytes)
	}
	if write := sdkattempt.GetWrite(ctx); !write.IsZero() && !call.commutes {
		call.write = write
		call.write.Client ^= call.scope
	}
	_, owner := c.GetOwner(call.target.Bucket, call.target.Key)
	route := c.getRoute(owner)
	if len(call.body.Location) == 0 { // Refusing the commit of a stored body would discard finished work.
		if err := c.admitAttempt(ctx, &retryState{}, route); err != nil { // admitCall can wait
			return nil, err
		}
		if err := route.admitCall(ctx); err != nil {
			return nil, err
		}
	}
	startTime := time.Now()
	route.limit.admittedCalls.Add(1)
	reply, err := c.retryKeyCall(ctx, call)
	route.limit.finishCall(ctx, startTime, err)
	return reply, err
}

func (c *router) retryKeyCall(ctx context.Context, call *keyCall) ([]byte, error) {
	var lastErr error
	for b := (retryState{}); ; {
		if err := c.authorizeAttempt(ctx, call, lastErr); err != nil {
			return nil, err
		}
		slot, owner := c.GetOwner(call.target.Bucket, call.target.Key)
		if len(call.body.Location) > 0 && call.body.Set != owner {
			return nil, catalog.ErrBodyInWrongSet
		}
		route := c.getRoute(owner)
		if err := c.admitAttempt(ctx, &b, route); err != nil {
			return nil, err
		}
		if !call.write.IsZero() && !matchesAny(lastErr, rpc.ErrNotSent, rpc.ErrConnectionLost, errLeaderReplaced, replica.ErrNotLeader, catalog.ErrRequestExpired) {
			call.write.SearchStart = time.Since(call.write.ArrivalTime) // This is the first attempt, or a leader has refused the last.
		}
		reply, err := c.attemptKeyCall(ctx, call, slot, route)
		switch lastErr = err; {
		case err == nil:
			return reply, nil
		case matchesAny(err, catalog.ErrOutcomeUnknown, errReadTimeout):
			return nil, err
		case matchesAny(err, rpc.ErrOverloaded, replica.ErrOverloaded):
			return nil, fmt.Errorf("%w: %v", catalog.ErrOverloaded, err)
		case errors.Is(err, catalog.ErrCorruptCopy):
			if !b.deadline.IsZero() && time.Until(b.deadline) < retryDuration-corruptRetryDuration {
				return nil, fmt.Errorf("key %q: %w", call.target.Key, record.ErrCorrupt)
			}
		case matchesAny(err, catalog.ErrNotOwner, settings.ErrAuthorizationOutdated):
			c.view.RequestRefresh()
		case !isTransient(err) && !matchesAny(err, catalog.ErrRequestExpired, catalog.ErrStaleSettings,
			catalog.ErrBucketFrozen, catalog.ErrUnavailable):
			return nil, err
		}
		c.offerSettings(ctx, owner, err)
		b.viewChanged, b.source = c.view.Changed(), c.findUnavailableSource(err)
		if errors.Is(err, catalog.ErrNotOwner) && c.view.GetMap().GetAssignment(slot).Owner != owner {
			continue
		}
		if err := c.waitForRetry(ctx, &b, owner, err); err != nil {
			return nil, err
		}
	}
}

// attemptKeyCall sends a call once. A write that fails with any error except
// ErrOutcomeUnknown has had no effect and never will.
func (c *router) attemptKeyCall(
	ctx context.Context, call *keyCall, slot clustermap.Slot, route *route,
) ([]byte, error) {
	isRead := call.op == catalog.OpGetVersion || call.op == catalog.OpReadRecords || call.op == catalog.OpReadHistory || call.op == catalog.OpReadPending ||
		call.op == catalog.OpCheckRemoteDelete
	if !isRead {
		if err := route.refreshPosition(ctx); err != nil {
			return nil, err
		}
	}
	// The position is read before callLeader checks the client, so the client has outlasted every write up to it.
	header := catalog.KeyHeader{
		Target: call.target, Slot: slot, SettingsRevision: call.settingsRevision, Grant: call.grant,
		ID: catalog.RequestID{Nonce: rand.Uint64(), Position: route.position.Load()}, Payload: call.payload,
	}
	request := header.AppendTo(catalog.AppendRequestHeader(make([]byte, 0, header.EstimateSize()), call.op, route.set))
	request = codec.AppendUvarint(request, call.oldestEpoch)
	request[0] = catalog.RequestVersionWithRevision
	format := c.view.GetMap().GetFormatVersion()
	hasConfirmations := format >= clustermap.FormatVersion5
	if hasConfirmations {
		var attempt sdkattempt.Attempt
		var origin catalog.Origin
		if !isRead {
			attempt, origin = sdkattempt.GetAttempt(ctx), catalog.GetOrigin(ctx)
		}
		request = origin.AppendTo(attempt.AppendTo(request))
		request[0] = catalog.RequestVersionWithConfirmation
	}
	var onTimeSince time.Time // zero unless the request describes a client's write that nothing has held up
	if !isRead && !call.write.IsZero() && format >= clustermap.FormatVersion6 {
		write, now := call.write, time.Now()
		write.SearchEnd = now.Sub(write.ArrivalTime)
		write.AddOutage(c.transport.GetOutageSince(write.ArrivalTime))
		if write.BodyWait <= sdkattempt.MaxOvertakingAge {
			onTimeSince = now
		}
		request = write.AppendTo(request, now)
		request[0] = catalog.RequestVersionWithWrite
	}
	request = record.AppendLocation(request, call.body.Location)
	indirectCallCount := route.forwarder.CountIndirectCalls()
	reply, err := route.callLeader(ctx, leaderCall{rpc.ClassInteractive, catalog.MethodKeyOperation, isRead}, request,
		call.body.Data)
	if err == nil && hasConfirmations {
		reply, err = route.confirmWhileQueued(ctx, reply, onTimeSince)
	}
	switch {
	case err == nil && len(reply) >= revisionBytes+positionBytes:
		end := len(reply) - revisionBytes - positionBytes
		route.storePosition(binary.BigEndian.Uint64(reply[len(reply)-positionBytes:]))
		c.recordSettingsRevision(binary.BigEndian.Uint64(reply[end:]))
		return reply[:end], nil
	case err == nil:
		return nil, fmt.Errorf("%w: reply of %d bytes", codec.ErrMalformed, len(reply))
	case isRead:
		return nil, err
	case ctx.Err() != nil:
		if !hasConfirmations && route.forwarder.CountIndirectCalls() != indirectCallCount {
			// At format version 4, a paused relay would forward the request when it resumes, and the leader would
			// propose it after a later write. Resolving it makes the leader refuse it.
			go func() { _, _ = c.resolveRequest(context.Background(), route.set, header.ID) }()
		}
		return nil, fmt.Errorf("%w: %w", catalog.ErrOutcomeUnknown, ctx.Err())
	case isOutcomeUnknown(err):
		return c.resolveRequest(ctx, route.set, header.ID)
	}
	return nil, err
}

func (c *router) resolveRequest(ctx context.Context, set clustermap.SetID, id catalog.RequestID) ([]byte, error) {
	c.resolvedRequests.Inc()
	reply, err := c.callSet(ctx, set, rpc.ClassInteractive, catalog.OpResolveRequest, id.AppendTo(nil))
	if err != nil {
		return nil, fmt.Errorf("%w: %v", catalog.ErrOutcomeUnknown, err)
	}
	if r := codec.NewReader(reply); r.Bool() {
		return r.Rest(), nil
	}
	return nil, catalog.ErrRequestExpired
}
