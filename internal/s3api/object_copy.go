package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// selfCopyRetryDuration lets the last attempt start its response, after keepAliveDelay, before clientTimeout.
	selfCopyRetryDuration = 5 * time.Second
	// The delay spreads out concurrent copies of one key, of which each round commits one.
	minSelfCopyDelay = time.Millisecond
	maxSelfCopyDelay = 100 * time.Millisecond
)

type copySource struct {
	bucketName string
	key        string
	versionID  string
}

type copyResultXML struct {
	LastModified string
	ETag         string
	Checksum     *elementXML
	ChecksumType string `xml:",omitempty"`
	VersionID    string `xml:"VersionId,omitempty"`
}

// parseCopySource parses "[/]BUCKET/KEY[?versionId=ID]", in which the path is form-encoded:
// as on AWS, a plus sign stands for a space.
func parseCopySource(text string) (source copySource, err error) {
	escapedPath, versionID, hasVersionID := strings.Cut(text, "?versionId=")
	path, err := url.QueryUnescape(escapedPath)
	source.bucketName, source.key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || source.bucketName == "" || source.key == "" {
		return source, errInvalidArgument.withMessage("x-amz-copy-source must be the URL-encoded BUCKET/KEY, not %q.", text)
	}
	// SDKs differ in whether they escape the ID, in which an imported version may have a plus sign.
	source.versionID, err = url.PathUnescape(versionID)
	if err != nil || hasVersionID && versionID == "" {
		return source, errInvalidArgument.withMessage("The version ID %.64q is invalid.", versionID)
	}
	return source, validateKey(source.key)
}

// findCopySource authorizes and reads the source version of a copy, and checks its conditions.
func (h *Handler) findCopySource(r *request, source copySource, copiesTags bool) (*catalog.Version, error) {
	r.notes.detail = "source=" + source.bucketName + "/" + source.key
	access := new(h.newAuthorization(r, &readVersion, source.bucketName, source.key, source.versionID))
	if err := access.decide(r.Context()); err != nil {
		return nil, err
	}
	bucket, err := h.findAuthorizedBucket(r, access)
	if err != nil {
		return nil, err
	}
	if err := access.confirmVersionID(r.Context(), source.versionID); err != nil {
		return nil, err
	}
	selector, err := parseVersionID(bucket, source.versionID)
	if err != nil {
		return nil, err
	}
	version, err := access.lookUpVersion(r.Context(), selector, true)
	if err == nil && copiesTags && len(version.Tags) > 0 {
		err = access.require(r.Context(), readTags)
	}
	switch {
	case errors.Is(err, catalog.ErrNoSuchKey) && strings.Contains(r.getHeader("X-Amz-Copy-Source"), "+"):
		return nil, errNoSuchKey.withMessage("The source key %q does not exist. In x-amz-copy-source, + is a space and %%2B a plus sign.", source.key)
	case err != nil:
		return nil, err
	case version.Marker && selector.IsLatest():
		return nil, errNoSuchKey
	case version.Marker:
		return nil, errInvalidRequest.withMessage("The source version of the copy is a delete marker.")
	case parseReadConditions(r, "X-Amz-Copy-Source-").evaluate(version.ETag(), version.ModTime) != http.StatusOK:
		return nil, errPreconditionFailed
	}
	r.setVersionIDHeader("X-Amz-Copy-Source-Version-Id", bucket, version)
	return version, nil
}

// parseDirective reports whether a directive header is REPLACE.
func parseDirective(r *request, canonicalName string) (bool, error) {
	directive := r.getHeader(canonicalName)
	if directive != "" && directive != "COPY" && directive != "REPLACE" {
		return false, errInvalidArgument.withMessage("%s must be COPY or REPLACE, not %q.", canonicalName, directive)
	}
	return directive == "REPLACE", nil
}

// copyObject repeats a copy of a key onto itself whose source has changed before its commit.
func (h *Handler) copyObject(r *request) error {
	deadline, delays := time.Now().Add(selfCopyRetryDuration), wait.Backoff{Min: minSelfCopyDelay, Max: maxSelfCopyDelay}
	for {
		err := h.attemptCopy(r)
		if !errors.Is(err, catalog.ErrSourceChanged) {
			return err
		}
		r.writer.Header().Del("X-Amz-Copy-Source-Version-Id")
		if time.Now().After(deadline) {
			return errSlowDown.withMessage("Another request changed the key while it was copied onto itself; retry the request.")
		}
		if err := delays.Sleep(r.Context()); err != nil {
			return err
		}
	}
}

func (h *Handler) attemptCopy(r *request) error {
	source, sourceErr := parseCopySource(r.getHeader("X-Amz-Copy-Source"))
	replaceMetadata, metadataErr := parseDirective(r, "X-Amz-Metadata-Directive")
	replaceTags, taggingErr := parseDirective(r, "X-Amz-Tagging-Directive")
	algorithm, algorithmErr := parseAlgorithmHeader(r.Header)
	put, putErr := h.parsePutRequest(r)
	if err := cmp.Or(sourceErr, metadataErr, taggingErr, algorithmErr, putErr); err != nil {
		return err
	}
	version, err := h.findCopySource(r, source, !replaceTags)
	if err == nil {
		err = r.checkStorageClass(version.Remote.Tier)
	}
	if err != nil {
		return err
	}
	algorithm = cmp.Or(algorithm, version.Checksum.Algorithm)
	changesVersion := replaceMetadata || replaceTags || algorithm != version.Checksum.Algorithm || r.getHeader(encryptionHeader) != "" ||
		r.getHeader("X-Amz-Storage-Class") == standardStorageClass || r.getHeader("X-Amz-Website-Redirect-Location") != ""
	if source == (copySource{bucketName: r.bucketName, key: r.key}) && !changesVersion {
		return errInvalidRequest.withMessage("A copy of an object to itself must change its metadata, tags, checksum algorithm, encryption or storage class.")
	}
	if !replaceMetadata {
		put.Headers = copyStoredHeaders(version.Headers, put.Headers)
	}
	if !replaceTags {
		put.Mutable.Tags = version.Tags
	}
	if err := r.access.authorizeAttributes(r.Context(), &put.Mutable); err != nil {
		return err
	}
	put.Size = version.Size
	result, err := h.copyBody(r, &objects.CopyRequest{
		PutRequest: *put, Source: version, IsSourceLatest: source.versionID == "", Algorithm: algorithm,
	})
	if err != nil {
		return err
	}
	r.setNewVersionHeaders(&result, h.getCurrentLifecycle(r), put.Mutable.Tags)
	return r.writeCopyResult("CopyObjectResult", &result, formatChecksumType(result.Checksum))
}

// copyStoredHeaders returns the source's headers with the request's redirect location, which needs no REPLACE directive.
func copyStoredHeaders(source, requested []clustermap.Pair) []clustermap.Pair {
	isRedirect := func(pair clustermap.Pair) bool { return pair.Name == "x-amz-website-redirect-location" }
	headers := slices.DeleteFunc(slices.Clone(source), isRedirect) // S3 never copies it.
	if index := slices.IndexFunc(requested, isRedirect); index >= 0 {
		headers = append(headers, requested[index])
		slices.SortFunc(headers, comparePairNames)
	}
	return headers
}

func (h *Handler) uploadPartCopy(r *request) error {
	source, err := parseCopySource(r.getHeader("X-Amz-Copy-Source"))
	if err != nil {
		return err
	}
	put, algorithm, err := h.parsePartRequest(r)
	if err != nil {
		return err
	}
	version, err := h.findCopySource(r, source, false)
	if err != nil {
		return err
	}
	copyRequest := objects.CopyRequest{PutRequest: *put, Source: version, Algorithm: algorithm}
	copyRequest.Size = version.Size
	if text := r.getHeader("X-Amz-Copy-Source-Range"); text != "" {
		first, last, valid := parseRange(text)
		if !valid || first < 0 || last < 0 {
			return errInvalidArgument.withMessage("x-amz-copy-source-range must have the form bytes=FIRST-LAST, not %q.", text)
		}
		if last >= version.Size {
			return errInvalidRange.withMessage("The range %q exceeds the source's size of %d bytes.", text, version.Size)
		}
		copyRequest.Offset, copyRequest.Size = first, last-first+1
	}
	result, err := h.copyBody(r, &copyRequest)
	if err != nil {
		return err
	}
	return r.writeCopyResult("CopyPartResult", &result, "")
}

func (h *Handler) copyBody(r *request, copyRequest *objects.CopyRequest) (catalog.PutResult, error) {
	if copyRequest.Size > maxPutBytes {
		return catalog.PutResult{}, errInvalidRequest.withMessage("One copy is limited to 5 GiB, not %d bytes; copy ranges with UploadPartCopy.", copyRequest.Size)
	}
	if err := r.enforceQuota(&copyRequest.PutRequest, nil); err != nil {
		return catalog.PutResult{}, err
	}
	readBytes, err := h.admission.enterReadShare(r, copyRequest.Source, copyRequest.Size)
	if err != nil {
		return catalog.PutResult{}, err
	}
	stopWatching, err := h.admitUpload(r, copyRequest.Target, copyRequest.Size, readBytes)
	if err != nil {
		return catalog.PutResult{}, err
	}
	defer stopWatching()
	r.setEncryptionHeaders(copyRequest.EncryptionKey) // A keep-alive sends the headers before the copy ends.
	return runWithKeepAlive(r, func() (catalog.PutResult, error) {
		result, err := h.objects.Copy(r.Context(), copyRequest)
		r.quota.releaseRoom(mayBeApplied(err))
		return result, err
	})
}

func (r *request) writeCopyResult(rootName string, result *catalog.PutResult, checksumType string) error {
	return r.writeXML(rootName, copyResultXML{
		formatModTime(result.ModTime), quoteETag(result.ETag),
		newChecksumElement(result.Checksum, 0), checksumType, r.getLateVersionID(),
	})
}
