package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// retryDuration is how long a request is retried after its first failure.
	retryDuration = 10 * time.Second
	minRetryDelay = time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
	positionBytes = 8
)

// ClientConfig configures a Client.
type ClientConfig struct {
	Transport  *rpc.Transport
	View       clustermap.View
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}

// Client routes requests to catalog leaders and retries them through failovers and
// handoffs. After 10 seconds of failures, it returns ErrUnavailable or ErrOutcomeUnknown.
type Client struct {
	transport *rpc.Transport
	view      clustermap.View
	logger    *slog.Logger
	routes    sync.Map // of *route by clustermap.SetID

	listedSources atomic.Pointer[rememberedSources]

	retries          prometheus.Counter
	resolvedRequests prometheus.Counter
	repeatedReads    prometheus.Counter
	refusedCalls     prometheus.Counter
}

// NewClient returns a Client. Its background work ends when the transport is closed.
func NewClient(config ClientConfig) *Client {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &Client{
		transport:        config.Transport,
		view:             config.View,
		logger:           config.Logger,
		retries:          newCounter(config.Registerer, "retries_total", "Catalog requests sent again after a transient failure."),
		resolvedRequests: newCounter(config.Registerer, "resolved_requests_total", "Writes whose outcome was looked up after a lost reply."),
		repeatedReads:    newCounter(config.Registerer, "repeated_reads_total", "Reads sent again because a reachable leader had not answered for seconds."),
		refusedCalls:     newCounter(config.Registerer, "refused_calls_total", "Key operations not sent because their set's queueing time was too long."),
	}
}

// GetOwner returns a key's slot and its owner according to the node's map.
func (c *Client) GetOwner(bucket clustermap.BucketID, key string) (clustermap.Slot, clustermap.SetID) {
	clusterMap := c.view.GetMap()
	slot := clusterMap.HashSlot(bucket, key)
	return slot, clusterMap.GetAssignment(slot).Owner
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
	return isOutcomeUnknown(err) || matchesAny(err, replica.ErrNotLeader, replica.ErrOverloaded, rpc.ErrNotSent, errNoReplica, errReplicaBehind)
}

// backoff paces the retries of one request.
type backoff struct {
	deadline time.Time
	delay    time.Duration
}

// waitForRetry returns nil when it is time to retry a request that failed with cause.
// The first retry is immediate.
func (c *Client) waitForRetry(ctx context.Context, b *backoff, set clustermap.SetID, cause error) error {
	c.retries.Inc()
	if b.deadline.IsZero() {
		b.deadline = time.Now().Add(retryDuration)
		return nil
	}
	if time.Now().After(b.deadline) {
		c.logger.Debug("catalog request failed", "set", set, "error", cause)
		return fmt.Errorf("%w: set %d: %v", ErrUnavailable, set, cause)
	}
	b.delay = min(max(2*b.delay, minRetryDelay), maxRetryDelay)
	if err := wait.Sleep(ctx, b.delay); err != nil {
		return fmt.Errorf("%w: set %d: %v: %w", ErrUnavailable, set, cause, err)
	}
	return nil
}

func (c *Client) retryTransient(ctx context.Context, set clustermap.SetID, call func() ([]byte, error)) ([]byte, error) {
	for b := (backoff{}); ; {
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
func (c *Client) callSet(ctx context.Context, set clustermap.SetID, class rpc.Class, op opcode, payload []byte) ([]byte, error) {
	return c.retryTransient(ctx, set, func() ([]byte, error) {
		return c.getRoute(set).callLeader(ctx, leaderCall{class, methodSetOperation, op == opList || op == opListSealed}, appendRequestHeader(nil, op, set), payload)
	})
}

func callSetJSON[Reply any](ctx context.Context, c *Client, set clustermap.SetID, op opcode, request any) (Reply, error) {
	return exchangeJSON[Reply](request, func(payload []byte) ([]byte, error) {
		return c.callSet(ctx, set, rpc.ClassInteractive, op, payload)
	})
}

// callAnyReplica runs a replica query. A replica that returns errReplicaBehind is skipped.
func (c *Client) callAnyReplica(ctx context.Context, set clustermap.SetID, class rpc.Class, op opcode, payload []byte) ([]byte, error) {
	return c.retryTransient(ctx, set, func() ([]byte, error) {
		return c.getRoute(set).callAnyReplica(ctx, class, appendRequestHeader(nil, op, set), payload)
	})
}

// readsNoVersion is the oldestEpoch of a write that reads nothing while versioning is enabled.
const readsNoVersion clustermap.Epoch = math.MaxUint32

// keyCall is a request for a key operation.
type keyCall struct {
	op      opcode
	target  Target
	payload []byte
	body    Body // reaches the operation as keyContext.location
	// oldestEpoch is the epoch of the oldest record that the operation reads, or zero if
	// it is unknown. It lets the owner skip a dry run; a wrong value costs only time.
	oldestEpoch clustermap.Epoch
}

// callKey runs a key operation at the key's owner. A write is applied at most once.
func (c *Client) callKey(ctx context.Context, call *keyCall) ([]byte, error) {
	if len(call.body.Data) > MaxSmallBodyBytes {
		return nil, fmt.Errorf("%w: Body.Data has %d bytes, more than %d", ErrInvalidRequest, len(call.body.Data), MaxSmallBodyBytes)
	}
	for b := (backoff{}); ; {
		slot, owner := c.GetOwner(call.target.Bucket, call.target.Key)
		if len(call.body.Location) > 0 && call.body.Set != owner {
			return nil, ErrBodyInWrongSet
		}
		route := c.getRoute(owner)
		// Refusing a retry or the commit of a stored body would discard finished work.
		if b.deadline.IsZero() && len(call.body.Location) == 0 {
			if err := route.admitCall(ctx); err != nil {
				return nil, err
			}
		}
		reply, err := c.attemptKeyCall(ctx, call, slot, route)
		switch {
		case err == nil:
			return reply, nil
		case matchesAny(err, ErrOutcomeUnknown, errReadTimeout):
			return nil, err
		case matchesAny(err, rpc.ErrOverloaded, replica.ErrOverloaded):
			return nil, fmt.Errorf("%w: %v", ErrOverloaded, err)
		case errors.Is(err, ErrNotOwner):
			c.view.RequestRefresh()
		case !isTransient(err) && !matchesAny(err, errRequestExpired, ErrStaleSettings, ErrBucketFrozen, ErrUnavailable):
			return nil, err
		}
		if err := c.waitForRetry(ctx, &b, owner, err); err != nil {
			return nil, err
		}
	}
}

// attemptKeyCall sends a call once. A write that fails with any error except
// ErrOutcomeUnknown has had no effect and never will.
func (c *Client) attemptKeyCall(ctx context.Context, call *keyCall, slot clustermap.Slot, route *route) ([]byte, error) {
	header := keyHeader{call.target, slot, c.view.GetSettings().Revision, requestID{rand.Uint64(), route.position.Load()}, call.payload}
	request := header.appendTo(appendRequestHeader(make([]byte, 0, header.estimateSize()), call.op, route.set))
	request = record.AppendLocation(codec.AppendUvarint(request, call.oldestEpoch), call.body.Location)
	isRead := getOperation(call.op).keyWrite == nil
	reply, err := route.callLeader(ctx, leaderCall{rpc.ClassInteractive, methodKeyOperation, isRead}, request, call.body.Data)
	switch {
	case err == nil && len(reply) >= positionBytes:
		end := len(reply) - positionBytes
		route.position.Store(binary.BigEndian.Uint64(reply[end:]))
		return reply[:end], nil
	case err == nil:
		return nil, fmt.Errorf("%w: reply of %d bytes", codec.ErrMalformed, len(reply))
	case isRead:
		return nil, err
	case ctx.Err() != nil:
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
	case isOutcomeUnknown(err):
		return c.resolveRequest(ctx, route.set, header.id)
	}
	return nil, err
}

func (c *Client) resolveRequest(ctx context.Context, set clustermap.SetID, id requestID) ([]byte, error) {
	c.resolvedRequests.Inc()
	reply, err := c.callSet(ctx, set, rpc.ClassInteractive, opResolveRequest, id.appendTo(nil))
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrOutcomeUnknown, err)
	}
	if r := codec.NewReader(reply); r.Bool() {
		return r.Rest(), nil
	}
	return nil, errRequestExpired
}
