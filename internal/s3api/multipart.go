package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

func (r *request) parseUploadID() (record.Sequence, error) {
	upload, ok := record.ParseID(r.query.Get("uploadId"))
	if !ok || upload.IsZero() {
		return upload, catalog.ErrNoSuchUpload
	}
	return upload, nil
}

func parsePartNumber(text string) (uint16, error) {
	number, err := strconv.Atoi(strings.TrimSpace(text))
	if err != nil || number < 1 || number > maxPartNumber {
		return 0, errInvalidArgument.withMessage("The part number must be an integer from 1 to %d, not %.32q.", maxPartNumber, text)
	}
	return uint16(number), nil
}

// parseUploadChecksum returns the algorithm and type that CreateMultipartUpload asks for.
func parseUploadChecksum(r *request) (record.Checksum, error) {
	algorithm, err := parseAlgorithmHeader(r.Header)
	if err != nil {
		return record.Checksum{}, err
	}
	switch checksumType := strings.ToUpper(r.getHeader("X-Amz-Checksum-Type")); {
	case checksumType == "", checksumType == checksumTypeComposite && checksum.SupportsComposite(algorithm):
		return record.Checksum{Algorithm: algorithm, Composite: checksum.SupportsComposite(algorithm)}, nil
	case checksumType == checksumTypeFullObject && checksum.SupportsFullObject(algorithm):
		return record.Checksum{Algorithm: algorithm}, nil
	default:
		return record.Checksum{}, errInvalidRequest.withMessage("The checksum type %q cannot be used with the algorithm %q.", checksumType, checksum.GetName(algorithm))
	}
}

func (h *Handler) createMultipartUpload(r *request) error {
	attributes, attributesErr := h.parseAttributes(r)
	uploadChecksum, checksumErr := parseUploadChecksum(r)
	if err := cmp.Or(attributesErr, checksumErr); err != nil {
		return err
	}
	var err error
	if attributes.EncryptionKey, err = h.selectEncryptionKey(r); err == nil {
		err = r.access.authorizeAttributes(r.Context(), &attributes.Mutable)
	}
	if err != nil {
		return err
	}
	h.recordUploadEncryption(r, &attributes)
	upload, err := h.objects.CreateUpload(r.Context(), r.getTarget(), attributes, uploadChecksum)
	if err != nil {
		return err
	}
	r.setEncryptionHeaders(attributes.EncryptionKey)
	if uploadChecksum.Algorithm != record.ChecksumNone {
		r.setHeader("X-Amz-Checksum-Algorithm", checksum.GetName(uploadChecksum.Algorithm))
		r.setHeader("X-Amz-Checksum-Type", formatChecksumType(uploadChecksum))
	}
	return r.writeXML("InitiateMultipartUploadResult", uploadNameXML{r.bucketName, keyXML(r.key), upload.FormatID()})
}

type uploadNameXML struct {
	Bucket   string
	Key      keyXML
	UploadID string `xml:"UploadId"`
}

// parsePartRequest checks that the upload exists, before a body is transferred, and returns its checksum algorithm.
func (h *Handler) parsePartRequest(r *request) (*objects.PutRequest, record.ChecksumAlgorithm, error) {
	number, numberErr := parsePartNumber(r.query.Get("partNumber"))
	upload, uploadErr := r.parseUploadID()
	if err := cmp.Or(numberErr, uploadErr); err != nil {
		return nil, 0, err
	}
	stored, err := r.access.lookUpUpload(upload, false)
	if err == nil {
		err = h.checkUploadAttributes(r, stored)
	}
	if err != nil {
		return nil, 0, err
	}
	put := &objects.PutRequest{Target: r.getTarget(), Upload: upload, PartNumber: number}
	put.EncryptionKey = stored.Transform.Key
	return put, stored.Checksum.Algorithm, nil
}

func (h *Handler) uploadPart(r *request) error {
	put, algorithm, err := h.parsePartRequest(r)
	if err != nil {
		return err
	}
	if _, err := h.storeRequestBody(r, put, algorithm); err != nil {
		return err
	}
	return r.writeStatus(http.StatusOK)
}

func (h *Handler) abortMultipartUpload(r *request) error {
	upload, err := r.parseUploadID()
	if err != nil {
		return err
	}
	condition := r.getHeader("X-Amz-If-Match-Initiated-Time")
	if condition != "" {
		err = h.checkInitiatedTime(r, upload, condition)
	}
	if err == nil {
		err = h.objects.AbortUpload(r.Context(), r.getTarget(), upload)
	}
	if err != nil && (condition == "" || !errors.Is(err, catalog.ErrNoSuchUpload)) {
		return err
	}
	return r.writeStatus(http.StatusNoContent)
}

// checkInitiatedTime cannot race with the abort, because an upload's time never changes.
func (h *Handler) checkInitiatedTime(r *request, upload record.Sequence, condition string) error {
	expected, err := http.ParseTime(condition)
	if err != nil {
		return errInvalidArgument.withMessage("x-amz-if-match-initiated-time must be an HTTP date, not %q.", condition)
	}
	page, err := h.objects.ListParts(r.Context(), &catalog.ListPartsRequest{Target: r.getTarget(), Upload: upload})
	if err == nil && time.Unix(0, page.Upload.ModTime).Unix() != expected.Unix() {
		return errPreconditionFailed
	}
	return err
}

type uploadedPartXML struct {
	objectPartXML
	LastModified string
	ETag         string
}

type listPartsXML struct {
	uploadNameXML
	Initiator            ownerXML
	Owner                ownerXML
	StorageClass         string
	ChecksumAlgorithm    string `xml:",omitempty"`
	ChecksumType         string `xml:",omitempty"`
	PartNumberMarker     int
	NextPartNumberMarker uint16
	MaxParts             int
	IsTruncated          bool
	Part                 []uploadedPartXML
}

func (h *Handler) listParts(r *request) error {
	upload, uploadErr := r.parseUploadID()
	maxParts, sizeErr := parsePageSize("max-parts", r.query.Get("max-parts"))
	marker, markerErr := parseCount("part-number-marker", r.query.Get("part-number-marker"), 0)
	if err := cmp.Or(uploadErr, sizeErr, markerErr); err != nil {
		return err
	}
	if err := h.admission.reserveMemory(r, int64(maxParts)*listEntryBytes); err != nil {
		return err
	}
	page, err := h.objects.ListParts(r.Context(),
		&catalog.ListPartsRequest{Target: r.getTarget(), Upload: upload, AfterPart: min(marker, maxPartNumber), MaxParts: maxParts})
	if err != nil {
		return err
	}
	result := listPartsXML{
		uploadNameXML: uploadNameXML{r.bucketName, keyXML(r.key), upload.FormatID()},
		Initiator:     newOwnerXML(), Owner: newOwnerXML(), StorageClass: standardStorageClass,
		ChecksumAlgorithm: checksum.GetName(page.Upload.Checksum.Algorithm), ChecksumType: formatChecksumType(page.Upload.Checksum),
		PartNumberMarker: marker, MaxParts: maxParts, IsTruncated: page.IsTruncated,
	}
	for index := range page.Parts {
		part := &page.Parts[index]
		summary := objectPartXML{part.PartNumber, part.Size, newChecksumElement(part.Checksum, 0)}
		result.Part = append(result.Part, uploadedPartXML{summary, formatModTime(part.ModTime), quoteETag(part.ETag())})
		result.NextPartNumberMarker = part.PartNumber
	}
	return r.writeXML("ListPartsResult", &result)
}

type completedPartXML struct {
	PartNumber string `s3:"required"`
	ETag       string `s3:"required"`
	// Others are checksums, and what some clients copy from ListParts.
	Others []elementXML `xml:",any"`
}

type completeXML struct{ Part []completedPartXML }

func convertCompletedPart(element *completedPartXML) (part catalog.CompletedPart, err error) {
	part.ETag = strings.TrimSpace(element.ETag)
	if part.Number, err = parsePartNumber(element.PartNumber); err != nil {
		return part, err
	}
	for _, other := range element.Others {
		name := other.XMLName.Local
		if other.Value == "" || name == "Size" || name == "LastModified" {
			continue
		}
		algorithm, found := checksum.ParseName(strings.TrimPrefix(name, "Checksum"))
		if !found || part.Checksum.Algorithm != record.ChecksumNone {
			return part, errMalformedXML.withMessage("Part %d has the unknown element or second checksum <%.64s>.",
				part.Number, name)
		}
		if part.Checksum, err = parseChecksum(algorithm, other.Value); err != nil {
			return part, errInvalidPart.withMessage("Part %d has an invalid %s.", part.Number, name)
		}
	}
	return part, nil
}

func (h *Handler) parseCompleteRequest(r *request) (complete *catalog.CompleteRequest, err error) {
	complete = &catalog.CompleteRequest{Target: r.getTarget(), Conditions: parseWriteConditions(r)}
	if complete.Upload, err = r.parseUploadID(); err != nil {
		return nil, err
	}
	algorithm, text, err := findChecksumHeader(r.Header)
	if err == nil && algorithm != record.ChecksumNone {
		complete.Checksum, err = parseChecksum(algorithm, text)
	}
	if err != nil {
		return nil, err
	}
	if text := r.getHeader("X-Amz-Mp-Object-Size"); text != "" {
		size, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return nil, errInvalidRequest.withMessage("x-amz-mp-object-size must be an integer, not %q.", text)
		}
		complete.Size = &size
	}
	var document completeXML
	if err := h.readXML(r, maxBatchDocumentBytes, "CompleteMultipartUpload", &document); err != nil {
		return nil, err
	}
	if len(document.Part) == 0 || len(document.Part) > maxPartNumber {
		return nil, errMalformedXML.withMessage("CompleteMultipartUpload takes 1 to %d parts, not %d.", maxPartNumber, len(document.Part))
	}
	complete.Parts = make([]catalog.CompletedPart, len(document.Part))
	for index := range document.Part {
		if complete.Parts[index], err = convertCompletedPart(&document.Part[index]); err != nil {
			return nil, err
		}
	}
	return complete, h.checkCompleteHeaders(r, complete)
}

func (h *Handler) completeMultipartUpload(r *request) error {
	complete, err := h.parseCompleteRequest(r)
	if err != nil {
		return err
	}
	result, err := runWithKeepAlive(r, func() (catalog.PutResult, error) { return h.objects.CompleteUpload(r.Context(), complete) })
	if err != nil {
		return err
	}
	rules := h.getCurrentLifecycle(r)
	r.setNewVersionHeaders(&result, rules, h.readTagsForExpiration(r, rules, complete.Target, result.Sequence))
	return r.writeXML("CompleteMultipartUploadResult", struct {
		Location, Bucket string
		Key              keyXML
		ETag             string
		Checksum         *elementXML
		ChecksumType     string `xml:",omitempty"`
		VersionID        string `xml:"VersionId,omitempty"`
	}{
		r.formatObjectURL(), r.bucketName, keyXML(r.key), quoteETag(result.ETag),
		newChecksumElement(result.Checksum, len(complete.Parts)), formatChecksumType(result.Checksum),
		r.getLateVersionID(),
	})
}

// readTagsForExpiration returns a new version's tags if an expiration rule filters by tag.
// A failed read only omits x-amz-expiration, because the version is already committed.
func (h *Handler) readTagsForExpiration(
	r *request, rules []clustermap.LifecycleRule, target catalog.Target, sequence record.Sequence,
) []clustermap.Pair {
	if !slices.ContainsFunc(rules, func(rule clustermap.LifecycleRule) bool { return rule.Expiration != nil && len(rule.Tags) > 0 }) {
		return nil
	}
	version, err := h.objects.GetVersion(r.Context(), &catalog.GetRequest{Target: target, Version: catalog.Selector{Sequence: sequence}})
	if err != nil {
		return nil
	}
	return version.Tags
}
