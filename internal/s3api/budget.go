package s3api

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/queuewait"
)

var admissionQueue = queuewait.NewQueue("s3_admission")

// requestClass groups the requests that the same kind of slow party can delay.
type requestClass uint8

const (
	classMetadata requestClass = iota // waits only for the cluster, and for a client to take a short response
	classSmallUpload
	classLargeUpload
	classLargeDownload
	classTierRead
	classStalledSet
	classCount
)

// shareKey names the party that decides how long a request lasts.
type shareKey struct {
	class requestClass
	name  string           // an access key's ID, or a tier's name
	host  string           // the client's address; empty for a tier
	set   clustermap.SetID // for classStalledSet
}

// budget divides a limited amount among shares, so that a slow client or tier cannot take all of it.
//
// A share's limit is a multiple of the free amount (Choudhury and Hahne's dynamic threshold). So no fixed
// division idles the budget, and a share that holds nothing is refused only if its class is at its limit.
// The waiters of one share are served in order. Shares are served round-robin, and so are classes.
type budget struct {
	capacity int64

	mutex     sync.Mutex
	used      int64
	classes   [classCount]classState
	shares    map[shareKey]*share // those that hold or wait
	nextClass requestClass
}

type classState struct {
	used    int64
	waiting list.List // of *share
}

type share struct {
	key     shareKey
	used    int64
	waiters []*budgetWaiter
	element *list.Element // in classState.waiting, while waiters is not empty
}

type budgetWaiter struct {
	amount  int64
	granted chan struct{}
}

// grant is an amount that has been taken from a budget. The zero value holds nothing.
type grant struct {
	share  *share
	amount int64
}

func newBudget(capacity int64) *budget {
	return &budget{capacity: capacity, shares: map[shareKey]*share{}}
}

// acquireGrant takes amount for key. It returns errSlowDown after timeout, or when ctx ends.
func (b *budget) acquireGrant(ctx context.Context, key shareKey, amount int64, timeout time.Duration) (grant, error) {
	// One request must fit beside the full shares of other clients.
	amount = min(amount, max(b.capacity/(classFactor+1), 1))
	b.mutex.Lock()
	owner := b.getShare(key)
	if len(owner.waiters) == 0 && b.fitsClass(key.class, amount) && b.fitsShare(owner, amount) {
		b.addUsage(owner, amount)
		b.mutex.Unlock()
		admissionQueue.Observe(0)
		return grant{owner, amount}, nil
	}
	defer admissionQueue.ObserveSince(time.Now())
	waiter := &budgetWaiter{amount, make(chan struct{})}
	owner.waiters = append(owner.waiters, waiter)
	b.updateShare(owner)
	b.mutex.Unlock()

	select {
	case <-waiter.granted:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	if b.cancelWaiter(owner, waiter) {
		return grant{}, errSlowDown
	}
	return grant{owner, amount}, nil
}

// takeFreeAmount ignores the limits of the share and its class. It returns the zero grant if amount is not free.
func (b *budget) takeFreeAmount(key shareKey, amount int64) grant {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.used+amount > b.capacity {
		return grant{}
	}
	owner := b.getShare(key)
	b.addUsage(owner, amount)
	return grant{owner, amount}
}

// moveGrant counts held in the share of key, if it is within that share's limit.
func (b *budget) moveGrant(held *grant, key shareKey) {
	if held.share == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous, owner := held.share, b.getShare(key)
	if b.fitsClass(key.class, 0) && b.fitsShare(owner, 0) {
		b.addUsage(previous, -held.amount)
		b.addUsage(owner, held.amount)
		held.share = owner
	}
	b.updateShare(previous)
	b.updateShare(owner)
	b.serveWaiters()
}

// cancelWaiter returns false if waiter has its grant.
func (b *budget) cancelWaiter(owner *share, waiter *budgetWaiter) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-waiter.granted:
		return false
	default:
	}
	index := slices.Index(owner.waiters, waiter)
	owner.waiters = slices.Delete(owner.waiters, index, index+1)
	b.updateShare(owner)
	b.serveWaiters()
	return true
}

// releaseGrant returns the amount of held, and resets held.
func (b *budget) releaseGrant(held *grant) {
	if held.share == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addUsage(held.share, -held.amount)
	b.updateShare(held.share)
	b.serveWaiters()
	*held = grant{}
}

func (b *budget) getUsed() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.used
}

// isUnderPressure reports whether a quarter of the budget is in use. Several shares reach their limits soon after.
func (b *budget) isUnderPressure() bool { return b.getUsed() >= b.capacity/(shareFactor+1) }

// The remaining methods need the mutex.

// getShare creates a missing share. updateShare removes it again if it stays empty.
func (b *budget) getShare(key shareKey) *share {
	owner := b.shares[key]
	if owner == nil {
		owner = &share{key: key}
		b.shares[key] = owner
	}
	return owner
}

func (b *budget) fitsClass(class requestClass, amount int64) bool {
	return b.classes[class].used <= classFactor*(b.capacity-b.used-amount)
}

func (b *budget) fitsShare(owner *share, amount int64) bool {
	return owner.used <= shareFactor*(b.capacity-b.used-amount)
}

func (b *budget) addUsage(owner *share, amount int64) {
	b.used += amount
	b.classes[owner.key.class].used += amount
	owner.used += amount
}

// updateShare makes the class's queue and the map agree with owner's waiters and usage.
func (b *budget) updateShare(owner *share) {
	queue, isWaiting := &b.classes[owner.key.class].waiting, len(owner.waiters) > 0
	switch {
	case isWaiting && owner.element == nil:
		owner.element = queue.PushBack(owner)
	case !isWaiting && owner.element != nil:
		queue.Remove(owner.element)
		owner.element = nil
	}
	if !isWaiting && owner.used == 0 {
		delete(b.shares, owner.key)
	}
}

func (b *budget) serveWaiters() {
	for failureCount := requestClass(0); failureCount < classCount; b.nextClass = (b.nextClass + 1) % classCount {
		failureCount++
		if b.serveClass(b.nextClass) {
			failureCount = 0
		}
	}
}

// serveClass reports whether it has served a waiter. It skips few shares: while a class is below
// its limit, at most classFactor/shareFactor of its shares can be above theirs.
func (b *budget) serveClass(class requestClass) bool {
	queue := &b.classes[class].waiting
	for element := queue.Front(); element != nil; element = element.Next() {
		owner := element.Value.(*share)
		waiter := owner.waiters[0]
		if !b.fitsClass(class, waiter.amount) {
			break
		}
		if b.fitsShare(owner, waiter.amount) {
			b.addUsage(owner, waiter.amount)
			close(waiter.granted)
			owner.waiters = owner.waiters[1:]
			queue.MoveToBack(element)
			b.updateShare(owner)
			return true
		}
	}
	return false
}
