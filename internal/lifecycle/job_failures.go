package lifecycle

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier"
)

// jobID identifies a job across passes. It is a hash, so that its size does not depend on the object key.
type jobID xxh3.Uint128

func (j *job) computeID() jobID {
	data := codec.AppendUvarint(codec.AppendString(nil, j.name), uint64(j.target.Bucket))
	return jobID(xxh3.Hash128(codec.AppendString(record.AppendSequence(data, j.sequence), j.target.Key)))
}

// jobFailure is the backoff of a job whose last attempt has failed.
type jobFailure struct {
	bucket clustermap.BucketID
	delay  time.Duration
	// The job does not start before retryTime while the settings have this revision.
	retryTime    time.Time
	revision     uint64
	lastSeenTime time.Time // of the failure, or of a later submission
	hasTimedOut  bool      // see classTimedOut
	isPersistent bool      // the error is permanent, or the previous attempt has failed too
}

// jobFailures holds an executor's failed jobs, and reports them while no job succeeds or one keeps failing.
type jobFailures struct {
	byID            map[jobID]jobFailure
	persistentCount int
	reporter        *failureReporter
}

// markSeen returns the zero value unless the job's last attempt has failed.
func (f *jobFailures) markSeen(id jobID) jobFailure {
	failure, hasFailed := f.byID[id]
	if hasFailed {
		failure.lastSeenTime = time.Now()
		f.byID[id] = failure
	}
	return failure
}

func (f *jobFailures) recordFailure(id jobID, failure jobFailure, err error) {
	_, hasFailedBefore := f.byID[id]
	f.removeFailure(id)
	if len(f.byID) < maxFailedJobs {
		failure.lastSeenTime, failure.isPersistent = time.Now(), hasFailedBefore || tier.IsPermanent(err)
		if f.byID[id] = failure; failure.isPersistent {
			f.persistentCount++
		}
	}
	f.reporter.recordResult(err)
}

func (f *jobFailures) recordSuccess(id jobID) {
	if f.removeFailure(id); f.persistentCount == 0 {
		f.reporter.recordResult(nil)
	}
}

func (f *jobFailures) removeMatching(matches func(jobID, jobFailure) bool) {
	for id, failure := range f.byID {
		if matches(id, failure) {
			f.recordSuccess(id)
		}
	}
}

func (f *jobFailures) removeFailure(id jobID) {
	if f.byID[id].isPersistent {
		f.persistentCount--
	}
	delete(f.byID, id)
}
