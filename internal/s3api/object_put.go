package s3api

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/usage"
)

// parsePutRequest returns everything that PutObject, CopyObject and PostObject store, except the body.
func (h *Handler) parsePutRequest(r *request) (*objects.PutRequest, error) {
	attributes, err := h.parseAttributes(r)
	if err == nil {
		attributes.EncryptionKey, err = h.selectEncryptionKey(r)
	}
	return &objects.PutRequest{Target: r.getTarget(), Attributes: attributes, Conditions: parseWriteConditions(r)}, err
}

// authorizePutRequest is parsePutRequest for a request that supplies all attributes itself.
func (h *Handler) authorizePutRequest(r *request) (*objects.PutRequest, error) {
	put, err := h.parsePutRequest(r)
	if err == nil {
		err = r.access.authorizeAttributes(r.Context(), &put.Mutable)
	}
	return put, err
}

func (h *Handler) putObject(r *request) error {
	put, err := h.authorizePutRequest(r)
	if err != nil {
		return err
	}
	result, err := h.storeRequestBody(r, put, record.ChecksumNone)
	if err != nil {
		return err
	}
	r.setNewVersionHeaders(&result, h.getCurrentLifecycle(r), put.Mutable.Tags)
	return r.writeStatus(http.StatusOK)
}

// storeRequestBody stores the request's body, with a checksum of algorithm if one is given.
func (h *Handler) storeRequestBody(r *request, put *objects.PutRequest, algorithm record.ChecksumAlgorithm) (catalog.PutResult, error) {
	if r.ContentLength == 0 && r.ProtoMajor == 1 && r.getHeader("Content-Length") == "" {
		return catalog.PutResult{}, auth.ErrMissingLength
	}
	body, err := openBody(r, maxPutBytes)
	if err != nil {
		return catalog.PutResult{}, err
	}
	if err := body.requireAlgorithm(algorithm); err != nil {
		return catalog.PutResult{}, err
	}
	return h.storeBody(r, put, body)
}

// storeBody stores body as a version or a part, and sets the response headers that describe it.
func (h *Handler) storeBody(r *request, put *objects.PutRequest, body *requestBody) (result catalog.PutResult, err error) {
	put.Size, put.Body, put.ArrivalTime = body.size, body, time.Now()
	var stopWatching func()
	if err = r.enforceQuota(put, body); err == nil {
		stopWatching, err = h.admitUpload(r, put.Target, body.size, 0)
	}
	if err == nil {
		result, err = h.objects.Put(r.Context(), put)
		r.quota.releaseRoom(mayBeApplied(err))
		stopWatching()
	}
	if err == nil {
		r.setHeader("ETag", quoteETag(result.ETag))
		r.setChecksumHeaders(result.Checksum, 0)
		r.setEncryptionHeaders(put.EncryptionKey)
	} else if errors.Is(err, extent.ErrNoSpace) || errors.Is(err, catalog.ErrUnavailable) || errors.Is(err, catalog.ErrOverloaded) ||
		(errors.Is(err, usage.ErrQuotaExceeded) || errors.Is(err, errSlowDown)) && r.getHeader("Expect") == "" {
		// Closing the connection while the client still sends would reset it and hide the error.
		_, _ = io.CopyN(io.Discard, &body.connection, maxDiscardedBytes)
	}
	return result, err
}

func (r *request) setNewVersionHeaders(result *catalog.PutResult, rules []clustermap.LifecycleRule, tags []clustermap.Pair) {
	r.notes.versionID = result.VersionID()
	if !result.Null {
		r.setHeader("X-Amz-Version-Id", r.notes.versionID)
	}
	if len(rules) > 0 {
		var version record.Record
		version.Key, version.Size, version.ModTime, version.Tags = r.key, result.Size, result.ModTime, tags
		r.setExpirationHeader(rules, &version)
	}
}
