package s3api

import (
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	userMetadataPrefix   = "x-amz-meta-"
	standardStorageClass = "STANDARD"
	defaultContentType   = "binary/octet-stream"
)

// parseAttributes returns the headers, tags and locks that a request attaches to a new version.
func (h *Handler) parseAttributes(r *request) (attributes objects.Attributes, err error) {
	if r.route.operation != "CopyObject" { // which first reads its source
		if err := r.checkStorageClass(""); err != nil {
			return attributes, err
		}
	}
	if attributes.Headers, err = parseStoredHeaders(r.Header); err != nil {
		return attributes, err
	}
	if attributes.Mutable.Tags, err = parseTaggingHeader(r.getHeader("X-Amz-Tagging")); err != nil {
		return attributes, err
	}
	err = h.parseLockHeaders(r, &attributes.Mutable)
	return attributes, err
}

// checkStorageClass also accepts sourceTier, the tier of a copy's source, because rclone repeats it. The copy is STANDARD all the same.
func (r *request) checkStorageClass(sourceTier string) error {
	if class := r.getHeader("X-Amz-Storage-Class"); class != "" && class != standardStorageClass && class != sourceTier {
		return errInvalidStorageClass.withMessage("New versions are STANDARD, not %q; a lifecycle rule moves them to a tier.", class)
	}
	return nil
}

func parseStoredHeaders(header http.Header) ([]clustermap.Pair, error) {
	var pairs []clustermap.Pair
	var userBytes, totalBytes int
	for canonicalName, values := range header {
		if !record.IsStoredHeader(canonicalName) {
			continue
		}
		name, value := strings.ToLower(canonicalName), strings.Join(values, ",")
		// Query strings and forms can carry bytes that no header can.
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, errInvalidArgument.withMessage("The name or value of %q is not valid in an HTTP header.", name)
		}
		if name == "content-encoding" {
			value = removeChunkedEncoding(value)
		}
		if strings.HasPrefix(name, userMetadataPrefix) {
			userBytes += len(name) - len(userMetadataPrefix) + record.MeasureMetadataValue(value)
		} else if value == "" {
			continue
		}
		totalBytes += len(name) + len(value)
		pairs = append(pairs, clustermap.Pair{Name: name, Value: value})
	}
	if userBytes > maxUserMetadataBytes || totalBytes > maxStoredHeaderBytes {
		return nil, errMetadataTooLarge.withMessage("The user metadata has %d bytes and all stored headers have %d; the limits are %d and %d.",
			userBytes, totalBytes, maxUserMetadataBytes, maxStoredHeaderBytes)
	}
	slices.SortFunc(pairs, comparePairNames)
	return pairs, nil
}

func comparePairNames(left, right clustermap.Pair) int { return strings.Compare(left.Name, right.Name) }

func removeChunkedEncoding(contentEncoding string) string {
	encodings := splitList(contentEncoding)
	isChunked := func(encoding string) bool { return strings.EqualFold(encoding, "aws-chunked") }
	if !slices.ContainsFunc(encodings, isChunked) {
		return contentEncoding
	}
	return strings.Join(slices.DeleteFunc(encodings, isChunked), ", ")
}

// setStoredHeaders returns a version's headers, with the overrides of the response-* query parameters.
func (r *request) setStoredHeaders(pairs []clustermap.Pair) {
	r.setHeader("Content-Type", defaultContentType)
	for _, pair := range pairs {
		// Metadata names stay lowercase, because boto3 reports them in the case that it receives.
		if !strings.HasPrefix(pair.Name, userMetadataPrefix) {
			pair.Name = http.CanonicalHeaderKey(pair.Name)
		} else if r.Header[clustermap.ImportIDHeader] == nil { // An import copies the stored bytes.
			pair.Value = record.EncodeHeaderValue(pair.Name, pair.Value)
		}
		r.setHeader(pair.Name, pair.Value)
	}
	for parameter, values := range r.query {
		if name, found := strings.CutPrefix(parameter, "response-"); found {
			name = http.CanonicalHeaderKey(name)
			if record.IsStandardHeader(name) {
				r.setHeader(name, values[0])
			}
		}
	}
}
