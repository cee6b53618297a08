package s3api

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/socket"
	"github.com/poolstore/poolstore/internal/usage"
)

// translations maps the errors of other packages to S3 errors. The first match wins.
// A response without a message gets the text of its cause.
var translations = []struct {
	cause    error
	response apiError
}{
	{socket.ErrClientDisconnected, errClientDisconnected},
	{encryption.ErrRootKeyMissing, errServiceUnavailable.withMessage("")},
	{catalog.ErrNoSuchKey, errNoSuchKey},
	{catalog.ErrNoSuchVersion, apiError{http.StatusNotFound, "NoSuchVersion", "The specified version does not exist."}},
	{catalog.ErrPreconditionFailed, errPreconditionFailed},
	{catalog.ErrOverloaded, errSlowDown},
	{catalog.ErrBacklogFull, errSlowDown.withMessage("")},
	{extent.ErrStagingFull, errSlowDown},
	{catalog.ErrNoSuchBucket, errNoSuchBucket},
	{catalog.ErrBucketFrozen, errServiceUnavailable.withMessage("A DeleteBucket request is in progress; retry the request.")},
	{catalog.ErrBucketReadOnly, errInvalidBucketState},
	{settings.ErrReplicated, errInvalidBucketState},
	{catalog.ErrBucketImporting, apiError{status: http.StatusConflict, code: "InvalidBucketState"}},
	{catalog.ErrAccessKeyRevoked, apiError{status: http.StatusForbidden, code: "InvalidAccessKeyId"}},
	{catalog.ErrDeleteMarker, errMethodNotAllowed},
	{catalog.ErrAppendOnly, errAccessDenied},
	{catalog.ErrObjectLocked, errAccessDenied},
	{catalog.ErrObjectLockDisabled, errInvalidRequest},
	{catalog.ErrFull, errInsufficientStorage},
	{catalog.ErrNoSuchUpload, apiError{status: http.StatusNotFound, code: "NoSuchUpload"}},
	{catalog.ErrInvalidPart, errInvalidPart},
	{catalog.ErrInvalidPartOrder, apiError{status: http.StatusBadRequest, code: "InvalidPartOrder"}},
	{catalog.ErrPartTooSmall, errEntityTooSmall},
	{catalog.ErrChecksumMismatch, errBadDigest.withMessage("")},
	{catalog.ErrSizeMismatch, errInvalidRequest},
	{catalog.ErrNotTiered, apiError{status: http.StatusForbidden, code: "InvalidObjectState"}},
	{catalog.ErrRestoreInProgress, apiError{status: http.StatusConflict, code: "RestoreAlreadyInProgress"}},
	{catalog.ErrUnavailable, errServiceUnavailable},
	{catalog.ErrOutcomeUnknown, errOutcomeUnknown},
	{rpc.ErrOverloaded, errSlowDown},
	{catalog.ErrNotOwner, errServiceUnavailable},
	{catalog.ErrStaleSettings, errServiceUnavailable},
	{settings.ErrAuthorizationOutdated, errPoliciesUnconfirmed},
	{settings.ErrFormatTooOld, errNotImplemented},
	{settings.ErrNoEncryption, errNotImplemented.withMessage("")},
	{settings.ErrNoSuchKeyName, apiError{status: http.StatusBadRequest, code: "KMS.NotFoundException"}},
	{settings.ErrKeyAbandoned, apiError{status: http.StatusForbidden, code: "InvalidObjectState"}},
	{settings.ErrKeyPending, errServiceUnavailable.withMessage("")},
	{usage.ErrQuotaExceeded, apiError{status: http.StatusForbidden, code: "QuotaExceeded"}},
	{usage.ErrRoomUnknown, errServiceUnavailable.withMessage("")},
	{iam.ErrMalformed, errMalformedPolicy},
	{sdkattempt.ErrSuperseded, errServiceUnavailable.withMessage("")},
	{sdkattempt.ErrOvertaken, errServiceUnavailable.withMessage("")},
	{errSettingsChanged, errServiceUnavailable.withMessage("")},
	{sdkattempt.ErrTooOld, errServiceUnavailable.withMessage("")},

	{auth.ErrMissingCredentials, errAccessDenied},
	{auth.ErrAccessDenied, errAccessDenied},
	{auth.ErrExpired, errAccessDenied},
	{auth.ErrUnknownAccessKey, apiError{status: http.StatusForbidden, code: "InvalidAccessKeyId"}},
	{auth.ErrExpiredAccessKey, apiError{status: http.StatusForbidden, code: "InvalidAccessKeyId"}},
	{auth.ErrMalformedToken, apiError{status: http.StatusBadRequest, code: "InvalidToken"}},
	{auth.ErrExpiredToken, apiError{status: http.StatusBadRequest, code: "ExpiredToken"}},
	{auth.ErrSignatureMismatch, apiError{status: http.StatusForbidden, code: "SignatureDoesNotMatch"}},
	{auth.ErrClockSkew, apiError{status: http.StatusForbidden, code: "RequestTimeTooSkewed"}},
	{auth.ErrMalformedHeader, apiError{status: http.StatusBadRequest, code: "AuthorizationHeaderMalformed"}},
	{auth.ErrMalformedQuery, apiError{status: http.StatusBadRequest, code: "AuthorizationQueryParametersError"}},
	{auth.ErrMalformedPolicy, apiError{status: http.StatusBadRequest, code: "InvalidPolicyDocument"}},
	{auth.ErrPayloadMismatch, apiError{status: http.StatusBadRequest, code: "XAmzContentSHA256Mismatch"}},
	{auth.ErrInvalidArgument, errInvalidArgument},
	{auth.ErrMissingLength, errMissingContentLength},
	{auth.ErrIncompleteBody, errIncompleteBody},
	{auth.ErrMalformedChunk, errInvalidRequest},

	{control.ErrBucketExists, errBucketAlreadyOwned},
	{control.ErrNoSuchBucket, errNoSuchBucket},
	{control.ErrBucketNotEmpty, apiError{status: http.StatusConflict, code: "BucketNotEmpty"}},
	{control.ErrSettingsTooLarge, errInvalidRequest},
	{control.ErrTooManyBuckets, apiError{status: http.StatusBadRequest, code: "TooManyBuckets"}},
	{control.ErrNoSuchTier, errInvalidStorageClass},
	{settings.ErrNoSuchTarget, errInvalidArgument},
	{control.ErrUnavailable, errServiceUnavailable},
	{control.ErrOutcomeUnknown, errOutcomeUnknown},

	{objects.ErrIncompleteBody, errIncompleteBody},
	{objects.ErrRemoteObjectUnreadable, apiError{status: http.StatusForbidden, code: "InvalidObjectState",
		message: "The remote tier has lost or archived the body of this version, or denies access to it."}},
	{objects.ErrBodyLost, apiError{status: http.StatusForbidden, code: "InvalidObjectState",
		message: "The body of this version is lost. Only its metadata, tags and Object Lock remain."}},
	{objects.ErrTierUnavailable, errServiceUnavailable.withMessage("The remote tier that holds this version is unavailable.")},
	{extent.ErrUnavailable, errServiceUnavailable},
	{extent.ErrClosed, errServiceUnavailable},
	{extent.ErrNoSpace, errInsufficientStorage},
	{context.DeadlineExceeded, errServiceUnavailable},
}

func translateError(err error) apiError {
	if response, found := errors.AsType[apiError](err); found {
		return response
	}
	for _, translation := range translations {
		if errors.Is(err, translation.cause) {
			translation.response.message = cmp.Or(translation.response.message, err.Error())
			return translation.response
		}
	}
	return errInternal
}

// refusalReportLifetime covers the time until the measurements of space show a refusal's cause, if that lasts.
const refusalReportLifetime = 10 * time.Second

// recordError translates, counts and logs an error of the request.
func (h *Handler) recordError(r *request, err error) apiError {
	response := translateError(err)
	level := slog.LevelDebug
	if response.status == http.StatusInternalServerError || response.status > http.StatusNotImplemented {
		if r.Context().Err() != nil {
			response = errClientDisconnected
		} else if h.warningLimiter.Allow() {
			level = slog.LevelWarn
		}
	}
	if response.status == http.StatusInsufficientStorage {
		h.faults.SetReportFor(refusalReportLifetime, fault.Report{
			Kind: fault.WritesRefused, Cause: "a request has just been answered with 507: " + err.Error(),
			Remedy: "delete versions, or add a pool; `poolstore drive list` shows the free space",
		})
	}
	// The replicas report only their current space, and a compaction can have freed some by now.
	if errors.Is(err, catalog.ErrFilesystemFull) {
		h.faults.SetReportFor(refusalReportLifetime, fault.Report{
			Kind: fault.KindCatalogFull, Cause: "a request to this node has just been refused: " + err.Error(),
			Remedy: "delete versions, add a pool and rebalance, or free space on the filesystems of that set's catalogs",
		})
	}
	h.metrics.errors.WithLabelValues(response.code).Inc()
	if h.logger.Enabled(r.Context(), level) {
		h.logger.Log(r.Context(), level, "S3 request failed", "request_id", r.id, "operation", r.route.operation,
			"bucket", r.bucketName, "key", r.key, "client", r.RemoteAddr, "code", response.code, "error", err)
	}
	return response
}

// canSendError is false after a keep-alive too: mc takes an error document in a 200 response for a success.
func (r *request) canSendError() bool { return r.status == 0 }

// reportError records err and sends it, unless the response has started. It returns the S3 error code.
func (h *Handler) reportError(r *request, err error) string {
	response := h.recordError(r, err)
	if r.canSendError() {
		r.writeError(response)
	}
	r.status = response.status
	return response.code
}

func (r *request) writeError(response apiError) {
	if r.isSTS {
		_ = r.writeSTSError(response) // as below
		return
	}
	if response.status == http.StatusServiceUnavailable {
		r.setHeader("Retry-After", "1")
	}
	document := struct {
		Code       string
		Message    string
		BucketName string `xml:",omitempty"`
		Key        keyXML `xml:",omitempty"`
		RequestID  string `xml:"RequestId"`
	}{response.code, response.message, r.bucketName, keyXML(r.key), r.id}
	// A client that cannot receive the error needs no further report.
	_ = r.writeXMLWithStatus(response.status, xml.Name{Local: "Error"}, document)
}
