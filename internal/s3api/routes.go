package s3api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// targetKind says what a request's path names.
type targetKind uint8

const (
	targetService targetKind = iota
	targetBucket
	targetObject
)

// consistency says how an operation deals with a stale copy of the settings.
type consistency uint8

const (
	// checkedBySets: the erasure sets check the key and the bucket against their own settings.
	checkedBySets consistency = iota
	// current: the gateway fetches the settings from the control group first.
	current
	// currentIfAvailable is for the operations that clients send before they transfer objects.
	currentIfAvailable
)

// permissionCheckedByOperation marks the routes whose requests have no signed headers.
const permissionCheckedByOperation clustermap.Permission = 0

// The operations that shared code treats specially.
const (
	operationGetObject      = "GetObject"
	operationListObjects    = "ListObjects"
	operationCompleteUpload = "CompleteMultipartUpload"
	operationCreateBucket   = "CreateBucket"
)

type route struct {
	operation   string
	method      string
	selector    string // the query parameter that selects the operation; "" for the default
	permission  clustermap.Permission
	consistency consistency
	serve       func(*Handler, *request) error
}

type routeTable struct {
	byTarget [targetObject + 1][]route
	unknown  *route
}

func newRouteTable() routeTable {
	const (
		read, write, admin        = clustermap.PermissionRead, clustermap.PermissionWrite, clustermap.PermissionAdmin
		get, head, put, post, del = http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete
	)
	preflight := route{"Preflight", http.MethodOptions, "", permissionCheckedByOperation, checkedBySets, (*Handler).answerPreflight}
	table := routeTable{unknown: &route{"Unknown", "", "", read, checkedBySets, (*Handler).refuseOperation}}
	table.byTarget[targetService] = []route{{"ListBuckets", get, "", read, currentIfAvailable, (*Handler).listBuckets}}
	table.byTarget[targetBucket] = []route{
		{operationListObjects, get, "", read, checkedBySets, (*Handler).listObjectsV1},
		{"ListObjectsV2", get, "list-type", read, checkedBySets, (*Handler).listObjectsV2},
		{"ListObjectVersions", get, "versions", read, checkedBySets, (*Handler).listObjectVersions},
		{"ListMultipartUploads", get, "uploads", read, checkedBySets, (*Handler).listMultipartUploads},
		{"DeleteObjects", post, "delete", write, checkedBySets, (*Handler).deleteObjects},
		{"PostObject", post, "", permissionCheckedByOperation, checkedBySets, (*Handler).postObject},
		{operationCreateBucket, put, "", write, currentIfAvailable, (*Handler).createBucket},
		{"HeadBucket", head, "", read, currentIfAvailable, (*Handler).headBucket},
		{"DeleteBucket", del, "", admin, current, (*Handler).deleteBucket},
		{"GetBucketLocation", get, "location", read, currentIfAvailable, (*Handler).getBucketLocation},
		{"GetBucketVersioning", get, "versioning", read, current, (*Handler).getBucketVersioning},
		{"PutBucketVersioning", put, "versioning", admin, current, (*Handler).putBucketVersioning},
		{"GetBucketTagging", get, "tagging", read, current, (*Handler).getBucketTagging},
		{"PutBucketTagging", put, "tagging", admin, current, (*Handler).putBucketTagging},
		{"DeleteBucketTagging", del, "tagging", admin, current, (*Handler).deleteBucketTagging},
		{"GetBucketCors", get, "cors", read, current, (*Handler).getBucketCORS},
		{"PutBucketCors", put, "cors", admin, current, (*Handler).putBucketCORS},
		{"DeleteBucketCors", del, "cors", admin, current, (*Handler).deleteBucketCORS},
		{"GetBucketLifecycleConfiguration", get, "lifecycle", read, current, (*Handler).getBucketLifecycle},
		{"PutBucketLifecycleConfiguration", put, "lifecycle", admin, current, (*Handler).putBucketLifecycle},
		{"DeleteBucketLifecycle", del, "lifecycle", admin, current, (*Handler).deleteBucketLifecycle},
		{"GetObjectLockConfiguration", get, "object-lock", read, current, (*Handler).getObjectLockConfiguration},
		{"PutObjectLockConfiguration", put, "object-lock", admin, current, (*Handler).putObjectLockConfiguration},
		{"GetBucketAcl", get, "acl", read, current, (*Handler).getACL},
		{"PutBucketAcl", put, "acl", admin, current, (*Handler).putACL},
		{"GetBucketPolicy", get, "policy", read, current, (*Handler).getBucketPolicy},
		{"GetBucketEncryption", get, "encryption", read, current, (*Handler).getBucketEncryption},
		preflight,
	}
	table.byTarget[targetObject] = []route{
		{operationGetObject, get, "", read, checkedBySets, restartIfDeleted((*Handler).getObject)},
		{"PutObject", put, "", write, checkedBySets, (*Handler).putObject},
		{"HeadObject", head, "", read, checkedBySets, (*Handler).getObject},
		{"DeleteObject", del, "", write, checkedBySets, (*Handler).deleteObject},
		{"CopyObject", methodCopy, "", write, checkedBySets, restartIfDeleted((*Handler).copyObject)},
		{"CreateMultipartUpload", post, "uploads", write, checkedBySets, (*Handler).createMultipartUpload},
		{"UploadPart", put, "uploadId", write, checkedBySets, (*Handler).uploadPart},
		{"UploadPartCopy", methodCopy, "uploadId", write, checkedBySets, restartIfDeleted((*Handler).uploadPartCopy)},
		{"ListParts", get, "uploadId", read, checkedBySets, (*Handler).listParts},
		{operationCompleteUpload, post, "uploadId", write, checkedBySets, (*Handler).completeMultipartUpload},
		{"AbortMultipartUpload", del, "uploadId", write, checkedBySets, (*Handler).abortMultipartUpload},
		{"GetObjectAttributes", get, "attributes", read, checkedBySets, (*Handler).getObjectAttributes},
		{"GetObjectTagging", get, "tagging", read, checkedBySets, (*Handler).getObjectTagging},
		{"PutObjectTagging", put, "tagging", write, checkedBySets, (*Handler).putObjectTagging},
		{"DeleteObjectTagging", del, "tagging", write, checkedBySets, (*Handler).deleteObjectTagging},
		{"GetObjectRetention", get, "retention", read, checkedBySets, (*Handler).getObjectRetention},
		{"PutObjectRetention", put, "retention", write, checkedBySets, (*Handler).putObjectRetention},
		{"GetObjectLegalHold", get, "legal-hold", read, checkedBySets, (*Handler).getObjectLegalHold},
		{"PutObjectLegalHold", put, "legal-hold", write, checkedBySets, (*Handler).putObjectLegalHold},
		{"RestoreObject", post, "restore", write, checkedBySets, (*Handler).restoreObject},
		{"GetObjectAcl", get, "acl", read, checkedBySets, (*Handler).getACL},
		{"PutObjectAcl", put, "acl", write, checkedBySets, (*Handler).putACL},
		preflight,
	}
	return table
}

// methodCopy stands for a PUT with x-amz-copy-source. The space keeps it from being an HTTP method.
const methodCopy = "PUT copy"

// findRoute returns the route of a request whose target has been parsed. A query parameter
// that is no known argument selects an operation, so an unknown one never overwrites an object.
func (t *routeTable) findRoute(r *request) *route {
	target, method, selector := targetObject, r.Method, ""
	if r.bucketName == "" {
		target = targetService
	} else if r.key == "" {
		target = targetBucket
	}
	if method == http.MethodPut && r.Header["X-Amz-Copy-Source"] != nil {
		method = methodCopy
	}
	routes := t.byTarget[target]
	if selectors := listSelectors(r, routes); len(selectors) > 1 {
		return t.unknown
	} else if len(selectors) == 1 {
		selector = selectors[0]
	}
	for index := range routes {
		if routes[index].method == method && routes[index].selector == selector {
			return &routes[index]
		}
	}
	return t.unknown
}

func listSelectors(r *request, routes []route) (selectors []string) {
	if r.Method == http.MethodOptions {
		return nil
	}
	isRead := r.Method == http.MethodGet || r.Method == http.MethodHead
	for name := range r.query {
		if isArgument(name) {
			continue
		}
		// Reads ignore unknown parameters with a value, such as those that defeat caches.
		if !isRead || r.query.Get(name) == "" || slices.ContainsFunc(routes, func(known route) bool { return known.selector == name }) {
			selectors = append(selectors, name)
		}
	}
	return selectors
}

func isArgument(name string) bool {
	switch name {
	case "versionId", "partNumber", "x-id", "prefix", "delimiter", "encoding-type", "max-keys", "marker",
		"continuation-token", "start-after", "fetch-owner", "key-marker", "version-id-marker",
		"max-uploads", "upload-id-marker", "max-parts", "part-number-marker", "max-buckets", "bucket-region",
		"AWSAccessKeyId", "Signature", "Expires", "content-type", "content-md5":
		return true
	}
	return strings.HasPrefix(name, "response-") || strings.HasPrefix(strings.ToLower(name), "x-amz-")
}

func (h *Handler) refuseOperation(r *request) error {
	selectors := listSelectors(r, nil)
	if len(selectors) == 0 {
		return errMethodNotAllowed
	}
	slices.Sort(selectors)
	return errNotImplemented.withMessage("%s with the subresource %q is not implemented.", r.Method, strings.Join(selectors, "&"))
}
