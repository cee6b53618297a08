package s3api

import (
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// scope says to which objects a key needs access.
type scope uint8

const (
	// scopeObject is the object that the request names.
	scopeObject scope = iota + 1
	// scopeListing is every object under the request's prefix parameter.
	scopeListing
	// scopeBucket is the whole bucket.
	scopeBucket
	// scopeBucketPart is any part of the bucket.
	scopeBucketPart
	// scopeClusterPart is any part of any bucket.
	scopeClusterPart
	// scopePublic needs no key.
	scopePublic
)

// action is what an operation needs of its key. The route table gives one to each operation. The zero value is denied.
type action struct {
	permission clustermap.Permission
	scope      scope
}

var (
	readObject = action{clustermap.PermissionRead, scopeObject}
	// appendObject may still replace or delete a null version, or be an argument short of needing more:
	//   - the key's owner refuses to destroy a version for an append key when it applies the write;
	//   - an operation authorizes such an argument, or a second object, with authorizeObject.
	appendObject = action{clustermap.PermissionAppend, scopeObject}
	writeObject  = action{clustermap.PermissionWrite, scopeObject}
	// appendEntries authorizes each object of the request's body by itself.
	appendEntries = action{clustermap.PermissionAppend, scopeBucketPart}
	listObjects   = action{clustermap.PermissionRead, scopeListing}
	// probeBucket reveals nothing about other prefixes. Clients need it before they transfer objects.
	probeBucket = action{clustermap.PermissionRead, scopeBucketPart}
	// ensureBucket is a CreateBucket, which needs manageBucket unless the bucket exists.
	ensureBucket = action{clustermap.PermissionAppend, scopeBucketPart}
	readBucket   = action{clustermap.PermissionRead, scopeBucket}
	manageBucket = action{clustermap.PermissionAdmin, scopeBucket}
	// listOwnBuckets shows only the buckets that the key may probe.
	listOwnBuckets = action{clustermap.PermissionRead, scopeClusterPart}
	public         = action{scope: scopePublic}
)

func (r *request) authorizeAction(required action) error {
	switch key := r.identity.Key; required.scope {
	case scopeObject:
		return r.authorizeObject(r.key, required.permission)
	case scopeListing:
		return r.authorizeObject(r.query.Get("prefix"), required.permission)
	case scopeBucket:
		return auth.Authorize(key, r.bucketName, required.permission)
	case scopeBucketPart:
		return auth.AuthorizePart(key, r.bucketName, required.permission)
	case scopeClusterPart:
		return auth.CheckPermission(key, required.permission)
	}
	return errAccessDenied.withMessage("No permission allows %s.", r.route.operation)
}

// authorizeObject checks permission on an object of the request's bucket.
func (r *request) authorizeObject(objectKey string, permission clustermap.Permission) error {
	return auth.AuthorizePrefix(r.identity.Key, r.bucketName, objectKey, permission)
}
