package protocol

import (
	"errors"
	"slices"

	"github.com/poolstore/poolstore/internal/rpc"
)

// The errors that a drive returns.
var (
	// ErrVerificationFailed means that a drive read back other bytes than were written.
	ErrVerificationFailed = rpc.NewError("extent.verification_failed", "stored data differs from the written data")
	// ErrNoSpace means that a drive of the set is full.
	ErrNoSpace = rpc.NewError("extent.no_space", "drive is full")
	// ErrStagingFull accompanies ErrUnavailable if bodies arrive faster than the drives write them.
	ErrStagingFull = rpc.NewError("extent.staging_full", "staging is full")
	// ErrFenced refuses an append to a shard that repair has taken over, or whose drive has restarted.
	ErrFenced = rpc.NewError("extent.fenced", "shard no longer accepts appends")
	// ErrNoStaging means that the SSD of a working drive has failed or is full.
	ErrNoStaging = rpc.NewError("extent.no_staging", "staging SSD is not available")
	// ErrNoDrive means that the node has no working drive of the set.
	ErrNoDrive = rpc.NewError("extent.no_drive", "drive is not available")
)

// MatchesAny reports whether err matches any of targets.
func MatchesAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
