package members

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A member is avoided after minLateReads that span minLatePeriod, which excludes a single pause.
	minLateReads  = 8
	minLatePeriod = 200 * time.Millisecond
	// latePenalty is how long it is avoided. One more late read within maxLateGap renews that.
	latePenalty = time.Second
	maxLateGap  = 300 * time.Millisecond
)

// lateReads finds a member that answers probes but keeps missing the hedge delay of small
// reads. Reconstructing its pieces at once is faster than waiting first. It costs a request
// to every member, so nobody is avoided while several members are late, as under overload.
type lateReads struct {
	avoided atomic.Pointer[avoidedMember]

	mutex              sync.Mutex
	member             uint8 // of the last count late reads
	count              int
	startTime, endTime time.Time // of that series, which includes its penalty
}

type avoidedMember struct {
	member  uint8
	endTime time.Time
}

func (l *lateReads) isAvoided(member uint8) bool {
	avoided := l.avoided.Load()
	return avoided != nil && avoided.member == member && time.Now().Before(avoided.endTime)
}

// recordLateRead reports whether the previous late read was recent and of the same member.
func (l *lateReads) recordLateRead(member uint8) (isRepeated bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if member != l.member || now.Sub(l.endTime) > maxLateGap {
		l.member, l.count, l.startTime = member, 0, now
	}
	l.count, l.endTime = l.count+1, now
	if l.count >= minLateReads && now.Sub(l.startTime) >= minLatePeriod {
		l.endTime = now.Add(latePenalty)
		l.avoided.Store(&avoidedMember{member, l.endTime})
	}
	return l.count > 1
}
