package throttle

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// recordCost is the number of body bytes that load the cluster as much as one record.
	recordCost = 8 << 10

	// A source renews its grant a few times in each step of the controller.
	renewInterval = 200 * time.Millisecond
	renewTimeout  = time.Second
	// startInterval applies while the controller starts, for which a new Limiter waits at most startTimeout.
	startInterval = 5 * time.Millisecond
	startTimeout  = collectTimeout + 100*time.Millisecond
	// maxBurst is the longest idle time that a Limiter makes up for.
	maxBurst = 10 * time.Millisecond
	// maxSleep bounds the time in which a waiting caller notices a new rate.
	maxSleep = 100 * time.Millisecond
	// A source returns to the first candidate for coordinator after failbackRenewals.
	failbackRenewals = 150
)

// Work is an amount of migration work.
type Work struct {
	Bytes   int64 // of bodies and encoded records
	Records int64
	// IsStream puts Bytes under the streamController. Add and Subtract leave it as it is.
	IsStream bool
}

// Add adds other to w.
func (w *Work) Add(other Work) { w.Bytes, w.Records = w.Bytes+other.Bytes, w.Records+other.Records }

// Subtract subtracts other from w.
func (w *Work) Subtract(other Work) { w.Add(Work{Bytes: -other.Bytes, Records: -other.Records}) }

// GetCost returns the number of body bytes that load the cluster as much as w.
func (w *Work) GetCost() float64 { return float64(w.Bytes + recordCost*w.Records) }

// Demand weighs one source against the others, for each set that it sends to.
type Demand map[clustermap.SetID]float64

// Limiter paces the walk of one source set.
type Limiter struct {
	service *Service
	queue   chan struct{} // held by the caller that waits for credit

	mu                          sync.Mutex
	grant                       rateReply
	credit                      float64 // tokens of the bucket; negative after work that exceeded them
	creditTime                  time.Time
	spentCost, spentStreamBytes float64
}

// NewLimiter returns a Limiter that follows the throttle setting until ctx ends.
// It calls getDemand several times a second.
func (s *Service) NewLimiter(
	ctx context.Context, run clustermap.RunID, source clustermap.SetID, getDemand func() Demand,
) *Limiter {
	l := &Limiter{service: s, queue: make(chan struct{}, 1), creditTime: time.Now()}
	l.grant = rateReply{
		RateShare: 1 / float64(len(s.config.View.GetMap().Sets)), AutomaticRate: floorRate, HasClients: true,
	}
	startCtx, onStarted := context.WithTimeout(ctx, startTimeout)
	defer onStarted()
	go l.renewGrant(ctx, rateRequest{Run: run, Source: source}, getDemand, onStarted)
	<-startCtx.Done()
	return l
}

// renewGrant polls the coordinator: the newest member node that answers.
func (l *Limiter) renewGrant(ctx context.Context, request rateRequest, getDemand func() Demand, onStarted func()) {
	config := &l.service.config
	for candidate, renewalCount := 0, 1; ctx.Err() == nil; renewalCount++ {
		if renewalCount%failbackRenewals == 0 {
			candidate = 0
		}
		nodes := listMembers(config.View.GetMap())
		node := nodes[len(nodes)-1-candidate%len(nodes)]
		request.Demand = getDemand()
		callCtx, cancel := context.WithTimeout(ctx, renewTimeout)
		grant, err := rpc.CallJSON[rateReply](callCtx, config.Transport, node, rpc.ClassInteractive, methodGetRate,
			request)
		cancel()
		l.mu.Lock()
		if err == nil {
			l.grant = grant
		} else {
			candidate++
		}
		request.SpentCost, request.SpentStreamBytes, l.spentCost, l.spentStreamBytes = l.spentCost, l.spentStreamBytes, 0, 0
		l.mu.Unlock()
		if err == nil && !grant.IsProvisional {
			onStarted()
		}
		_ = wait.Sleep(ctx, min(renewInterval, time.Duration(renewalCount)*startInterval))
	}
}

// getCostAndRateLocked returns the cost of work and the cost that may be spent per second.
func (l *Limiter) getCostAndRateLocked(work Work) (cost, rate float64) {
	setting := l.service.config.View.GetSettings().Throttle
	switch {
	case setting.BytesPerSecond > 0:
		return float64(work.Bytes), float64(setting.BytesPerSecond) * l.grant.RateShare
	case setting.Unlimited || l.grant.AutomaticRate == 0 && l.grant.StreamRate == 0:
		return 0, math.MaxInt64
	}
	// Both kinds of work draw on one bucket, each for the time that it takes at its own rate.
	rate = cmp.Or(l.grant.AutomaticRate, l.grant.StreamRate)
	otherCost, streamBytes := work.splitCost()
	if l.grant.AutomaticRate > 0 {
		cost = otherCost
	}
	if l.grant.StreamRate > 0 {
		cost += streamBytes * rate / l.grant.StreamRate
	}
	return cost, rate
}

func (w *Work) splitCost() (otherCost, streamBytes float64) {
	if w.IsStream {
		streamBytes = float64(w.Bytes)
	}
	return w.GetCost() - streamBytes, streamBytes
}

// GetRate returns the bytes of large bodies that may move in a second. It is +Inf without a limit.
func (l *Limiter) GetRate(isStream bool) float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	cost, rate := l.getCostAndRateLocked(Work{Bytes: 1, IsStream: isStream})
	return rate / cost
}

// EstimateDuration returns how long work takes at the current rate: zero if it is unlimited.
func (l *Limiter) EstimateDuration(work Work) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	cost, rate := l.getCostAndRateLocked(work)
	return time.Duration(min(cost/rate, time.Hour.Seconds()) * float64(time.Second))
}

// IsLimited reports whether the walk currently has a finite rate.
func (l *Limiter) IsLimited() bool { return l.EstimateDuration(Work{Bytes: 1 << 30}) > 0 }

// HasClients reports whether requests arrive, however few, and the operator has not asked for the highest speed.
func (l *Limiter) HasClients() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.grant.HasClients && !l.service.config.View.GetSettings().Throttle.Unlimited
}

// Wait returns when the credit is not negative, and subtracts the cost of work. Callers proceed in order.
func (l *Limiter) Wait(ctx context.Context, work Work) error {
	select {
	case l.queue <- struct{}{}:
		defer func() { <-l.queue }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for delay := l.tryCharge(work); delay > 0; delay = l.tryCharge(work) {
		l.service.waitSeconds.Add(delay.Seconds())
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// tryCharge charges work and returns zero, or returns the time until the next attempt.
func (l *Limiter) tryCharge(work Work) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	cost, rate := l.getCostAndRateLocked(work)
	now := time.Now()
	l.credit, l.creditTime = min(l.credit+rate*now.Sub(l.creditTime).Seconds(), rate*maxBurst.Seconds()), now
	if l.credit < 0 {
		return time.Duration(min(-l.credit/rate, maxSleep.Seconds())*float64(time.Second)) + time.Microsecond
	}
	l.credit -= cost
	otherCost, streamBytes := work.splitCost()
	l.spentCost, l.spentStreamBytes = l.spentCost+otherCost, l.spentStreamBytes+streamBytes
	return 0
}

// GetTargetShare returns this source's fraction of what a target can take.
func (l *Limiter) GetTargetShare(target clustermap.SetID) float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.grant.TargetShares[target], l.grant.RateShare)
}
