package s3api

import (
	"cmp"
	"net/http"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func (h *Handler) deleteObject(r *request) error {
	selector, selectorErr := r.parseVersionParameter()
	bypass, bypassErr := parseGovernanceBypass(r)
	conditions, conditionsErr := parseDeleteConditions(
		r.getHeader("If-Match"), r.getHeader("X-Amz-If-Match-Size"), r.getHeader("X-Amz-If-Match-Last-Modified-Time"))
	if err := cmp.Or(selectorErr, bypassErr, conditionsErr); err != nil {
		return err
	}
	conditions.IfNoneMatch = r.getHeader("If-None-Match")
	result, err := h.objects.DeleteVersion(r.Context(),
		&catalog.DeleteRequest{Target: r.getTarget(), Version: selector, Conditions: conditions, BypassGovernance: bypass})
	if err != nil {
		return err
	}
	if result.Marker {
		r.setHeader("X-Amz-Delete-Marker", "true")
		r.setHeader("X-Amz-Version-Id", result.VersionID())
	} else if !selector.IsLatest() {
		r.setHeader("X-Amz-Version-Id", r.query.Get("versionId"))
	}
	return r.writeStatus(http.StatusNoContent)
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
	conditions, conditionsErr := parseDeleteConditions(getText(entry.ETag), getText(entry.Size), getText(entry.LastModifiedTime))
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

func (d *deleteResultXML) addError(name versionNameXML, response apiError) {
	d.Error = append(d.Error, deleteErrorXML{name, response.code, response.message})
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
	var response deleteResultXML
	deletes := make([]catalog.DeleteRequest, 0, len(document.Object))
	names := make([]versionNameXML, 0, len(document.Object))
	for _, entry := range document.Object {
		if entry.Key == "" {
			return errMalformedXML.withMessage("Every Object needs a Key.")
		}
		name, converted, err := convertDeleteEntry(r.bucket, &entry)
		if err != nil {
			response.addError(name, h.recordError(r, err))
			continue
		}
		converted.Bucket, converted.AccessKey, converted.BypassGovernance = r.bucket.ID, r.identity.Key.ID, bypass
		deletes, names = append(deletes, converted), append(names, name)
	}
	for index, result := range h.objects.DeleteVersions(r.Context(), deletes) {
		switch {
		case result.Err != nil:
			response.addError(names[index], h.recordError(r, result.Err))
		case document.Quiet:
		case result.Marker:
			response.Deleted = append(response.Deleted, deletedXML{names[index], true, result.VersionID()})
		default:
			response.Deleted = append(response.Deleted, deletedXML{versionNameXML: names[index]})
		}
	}
	return r.writeXML("DeleteResult", &response)
}
