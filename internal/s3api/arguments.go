package s3api

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/record"
)

// valueSyntax says which values a header may have.
type valueSyntax uint8

const (
	// singleValue may be repeated only with the same text. An empty one stands for an absent header.
	singleValue valueSyntax = iota
	// requiredValue is a singleValue that restricts the request, so an empty one would widen it.
	requiredValue
	dateValue
	entityTagList
	anyValues
)

// headerRule describes a header that changes the meaning of a write.
type headerRule struct {
	name       string // canonical; one that ends in a hyphen is a prefix
	syntax     valueSyntax
	operations []string // those that accept the header
}

// headerRules has the headers of the S3 reference and of RFC 9110 that change what a write does. The first match
// applies. Other headers, such as x-amz-request-payer, have no meaning here, or refuseUnsupportedProtections checks them.
//
// A write is refused only if an argument asks for an effect, a restriction or a check that the write would not have.
// So an operation accepts a header if it honors it, if the header describes something that the operation
// does not involve, or if isNeutralValue holds. A refusal can cost data too: s3fs truncates an object before it uploads it.
var headerRules = func() []headerRule {
	const put, form, copyObject, complete = operationPutObject, operationPostObject, "CopyObject", operationCompleteUpload
	const create, part, copyPart, abort = "CreateMultipartUpload", operationUploadPart, "UploadPartCopy", "AbortMultipartUpload"
	const deleteObject, deleteObjects = "DeleteObject", "DeleteObjects"
	conditional := []string{put, form, copyObject, complete, deleteObject}
	copies := []string{copyObject, copyPart}
	// Some clients send the same attributes with each request of an upload, where checkUploadAttributes compares them.
	// A delete creates nothing that could have them.
	withAttributes := []string{put, form, copyObject, create, part, copyPart, complete, abort, deleteObject, deleteObjects, "DeleteBucket"}
	bucketPuts := []string{operationCreateBucket, "PutBucketVersioning", "PutBucketTagging", "PutBucketCors",
		"PutBucketLifecycleConfiguration", "PutObjectLockConfiguration", "PutBucketAcl", "PutBucketNotificationConfiguration",
		"PutBucketPolicy", "PutPublicAccessBlock", "PutBucketOwnershipControls", "PutBucketReplication", "PutBucketEncryption"}
	// A bucket has tags and a lock configuration, but no metadata.
	withMetadata := slices.Concat(withAttributes, bucketPuts, []string{"DeleteBucketTagging", "DeleteBucketCors", "DeleteBucketLifecycle",
		"DeleteBucketPolicy", "DeletePublicAccessBlock", "DeleteBucketOwnershipControls", "DeleteBucketReplication", "DeleteBucketEncryption"})
	withVerifiedBody := slices.Concat(bucketPuts, []string{put, part, deleteObjects, "PutObjectTagging", "PutObjectRetention",
		"PutObjectLegalHold", "PutObjectAcl", "RestoreObject"})
	withBody := slices.Concat(withVerifiedBody, []string{form, complete})
	every := slices.Concat(withBody, withMetadata, []string{"DeleteObjectTagging"})

	rules := []headerRule{
		{"If-Match", entityTagList, conditional},
		{"If-None-Match", entityTagList, conditional},
		{"If-Range", anyValues, every}, // it qualifies only Range
		{name: "If-"},
		{"X-Amz-If-Match-Size", requiredValue, []string{deleteObject}},
		{"X-Amz-If-Match-Last-Modified-Time", dateValue, []string{deleteObject}},
		{"X-Amz-If-Match-Initiated-Time", dateValue, []string{abort}},
		{name: "X-Amz-If-"},
		{name: "Range"},
		{name: "Content-Range"},
		{name: "X-Amz-Version-Id"},
		{name: "X-Amz-Rename-"},

		{"X-Amz-Copy-Source", requiredValue, copies},
		{"X-Amz-Copy-Source-If-Match", entityTagList, copies},
		{"X-Amz-Copy-Source-If-None-Match", entityTagList, copies},
		{"X-Amz-Copy-Source-If-Modified-Since", dateValue, copies},
		{"X-Amz-Copy-Source-If-Unmodified-Since", dateValue, copies},
		{"X-Amz-Copy-Source-Range", requiredValue, []string{copyPart}},
		{name: "X-Amz-Copy-Source-"},
		// A directive chooses between a source's attributes and the request's. Without a source there is no choice.
		{"X-Amz-Metadata-Directive", singleValue, every},
		{"X-Amz-Tagging-Directive", singleValue, every},

		{"X-Amz-Meta-", anyValues, withMetadata},
		{"X-Amz-Tagging", singleValue, withAttributes},
		{"X-Amz-Object-Lock-", singleValue, withAttributes},
		{encryptionHeader, singleValue, withAttributes},
		{encryptionHeader + "-", singleValue, withAttributes},
		{"X-Amz-Website-Redirect-Location", singleValue, withMetadata},
		{"X-Amz-Storage-Class", singleValue, withMetadata},
		{"X-Amz-Bypass-Governance-Retention", singleValue, every},
		{"X-Amz-Bucket-Object-Lock-Enabled", singleValue, []string{operationCreateBucket}},
		{minTransitionSizeHeader, singleValue, every},

		{"Content-Md5", singleValue, every},
		{"X-Amz-Decoded-Content-Length", singleValue, every},
		{"X-Amz-Mp-Object-Size", requiredValue, []string{complete}},
		{"X-Amz-Trailer", requiredValue, withVerifiedBody},
		{"X-Amz-Sdk-Checksum-Algorithm", singleValue, every},
		{"X-Amz-Checksum-Algorithm", singleValue, every},
		{"X-Amz-Checksum-Type", singleValue, every},
		{"X-Amz-Checksum-Mode", anyValues, every},
	}
	for algorithm := range checksum.All() {
		rules = append(rules, headerRule{checksum.GetHeader(algorithm), anyValues, withBody}) // findChecksumHeader counts them
	}
	return append(rules, headerRule{name: "X-Amz-Checksum-"})
}()

// findHeaderRule returns nil for a header without a rule.
func findHeaderRule(canonicalName string) *headerRule {
	for index := range headerRules {
		if rule := &headerRules[index]; rule.name == canonicalName ||
			rule.name[len(rule.name)-1] == '-' && strings.HasPrefix(canonicalName, rule.name) {
			return rule
		}
	}
	return nil
}

// isNeutralValue reports whether a header with value asks only for what r does without that header.
func (r *request) isNeutralValue(canonicalName, value string) bool {
	switch canonicalName {
	case "X-Amz-Storage-Class":
		return value == "" || value == standardStorageClass
	case "X-Amz-Bucket-Object-Lock-Enabled":
		return value == "" || strings.EqualFold(value, "false")
	case "Content-Encoding":
		return value == "" || strings.EqualFold(value, "identity")
	case "Content-Range":
		return r.route.operation == operationPutObject && value == fmt.Sprintf("bytes 0-%d/%d", r.ContentLength-1, r.ContentLength)
	}
	for algorithm := range checksum.All() {
		if canonicalName == checksum.GetHeader(algorithm) {
			return r.ContentLength == 0 && value == base64.StdEncoding.EncodeToString(checksum.New(algorithm).Sum(nil))
		}
	}
	// An empty condition, or other restriction, is probably an unset variable.
	rule := findHeaderRule(canonicalName)
	return value == "" && (rule == nil || rule.operations != nil && rule.syntax == singleValue)
}

func (r *request) hasOnlyNeutralValues(canonicalName string, values []string) bool {
	return !slices.ContainsFunc(values, func(value string) bool { return !r.isNeutralValue(canonicalName, value) })
}

// isWriteArgument reports whether a header, trailer or form field with this name can change what a write does.
func isWriteArgument(canonicalName string) bool {
	return strings.HasPrefix(canonicalName, "X-Amz-") || record.IsStoredHeader(canonicalName) || findHeaderRule(canonicalName) != nil
}

// checkArguments fails an authenticated request with a header or parameter that its operation cannot honor.
func (r *request) checkArguments() error {
	if err := refuseUnsupportedProtections(r.Method, r.Header); err != nil {
		return err
	}
	// The unknown route has no method, and refuses every request.
	if r.Method == http.MethodGet || r.Method == http.MethodHead || r.route.method == "" {
		return nil
	}
	if err := r.checkWriteParameters(); err != nil {
		return err
	}
	for name, values := range r.Header {
		rule := findHeaderRule(name)
		if rule == nil {
			continue
		}
		if !slices.Contains(rule.operations, r.route.operation) && !r.hasOnlyNeutralValues(name, values) {
			return errNotImplemented.withMessage("%s with the header %s is not implemented.", r.route.operation, strings.ToLower(name))
		}
		if err := rule.syntax.checkValues(name, values); err != nil {
			return err
		}
	}
	if r.route.method == methodCopy && r.ContentLength != 0 {
		return requireEmptyBody(r)
	}
	return nil
}

func (s valueSyntax) checkValues(name string, values []string) error {
	switch {
	case s == anyValues:
	case s != entityTagList && hasDifferentValues(values):
		return errInvalidArgument.withMessage("The header %s has several values.", strings.ToLower(name))
	case s != singleValue && len(splitList(values...)) == 0:
		return errInvalidArgument.withMessage("The header %s is empty.", strings.ToLower(name))
	case s == dateValue:
		if _, err := http.ParseTime(values[0]); err != nil {
			return errInvalidArgument.withMessage("%s must be an HTTP date, not %q.", strings.ToLower(name), values[0])
		}
	}
	return nil
}

func hasDifferentValues(values []string) bool {
	return slices.ContainsFunc(values, func(value string) bool { return value != values[0] })
}

func (r *request) checkWriteParameters() error {
	for name, values := range r.query {
		if !r.acceptsWriteParameter(name) {
			return errInvalidArgument.withMessage("%s does not accept the parameter %.64q.", r.route.operation, name)
		}
		if hasDifferentValues(values) {
			return errInvalidArgument.withMessage("The parameter %.64q has several values.", name)
		}
	}
	return nil
}

func (r *request) acceptsWriteParameter(name string) bool {
	switch name {
	case r.route.selector, "x-id":
		return true
	case "max-keys", "max-uploads", "max-parts", "max-buckets", "fetch-owner": // they only shape a listing
		return true
	case "prefix", "delimiter", "marker", "start-after", "key-marker", "encoding-type":
		return r.query.Get(name) == ""
	case "AWSAccessKeyId", "Signature", "Expires":
		return r.query.Has("AWSAccessKeyId")
	case "partNumber":
		return r.route.selector == "uploadId" && r.Method == http.MethodPut
	case "versionId":
		return r.route.operation == "DeleteObject" ||
			r.key != "" && slices.Contains([]string{"tagging", "retention", "legal-hold", "restore", "acl"}, r.route.selector)
	}
	// The response-* parameters only name headers of a response with an object.
	return auth.IsHeaderParameter(name) || strings.HasPrefix(name, "response-")
}

func requireEmptyBody(r *request) error {
	body, err := openBody(r, 0)
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	if err != nil && translateError(err).code == errEntityTooLarge.code {
		return errInvalidRequest.withMessage("%s takes no body.", r.route.operation)
	}
	return err
}
