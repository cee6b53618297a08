package throttle

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// recordCost is the number of body bytes that load the cluster as much as one record.
	recordCost = 8 << 10

	// An import yields to S3 clients until minIdleTime after this node's last request.
	minIdleTime = 2 * time.Second

	// A source that finishes leaves its share to the others within a few renewals.
	renewInterval = 200 * time.Millisecond
	renewTimeout  = time.Second
	// A new Limiter starts after its second renewal, when the sources that began with it are known too.
	startInterval = 20 * time.Millisecond
	startTimeout  = 400 * time.Millisecond
	// maxBurst is the longest idle time that a Limiter makes up for.
	maxBurst = 10 * time.Millisecond
	// maxSleep bounds the time in which a waiting caller notices a new rate.
	maxSleep = 100 * time.Millisecond
)

// Work is an amount of migration work.
type Work struct {
	Bytes   int64 `json:"Bytes"` // of bodies and encoded records
	Records int64 `json:"Records"`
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
	queue   chan struct{} // held by the caller that waits for tokens
	bucket  *rate.Limiter // of bytes; only the holder of queue uses it

	mu    sync.Mutex
	grant shares
}

// NewLimiter returns a Limiter that follows the throttle setting until ctx ends.
// It calls getDemand several times a second.
func (s *Service) NewLimiter(ctx context.Context, source clustermap.SetID, getDemand func() Demand) *Limiter {
	l := &Limiter{service: s, queue: make(chan struct{}, 1), bucket: rate.NewLimiter(0, 0)}
	l.grant.RateShare = 1 / float64(len(s.config.View.GetMap().Sets))
	startCtx, onStarted := context.WithTimeout(ctx, startTimeout)
	defer onStarted()
	go l.renewGrant(ctx, source, getDemand, onStarted)
	<-startCtx.Done()
	return l
}

// renewGrant polls the coordinator.
func (l *Limiter) renewGrant(ctx context.Context, source clustermap.SetID, getDemand func() Demand, onStarted func()) {
	client := coordinatorClient{config: &l.service.config}
	for renewalCount := 1; ctx.Err() == nil; renewalCount++ {
		if grant, err := callCoordinator[shares](ctx, &client, methodGetShares, sharesRequest{source, getDemand()}); err == nil {
			l.mu.Lock()
			l.grant = grant
			l.mu.Unlock()
			if renewalCount > 1 {
				onStarted()
			}
		}
		_ = wait.Sleep(ctx, min(renewInterval, time.Duration(renewalCount)*startInterval))
	}
}

// GetRate returns the bytes that this source may move in a second. It is +Inf without a fixed rate.
func (l *Limiter) GetRate() float64 {
	limit := l.service.config.View.GetSettings().GetMigration().Throttle.BytesPerSecond
	if limit <= 0 {
		return math.Inf(1)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return float64(limit) * l.grant.RateShare
}

// EstimateDuration returns how long work takes at the current rate: zero if it is unlimited.
func (l *Limiter) EstimateDuration(work Work) time.Duration {
	return time.Duration(min(float64(work.Bytes)/l.GetRate(), time.Hour.Seconds()) * float64(time.Second))
}

// WaitForClients is Wait for an import, whose writes the other nodes cannot tell from a client's.
// While this node serves S3 requests, its link admits them.
func (l *Limiter) WaitForClients(ctx context.Context, work Work) error {
	if err := l.Wait(ctx, work); err != nil || l.service.monitor.getIdleTime() >= minIdleTime {
		return err
	}
	return l.service.config.Transport.GetLink().Admit(admission.WithClass(ctx, admission.ClassMove), int64(work.GetCost()))
}

// Wait returns when the bucket is not in debt, and subtracts the bytes of work. Callers proceed in order.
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
	bytesPerSecond, now := l.GetRate(), time.Now()
	if math.IsInf(bytesPerSecond, 1) {
		return 0
	}
	burstBytes := int(bytesPerSecond * maxBurst.Seconds())
	l.bucket.SetLimitAt(now, rate.Limit(bytesPerSecond))
	l.bucket.SetBurstAt(now, burstBytes)
	if tokens := l.bucket.TokensAt(now); tokens < 0 {
		return time.Duration(min(-tokens/bytesPerSecond, maxSleep.Seconds())*float64(time.Second)) + time.Microsecond
	}
	// ReserveN refuses more than the burst. The next caller waits for the debt, so that it notices a new rate.
	l.bucket.SetBurstAt(now, max(burstBytes, int(work.Bytes)))
	l.bucket.ReserveN(now, int(work.Bytes))
	l.bucket.SetBurstAt(now, burstBytes)
	return 0
}

// GetTargetShare returns this source's fraction of what a target can take.
func (l *Limiter) GetTargetShare(target clustermap.SetID) float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.grant.TargetShares[target], l.grant.RateShare)
}
