package replication

import (
	"math"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/outbox"
)

var (
	// changeLimits start 3,072 changes of a set in each round trip, which is 30,000 a second over 80 ms, and about what a replica's set applies.
	changeLimits = outbox.Limits{BatchSize: 128, Concurrency: 24, RecordCost: changeCost}
	// resyncLimits leave most of the link and of the replica to new changes.
	resyncLimits = outbox.Limits{BatchSize: 128, Concurrency: 8, RecordCost: changeCost}
)

const (
	// changeCost is the CPU time of one change at the primary, about 170 µs, in the unit of rpc.Link.Admit. Its floor admits 2,048 a second.
	changeCost = 16 << 10
	// A body up to maxBufferedBodyBytes travels with its record. A larger one is streamed, once the replica has asked for it.
	maxBufferedBodyBytes = 1 << 20
	// maxMessageBodyBytes bounds the bodies of one message, which the replica stores together.
	maxMessageBodyBytes = 4 << 20
	// maxBufferedBytes bounds a node's bodies in each direction. It allows 1 GB/s over a round trip of 80 ms.
	maxBufferedBytes = 128 << 20
	// maxStreams have 6 MB each in flight with Linux's default limit of a TCP window, so they carry 2 GB/s over 80 ms.
	maxStreams = 32
	// maxBodyReads bounds the parallel reads for one message.
	maxBodyReads = 16
	// maxEntryVersions bounds the part of a message that one log entry of the replica applies. During a move, that entry
	// carries two pages of source records for each version.
	maxEntryVersions = 256

	// requestDelay lets the messages of many keys share a request, until it has maxRequestMessages or requestBytes.
	requestDelay       = 4 * time.Millisecond
	maxRequestMessages = 256
	requestBytes       = 4 << 20
	// syncRequestDuration is the time after which a request of `site sync` starts no further change.
	syncRequestDuration = 5 * time.Second
	// maxRequestBytes covers requestBytes and one more message with the largest records.
	maxRequestBytes = 32 << 20
	// maxReplyBytes covers the history of a key with several million versions.
	maxReplyBytes = 512 << 20
	// streamIdleTimeout ends the receipt of a body that makes no progress. It outlasts a sender's failover.
	streamIdleTimeout = time.Minute
	// keyConfirmationTimeout covers an election of the control group.
	keyConfirmationTimeout = 10 * time.Second

	// maxPageAttempts bounds the reads of one page of a key that is changing. The outbox then retries later.
	maxPageAttempts = 5
	// A page below a missing anchor is pageGrowth times as long as the one above it, and a search probes pageGrowth times as many
	// pages in each round trip. So it finds the end of a million missing versions in four.
	pageGrowth = 8
	// maxDeliveredRanges take about 10 MB. A key whose range is evicted sends the versions of its remaining records again.
	maxDeliveredRanges = 1 << 16
	// A resync runs resyncWorkRatio times as long as it took to find its first page before it stores its progress, and at least checkpointInterval.
	resyncWorkRatio = 4
	// A batch frees its slot once it waits for at most one key in stragglerRatio of its records, apart from those in a long transfer.
	stragglerRatio = 4
	// maxWaitingChanges fill a key's next message. Later ones are postponed, so that one key's backlog cannot take every slot.
	maxWaitingChanges = catalog.MaxMirroredVersions
	// slowCheckInterval is how soon a batch notices the keys that are in a long transfer.
	slowCheckInterval = 100 * time.Millisecond
	// slowReadTime makes a key that waits for its bodies count as a long transfer.
	slowReadTime = time.Second
	// renewalInterval is far below catalog.MaxMessageAge, and above the difference of two sites' clocks.
	renewalInterval = 2 * catalog.MaxClockLead
	// yieldPollCount is how often a sender that yields asks the replica for the version, in the time of one transfer.
	yieldPollCount = 10

	// maxConfigurationAttempts cover the end of an earlier pairing and a concurrent retry of the client.
	maxConfigurationAttempts = 4
	// maxClockGeneration leaves room for later generations, whatever a clock shows.
	maxClockGeneration = math.MaxUint32 - 1<<24
	// maxGenerationWait covers a generation that a few promotions in one second have raised above the clock.
	maxGenerationWait = 5 * time.Second

	// probeInterval bounds how long an old primary takes writes after it can reach a promoted site. It grows beyond probedBuckets.
	probeInterval = 5 * time.Second
	probedBuckets = 100
	// reportDelay keeps a restart of the other site out of `status`.
	reportDelay = 30 * time.Second
	// listedVersions is the size of a listing's page, which bounds the keys of one step of a scan or a comparison.
	// Their names fit maxRequestBytes as JSON.
	listedVersions = 4000
	// keyConcurrency is the number of keys that such a step reads at once.
	keyConcurrency = 64
	// maxDeferredKeys take at most 16 MB. A scan with so many failing keys compares no further ones.
	maxDeferredKeys = 16384
	// checkpointInterval bounds the work that a new leader repeats of a scan or of a resync.
	checkpointInterval = 5 * time.Second
	// jobWait is how long a request waits for the copy of a version, which continues afterwards.
	jobWait = 2 * time.Second
	// salvageStepBytes is the most that the copy of a damaged body's readable ranges skips after a failed read.
	salvageStepBytes = 1 << 20
	// backlogTimeout covers an election, and leaves the status usable while a set is down.
	backlogTimeout = 5 * time.Second

	// fenceSweepInterval adds little to catalog.FenceLifetime, and sweepDelay keeps a sweep to a small share of the log.
	fenceSweepInterval = time.Hour
	sweepDelay         = 5 * time.Millisecond
)
