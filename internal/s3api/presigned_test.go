package s3api

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"net/http"
	"net/url"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// presignV2 returns the SigV2 parameters for a request. canonicalTail holds the x-amz-* lines and the resource.
func presignV2(keyID, method, canonicalTail string) string {
	expiry := strconv.FormatInt(time.Now().Add(time.Hour).Unix(), 10)
	return url.Values{
		"AWSAccessKeyId": {keyID}, "Expires": {expiry}, "Signature": {signV2(method + "\n\n\n" + expiry + "\n" + canonicalTail)},
	}.Encode()
}

func signV2(stringToSign string) string {
	mac := hmac.New(sha1.New, []byte(testSecret))
	mac.Write([]byte(stringToSign))
	return base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// sendPresigned returns the error code of a request with a SigV4 presigned URL.
func (g *testGateway) sendPresigned(t *testing.T, keyID string, httpRequest *http.Request) string {
	auth.NewSigner(keyID, testSecret, defaultRegion).Presign(httpRequest, time.Hour, time.Now())
	return getErrorCode(t, g.sendRequest(httpRequest))
}

func (g *testGateway) readObject(t *testing.T, path string) string {
	t.Helper()
	return g.requireSuccess(t, http.MethodGet, path, "").Body.String()
}

func TestCopySourceInTheQueryCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/master", "master")
		const source = "x-amz-copy-source=videos%2Fmaster"

		target := "/videos/v2?" + source + "&" + presignV2("writer", "PUT", "x-amz-copy-source:videos/master\n/videos/v2")
		require.Empty(t, getErrorCode(t, gateway.sendRequest(newTestRequest(http.MethodPut, target, ""))))
		require.Empty(t, gateway.sendPresigned(t, "writer", newTestRequest(http.MethodPut, "/videos/v4?X-Amz-Copy-Source=videos/master", "")))
		gateway.requireSuccess(t, http.MethodPut, "/videos/header?"+source, "")
		require.Empty(t, gateway.sendPresigned(t, "writer",
			newTestRequest(http.MethodPut, "/videos/master?x-amz-metadata-directive=REPLACE&"+source, "")))
		for _, key := range []string{"v2", "v4", "header", "master"} {
			require.Equal(t, "master", gateway.readObject(t, "/videos/"+key), key)
		}

		upload := gateway.createUpload(t, "/videos/joined")
		require.Empty(t, gateway.sendPresigned(t, "writer", newTestRequest(http.MethodPut, upload+"&partNumber=1&"+source, "")))
		require.Contains(t, gateway.readObject(t, upload), "<Size>6</Size>")
	})
}

func TestCopySourceInTheQueryIsSignedAndAuthorized(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.addKey(clustermap.AccessKey{ID: "studio", Permission: clustermap.PermissionWrite, Prefixes: []string{"own"}})
		gateway.requireSuccess(t, http.MethodPut, "/videos/secret", "secret")
		gateway.requireSuccess(t, http.MethodPut, "/videos/own", "own")
		const target = "/videos/own?x-amz-copy-source=videos/secret"
		require.Equal(t, "AccessDenied", gateway.sendPresigned(t, "studio", newTestRequest(http.MethodPut, target, "")))

		date := formatHTTPTime(time.Now())
		for _, extended := range []*http.Request{
			newTestRequest(http.MethodPut, target+"&"+presignV2("admin", "PUT", "/videos/own"), ""),
			newTestRequest(http.MethodPut, target, "", "Date", date, "Authorization", "AWS admin:"+signV2("PUT\n\n\n"+date+"\n/videos/own")),
		} {
			require.Equal(t, "SignatureDoesNotMatch", getErrorCode(t, gateway.sendRequest(extended)))
		}
		require.Equal(t, "own", gateway.readObject(t, "/videos/own"))
	})
}

func TestListBucketsRefusesAnotherServicesSessionToken(t *testing.T) {
	gateway := newTestGateway(Config{})
	require.Equal(t, "InvalidToken", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, "/", "", "X-Amz-Security-Token", "token")))
	require.Equal(t, "InvalidToken", gateway.sendPresigned(t, "admin", newTestRequest(http.MethodGet, "/?X-Amz-Security-Token=token", "")))
}

func TestSigV2URLCannotBeRegrouped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "shared")
		gateway.requireSuccess(t, http.MethodPut, "/videos?versioning", configurationExamples[0].document)
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "latest")

		signature := "&" + presignV2("reader", "GET", "/videos/key?response-content-disposition=R&D&versionId=null")
		const signed = "/videos/key?response-content-disposition=R%26D"
		require.Equal(t, "shared", gateway.sendRequest(newTestRequest(http.MethodGet, signed+"&versionId=null"+signature, "")).Body.String())
		for _, altered := range []string{"%26versionId%3Dnull", "&versionId=null&response-Content-Type=text/html"} {
			require.Equal(t, "InvalidArgument",
				getErrorCode(t, gateway.sendRequest(newTestRequest(http.MethodGet, signed+altered+signature, ""))), altered)
		}

		// The altered URL hides the copy source in the value of the preceding line.
		signature = "&" + presignV2("writer", "PUT", "x-amz-checksum-mode:ENABLED\nx-amz-copy-source:videos/key\n/videos/copy")
		altered := "/videos/copy?x-amz-checksum-mode=ENABLED%0Ax-amz-copy-source:videos/key" + signature
		require.Equal(t, "InvalidArgument", getErrorCode(t, gateway.sendRequest(newTestRequest(http.MethodPut, altered, "forged"))))
	})
}

func TestSigV2SignsEveryContentType(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		date := formatHTTPTime(time.Now())
		send := func(query string, contentTypes ...string) string {
			httpRequest := newTestRequest(http.MethodPut, "/videos/key"+query, "body", "Date", date,
				"Authorization", "AWS admin:"+signV2("PUT\n\nimage/png\n"+date+"\n/videos/key"))
			httpRequest.Header["Content-Type"] = contentTypes
			return getErrorCode(t, gateway.sendRequest(httpRequest))
		}
		require.Empty(t, send("", "image/png"))
		require.Equal(t, "SignatureDoesNotMatch", send("", "image/png", "text/html"))
		require.Equal(t, "SignatureDoesNotMatch", send("?content-type=image/png&Content-Type=text/html"))
		require.Equal(t, "SignatureDoesNotMatch", send("?Content-Type=image/png&content-type=text/html"))
	})
}

func TestSigV2URLMaySignATrimmedHeaderParameter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		sendPut := func(signedValue, parameter string, headerValues ...string) string {
			signature := presignV2("writer", "PUT", "x-amz-meta-a:"+signedValue+"\n/videos/key")
			request := newTestRequest(http.MethodPut, "/videos/key?x-amz-meta-a="+url.QueryEscape(parameter)+"&"+signature, "")
			for _, value := range headerValues {
				request.Header.Add("X-Amz-Meta-A", value)
			}
			return getErrorCode(t, gateway.sendRequest(request))
		}
		require.Equal(t, "SignatureDoesNotMatch", sendPut("b c", "b  c"))
		require.Empty(t, sendPut(" b ", " b "))
		require.Empty(t, sendPut("b", " b ", "b"))
		require.Empty(t, sendPut("b", " b "))
		header := map[string][]string(gateway.requireSuccess(t, http.MethodHead, "/videos/key", "").Header())
		require.Equal(t, []string{"b"}, header["x-amz-meta-a"], "unsigned spaces must not be stored")
	})
}
