package archive

import "time"

const (
	// logInterval is the time between two log blocks while nothing waits for the archive.
	logInterval = 15 * time.Second
	// hardDiskLogInterval replaces it while something waits. A piece takes a hard disk some 50 ms.
	hardDiskLogInterval = 3 * time.Second
	// The first burstBlockCount blocks after a quiet period do not wait for it, so a run starts and ends promptly.
	burstBlockCount = 4
	// A log that grows by more than largeLogBytes in that interval shortens it, down to minHardDiskLogInterval.
	// Such a move is limited by its records in flight, and not by the disks.
	largeLogBytes          = 2 << 20
	minHardDiskLogInterval = 500 * time.Millisecond
	// fastLogInterval replaces that on drives that do not seek.
	fastLogInterval = 100 * time.Millisecond
	// idleLogInterval is the time between the empty blocks of an idle set, which keep the reported interval short.
	idleLogInterval = 5 * time.Minute

	// pieceBytes makes a full block transfer for about as long as it seeks.
	pieceBytes = 4 << 20
	// A log block of up to maxReplicatedBytes transfers in a fraction of a seek, so m+1 copies cost less than k+m pieces.
	maxReplicatedBytes = 512 << 10
	// maxBlockPieces bounds the memory of one block with its parity to about 112 MiB.
	maxBlockPieces = 12

	// A checkpoint is due when the log is as large as the last one, which at most doubles the bytes written.
	// minCheckpointLogBytes spares a small catalog frequent checkpoints.
	minCheckpointLogBytes = 8 << 20
	// A byte of log takes several times as long to restore as one of a checkpoint. So the log after a larger checkpoint than
	// largeCheckpointBytes is limited to that size, or to 1/largeCheckpointDivisor of the checkpoint.
	largeCheckpointBytes   = 2 << 30
	largeCheckpointDivisor = 4
	// maxLogBlocks keeps a listing below 1 MB, and the seeks of a restore below a minute.
	maxLogBlocks = 4096

	// probeTimeout bounds a request that reads no piece.
	probeTimeout = 2 * time.Second
	// listTimeout covers a cold directory of maxLogBlocks on a busy hard disk.
	listTimeout = 10 * time.Second
	// transferTimeout covers a piece that waits for its share of a link and a disk.
	transferTimeout = 80 * time.Second
	// A member is left out of a block if it takes stragglerFactor times as long as all but m others, plus stragglerDelay.
	stragglerFactor = 4
	stragglerDelay  = 2 * time.Second
	// avoidanceDuration is how long a writer leaves out a member that has failed.
	avoidanceDuration = 30 * time.Second

	// logTimeout covers the 4 GiB of entries that a voter retains at most.
	logTimeout = 5 * time.Minute
	// checkpointTimeout ends the checkpoint of a replica whose SSD hangs. It covers 100 GB at a repair's guaranteed rate.
	checkpointTimeout = 2 * time.Hour
	// maxRetryDelay bounds the delay after a failed log block, and maxCheckpointRetryDelay that after a failed checkpoint.
	maxRetryDelay           = 5 * time.Second
	maxCheckpointRetryDelay = 5 * time.Minute

	// spacePollInterval is how soon a checkpoint ends when its voter's SSD is full.
	spacePollInterval = 100 * time.Millisecond
	// suspensionDelay gives the deletion of obsolete files a moment to make room for the archive.
	suspensionDelay = 5 * time.Second

	// drivePollInterval is how soon the pieces of a replaced drive are rebuilt.
	drivePollInterval = 5 * time.Second
	// listingInterval is how soon a piece that was deleted from outside is rebuilt.
	listingInterval = 10 * time.Minute

	// maxClockDifference is how far a block's time may be ahead of its reader's clock. NTP keeps clocks closer.
	maxClockDifference = time.Second
	// maxLag is the age of the recovery point from which `status` warns. It is a third of the promised 15 minutes.
	maxLag = 5 * time.Minute
)

// maxDeleteRequestBytes cuts the names of obsolete pieces, which pile up for as long as checkpoints fail. It holds about 1,000.
const maxDeleteRequestBytes = 64 << 10
