package catalog

import "github.com/poolstore/poolstore/internal/rpc"

// Errors of key operations. The operation had no effect.
var (
	ErrNoSuchBucket       = rpc.NewError(rpc.MethodBaseCatalog+1, "bucket does not exist")
	ErrBucketFrozen       = rpc.NewError(rpc.MethodBaseCatalog+2, "bucket is being deleted")
	ErrAccessKeyRevoked   = rpc.NewError(rpc.MethodBaseCatalog+3, "access key is revoked")
	ErrNoSuchKey          = rpc.NewError(rpc.MethodBaseCatalog+4, "key has no current version")
	ErrNoSuchVersion      = rpc.NewError(rpc.MethodBaseCatalog+5, "version does not exist")
	ErrDeleteMarker       = rpc.NewError(rpc.MethodBaseCatalog+6, "version is a delete marker")
	ErrPreconditionFailed = rpc.NewError(rpc.MethodBaseCatalog+7, "a condition of the request does not hold")
	ErrObjectLocked       = rpc.NewError(rpc.MethodBaseCatalog+8, "version is protected by Object Lock")
	ErrObjectLockDisabled = rpc.NewError(rpc.MethodBaseCatalog+9, "bucket does not have Object Lock enabled")
	ErrFull               = rpc.NewError(rpc.MethodBaseCatalog+10, "erasure set has no space for new bodies")
	// ErrBodyInWrongSet means that Body.Set no longer owns the key. The caller
	// copies the body to the set that Client.GetOwner now returns and tries again.
	ErrBodyInWrongSet = rpc.NewError(rpc.MethodBaseCatalog+11, "body is not in the set that owns the key")
	// ErrInvalidLocation means that the body must be written again, to another extent.
	ErrInvalidLocation = rpc.NewError(rpc.MethodBaseCatalog+12, "location is in a dropped extent or past a closed extent's length")
)

// Errors of any operation. The operation had no effect, except after ErrOutcomeUnknown.
var (
	ErrOverloaded     = rpc.NewError(rpc.MethodBaseCatalog+13, "too many catalog requests are in progress")
	ErrUnavailable    = rpc.NewError(rpc.MethodBaseCatalog+14, "erasure set is unavailable")
	ErrOutcomeUnknown = rpc.NewError(rpc.MethodBaseCatalog+15, "outcome of the write is unknown")
	ErrNotOwner       = rpc.NewError(rpc.MethodBaseCatalog+16, "set does not own the slot")
	ErrStaleSettings  = rpc.NewError(rpc.MethodBaseCatalog+17, "set has not applied the required settings revision")
	ErrInvalidRequest = rpc.NewError(rpc.MethodBaseCatalog+18, "invalid catalog request")
	ErrNoSuchExtent   = rpc.NewError(rpc.MethodBaseCatalog+19, "extent does not exist")
)

// Errors that the Client handles by retrying.
var (
	errNoReplica      = rpc.NewError(rpc.MethodBaseCatalog+20, "node has no running replica of the set")
	errReplicaBehind  = rpc.NewError(rpc.MethodBaseCatalog+21, "replica has not applied the seal")
	errRequestExpired = rpc.NewError(rpc.MethodBaseCatalog+22, "request ID is expired or cancelled")
)
