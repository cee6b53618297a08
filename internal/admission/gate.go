// Package admission puts clients ahead of background work: moves, repair, staging, compaction and scrubs.
//
// Each resource, such as a node's link, a drive or a set's log, has a Gate on the node that owns it. Clients never
// pass the Gate. Background work passes it in small pieces, which it spaces evenly. If the resource's capacity is known,
// their rate is a share of it: see Budget. Otherwise the Gate steers their rate towards
//
//	rate = Resource.QueuedCost / the resource's queueing delay.
//
// By Little's law the resource's queue then holds QueuedCost of background work, whatever its capacity is. The rate
// needs no reference latency and no knowledge of other nodes. A node without clients admits everything at once.
// See journal/admission.md.
package admission

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// stepInterval is the period of the rate's changes. It holds a few samples of the delay.
	stepInterval = 100 * time.Millisecond
	// stepGain is the part of the rate's logarithmic error that one step removes, so noise averages over a second.
	stepGain = 0.1
	// The rate can double within a second. After a stall, which is a step that asks for less than stallFactor, its
	// growth starts again from zero. So a resource with a hard limit reaches that only every five seconds.
	minStepFactor  = 0.8
	stallFactor    = 0.88
	maxStepGrowth  = 0.1
	growthRecovery = 0.0002
	// A step that has used less than minUsedShare of the rate does not show that the resource can take more.
	minUsedShare = 0.5
	// initialRateFactor times the floor is the rate before the first step.
	initialRateFactor = 1.5
	// maxBurst is the longest idle time that a Gate makes up for. It covers the lateness of a timer on a machine with spare cores.
	maxBurst = 2 * time.Millisecond
	// Pieces that have waited for maxWait get every second turn whatever their class, so that no request times out for its class.
	maxWait = time.Second
)

// Resource describes what a Gate protects. Its owner chooses the unit of cost.
type Resource struct {
	// Name is shown to the operator.
	Name string
	// QueuedCost is the background work that the resource's queue should hold.
	QueuedCost float64
	// UnseenDelay is added to the measured delay, for a cost of the work that no sample shows. It so bounds the rate,
	// which starts where the clients' delay puts it, and need not approach a hard limit slowly.
	UnseenDelay time.Duration
	// MinRate is the floor: the cost per second that is admitted however long the delay is.
	MinRate float64
	// MaxLateness is how much further lateness of its timer the Gate makes up for. A virtual
	// machine that waits for its host's cores would otherwise get half of the rate.
	MaxLateness time.Duration
}

// Gate admits the background work of one resource. It is safe for concurrent use, and starts no lasting goroutine.
type Gate struct {
	resource Resource
	*nodeState
	// busyTime sums the time that the admitted work, and the other users of a Budget, have cost.
	busyTime atomic.Int64

	mutex     sync.Mutex
	account   *budgetAccount // nil if the delay steers the rate
	rate      float64
	maxGrowth float64 // of the next step
	// nextTime is when the admitted work has been paid for.
	nextTime time.Time
	timer    *time.Timer
	// lateness is that of the timer, until the pieces have made up for it.
	lateness time.Duration
	// waiters is in the order of arrival. Start-time fair queueing divides the rate among their classes.
	waiters     []*waiter
	virtualTime float64
	finishTags  [ClassCount]float64
	wasOverdue  bool // the last piece was selected for having waited for maxWait

	stepStart    time.Time // zero until a piece has waited
	delaySum     time.Duration
	sampleCount  int
	admittedCost float64
	statistics   Statistics
}

type waiter struct {
	cost        float64
	chargedCost float64 // less than cost for a class that may exceed the rate
	startTag    float64
	arrivalTime time.Time
	admitted    chan struct{}
}

// Statistics describes a Gate.
type Statistics struct {
	// Rate is the cost per second that is admitted while there are clients.
	Rate float64
	// Delay is a moving average of the queueing delay while the Gate held work back.
	Delay time.Duration
	// LimitedTime is the total time in which it did.
	LimitedTime time.Duration
}

// NewGate returns the Gate of a resource that has no clients yet.
func NewGate(resource Resource) *Gate {
	rate := initialRateFactor * resource.MinRate
	if resource.UnseenDelay > 0 {
		rate = resource.QueuedCost / resource.UnseenDelay.Seconds()
	}
	return &Gate{resource: resource, nodeState: &nodeState{}, maxGrowth: maxStepGrowth, rate: rate}
}

// NewSibling returns the Gate of another resource of the same node. The two have the same clients.
func (g *Gate) NewSibling(resource Resource) *Gate {
	sibling := NewGate(resource)
	sibling.nodeState = g.nodeState
	return sibling
}

// RecordDelay takes a sample of the time that a client's work waits, or would wait, for the resource.
func (g *Gate) RecordDelay(delay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.endDueStep(time.Now()); !g.stepStart.IsZero() {
		g.delaySum += max(delay, 0)
		g.sampleCount++
	} else if unseen := g.resource.UnseenDelay; unseen > 0 { // The delay says nothing about an unused rate without a bound.
		g.rate = max(g.rate+stepGain*(g.resource.QueuedCost/(max(delay, 0)+unseen).Seconds()-g.rate), g.resource.MinRate)
	}
}

// GetStatistics returns the Gate's current state.
func (g *Gate) GetStatistics() Statistics {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	statistics := g.statistics
	statistics.Rate = g.rate
	return statistics
}

// Wait returns when a piece of work in the class of ctx may start, which is at once for ClassClient.
// A piece should take the resource about a millisecond, because a client may have to wait for it.
func (g *Gate) Wait(ctx context.Context, cost float64) error {
	class := GetClass(ctx)
	if !g.IsLimited(class) {
		return nil
	}
	w := g.addWaiter(class, cost)
	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.waiters = slices.DeleteFunc(g.waiters, func(other *waiter) bool { return other == w })
		return context.Cause(ctx)
	}
}

// Enqueue is Wait for a caller that IsLimited, and has other duties meanwhile. The channel is closed when the piece may start.
// The piece cannot be withdrawn.
func (g *Gate) Enqueue(class Class, cost float64) <-chan struct{} {
	return g.addWaiter(class, cost).admitted
}

func (g *Gate) addWaiter(class Class, cost float64) *waiter {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	w := &waiter{cost, cost / class.getRateFactor(), max(g.virtualTime, g.finishTags[class]), time.Now(), make(chan struct{})}
	g.finishTags[class] = w.startTag + w.chargedCost/class.GetShare()
	g.waiters = append(g.waiters, w)
	g.admitWaiters(w.arrivalTime)
	return w
}

func (g *Gate) handleTimer() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.admitWaiters(time.Now())
}

// admitWaiters admits the pieces that are due, and sets the timer for the next.
func (g *Gate) admitWaiters(now time.Time) {
	g.endDueStep(now)
	if len(g.waiters) > 0 && g.waiters[0].arrivalTime.Before(g.nextTime) { // It has waited for the timer.
		g.lateness = min(now.Sub(g.nextTime), g.resource.MaxLateness)
	}
	if earliest := now.Add(-maxBurst - max(g.lateness, 0)); g.nextTime.Before(earliest) {
		g.nextTime = earliest
	}
	for len(g.waiters) > 0 && !g.nextTime.After(now) && g.payDebt(now) {
		index := g.selectWaiter(now)
		w := g.waiters[index]
		g.waiters = slices.Delete(g.waiters, index, index+1)
		g.postponeNextPiece(w.chargedCost)
		if g.admittedCost += w.chargedCost; g.account != nil {
			g.account.recordPiece(w.cost, w.chargedCost)
		}
		close(w.admitted)
	}
	if g.lateness = min(g.lateness, now.Sub(g.nextTime)); len(g.waiters) == 0 {
		return
	}
	if g.stepStart.IsZero() {
		g.stepStart, g.admittedCost = now, 0
	}
	if g.timer == nil {
		g.timer = time.AfterFunc(g.nextTime.Sub(now), g.handleTimer)
	} else {
		g.timer.Reset(g.nextTime.Sub(now))
	}
}

func (g *Gate) postponeNextPiece(cost float64) {
	duration := time.Duration(cost / g.rate * float64(time.Second))
	g.nextTime = g.nextTime.Add(duration)
	g.busyTime.Add(int64(duration))
}

// payDebt postpones the next piece for the other users of a Budget, and reports whether it is still due.
func (g *Gate) payDebt(now time.Time) bool {
	if g.account == nil {
		return true
	}
	payment, isAtFloor := g.account.takePayment(now)
	if g.postponeNextPiece(payment); isAtFloor {
		g.lastFloor.Store(&floorEvent{g.resource.Name, now})
	}
	return !g.nextTime.After(now)
}

// selectWaiter returns the index of the next piece, and advances the virtual time.
func (g *Gate) selectWaiter(now time.Time) (selected int) {
	if g.wasOverdue = !g.wasOverdue && now.Sub(g.waiters[0].arrivalTime) >= maxWait; g.wasOverdue {
		return 0
	}
	for index, w := range g.waiters {
		if w.startTag < g.waiters[selected].startTag {
			selected = index
		}
	}
	g.virtualTime = g.waiters[selected].startTag
	return selected
}

func (g *Gate) endDueStep(now time.Time) {
	if g.stepStart.IsZero() || now.Sub(g.stepStart) < stepInterval {
		return
	}
	if g.account == nil {
		g.adjustRate()
	}
	g.statistics.LimitedTime += stepInterval
	g.stepStart, g.delaySum, g.sampleCount = time.Time{}, 0, 0
}

// adjustRate moves the rate towards the one at which the queue holds QueuedCost.
func (g *Gate) adjustRate() {
	delay := g.delaySum / time.Duration(max(g.sampleCount, 1))
	factor := math.Pow(g.rate*(delay+g.resource.UnseenDelay).Seconds()/g.resource.QueuedCost, -stepGain)
	if g.maxGrowth = min(g.maxGrowth+growthRecovery, maxStepGrowth); factor < stallFactor && g.resource.UnseenDelay == 0 {
		g.maxGrowth = 0
	}
	if g.admittedCost < minUsedShare*g.rate*stepInterval.Seconds() {
		factor = min(factor, 1)
	}
	g.rate *= min(max(factor, minStepFactor), 1+g.maxGrowth)
	if g.rate < g.resource.MinRate {
		g.rate = g.resource.MinRate
		g.lastFloor.Store(&floorEvent{g.resource.Name, g.stepStart.Add(stepInterval)})
	}
	g.statistics.Delay += time.Duration(stepGain * float64(delay-g.statistics.Delay))
}
