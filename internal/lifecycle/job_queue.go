package lifecycle

import (
	"math"
	"math/bits"
	"slices"
	"time"
)

// jobClass groups the jobs of a similar duration. The classes below classTimedOut
// hold the bodies below 1 MiB, 16 MiB, 256 MiB and 4 GiB, and all larger ones.
type jobClass int

const (
	// classTimedOut holds the uploads whose last attempt failed slowly. They may hang again, so they start last.
	classTimedOut jobClass = 5
	classCount             = classTimedOut + 1
)

func classifySize(bodyBytes int64) jobClass {
	return min(jobClass(bits.Len64(uint64(bodyBytes>>20))+3)/4, classTimedOut-1)
}

func computeWeight(bodyBytes int64) int64 { return min(1+bodyBytes>>20, maxActionWeight) }

// jobQueue decides which job starts next. Jobs start in the order of their submission while their total weight is
// within a limit. Beyond that, each size class may use 1/classWeightDivisor of the limit, so that large bodies,
// which can take hours, never hold all the weight that a smaller one needs.
type jobQueue struct {
	waiting      [classCount][]*submittedJob
	classWeights [classCount]int64 // of the running jobs
	totalWeight  int64
	nextIndex    uint64
	// preparedCounts has how many jobs at the front of waiting were returned by takeUnprepared.
	preparedCounts [classCount]int
	successes      [classCount]decayingCount
}

// decayingCount counts events, each decayed with the time constant preparationTime.
type decayingCount struct {
	count      float64
	updateTime time.Time
}

func (c *decayingCount) getCount() float64 {
	return c.count * math.Exp(-float64(time.Since(c.updateTime))/float64(preparationTime))
}

func (q *jobQueue) recordSuccess(class jobClass) {
	q.successes[class] = decayingCount{q.successes[class].getCount() + 1, time.Now()}
}

// takeUnprepared returns a job that has a prepare function and will probably start within preparationTime, or nil.
func (q *jobQueue) takeUnprepared() *submittedJob {
	for class, jobs := range q.waiting[:classTimedOut] {
		if count := q.preparedCounts[class]; count < len(jobs) && jobs[count].prepare != nil &&
			count < min(int(q.successes[class].getCount()), maxPreparedJobs) {
			q.preparedCounts[class]++
			return jobs[count]
		}
	}
	return nil
}

func (q *jobQueue) isFull(class jobClass) bool {
	return len(q.waiting[class])-q.preparedCounts[class] >= maxQueuedJobs
}

func (q *jobQueue) pushJob(j *submittedJob) {
	j.index = q.nextIndex
	q.nextIndex++
	q.waiting[j.class] = append(q.waiting[j.class], j)
}

// popJob returns nil if no job may start. Otherwise the caller must call releaseWeight when the job ends.
func (q *jobQueue) popJob(maxWeight int64) *submittedJob {
	j := q.selectJob(maxWeight)
	if j != nil {
		q.waiting[j.class][0] = nil
		q.waiting[j.class] = q.waiting[j.class][1:]
		q.preparedCounts[j.class] = max(q.preparedCounts[j.class]-1, 0)
		q.classWeights[j.class] += j.weight
		q.totalWeight += j.weight
	}
	return j
}

func (q *jobQueue) selectJob(maxWeight int64) *submittedJob {
	var oldest *submittedJob
	for class, jobs := range q.waiting[:classTimedOut] {
		if len(jobs) == 0 {
			continue
		}
		if q.classWeights[class]+jobs[0].weight <= maxWeight/classWeightDivisor {
			return jobs[0]
		}
		if oldest == nil || jobs[0].index < oldest.index {
			oldest = jobs[0]
		}
	}
	if oldest != nil && q.classWeights[oldest.class] == 0 && slices.Max(q.classWeights[:]) <= maxWeight/classWeightDivisor {
		return oldest // Under a low limit, the other classes would refill their shares for as long as they have jobs.
	}
	if jobs := q.waiting[classTimedOut]; oldest == nil && len(jobs) > 0 {
		oldest = jobs[0]
	}
	if oldest != nil && (q.totalWeight == 0 || q.totalWeight+oldest.weight <= maxWeight) {
		return oldest
	}
	return nil
}

func (q *jobQueue) releaseWeight(j *submittedJob) {
	q.classWeights[j.class] -= j.weight
	q.totalWeight -= j.weight
}
