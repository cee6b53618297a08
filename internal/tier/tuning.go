package tier

import "time"

const (
	// dialTimeout allows two retransmissions of a lost SYN.
	dialTimeout = 5 * time.Second
	// responseTimeout bounds the wait for the first byte of a read, retries included. S3 services answer within
	// a second, and S3 clients give up after 60 s.
	responseTimeout = 10 * time.Second
	// stallTimeout ends a transfer that makes no progress. A transfer has no overall
	// timeout, because an object may have any size.
	stallTimeout = time.Minute
	// maxUnsentBytes leave a socket within half of stallTimeout at 4 KiB/s. No call shows their progress.
	maxUnsentBytes = 128 << 10
	// maxIdleConnections covers the concurrent actions of one lifecycle pass.
	maxIdleConnections = 64
	// maxTrialRequests reads may wait for an unresponsive tier. The others fail at once.
	maxTrialRequests = 4

	// probeInterval costs 2,880 requests a day for each tier.
	probeInterval = 30 * time.Second
	// recoveryProbeInterval bounds how long a tier is still reported after it has recovered.
	recoveryProbeInterval = 3 * time.Second

	// minPartBytes bounds the bytes that one failed request wastes, and keeps most masters in one request.
	minPartBytes = 256 << 20
	// maxPartCount is the limit of S3.
	maxPartCount = 10000
	// partConcurrency hides the latency between two parts.
	partConcurrency = 2
	// A part is retried for about 15 s in all, which outlasts a burst of SlowDown answers.
	maxPartAttempts   = 6
	minPartRetryDelay = 500 * time.Millisecond
	maxPartRetryDelay = 8 * time.Second

	// versioningCacheDuration is how long the deletes of a node can miss that a bucket has begun to keep versions.
	versioningCacheDuration = 10 * time.Second

	// checkTimeout bounds the five small requests of Check.
	checkTimeout = 20 * time.Second
)
