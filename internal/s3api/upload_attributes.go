package s3api

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// isUploadAttribute reports whether a header sets something that CreateMultipartUpload has fixed.
// The standard headers are not included: in a later request, they can describe that request.
func isUploadAttribute(canonicalName string) bool {
	switch canonicalName {
	case "X-Amz-Tagging", "X-Amz-Storage-Class", "X-Amz-Website-Redirect-Location", lockModeHeader, retainUntilHeader, legalHoldHeader,
		encryptionHeader, kmsKeyIDHeader:
		return true
	}
	return strings.HasPrefix(canonicalName, "X-Amz-Meta-")
}

func hasUploadAttributes(r *request) bool {
	for name := range r.Header {
		if isUploadAttribute(name) {
			return true
		}
	}
	return false
}

// checkUploadAttributes fails a part or a complete that asks for metadata, tags, a lock or an encryption that its upload lacks.
func (h *Handler) checkUploadAttributes(r *request, upload *record.Record) error {
	if !hasUploadAttributes(r) {
		return nil
	}
	requested, err := h.parseAttributes(r)
	if err := cmp.Or(err, r.checkUploadEncryption(upload.Transform.Key)); err != nil {
		return err
	}
	isMissing := func(pair clustermap.Pair) bool {
		return strings.HasPrefix(pair.Name, "x-amz-") && !slices.Contains(upload.Headers, pair)
	}
	mutable := &requested.Mutable
	if slices.ContainsFunc(requested.Headers, isMissing) ||
		len(mutable.Tags) > 0 && !slices.Equal(mutable.Tags, upload.Tags) ||
		r.getHeader(legalHoldHeader) != "" && mutable.LegalHold != upload.LegalHold ||
		mutable.RetentionMode != clustermap.RetentionNone &&
			(mutable.RetentionMode != upload.RetentionMode || mutable.RetainUntil != upload.RetainUntil) {
		return errInvalidArgument.withMessage("The metadata, tags or lock of %s differ from those of CreateMultipartUpload, "+
			"which alone can set them.", r.route.operation)
	}
	return nil
}

// checkCompleteHeaders compares a complete's headers with its upload, and sets the response headers of its encryption.
// That cannot race, because an upload never changes.
func (h *Handler) checkCompleteHeaders(r *request, complete *catalog.CompleteRequest) error {
	checksumType := r.getHeader("X-Amz-Checksum-Type")
	if checksumType == "" && !hasUploadAttributes(r) && !r.settings.IsEncrypting() && !r.access.decision.IsUndetermined {
		return nil
	}
	upload, err := r.access.lookUpUpload(complete.Upload, true)
	if upload != nil && (err == nil || errors.Is(err, catalog.ErrNoSuchUpload)) {
		r.setEncryptionHeaders(upload.Transform.Key)
	}
	if errors.Is(err, catalog.ErrNoSuchUpload) && !r.access.decision.IsUndetermined {
		return nil // the complete fails too, or repeats an earlier one and changes nothing
	} else if err != nil {
		return err
	}
	// A complete reads no body, so it would otherwise acknowledge a version whose key is lost.
	if _, err := h.objects.FindKey(r.Context(), upload.Transform.Key); err != nil {
		return err
	}
	// A version without a chosen algorithm has a CRC64NVME of the full object.
	actualType := cmp.Or(formatChecksumType(upload.Checksum), checksumTypeFullObject)
	if checksumType != "" && !strings.EqualFold(checksumType, actualType) {
		return errBadDigest.withMessage("x-amz-checksum-type is %q, but the upload was created with %s.", checksumType, actualType)
	}
	return h.checkUploadAttributes(r, upload)
}
