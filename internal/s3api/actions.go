package s3api

import (
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
)

// action is what an operation needs of its principal. The route table gives one to each operation. The zero value is denied.
type action struct {
	auth.Action
	// byVersionID, unless zero, replaces Action if the request names a version.
	byVersionID auth.Action
	// hasAttributes means that the operation must pass the tags and locks that it stores to authorizeAttributes.
	hasAttributes bool
	// isPublic needs no credential and no policy.
	isPublic bool
}

func newAction(name iam.Action, permission clustermap.Permission, scope auth.Scope) action {
	return action{Action: auth.Action{Name: name, Permission: permission, Scope: scope}}
}

func readObject(name iam.Action) action {
	return newAction(name, clustermap.PermissionRead, auth.ScopeObject)
}

// appendObject may still replace or delete a null version. The key's owner refuses that if the request is append-only.
func appendObject(name iam.Action) action {
	return newAction(name, clustermap.PermissionAppend, auth.ScopeObject)
}

func writeObject(name iam.Action) action {
	return newAction(name, clustermap.PermissionWrite, auth.ScopeObject)
}

func listObjects(name iam.Action) action {
	return newAction(name, clustermap.PermissionRead, auth.ScopeListing)
}

// probeBucket reveals nothing about other prefixes. Clients need it before they transfer objects.
func probeBucket(name iam.Action) action {
	return newAction(name, clustermap.PermissionRead, auth.ScopeBucketPart)
}

func readBucket(name iam.Action) action {
	return newAction(name, clustermap.PermissionRead, auth.ScopeBucket)
}

func manageBucket(name iam.Action) action {
	return newAction(name, clustermap.PermissionAdmin, auth.ScopeBucket)
}

func (a action) orVersion(name iam.Action) action {
	a.byVersionID = a.Action
	a.byVersionID.Name = name
	return a
}

func (a action) withAttributes() action {
	a.hasAttributes = true
	return a
}

func (a *action) selectAction(versionID string) auth.Action {
	if versionID != "" && a.byVersionID.Name != 0 {
		return a.byVersionID
	}
	return a.Action
}

var (
	readVersion  = readObject(iam.GetObject).orVersion(iam.GetObjectVersion)
	readTags     = readObject(iam.GetObjectTagging).orVersion(iam.GetObjectVersionTagging)
	createObject = appendObject(iam.PutObject).withAttributes()
	// continueUpload stores no attributes of its own.
	continueUpload = appendObject(iam.PutObject)
	deleteVersion  = action{Action: appendObject(iam.DeleteObject).Action, byVersionID: writeObject(iam.DeleteObjectVersion).Action}
	// deleteEntries authorizes each object of the request's body by itself.
	deleteEntries = newAction(iam.DeleteObject, clustermap.PermissionAppend, auth.ScopeAnyObject)
	// ensureBucket is a CreateBucket, which needs manageBucket unless the bucket exists.
	ensureBucket = newAction(iam.CreateBucket, clustermap.PermissionAppend, auth.ScopeBucketPart)
	// listOwnBuckets shows only the buckets within the key's limits.
	listOwnBuckets = newAction(iam.ListAllMyBuckets, clustermap.PermissionRead, auth.ScopeClusterPart)
	// anySigned is for the reply that an operation is not implemented.
	anySigned        = newAction(0, clustermap.PermissionNone, auth.ScopeClusterPart)
	bypassGovernance = newAction(iam.BypassGovernanceRetention, clustermap.PermissionAdmin, auth.ScopeObject)
	releaseLegalHold = newAction(iam.PutObjectLegalHold, clustermap.PermissionAdmin, auth.ScopeObject)
	public           = action{isPublic: true}
)
