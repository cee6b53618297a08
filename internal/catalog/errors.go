package catalog

import (
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
)

// Errors of key operations. The operation had no effect.
var (
	ErrNoSuchBucket       = rpc.NewError("catalog.no_such_bucket", "bucket does not exist")
	ErrBucketFrozen       = rpc.NewError("catalog.bucket_frozen", "bucket is being deleted")
	ErrAccessKeyRevoked   = settings.ErrPrincipalRevoked
	ErrNoSuchKey          = rpc.NewError("catalog.no_such_key", "key has no current version")
	ErrNoSuchVersion      = rpc.NewError("catalog.no_such_version", "version does not exist")
	ErrDeleteMarker       = rpc.NewError("catalog.delete_marker", "version is a delete marker")
	ErrPreconditionFailed = rpc.NewError("catalog.precondition_failed", "a condition of the request does not hold")
	ErrAppendOnly         = rpc.NewError("catalog.append_only",
		"an append key cannot replace or delete an existing version, nor can a request that is denied poolstore:DestroyVersion")
	ErrObjectLocked       = rpc.NewError("catalog.object_locked", "version is protected by Object Lock")
	ErrObjectLockDisabled = rpc.NewError("catalog.object_lock_disabled", "bucket does not have Object Lock enabled")
	ErrFull               = rpc.NewError("catalog.full", "erasure set has no space for new data")
	// ErrFilesystemFull accompanies ErrFull if the space is missing for the catalog, and not for bodies.
	ErrFilesystemFull = rpc.NewError("catalog.filesystem_full", "the filesystem of a catalog replica is full")
	// ErrBodyInWrongSet means that Body.Set no longer owns the key. The caller
	// copies the body to the set that Client.GetOwner now returns and tries again.
	ErrBodyInWrongSet = rpc.NewError("catalog.body_in_wrong_set", "body is not in the set that owns the key")
	// ErrInvalidLocation means that the body must be written again, to another extent.
	ErrInvalidLocation = rpc.NewError("catalog.invalid_location",
		"location is in a dropped extent or past a closed extent's length")
)

// Errors of any operation. The operation had no effect, except after ErrOutcomeUnknown.
var (
	ErrOverloaded     = rpc.NewError("catalog.overloaded", "too many catalog requests are in progress")
	ErrUnavailable    = rpc.NewError("catalog.unavailable", "erasure set is unavailable")
	ErrOutcomeUnknown = rpc.NewError("catalog.outcome_unknown", "outcome of the write is unknown")
	ErrNotOwner       = rpc.NewError("catalog.not_owner", "set does not own the slot")
	ErrStaleSettings  = rpc.NewError("catalog.stale_settings", "set has not applied the required settings revision")
	ErrInvalidRequest = rpc.NewError("catalog.invalid_request", "invalid catalog request")
	ErrNoSuchExtent   = rpc.NewError("catalog.no_such_extent", "extent does not exist")
)

// Errors that the Client handles by retrying.
var (
	ErrNoReplica = rpc.NewError("catalog.no_replica", "node has no running replica of the set")
	// ErrTooFewVoters accompanies ErrUnavailable while the leader adds voters. The request has had no effect.
	ErrTooFewVoters = rpc.NewError("catalog.too_few_voters", "its catalog has too few voters for a write")
	// ErrCorruptCopy means that the replica is being replaced, or its record is becoming a placeholder.
	ErrCorruptCopy    = rpc.NewError("catalog.corrupt_copy", "replica holds a corrupt copy")
	ErrReplicaBehind  = rpc.NewError("catalog.replica_behind", "replica has not applied the seal")
	ErrRequestExpired = rpc.NewError("catalog.request_expired", "request ID is expired or cancelled")
)
