package lifecycle

import "time"

// Scans of the rules.
const (
	// scansPerDay makes a rule with Days 0 act within an hour.
	scansPerDay = 24
	// Records are read in chunks, so no iterator stays open while actions wait for a tier.
	chunkRecords = 1024
	// A scan sleeps this many times as long as it reads, which leaves the core to clients.
	idleRatio = 4
	// A rescan after a failure waits at least this many times the duration of a scan.
	rescanIdleRatio = 10
	// The same for a periodic scan, which then uses at most 1% of a core.
	periodicIdleRatio = 100 / (1 + idleRatio)
	// The first retry follows a failover, and later ones are a minute apart, so that a tier that is down costs little.
	minRetryDelay = 2 * time.Second
	maxRetryDelay = time.Minute
	// maxScheduleDelay has even an unchanged bucket scanned monthly, which bounds the effect of a wrong clock.
	maxScheduleDelay = 30 * 24 * time.Hour
	// failureReportDelay keeps a failover or a short outage of a tier out of the cluster's status.
	failureReportDelay = time.Minute
)

// Actions.
const (
	// An action weighs 1, plus 1 for each MiB that it transfers, up to maxActionWeight. An executor
	// thus runs 64 small actions or 4 large ones, with 64 MiB of buffers.
	maxTotalWeight  = 64
	maxActionWeight = 16
	// maxRestoreWeight lets 7 large restores run. They have no deadline that a shared link could make them miss.
	maxRestoreWeight = 9
	// classWeightDivisor guarantees each size class one large action. The other four classes can so double the buffers.
	classWeightDivisor = maxTotalWeight / maxActionWeight
	// maxQueuedJobs, for each class of an executor, takes about 1 MiB.
	maxQueuedJobs = 1024
	// maxFailedJobs bounds the memory of an executor's backoffs to about 15 MiB. Further jobs are retried without one.
	maxFailedJobs = 100_000
	// maxTierFailures consecutive failures pause an executor, so that a tier that is down costs few attempts.
	maxTierFailures = 16
	// settingsTimeout is how long a refused action waits for the node to receive its owner's settings,
	// which the control leader sends to both at once.
	settingsTimeout = 5 * time.Second
	// An upload may take uploadBaseTimeout plus its duration at minUploadBytesPerSecond.
	// After intentGracePeriod more, any leader abandons its intent.
	uploadBaseTimeout       = 20 * time.Second
	minUploadBytesPerSecond = 64 << 10
	intentGracePeriod       = 10 * time.Second
	// minIntentLifetime is the shortest time from the logging of an intent to its DueTime.
	minIntentLifetime = uploadBaseTimeout + intentGracePeriod
	// maxIntentAge is the part of intentGracePeriod that may pass before the upload without shortening its timeout.
	maxIntentAge = 8 * time.Second
	// After a longer wait for the archive, intents last up to maxArchiveDelay more. Each shorter wait takes a fraction of that off.
	maxArchiveDelay          = 10 * time.Minute
	archiveDelayDecayDivisor = 16
	// An executor prepares as many waiting jobs as it has finished in preparationTime, which exceeds the 3 s between
	// two blocks of an archive on hard disks. maxPreparedJobs then allows 1,300 transitions a second.
	preparationTime = maxIntentAge / 2
	maxPreparedJobs = 4096
	// maxUploadTimeoutFactor lowers that rate to 4 KiB/s for a set whose uploads are too slow even one at a time.
	maxUploadTimeoutFactor = 16
	// uploadIncreaseInterval lets a slow upload show an overload before fast, small ones add much to it.
	uploadIncreaseInterval = 10 * time.Second
	// While uploads succeed slowly, which may be latency, the interval is this many times their duration.
	slowUploadIncreaseRatio = 4
)

// Queued tasks.
const (
	// minTaskPollInterval is the delay before a restore begins.
	minTaskPollInterval = time.Second
	// With many restored copies, polls are spaced so that those for one executor use 1% of a core.
	taskPollIdleRatio = 100
	// maxTaskRetryDelay bounds how long restores wait after their tier has returned.
	maxTaskRetryDelay = 8 * time.Second
	// assumedRestoreBytes is the size with which a restore is scheduled while its version is on another set.
	assumedRestoreBytes = 256 << 20
	// The passes over the remote deletes that wait for a source are deferredDeleteSpacing apart for each task, up to
	// maxDeferredDeleteDelay. So up to 60,000 of them cost the sources 100 reads a second.
	deferredDeleteSpacing  = 10 * time.Millisecond
	maxDeferredDeleteDelay = 10 * time.Minute
	// A denied remote delete is kept, because dropping it would leak the object, and is repeated this rarely.
	deniedRetryDelay = 24 * time.Hour
)

// The scrub of remote objects.
const (
	// scrubRequestsPerSecond, for the whole cluster, checks 130 million objects in half of scrubInterval. More objects raise it.
	scrubRequestsPerSecond = 100
	scrubInterval          = 30 * 24 * time.Hour
	// incompleteScrubInterval follows a scrub that skipped versions because their tier was down.
	incompleteScrubInterval = 24 * time.Hour
	// scrubPollInterval is the delay before a requested scrub begins. A poll reads three keys.
	scrubPollInterval = 2 * time.Second
	// scrubCheckpointInterval is the work that a change of leader repeats, and the delay before a
	// deleted version leaves the list of lost ones.
	scrubCheckpointInterval = 10 * time.Second
	// scrubSetCheckInterval is how soon a scrub notices a move or newer settings. A check sums the slots' counters.
	scrubSetCheckInterval = time.Second
	// In each scrubCheckpointInterval, a set requests the objects of its lost versions in turn, until lostChecksPerRefresh are still lost.
	lostChecksPerRefresh = 10
	// maxLostVersions bounds a set's list to about 1 MiB. Further ones are counted, and named in the log.
	maxLostVersions = 1000
	// A node lists this many corrupt objects that its reads find. Each costs a read of its set's list, and clients retry.
	corruptionReportsPerSecond, corruptionReportBurst = 2, 100
	// corruptionReportTimeout delays the error of such a read.
	corruptionReportTimeout = 2 * time.Second
)
