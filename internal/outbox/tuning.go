package outbox

import "time"

const (
	// batchDelay is how long a new record waits for others to share its request.
	batchDelay = 20 * time.Millisecond
	// finishDelay lets the removals of several requests share a log entry. A failed leader repeats the deliveries of that time.
	finishDelay = 20 * time.Millisecond
	// maxBufferedRecords take about 2 MB, and are a second of one set's writes. Later ones are read from the database.
	maxBufferedRecords = 8192
	// maxUnfinishedRecords stops the deliveries while their removals fail, because each would be repeated.
	maxUnfinishedRecords = 16384

	// maxDetachedRecords bounds the batches that have freed their slots to about 16 MB.
	maxDetachedRecords = 65536

	// The delay after a failed request doubles between these, so a target that has returned waits at most ten seconds.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 10 * time.Second
	// maxWindow exceeds every limit of a target.
	maxWindow = 1 << 10

	// maxRetriedRecords take about 2 MB. Further ones are left to a scan.
	maxRetriedRecords = 8192
	// splitCount parts of a failed atomic batch isolate one record among 100 with 18 requests.
	splitCount = 8
	// Split batches double after each growthSuccessCount retries in a row, which is more than succeed beside one refused record.
	growthSuccessCount = 2 * splitCount
	// Retries may fail once in each failureInterval, once for each acknowledged record, and failureBurst times
	// at once, which isolates about 500 records. That bounds the load on a target that refuses everything.
	failureInterval = 100 * time.Millisecond
	failureBurst    = 2048
	// failedScanIdleRatio keeps the traversals of a backlog that keeps failing to a tenth of the time.
	failedScanIdleRatio = 9
	maxFailedScanDelay  = 5 * time.Minute

	// checkTimeout is short, because a check holds one of the target's request slots.
	checkTimeout = 2 * time.Second
	// ownerRetryDelay is how long the sealed records of an owner that has failed a check are skipped.
	ownerRetryDelay = 5 * time.Second
	// finishTimeout covers a handoff and an election.
	finishTimeout = 15 * time.Second

	// minSurveyInterval and surveyIdleRatio keep the surveys of a long backlog to a twentieth of one core.
	minSurveyInterval = 5 * time.Second
	surveyIdleRatio   = 20

	reportInterval = time.Second
	// reportedAge is above the longest retry delay plus the default timeout, so one failed request is no problem in `status`.
	reportedAge = 30 * time.Second
)

// retryDelays precede the successive retries of one record. The last is repeated.
var retryDelays = [...]time.Duration{minRetryDelay, 500 * time.Millisecond, 2 * time.Second, maxRetryDelay}
