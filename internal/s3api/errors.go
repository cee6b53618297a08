package s3api

import (
	"fmt"
	"net/http"
)

// apiError is an S3 error response.
type apiError struct {
	status  int
	code    string
	message string
}

func (e apiError) Error() string { return e.code + ": " + e.message }

func (e apiError) withMessage(format string, arguments ...any) apiError {
	e.message = fmt.Sprintf(format, arguments...)
	return e
}

var (
	errACLNotSupported        = apiError{http.StatusBadRequest, "AccessControlListNotSupported", "ACLs are not supported; use a bucket policy."}
	errBadDigest              = apiError{http.StatusBadRequest, "BadDigest", "The body does not match its Content-MD5."}
	errEntityTooLarge         = apiError{status: http.StatusBadRequest, code: "EntityTooLarge"}
	errEntityTooSmall         = apiError{status: http.StatusBadRequest, code: "EntityTooSmall"}
	errIncompleteBody         = apiError{status: http.StatusBadRequest, code: "IncompleteBody"}
	errInvalidArgument        = apiError{status: http.StatusBadRequest, code: "InvalidArgument"}
	errInvalidBucketName      = apiError{http.StatusBadRequest, "InvalidBucketName", "A bucket name must be a DNS name of 3 to 63 lowercase letters, digits, hyphens and periods."}
	errInvalidDigest          = apiError{http.StatusBadRequest, "InvalidDigest", "Content-MD5 must be the base64 encoding of 16 bytes."}
	errInvalidLocation        = apiError{status: http.StatusBadRequest, code: "InvalidLocationConstraint"}
	errInvalidPart            = apiError{status: http.StatusBadRequest, code: "InvalidPart"}
	errInvalidRequest         = apiError{status: http.StatusBadRequest, code: "InvalidRequest"}
	errInvalidRetentionPeriod = apiError{status: http.StatusBadRequest, code: "InvalidRetentionPeriod"}
	errInvalidStorageClass    = apiError{status: http.StatusBadRequest, code: "InvalidStorageClass"}
	errInvalidTag             = apiError{status: http.StatusBadRequest, code: "InvalidTag"}
	errInvalidURI             = apiError{status: http.StatusBadRequest, code: "InvalidURI"}
	errKeyTooLong             = apiError{status: http.StatusBadRequest, code: "KeyTooLongError"}
	errMalformedPOST          = apiError{status: http.StatusBadRequest, code: "MalformedPOSTRequest"}
	errMalformedXML           = apiError{status: http.StatusBadRequest, code: "MalformedXML"}
	errMetadataTooLarge       = apiError{status: http.StatusBadRequest, code: "MetadataTooLarge"}
	errRequestTimeout         = apiError{http.StatusBadRequest, "RequestTimeout", "The client sent no data within the timeout."}

	errAccessDenied  = apiError{status: http.StatusForbidden, code: "AccessDenied"}
	errCORSForbidden = apiError{http.StatusForbidden, "AccessForbidden", "No CORS rule of the bucket allows this origin, method and headers."}

	errNoSuchBucket              = apiError{http.StatusNotFound, "NoSuchBucket", "The specified bucket does not exist."}
	errNoSuchKey                 = apiError{http.StatusNotFound, "NoSuchKey", "The specified key does not exist."}
	errNoSuchBucketPolicy        = apiError{http.StatusNotFound, "NoSuchBucketPolicy", "The bucket has no policy."}
	errNoSuchCORSConfiguration   = apiError{http.StatusNotFound, "NoSuchCORSConfiguration", "The bucket has no CORS configuration."}
	errNoSuchLifecycle           = apiError{http.StatusNotFound, "NoSuchLifecycleConfiguration", "The bucket has no lifecycle configuration."}
	errNoSuchTagSet              = apiError{http.StatusNotFound, "NoSuchTagSet", "The bucket has no tags."}
	errNoSuchRetention           = apiError{http.StatusNotFound, "NoSuchObjectLockConfiguration", "The version has no retention period."}
	errNoObjectLockConfiguration = apiError{http.StatusNotFound, "ObjectLockConfigurationNotFoundError", "The bucket does not have Object Lock enabled."}
	errNoEncryptionConfiguration = apiError{http.StatusNotFound, "ServerSideEncryptionConfigurationNotFoundError", "The bucket has no server-side encryption."}

	errMethodNotAllowed     = apiError{http.StatusMethodNotAllowed, "MethodNotAllowed", "The method is not allowed on this resource."}
	errBucketAlreadyOwned   = apiError{http.StatusConflict, "BucketAlreadyOwnedByYou", "The bucket already exists."}
	errInvalidBucketState   = apiError{status: http.StatusConflict, code: "InvalidBucketState"}
	errMissingContentLength = apiError{status: http.StatusLengthRequired, code: "MissingContentLength"}
	errPreconditionFailed   = apiError{http.StatusPreconditionFailed, "PreconditionFailed", "At least one of the preconditions did not hold."}
	errInvalidRange         = apiError{http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "The requested range is not satisfiable."}
	// errClientDisconnected uses nginx's status 499, so that metrics do not count it as a server error.
	errClientDisconnected = apiError{499, "ClientDisconnected", "The client closed the connection."}

	errInternal            = apiError{http.StatusInternalServerError, "InternalError", "An internal error occurred; the node's log has its cause under the request ID."}
	errNotImplemented      = apiError{status: http.StatusNotImplemented, code: "NotImplemented"}
	errServiceUnavailable  = apiError{http.StatusServiceUnavailable, "ServiceUnavailable", "A part of the cluster that this request needs is unavailable; retry the request."}
	errInsufficientStorage = apiError{http.StatusInsufficientStorage, "InsufficientStorage", "The cluster has no space for this body; delete versions or add a pool."}
	errOutcomeUnknown      = errServiceUnavailable.withMessage("The write may or may not have been applied; retry the request.")
	errSlowDown            = apiError{http.StatusServiceUnavailable, "SlowDown", "Reduce the request rate."}
)
