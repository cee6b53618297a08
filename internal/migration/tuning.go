package migration

import (
	"time"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/replica"
)

// The size of a batch. It ends at the first limit that it reaches. Larger batches read their extents
// more densely, write longer extents and sync less often; smaller ones repeat less after a failure.
const (
	// minRangesPerSet matches the number of slot groups by which extents are packed, so that a batch
	// reads few extents and writes one that a later run can empty whole.
	minRangesPerSet = 16
	// maxBatchRecords and maxBatchEncodedBytes keep a batch in one message.
	maxBatchRecords      = 32 << 10
	maxBatchEncodedBytes = 6 << 20
	// maxSegmentListBytes does so for its segments, each of which repeats the key of its body.
	maxSegmentListBytes = 2 << 20
	// maxBatchShardBytes applies to each data shard of the target. A hard disk writes and reads
	// that back in 0.64 s, so the seeks to create and sync the file cost it about 5%.
	maxBatchShardBytes = 48 << 20
	// minBatchBytes is the lowest byte limit, for the first and last batches and a slow throttle.
	minBatchBytes = 48 << 20
	// A batch takes at most this long at the throttle's rate. Batches in extent order grow from the
	// first duration to the second, because their size decides the length of the target's extents.
	minBatchDuration = time.Second
	maxBatchDuration = 8 * time.Second
	// Batches in key order grow further, since each opens, syncs and verifies extents whatever its size. This fills
	// one at 80 KB/s for each source, and bounds the copies that a stop discards.
	maxKeyOrderBatchDuration = 2 * time.Minute
	// maxSegments bounds the ranges that a move adds to the location of one body.
	maxSegments = 1024
	// maxPartBytes is the longest range that shares a read range with other bodies. A longer upload has its own extent.
	maxPartBytes = extent.MinOwnedBytes
	// largeBodyBytes is the mean body size from which drives and network limit a range, and not the catalogs.
	// Key order reads each body by itself: at a mean of 60 KB, capped disks delivered 25 MB/s instead of 500.
	largeBodyBytes = 16 << 10
)

// Small bodies that are copied ahead of their records.
const (
	// A range of up to minDenseRecords reads each extent at most twice in key order, which costs less than a further scan.
	minDenseRecords = 2 * maxBatchRecords
	// maxCopiedAheadBodies keeps the list of a saved copy at about half a MiB of log.
	maxCopiedAheadBodies = 128 << 10
	// maxCopiedAheadRecords bounds the lists that a walk keeps to 200 MB, which holds a partition of a cluster with 2.5 billion versions.
	maxCopiedAheadRecords = 40_000_000
	// A stage of minStageRecords keeps a log busy for some seconds, which outlast the syncs of the next one's extents.
	minStageRecords = 3 * maxBatchRecords
	// A stage has stageGrowthFactor times the records that precede it in its flow. The links copy at least that much faster than a log imports.
	stageGrowthFactor = 2
	// A paced stage has at least copiesPerStage read ranges, unless they would be shorter than minPacedReadRangeBytes:
	// each costs the target's drives a sync. The next stage starts one only while the flow has fewer in flight. The links
	// are shared evenly, so further ones would delay the stage that the log needs first.
	copiesPerStage         = 4
	minPacedReadRangeBytes = 24 << 20
	// A first batch reads its whole range too. With more targets, the source's drives limit the start, and it would delay the first stages.
	maxTargetsWithFirstBatch = 2
	// A range of up to maxStagedBytes has at most four stages, each of which reads the source's disks for a few seconds.
	maxStagedBytes = 2 << 30
	// maxScansPerStage cost less than the extents' record lists, whose lookups take ten times as long and cover all stages.
	maxScansPerStage = 4
	// A body above maxCopiedAheadBytes outweighs its own seeks, and is left to its batch.
	maxCopiedAheadBytes = 8 << 20
)

// A stream reads hard disks in buffers of these sizes, two at a time. They hold one write of staged
// stripes, which is contiguous on each disk. A hard disk then seeks an eighth of the time.
const (
	maxShardReadBytes  = 8 * extent.ShardReadBytes
	maxReadBufferBytes = 12 * maxShardReadBytes
)

// cellReadBytes from each other drive is one stripe. A stream's first write, and a run's end, then wait a quarter as long.
const cellReadBytes = 2 * extent.ShardReadBytes

// A copy reads one buffer while it writes another. Small buffers need a third to hide the latency.
const (
	hardDiskBufferCount = 2
	smallBufferCount    = 3
)

// A source on hard disks starts a further stream only while fewer than maxWaitingRuns wait for its leader's
// disk: a fifth of a second. The reads of a new stream reach that disk within streamStartInterval.
const (
	maxWaitingRuns      = 4
	streamStartInterval = 25 * time.Millisecond
)

// While there are clients, every node's link paces the walk.
const (
	// A source needs about pacedStartDuration to read the first batch of each stream. Starting them over that
	// time gives the targets work at once, and keeps the streams from all reading, and then all writing.
	pacedStartDuration = 4 * time.Second
	// The logs limit small records. A set sends or receives a further batch while fewer than pacedWindowRecords
	// wait for them, which lasts longer than a copy. Its flows divide that window, down to minWindowRecords.
	pacedWindowRecords = 4 * maxBatchRecords
	minWindowRecords   = 8 << 10
	// A flow's first batch keeps the logs busy until the first whole batch, or stage, is copied.
	maxFirstBatchRecords       = 16 << 10
	recordsPerFirstBatchRecord = 5
)

// The size of a log entry. It is applied between two entries of the clients, in about a millisecond.
const (
	maxEntryRecords = replica.MaxBackgroundCost
	maxEntryBytes   = 256 << 10
	maxEntrySpans   = 256
	// An unread removal takes the records of importsPerRemoval imports. It costs as much as one if it lists their keys.
	importsPerRemoval = 4
	// entryConcurrency is the number of imports that one batch has in flight.
	entryConcurrency = 4
)

// The streams of one target. A stream is a batch in extent order, or a segment.
const (
	// maxStreamRate is what a worker sends for one stream, parity included.
	maxStreamRate = 400e6
	// hardDiskWriteRate leaves the other half of a disk's time for the read-back.
	hardDiskWriteRate = 78e6
	// streamCopyShare of a stream's time is spent sending. The rest is its first read and the read-back.
	streamCopyShare = 2.0 / 3
	// Other drives get spareStreamFactor times as many streams. The fullest link then never waits for a worker, and
	// the workers' own links stay far below their budgets.
	spareStreamFactor = 2
	// A hard disk always has a stream to write and one to read back. Other drives lose nothing by more.
	minStreamsPerHardDiskTarget = 4
	minStreamsPerTarget         = 8
	// The disks of a draining source are nearly as full as the targets', so its streams also wait for their reads.
	minDrainingStreamsPerTarget = 7
	maxStreamsPerTarget         = 48
)

// What a source has in flight. Its targets share each limit that is per source.
const (
	// keyOrderBatchesPerMember lets each worker copy one batch while it imports another.
	keyOrderBatchesPerMember = 2
	// maxStreamsPerSource keeps a source's queue below three seconds.
	maxStreamsPerSource = 48
	// For each stream that may copy, two more may wait for the logs.
	unfinishedTaskFactor = 3
	// maxInFlightEncodedBytes bounds the leader's memory for batches.
	maxInFlightEncodedBytes = 48 << 20
	// inFlightDurationFactor times a batch's duration is in flight under a throttle: one batch for each
	// of copying, verifying and importing.
	inFlightDurationFactor = 3
	// rangesPerTarget lets the scan of one range by position overlap the copies of another.
	rangesPerTarget = 2
	// openRangesPerTarget lets one range move its records while a second waits with its bodies copied, and a third copies.
	openRangesPerTarget = 3
	// maxScanBytes bounds the references that the scans of one source keep: 800,000, or 600 GB of an archive.
	maxScanBytes = 96 << 20
	// These bound the memory that a node's workers take for records and for bodies, over all sources.
	maxBatchesPerNode = 4
	maxCopiesPerNode  = 4
	// copySlotsPerStream counts a stream as two copies, because its buffers take up to 256 MiB.
	copySlotsPerStream = 2
	// drivesPerFurtherStream hard disks take what one stream sends, and have the memory for it beside their write queues.
	drivesPerFurtherStream = 5
)

// The free fraction of a source, by the bytes of its records.
const (
	// minFreeFraction limits a full source's weight to a hundred times an empty one's.
	minFreeFraction = 0.01
	// Below lowFreeFraction, which allows for garbage and other files, a walk rewrites the extents that it
	// leaves partly empty, and ends only when the space is free. Above it, ordinary compaction has time for that.
	lowFreeFraction = 0.5
)

// Retries and their reports.
const (
	// The delay between the attempts of a task grows to maxRetryDelay, which bounds the time to notice a recovery.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// stallDelay is how long a task fails before the walk is reported as stalled. It outlasts an election.
	stallDelay = 3 * time.Second
	// attemptTimeout cancels an attempt that shows no activity. It outlasts the timeouts of a few requests to drives.
	attemptTimeout = 90 * time.Second
	// activityInterval is how often a worker that waits for its node's capacity shows activity.
	activityInterval = attemptTimeout / 9
	// A task is overdue after overdueFailureCount attempts without progress, so that an attempt which
	// slowly repeats the work of an interrupted one does not make it so.
	overdueFailureCount = 3
	// walkRestartDelay follows a walk that was interrupted, typically by a map that is still being published.
	walkRestartDelay = 250 * time.Millisecond
)

// The reclaiming of deleted versions from slots that no walk is about to empty.
const (
	reclaimInterval = 5 * time.Second
	// reclaimEntryDelay limits it to about 20,000 records a second.
	reclaimEntryDelay = 50 * time.Millisecond
	// reclaimArchiveTimeout covers a few log blocks of an archive on hard disks.
	reclaimArchiveTimeout = 15 * time.Second
)

// Under a fixed rate, the cluster reads at least fixedRateReadsPerSecond buffers a second, so that the progress that is
// logged each second is even. A read of minFixedRateReadBytes still outweighs the request for its permit.
const (
	fixedRateReadsPerSecond = 4
	minFixedRateReadBytes   = 64 << 10
)
