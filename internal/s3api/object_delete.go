package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/sdkattempt"
)

func (h *Handler) deleteObject(r *request) error {
	selector, selectorErr := r.parseVersionParameter()
	bypass, bypassErr := parseGovernanceBypass(r)
	conditions, conditionsErr := parseDeleteConditions(
		r.getListHeader("If-Match"), r.getHeader("X-Amz-If-Match-Size"), r.getHeader("X-Amz-If-Match-Last-Modified-Time"))
	if err := cmp.Or(selectorErr, bypassErr, conditionsErr); err != nil {
		return err
	}
	bypass, err := r.access.authorizeBypass(r.Context(), bypass)
	if err != nil {
		return err
	}
	conditions.IfNoneMatch = parseWriteConditions(r).IfNoneMatch
	result, err := h.objects.DeleteVersion(r.Context(),
		&catalog.DeleteRequest{Target: r.getTarget(), Version: selector, Conditions: conditions, BypassGovernance: bypass})
	if err != nil {
		return err
	}
	r.notes.versionID = getDeletedID(r.query.Get("versionId"), result)
	if result.Marker {
		r.setHeader("X-Amz-Delete-Marker", "true")
		r.setHeader("X-Amz-Version-Id", result.VersionID())
	} else if !selector.IsLatest() {
		r.setHeader("X-Amz-Version-Id", r.query.Get("versionId"))
	}
	return r.writeStatus(http.StatusNoContent)
}

// authorizeDeleteEntry gives entry its Target and BypassGovernance.
func (h *Handler) authorizeDeleteEntry(r *request, name versionNameXML, asksForBypass bool, entry *catalog.DeleteRequest) (err error) {
	access := new(h.newAuthorization(r, &deleteVersion, r.bucketName, name.Key, name.VersionID))
	access.entryConditions = new(entry.Conditions)
	if err = access.bindBucket(r.Context(), r.bucket); err == nil {
		entry.Target = access.getTarget()
		entry.BypassGovernance, err = access.authorizeBypass(r.Context(), asksForBypass)
	}
	return err
}

// getDeletedID returns the version that a delete named, or else the one that it removed or added, if any.
func getDeletedID(requestedID string, result catalog.WriteResult) string {
	if requestedID != "" || result.Sequence.IsZero() {
		return requestedID
	}
	return result.VersionID()
}

type versionNameXML struct {
	Key       string
	VersionID string `xml:"VersionId,omitempty"`
}

type deleteEntryXML struct {
	Key              string  `s3:"required"`
	VersionID        *string `xml:"VersionId"`
	ETag             *string
	Size             *string
	LastModifiedTime *string
}

// convertDeleteEntry refuses an empty element: without it, the entry would delete another version or lose a condition.
func convertDeleteEntry(
	bucket *clustermap.Bucket, entry *deleteEntryXML,
) (name versionNameXML, converted catalog.DeleteRequest, err error) {
	getText := func(element *string) string {
		if element == nil {
			return ""
		}
		if *element == "" {
			err = errInvalidArgument.withMessage("VersionId, ETag, Size and LastModifiedTime must not be empty.")
		}
		return *element
	}
	name = versionNameXML{entry.Key, getText(entry.VersionID)}
	selector, selectorErr := parseVersionID(bucket, name.VersionID)
	conditions, conditionsErr := parseDeleteConditions(getText(entry.ETag), getText(entry.Size),
		getText(entry.LastModifiedTime))
	converted.Key, converted.Version, converted.Conditions = entry.Key, selector, conditions
	return name, converted, cmp.Or(err, validateKey(entry.Key), selectorErr, conditionsErr)
}

type deleteXML struct {
	Quiet  bool
	Object []deleteEntryXML
}

type deletedXML struct {
	versionNameXML
	DeleteMarker          bool   `xml:",omitempty"`
	DeleteMarkerVersionID string `xml:"DeleteMarkerVersionId,omitempty"`
}

type deleteErrorXML struct {
	versionNameXML
	Code    string
	Message string
}

type deleteResultXML struct {
	Deleted []deletedXML
	Error   []deleteErrorXML
}

// addDeleteResult adds the outcome of one entry to response and to the audit log.
func (h *Handler) addDeleteResult(
	r *request, response *deleteResultXML, name versionNameXML, result catalog.WriteResult, err error,
) {
	if err != nil {
		failure := h.recordError(r, err)
		response.Error = append(response.Error, deleteErrorXML{name, failure.code, failure.message})
		h.auditDeleteEntry(r, name, false, failure.code)
		return
	}
	deleted := deletedXML{versionNameXML: name, DeleteMarker: result.Marker}
	if result.Marker {
		deleted.DeleteMarkerVersionID = result.VersionID()
	}
	response.Deleted = append(response.Deleted, deleted)
	h.auditDeleteEntry(r, versionNameXML{name.Key, getDeletedID(name.VersionID, result)}, result.Marker, "")
}

func (h *Handler) deleteObjects(r *request) error {
	bypass, err := parseGovernanceBypass(r)
	if err != nil {
		return err
	}
	var document deleteXML
	if err := h.readXML(r, maxBatchDocumentBytes, "Delete", &document); err != nil {
		return err
	}
	if len(document.Object) == 0 || len(document.Object) > maxDeleteEntries {
		return errMalformedXML.withMessage("DeleteObjects takes 1 to %d objects, not %d.", maxDeleteEntries, len(document.Object))
	}
	if slices.ContainsFunc(document.Object, func(entry deleteEntryXML) bool { return entry.Key == "" }) {
		return errMalformedXML.withMessage("Every Object needs a Key.")
	}
	release, err := h.admission.admitBatch(r, len(document.Object))
	if err != nil {
		return err
	}
	defer release()
	for _, entry := range document.Object {
		if err := r.access.confirmVersionID(r.Context(), *cmp.Or(entry.VersionID, new(""))); err != nil {
			return err
		}
	}
	var response deleteResultXML
	deletes := make([]catalog.DeleteRequest, 0, len(document.Object))
	names := make([]versionNameXML, 0, len(document.Object))
	for _, entry := range document.Object {
		name, converted, err := convertDeleteEntry(r.bucket, &entry)
		if err == nil {
			err = h.authorizeDeleteEntry(r, name, bypass, &converted)
		}
		if errors.Is(err, errSettingsChanged) {
			return err
		} else if err != nil {
			h.addDeleteResult(r, &response, name, catalog.WriteResult{}, err)
			continue
		}
		deletes, names = append(deletes, converted), append(names, name)
	}
	var bucketErr, refusal error
	for index, result := range h.objects.DeleteVersions(r.Context(), deletes) {
		h.addDeleteResult(r, &response, names[index], result.WriteResult, result.Err)
		if errors.Is(result.Err, catalog.ErrNoSuchBucket) {
			bucketErr = result.Err
		} else if errors.Is(result.Err, sdkattempt.ErrOvertaken) || errors.Is(result.Err, errSettingsChanged) {
			refusal = result.Err
		}
	}
	if bucketErr != nil {
		return bucketErr // serveRequest checks whether the name has a new bucket
	}
	if refusal != nil {
		return refusal // clients repeat a failed request, and not a failed entry
	}
	if document.Quiet {
		response.Deleted = nil
	}
	return r.writeXML("DeleteResult", &response)
}
