package sdkattempt

import (
	"errors"
	"time"

	"github.com/poolstore/poolstore/internal/rpc"
)

// Many clients number no attempts, and a call can fail without a retry. For them, a leader refuses a write that is *overtaken*:
// it was held up for over MaxOvertakingAge on its way, and a write of the same client and subject that may have begun later has been admitted.
// The evidence is the order of their arrivals, or that of their signatures, since one client has one clock.
//
// An upload that stalls beside faster ones looks the same, and so does a machine that shares its key and address with one whose
// clock is ahead. Only a client that still waits can answer a refusal, so the retry of a refused write is admitted. It must
// have the same content, arrive after the refusal, show the same clock, and take at most about twice as long.
//
// A History is in a leader's memory. For the time that it does not cover, the subject's stored modification time stands for
// a write of every client. models/latewrite searches these rules, and shows that no rule can decide the remaining cases.
const (
	// MaxOvertakingAge lets the concurrent writes of a busy key take effect in any order. Clients' timeouts are longer.
	MaxOvertakingAge = time.Second
	// signingResolution is how much later than its signing time a request can be signed.
	signingResolution = time.Second
	// maxOffsetDifference is how far the offsets of a write and its retry can differ: signingResolution, and the network's jitter.
	maxOffsetDifference = signingResolution + 250*time.Millisecond
	// retryPeriod is the shortest time for which a refusal admits retries. The longest backoff of the AWS SDKs is 20 s.
	retryPeriod = 30 * time.Second
	// maxSearchDuration is how long a gateway needs to find a new leader, or a way around a failed link.
	maxSearchDuration = 2 * time.Second
	// minBodyStall exceeds three retransmissions of one segment on a congested link, which take 1.4 s and their round trips.
	minBodyStall = 2500 * time.Millisecond
	// minBodyRate, in bytes a second, makes a trickle count as a stall. Such a body can come from a buffer long after its client has left.
	minBodyRate = 16 << 10
	// minReceiveWindow is what a sender can deliver to a gateway that does not read, and maxBufferedMebibytes exceeds Linux's 6 MiB for that.
	minReceiveWindow, maxBufferedMebibytes = 32 << 10, 7
	// maxClusterWait is how long an upload can wait for admission and the disks. The shortest default timeout of an SDK is 30 s.
	maxClusterWait = 24 * time.Second
	// generationLength makes the latest writes take at most 16 MiB.
	generationLength = 100_000
)

// ErrOvertaken refuses a write, which has had no effect.
var ErrOvertaken = rpc.NewError("sdkattempt.overtaken",
	"the request was delayed, and its client may have sent a later write since; send it again")

// ErrNeedsStoredChange asks the caller of History.Admit to read a StoredChange, and to call it again.
var ErrNeedsStoredChange = errors.New("the write may be older than the leader's history")

// StoredChange is the last change of a write's subject, according to the stored state.
type StoredChange struct {
	ReadTime time.Time // before the read began
	Time     time.Time // zero if there is none, and ReadTime if it is unknown
}

// History holds the latest writes that a leader has admitted. It is not safe for concurrent use.
// Its durations count from startTime, so a step of the clock does not change them.
type History struct {
	startTime time.Time
	// completeSince is the time from which latest has every admitted write.
	completeSince, generationStart time.Duration
	takeoverTime                   time.Duration                    // of the last MarkIncomplete
	latest                         generations[uint64, latestWrite] // by client and subject
	refusals                       generations[refusalKey, refusal]
}

// latestWrite summarizes the admitted writes of one client and subject.
type latestWrite struct {
	signingTime int64
	// signedArrival is the first arrival with signingTime, at which the client's clock had reached that.
	signedArrival          time.Duration
	lastArrival, admission time.Duration
	lastRequestID          uint64
}

type refusalKey struct {
	content               uint64 // with the client and the subject
	period, offsetSeconds int64
}

// refusal summarizes the refusals with one key.
type refusal struct{ firstTime, offset, maxAge time.Duration }

// generations is a map that keeps at least its last generationLength entries.
type generations[K comparable, V any] struct{ current, previous map[K]V }

func (g *generations[K, V]) get(key K) (value V, found bool) {
	if value, found = g.current[key]; !found {
		value, found = g.previous[key]
	}
	return value, found
}

func (g *generations[K, V]) put(key K, value V) (startsGeneration bool) {
	if startsGeneration = g.current == nil || len(g.current) == generationLength; startsGeneration {
		if g.current, g.previous = g.previous, g.current; g.current == nil {
			g.current = map[K]V{}
		}
		clear(g.current)
	}
	g.current[key] = value
	return startsGeneration
}

// NewHistory returns the history of a leader that knows no write before now.
func NewHistory(now time.Time) *History { return &History{startTime: now} }

// MarkIncomplete records that another leader may have admitted writes until now.
func (h *History) MarkIncomplete(now time.Time) {
	h.takeoverTime = now.Sub(h.startTime)
	h.completeSince = h.takeoverTime
}

// Admit records w unless it is overtaken. Call it in the order of the log. subject is a hash of what w changes.
func (h *History) Admit(subject uint64, w *Write, stored StoredChange, now time.Time) error {
	if w.IsZero() {
		return nil
	}
	key, arrival, age := subject^w.Client, w.ArrivalTime.Sub(h.startTime), now.Sub(w.ArrivalTime)
	latest, isKnown := h.latest.get(key)
	// A wait for a leader or for the disks delays the writes of waiting clients too, and releases them in any order. So only the
	// time counts in which the body stalled or the gateway was paused or cut off, and a wait in the cluster beyond maxClusterWait.
	cutOffDuration := arrival + w.SearchEnd - max(arrival+w.SearchStart, h.takeoverTime) - maxSearchDuration
	ownAge := max(w.BodyWait+max(0, cutOffDuration), age-w.ReadWait-maxClusterWait)
	isOvertaken, needsStoredChange := isKnown && latest.overtakes(w, arrival, ownAge), false
	if delay := max(w.Pause, w.Delay); !isOvertaken && ownAge+delay > MaxOvertakingAge && arrival-delay < h.completeSince &&
		(!isKnown || latest.admission < h.completeSince) {
		needsStoredChange = stored.ReadTime.IsZero() || stored.ReadTime.Sub(h.startTime) < h.completeSince
		isOvertaken = needsStoredChange || stored.Time.After(w.ArrivalTime.Add(-delay))
	}
	switch {
	case !isOvertaken || h.isRetry(key, w, arrival, ownAge):
		h.recordWrite(key, w, arrival, arrival+age)
		return nil
	case needsStoredChange:
		return ErrNeedsStoredChange
	}
	h.recordRefusal(key, w, arrival, age)
	return ErrOvertaken
}

// overtakes reports whether l has a write that may have begun after w, which has arrived at arrival and is age old.
func (l *latestWrite) overtakes(w *Write, arrival, age time.Duration) bool {
	if l.lastArrival > arrival-w.Pause && l.lastRequestID != w.RequestID && age+w.Pause > MaxOvertakingAge {
		return true
	}
	if w.SigningTime == 0 || l.signingTime < w.SigningTime {
		return false
	}
	// By the client's own clock, at least delay has passed between the signature of w and its arrival.
	delay := time.Duration(l.signingTime-w.SigningTime)*time.Second + arrival - l.signedArrival - signingResolution
	if l.signingTime == w.SigningTime { // without a delay, w may have followed l's write within that second
		return delay > MaxOvertakingAge
	}
	return delay+age > MaxOvertakingAge
}

func (h *History) recordWrite(key uint64, w *Write, arrival, now time.Duration) {
	latest, isKnown := h.latest.get(key)
	if w.SigningTime > latest.signingTime || w.SigningTime == latest.signingTime && arrival < latest.signedArrival {
		latest.signingTime, latest.signedArrival = w.SigningTime, arrival
	}
	if !isKnown || arrival > latest.lastArrival {
		latest.lastArrival, latest.lastRequestID = arrival, w.RequestID
	}
	if latest.admission = now; h.latest.put(key, latest) {
		h.completeSince, h.generationStart = max(h.completeSince, h.generationStart), now
	}
}

// getOffset returns a value that is about equal for the undelayed requests of one clock.
func (h *History) getOffset(w *Write, arrival time.Duration) time.Duration {
	if w.SigningTime == 0 {
		return 0
	}
	return h.startTime.Sub(time.Unix(w.SigningTime, 0)) + arrival
}

func newRefusalKey(key uint64, w *Write, refusalTime, offset time.Duration) refusalKey {
	return refusalKey{key + w.Content, int64(refusalTime / retryPeriod), int64(offset / time.Second)}
}

func (h *History) recordRefusal(key uint64, w *Write, arrival, age time.Duration) {
	offset := h.getOffset(w, arrival)
	index := newRefusalKey(key, w, arrival+age, offset)
	summary, isKnown := h.refusals.get(index)
	if !isKnown {
		summary = refusal{firstTime: arrival + age, offset: offset}
	}
	summary.maxAge = max(summary.maxAge, age)
	h.refusals.put(index, summary)
}

// isRetry reports whether w can be the answer of a waiting client to a refusal.
func (h *History) isRetry(key uint64, w *Write, arrival, age time.Duration) bool {
	offset := h.getOffset(w, arrival)
	center := newRefusalKey(key, w, arrival, offset)
	for period := center.period - 1; period <= center.period; period++ {
		for seconds := center.offsetSeconds - 2; seconds <= center.offsetSeconds+2; seconds++ {
			if refused, found := h.refusals.get(refusalKey{center.content, period, seconds}); found && refused.firstTime <= arrival-w.Pause &&
				(offset-refused.offset).Abs() < maxOffsetDifference && age <= 2*refused.maxAge+MaxOvertakingAge {
				return true
			}
		}
	}
	return false
}
