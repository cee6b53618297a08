package s3api

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	allowEveryone = `'Effect':'Allow','Principal':'*','Resource':['arn:aws:s3:::videos','arn:aws:s3:::videos/*'],`
	denyEveryone  = `'Effect':'Deny','Principal':'*','Resource':['arn:aws:s3:::videos','arn:aws:s3:::videos/*'],`
	accessDenied  = "AccessDenied"
)

// commitPolicy replaces the policy of the bucket videos as another node would, and removes its public access block.
func (g *testGateway) commitPolicy(t *testing.T, statements ...string) {
	policy := parseTestPolicy(t, statements...)
	g.commitChange(func(change *settings.Change) {
		bucket := *change.GetBucket("videos")
		bucket.Access = clustermap.BucketAccess{Policy: policy, HasNoPublicAccessBlock: true}
		change.PutBucket(bucket)
	})
}

// requireCode sends a request, which is unsigned if keyID is empty.
func (g *testGateway) requireCode(t *testing.T, expectedCode, keyID, method, target, body string, headers ...string) *httptest.ResponseRecorder {
	t.Helper()
	var response *httptest.ResponseRecorder
	if httpRequest := newTestRequest(method, target, body, headers...); keyID == "" {
		response = g.sendRequest(httpRequest)
	} else {
		response = g.sendAs(keyID, httpRequest)
	}
	require.Equal(t, expectedCode, getErrorCode(t, response), "%s %s %q: %s", method, target, headers, response.Body)
	return response
}

func runWithStorage(t *testing.T, test func(*testing.T, *testGateway)) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		test(t, gateway)
	})
}

func formatTagging(value string) string {
	return "<Tagging><TagSet><Tag><Key>class</Key><Value>" + value + "</Value></Tag></TagSet></Tagging>"
}

func TestStaleGatewayFollowsEachChangeOfAPolicyWithoutTheControlGroup(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.requireSuccess(t, http.MethodPut, "/videos/key", "body")
		g.handler.cluster = clusterWithoutControlGroup{g}
		for _, operation := range [][2]string{{http.MethodGet, "/videos/key"}, {http.MethodGet, "/videos"}, {http.MethodPut, "/videos/new"}} {
			g.commitPolicy(t, allowEveryone+`'Action':'*'`)
			g.requireCode(t, "", "", operation[0], operation[1], "")
			g.commitPolicy(t)
			g.requireCode(t, accessDenied, "", operation[0], operation[1], "")
			for _, test := range [][2]string{{`'Effect':'Deny','Action':'*','Resource':'*'`, accessDenied}, {"", ""}} {
				g.commitChange(func(change *settings.Change) {
					require.NoError(t, settings.SetKeyPolicy{ID: "writer", Policy: parseTestPolicy(t, test[0])}.Apply(change))
				})
				g.requireCode(t, test[1], "writer", operation[0], operation[1], "")
			}
		}
		g.syncErr = context.DeadlineExceeded
		g.requireCode(t, "ServiceUnavailable", "", http.MethodGet, "/videos/key", "")
		g.commitChange(func(change *settings.Change) { change.SetBucketFrozen("videos", false) })
		g.requireCode(t, "", "writer", http.MethodGet, "/videos/key", "") // no other change of the bucket needs a confirmation
	})
}

// callbackReader calls callback at its first Read, and is empty.
type callbackReader func()

func (callback callbackReader) Read([]byte) (int, error) {
	callback()
	return 0, io.EOF
}

func TestUploadIsAuthorizedAgainAtItsCommit(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		for _, size := range []int{10, 100 << 10, 9 << 20} {
			content := strings.Repeat("a", size)
			sendUpload := func(key string, change func()) string {
				g.commitPolicy(t)
				g.addKey(clustermap.AccessKey{ID: "writer", Permission: clustermap.PermissionWrite})
				require.NoError(t, g.Sync(t.Context()))
				httpRequest := newTestRequest(http.MethodPut, "/videos/"+key, content)
				httpRequest.Body = io.NopCloser(io.MultiReader(callbackReader(change), httpRequest.Body))
				return getErrorCode(t, g.sendAs("writer", httpRequest))
			}
			require.Empty(t, sendUpload("kept", func() { g.commitPolicy(t, denyEveryone+`'Action':'s3:DeleteObject'`) }))
			require.Equal(t, content, g.requireSuccess(t, http.MethodGet, "/videos/kept", "").Body.String())
			require.Equal(t, accessDenied, sendUpload("denied", func() { g.commitPolicy(t, denyEveryone+`'Action':'s3:PutObject'`) }))
			require.Equal(t, "InvalidAccessKeyId", sendUpload("denied", func() {
				g.commitChange(func(change *settings.Change) {
					change.PutKey(clustermap.AccessKey{ID: "writer", Secret: "of a later key", Permission: clustermap.PermissionWrite})
				})
			}))
			g.requireCode(t, "NoSuchKey", "admin", http.MethodGet, "/videos/denied", "")
		}
	})
}

func TestOldVersionsNeedTheirOwnActions(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.enableObjectLock(t)
		versionID := g.requireSuccess(t, http.MethodPut, "/videos/key", "old").Header().Get("X-Amz-Version-Id")
		version := "/videos/key?versionId=" + versionID
		g.commitPolicy(t, allowEveryone+`'NotAction':'s3:*Version*'`)
		g.requireCode(t, "", "", http.MethodPut, "/videos/key", "new")
		for _, suffix := range []string{"", "&tagging", "&acl", "&attributes"} {
			g.requireCode(t, accessDenied, "", http.MethodGet, version+suffix, "", "X-Amz-Object-Attributes", "ETag")
		}
		g.requireCode(t, accessDenied, "", http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", version)
		g.requireCode(t, accessDenied, "", http.MethodPut, version+"&tagging", formatTagging("a"))
		g.requireCode(t, accessDenied, "", http.MethodDelete, version, "")
		for _, method := range []string{http.MethodGet, http.MethodDelete} {
			g.requireCode(t, accessDenied, "", method, version+"&versionId=", "")
			g.requireCode(t, "InvalidArgument", "", method, "/videos/key?versionId=&versionId="+versionID, "")
		}
		batch := "<Delete><Object><Key>key</Key><VersionId>" + versionID + "</VersionId></Object></Delete>"
		require.Contains(t, g.requireCode(t, "", "", http.MethodPost, "/videos?delete", batch).Body.String(),
			"anonymous is not authorized to perform s3:DeleteObjectVersion on arn:aws:s3:::videos/key")
		g.commitPolicy(t, allowEveryone+`'Action':'s3:*Version'`)
		g.requireCode(t, "", "", http.MethodGet, version, "")
		require.Contains(t, g.requireCode(t, "", "", http.MethodPost, "/videos?delete", batch).Body.String(), "<Deleted>")
	})
}

func TestOnlyTheRightToListRevealsAMissingKey(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.enableObjectLock(t)
		g.requireSuccess(t, http.MethodPut, "/videos/open/key", "body", "X-Amz-Tagging", "class=a")
		g.requireSuccess(t, http.MethodDelete, "/videos/hidden", "")
		listOpen := allowEveryone + `'Action':'s3:ListBucket','Condition':{'StringLike':{'s3:prefix':'open/*'}}`
		g.commitPolicy(t, listOpen, allowEveryone+`'Action':'s3:GetObject'`)
		require.Empty(t, g.requireCode(t, "", "", http.MethodGet, "/videos/open/key", "").Header().Get("X-Amz-Tagging-Count"))
		g.requireCode(t, "InvalidRequest", "", http.MethodGet, "/videos/open/key?response-content-type=text/html", "")
		g.requireCode(t, "NoSuchKey", "", http.MethodGet, "/videos/open/missing", "")
		for _, target := range []string{"/videos/missing", "/videos/hidden", "/videos", "/videos?prefix=&prefix=open/", "/no-such-bucket/key"} {
			require.Empty(t, g.requireCode(t, accessDenied, "", http.MethodGet, target, "").Header().Get("X-Amz-Delete-Marker"))
		}
		g.commitPolicy(t, listOpen)
		g.requireCode(t, "NoSuchKey", "", http.MethodGet, "/videos/open/missing", "")
		require.NotContains(t, g.requireCode(t, accessDenied, "", http.MethodGet, "/videos/open/key", "").Header(), "ETag")
	})
}

// hookedCluster calls hook before each read of the settings.
type hookedCluster struct {
	*testGateway
	hook func()
}

func (c hookedCluster) GetSettings() *settings.Settings {
	c.hook()
	return c.testGateway.GetSettings()
}

func TestConditionOnStoredTagsHoldsWhenTheUpdateIsApplied(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.commitPolicy(t, allowEveryone+`'Action':['s3:GetObject','s3:PutObjectTagging'],'Condition':{'StringEquals':{'s3:ExistingObjectTag/class':'open'}}`)
		other := &testGateway{handler: NewHandler(Config{Cluster: g, Objects: g.handler.objects})}
		allowedCount := 0
		// The competing update runs at each point at which the gateway reads its settings, and at last after the request.
		for point, isAfterRequest := 1, false; !isAfterRequest; point++ {
			other.requireSuccess(t, http.MethodPut, "/videos/key", "body", "X-Amz-Tagging", "class=open")
			remainingCalls := point
			g.handler.cluster = hookedCluster{g, func() {
				if remainingCalls--; remainingCalls == 0 {
					other.requireSuccess(t, http.MethodPut, "/videos/key?tagging", formatTagging("secret"))
				}
			}}
			code := getErrorCode(t, g.sendRequest(newTestRequest(http.MethodPut, "/videos/key?tagging", formatTagging("open"))))
			if isAfterRequest = remainingCalls > 0; code == "" {
				allowedCount++
			}
			require.Equal(t, isAfterRequest, code == "", "point %d: %s", point, code)
			if !isAfterRequest {
				other.requireCode(t, accessDenied, "", http.MethodGet, "/videos/key", "")
			}
		}
		require.Equal(t, 1, allowedCount)
		other.requireCode(t, "", "", http.MethodGet, "/videos/key", "")
	})
}

func TestAttributesOfANewVersionAreAuthorized(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.enableObjectLock(t)
		formatDate := func(days int) string { return time.Now().AddDate(0, 0, days).UTC().Format(time.RFC3339) }
		lockFor := func(days int) []string {
			return []string{lockModeHeader, "GOVERNANCE", retainUntilHeader, formatDate(days)}
		}
		g.requireSuccess(t, http.MethodPut, "/videos/tagged", "body", "X-Amz-Tagging", "class=open")
		g.commitPolicy(t, allowEveryone+`'Action':['s3:PutObject','s3:GetObject']`)
		for _, headers := range [][]string{lockFor(1), {legalHoldHeader, "ON"}, {"X-Amz-Tagging", "a=b"}} {
			g.requireCode(t, accessDenied, "", http.MethodPut, "/videos/key", "", headers...)
			g.requireCode(t, accessDenied, "", http.MethodPost, "/videos/key?uploads", "", headers...)
		}
		g.requireCode(t, accessDenied, "", http.MethodPut, "/videos/key", "", "X-Amz-Copy-Source", "videos/tagged")
		g.requireCode(t, "", "", http.MethodPut, "/videos/key", "", "X-Amz-Copy-Source", "videos/tagged", "X-Amz-Tagging-Directive", "REPLACE")

		g.commitPolicy(t, denyEveryone+`'Action':'s3:PutObjectRetention','Condition':{'NumericGreaterThan':{'s3:object-lock-remaining-retention-days':30}}`,
			denyEveryone+`'Action':'s3:PutObject*','Condition':{'StringEquals':{'s3:RequestObjectTag/class':'open'}}`,
			denyEveryone+`'Action':'s3:PutObject','Condition':{'StringLike':{'s3:x-amz-copy-source':'videos/key'}}`)
		for days, expectedCode := range map[int]string{30: "", 31: accessDenied} {
			g.requireCode(t, expectedCode, "writer", http.MethodPut, "/videos/key", "", lockFor(days)...)
			g.requireCode(t, expectedCode, "writer", http.MethodPut, "/videos/key?retention",
				"<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>"+formatDate(days)+"</RetainUntilDate></Retention>")
		}
		g.requireCode(t, accessDenied, "writer", http.MethodPut, "/videos/key?x-amz-tagging=%2563lass%3Dopen", "")
		g.requireCode(t, accessDenied, "writer", http.MethodPut, "/videos/key?tagging", formatTagging("open"))
		g.requireCode(t, accessDenied, "writer", http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", "videos/tagged", "X-Amz-Tagging", "class=other")
		g.requireCode(t, accessDenied, "writer", http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", "/videos%2F%6Bey")
		require.Equal(t, accessDenied, getErrorCode(t, g.sendRequest(
			newFormRequest(t, "writer", testSecret, "key", routeObjectKey, "tagging", formatTagging("open")))))
	})
}

func TestPolicyDecidesAboutBypassAndDestruction(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.addKey(clustermap.AccessKey{ID: "ingest", Permission: clustermap.PermissionAppend})
		g.commitPolicy(t, allowEveryone+`'Action':'*'`)
		g.requireCode(t, "", "", http.MethodPut, "/videos/key", "first")
		g.requireCode(t, "", "", http.MethodPut, "/videos/key", "second")
		g.requireCode(t, accessDenied, "ingest", http.MethodPut, "/videos/key", "no policy lets an append key destroy")
		g.commitPolicy(t, allowEveryone+`'Action':'*'`, denyEveryone+`'Action':'poolstore:DestroyVersion'`)
		g.requireCode(t, "", "", http.MethodPut, "/videos/new", "")
		for _, keyID := range []string{"", "admin"} {
			g.requireCode(t, accessDenied, keyID, http.MethodPut, "/videos/key", "")
			g.requireCode(t, accessDenied, keyID, http.MethodDelete, "/videos/key", "")
		}

		g.commitPolicy(t)
		g.enableObjectLock(t)
		version := "/videos/locked?versionId=" + g.requireSuccess(t, http.MethodPut, "/videos/locked", "", lockModeHeader, "GOVERNANCE",
			retainUntilHeader, time.Now().Add(time.Hour).UTC().Format(time.RFC3339)).Header().Get("X-Amz-Version-Id")
		g.commitPolicy(t, denyEveryone+`'Action':'s3:BypassGovernanceRetention'`)
		g.requireCode(t, accessDenied, "admin", http.MethodDelete, version, "", "X-Amz-Bypass-Governance-Retention", "true")
		g.commitPolicy(t, strings.Replace(allowEveryone, `'*'`, `{'AWS':'arn:aws:iam::000000000000:user/writer'}`, 1)+`'Action':'s3:BypassGovernanceRetention'`)
		g.requireCode(t, "", "writer", http.MethodDelete, version, "", "X-Amz-Bypass-Governance-Retention", "true")
	})
}

func TestOnlyTrustedProxiesDescribeTheClient(t *testing.T) {
	gateway := newTestGateway(Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}})
	gateway.commitPolicy(t, allowEveryone+`'Action':'s3:GetBucketLocation',
		'Condition':{'IpAddress':{'aws:SourceIp':'198.51.100.0/24'},'Bool':{'aws:SecureTransport':true}}`)
	for _, test := range []struct {
		peer, forwardedFor, scheme string
		hasTLS, isAllowed          bool
	}{
		{"198.51.100.1:1", "", "", true, true},
		{"[::ffff:198.51.100.1]:1", "203.0.113.1", "http", true, true},
		{"198.51.100.1:1", "198.51.100.1", "https", false, false},
		{"203.0.113.1:1", "198.51.100.1", "https", true, false},
		{"10.0.0.1:1", "198.51.100.1", "HTTPS", false, true},
		{"10.0.0.1:1", "203.0.113.1, 198.51.100.1:443,10.0.0.2", "https", false, true},
		{"10.0.0.1:1", "198.51.100.1, 203.0.113.1", "https", false, false},
		{"10.0.0.1:1", "198.51.100.1, unknown", "https", false, false},
		{"10.0.0.1:1", "198.51.100.1", "https, http", true, false},
		{"10.0.0.1:1", "198.51.100.1", "", true, false},
		{"10.0.0.1:1", "", "https", true, false}, // the proxy is its own client
	} {
		httpRequest := newTestRequest(http.MethodGet, "/videos?location", "", "X-Forwarded-For", test.forwardedFor, "X-Forwarded-Proto", test.scheme)
		if httpRequest.RemoteAddr = test.peer; test.hasTLS {
			httpRequest.TLS = &tls.ConnectionState{Version: tls.VersionTLS13}
		}
		require.Equal(t, test.isAllowed, gateway.sendRequest(httpRequest).Code == http.StatusOK, "%+v", test)
	}
}

func TestUnlistedProxyAdmitsOnlyTheClientsThatThePolicyAdmits(t *testing.T) {
	gateway := newTestGateway(Config{})
	gateway.commitPolicy(t, allowEveryone+`'Action':'s3:GetBucketLocation','Condition':{'IpAddress':{'aws:SourceIp':'10.0.0.0/8'},
		'Bool':{'aws:SecureTransport':true}}`)
	for _, test := range []struct {
		peer, forwardedFor string
		expectedStatus     int
	}{
		{"10.0.0.1:1", "10.1.1.1", http.StatusOK},
		{"10.0.0.1:1", "203.0.113.1", http.StatusForbidden},
		{"10.0.0.1:1", "10.1.1.1, 203.0.113.1", http.StatusForbidden},
		{"192.168.0.1:1", "10.1.1.1", http.StatusForbidden},
	} {
		httpRequest := newTestRequest(http.MethodGet, "/videos?location", "", "X-Forwarded-For", test.forwardedFor)
		httpRequest.RemoteAddr, httpRequest.TLS = test.peer, &tls.ConnectionState{Version: tls.VersionTLS13}
		response := gateway.sendRequest(httpRequest)
		require.Equal(t, test.expectedStatus, response.Code, "%+v: %s", test, response.Body)
	}
}

func TestPublicAccessBlockAndOwnershipControls(t *testing.T) {
	g := newTestGateway(Config{})
	policy := parseTestPolicy(t, allowEveryone+`'Action':'s3:GetBucketLocation'`).GetText()
	readSetting := func(selector string) string {
		return g.requireSuccess(t, http.MethodGet, "/videos?"+selector, "").Body.String()
	}
	require.Equal(t, 4, strings.Count(readSetting("publicAccessBlock"), "true"))
	require.Contains(t, g.requireCode(t, accessDenied, "admin", http.MethodPut, "/videos?policy", policy).Body.String(), "public-access allow videos")
	g.requireSuccess(t, http.MethodDelete, "/videos?publicAccessBlock", "")
	g.requireCode(t, "NoSuchPublicAccessBlockConfiguration", "admin", http.MethodGet, "/videos?publicAccessBlock", "")
	g.requireCode(t, "MalformedPolicy", "admin", http.MethodPut, "/videos?policy", strings.Replace(policy, `"*"`, `{"AWS":"arn:aws:iam::000000000000:user/typo"}`, 1))
	g.requireCode(t, "MalformedPolicy", "admin", http.MethodPut, "/other?policy", policy)
	g.requireCode(t, "EntityTooLarge", "admin", http.MethodPut, "/videos?policy", policy+strings.Repeat(" ", 1<<20))
	g.requireSuccess(t, http.MethodPut, "/videos?policy", policy)
	require.Equal(t, policy, readSetting("policy"))
	require.Contains(t, readSetting("policyStatus"), "<IsPublic>true</IsPublic>")
	g.requireCode(t, "", "", http.MethodGet, "/videos?location", "", "X-Amz-Expected-Bucket-Owner", "000000000000")
	g.requireSuccess(t, http.MethodPut, "/videos?publicAccessBlock",
		"<PublicAccessBlockConfiguration><RestrictPublicBuckets>true</RestrictPublicBuckets></PublicAccessBlockConfiguration>")
	g.requireCode(t, accessDenied, "", http.MethodGet, "/videos?location", "")

	require.Contains(t, readSetting("ownershipControls"), ownershipEnforced)
	g.requireSuccess(t, http.MethodDelete, "/videos?ownershipControls", "")
	g.requireCode(t, "OwnershipControlsNotFoundError", "admin", http.MethodGet, "/videos?ownershipControls", "")
	for ownership, expectedCode := range map[string]string{"ObjectWriter": "NotImplemented", ownershipEnforced: ""} {
		g.requireCode(t, expectedCode, "admin", http.MethodPut, "/videos?ownershipControls",
			"<OwnershipControls><Rule><ObjectOwnership>"+ownership+"</ObjectOwnership></Rule></OwnershipControls>")
	}
	require.Contains(t, readSetting("ownershipControls"), ownershipEnforced)
}

func TestPublicPageDoesNotShareTheOriginOfTheConsole(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.commitPolicy(t, allowEveryone+`'Action':'s3:GetObject'`)
		for contentType, isIsolated := range map[string]bool{
			"text/html": true, "image/svg+xml": true, "video/a+xml": true, "video/mp4, text/html": true, "": true, "video/mp4": false,
		} {
			g.requireSuccess(t, http.MethodPut, "/videos/page", "<script></script>", "Content-Type", contentType)
			policy := g.requireCode(t, "", "", http.MethodGet, "/videos/page", "").Header().Get("Content-Security-Policy")
			require.Equal(t, isIsolated, strings.HasPrefix(policy, "sandbox "), contentType)
			require.NotContains(t, policy, "allow-same-origin")
		}
	})
}

func TestAnonymousUploadCannotClaimSignedChunks(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.commitPolicy(t, allowEveryone+`'Action':'s3:PutObject'`)
		for _, suffix := range []string{"", "-TRAILER"} {
			g.requireCode(t, "InvalidArgument", "", http.MethodPut, "/videos/key", "0;chunk-signature=00\r\n\r\n",
				"X-Amz-Content-Sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"+suffix, "X-Amz-Decoded-Content-Length", "0")
		}
	})
}
