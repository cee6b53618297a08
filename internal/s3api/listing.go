package s3api

import (
	"cmp"
	"encoding/base64"
	"errors"
	"strconv"
	"strings"
	"time"

	cpuadmission "github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// startListing reads a page and encodes the elements that all listings have.
// sizeParameter names the query parameter with the page size. The ResumeKey of list and that of the page are sealed.
func (h *Handler) startListing(r *request, list *catalog.ListRequest, rootName, sizeParameter string) (*listEncoder, error) {
	encodingType := r.query.Get("encoding-type")
	if encodingType != "" && encodingType != "url" {
		return nil, errInvalidArgument.withMessage("encoding-type must be url, not %q.", encodingType)
	}
	var err error
	if list.MaxEntries, err = parsePageSize(sizeParameter, r.query.Get(sizeParameter)); err != nil {
		return nil, err
	}
	if list.ResumeKey, err = h.openResumeKey(r, list.ResumeKey); err != nil {
		return nil, err
	}
	// It is called before the first round, and before each larger one.
	list.ReserveMemory = func(byteCount int64) error {
		if err := h.admission.reserveMemory(r, int64(list.MaxEntries)*listEntryBytes+byteCount); err != nil {
			return err
		}
		return h.startWindow.WaitForStart(r.Context(), cpuadmission.StartListing)
	}
	// A node of an earlier release would take the NextKeyMarker of such a page for a key.
	if list.Mode == catalog.ListLatest || h.objects.GetFormatVersion() >= clustermap.FormatVersion6 {
		list.Deadline = time.Now().Add(listPageTimeout)
	}
	list.Bucket, list.AccessKey, list.Authorizer = r.bucket.ID, r.identity.GetName(), &r.access
	list.Prefix, list.Delimiter = r.query.Get("prefix"), r.query.Get("delimiter")
	page, err := h.objects.List(r.Context(), list)
	if errors.Is(err, catalog.ErrUnknownMarker) {
		return nil, errInvalidArgument.withMessage("The %v.", err)
	}
	if err != nil {
		return nil, err
	}
	if page.ResumeKey != "" {
		page.ResumeKey = h.sealResumeKey(r, page.ResumeKey)
	}
	encoder := newListEncoder(page, rootName, encodingType == "url")
	if list.Mode == catalog.ListUploads {
		encoder.appendText("Bucket", r.bucketName)
		encoder.appendText("MaxUploads", strconv.Itoa(list.MaxEntries))
	} else {
		encoder.appendText("Name", r.bucketName)
		encoder.appendText("MaxKeys", strconv.Itoa(list.MaxEntries))
	}
	encoder.appendPrefix(list.Prefix, r.route.operation == operationListObjects)
	if list.Delimiter != "" {
		encoder.appendKey("Delimiter", list.Delimiter)
	}
	if encodingType != "" {
		encoder.appendText("EncodingType", encodingType)
	}
	encoder.appendText("IsTruncated", strconv.FormatBool(page.IsTruncated))
	return encoder, nil
}

func (h *Handler) listObjectsV1(r *request) error {
	marker := r.query.Get("marker")
	list := catalog.ListRequest{Mode: catalog.ListLatest, AfterKey: marker, ResumeKey: decodeResumeMarker(marker)}
	encoder, err := h.startListing(r, &list, "ListBucketResult", "max-keys")
	if err != nil {
		return err
	}
	encoder.appendKey("Marker", marker)
	if page := encoder.page; page.ResumeKey != "" {
		encoder.appendKey("NextMarker", encodeResumeMarker(page.ResumeKey))
	} else if page.IsTruncated {
		encoder.appendKey("NextMarker", page.NextKey)
	}
	encoder.appendContents(true)
	return encoder.writeResponse(r)
}

func (h *Handler) listObjectsV2(r *request) error {
	if listType := r.query.Get("list-type"); listType != "2" {
		return errInvalidArgument.withMessage("list-type must be 2, not %q.", listType)
	}
	startAfter, token := r.query.Get("start-after"), r.query.Get("continuation-token")
	list := catalog.ListRequest{Mode: catalog.ListLatest, AfterKey: startAfter}
	if token != "" {
		afterKey, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return errInvalidArgument.withMessage("The continuation token is invalid.")
		}
		if resumeKey, found := strings.CutPrefix(string(afterKey), resumeTokenPrefix); found {
			list.ResumeKey = resumeKey
		} else {
			list.AfterKey = string(afterKey)
		}
	}
	encoder, err := h.startListing(r, &list, "ListBucketResult", "max-keys")
	if err != nil {
		return err
	}
	page := encoder.page
	encoder.appendText("KeyCount", strconv.Itoa(len(page.Entries)+len(page.CommonPrefixes)))
	if startAfter != "" {
		encoder.appendKey("StartAfter", startAfter)
	}
	if r.query.Has("continuation-token") {
		encoder.appendText("ContinuationToken", token)
	}
	if page.IsTruncated {
		nextToken := cmp.Or(page.NextKey, resumeTokenPrefix+page.ResumeKey)
		encoder.appendText("NextContinuationToken", base64.RawURLEncoding.EncodeToString([]byte(nextToken)))
	}
	encoder.appendContents(r.query.Get("fetch-owner") == "true")
	return encoder.writeResponse(r)
}

// positionMarkerPrefix tells a NextVersionIdMarker from a version's ID in a bucket that has been a replica, where a scan can
// store a version again. It needs format version 6.
const positionMarkerPrefix = "at-"

// startSequenceListing is startListing for versions and uploads, whose pages
// resume at a key and the ID in the query parameter idParameter.
func (h *Handler) startSequenceListing(r *request, mode catalog.ListMode, rootName, sizeParameter, idParameter, idElement string) (*listEncoder, error) {
	keyMarker, idMarker := r.query.Get("key-marker"), r.query.Get(idParameter)
	list := catalog.ListRequest{Mode: mode, AfterKey: keyMarker, ResumeKey: decodeResumeMarker(keyMarker)}
	marksPositions := mode == catalog.ListVersions && h.objects.GetFormatVersion() >= clustermap.FormatVersion6
	if keyMarker != "" && list.ResumeKey == "" {
		position, isPosition := strings.CutPrefix(idMarker, positionMarkerPrefix)
		sequence, ok := record.ParseID(position)
		if isPosition && ok {
			list.AfterVersion.Sequence = sequence
		} else if mode == catalog.ListUploads && idMarker != "" { // an upload is never null or imported
			list.AfterVersion.Sequence, ok = record.ParseID(idMarker)
		} else if err := r.access.confirmVersionID(r.Context(), idMarker); err != nil {
			return nil, err
		} else {
			list.AfterVersion, ok = catalog.ParseBucketSelector(r.bucket, idMarker)
			list.IsAfterVersionID = marksPositions
		}
		if !ok {
			return nil, errInvalidArgument.withMessage("The %s %q is invalid.", idParameter, idMarker)
		}
	} else if keyMarker == "" && idMarker != "" && mode == catalog.ListVersions {
		return nil, errInvalidArgument.withMessage("version-id-marker requires key-marker.")
	}
	encoder, err := h.startListing(r, &list, rootName, sizeParameter)
	if err != nil {
		return nil, err
	}
	encoder.appendKey("KeyMarker", keyMarker)
	encoder.appendText(idElement, idMarker)
	if page := encoder.page; page.ResumeKey != "" {
		encoder.appendKey("NextKeyMarker", encodeResumeMarker(page.ResumeKey))
	} else if page.IsTruncated {
		encoder.appendKey("NextKeyMarker", page.NextKey)
		// A null or imported version is named by its sequence here, which stays valid after the version is replaced.
		if !page.NextSequence.IsZero() && marksPositions && r.bucket.Mirror != nil {
			encoder.appendText("Next"+idElement, positionMarkerPrefix+page.NextSequence.FormatID())
		} else if !page.NextSequence.IsZero() {
			encoder.appendText("Next"+idElement, page.NextSequence.FormatID())
		}
	}
	return encoder, nil
}

func (h *Handler) listObjectVersions(r *request) error {
	encoder, err := h.startSequenceListing(r, catalog.ListVersions, "ListVersionsResult", "max-keys", "version-id-marker", "VersionIdMarker")
	if err != nil {
		return err
	}
	if id := r.Header.Get(clustermap.ImportIDHeader); id != "" && id == r.bucket.GetImportID() {
		r.writer.Header().Set(clustermap.ImportIDHeader, id)
	}
	r.writer.Header().Set("Server", "poolstore") // An import then trusts the listing's order.
	encoder.appendVersions()
	return encoder.writeResponse(r)
}

func (h *Handler) listMultipartUploads(r *request) error {
	encoder, err := h.startSequenceListing(r, catalog.ListUploads, "ListMultipartUploadsResult", "max-uploads", "upload-id-marker", "UploadIdMarker")
	if err != nil {
		return err
	}
	encoder.appendUploads()
	return encoder.writeResponse(r)
}
