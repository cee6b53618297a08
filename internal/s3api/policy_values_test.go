package s3api

import (
	"encoding/base64"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
)

const (
	allowAllActions = allowEveryone + `'Action':'*'`
	bodyETag        = `"841a2d689ad86bd1611447453c22c6fc"` // of "body"
)

func formatBatchDelete(elements string) string {
	return "<Delete><Object><Key>key</Key>" + elements + "</Object></Delete>"
}

func TestVersionIDHasOneSpelling(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.enableObjectLock(t)
		id := g.requireSuccess(t, http.MethodPut, "/videos/key", "body").Header().Get("X-Amz-Version-Id")
		g.commitPolicy(t, allowAllActions, denyEveryone+`'Action':'*','Condition':{'StringEquals':{'s3:VersionId':'`+id+`'}}`)
		version := "/videos/key?versionId=" + strings.ToUpper(id)
		g.requireCode(t, "InvalidArgument", "writer", http.MethodGet, version, "")
		g.requireCode(t, "InvalidArgument", "writer", http.MethodDelete, version, "")
		g.requireCode(t, "InvalidArgument", "writer", http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", version)
		g.requireCode(t, "", "writer", http.MethodPost, "/videos?delete", formatBatchDelete("<VersionId>"+strings.ToUpper(id)+"</VersionId>"))
		g.requireSuccess(t, http.MethodGet, "/videos/key", "")
	})
}

func TestOnlyTheWildcardSatisfiesAWriteOncePolicy(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.commitPolicy(t, allowEveryone+`'Action':'s3:GetObject'`,
			allowEveryone+`'Action':'s3:PutObject','Condition':{'StringEquals':{'s3:if-none-match':'*'}}`)
		g.requireCode(t, "", "", http.MethodPut, "/videos/key", "body", "If-None-Match", `"*"`)
		g.commitPolicy(t, allowEveryone+`'Action':'s3:GetObject'`,
			allowEveryone+`'Action':'s3:PutObject','Condition':{'Null':{'s3:if-none-match':'false'}}`)
		g.requireCode(t, "PreconditionFailed", "", http.MethodPut, "/videos/key", "other", "If-None-Match", "*")
		for _, condition := range []string{`"other"`, ",", `W/*`} {
			g.requireCode(t, accessDenied, "", http.MethodPut, "/videos/key", "other", "If-None-Match", condition)
		}
	})
}

func TestComparingAnETagNeedsTheRightToRead(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.requireSuccess(t, http.MethodPut, "/videos/key", "body")
		g.commitPolicy(t, allowEveryone+`'NotAction':'s3:GetObject'`)
		for _, header := range []string{"If-Match", "If-None-Match"} {
			g.requireCode(t, accessDenied, "", http.MethodPut, "/videos/key", "body", header, bodyETag)
			g.requireCode(t, accessDenied, "", http.MethodPut, "/videos/key", "body", header, bodyETag, "X-Amz-Tagging", "a=b")
			g.requireCode(t, accessDenied, "", http.MethodDelete, "/videos/key", "", header, bodyETag)
		}
		require.Contains(t, g.requireCode(t, "", "", http.MethodPost, "/videos?delete", formatBatchDelete("<ETag>"+bodyETag+"</ETag>")).Body.String(),
			"not authorized to perform s3:GetObject")
		g.requireCode(t, "", "", http.MethodDelete, "/videos/key", "", "If-Match", "*")
		g.requireCode(t, "", "", http.MethodPut, "/videos/key", "body", "If-None-Match", "*")
	})
}

func TestEntryOfABatchDeleteHasItsOwnIfMatch(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.requireSuccess(t, http.MethodPut, "/videos/key", "body")
		g.commitPolicy(t, allowEveryone+`'Action':'s3:GetObject'`,
			allowEveryone+`'Action':'s3:DeleteObject','Condition':{'Null':{'s3:if-match':'false'}}`)
		for _, test := range [][2]string{{"", accessDenied}, {"<ETag>" + bodyETag + "</ETag>", "<Deleted>"}} {
			require.Contains(t, g.requireCode(t, "", "", http.MethodPost, "/videos?delete", formatBatchDelete(test[0])).Body.String(), test[1])
		}
	})
}

func TestTagKeyOfAConditionMatchesInAnyLetterCase(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		for name, statements := range map[string][]string{
			"Allow":        {allowAllActions + `,'Condition':{'StringEquals':{'KEY/Class':'open'}}`},
			"ForAnyValue":  {allowAllActions + `,'Condition':{'ForAnyValue:StringEquals':{'KEY/Class':'open'}}`},
			"ForAllValues": {allowAllActions, denyEveryone + `'Action':'*','Condition':{'ForAllValues:StringEquals':{'KEY/Class':'closed'}}`},
			"negated":      {allowAllActions + `,'Condition':{'StringNotEquals':{'KEY/Class':'closed'}}`},
			"Deny":         {allowAllActions, denyEveryone + `'Action':'*','Condition':{'StringEquals':{'KEY/Class':'closed'}}`},
			"negated Deny": {allowAllActions, denyEveryone + `'Action':'*','Condition':{'StringNotEquals':{'KEY/Class':'open'}}`},
		} {
			commit := func(key string) {
				replaced := strings.ReplaceAll(strings.Join(statements, "\n"), "KEY", key)
				g.commitPolicy(t, strings.Split(replaced, "\n")...)
			}
			for tags, expectedCode := range map[string]string{
				"class=open": "", "class=closed": accessDenied, "Class=open&class=closed": accessDenied, "Class=closed&class=open": accessDenied,
			} {
				t.Log(name, tags)
				g.commitPolicy(t)
				g.requireSuccess(t, http.MethodPut, "/videos/key", "body", "X-Amz-Tagging", tags)
				commit("s3:ExistingObjectTag")
				g.requireCode(t, expectedCode, "", http.MethodGet, "/videos/key", "")
				commit("s3:RequestObjectTag")
				g.requireCode(t, expectedCode, "", http.MethodPut, "/videos/new", "body", "X-Amz-Tagging", tags)
			}
		}
	})
}

func TestPresignedUploadHasAnUnsignedPayload(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.commitPolicy(t, denyEveryone+`'Action':'s3:PutObject','Condition':{'StringEquals':{'s3:x-amz-content-sha256':'UNSIGNED-PAYLOAD'}}`)
		signer := auth.NewSigner("writer", testSecret, defaultRegion)
		presigned := newTestRequest(http.MethodPut, "/videos/key", "body")
		signer.Presign(presigned, time.Hour, time.Now())
		require.Equal(t, accessDenied, getErrorCode(t, g.sendRequest(presigned)))
		signed := newTestRequest(http.MethodPut, "/videos/key", "body")
		signer.Sign(signed, auth.HashPayload([]byte("body")), time.Now())
		require.Equal(t, http.StatusOK, g.sendRequest(signed).Code)
	})
}

func TestPartIsJudgedByTheHeadersOfItsUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, cluster := newStorageGateway(t, Config{})
		cluster.View.Publish(cluster.View.GetMap(), cluster.View.GetSettings().WithRootKeys(generateRootKeys(t)))
		g.activateDefaultKey(t)
		createUpload := func(headers ...string) string {
			created := g.requireSuccess(t, http.MethodPost, "/videos/key?uploads", "", headers...).Body.String()
			return "/videos/key?uploadId=" + regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(created)[1]
		}
		byDefault, byHeader := createUpload(), createUpload(encryptionHeader, "AES256")
		for _, test := range [][3]string{{"false", byDefault, byHeader}, {"true", byHeader, byDefault}} {
			g.commitPolicy(t, denyEveryone+`'Action':'s3:PutObject','Condition':{'Null':{'s3:x-amz-server-side-encryption':'`+test[0]+`'}}`)
			g.requireCode(t, "", "writer", http.MethodPut, test[1]+"&partNumber=1", "body")
			g.requireCode(t, accessDenied, "writer", http.MethodPut, test[2]+"&partNumber=1", "body")
		}
		g.commitPolicy(t, denyEveryone+`'Action':'s3:PutObject','Condition':{'Null':{'s3:x-amz-server-side-encryption':'false'}}`)
		for range 2 { // the second is a client's retry
			g.requireCode(t, "", "writer", http.MethodPost, byDefault,
				"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+bodyETag+"</ETag></Part></CompleteMultipartUpload>")
		}
		for name := range g.requireSuccess(t, http.MethodGet, "/videos/key", "").Header() {
			require.NotContains(t, name, ":")
		}
	})
}

func TestClientCannotChooseAPositionInsideACommonPrefix(t *testing.T) {
	runWithStorage(t, func(t *testing.T, g *testGateway) {
		g.requireSuccess(t, http.MethodPut, "/videos/bob/secret", "body")
		encodeToken := base64.RawURLEncoding.EncodeToString
		for _, position := range []string{
			"list-type=2&continuation-token=" + encodeToken([]byte(resumeTokenPrefix+"bob/s")),
			"marker=" + url.QueryEscape(strings.Repeat(resumeMarkerPadding, maxKeyBytes)+encodeToken([]byte("bob/s"))),
		} {
			g.requireCode(t, "InvalidArgument", "reader", http.MethodGet, "/videos?delimiter=/&"+position, "")
		}
	})
}
