package s3api

import (
	"bytes"
	"fmt"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

// documentedActions states the S3 reference independently of the route table. An operation that
// it lacks needs the action of its own name. Each needs all of its actions.
var documentedActions = map[string]string{
	"ListBuckets": "ListAllMyBuckets", "ListObjects": "ListBucket", "ListObjectsV2": "ListBucket", "HeadBucket": "ListBucket",
	"ListObjectVersions": "ListBucketVersions", "ListMultipartUploads": "ListBucketMultipartUploads", "ListParts": "ListMultipartUploadParts",
	"DeleteObjects": "DeleteObject", "PostObject": "PutObject", "CreateMultipartUpload": "PutObject", "UploadPart": "PutObject",
	"CompleteMultipartUpload": "PutObject", "CopyObject": "PutObject GetObject", "UploadPartCopy": "PutObject GetObject",
	"HeadObject": "GetObject", "GetObjectAttributes": "GetObject GetObjectAttributes",
	"DeleteBucketTagging": "PutBucketTagging", "DeleteBucketCors": "PutBucketCors",
	"GetBucketLifecycleConfiguration": "GetLifecycleConfiguration", "PutBucketLifecycleConfiguration": "PutLifecycleConfiguration",
	"DeleteBucketLifecycle": "PutLifecycleConfiguration", "GetBucketEncryption": "GetEncryptionConfiguration",
	"GetObjectLockConfiguration": "GetBucketObjectLockConfiguration", "PutObjectLockConfiguration": "PutBucketObjectLockConfiguration",
	"GetPublicAccessBlock": "GetBucketPublicAccessBlock", "PutPublicAccessBlock": "PutBucketPublicAccessBlock",
	"DeletePublicAccessBlock": "PutBucketPublicAccessBlock", "DeleteBucketOwnershipControls": "PutBucketOwnershipControls",
	"GetBucketNotificationConfiguration": "GetBucketNotification", "PutBucketNotificationConfiguration": "PutBucketNotification",
	"GetBucketReplication": "GetReplicationConfiguration", "PutBucketReplication": "PutReplicationConfiguration",
	"DeleteBucketReplication": "PutReplicationConfiguration",
	"PutBucketEncryption":     "PutEncryptionConfiguration", "DeleteBucketEncryption": "PutEncryptionConfiguration",
}

// parseTestPolicy takes statements without their braces, and with ' for ". It returns nil for none.
func parseTestPolicy(t testing.TB, statements ...string) *iam.Policy {
	t.Helper()
	if len(statements) == 0 || statements[0] == "" {
		return nil
	}
	policy, err := iam.Parse(strings.ReplaceAll(`{'Version':'2012-10-17','Statement':[{`+strings.Join(statements, "},{")+`}]}`, "'", `"`))
	require.NoError(t, err)
	return policy
}

// principalCase is one kind of principal under one configuration. In its statements, NEEDED stands for an operation's actions.
type principalCase struct {
	name                    string
	key                     clustermap.AccessKey // without a permission, the request is anonymous
	ownPolicy, bucketPolicy string
	// With isSession, the request is that of a session which key has begun, and ownPolicy is the role's.
	isSession     bool
	sessionPolicy string
	lastCommand   settings.Command // follows the start of the session
	isBlocked     bool
	isAllowed     func(operation operationFacts) bool
}

type operationFacts struct{ isOnExistingBucket, needsAdmin, isOnPolicy, isListBuckets bool }

func listPrincipalCases() []principalCase {
	const allow, deny = `'Effect':'Allow','Resource':'*',`, `'Effect':'Deny','Resource':'*',`
	const needed, others, all = `'Action':NEEDED`, `'NotAction':NEEDED`, `'Action':'*'`
	const everyone, named, stranger = `,'Principal':'*'`, `,'Principal':{'AWS':'PRINCIPAL'}`, `,'Principal':{'AWS':'` + iam.UserARNPrefix + `reader'}`
	always, never := func(operationFacts) bool { return true }, func(operationFacts) bool { return false }
	onBucket := func(o operationFacts) bool { return o.isOnExistingBucket }
	none, admin := clustermap.AccessKey{Permission: clustermap.PermissionNone}, clustermap.AccessKey{Permission: clustermap.PermissionAdmin}
	return []principalCase{
		{name: "anonymous", isAllowed: never},
		{name: "anonymous, allowed", bucketPolicy: allow + needed + everyone,
			isAllowed: func(o operationFacts) bool { return o.isOnExistingBucket && !o.needsAdmin }},
		{name: "anonymous, allowed other actions", bucketPolicy: allow + others + everyone, isAllowed: never},
		{name: "anonymous, blocked", bucketPolicy: allow + all + everyone, isBlocked: true, isAllowed: never},
		{name: "anonymous, a key is allowed", bucketPolicy: allow + all + stranger, isAllowed: never},
		{name: "anonymous, denied", bucketPolicy: allow + all + everyone + "},{" + deny + needed + everyone, isAllowed: never},
		{name: "key, allowed by its policy", key: none, ownPolicy: allow + needed, isAllowed: always},
		{name: "key, allowed other actions", key: none, ownPolicy: allow + others, isAllowed: never},
		{name: "key, allowed another bucket", key: none, isAllowed: never,
			ownPolicy: `'Effect':'Allow','Action':'*','Resource':['arn:aws:s3:::other','arn:aws:s3:::other/*']`},
		{name: "key, allowed by the bucket", key: none, bucketPolicy: allow + needed + named, isBlocked: true, isAllowed: onBucket},
		{name: "key, another is allowed", key: none, bucketPolicy: allow + all + stranger, isAllowed: never},
		{name: "key, public bucket", key: none, bucketPolicy: allow + all + everyone, isAllowed: onBucket},
		{name: "key, blocked public bucket", key: none, bucketPolicy: allow + all + everyone, isBlocked: true, isAllowed: never},
		{name: "key, denied by its policy and allowed by the bucket", key: clustermap.AccessKey{Permission: clustermap.PermissionWrite},
			ownPolicy: deny + needed, bucketPolicy: allow + all + named, isAllowed: never},
		{name: "key, allowed by its policy and denied by the bucket", key: none, ownPolicy: allow + all, bucketPolicy: deny + needed + named,
			isAllowed: func(o operationFacts) bool { return !o.isOnExistingBucket }},
		{name: "key of another bucket", key: clustermap.AccessKey{Permission: clustermap.PermissionNone, Buckets: []string{"other"}},
			ownPolicy: allow + all, bucketPolicy: allow + all + named, isAllowed: func(o operationFacts) bool { return o.isListBuckets }},
		{name: "expired key", key: clustermap.AccessKey{Permission: clustermap.PermissionNone, ExpiryTime: time.Now()},
			ownPolicy: allow + all, bucketPolicy: allow + all + everyone, isAllowed: never},
		{name: "session, allowed by its role", isSession: true, key: admin, ownPolicy: allow + needed, isAllowed: always},
		{name: "session, allowed other actions", isSession: true, key: admin, ownPolicy: allow + others, isAllowed: never},
		{name: "session, allowed by the bucket", isSession: true, key: admin, ownPolicy: allow + others, bucketPolicy: allow + needed + named,
			isAllowed: onBucket},
		{name: "session, its issuer is allowed", isSession: true, key: admin, ownPolicy: allow + others, isAllowed: never,
			bucketPolicy: allow + all + `,'Principal':{'AWS':'` + iam.UserARNPrefix + `principal'}`},
		{name: "session, denied by the bucket", isSession: true, key: admin, ownPolicy: allow + all, bucketPolicy: deny + needed + named,
			isAllowed: func(o operationFacts) bool { return !o.isOnExistingBucket }},
		{name: "session with a policy", isSession: true, key: admin, ownPolicy: allow + all, sessionPolicy: allow + needed, isAllowed: always},
		{name: "session with a wider policy", isSession: true, key: admin, ownPolicy: allow + others, sessionPolicy: allow + all, isAllowed: never},
		{name: "session with a narrower policy", isSession: true, key: admin, ownPolicy: allow + all, sessionPolicy: allow + others,
			bucketPolicy: allow + all + named, isAllowed: never},
		{name: "session with a Deny", isSession: true, key: admin, ownPolicy: allow + all, sessionPolicy: allow + all + "},{" + deny + needed, isAllowed: never},
		{name: "session of another bucket's key", isSession: true, key: clustermap.AccessKey{Permission: clustermap.PermissionAdmin, Buckets: []string{"other"}},
			ownPolicy: allow + all, isAllowed: func(o operationFacts) bool { return o.isListBuckets }},
		{name: "session of a removed role", isSession: true, key: admin, ownPolicy: allow + all, lastCommand: settings.RemoveRole{Name: testRole}, isAllowed: never},
		{name: "session of a rotated role", isSession: true, key: admin, ownPolicy: allow + all, lastCommand: settings.RotateRole{Name: testRole}, isAllowed: never},
		{name: "session of a revoked key", isSession: true, key: admin, ownPolicy: allow + all, lastCommand: settings.RevokeKey{ID: "principal"}, isAllowed: never},
		{name: "admin key, denied", key: admin, bucketPolicy: deny + all + everyone,
			isAllowed: func(o operationFacts) bool { return o.isOnPolicy || !o.isOnExistingBucket }},
	}
}

func newAnonymousForm(t *testing.T) *http.Request {
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	require.NoError(t, writer.WriteField("key", routeObjectKey))
	require.NoError(t, writer.WriteField("file", "content"))
	require.NoError(t, writer.Close())
	return newTestRequest(http.MethodPost, "/videos", body.String(), "Content-Type", writer.FormDataContentType())
}

// newValidRequest returns a request that reaches a set or the control group, so that a stale gateway learns of its policies.
func (g *testGateway) newValidRequest(t *testing.T, target targetKind, selected *route) *http.Request {
	httpRequest := newRouteRequest(target, selected)
	if body := map[string]string{
		"PutObjectTagging": formatTagging("a"), "PutObjectRetention": "<Retention/>", "PutObjectLegalHold": formatLegalHold("ON"),
		"RestoreObject":         "<RestoreRequest><Days>1</Days></RestoreRequest>",
		operationCompleteUpload: "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>a</ETag></Part></CompleteMultipartUpload>",
	}[selected.operation]; body != "" {
		httpRequest = newTestRequest(selected.method, httpRequest.URL.String(), body)
	}
	switch selected.selector {
	case "uploadId":
		if httpRequest.URL.RawQuery = strings.Split(g.createUpload(t, "/videos/"+routeObjectKey), "?")[1]; httpRequest.Method == http.MethodPut {
			httpRequest.URL.RawQuery += "&partNumber=1"
		}
	case "list-type":
		httpRequest.URL.RawQuery = "list-type=2"
	case "acl":
		httpRequest.Header.Set("X-Amz-Acl", "private")
	case "attributes":
		httpRequest.Header.Set("X-Amz-Object-Attributes", "ETag")
	}
	return httpRequest
}

// sendAsPrincipal sends the request to a gateway that has missed the bucket's policy.
func (g *testGateway) sendAsPrincipal(t *testing.T, target targetKind, selected *route, test principalCase, actions []string) (isAllowed bool) {
	key := test.key
	key.ID, key.Secret = "principal", testSecret
	arn := map[bool]string{false: iam.UserARNPrefix + key.ID, true: iam.RoleARNPrefix + testRole}[test.isSession]
	expand := strings.NewReplacer("NEEDED", `['s3:`+strings.Join(actions, "','s3:")+`']`, "PRINCIPAL", arn).Replace
	if !test.isSession {
		key.Policy = parseTestPolicy(t, expand(test.ownPolicy))
	}
	putBucket := func(change *settings.Change, access clustermap.BucketAccess) {
		change.PutBucket(clustermap.Bucket{ID: 1, Name: "videos", Versioning: clustermap.VersioningEnabled, Access: access,
			ObjectLock: clustermap.ObjectLock{Enabled: true}})
	}
	g.commitChange(func(change *settings.Change) { // undoes CreateBucket and DeleteBucket
		putBucket(change, clustermap.BucketAccess{})
		settings.Buckets.Delete(change, "new-bucket")
		change.PutKey(key)
	})
	sender := aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: testSecret}
	if test.isSession {
		g.putRole(t, settings.RoleSpec{}, expand(test.ownPolicy))
		require.NoError(t, g.Sync(t.Context()))
		sender = g.requireSession(t, sender, "Policy", parseTestPolicy(t, expand(test.sessionPolicy)).GetText())
	}
	require.NoError(t, g.Sync(t.Context()))
	g.requireSuccess(t, http.MethodPut, "/videos/"+routeObjectKey, "body")
	g.requireSuccess(t, http.MethodPut, "/videos/studio/source", "body")
	httpRequest := g.newValidRequest(t, target, selected)
	g.commitChange(func(change *settings.Change) {
		putBucket(change, clustermap.BucketAccess{Policy: parseTestPolicy(t, expand(test.bucketPolicy)), HasNoPublicAccessBlock: !test.isBlocked})
	})
	if test.lastCommand != nil {
		g.commitCommand(t, test.lastCommand)
	}
	switch isAnonymous := key.Permission == 0; {
	case selected.operation == operationPostObject && isAnonymous:
		httpRequest = newAnonymousForm(t)
	case selected.operation == operationPostObject:
		httpRequest = newFormRequest(t, sender.AccessKeyID, sender.SecretAccessKey, "key", routeObjectKey, "X-Amz-Security-Token", sender.SessionToken)
	case !isAnonymous:
		signRequest(httpRequest, sender)
	}
	response := g.sendRequest(httpRequest)
	require.Less(t, response.Code, http.StatusInternalServerError, "%s: %s", selected.operation, response.Body)
	body := response.Body.String()
	return response.Code != http.StatusForbidden && !strings.Contains(body, accessDenied) && !strings.Contains(body, "InvalidAccessKeyId") ||
		strings.Contains(body, "InvalidObjectState")
}

func TestEveryRouteAgainstEveryKindOfPrincipal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		for target, routes := range gateway.handler.routes.byTarget {
			for _, selected := range routes {
				if selected.method == http.MethodOptions {
					continue
				}
				operation := selected.operation
				actions := strings.Fields(documentedActions[operation])
				if len(actions) == 0 {
					actions = []string{operation}
				}
				facts := operationFacts{isListBuckets: operation == "ListBuckets", isOnPolicy: strings.HasSuffix(operation, "BucketPolicy"),
					needsAdmin: slices.Contains(strings.Fields(documentedAccess[len(documentedAccess)-1].noPrefix), operation)}
				facts.isOnExistingBucket = !facts.isListBuckets && operation != operationCreateBucket
				for _, test := range listPrincipalCases() {
					isOpenToPolicies := operation != "PutBucketReplication" && operation != "DeleteBucketReplication"
					require.Equal(t, test.isAllowed(facts) && isOpenToPolicies, gateway.sendAsPrincipal(t, targetKind(target), &selected, test, actions),
						"%s by %s", operation, test.name)
				}
				checkEachActionIsNeeded(t, gateway, targetKind(target), &selected, actions)
			}
		}
	})
}

func checkEachActionIsNeeded(t *testing.T, gateway *testGateway, target targetKind, selected *route, actions []string) {
	for _, lacking := range actions {
		test := principalCase{key: clustermap.AccessKey{Permission: clustermap.PermissionNone},
			ownPolicy: fmt.Sprintf(`'Effect':'Allow','Resource':'*','NotAction':'s3:%s'`, lacking)}
		require.False(t, gateway.sendAsPrincipal(t, target, selected, test, actions), "%s without %s", selected.operation, lacking)
	}
}
