package auth

import (
	"fmt"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

// Scope says which part of a key's buckets and prefixes an action needs.
type Scope uint8

// The scopes.
const (
	// ScopeObject is Request.Object.
	ScopeObject Scope = iota + 1
	// ScopeListing is every object whose key starts with Request.Object.
	ScopeListing
	// ScopeAnyObject is at least one object of the bucket. Each object must then be authorized by itself.
	ScopeAnyObject
	// ScopeBucket is the whole bucket.
	ScopeBucket
	// ScopeBucketPart is any part of the bucket.
	ScopeBucketPart
	// ScopeCluster is the whole cluster.
	ScopeCluster
	// ScopeClusterPart is any part of any bucket.
	ScopeClusterPart
	// ScopeRole is the role that Request.Object names. The session inherits the key's buckets and prefixes.
	ScopeRole
)

// Action is what a request does. The zero value is denied.
type Action struct {
	// Name is the action in a policy. No policy applies if it is zero.
	Name iam.Action
	// Permission is the lowest permission of a key that allows the action without a policy.
	Permission clustermap.Permission
	Scope      Scope
}

// The actions outside S3.
var (
	Administer = Action{Permission: clustermap.PermissionAdmin, Scope: ScopeCluster}
	// Monitor reads the metrics and the console's page of the cluster.
	Monitor    = Action{Permission: clustermap.PermissionMetrics, Scope: ScopeCluster}
	AssumeRole = Action{Name: iam.AssumeRole, Permission: clustermap.PermissionAdmin, Scope: ScopeRole}
)

// Request is the input of Authorize.
type Request struct {
	Principal      Principal
	Action         Action
	Bucket, Object string
	Context        iam.Context // may be nil if Action has no Name
}

// Decision describes a request that is not denied.
type Decision struct {
	// IsUndetermined means that the result depends on a value that the Context does not know. The request is not allowed yet.
	IsUndetermined bool
	// IsAppendOnly means that the request must not destroy a version's data.
	// Without a policy it is never set: the sets know an append key without being told.
	IsAppendOnly bool
}

// Authorize decides every request, and depends only on its arguments. The first of these rules that applies decides:
//
//  1. A revoked credential, a resource outside the key's buckets and prefixes, or more than append for an append key is denied.
//  2. An admin key may read, replace and delete a bucket's policy.
//  3. A Deny in any policy denies.
//  4. What a session's policy does not allow is denied.
//  5. The key's permission, the principal's policy or the bucket's policy allows. Only the last can
//     allow an unsigned request, and never an action of the admin permission.
//  6. Everything else is denied.
//
// A denial wraps ErrAccessDenied, and names the principal, the action and the resource.
func Authorize(current *settings.Settings, request *Request) (Decision, error) {
	principal, err := request.Principal.resolve(current)
	if err != nil {
		return Decision{}, err
	}
	e := evaluation{request: request, principal: &principal}
	if reason := request.checkLimits(principal.limitingKey); reason != "" {
		return Decision{}, e.newDenial(reason)
	}
	action := request.Action
	if principal.permission == clustermap.PermissionAdmin && action.Name >= iam.GetBucketPolicy && action.Name <= iam.DeleteBucketPolicy {
		return Decision{}, nil
	}
	if bucket := current.GetBucket(request.Bucket); bucket != nil {
		e.bucketPolicy, e.isPublicRestricted = bucket.Access.Policy, bucket.Access.IsPublicRestricted()
	}
	return e.decide()
}

// AuthorizeKey is Authorize for an action without conditions. key may be nil.
func AuthorizeKey(current *settings.Settings, key *clustermap.AccessKey, action Action) error {
	_, err := Authorize(current, &Request{Principal: Principal{Key: key}, Action: action})
	return err
}

// CanSeeBucket reports whether the named bucket is within the principal's limits.
func CanSeeBucket(current *settings.Settings, sender Principal, name string) bool {
	principal, err := sender.resolve(current)
	return err == nil && (principal.limitingKey == nil || includesBucket(principal.limitingKey, name))
}

func includesBucket(key *clustermap.AccessKey, name string) bool {
	return len(key.Buckets) == 0 || slices.Contains(key.Buckets, name)
}

// checkLimits returns the reason why the request is outside the limits of key, or "".
func (r *Request) checkLimits(key *clustermap.AccessKey) string {
	scope := r.Action.Scope
	switch {
	case scope == 0:
		return "no permission allows it"
	case key == nil || scope == ScopeClusterPart || scope == ScopeRole:
		return ""
	case key.Permission == clustermap.PermissionAppend && !key.Permission.Includes(r.Action.Permission):
		// A lifecycle rule, or a tag that one matches, would destroy versions for it.
		return fmt.Sprintf("access key %s lacks the %s permission, and no policy widens an append key", key.ID, r.Action.Permission)
	case !includesBucket(key, r.Bucket):
		return fmt.Sprintf("access key %s is limited to the buckets %s", key.ID, strings.Join(key.Buckets, ", "))
	case len(key.Prefixes) == 0 || scope == ScopeBucketPart || scope == ScopeAnyObject:
		return ""
	case (scope == ScopeObject || scope == ScopeListing) &&
		slices.ContainsFunc(key.Prefixes, func(prefix string) bool { return strings.HasPrefix(r.Object, prefix) }):
		return ""
	}
	return fmt.Sprintf("access key %s is limited to the prefixes %q", key.ID, key.Prefixes)
}

func (r *Request) formatResource() string {
	switch r.Action.Scope {
	case ScopeObject:
		return iam.S3ARNPrefix + r.Bucket + "/" + r.Object
	case ScopeAnyObject:
		return iam.S3ARNPrefix + r.Bucket + "/*"
	case ScopeRole:
		return iam.RoleARNPrefix + r.Object
	case ScopeCluster, ScopeClusterPart:
		return iam.S3ARNPrefix + "*"
	}
	return iam.S3ARNPrefix + r.Bucket
}

type evaluation struct {
	request            *Request
	principal          *entitlements
	bucketPolicy       *iam.Policy
	isPublicRestricted bool
}

// evaluatePolicies returns the result of each policy, and whether any may deny the destruction of a version.
func (e *evaluation) evaluatePolicies() (own, ofBucket, ofSession iam.Result, isAppendOnly bool) {
	action, principal := e.request.Action, e.principal
	if action.Name == 0 || principal.policy == nil && e.bucketPolicy == nil { // A role always has a policy.
		return own, ofBucket, ofSession, false
	}
	request := iam.Request{Principal: principal.Principal, Action: action.Name, Resource: e.request.formatResource(),
		Context: e.request.Context, IsForAnyObject: action.Scope == ScopeAnyObject, IgnoresPublic: e.isPublicRestricted}
	own, ofSession = principal.policy.Evaluate(&request), principal.sessionPolicy.Evaluate(&request)
	request.IgnoresAllows = own.Allow == iam.Matched || principal.permission.Includes(action.Permission)
	ofBucket = e.bucketPolicy.Evaluate(&request)
	if action.Name == iam.PutObject || action.Name == iam.DeleteObject || action.Name == iam.DeleteObjectVersion {
		request.Action = iam.DestroyVersion
		isAppendOnly = principal.limitingKey != nil && principal.limitingKey.Permission == clustermap.PermissionAppend ||
			max(principal.policy.Evaluate(&request).Deny, e.bucketPolicy.Evaluate(&request).Deny, principal.sessionPolicy.Evaluate(&request).Deny) != iam.NoMatch
	}
	return own, ofBucket, ofSession, isAppendOnly
}

func (e *evaluation) decide() (Decision, error) {
	action, principal := e.request.Action, e.principal
	own, ofBucket, ofSession, isAppendOnly := e.evaluatePolicies()
	if principal.sessionPolicy == nil || action.Name == 0 {
		ofSession.Allow = iam.Matched
	}
	allow := max(own.Allow, ofBucket.Allow)
	if principal.permission.Includes(action.Permission) {
		allow = iam.Matched
	}
	switch {
	case own.Deny == iam.Matched:
		return Decision{}, e.newDenial("statement " + own.DenyingStatement + " of its own policy denies it")
	case ofSession.Deny == iam.Matched:
		return Decision{}, e.newDenial("statement " + ofSession.DenyingStatement + " of the session's policy denies it")
	case ofBucket.Deny == iam.Matched && !principal.IsAnonymous():
		return Decision{}, e.newDenial("statement " + ofBucket.DenyingStatement + " of the bucket's policy denies it")
	case principal.IsAnonymous() && (ofBucket.Deny == iam.Matched || allow == iam.NoMatch || e.isPublicRestricted ||
		action.Permission == clustermap.PermissionAdmin):
		// One reason for all cases does not reveal whether the bucket exists.
		return Decision{}, e.newDenial("the request is not signed, and the bucket's policy and public access block do not allow that")
	case allow == iam.NoMatch && action.Name == 0:
		return Decision{}, e.newDenial("it lacks the " + action.Permission.String() + " permission")
	case allow == iam.NoMatch && principal.permission == clustermap.PermissionNone:
		return Decision{}, e.newDenial("no policy allows it")
	case allow == iam.NoMatch:
		return Decision{}, e.newDenial("no policy allows it, and it lacks the " + action.Permission.String() + " permission")
	case ofSession.Allow == iam.NoMatch:
		return Decision{}, e.newDenial("the session's policy does not allow it")
	}
	isUndetermined := min(allow, ofSession.Allow) == iam.Undetermined || max(own.Deny, ofBucket.Deny, ofSession.Deny) == iam.Undetermined
	return Decision{IsUndetermined: isUndetermined, IsAppendOnly: isAppendOnly}, nil
}

func (e *evaluation) newDenial(reason string) error {
	if e.request.Action.Name == 0 {
		return fmt.Errorf("%w: %s is not authorized: %s", ErrAccessDenied, e.principal.FormatARN(), reason)
	}
	return fmt.Errorf("%w: %s is not authorized to perform %s on %s: %s", ErrAccessDenied, e.principal.FormatARN(),
		e.request.Action.Name, e.request.formatResource(), reason)
}
