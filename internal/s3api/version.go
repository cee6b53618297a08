package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/record"
)

// maxTagRaces bounds the attempts of an update whose policy reads tags that other requests keep changing.
const maxTagRaces = 8

func (r *request) getTarget() catalog.Target { return r.access.getTarget() }

func parseVersionID(bucket *clustermap.Bucket, versionID string) (catalog.Selector, error) {
	selector, ok := catalog.ParseBucketSelector(bucket, versionID)
	if !ok {
		return selector, errInvalidArgument.withMessage("The version ID %.64q is invalid.", versionID)
	}
	selector.IsNotNull = !selector.Sequence.IsZero()
	return selector, nil
}

// parseVersionParameter refuses an empty versionId, which would turn a version delete into a marker.
func (r *request) parseVersionParameter() (catalog.Selector, error) {
	versionID := r.query.Get("versionId")
	if versionID == "" && r.query.Has("versionId") {
		return catalog.Selector{}, errInvalidArgument.withMessage("The version ID is empty.")
	}
	if err := r.access.confirmVersionID(r.Context(), versionID); err != nil {
		return catalog.Selector{}, err
	}
	return parseVersionID(r.bucket, versionID)
}

// findRequestedVersion returns the version that the request names, which must not
// be a delete marker, and sets the response headers that identify it.
func (h *Handler) findRequestedVersion(r *request) (*catalog.Version, error) {
	selector, err := r.parseVersionParameter()
	if err != nil {
		return nil, err
	}
	version, err := r.access.lookUpVersion(r.Context(), selector, r.route.operation == operationGetObject)
	if err != nil {
		if errors.Is(err, catalog.ErrNoSuchKey) {
			r.setHeader("X-Amz-Delete-Marker", "false")
		}
		return nil, err
	}
	r.setVersionIDHeader("X-Amz-Version-Id", r.bucket, version)
	if !version.Marker {
		return version, nil
	}
	r.setHeader("X-Amz-Delete-Marker", "true")
	if selector.IsLatest() {
		return nil, errNoSuchKey
	}
	r.setHeader("Last-Modified", formatHTTPTime(time.Unix(0, version.ModTime)))
	r.setHeader("Allow", http.MethodDelete)
	return nil, errMethodNotAllowed
}

// updateVersion applies update to the version that the request names and responds with status.
func (h *Handler) updateVersion(r *request, status int, update *catalog.UpdateRequest) (err error) {
	update.Target = r.getTarget()
	if update.Version, err = r.parseVersionParameter(); err != nil {
		return err
	}
	result, err := h.objects.UpdateVersion(r.Context(), update)
	// A policy has a condition on the version's tags. The owner applies the update only if those are unchanged.
	for raceCount := 0; errors.Is(err, errUndetermined) || errors.Is(err, catalog.ErrSourceChanged); raceCount++ {
		if raceCount == maxTagRaces {
			return errSlowDown.withMessage("Other requests changed the version while its policy was evaluated; retry the request.")
		}
		version, lookupErr := r.access.lookUpVersion(r.Context(), update.Version, false)
		if lookupErr != nil {
			return lookupErr
		} else if version.Marker {
			return catalog.ErrDeleteMarker
		}
		result, err = h.objects.UpdateVersion(r.Context(), update)
	}
	if err != nil {
		return err
	}
	if result.Versioning != clustermap.VersioningOff {
		r.setHeader("X-Amz-Version-Id", result.VersionID())
	}
	return r.writeStatus(status)
}

func (r *request) setVersionIDHeader(name string, bucket *clustermap.Bucket, version *catalog.Version) {
	if !version.Null || bucket.Versioning != clustermap.VersioningOff {
		r.setHeader(name, version.VersionID())
	}
}

// setMutableHeaders leaves out, as AWS does, what needs an action that the request is not allowed.
func (r *request) setMutableHeaders(mutable *record.Mutable) {
	if len(mutable.Tags) > 0 && r.access.allows(readTags) {
		r.setHeader("X-Amz-Tagging-Count", strconv.Itoa(len(mutable.Tags)))
	}
	if mutable.RetentionMode != clustermap.RetentionNone && r.access.allows(readObject(iam.GetObjectRetention)) {
		r.setHeader(lockModeHeader, retentionModeNames[mutable.RetentionMode])
		r.setHeader(retainUntilHeader, formatRetainUntil(mutable.RetainUntil))
	}
	if (mutable.LegalHold || mutable.IsLegalHoldReleased) && r.access.allows(readObject(iam.GetObjectLegalHold)) {
		r.setHeader(legalHoldHeader, formatLegalHoldStatus(mutable.LegalHold))
	}
	if mutable.IsTiered() {
		r.setHeader("X-Amz-Storage-Class", mutable.Remote.Tier)
	}
	if mutable.RestoreOngoing {
		r.setHeader("X-Amz-Restore", `ongoing-request="true"`)
	} else if mutable.IsRestored() {
		r.setHeader("X-Amz-Restore", `ongoing-request="false", expiry-date="`+formatHTTPTime(time.UnixMilli(mutable.RestoreExpiry))+`"`)
	}
}

// getStorageClass accepts a nil mutable part, which stands for a local version.
func getStorageClass(mutable *record.Mutable) string {
	if mutable == nil {
		return standardStorageClass
	}
	return cmp.Or(mutable.Remote.Tier, standardStorageClass)
}

func formatHTTPTime(instant time.Time) string { return instant.UTC().Format(http.TimeFormat) }

func quoteETag(etag string) string { return `"` + etag + `"` }
