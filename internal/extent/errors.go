package extent

import (
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/rpc"
)

var (
	// ErrDropped means that the extent no longer exists. Look the version up again.
	ErrDropped = rpc.NewError("extent.dropped", "extent was dropped")
	// ErrUnavailable means that too few drives responded. A retry may succeed.
	ErrUnavailable = rpc.NewError("extent.unavailable", "too few drives are available")
	// ErrUnrecoverable means that more shards are missing or corrupt than parity can restore.
	ErrUnrecoverable = rpc.NewError("extent.unrecoverable", "too many shards are missing or corrupt")
	// ErrShardLost accompanies ErrVerificationFailed if the drive returns no bytes to compare,
	// because it was replaced or rolled back, or reports an error. Writing again can succeed.
	ErrShardLost = rpc.NewError("extent.shard_lost", "the drive has lost the shard")
	// ErrVerificationFailed means that a drive read back other bytes than were written.
	ErrVerificationFailed = rpc.NewError("extent.verification_failed", "stored data differs from the written data")
	// ErrNoSpace means that a drive of the set is full.
	ErrNoSpace = rpc.NewError("extent.no_space", "drive is full")
	// ErrStagingFull accompanies ErrUnavailable if bodies arrive faster than the drives write them.
	ErrStagingFull = rpc.NewError("extent.staging_full", "staging is full")
	// ErrClosed means that the Client, Packer, Writer or Reader was closed.
	ErrClosed = errors.New("extent client is closed")

	// errShuttingDown fails an append that another node can serve.
	errShuttingDown = fmt.Errorf("%w: %w", ErrUnavailable, ErrClosed)
	// errFenced refuses an append to a shard that repair has taken over, or whose drive has restarted.
	errFenced = rpc.NewError("extent.fenced", "shard no longer accepts appends")
	// errNoStaging means that the SSD of a working drive has failed or is full.
	errNoStaging = rpc.NewError("extent.no_staging", "staging SSD is not available")
	// errNoDrive means that the node has no working drive of the set.
	errNoDrive = rpc.NewError("extent.no_drive", "drive is not available")
)
