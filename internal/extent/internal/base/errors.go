package base

import (
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/extent/protocol"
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
	ErrVerificationFailed = protocol.ErrVerificationFailed
	// ErrNoSpace means that more drives of the set are full than can be written around.
	ErrNoSpace = protocol.ErrNoSpace
	// ErrStagingFull accompanies ErrUnavailable if bodies arrive faster than the drives write them.
	ErrStagingFull = protocol.ErrStagingFull
	// ErrClosed means that the Client, Packer, Writer or Reader was closed.
	ErrClosed = errors.New("extent client is closed")

	// ErrShuttingDown fails an append that another node can serve.
	ErrShuttingDown = fmt.Errorf("%w: %w", ErrUnavailable, ErrClosed)
)
