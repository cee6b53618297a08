package s3api

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/iam"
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
	// checkedBySets: the erasure sets check the principal, the bucket and the revisions of their policies against their own settings.
	checkedBySets consistency = iota
	// current: the gateway fetches the settings from the control group first.
	current
	// applied is current for a read of settings that the sets enforce. It also needs every set to have applied them.
	applied
	// currentIfAvailable is for the operations that clients send before they transfer objects.
	currentIfAvailable
)

// The operations that shared code treats specially.
const (
	operationGetObject      = "GetObject"
	operationPutObject      = "PutObject"
	operationUploadPart     = "UploadPart"
	operationListObjects    = "ListObjects"
	operationCompleteUpload = "CompleteMultipartUpload"
	operationPostObject     = "PostObject"
	operationCreateBucket   = "CreateBucket"
)

type route struct {
	operation   string
	method      string
	selector    string // the query parameter that selects the operation; "" for the default
	action      action
	consistency consistency
	serve       func(*Handler, *request) error
}

type routeTable struct {
	byTarget [targetObject + 1][]route
	unknown  *route
}

// newRouteTable returns every operation, with the action that its principal must be allowed.
func newRouteTable() routeTable {
	const get, head, put, post, del = http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost,
		http.MethodDelete
	preflight := route{"Preflight", http.MethodOptions, "", public, checkedBySets, (*Handler).answerPreflight}
	table := routeTable{unknown: &route{"Unknown", "", "", anySigned, checkedBySets, (*Handler).refuseOperation}}
	table.byTarget[targetService] = []route{{"ListBuckets", get, "", listOwnBuckets, currentIfAvailable,
		(*Handler).listBuckets}}
	table.byTarget[targetBucket] = []route{
		{operationListObjects, get, "", listObjects(iam.ListBucket), checkedBySets, (*Handler).listObjectsV1},
		{"ListObjectsV2", get, "list-type", listObjects(iam.ListBucket), checkedBySets, (*Handler).listObjectsV2},
		{"ListObjectVersions", get, "versions", listObjects(iam.ListBucketVersions), checkedBySets, (*Handler).listObjectVersions},
		{"ListMultipartUploads", get, "uploads", listObjects(iam.ListBucketMultipartUploads), checkedBySets, (*Handler).listMultipartUploads},
		{"DeleteObjects", post, "delete", deleteEntries, checkedBySets, (*Handler).deleteObjects},
		{operationPostObject, post, "", createObject, checkedBySets, (*Handler).postObject},
		{operationCreateBucket, put, "", ensureBucket, currentIfAvailable, (*Handler).createBucket},
		{"HeadBucket", head, "", probeBucket(iam.ListBucket), currentIfAvailable, (*Handler).headBucket},
		{"DeleteBucket", del, "", manageBucket(iam.DeleteBucket), current, (*Handler).deleteBucket},
		{"GetBucketLocation", get, "location", probeBucket(iam.GetBucketLocation), currentIfAvailable, (*Handler).getBucketLocation},
		{"GetBucketVersioning", get, "versioning", probeBucket(iam.GetBucketVersioning), applied, (*Handler).getBucketVersioning},
		{"PutBucketVersioning", put, "versioning", manageBucket(iam.PutBucketVersioning), current, (*Handler).putBucketVersioning},
		{"GetBucketTagging", get, "tagging", readBucket(iam.GetBucketTagging), current, (*Handler).getBucketTagging},
		{"PutBucketTagging", put, "tagging", manageBucket(iam.PutBucketTagging), current, (*Handler).putBucketTagging},
		{"DeleteBucketTagging", del, "tagging", manageBucket(iam.PutBucketTagging), current, (*Handler).deleteBucketTagging},
		{"GetBucketCors", get, "cors", readBucket(iam.GetBucketCORS), applied, (*Handler).getBucketCORS},
		{"PutBucketCors", put, "cors", manageBucket(iam.PutBucketCORS), current, (*Handler).putBucketCORS},
		{"DeleteBucketCors", del, "cors", manageBucket(iam.PutBucketCORS), current, (*Handler).deleteBucketCORS},
		{"GetBucketLifecycleConfiguration", get, "lifecycle", readBucket(iam.GetLifecycleConfiguration), applied, (*Handler).getBucketLifecycle},
		{"PutBucketLifecycleConfiguration", put, "lifecycle", manageBucket(iam.PutLifecycleConfiguration), current,
			(*Handler).putBucketLifecycle},
		{"DeleteBucketLifecycle", del, "lifecycle", manageBucket(iam.PutLifecycleConfiguration), current, (*Handler).deleteBucketLifecycle},
		{"GetObjectLockConfiguration", get, "object-lock", probeBucket(iam.GetBucketObjectLockConfiguration), applied,
			(*Handler).getObjectLockConfiguration},
		{"PutObjectLockConfiguration", put, "object-lock", manageBucket(iam.PutBucketObjectLockConfiguration), current,
			(*Handler).putObjectLockConfiguration},
		{"GetBucketNotificationConfiguration", get, "notification", readBucket(iam.GetBucketNotification), applied,
			(*Handler).getBucketNotification},
		{"PutBucketNotificationConfiguration", put, "notification", manageBucket(iam.PutBucketNotification), current,
			(*Handler).putBucketNotification},
		{"GetBucketReplication", get, "replication", readBucket(iam.GetReplicationConfiguration), applied, (*Handler).getBucketReplication},
		{"PutBucketReplication", put, "replication", manageBucket(iam.PutReplicationConfiguration), current, (*Handler).putBucketReplication},
		{"DeleteBucketReplication", del, "replication", manageBucket(iam.PutReplicationConfiguration), current,
			(*Handler).deleteBucketReplication},
		{"GetBucketAcl", get, "acl", readBucket(iam.GetBucketACL), current, (*Handler).getACL},
		{"PutBucketAcl", put, "acl", manageBucket(iam.PutBucketACL), current, (*Handler).putACL},
		{"GetBucketPolicy", get, "policy", readBucket(iam.GetBucketPolicy), applied, (*Handler).getBucketPolicy},
		{"PutBucketPolicy", put, "policy", manageBucket(iam.PutBucketPolicy), current, (*Handler).putBucketPolicy},
		{"DeleteBucketPolicy", del, "policy", manageBucket(iam.DeleteBucketPolicy), current, (*Handler).deleteBucketPolicy},
		{"GetBucketPolicyStatus", get, "policyStatus", readBucket(iam.GetBucketPolicyStatus), applied, (*Handler).getBucketPolicyStatus},
		{"GetPublicAccessBlock", get, "publicAccessBlock", readBucket(iam.GetBucketPublicAccessBlock), applied, (*Handler).getPublicAccessBlock},
		{"PutPublicAccessBlock", put, "publicAccessBlock", manageBucket(iam.PutBucketPublicAccessBlock), current,
			(*Handler).putPublicAccessBlock},
		{"DeletePublicAccessBlock", del, "publicAccessBlock", manageBucket(iam.PutBucketPublicAccessBlock), current,
			(*Handler).deletePublicAccessBlock},
		{"GetBucketOwnershipControls", get, "ownershipControls", readBucket(iam.GetBucketOwnershipControls), applied,
			(*Handler).getOwnershipControls},
		{"PutBucketOwnershipControls", put, "ownershipControls", manageBucket(iam.PutBucketOwnershipControls), current,
			(*Handler).putOwnershipControls},
		{"DeleteBucketOwnershipControls", del, "ownershipControls", manageBucket(iam.PutBucketOwnershipControls), current,
			(*Handler).deleteOwnershipControls},
		{"GetBucketEncryption", get, "encryption", readBucket(iam.GetEncryptionConfiguration), applied, (*Handler).getBucketEncryption},
		{"PutBucketEncryption", put, "encryption", manageBucket(iam.PutEncryptionConfiguration), current, (*Handler).putBucketEncryption},
		{"DeleteBucketEncryption", del, "encryption", manageBucket(iam.PutEncryptionConfiguration), current, (*Handler).deleteBucketEncryption},
		preflight,
	}
	table.byTarget[targetObject] = []route{
		{operationGetObject, get, "", readVersion, checkedBySets, restartIfDeleted((*Handler).getObject)},
		{operationPutObject, put, "", createObject, checkedBySets, (*Handler).putObject},
		{"HeadObject", head, "", readVersion, checkedBySets, (*Handler).getObject},
		{"DeleteObject", del, "", deleteVersion, checkedBySets, (*Handler).deleteObject},
		{"CopyObject", methodCopy, "", createObject, checkedBySets, restartIfDeleted((*Handler).copyObject)},
		{"CreateMultipartUpload", post, "uploads", createObject, checkedBySets, (*Handler).createMultipartUpload},
		{operationUploadPart, put, "uploadId", continueUpload, checkedBySets, (*Handler).uploadPart},
		{"UploadPartCopy", methodCopy, "uploadId", continueUpload, checkedBySets,
			restartIfDeleted((*Handler).uploadPartCopy)},
		{"ListParts", get, "uploadId", readObject(iam.ListMultipartUploadParts), checkedBySets, (*Handler).listParts},
		{operationCompleteUpload, post, "uploadId", continueUpload, checkedBySets, (*Handler).completeMultipartUpload},
		{"AbortMultipartUpload", del, "uploadId", appendObject(iam.AbortMultipartUpload), checkedBySets, (*Handler).abortMultipartUpload},
		{"GetObjectAttributes", get, "attributes", readVersion, checkedBySets, (*Handler).getObjectAttributes},
		{"GetObjectTagging", get, "tagging", readTags, checkedBySets, (*Handler).getObjectTagging},
		{"PutObjectTagging", put, "tagging", writeObject(iam.PutObjectTagging).orVersion(iam.PutObjectVersionTagging).withAttributes(), checkedBySets,
			(*Handler).putObjectTagging},
		{"DeleteObjectTagging", del, "tagging", writeObject(iam.DeleteObjectTagging).orVersion(iam.DeleteObjectVersionTagging), checkedBySets,
			(*Handler).deleteObjectTagging},
		{"GetObjectRetention", get, "retention", readObject(iam.GetObjectRetention), checkedBySets, (*Handler).getObjectRetention},
		{"PutObjectRetention", put, "retention", appendObject(iam.PutObjectRetention).withAttributes(), checkedBySets,
			(*Handler).putObjectRetention},
		{"GetObjectLegalHold", get, "legal-hold", readObject(iam.GetObjectLegalHold), checkedBySets, (*Handler).getObjectLegalHold},
		{"PutObjectLegalHold", put, "legal-hold", appendObject(iam.PutObjectLegalHold).withAttributes(), checkedBySets,
			(*Handler).putObjectLegalHold},
		{"RestoreObject", post, "restore", appendObject(iam.RestoreObject), checkedBySets, (*Handler).restoreObject},
		{"GetObjectAcl", get, "acl", readObject(iam.GetObjectACL).orVersion(iam.GetObjectVersionACL), checkedBySets, (*Handler).getACL},
		{"PutObjectAcl", put, "acl", appendObject(iam.PutObjectACL).orVersion(iam.PutObjectVersionACL), checkedBySets, (*Handler).putACL},
		preflight,
	}
	return table
}

// ListRoutes returns the name of each operation of S3 and STS.
func ListRoutes() []string {
	names := slices.Collect(maps.Keys(newSTSRoutes()))
	for _, routes := range newRouteTable().byTarget {
		for _, listed := range routes {
			names = append(names, listed.operation)
		}
	}
	return names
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
	if method == http.MethodPut && hasCopySource(r) {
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

// hasCopySource includes the query, whose parameters become headers only after authentication.
func hasCopySource(r *request) bool {
	const name = "X-Amz-Copy-Source"
	for parameter := range r.query {
		if strings.EqualFold(parameter, name) {
			return true
		}
	}
	return r.Header[name] != nil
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
		"AWSAccessKeyId", "Signature", "Expires":
		return true
	}
	return strings.HasPrefix(name, "response-") || auth.IsHeaderParameter(name)
}

func (h *Handler) refuseOperation(r *request) error {
	selectors := listSelectors(r, nil)
	if len(selectors) == 0 {
		return errMethodNotAllowed
	}
	slices.Sort(selectors)
	return errNotImplemented.withMessage("%s with the subresource %q is not implemented.", r.Method, strings.Join(selectors, "&"))
}
