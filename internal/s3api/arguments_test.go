package s3api

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

const oldDate = "Sat, 01 Jan 2000 00:00:00 GMT"

func formatCompleteDocument(partBodies map[int]string, numbers ...int) string {
	var document strings.Builder
	for _, number := range numbers {
		fmt.Fprintf(&document, "<Part><PartNumber>%d</PartNumber><ETag>%x</ETag></Part>", number, md5.Sum([]byte(partBodies[number])))
	}
	return "<CompleteMultipartUpload>" + document.String() + "</CompleteMultipartUpload>"
}

// writeFixture has the object /videos/key, and an upload of that key with one part.
type writeFixture struct {
	*testGateway
	upload, completeDocument string
}

func newWriteFixture(t *testing.T) writeFixture {
	gateway, _ := newStorageGateway(t, Config{})
	gateway.requireSuccess(t, http.MethodPut, "/videos/key", "master", "X-Amz-Tagging", "state=final")
	gateway.requireSuccess(t, http.MethodPut, "/videos/source", "source")
	upload := gateway.createUpload(t, "/videos/key")
	gateway.requireSuccess(t, http.MethodPut, upload+"&partNumber=1", "part")
	return writeFixture{gateway, upload, formatCompleteDocument(map[int]string{1: "part"}, 1)}
}

func (f writeFixture) requireUnchanged(t *testing.T) {
	t.Helper()
	require.Equal(t, "master", f.readObject(t, "/videos/key"))
	require.Contains(t, f.readObject(t, "/videos/key?tagging"), "final")
	require.Contains(t, f.readObject(t, f.upload), "<Size>4</Size>")
	require.Equal(t, 1, strings.Count(f.readObject(t, "/videos?uploads"), "<Upload>"))
	f.requireSuccess(t, http.MethodHead, "/other", "")
}

func TestWritesRefuseParametersOfOtherOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newWriteFixture(t)
		for _, test := range []struct{ method, target, body string }{
			{"DELETE", "/videos/key?partNumber=2", ""},
			{"DELETE", "/videos/key?versionId=null&versionId=other", ""},
			{"DELETE", "/videos/key?partNumber=", ""},
			{"DELETE", "/videos/key?prefix=a", ""},
			{"DELETE", "/videos/key?tagging&partNumber=1", ""},
			{"DELETE", "/other/?versionId=null", ""},
			{"DELETE", "/other?prefix=a", ""},
			{"DELETE", fixture.upload + "&partNumber=1", ""},
			{"PUT", "/videos/key?Expires=1", "body"},
			{"PUT", fixture.upload + "&partNumber=1&partNumber=2", "other"},
			{"PUT", fixture.upload + "&partNumber=1&versionId=null", "other"},
			{"POST", "/videos/key?uploads&versionId=null", ""},
			{"POST", fixture.upload + "&partNumber=1", fixture.completeDocument},
			{"POST", "/videos?delete&versionId=null", "<Delete><Object><Key>key</Key></Object></Delete>"},
			{"POST", "/videos?delete&encoding-type=url", "<Delete><Object><Key>key</Key></Object></Delete>"},
		} {
			require.Equal(t, "InvalidArgument", getErrorCode(t, fixture.sendAsAdmin(test.method, test.target, test.body)), test)
			fixture.requireUnchanged(t)
		}
	})
}

func TestWritesRefuseHeadersThatTheyCannotHonor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newWriteFixture(t)
		const copyTarget, batch = "/videos/key?x-amz-copy-source=videos/source", "<Delete><Object><Key>key</Key></Object></Delete>"
		part := fixture.upload + "&partNumber=1"
		for _, test := range []struct{ method, target, body, name, value, expectedCode string }{
			{"PUT", "/videos/key", "xyz", "Content-Range", "bytes 6-8/9", "NotImplemented"},
			{"PUT", part, "xyz", "Content-Range", "bytes 6-8/9", "NotImplemented"},
			{"DELETE", "/videos/key", "", "Range", "bytes=0-1", "NotImplemented"},
			{"PUT", "/videos/key", "xyz", "If-Unmodified-Since", oldDate, "NotImplemented"},
			{"DELETE", "/videos/key", "", "If-Unmodified-Since", oldDate, "NotImplemented"},
			{"PUT", "/videos/key", "xyz", "X-Amz-If-Match-Size", "1", "NotImplemented"},
			{"POST", "/videos/key?uploads", "", "If-None-Match", "*", "NotImplemented"},
			{"PUT", part, "xyz", "If-None-Match", "*", "NotImplemented"},
			{"DELETE", fixture.upload, "", "If-Match", "other", "NotImplemented"},
			{"POST", "/videos?delete", batch, "If-Match", "other", "NotImplemented"},
			{"DELETE", "/videos/key?tagging", "", "If-Match", "other", "NotImplemented"},
			{"DELETE", "/other", "", "If-Unmodified-Since", oldDate, "NotImplemented"},
			{"PUT", "/videos/key", "xyz", "If-Match", "", "InvalidArgument"},
			{"PUT", "/videos/key", "xyz", "If-None-Match", ",", "InvalidArgument"},
			{"DELETE", "/videos/key", "", "If-Match", "", "InvalidArgument"},
			{"DELETE", "/videos/key", "", "X-Amz-If-Match-Size", "", "InvalidArgument"},
			{"DELETE", fixture.upload, "", "X-Amz-If-Match-Initiated-Time", "", "InvalidArgument"},
			{"POST", fixture.upload, fixture.completeDocument, "If-Match", "", "InvalidArgument"},
			{"POST", fixture.upload, fixture.completeDocument, "X-Amz-Mp-Object-Size", "", "InvalidArgument"},
			{"PUT", copyTarget, "", "X-Amz-Copy-Source-If-Match", "", "InvalidArgument"},
			{"PUT", copyTarget, "", "X-Amz-Copy-Source-If-Unmodified-Since", "2000-01-01", "InvalidArgument"},
			{"PUT", copyTarget, "", "X-Amz-Copy-Source-Range", "bytes=0-1", "NotImplemented"},
			{"PUT", copyTarget, "", "X-Amz-Copy-Source-Version-Id", "other", "NotImplemented"},
			{"PUT", copyTarget, "", "X-Amz-Checksum-Crc32", "AAAAAQ==", "NotImplemented"},
			{"PUT", copyTarget, "body", "Content-Type", "text/plain", "InvalidRequest"},
			{"PUT", "/videos/key", "", "X-Amz-Copy-Source-Range", "bytes=0-1", "NotImplemented"},
			{"PUT", "/videos/key", "xyz", "Content-Range", "bytes 0-2/9", "NotImplemented"},
			{"PUT", "/videos/key?tagging", emptyTagging, "X-Amz-Storage-Class", "COLD", "NotImplemented"},
			{"PUT", "/videos/key?tagging", emptyTagging, "X-Amz-Meta-Late", "1", "NotImplemented"},
			{"PUT", "/created", "", lockModeHeader, "COMPLIANCE", "NotImplemented"},
			{"PUT", "/videos/key", "", "X-Amz-Rename-Source", "videos/source", "NotImplemented"},
			{"PUT", "/videos/key", "xyz", "X-Amz-Checksum-Crc16", "AAA=", "NotImplemented"},
			{"DELETE", "/videos/key", "", "X-Amz-Version-Id", "other", "NotImplemented"},
			{"DELETE", "/videos/key?tagging", "", "X-Amz-Tagging", "other=1", "NotImplemented"},
			{"PUT", "/videos/key?tagging", emptyTagging, legalHoldHeader, "ON", "NotImplemented"},
			{"PUT", "/videos?tagging", emptyTagging, "X-Amz-Bucket-Object-Lock-Enabled", "true", "NotImplemented"},
			{"PUT", "/created", "", "X-Amz-Bucket-Namespace", "account-regional", "NotImplemented"},
			{"POST", "/videos/key?uploads", "", "X-Amz-Checksum-Crc32", "AAAAAQ==", "NotImplemented"},
			{"POST", fixture.upload, fixture.completeDocument, "X-Amz-Trailer", "x-amz-checksum-crc32", "NotImplemented"},
			{"POST", fixture.upload, fixture.completeDocument, "X-Amz-Checksum-Type", "COMPOSITE", "BadDigest"},
			{"POST", fixture.upload, fixture.completeDocument, "X-Amz-Meta-Late", "1", "InvalidArgument"},
			{"PUT", part, "xyz", "X-Amz-Tagging", "late=1", "InvalidArgument"},
			{"PUT", "/videos/key?acl", "<AccessControlPolicy/>", "X-Amz-Acl", "private", "AccessControlListNotSupported"},
			{"POST", "/videos/key?restore", "<RestoreRequest><Days>1</Days><OutputLocation><S3/></OutputLocation></RestoreRequest>",
				"Content-Type", "text/xml", "NotImplemented"},
		} {
			response := fixture.sendAsAdmin(test.method, test.target, test.body, test.name, test.value)
			require.Equal(t, test.expectedCode, getErrorCode(t, response), test)
			if strings.HasPrefix(test.name, "X-Amz-") {
				path, query, _ := strings.Cut(test.target, "?")
				target := path + "?" + query + "&" + strings.ToLower(test.name) + "=" + url.QueryEscape(test.value)
				require.Equal(t, test.expectedCode, fixture.sendPresigned(t, "admin", newTestRequest(test.method, target, test.body)), test)
			}
			fixture.requireUnchanged(t)
		}
	})
}

func TestWritesHonorEveryValueOfAHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newWriteFixture(t)
		etag := fmt.Sprintf(`"%x"`, md5.Sum([]byte("master")))
		for _, test := range []struct {
			target, name string
			values       []string
			expectedCode string
		}{
			{"/videos/key", "If-None-Match", []string{`"other"`, etag}, "PreconditionFailed"},
			{"/videos/key", "If-None-Match", []string{"W/" + etag}, "PreconditionFailed"},
			{"/videos/key", "Content-Md5", []string{"1B2M2Y8AsgTpgAmY7PhCfg==", "AAAAAAAAAAAAAAAAAAAAAA=="}, "InvalidArgument"},
			{"/videos/key", legalHoldHeader, []string{"OFF", "ON"}, "InvalidArgument"},
			{"/videos/key?x-amz-tagging=a", "X-Amz-Tagging", []string{"b"}, "InvalidArgument"},
			{"/videos/key?x-amz-copy-source=videos/source", "X-Amz-Copy-Source", []string{"videos/other"}, "InvalidArgument"},
		} {
			httpRequest := newTestRequest(http.MethodPut, test.target, "")
			httpRequest.Header[test.name] = test.values
			require.Equal(t, test.expectedCode, getErrorCode(t, fixture.sendAs("admin", httpRequest)), test)
			fixture.requireUnchanged(t)
		}
	})
}

// minio-go repeats the headers of CreateMultipartUpload when it completes a copy.
func TestUploadRequestsMayRepeatTheUploadsAttributes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.enableObjectLock(t)
		headers := []string{"X-Amz-Meta-A", "1", "X-Amz-Tagging", "b=2", legalHoldHeader, "ON", "X-Amz-Storage-Class", "STANDARD"}
		created := gateway.requireSuccess(t, http.MethodPost, "/videos/key?uploads", "", headers...).Body.String()
		_, uploadID, _ := strings.Cut(created, "<UploadId>")
		uploadID, _, _ = strings.Cut(uploadID, "<")
		upload, document := "/videos/key?uploadId="+uploadID, formatCompleteDocument(map[int]string{1: "part"}, 1)
		gateway.requireSuccess(t, http.MethodPut, upload+"&partNumber=1", "part", headers...)
		require.Equal(t, "InvalidArgument", getErrorCode(t, gateway.sendAsAdmin(http.MethodPost, upload, document,
			lockModeHeader, "COMPLIANCE", retainUntilHeader, "2050-01-01T00:00:00Z")))
		for range 2 {
			gateway.requireSuccess(t, http.MethodPost, upload, document, headers...)
		}
	})
}
