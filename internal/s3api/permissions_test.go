package s3api

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// documentedAccess states docs/procedures/security.md independently of the route table. An operation
// needs the permission of its row, and a key with prefixes can use it as its column says.
var documentedAccess = []struct{ permission, insidePrefix, anyPrefix, noPrefix string }{
	{"read", "GetObject HeadObject GetObjectAttributes GetObjectTagging GetObjectRetention GetObjectLegalHold GetObjectAcl " +
		"ListParts ListObjects ListObjectsV2 ListObjectVersions ListMultipartUploads",
		"ListBuckets HeadBucket GetBucketLocation GetBucketVersioning GetObjectLockConfiguration",
		"GetBucketTagging GetBucketCors GetBucketLifecycleConfiguration GetBucketAcl GetBucketPolicy GetBucketEncryption " +
			"GetBucketNotificationConfiguration GetBucketReplication " +
			"GetBucketPolicyStatus GetPublicAccessBlock GetBucketOwnershipControls"},
	{"append",
		"PutObject PostObject CopyObject DeleteObject DeleteObjects CreateMultipartUpload UploadPart UploadPartCopy " +
			"CompleteMultipartUpload AbortMultipartUpload PutObjectRetention PutObjectLegalHold RestoreObject PutObjectAcl",
		"", ""},
	{"write", "PutObjectTagging DeleteObjectTagging", "", ""},
	{"admin", "", "",
		"CreateBucket DeleteBucket PutBucketVersioning PutBucketTagging DeleteBucketTagging PutBucketCors " +
			"DeleteBucketCors PutBucketLifecycleConfiguration DeleteBucketLifecycle PutObjectLockConfiguration PutBucketAcl " +
			"PutBucketNotificationConfiguration PutBucketReplication DeleteBucketReplication PutBucketEncryption DeleteBucketEncryption " +
			"PutBucketPolicy DeleteBucketPolicy PutPublicAccessBlock DeletePublicAccessBlock PutBucketOwnershipControls DeleteBucketOwnershipControls"},
}

var permissionsByRank = []string{"none", "metrics", "read", "append", "write", "admin"}

func (g *testGateway) addKey(key clustermap.AccessKey) {
	key.Secret = testSecret
	g.commitChange(func(change *settings.Change) { change.PutKey(key) })
}

// isAllowed sends an operation on the object "studio/key", both signed and presigned, with a new key like the given
// one.
func (g *testGateway) isAllowed(t *testing.T, target targetKind, selected *route, key clustermap.AccessKey) bool {
	key.ID = fmt.Sprint("key-", settings.Keys.Count(g.committed.Load()))
	g.addKey(key)
	var outcomes []bool
	for _, isPresigned := range []bool{false, true} {
		g.commitChange(func(change *settings.Change) { // undoes CreateBucket and DeleteBucket
			change.PutBucket(clustermap.Bucket{ID: 1, Name: "videos",
				Versioning: clustermap.VersioningEnabled})
			settings.Buckets.Delete(change, "new-bucket")
		})
		require.NoError(t, g.Sync(t.Context()))
		httpRequest, signer := newRouteRequest(target, selected), auth.NewSigner(key.ID, testSecret, defaultRegion)
		switch {
		case selected.operation == operationPostObject:
			httpRequest = newFormRequest(t, key.ID, testSecret, "key", routeObjectKey)
		case isPresigned:
			signer.Presign(httpRequest, time.Hour, time.Now())
		default:
			signer.Sign(httpRequest, auth.UnsignedPayload, time.Now())
		}
		response := g.sendRequest(httpRequest)
		require.NotContains(t, response.Body.String(), "SignatureDoesNotMatch")
		outcomes = append(outcomes, response.Code != http.StatusForbidden &&
			!strings.Contains(response.Body.String(), "AccessDenied"))
	}
	require.Equal(t, outcomes[0], outcomes[1], selected.operation)
	return outcomes[0]
}

func TestEveryRouteEnforcesItsDocumentedAccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		for target, routes := range gateway.handler.routes.byTarget {
			for _, selected := range routes {
				if selected.method != http.MethodOptions {
					checkRouteAccess(t, gateway, targetKind(target), &selected)
				}
			}
		}
	})
}

func checkRouteAccess(t *testing.T, gateway *testGateway, target targetKind, selected *route) {
	isListed := func(operations string) bool { return slices.Contains(strings.Fields(operations), selected.operation) }
	for _, row := range documentedAccess {
		if !isListed(row.insidePrefix + " " + row.anyPrefix + " " + row.noPrefix) {
			continue
		}
		check := func(expected bool, key clustermap.AccessKey) {
			require.Equal(t, expected, gateway.isAllowed(t, target, selected, key), "%s by %+v", selected.operation,
				key)
		}
		for rank, name := range permissionsByRank {
			permission, err := clustermap.ParsePermission(name)
			require.NoError(t, err)
			check(rank >= slices.Index(permissionsByRank, row.permission), clustermap.AccessKey{Permission: permission})
		}
		const admin = clustermap.PermissionAdmin
		check(!isListed("PutBucketReplication DeleteBucketReplication"), clustermap.AccessKey{Permission: admin, Buckets: []string{"videos", "new-bucket"}})
		check(target == targetService, clustermap.AccessKey{Permission: admin, Buckets: []string{"other"}})
		check(!isListed(row.noPrefix), clustermap.AccessKey{Permission: admin, Prefixes: []string{"first/", "studio/"}})
		check(isListed(row.anyPrefix), clustermap.AccessKey{Permission: admin, Prefixes: []string{"studio/key/"}})
		check(true, clustermap.AccessKey{Permission: admin, ExpiryTime: time.Now().Add(time.Hour)})
		check(false, clustermap.AccessKey{Permission: admin, ExpiryTime: time.Now()})
		return
	}
	t.Errorf("documentedAccess lacks the operation %s", selected.operation)
}

func TestPrefixConfinesCopySourcesAndListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.addKey(clustermap.AccessKey{ID: "studio", Permission: clustermap.PermissionWrite,
			Prefixes: []string{"m/"}})
		for _, key := range []string{"a/secret", "m/own", "m-secret", "z/secret"} {
			gateway.requireSuccess(t, http.MethodPut, "/videos/"+key, "body")
		}
		for _, target := range []string{"/videos/m/copy", gateway.createUpload(t, "/videos/m/copy") + "&partNumber=1"} {
			for source, expectedCode := range map[string]string{"videos/m/own": "", "videos/m-secret": "AccessDenied",
				"videos/m/../a/secret": "NoSuchKey"} {
				response := gateway.sendAs("studio",
					newTestRequest(http.MethodPut, target, "", "X-Amz-Copy-Source", source))
				require.Equal(t, expectedCode, getErrorCode(t, response), source)
			}
		}
		for _, query := range []string{"", "prefix=m", "prefix=&prefix=m/", "versions&prefix=a/"} {
			require.Equal(t, "AccessDenied",
				getErrorCode(t, gateway.sendAs("studio", newTestRequest(http.MethodGet, "/videos?"+query, ""))))
		}
		encodeToken := base64.RawURLEncoding.EncodeToString
		listing := &request{bucket: gateway.GetSettings().GetBucket("videos"), query: url.Values{"prefix": {"m/"}}}
		before, after := gateway.handler.sealResumeKey(listing, "a"), gateway.handler.sealResumeKey(listing, "z")
		for _, query := range []string{
			"marker=a", "marker=" + encodeResumeMarker(before), "marker=" + encodeResumeMarker(after),
			"versions&key-marker=a",
			"list-type=2&continuation-token=" + encodeToken([]byte(resumeTokenPrefix+before)),
			"list-type=2&continuation-token=" + encodeToken([]byte("y")),
		} {
			response := gateway.sendAs("studio", newTestRequest(http.MethodGet, "/videos?prefix=m/&"+query, ""))
			require.Equal(t, http.StatusOK, response.Code)
			require.NotContains(t, response.Body.String(), "secret")
		}
	})
}

func TestAppendKeyNeverDestroysAVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.addKey(clustermap.AccessKey{ID: "ingest", Permission: clustermap.PermissionAppend})
		send := func(method, target, body string, headers ...string) string {
			return gateway.sendAs("ingest", newTestRequest(method, target, body, headers...)).Body.String()
		}
		formatDelete := func(element string) string {
			return "<Delete><Object><Key>" + routeObjectKey + "</Key>" + element + "</Object></Delete>"
		}
		const path = "/videos/" + routeObjectKey
		sendReplacements := func() []string {
			upload := gateway.createUpload(t, path)
			require.Empty(t, send(http.MethodPut, upload+"&partNumber=1", ""))
			return []string{
				send(http.MethodPut, path, "small"),
				send(http.MethodPut, path, strings.Repeat("large", 2<<20)),
				send(http.MethodPut, path, "", "X-Amz-Copy-Source", path+"?versionId=null"),
				gateway.sendRequest(newFormRequest(t, "ingest", testSecret, "key", routeObjectKey)).Body.String(),
				send(http.MethodPost, upload, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>"+
					"<ETag>d41d8cd98f00b204e9800998ecf8427e</ETag></Part></CompleteMultipartUpload>"),
				send(http.MethodDelete, path, ""),
				send(http.MethodPost, "/videos?delete", formatDelete("")),
			}
		}
		require.Empty(t, send(http.MethodPut, path, "master"))
		for _, status := range []string{"", "Enabled", "Suspended"} {
			if status != "" {
				// The gateway's copy of the settings is stale, so the set must decide.
				gateway.commitChange(func(change *settings.Change) {
					versioning := clustermap.Versioning(slices.Index(versioningNames, status))
					change.PutBucket(clustermap.Bucket{ID: 1, Name: "videos", Versioning: versioning})
				})
			}
			for index, response := range sendReplacements() {
				require.Equal(t, status != "Enabled", strings.Contains(response, "<Code>"), "%s %d: %s", status, index,
					response)
				require.Equal(t, status != "Enabled", strings.Contains(response, "AccessDenied"), "%s %d: %s", status,
					index, response)
			}
			require.Contains(t, send(http.MethodDelete, path+"?versionId=null", ""), "AccessDenied")
			require.Contains(t, send(http.MethodPost, "/videos?delete", formatDelete("<VersionId>null</VersionId>")),
				"AccessDenied")
			require.Equal(t, "master", send(http.MethodGet, path+"?versionId=null", ""))
		}
		require.Empty(t, send(http.MethodDelete, "/videos/new", ""))
		require.Empty(t, send(http.MethodPut, "/videos/new", "replaces only a null marker"))
	})
}

func TestConcurrentAppendsStoreOneUnversionedObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount = 16
		gateway, _ := newStorageGateway(t, Config{})
		gateway.addKey(clustermap.AccessKey{ID: "ingest", Permission: clustermap.PermissionAppend})
		statuses := make([]int, writerCount)
		var writers sync.WaitGroup
		for index := range writerCount {
			writers.Go(func() {
				statuses[index] = gateway.sendAs("ingest",
					newTestRequest(http.MethodPut, "/videos/key", fmt.Sprint(index))).Code
			})
		}
		writers.Wait()
		winner := slices.Index(statuses, http.StatusOK)
		require.Equal(t, fmt.Sprint(winner), gateway.requireSuccess(t, http.MethodGet, "/videos/key", "").Body.String())
		require.Equal(t, slices.Repeat([]int{http.StatusForbidden}, writerCount-1),
			slices.Delete(statuses, winner, winner+1))
	})
}

func TestOnlyAdminReleasesALegalHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.enableObjectLock(t)
		version := "/videos/key?versionId=" +
			gateway.requireSuccess(t, http.MethodPut, "/videos/key", "").Header().Get("X-Amz-Version-Id")
		sendAsWriter := func(method, target, body string) string {
			return getErrorCode(t, gateway.sendAs("writer", newTestRequest(method, target, body)))
		}
		require.Empty(t, sendAsWriter(http.MethodPut, version+"&legal-hold", formatLegalHold("ON")))
		require.Equal(t, "AccessDenied", sendAsWriter(http.MethodPut, version+"&legal-hold", formatLegalHold("OFF")))
		require.Equal(t, "AccessDenied", sendAsWriter(http.MethodDelete, version, ""))
		gateway.requireSuccess(t, http.MethodPut, version+"&legal-hold", formatLegalHold("OFF"))
		require.Empty(t, sendAsWriter(http.MethodDelete, version, ""))
	})
}
