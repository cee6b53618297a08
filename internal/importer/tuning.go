package importer

import (
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
)

const (
	// DefaultConnectionCount is the whole cluster's limit of connections to a source. At 5 ms a request
	// it allows 50,000 a second, and it is below what one MinIO node accepts.
	DefaultConnectionCount = 256
	// minNodeConnections lets a node list while it copies.
	minNodeConnections = 2

	// stepsPerNode keeps a node busy while some of its steps list, or wait for their last key.
	stepsPerNode = 4
	// maxConcurrentKeys bounds a node's keys in progress. A small version waits for three round trips and two
	// syncs, about 20 ms under load, so this allows 25,000 a second.
	maxConcurrentKeys = 512
	// A node copies bodies of at most maxCopyBytes in all, each counted as at most maxBodyWeight. That keeps
	// them within the write path's buffers, of which clients need a share.
	maxCopyBytes  = 256 << 20
	maxBodyWeight = 32 << 20
	// A batch has consecutive versions of one key, each of at most maxBatchedBodyBytes. At these sizes a write's
	// fixed costs, and not its bytes, set the time that a long history takes.
	maxBatchedBodyBytes = 4 << 20
	maxBatchBytes       = 16 << 20
	// maxKeyBatches transfer at once, so that a history of large versions is not held to the speed of one stream.
	maxKeyBatches = 6
	// maxExtraRequests bounds a node's goroutines beyond one for each key. It allows four whole batches.
	maxExtraRequests = 4 * catalog.MaxExternalVersions
	// maxStepBytes ends a step, so that its checkpoint and the next split come within seconds.
	maxStepBytes = 1 << 30
	// minSplitBytes is the least work that repays the extra listing of a split.
	minSplitBytes = 32 << 20
	// maxSplitRanges bounds one split, which costs a listing request for each range.
	maxSplitRanges = 16
	// tailSplitPages are listed in sequence before a step can start on any of them. Four amortize the split's round trip.
	tailSplitPages = 4
	// maxStoredKeys bounds a step whose keys the source has deleted.
	maxStoredKeys = 2000
	// maxNamedKeys bounds a step whose keys only a key list has.
	maxNamedKeys = 2000
	// unusedKeyListLifetime outlasts a dry run or a comparison, whose list no import names.
	unusedKeyListLifetime  = 7 * 24 * time.Hour
	keyListCleanupInterval = time.Hour
	// catalogPageVersions is the page size of reads from the bucket itself.
	catalogPageVersions = 1000
	// pacingBytes is how much of a body one grant of the throttle covers.
	pacingBytes = 1 << 20

	// checkpointInterval bounds the work that a new control leader repeats, and the age of a status.
	checkpointInterval = time.Second
	// changeCheckpointDelay lets the changes of many keys share one checkpoint.
	changeCheckpointDelay = 50 * time.Millisecond
	// maxPendingChangeBytes bounds the changes in progress on all nodes, about 1,000, which each checkpoint repeats.
	maxPendingChangeBytes = 256 << 10
	changeOverheadBytes   = 100
	// pendingReadTimeout keeps a set that is down from delaying the status of a stopped pass for long.
	pendingReadTimeout = 3 * time.Second
	// leadershipInterval is how often a node checks whether it has become the control leader.
	leadershipInterval = 250 * time.Millisecond
	// nodeRetryDelay keeps a dead node from taking and failing one range after another.
	nodeRetryDelay = 2 * time.Second
	// stallTimeout is how long a pass may make no progress, while something fails, before it is stalled.
	stallTimeout = 10 * time.Second
	// workerIdleTimeout keeps a node's connections open between its steps.
	workerIdleTimeout = 5 * time.Second
	// The delays between the attempts of a key that the cluster has refused. Each attempt reads its bodies
	// again, so the longest spares the source while the cluster is full.
	minKeyRetryDelay = 20 * time.Millisecond
	maxKeyRetryDelay = 15 * time.Second

	// maxFailureBytes bounds the named failures of a pass, about 10,000, which are part of the control state.
	maxFailureBytes = 2 << 20
	// maxUnlistedBytes bounds the unlisted keys of an earlier release's command, which are part of the settings and of one admin request.
	maxUnlistedBytes = 512 << 10
	// maxKeyBytes is S3's limit.
	maxKeyBytes = 1024

	// A command gives up on the source after commandAttempts or commandTimeout, because an operator waits.
	commandAttempts = 3
	commandTimeout  = 30 * time.Second
	// commandConnections read the source's settings, about 20, in three round trips.
	commandConnections = 8
	// splitTimeout ends the probes of a split, which only affect the speed. It allows 30 of a second each.
	splitTimeout = 30 * time.Second

	// A comparison lists comparisonRanges ranges at once, which is twice what saturated one MinIO node.
	comparisonRanges = 32
	// comparisonInterval is how often a comparison reports its position, and so the work that a failure repeats.
	comparisonInterval = 2 * time.Second
	// comparisonPageVersions differs from a pass's page size, so that a source's
	// error at the end of a page does not affect the same versions in both.
	comparisonPageVersions = 997
	// comparisonAttempts lets a request outlast about half a minute of throttling or a restart of the source.
	comparisonAttempts = 14
	// maxNamedDifferences of each kind keep a reply within a few megabytes.
	maxNamedDifferences = 10_000

	// Without --force, a pass deletes at most 1/deletionDivisor of its bucket, or minDeletionLimit versions. Clients
	// and lifecycle rules remove far less between two passes; a replaced or emptied source lacks far more.
	deletionDivisor  = 3
	minDeletionLimit = 10
	// Concurrent steps are granted 1/deletionShareDivisor of the remaining deletions before they ask for any.
	// In a large bucket a share covers a whole step, which then need not be repeated.
	deletionShareDivisor = 10
	// deletionCheckDuration allows three comparison intervals: one for the first keys, and two for other branches.
	deletionCheckDuration = 5 * time.Second
	// Of sampledPages pages, which outweigh the keys that deletionCheckDuration covers, one version in samplingStride
	// is looked up at the source: about 2,000. The stride is prime, so that it does not align with equal histories.
	sampledPages   = 64
	samplingStride = 31
	// assumedBucketVersions stands for a bucket's size until a pass has completed. Smaller
	// buckets need no limit during the pass, because its start has compared them whole.
	assumedBucketVersions = 30_000
)
